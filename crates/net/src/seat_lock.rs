//! Keeps a second launch on this machine out of a seat whose process is still racing.
//!
//! The lock is on a file that is named for the race and the seat, and its time of modification is the heartbeat.
//! It is empty, unless its holder has gone on beside a frozen one and has raced.
//! It only ever keeps a process from signing. So whatever goes wrong with it, the process races as if it had the lock.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, SystemTime};
use std::{env, io, thread};

use skidline_sync::{Bytes, Life, PublicKey, Roster, Seat, Time};

use crate::data_folder::Owner;
use crate::{is_there, now, unless_stuck};

/// Between two stamps.
const BEAT: Duration = Duration::from_millis(100);
/// A holder whose stamp is this old is frozen. That leaves a launch most of the 10 s in which it can rejoin.
const FROZEN: Duration = Duration::from_secs(3);
/// Even so a stamp is watched for this long, since the wall clock may have jumped.
const GLANCE: Duration = Duration::from_millis(250);
/// How often a lock is tried. A process that has been killed holds it for a moment more.
const RETRY: Duration = Duration::from_millis(5);
/// How many beats the disk may take over one look.
const PATIENCE: usize = 5;
/// A file that has had no stamp for this long is removed, unless it is locked.
const FORGOTTEN: Duration = Duration::from_secs(3600);

/// This process's hold on a seat, until it and its clones are dropped. A [`Player`](crate::Player) has one of its own.
///
/// The locks are in a folder of the user's own, in memory on Linux. `SKIDLINE_LOCKS` names another place for that.
#[derive(Clone, Debug)]
pub struct SeatLock {
    beats: SyncSender<()>,
    next_beat: Time,
    passing: Arc<Passing>,
    /// Whether it went on beside another holder: a frozen one, or as the first life any.
    pub(crate) has_passed: bool,
}

/// Whether a launch is running that went on while this process was frozen.
#[derive(Debug, Default)]
struct Passing {
    is_passed_over: AtomicBool,
    since_last_asked: AtomicBool,
    /// At the last beat, that launch had raced in the seat, and was not frozen itself.
    has_the_seat: AtomicBool,
    /// What this process says to one that it has passed.
    has_raced: AtomicBool,
    /// This process has let go, though it may still have clones of its hold.
    has_let_go: AtomicBool,
}

/// Why a launch may not have its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another process on this machine is racing in this seat. Go back to that one, or end it first"
)]
pub struct SeatTaken;

/// What one look at the lock has come to, and whether that passed a holder. With `None` there will be another.
type Answer = Option<Result<bool, SeatTaken>>;

impl SeatLock {
    /// Call it before anything is sent. It returns at once unless another process has the seat, and then waits until
    /// that has gone, has shown that it runs, or has been frozen for 3 s.
    ///
    /// The roster's first life is never kept out, since no other process can start the race.
    pub fn take(roster: &Roster, seat: Seat, life: Life) -> Result<SeatLock, SeatTaken> {
        SeatLock::take_in(places(), name(roster, seat), !roster.may_start(seat, life))
    }

    /// The same for a process that does not yet know which race it will be in. Launches with one `key` and `purpose` keep each other out.
    pub fn take_key(key: &PublicKey, purpose: &[u8]) -> Result<SeatLock, SeatTaken> {
        SeatLock::take_in(places(), format!("{key}-{}", Bytes::<8>::of(purpose)), true)
    }

    /// Whether a process has this seat and has been frozen for 3 s. It may watch for as long.
    pub fn is_frozen(roster: &Roster, seat: Seat) -> bool {
        let name = name(roster, seat);
        let look = move || {
            let file = open(&folder_in(&places())?, &name)?;
            Ok(!try_lock(&file)? && matches!(watch(&file, || ())?, Holder::Frozen))
        };
        unless_stuck(2 * FROZEN, look).unwrap_or(false)
    }

    /// Call it at each tick or refresh, and only while the game runs. It never waits.
    pub fn beat(&mut self) {
        let now = now();
        if now >= self.next_beat {
            self.next_beat = now + BEAT;
            let _the_last_is_still_with_the_disk = self.beats.try_send(());
        }
    }

    /// Whether a launch is running that went on while this process was frozen. It looks at each beat, and twice a second without.
    pub fn is_passed_over(&self) -> bool {
        self.passing.is_passed_over.load(Relaxed)
    }

