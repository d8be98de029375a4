use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::TempDir;

use super::*;

/// Where real locks are. A disk that is slow for half a second lets every launch in.
fn tempdir() -> io::Result<TempDir> {
    tempfile::tempdir_in(&places()[0])
}

fn take(place: &TempDir, name: &str) -> Result<SeatLock, SeatTaken> {
    SeatLock::take_in(vec![place.path().into()], name.into(), true)
}

/// What `launch` gives while `holder` beats.
fn beside<T>(holder: &mut SeatLock, launch: impl FnOnce() -> T) -> T {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                holder.beat();
                thread::sleep(RETRY);
            }
        });
        let launched = launch();
        done.store(true, Relaxed);
        launched
    })
}

/// As a process holds it that has been frozen for so long.
fn frozen(folder: &Path, name: &str, age: Duration) -> File {
    let file = File::create(folder.join(name)).unwrap();
    file.lock().and_then(|()| file.set_modified(SystemTime::now() - age)).unwrap();
    file
}

fn wait_for(place: &TempDir, name: &str) -> Duration {
    let began = now();
    take(place, name).unwrap();
    now() - began
}

#[test]
fn a_seat_that_beats_is_taken_only_by_its_first_life_and_is_free_once_dropped() {
    let place = tempdir().unwrap();
    let mut holder = take(&place, "seat").unwrap();
    beside(&mut holder, || {
        assert_eq!(take(&place, "seat").err(), Some(SeatTaken));
        assert!(take(&place, "another").is_ok());
        assert!(SeatLock::take_in(vec![place.path().into()], "seat".into(), false).is_ok());
    });
    drop(holder);
    assert!(wait_for(&place, "seat") < FROZEN / 2);
}

#[test]
fn a_launch_goes_on_once_the_holder_has_been_frozen_for_three_seconds_and_keeps_a_third_out() {
    let place = tempdir().unwrap();
    let folder = own_folder(place.path()).unwrap();
    let _long = frozen(&folder, "long", FROZEN);
    // The first may only have looked, as `join` does before it binds.
    assert!((0..2).all(|_| wait_for(&place, "long") < FROZEN / 2));

    let began = now();
    let first = frozen(&folder, "lately", Duration::ZERO);
    let mut second = take(&place, "lately").unwrap();
    assert!((FROZEN - BEAT..2 * FROZEN).contains(&(now() - began)));
    beside(&mut second, || {
        assert!(take(&place, "lately").is_err());
        drop(first);
        thread::sleep(FROZEN / 2);
        assert!(take(&place, "lately").is_err());
    });
}

#[test]
fn a_holder_that_wakes_finds_that_it_was_passed_over() {
    let place = tempdir().unwrap();
    let mut first = take(&place, "seat").unwrap();
    assert!(!first.is_passed_over());
    let _second = take(&place, "seat").unwrap();
    // Its thread looks twice a second, and so may know already. But only a beat tells the game.
    let woken = now();
    while !first.is_passed_over() {
        assert!(now() - woken < 10 * FROZEN);
        thread::sleep(RETRY);
    }
    assert!(!first.take_was_passed_over());
    while !first.take_was_passed_over() {
        assert!(now() - woken < 10 * FROZEN);
        first.beat();
        thread::sleep(RETRY);
    }
    assert!(first.is_passed_over());
}

