use super::*;

#[test]
fn a_key_is_made_and_never_overwritten_where_there_are_no_hard_links() {
    let folder = tempfile::tempdir().unwrap();
    let (path, key) = (folder.path().join("key"), fresh_key());
    let no_links = |_: &Path, _: &Path| Err(io::ErrorKind::PermissionDenied.into());
    store_key(&key, &path, no_links).unwrap();
    assert!(store_key(&fresh_key(), &path, no_links).is_err());
    assert_eq!(read_key(&path).unwrap().public(), key.public());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "no copy of a secret is left");
}

#[test]
fn the_empty_file_that_a_failed_write_left_is_not_a_key() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    File::create(&path).unwrap();
    let key = read_key(&path).or_else(|_| create_key(&path)).unwrap();
    assert_eq!(read_key(&path).unwrap().public(), key.public());
}
