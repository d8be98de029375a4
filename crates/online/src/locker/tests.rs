use skidline_lobby::Player;

use super::*;

/// It has waited for the first already. A second wait would keep every latecomer on a shared machine twice as long.
#[test]
fn a_guest_that_is_refused_waits_again_only_for_processes_that_had_no_card() {
    let race = tempfile::tempdir().unwrap();
    let [racer, in_the_lobby] = ["guest-1", "guest-2"].map(|it| race.path().join(it));
    let _held = [&racer, &in_the_lobby].map(|it| FolderLock::take(it).unwrap().unwrap());
    fs::create_dir(racer.join("heat-1")).unwrap();
    fs::write(racer.join("heat-1").join(CARD), "").unwrap();
    // Made beforehand, since a slow disk would not do it in time.
    fs::create_dir(race.path().join("guest-3")).unwrap();
    skidline_net::create_key(&race.path().join("guest-3/key")).unwrap();
    let locker = Locker::take(race.path().into(), Role::Guest, None).unwrap();
    assert_eq!(locker.passed_over, [in_the_lobby]);
}

/// A ticket's folder with seats that were lost. Each is its name, and the second of its last write.
fn lost(seats: &[(Option<&str>, u64)]) -> tempfile::TempDir {
    let race = tempfile::tempdir().unwrap();
    let (race_id, build) = Default::default();
    let card = Card {
        race: race_id,
        heat: 1,
        seconds: 1,
        build,
        introducer: None,
        players: Vec::new(),
        start: None,
        grid: Default::default(),
    };
    for (&(name, second), folder) in seats.iter().zip(numbered(race.path(), "guest")) {
        fs::create_dir_all(folder.join("heat-1")).unwrap();
        let mut file = File::create(folder.join("heat-1").join(CARD)).unwrap();
        file.write_all(&postcard::to_stdvec(&card).unwrap()).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000 + second))
            .unwrap();
        name.inspect(|it| fs::write(folder.join(NAME), it).unwrap());
    }
    race
}

fn folder_taken(name: Option<&str>, seats: &[(Option<&str>, u64)]) -> Option<usize> {
    let race = lost(seats);
    let taken = Locker::of_a_lost_seat(race.path(), &name.map(String::from)).unwrap()?;
    numbered(race.path(), "guest").position(|it| it == taken.folder)
}

#[test]
fn a_name_counts_for_more_than_the_age_of_a_folder() {
    assert_eq!(folder_taken(Some("Bob"), &[(Some("Bob"), 0), (None, 60)]), Some(0));
}

#[test]
fn a_seat_that_is_still_kept_has_written_lately() {
    let race = lost(&[(None, 20), (None, 8), (None, 6)]);
    let mut folders = racing(race.path());
    keep_the_recent(&mut folders);
    assert_eq!(folders, ["guest-1", "guest-2"].map(|it| race.path().join(it)));
}

#[test]
fn a_latecomer_takes_no_seat_of_another_name() {
    assert_eq!(folder_taken(Some("Dan"), &[(Some("Bob"), 0)]), None);
}

#[test]
fn a_name_that_is_left_out_or_was_not_saved_costs_no_seat() {
    assert_eq!(folder_taken(None, &[(Some("Bob"), 0)]), Some(0));
    assert_eq!(folder_taken(Some("Ann"), &[(None, 0), (Some("Bob"), 1)]), Some(0));
}

#[test]
fn a_latecomer_takes_no_seat_of_one_who_gave_no_name() {
    let race = lost(&[(None, 0)]);
    let locker = Locker::of_a_lost_seat(race.path(), &None).unwrap().unwrap();
    let (Heat { mut card, folder, .. }, key) = (locker.last_heat().unwrap(), locker.key.public());
    drop(locker);
    let life = skidline_net::fresh_life();
    card.players.push(Player { name: "login".into(), bot: false, key, address: None, life });
    fs::write(folder.join(CARD), postcard::to_stdvec(&card).unwrap()).unwrap();
    let is_taken_by =
        |name: &str| Locker::of_a_lost_seat(race.path(), &Some(name.into())).unwrap().is_some();
    assert!(!is_taken_by("Dan") && is_taken_by("login"));
}

#[test]
fn a_saved_name_is_replaced_whole() {
    let race = lost(&[(Some("Bob"), 0)]);
    let locker = Locker::of_a_lost_seat(race.path(), &None).unwrap().unwrap();
    let old = race.path().join("old");
    fs::hard_link(locker.folder.join(NAME), &old).unwrap();
    locker.name(Some("Rob".into()));
    // A slow disk is not waited for.
    assert!((0..3000).any(|_| {
        std::thread::sleep(RETRY);
        name_in(&locker.folder).as_deref() == Some("Rob")
    }));
    assert_eq!(fs::read_to_string(old).unwrap(), "Bob", "a crash could have torn it");
}

/// As on a full disk, no new file can be made: the path has room for the name's, and not for a temporary one.
#[test]
#[cfg(target_os = "linux")]
fn a_name_that_could_not_be_saved_leaves_no_older_one() {
    let race = lost(&[(Some("Bob"), 0)]);
    let mut locker = Locker::of_a_lost_seat(race.path(), &None).unwrap().unwrap();
    while locker.folder.as_os_str().len() < 4_086 {
        let room = 4_087 - locker.folder.as_os_str().len();
        locker.folder.push("a".repeat(room.min(200)));
    }
    fs::create_dir_all(&locker.folder).unwrap();
    fs::write(locker.folder.join(NAME), "Bob").unwrap();
    let name = locker.name(Some("Rob".into()));
    assert!(!is_named(&locker.folder, &name) && !is_anothers(&locker.folder, &name));
}

fn wait_until_it_is_locked(folder: &Path) {
    let began = Instant::now();
    while FolderLock::take(folder).unwrap().is_some() {
        assert!(began.elapsed() < 5 * PATIENCE, "nobody has taken the folder over");
        std::thread::sleep(RETRY);
    }
}

#[test]
fn a_launch_beside_a_frozen_process_has_its_folder_once_that_has_ended() {
    let race = tempfile::tempdir().unwrap();
    let mut first = Locker::take(race.path().into(), Role::Guest, None).unwrap();
    let player = |key: SecretKey| Player {
        name: "Bob".into(),
        bot: false,
        key: key.public(),
        address: None,
        life: skidline_net::fresh_life(),
    };
    let players = [first.key.clone(), fresh_key()].map(player).into();
    let (race_id, build) = ("frozen".into(), Default::default());
    let card = Card {
        race: race_id,
        heat: 1,
        seconds: 1,
        build,
        introducer: None,
        players,
        start: None,
        grid: Default::default(),
    };
    let roster = first.keep(card).unwrap().card.roster().unwrap();
    let seat = roster.seat_of(&first.key.public()).unwrap();
    let _frozen = SeatLock::take(&roster, seat, skidline_net::fresh_life()).unwrap();
    let second = Locker::of_a_frozen_process(first.folder.clone()).unwrap();
    drop(first);
    wait_until_it_is_locked(&second.folder);
}

/// Nothing tells this `join` from that of the player who died a second later.
#[test]
#[should_panic = "known issue D44"]
fn two_lost_seats_of_one_name_are_told_apart() {
    let taken = folder_taken(Some("Bob"), &[(Some("Bob"), 0), (Some("Bob"), 1)]).unwrap();
    assert_eq!(taken, 0, "known issue D44");
}
