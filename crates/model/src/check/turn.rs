//! One peer's halts in one turn, in every order, whatever has become of the peer.
//!
//! The other models have no snapshots and no records. Here a peer may halt again, earlier, as one does
//! that has loaded a snapshot, and the log may have named a frame beyond every halt, as a record can.

use itertools::{Itertools, iproduct};
use skidline_sync::wire::Ruling;
use skidline_sync::{Frame, Seat, Seats, Time};

use super::code::{Complaint, Halts, Progress};
use super::{Claim, Findings, Sight};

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

    fn active_after(&self, _: Frame) -> Option<Seats> {
        Some(Seats::first(3))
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
            if halts.is_new_halt(by, after) {
                halts.handle_halt(by, after);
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
            Some(Ruling::Strike { after, out }) if is_allowed(after) && out == named.into() => {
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
