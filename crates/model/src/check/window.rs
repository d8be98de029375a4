//! The window of a seat that is away. The library's roll is stepped through what liars, and the library's witnesses, say of it.

use std::ops::Range;

use skidline_sync::wire::{Cell, Mark, Stance, minority, quorum};
use skidline_sync::{Config, Frame, PerSeat, Seats};

use super::code::{Observation, Roll, Rules, Touch, Witness};
use super::log::INTERVAL;
use super::sample::{chance, pick, sample, some};
use super::timed::seen;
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

/// The last seat goes in a standstill, and is back before any mark is signed again. It is racing or out.
///
/// All honest voters find it late, or some, or none. Liars accuse it or cover for it, and against a racer they may be all but a quorum.
pub fn stand_still(seats: usize, seeds: Range<u64>) -> Findings {
    let (all, rules) = (Seats::first(seats), Rules::new(INTERVAL, 2000));
    let (rest, away) = (Seats::first(seats - 1), all - Seats::first(seats - 1));
    sample(None, seeds, |mut rng, mut run| {
        let (races, do_accuse) = (rng.bool(), rng.bool());
        let most = if races && do_accuse {
            quorum(seats)
        } else {
            minority(seats) + usize::from(do_accuse)
        };
        let liars = Seats::first(rng.usize(0..most));
        let honest = rest - liars;
        let percent = pick(&mut rng, &[0, 50, 100]);
        let missing = some(&mut rng, honest, percent);
        let missed_for = PerSeat::from_fn(|by| match missing.contains(by) {
            true => rules.window + rng.i32(13..60),
            false => rules.window - rng.i32(0..60),
        });
        let mut roll = Roll::new(all, if races { all } else { rest });
        let stood_at = roll.frame();
        run.tell(|| format!("{:?} race, {liars:?} lie, missed for {missed_for:?}", roll.active()));
        // The voters are themselves cut apart, and only a liar tells them that they are not.
        let hears_a_quorum = chance(&mut rng, 75);
        let missing = missing.filter(|_| hears_a_quorum);
        let shown = |due, unheard| Observation {
            unheard,
            touch: if hears_a_quorum { Touch::ByOwnLinks } else { Touch::ByHearsay },
            ..seen(due, PerSeat::from_fn(|_| due), PerSeat::default())
        };
        let mut witnesses = PerSeat::from_fn(|by| Witness::new(by, &Config::default(), rules));
        for by in honest {
            for beat in 0..2 * rules.window {
                let unheard = away.filter(|_| beat < missed_for[by]);
                witnesses[by].handle_beat(&roll, &shown(stood_at, unheard), false);
            }
        }
        let accused = away.filter(|_| do_accuse);
        while roll.frame() < stood_at + rules.window && !roll.stands_still() {
            let (frame, seen) = (roll.frame() + 1, shown(roll.frame() + 1, Seats::NONE));
            let cell = |by| {
                let mut mark = Mark { unheard: accused, expired: accused, ..Mark::default() };
                if honest.contains(by) {
                    witnesses[by].handle_beat(&roll, &seen, true);
                    mark = witnesses[by].poll_mark(frame, false, &roll, &seen);
                } else if away.contains(by) {
                    mark = Mark::default();
                }
                roll.active().contains(by).then_some(Cell { value: 0, mark })
            };
            let cells = PerSeat::from_fn(cell);
            roll.step(&cells, rules, &mut Vec::new());
        }
        let is_removed = (roll.members() & away).is_empty();
        let is_due = if races {
            missing.len() >= quorum(seats)
        } else {
            hears_a_quorum && missing == honest
        };
        // Where the seat stays, every voter gives way.
        let is_let_in = honest.iter().all(|by| witnesses[by].too_late(&roll).is_empty());
        let is_right = if is_removed { !missing.is_empty() } else { !is_due && is_let_in };
        run.require(Claim::OnlyTheAbsentTimeOut, is_right);
        run.note(Sight::Removal, is_removed);
        run
    })
}