    /// Whether that was so at any beat since the last call. Such a launch may have had the seat, and be started again.
    pub fn take_was_passed_over(&self) -> bool {
        self.passing.since_last_asked.swap(false, Relaxed)
    }

    /// Ends the hold, for its clones too.
    pub(crate) fn let_go(&self) {
        self.passing.has_let_go.store(true, Relaxed);
        let _the_thread_is_awake_already = self.beats.try_send(());
    }

    /// Tells a process that this one has passed over.
    pub(crate) fn note_racing(&self) {
        self.passing.has_raced.store(self.has_passed, Relaxed);
    }

    /// Whether a launch that passed this process over is running, and has been let into the race.
    pub(crate) fn is_replaced(&self) -> bool {
        self.passing.has_the_seat.load(Relaxed)
    }

    fn take_in(places: Vec<PathBuf>, name: String, gives_way: bool) -> Result<SeatLock, SeatTaken> {
        let ((answer, answers), (beats, its_beats)) = (channel(), sync_channel(1));
        let passing = Arc::new(Passing::default());
        let its = passing.clone();
        let keep = move || {
            if let Err(error) = keep(&places, &name, gives_way, answer, its_beats, &its) {
                tracing::warn!(target: "skidline", "a second launch is not kept out: {error}");
            }
        };
        let _there_is_then_no_answer =
            thread::Builder::new().name("skidline-lock".into()).spawn(keep);
        let mut answers = std::iter::from_fn(|| next_answer(|it| answers.recv_timeout(it)));
        let has_passed = answers.find_map(|it| it).unwrap_or(Ok(false))?;
        Ok(SeatLock { beats, next_beat: now(), passing, has_passed })
    }
}

/// It waits a beat at a time, so that a pause of this whole process is not taken for a stuck disk.
fn next_answer(wait: impl FnMut(Duration) -> Result<Answer, RecvTimeoutError>) -> Option<Answer> {
    std::iter::repeat_n(BEAT, PATIENCE).map(wait).find_map(Result::ok)
}

/// All that waits for a disk. It ends with the [`SeatLock`].
fn keep(
    places: &[PathBuf],
    name: &str,
    gives_way: bool,
    answer: Sender<Answer>,
    beats: Receiver<()>,
    passing: &Passing,
) -> io::Result<()> {
    let folder = folder_in(places)?;
    // Those who go on beside a frozen holder contend for the next file, and so on. One may outlive that holder.
    let nth = |n: usize| format!("{name}{}", "+".repeat(n));
    let mut files = Vec::new();
    let next = loop {
        let file = open(&folder, &nth(files.len()))?;
        let is_held = try_lock(&file)?
            || gives_way
                && match watch(&file, || _ = answer.send(None))? {
                    Holder::Gone => true,
                    Holder::Frozen => false,
                    Holder::Racing => {
                        let _it_may_have_gone_on = answer.send(Some(Err(SeatTaken)));
                        return unlock(&files);
                    }
                };
        files.push((file, is_held));
        let next = folder.join(nth(files.len()));
        if !gives_way || is_held && !is_there(&next)? {
            break next;
        }
    };
    // Not yet on a frozen holder's file, or a launch that only looks would then wait for its own stamp.
    for (file, _) in files.iter().filter(|it| it.1) {
        file.set_len(0).and_then(|()| file.set_modified(SystemTime::now()))?;
    }
    let _it_may_have_gone_on = answer.send(Some(Ok(files.iter().any(|it| !it.1))));
    // Not on this thread: among many files it takes long, and a holder that doesn't stamp seems frozen.
    let _they_are_only_empty_files =
        thread::Builder::new().name("skidline-sweep".into()).spawn(move || sweep(&folder));
    // One that races beside a frozen holder stamps that file too, and takes it when it can.
    loop {
        match beats.recv_timeout(FROZEN / 6) {
            _ if passing.has_let_go.load(Relaxed) => return unlock(&files),
            Ok(()) => {}
            // Another thread of a frozen game may still be talking.
            Err(RecvTimeoutError::Timeout) => {
                passing.is_passed_over.store(is_locked(&next).unwrap_or(false), Relaxed);
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return unlock(&files),
        }
        for (file, is_held) in &mut files {
            *is_held = *is_held || try_lock(file)?;
            if *is_held && passing.has_raced.load(Relaxed) {
                let _the_other_then_leaves_as_usual = file.set_len(1);
            }
            file.set_modified(SystemTime::now())?;
        }
        let is_passed_over = is_locked(&next).unwrap_or(false);
        passing.is_passed_over.store(is_passed_over, Relaxed);
        passing.since_last_asked.fetch_or(is_passed_over, Relaxed);
        let races = |it: fs::Metadata| {
            it.len() > 0 && it.modified().is_ok_and(|at| at.elapsed().unwrap_or_default() < FROZEN)
        };
        passing.has_the_seat.store(is_passed_over && next.metadata().is_ok_and(races), Relaxed);
    }
}

/// A child that was forked meanwhile would keep them.
fn unlock(files: &[(File, bool)]) -> io::Result<()> {
    files.iter().filter(|it| it.1).try_for_each(|it| it.0.unlock())
}

fn name(roster: &Roster, seat: Seat) -> String {
    format!("{}-{seat}", Owner::of(roster).tag)
}

fn folder_in(places: &[PathBuf]) -> io::Result<PathBuf> {
    let folder = places.iter().find_map(|place| own_folder(place).ok());
    folder.ok_or(io::Error::other("this user has no folder for locks"))
}

fn open(folder: &Path, name: &str) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(folder.join(name))
}

