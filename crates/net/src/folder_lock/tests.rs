use super::*;

/// On a frozen disk, to open a file for writing is to wait.
#[test]
fn a_lock_that_is_there_is_not_written_to() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(LOCK), "as it was").unwrap();
    let held = FolderLock::take(folder.path()).unwrap().unwrap();
    assert!(FolderLock::take(folder.path()).unwrap().is_none());
    assert!(held.0.set_len(0).is_err(), "it is open for writing");
}
