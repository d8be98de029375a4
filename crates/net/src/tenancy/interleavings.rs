//! Takeovers that are stopped, or killed, after every look at the disk.

use std::cell::RefCell;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use super::*;
use crate::fresh_key;

const FILES: [&str; 3] = ["result.json", "result.receipt.json", "inputs.replay"];

/// The looks that a thread has left before it stops, whom it tells, and how it is woken.
type Leash = (usize, Sender<()>, Receiver<()>);

thread_local!(static LEASH: RefCell<Option<Leash>> = const { RefCell::new(None) });

/// Every lookup calls it.
pub(crate) fn after_a_look() {
    LEASH.with_borrow_mut(|leash| match leash {
        Some((0, stopped, woken)) => {
            stopped.send(()).unwrap();
            woken.recv().unwrap();
            *leash = None;
        }
        Some((left, ..)) => *left -= 1,
        None => {}
    })
}

/// A process that takes the folder, and is stopped after so many looks if it needs as many.
struct Taker {
    thread: JoinHandle<DataFolder>,
    wake: Sender<()>,
    is_stopped: bool,
}

impl Taker {
    fn start(top: &DataFolder, roster: &Roster, looks: usize) -> Taker {
        let ((stopped, has_stopped), (wake, woken)) = (channel(), channel());
        let tenancy = Tenancy::new(top.clone(), roster);
        let thread = std::thread::spawn(move || {
            LEASH.set(Some((looks, stopped, woken)));
            let home = tenancy.home().unwrap();
            LEASH.take();
            home
        });
        Taker { thread, wake, is_stopped: has_stopped.recv().is_ok() }
    }

    /// Lets it finish, and saves its race's files where it is at home.
    fn finish(self, top: &DataFolder, roster: &Roster) {
        self.wake.send(()).ok();
        self.thread.join().unwrap();
        let tenancy = Tenancy::new(top.clone(), roster);
        *tenancy.has_had_it.lock().unwrap() = true;
        let home = tenancy.home().unwrap();
        FILES.iter().for_each(|it| fs::write(home.path().join(it), roster.race()).unwrap());
    }
}

/// Each race has all of its files in one folder, with its label.
fn parted(top: &DataFolder, races: &[Roster]) -> Option<String> {
    let folders = top.with_earlier().unwrap();
    let is_whole = |race: &Roster, it: &DataFolder| {
        let is_its =
            |name| fs::read(it.path().join(name)).is_ok_and(|it| it == race.race().as_bytes());
        it.owner().unwrap() == Some(Owner::of(race)) && FILES.into_iter().all(is_its)
    };
    races
        .iter()
        .find(|race| !folders.iter().any(|it| is_whole(race, it)))
        .map(|it| it.race().into())
}

fn races<const N: usize>(names: [&str; N]) -> [Roster; N] {
    names.map(|name| {
        let keys = [fresh_key().public(), fresh_key().public()];
        Roster::new(name, &keys, &[Default::default(); 2]).unwrap()
    })
}

/// The second race is stopped, and then the third. One of them goes on alone, as if the other were dead. Then that wakes.
#[test]
fn two_takeovers_part_no_race_from_its_files_wherever_they_are_stopped() {
    let races = races(["first", "second", "third"]);
    let run = |looks: [usize; 2], order: [usize; 2]| {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let top = DataFolder::new(folder.path());
        Taker::start(&top, &races[0], usize::MAX).finish(&top, &races[0]);
        let mut takers = [0, 1].map(|nth| Some(Taker::start(&top, &races[nth + 1], looks[nth])));
        let were_stopped = takers.each_ref().map(|it| it.as_ref().unwrap().is_stopped);
        for nth in order {
            takers[nth].take().unwrap().finish(&top, &races[nth + 1]);
        }
        assert_eq!(parted(&top, &races), None, "after {looks:?} looks, in the order {order:?}");
        were_stopped
    };
    // Most of the time goes in waiting.
    std::thread::scope(|scope| {
        for second in (0..).take_while(|&it| run([it, usize::MAX], [1, 0])[0]) {
            let both_ways = move |third| [[0, 1], [1, 0]].map(|it| run([second, third], it)[1]);
            scope.spawn(move || assert!((0..).take_while(|&it| both_ways(it)[0]).count() > 0));
        }
    });
}

/// The system has looked up its paths by then, so the door no longer stops it.
#[test]
fn a_move_that_was_under_way_as_its_door_was_shut_may_end_at_any_moment() {
    let races = races(["first", "second"]);
    let run = |looks| {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let top = DataFolder::new(folder.path());
        Taker::start(&top, &races[0], usize::MAX).finish(&top, &races[0]);
        let aside = make_earlier(&top).unwrap();
        fs::create_dir(aside.path().join("moving")).unwrap();
        let taker = Taker::start(&top, &races[1], looks);
        // A move finds nothing once the label has gone.
        let is_moved = !aside.owner_path().exists();
        if is_moved {
            fs::rename(top.owner_path(), aside.owner_path()).unwrap();
        }
        taker.finish(&top, &races[1]);
        assert_eq!(parted(&top, &races), None, "after {looks} looks");
        is_moved
    };
    assert!((0..).take_while(|&it| run(it)).count() > 0);
}
