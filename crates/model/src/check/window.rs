//! The window of a seat that is out, while the race runs. The library's roll is stepped through what liars can say of it.

use std::ops::Range;

use skidline_sync::wire::{Cell, Mark, Stance, minority, quorum};
use skidline_sync::{Frame, PerSeat, Seats};

use super::code::{Roll, Rules};
use super::log::INTERVAL;
use super::sample::{chance, pick, sample};
use super::{Claim, Findings, Sight};

/// The last seat is out. It has gone by frame 0, and is then one of the faulty minority, or it stays.
///
/// Any of the rest may be out too, while a quorum races. Beside one that has gone, more than a minority of honest seats race.
pub fn time_out(seats: usize, seeds: Range<u64>) -> Findings {
    let (all, rules) = (Seats::first(seats), Rules::new(INTERVAL, 2000));
    let out = all - Seats::first(seats - 1);
    let missing = Mark { unheard: out, ..Mark::default() };
    sample(None, seeds, |mut rng, mut run| {
        let is_gone = chance(&mut rng, 70);
        let liars = rng.usize(0..=minority(seats) - usize::from(is_gone));
        let fewest = if is_gone { liars + minority(seats) + 1 } else { 0 };
        let racing = Seats::first(rng.usize(quorum(seats).max(fewest)..seats));
        let honest = racing - Seats::first(liars);
        let heard_until = PerSeat::from_fn(|by| {
            let any = Frame(rng.i32(0..rules.window));
            match honest.contains(by) {
                true if is_gone => pick(&mut rng, &[Frame::START, any]),
                true => Frame::NEVER,
                false => pick(&mut rng, &[Frame::START, any, Frame::NEVER]),
            }
        });
        // Liars may leave as they accuse one that stays.
        let stance = if !is_gone && rng.bool() { Stance::Leaving } else { Stance::Racing };
        run.tell(|| format!("{racing:?} race, and {honest:?} are honest, the rest {stance:?}"));
        run.tell(|| format!("gone: {is_gone}, heard until {heard_until:?}"));
        let mut roll = Roll::new(all, racing);
        while roll.frame() < Frame(3 * rules.window) && !roll.stands_still() {
            let mark = |by| match () {
                () if roll.frame() < heard_until[by] => Mark::default(),
                () if honest.contains(by) => missing,
                () => Mark { expired: out, stance, ..missing },
            };
            let cell = |by| roll.active().contains(by).then(|| Cell { value: 0, mark: mark(by) });
            roll.step(&PerSeat::from_fn(cell), rules, &mut Vec::new());
        }
        run.require(Claim::OnlyTheAbsentTimeOut, (roll.members() & out).is_empty() == is_gone);
        run.note(Sight::Removal, is_gone);
        run
    })
}
