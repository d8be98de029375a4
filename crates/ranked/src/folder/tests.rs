use std::fs::File;
use std::sync::Arc;
use std::time::SystemTime;

use serde_json::json;
use skidline_net::{fresh_key, fresh_life};

use super::*;

fn open(data: &Path, league: PublicKey) -> Result<Folder, Error> {
    Folder::open(data, "http://league", None, || Ok(Some(league)), Arc::new(drop))
        .map(Option::unwrap)
}

fn call_to(roster: Roster, seconds: u32) -> Call {
    let (board, entrants, input_delay, relays, introducer) = Default::default();
    Call { roster, board, seconds, entrants, input_delay, relays, introducer }
}

impl Folder {
    fn unfinished(&self) -> Option<Signed> {
        self.latest().filter(|it| it.may_be_on).map(|it| it.signed)
    }
}

#[test]
fn a_stuck_disk_holds_the_call_for_less_than_the_rivals_wait() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let folder = open(data.path(), league.public()).unwrap();
    let (keys, lives) = ([folder.key.public(), fresh_key().public()], [fresh_life(), fresh_life()]);
    let roster = json!({ "race": "a", "keys": keys, "first_lives": lives });
    let roster = serde_json::from_value(roster).unwrap();
    let call = call_to(roster, 60);
    let (signed, its) = (Signed::seal(&league, &call), folder.of("a").unwrap());
    fs::create_dir_all(&its).unwrap();
    nix::unistd::mkfifo(&its.join("roster.json"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    // A busy machine can make a wait longer, but never shorter.
    let is_in_time = |_| {
        let began = Instant::now();
        folder.keep(&signed, &call.roster).unwrap();
        began.elapsed() < Call::LOBBY_WAIT
    };
    assert!((0..10).any(is_in_time));
    assert!(!its.join(CALL).exists(), "the disk was not stuck");
}

#[test]
fn a_pin_that_cannot_be_read_is_not_replaced_by_whatever_answers() {
    let data = tempfile::tempdir().unwrap();
    drop(open(data.path(), fresh_key().public()).unwrap());
    let mut files = fs::read_dir(data.path()).unwrap().map(|it| it.unwrap().file_name());
    let pin = files.find(|it| it.to_string_lossy().starts_with("pin-")).unwrap();
    let spoilers: [fn(&Path) -> std::io::Result<()>; 3] = [
        |pin| fs::create_dir(pin),
        |pin| fs::write(pin, b"\xc0"),
        |pin| std::os::unix::fs::symlink("unmounted/pin", pin),
    ];
    for spoil in spoilers {
        let data = tempfile::tempdir().unwrap();
        spoil(&data.path().join(&pin)).unwrap();
        let refusal = open(data.path(), fresh_key().public()).err().expect("it trusts the answer");
        assert!(refusal.to_string().contains("pinned key"), "{refusal:#}");
    }
}

#[test]
fn stray_files_and_folders_hide_no_race_to_rejoin() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let races = data.path().join(format!("league-{:?}", league.public()));
    let keys = [fresh_key().public(), fresh_key().public()];
    let roster = Roster::new("19a", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let call = Signed::seal(&league, &call_to(roster, 3600));
    for name in ["19a", "backup"] {
        fs::create_dir_all(races.join(name)).unwrap();
        save_call(&DataFolder::new(races.join(name)), &call).unwrap();
    }
    for name in ["Archive.zip", "notes", "backup/over"] {
        fs::write(races.join(name), "").unwrap();
    }
    let found = open(data.path(), league.public()).unwrap().unfinished();
    assert_eq!(found.unwrap().text, call.text);
}

#[test]
fn a_folder_that_another_process_has_opens_only_once_that_is_frozen_in_a_race() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let first = open(data.path(), league.public()).unwrap();
    let keys = [first.key.public(), fresh_key().public()];
    let roster = Roster::new("19a", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let call = call_to(roster.clone(), 3600);
    save_call(&DataFolder::new(first.of("19a").unwrap()), &Signed::seal(&league, &call)).unwrap();
    assert!(matches!(open(data.path(), league.public()), Err(Error::InUse)));
    let _frozen = SeatLock::take(&roster, roster.seat_of(&keys[0]).unwrap(), fresh_life()).unwrap();
    let _second = open(data.path(), league.public()).unwrap();
    drop(first);
    let began = Instant::now();
    while FolderLock::take(data.path()).unwrap().is_some() {
        assert!(began.elapsed() < 5 * PATIENCE, "nobody has taken the folder over");
        std::thread::sleep(RETRY);
    }
}

#[test]
fn no_race_is_looked_at_once_a_later_one_has_been_called() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let races = data.path().join(format!("league-{:?}", league.public()));
    for name in ["19a", "19b"] {
        let keys = [fresh_key().public(), fresh_key().public()];
        let roster = Roster::new(name, &keys, &[fresh_life(), fresh_life()]).unwrap();
        let call = Signed::seal(&league, &call_to(roster, 3600));
        save_call(&DataFolder::new(races.join(name)), &call).unwrap();
    }
    fs::write(races.join("19b").join(OVER), "").unwrap();
    assert!(open(data.path(), league.public()).unwrap().unfinished().is_none());
}