enum Holder {
    /// The lock is now this process's.
    Gone,
    Frozen,
    Racing,
}

/// Watches the stamp of a file that another process has locked.
fn watch(file: &File, still_watching: impl Fn()) -> io::Result<Holder> {
    let stamp = || file.metadata()?.modified();
    let (mut last, mut since, mut moves) = (stamp()?, now(), 0);
    loop {
        still_watching();
        thread::sleep(RETRY);
        if try_lock(file)? {
            return Ok(Holder::Gone);
        }
        let (seen, at) = (stamp()?, now());
        if seen != last {
            (last, since, moves) = (seen, at, moves + 1);
        }
        // One stamp may be the last of a holder that is going.
        if moves > 1 {
            return Ok(Holder::Racing);
        }
        let is_old = moves == 0 && last.elapsed().is_ok_and(|age| age >= FROZEN);
        if at - since >= if is_old { GLANCE } else { FROZEN } {
            return Ok(Holder::Frozen);
        }
    }
}

fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(false),
        locked => Ok(locked.map(|()| true)?),
    }
}

fn is_locked(path: &Path) -> io::Result<bool> {
    let file = File::open(path)?;
    if try_lock(&file)? { file.unlock().map(|()| false) } else { Ok(true) }
}

fn sweep(folder: &Path) -> io::Result<()> {
    let is_forgotten = |file: &fs::DirEntry| {
        let age = file.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        matches!(age, Ok(Ok(age)) if age > FORGOTTEN)
    };
    for path in fs::read_dir(folder)?.flatten().filter(is_forgotten).map(|it| it.path()) {
        if File::open(&path).and_then(|it| try_lock(&it)).unwrap_or(false) {
            let _another_launch_may_have = fs::remove_file(path);
        }
    }
    Ok(())
}

/// On Linux the first does not depend on the environment, which two launches need not share.
fn places() -> Vec<PathBuf> {
    let memory = cfg!(target_os = "linux").then(|| "/dev/shm".into());
    match env::var_os("SKIDLINE_LOCKS") {
        Some(place) => vec![place.into()],
        None => memory.into_iter().chain([env::temp_dir()]).collect(),
    }
}

/// Whoever could open a lock could hold it, and so bar the seat.
#[cfg(unix)]
fn own_folder(place: &Path) -> io::Result<PathBuf> {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt};
    let user = nix::unistd::geteuid().as_raw();
    let folder = place.join(format!("skidline-seats-{user}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let found = folder.symlink_metadata()?;
    let is_private = found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0;
    is_private.then_some(folder).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// There the temporary folder is the user's own.
#[cfg(not(unix))]
fn own_folder(place: &Path) -> io::Result<PathBuf> {
    let folder = place.join("skidline-seats");
    fs::create_dir_all(&folder).map(|()| folder)
}

#[cfg(test)]
mod tests;
