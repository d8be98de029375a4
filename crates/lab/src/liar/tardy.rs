//! `burst` and `peek`: true inputs that leave the liar's machine late.
//!
//! An input binds nobody until it is sent, so to every other seat this is the same as signing late.

use std::time::Duration;

use skidline_sync::wire::{FIRST_FRAME, Held, Part};
use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat};

use super::{Cheat, Letter, Turn, claims};

/// The most claims that go out with one datagram of the session's.
const AT_ONCE: usize = 3;
/// A peeker falls behind by one frame in this many, so as not to look like a dropout.
const CREEP: u32 = 3;

/// Each has its number of frames.
pub(super) enum Tardy {
    Burst(i32),
    Peek(i32),
}

impl Tardy {
    /// The last frame that the others may have by now.
    fn released(&self, turn: &Turn) -> Option<Frame> {
        let sent = &turn.forger.sent;
        // Half a frame less, or a beat that comes a little early would cost a whole one.
        let span = |frames: i32| {
            Duration::from_secs_f64((f64::from(frames) - 0.5).max(0.0) / FRAMES_PER_SECOND as f64)
        };
        match *self {
            Tardy::Peek(frames) => sent.last_by(turn.now - span(frames).min(turn.on_for? / CREEP)),
            Tardy::Burst(frames) => {
                let whole = sent.last().map(|last| last - last.0.rem_euclid(frames.max(1)));
                // Its session may have stopped signing between two bursts.
                whole.max(sent.last_by(turn.now - span(frames + 1)))
            }
        }
    }
}

impl Cheat for Tardy {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (forger, me) = (turn.forger, turn.forger.me);
        let Some(released) = self.released(turn) else { return };
        if claims::remove(letter, me) {
            turn.attempt();
            let held = forger.reports[letter.to].map_or(FIRST_FRAME - 1, |its| its.held.of(me));
            let held = held.max(forger.term_begins() - 1).min(released - 1);
            letter.parts.extend(forger.sent.between(held, released).take(AT_ONCE));
        }
        for part in &mut letter.parts {
            if let Part::Report(report) = part {
                let mut held = PerSeat::from_fn(|seat| report.held.of(seat));
                held[me] = held[me].min(released);
                report.held = Held::new(&held);
            }
        }
    }
}