/// A race's name is the time of its call by the league's clock, and its file has the time by the player's.
#[test]
fn the_last_race_is_rejoined_though_either_clock_has_gone_back() {
    for (earlier, last, minutes_ago) in [("19b", "19a", [9, 1]), ("19a", "19b", [1, 9])] {
        let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
        let races = data.path().join(format!("league-{:?}", league.public()));
        for (name, minutes) in [earlier, last].into_iter().zip(minutes_ago) {
            let keys = [fresh_key().public(), fresh_key().public()];
            let roster = Roster::new(name, &keys, &[fresh_life(), fresh_life()]).unwrap();
            let call = Signed::seal(&league, &call_to(roster, 3600));
            save_call(&DataFolder::new(races.join(name)), &call).unwrap();
            let saved = SystemTime::now() - Duration::from_mins(minutes);
            File::open(races.join(name).join(CALL)).unwrap().set_modified(saved).unwrap();
        }
        fs::write(races.join(earlier).join(OVER), "").unwrap();
        let found = open(data.path(), league.public()).unwrap().unfinished();
        assert_eq!(found.unwrap().open::<Call>(&league.public()).unwrap().roster.race(), last);
    }
}

#[test]
fn a_call_that_the_disk_has_refused_is_saved_as_its_race_ends() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let folder = open(data.path(), league.public()).unwrap();
    let keys = [folder.key.public(), fresh_key().public()];
    let roster = Roster::new("19a", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let call = Signed::seal(&league, &call_to(roster, 60));
    let its = folder.of("19a").unwrap();
    fs::create_dir_all(its.join(CALL)).unwrap();
    save_call(&DataFolder::new(&its), &call).unwrap_err();
    fs::remove_dir(its.join(CALL)).unwrap();
    folder.close("19a");
    let saved: Signed = serde_json::from_slice(&fs::read(its.join(CALL)).unwrap()).unwrap();
    assert_eq!(saved.text, call.text);
}

#[test]
fn the_last_race_is_no_stray_name_and_a_result_that_the_disk_hides_is_not_taken_for_none() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let races = data.path().join(format!("league-{:?}", league.public()));
    let keys = [fresh_key().public(), fresh_key().public()];
    let roster = Roster::new("19a", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let call = Signed::seal(&league, &call_to(roster, 60));
    for name in ["19a", "face"] {
        save_call(&DataFolder::new(races.join(name)), &call).unwrap();
    }
    fs::write(races.join("19a").join(OVER), "").unwrap();
    let folder = open(data.path(), league.public()).unwrap();
    assert!(folder.latest().is_some_and(|it| it.signed.text == call.text && !it.may_be_on));
    assert_eq!(folder.has_result("19a"), Some(false));
    let result = DataFolder::new(races.join("19a")).result_path();
    std::os::unix::fs::symlink("unmounted/result.json", result).unwrap();
    assert_ne!(folder.has_result("19a"), Some(false));
}
