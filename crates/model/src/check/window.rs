//! A seat that is out at the last frame must be heard after it. This runs the library's roll through its window.
//!
//! The race may have stood still just before, so that honest marks were signed far ahead. Liars' marks say anything.

use std::ops::Range;

use skidline_sync::wire::{
    Amendment, BACK_IN_STEP, CLOCK_LEAD, Cell, Mark, Stance, Term, minority, quorum,
};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::code::{Evidence, History, Roll, Rules, keeps};
use super::log::INTERVAL;
use super::sample::{chance, pick, sample};
use super::{Claim, Findings, Sight};

const LAST: Frame = Frame(10);
/// The longest input delay and the deepest rollback.
const MOST_ALLOWANCE: i32 = 12 + 8;

/// Each racer's stream: the first cell up to its frame here, and the second from then on.
struct Marks(PerSeat<[Cell; 2]>, PerSeat<Frame>);

impl Evidence for Marks {
    fn cell(&self, seat: Seat, _: Term, frame: Frame) -> Option<&Cell> {
        Some(&self.0[seat][usize::from(frame > self.1[seat])])
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        &[]
    }

    fn own(&self) -> Option<(Seat, Term)> {
        None
    }
}

/// The last seat is out. It quits before the last frame, and is then one of the faulty minority, or it stays.
///
/// Any of the rest may be out too, while a quorum races. Beside a quitter, more than a minority of honest seats race.
pub fn out_at_the_finish(seats: usize, seeds: Range<u64>) -> Findings {
    let all = Seats::first(seats);
    let out = all - Seats::first(seats - 1);
    let missing = Mark { unheard: out, ..Mark::default() };
    sample(None, seeds, |mut rng, mut run| {
        let (quits, most) = (chance(&mut rng, 70), CLOCK_LEAD + MOST_ALLOWANCE + BACK_IN_STEP);
        let liars = rng.usize(0..=minority(seats) - usize::from(quits));
        let fewest = if quits { liars + minority(seats) + 1 } else { 0 };
        let racing = Seats::first(rng.usize(quorum(seats).max(fewest)..seats));
        let honest = racing - Seats::first(liars);
        let heard_until = PerSeat::from_fn(|by| {
            let any = rng.i32(0..=most);
            match honest.contains(by) {
                true if quits => LAST - 1 + pick(&mut rng, &[0, any, most]),
                true => Frame::NEVER,
                false => pick(&mut rng, &[Frame::START, LAST + any, Frame::NEVER]),
            }
        });
        // Liars may leave as they accuse one that stays.
        let stance = if !quits && rng.bool() { Stance::Leaving } else { Stance::Racing };
        let cells = PerSeat::from_fn(|by| {
            let later = if honest.contains(by) {
                missing
            } else {
                Mark { expired: out, stance, ..missing }
            };
            [Mark::default(), later].map(|mark| Cell { value: 0, mark })
        });
        // Its vote on the last frame may be lost.
        let has_voted = rng.bool() && (!quits || !keeps("a_quitter_votes"));
        run.tell(|| {
            format!("{racing:?} race, and {honest:?} of them are honest, the rest {stance:?}")
        });
        run.tell(|| format!("quits: {quits}, votes: {has_voted}, heard until {heard_until:?}"));
        let (marks, awaited) = (Marks(cells, heard_until), out.filter(|_| !has_voted));
        let mut history = History::new(Rules::new(INTERVAL, 2000), Roll::new(all, racing));
        history.advance(&marks, LAST + 3 * most);
        let closed = history.windows_closed(LAST, awaited).and_then(|it| history.at(it));
        let is_removed = closed.map(|roll| (roll.members() & out).is_empty());
        run.require(Claim::NoDeadlock, is_removed.is_some());
        run.require(Claim::OnlyTheQuitterIsLast, is_removed == Some(quits));
        run.note(Sight::Removal, quits);
        run
    })
}
