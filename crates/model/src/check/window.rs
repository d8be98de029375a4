//! A seat that is out at the last frame must be heard after it. This runs the library's roll through its window.
//!
//! The race may have stood still just before, so that honest marks were signed far ahead. Liars' marks say anything.

use std::ops::Range;

use skidline_sync::wire::{
    Amendment, BACK_IN_STEP, CLOCK_LEAD, Cell, FIRST_FRAME, Mark, Stance, Term, Terms, minority,
    quorum,
};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::code::{Evidence, History, Roll, Rules, keeps};
use super::log::INTERVAL;
use super::sample::{chance, pick, sample};
use super::{Claim, Findings, Sight};

const LAST: Frame = Frame(10);
/// The longest input delay and the deepest rollback.
const MOST_ALLOWANCE: i32 = 12 + 8;

/// Each racer's stream: the first cell up to its frame here, and the second from then on. Then what the log has ruled.
struct Marks(PerSeat<[Cell; 2]>, PerSeat<Frame>, Vec<(Frame, Amendment)>);

impl Evidence for Marks {
    fn cell(&self, seat: Seat, _: Term, frame: Frame) -> Option<&Cell> {
        Some(&self.0[seat][usize::from(frame > self.1[seat])])
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        &self.2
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
        let (marks, awaited) = (Marks(cells, heard_until, Vec::new()), out.filter(|_| !has_voted));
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

/// The last seat has quit while it was out, and comes back to say so: before the last frame, in it or after it.
///
/// The honest racers vouch for it, or the log resumes it. A whole minority may lie, and call it heard throughout.
pub fn back_to_leave(seats: usize, seeds: Range<u64>) -> Findings {
    let all = Seats::first(seats);
    let quitter = Seat::new(seats - 1).expect("a race has so many seats");
    sample(None, seeds, |mut rng, mut run| {
        let racing = Seats::first(rng.usize(quorum(seats)..seats));
        let liars = Seats::first(rng.usize(0..=minority(seats)));
        let (back, is_resumed) = (LAST + rng.i32(-6..=6), rng.bool());
        let is_resumed = is_resumed && back < LAST;
        let terms = |seats: Seats| Terms::from_fn(|it| seats.contains(it).then_some(0));
        let unheard = Seats::from(quitter);
        let is_vouched = !is_resumed && keeps("no_leaver_is_vouched_for");
        let ready = terms(unheard.filter(|_| is_vouched));
        let cells = PerSeat::from_fn(|by| {
            let marks = match by {
                _ if by == quitter => [Mark { stance: Stance::Leaving, ..Mark::default() }; 2],
                _ if liars.contains(by) => [Mark::default(); 2],
                _ => [Terms::default(), ready].map(|ready| Mark {
                    unheard,
                    ready,
                    ..Mark::default()
                }),
            };
            marks.map(|mark| Cell { value: 0, mark })
        });
        // It is struck out at the start, and for a resumption so is everyone else, for no frame.
        let mut rulings = vec![(FIRST_FRAME - 1, Amendment::Strike(all - racing))];
        let resumption = [Amendment::Strike(racing), Amendment::Resume(terms(racing | unheard))];
        rulings.extend(resumption.into_iter().filter(|_| is_resumed).map(|it| (back, it)));
        run.tell(|| format!("{racing:?} race, of which {liars:?} lie"));
        run.tell(|| format!("it is back after {back}, and resumed: {is_resumed}"));
        let marks = Marks(cells, PerSeat::from_fn(|_| back - 1), rulings);
        let mut history = History::new(Rules::new(INTERVAL, 10_000), Roll::new(all, all));
        history.advance(&marks, LAST + 150);
        let last = history.at(LAST).expect("a quorum races");
        // The ranking has it last by when it went, or the finish waits for its window and a record removes it.
        let went =
            last.left(quitter).map(|left| last.idle_since(quitter).map_or(left, |it| it.min(left)));
        let closed = last.out_since(quitter).and(history.windows_closed(LAST, unheard));
        let has_left = closed.and_then(|it| history.at(it)?.left(quitter)).is_some();
        run.require(Claim::OnlyTheQuitterIsLast, went.is_some_and(|it| it <= LAST) || has_left);
        run.note(Sight::Readmission, !is_resumed);
        run.note(Sight::Resumption, is_resumed);
        run
    })
}
