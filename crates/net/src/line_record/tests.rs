use skidline_sync::LineFlaw::Spikes;

use super::*;

#[test]
fn two_spiky_races_of_the_last_five_make_a_line_spiky() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("spikes.txt");
    note(&path, Spikes, false).unwrap();
    assert!(!path.exists(), "a calm line leaves no file");
    let after = |race: char| {
        note(&path, Spikes, race == 'x').unwrap();
        if is_expected(&path, Spikes) { 's' } else { '-' }
    };
    assert_eq!(String::from_iter("x...x.xx....".chars().map(after)), "----s-sssss-");
}

#[test]
fn a_record_that_is_spoilt_is_taken_for_none() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("spikes.txt");
    fs::write(&path, [0, 255, 7]).unwrap();
    assert!(!is_expected(&path, Spikes) && !is_expected(folder.path(), Spikes));
    assert!(note(folder.path(), Spikes, true).is_err());
}

#[test]
fn the_next_race_is_told_once_of_the_spikes_of_those_before() {
    let folder = tempfile::tempdir().unwrap();
    let (data, path) = (DataFolder::new(folder.path()), folder.path().join("spikes.txt"));
    let soon = |mut is_done: Box<dyn FnMut() -> bool + '_>| {
        let nap = || std::thread::sleep(Duration::from_millis(10));
        assert!((0..3000).inspect(|_| nap()).any(|_| is_done()));
    };
    fs::write(&path, "x").unwrap();
    let mut record = LineRecord::new(&data, Spikes);
    (0..3).for_each(|_| record.handle_ending(Some(true)));
    soon(Box::new(|| fs::read(&path).unwrap() == b"xx"));
    let mut next = LineRecord::new(&data, Spikes);
    soon(Box::new(|| next.poll_expected()));
    assert!(!next.poll_expected());
}

#[test]
fn another_file_of_that_name_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("spikes.txt");
    for (found, left) in [("my own notes", "my own notes"), ("x\0\n", "xx")] {
        fs::write(&path, found).unwrap();
        note(&path, Spikes, true).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), left);
    }
}

#[test]
fn races_with_folders_of_their_own_can_share_one_record() {
    let home = tempfile::tempdir().unwrap();
    let race = |name| DataFolder::new(home.path().join(name)).with_line_records_in(home.path());
    let paths = ["first", "second"].map(|it| LineRecord::new(&race(it), Spikes).path.unwrap());
    assert_eq!(paths, [(); 2].map(|()| home.path().join("spikes.txt")));
}