#[test]
fn only_old_locks_that_nobody_holds_are_removed() {
    let place = tempdir().unwrap();
    let folder = own_folder(place.path()).unwrap();
    let _held = frozen(&folder, "held", 2 * FORGOTTEN);
    drop([frozen(&folder, "old", 2 * FORGOTTEN), frozen(&folder, "new", FROZEN)]);
    sweep(&folder).unwrap();
    assert_eq!(["held", "old", "new"].map(|it| folder.join(it).exists()), [true, false, true]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_holder_does_not_seem_frozen_however_long_it_takes_to_remove_those() {
    let place = tempdir().unwrap();
    // Opening a pipe waits for a writer, and none comes.
    let pipe = own_folder(place.path()).unwrap().join("old");
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let both_ends = File::options().read(true).write(true).open(pipe);
    both_ends.and_then(|it| it.set_modified(SystemTime::now() - 2 * FORGOTTEN)).unwrap();
    let mut holder = take(&place, "seat").unwrap();
    assert_eq!(beside(&mut holder, || take(&place, "seat").err()), Some(SeatTaken));
}

#[cfg(unix)]
#[test]
fn no_missing_or_stuck_disk_keeps_a_launch_out() {
    let place = tempdir().unwrap();
    assert!(SeatLock::take_in(vec!["/dev/null/nowhere".into()], "seat".into(), true).is_ok());
    // Opening a pipe waits for a reader, and none comes.
    let pipe = own_folder(place.path()).unwrap().join("seat");
    // Not by the command: a child that is starting holds every lock and pipe of the other tests.
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    assert!(wait_for(&place, "seat") < FROZEN);
}

#[cfg(unix)]
#[test]
fn nor_does_a_lock_in_a_folder_that_other_users_can_reach() {
    use std::os::unix::fs::PermissionsExt;
    let (place, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (folder, mut holder) = (own_folder(place.path()).unwrap(), take(&place, "seat").unwrap());
    beside(&mut holder, || {
        let link = elsewhere.path().join(folder.file_name().unwrap());
        std::os::unix::fs::symlink(&folder, link).unwrap();
        assert!(take(&elsewhere, "seat").is_ok());
        // Only root can give it away.
        let user = nix::unistd::geteuid().as_raw();
        if std::os::unix::fs::chown(&folder, Some(user + 1), None).is_ok() {
            assert!(take(&place, "seat").is_ok());
            std::os::unix::fs::chown(&folder, Some(user), None).unwrap();
        }
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
        assert!(take(&place, "seat").is_ok());
    });
}

#[test]
fn one_that_goes_on_beside_a_frozen_holder_keeps_the_next_waiting_before_its_first_beat() {
    let place = tempdir().unwrap();
    let _first = frozen(&own_folder(place.path()).unwrap(), "seat", FROZEN);
    // As `take`, but it waits for the answer on however busy a machine.
    let launch = || {
        let ((answer, answers), (beats, its_beats)) = (channel(), sync_channel(1));
        let places = [place.path().into()];
        thread::spawn(move || keep(&places, "seat", true, answer, its_beats, &Passing::default()));
        answers.iter().flatten().next().unwrap().map(|_| beats)
    };
    let began = now();
    let _both = [launch().unwrap(), launch().unwrap()];
    assert!(now() - began >= FROZEN - BEAT, "the third did not wait for the second to freeze");
}

#[test]
fn a_third_is_kept_out_as_soon_as_the_frozen_holder_has_died() {
    let place = tempdir().unwrap();
    // The second has not yet taken the first's file.
    let folder = own_folder(place.path()).unwrap();
    let second = frozen(&folder, "seat+", Duration::ZERO);
    let (answer, answers) = channel();
    let places = [place.path().into()];
    thread::spawn(move || keep(&places, "seat", true, answer, channel().1, &Passing::default()));
    let stamp = |_: &Answer| second.set_modified(SystemTime::now()).unwrap();
    assert_eq!(answers.iter().inspect(stamp).flatten().next(), Some(Err(SeatTaken)));
}

#[test]
fn a_first_life_knows_that_another_process_may_have_its_port() {
    let place = tempdir().unwrap();
    let _other = frozen(&own_folder(place.path()).unwrap(), "seat", FROZEN);
    let ((answer, answers), places) = (channel(), [place.path().into()]);
    let no_beats = channel().1;
    keep(&places, "seat", false, answer, no_beats, &Passing::default()).unwrap();
    assert_eq!(answers.recv(), Ok(Some(Ok(true))));
}

#[test]
fn a_launch_that_is_paused_itself_still_hears_that_the_seat_is_taken() {
    // It wakes before the thread that looks at the lock.
    let mut waits = [Err(RecvTimeoutError::Timeout), Ok(Some(Err(SeatTaken)))].into_iter();
    assert_eq!(next_answer(|_| waits.next().unwrap()), Some(Some(Err(SeatTaken))));
}
