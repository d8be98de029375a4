//! When processes say that the operating system kept them from running.
//!
//! A thread that blocks by its own fault says the same, so no promise has held on that word alone.

use std::ops::Range;

use skidline_sync::{PerSeat, Seats};

use super::lines::WORKABLE_WAKE_MS;
use super::{Clocks, Life, SECOND, Spans, Us};
use crate::trace::Entry;

/// No busy machine holds one process for longer than this, and no other meanwhile.
const LONGEST_ALONE: Us = SECOND;

#[derive(Clone, Default, PartialEq)]
pub struct Holds {
    pub spans: PerSeat<Spans>,
    /// A real machine woke them later than a simulated one may.
    pub starved: Seats,
}

impl Holds {
    pub fn told<'a>(lives: &PerSeat<Vec<Life<'a>>>, clocks: &Clocks<'a>) -> Holds {
        let starved = lives.0.iter().flatten().filter(|life| {
            let late = life.end.and_then(|(_, end)| end.wake_late_us);
            late.is_some_and(|late| late.p99 as f64 / 1e3 > WORKABLE_WAKE_MS)
        });
        Holds { spans: spans(lives, clocks), starved: starved.map(|life| life.seat).collect() }
    }
}

/// Of a long hold that no other process of the machine shared in, only the end counts.
fn spans<'a>(lives: &PerSeat<Vec<Life<'a>>>, clocks: &Clocks<'a>) -> PerSeat<Spans> {
    let of = |life: &Life<'a>| {
        Vec::from_iter(life.lines.iter().filter_map(|line| {
            let Entry::Held { us } = line.entry else { return None };
            Some(clocks.at(life, line.t.saturating_sub(us))..clocks.at(life, line.t))
        }))
    };
    let credible = |life: &Life<'a>, hold: Range<Us>| {
        let others = lives.0.iter().flatten();
        let others = others.filter(|it| it.seat != life.seat && it.clock == life.clock);
        let is_borne_out = hold.end - hold.start <= LONGEST_ALONE
            || others.flat_map(of).any(|it| it.start < hold.end && hold.start < it.end);
        if is_borne_out { hold } else { hold.end - LONGEST_ALONE..hold.end }
    };
    PerSeat::from_fn(|seat| {
        let all =
            lives[seat].iter().flat_map(|life| of(life).into_iter().map(move |it| (life, it)));
        all.map(|(life, hold)| credible(life, hold)).collect()
    })
}
