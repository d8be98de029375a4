//! One peer's halts in one turn, in every order, whatever has become of the peer.
//!
//! The other models have no snapshots and no records. Here a peer may halt again, earlier, as one does
//! that has loaded a snapshot, and the log may have named a frame beyond every halt, as a record can.

use itertools::{Itertools, iproduct};
use skidline_sync::wire::{MOST_HELD, Ruling, Strike};
use skidline_sync::{Frame, PerSeat, Seat, Seats, Time};

use super::code::{Complaint, Halt, Halts, Progress, Prospect};
use super::log::{NAMED, OVERDUE};
use super::{Claim, Findings, Sight, tell};

const FRAMES: std::ops::Range<i32> = 0..4;
const MOST_HALTS: usize = 4;

#[derive(Debug)]
struct Reached {
    sure: Frame,
    floor: Option<Frame>,
}

impl Progress for Reached {
    fn sure(&self) -> Frame {
        self.sure
    }

    fn floor(&self) -> Option<Frame> {
        self.floor
    }

    fn prospects(&self, after: Frame) -> impl Iterator<Item = Prospect> {
        let (frame, lacked) = (after + 1, Seats::first(3));
        let since = PerSeat::from_fn(|it| lacked.contains(it).then_some(Frame(0)));
        [Prospect { frame, since, lacked, needs_words: false }].into_iter()
    }
}

/// The last of three seats is named. The first must propose a strike just if the halts that it was sent allow one.
pub fn turn() -> Findings {
    let [me, other, named] = [0, 1, 2].map(|it| Seat::new(it).expect("there are eight seats"));
    let frames = || FRAMES.map(Frame);
    let orders = (0..=MOST_HALTS).flat_map(|count| {
        (0..count).map(|_| iproduct!([me, other], frames())).multi_cartesian_product()
    });
    let floors = frames().map(Some).chain([None]);
    let (mut findings, mut runs) = (Findings::default(), 0);
    for (sent, sure, floor) in iproduct!(orders, frames(), floors) {
        let mut halts = Halts::<()>::new(me, 8);
        halts.handle_naming(
            &Complaint { turn: 0, checkpoint: Frame(0), seat: named },
            Time::default(),
        );
        for &(by, after) in &sent {
            if halts.is_new_halt(by, &Halt::bare(0, after)) {
                halts.handle_halt(by, Halt::bare(0, after));
            }
        }
        let has_halted = |seat, after| sent.iter().any(|&(by, at)| by == seat && at <= after);
        let is_allowed = |after| {
            (floor <= Some(after) && after <= sure)
                && has_halted(me, after)
                && has_halted(other, after)
        };
        let reached = Reached { sure, floor };
        let broken = match halts.strike(&reached) {
            Some(Ruling::Strike(Strike { after, out, .. }))
                if is_allowed(after) && out == named.into() =>
            {
                findings.seen.insert(Sight::Strike);
                None
            }
            Some(_) => Some(Claim::GoodReason),
            None => frames().any(is_allowed).then_some(Claim::NamingEnds),
        };
        runs += 1;
        if let Some(claim) = broken {
            findings.broken = Some((claim, format!("{reached:?}, after the halts {sent:?}")));
            break;
        }
    }
    Findings { extent: format!("{runs} runs"), ..findings }
}

/// A liar shows each of two peers any halt, three times over, and each peer's takes that long to reach the other.
/// By then they must have proposed one strike, or both have complained of it.
pub fn wavering() -> Findings {
    let [one, other, liar] = [0, 1, 2].map(|it| Seat::new(it).expect("there are eight seats"));
    let reached = Reached { sure: Frame(FRAMES.end), floor: None };
    let lies = iproduct!(0..3, [0, MOST_HELD])
        .map(|(after, held)| Halt { holds: PerSeat([held; _]), ..Halt::bare(0, Frame(after)) });
    let lies = lies.map(Some).chain([None]).collect_vec();
    let halted = [one, other].map(|me| {
        let mut halts = Halts::<()>::new(me, 8);
        // A naming that has grown stale stops the race, and strikes nobody.
        halts.handle_naming(&Complaint { turn: 0, checkpoint: Frame(-16), seat: liar }, NAMED);
        [one, other].into_iter().for_each(|by| halts.handle_halt(by, Halt::bare(0, reached.sure)));
        halts
    });
    let comes_through = |shown: &Vec<Option<Halt>>| {
        let (mut peers, mut kept, mut complain) = (halted.clone(), [None; 2], [false; 2]);
        shown.chunks(2).any(|shown| {
            let crossing = [kept[1], kept[0]];
            for (at, halts) in peers.iter_mut().enumerate() {
                for halt in [shown[at], crossing[at]].into_iter().flatten() {
                    if halts.is_new_halt(liar, &halt) {
                        halts.handle_halt(liar, *kept[at].insert(halt));
                    }
                }
                complain[at] |= halts.missing(&reached, Seats::ALL, OVERDUE).contains(liar);
            }
            let [first, second] = peers.each_ref().map(|it| it.strike(&reached));
            complain == [true; 2] || first.is_some() && first == second
        })
    };
    let mut runs = (0..6).map(|_| lies.iter().copied()).multi_cartesian_product();
    let broken = runs.find(|it| !comes_through(it));
    Findings {
        extent: format!("{} runs", lies.len().pow(6)),
        broken: broken.map(|shown| (Claim::NamingEnds, tell(shown))),
        ..Findings::default()
    }
}
