//! `burst` and `peek`: true inputs that leave the liar's machine late.
//!
//! An input binds nobody until it is sent, so to every other seat this is the same as signing late.

use std::time::Duration;

use skidline_sync::wire::{Held, Part};
use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat, Time};

use super::{Cheat, Letter, Turn, claims};

/// The most claims that go out with one datagram of the session's.
const AT_ONCE: usize = 3;
/// A peeker falls behind by one frame in this many, so as not to look like a dropout.
const CREEP: u32 = 3;
/// After this long with nothing new, its session has stopped signing, and a burst is cut short.
const IDLE: Duration = Duration::from_millis(120);

pub(super) struct Peek(pub i32);

impl Cheat for Peek {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        // Half a frame less, or a beat that comes a little early would cost a whole one.
        let frames = (f64::from(self.0) - 0.5).max(0.0);
        let late = Duration::from_secs_f64(frames / f64::from(FRAMES_PER_SECOND));
        let late = late.min(turn.on_for.unwrap_or_default() / CREEP);
        if let Some(last) = turn.forger.sent.last_by(turn.now - late) {
            send_only_until(last, turn, letter);
        }
    }
}

pub(super) struct Burst {
    frames: i32,
    /// The newest frame that it would otherwise have sent, and since when.
    newest: Option<(Frame, Time)>,
}

impl Burst {
    pub fn new(frames: i32) -> Burst {
        Burst { frames: frames.max(1), newest: None }
    }
}

impl Cheat for Burst {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let offered = claims::newest_in(letter, turn.forger.me);
        if offered > self.newest.map(|(frame, _)| frame) {
            self.newest = offered.map(|frame| (frame, turn.now));
        }
        if let Some((newest, _)) = self.newest.filter(|(_, since)| turn.now - *since < IDLE) {
            send_only_until(newest - newest.0.rem_euclid(self.frames), turn, letter);
        }
    }
}

/// Makes the letter look as if the liar had signed nothing after `last`.
fn send_only_until(last: Frame, turn: &mut Turn, letter: &mut Letter) {
    let (forger, me) = (turn.forger, turn.forger.me);
    if claims::remove(letter, me) {
        turn.attempt();
        let held = forger.acknowledged(letter.to).unwrap_or(last).min(last - 1);
        letter.parts.extend(forger.sent.between(held, last).take(AT_ONCE));
    }
    for part in &mut letter.parts {
        if let Part::Report(report) = part {
            let mut held = PerSeat::from_fn(|seat| report.held.of(seat));
            held[me] = held[me].min(last);
            report.held = Held::new(&held);
        }
    }
}
