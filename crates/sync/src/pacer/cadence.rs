//! Taking each beat at the refresh of the game's display that is nearest to it.
//!
//! The controls are read at a refresh. Waiting with them for the beat would add to the lag, and give
//! the other peers no more time. So a beat is up to half a frame early or late, and on time on average.

use std::time::Duration;

use crate::Time;
use crate::base::time::FRAME;

/// How much further from its beat a refresh may be, to keep to one beat in each frame.
const HYSTERESIS: Duration = Duration::from_micros(1_300);
/// How long after a refresh is expected the node looks for it, and then between two looks.
const LOOK: (Duration, Duration) = (Duration::from_micros(400), Duration::from_millis(1));

#[derive(Debug, Default)]
pub struct Cadence {
    /// The last refresh, and the usual span between two.
    refresh: Option<(Time, Duration)>,
    /// No beat has been taken since that refresh.
    fresh: bool,
    beaten: Time,
    /// The next beat goes to the later of two refreshes that are about as near.
    leans_late: bool,
}

impl Cadence {
    pub fn handle_refresh(&mut self, at: Time, period: Duration) {
        (self.refresh, self.fresh) = (Some((at, period)), true);
    }

    pub fn handle_beat(&mut self, now: Time) {
        (self.fresh, self.beaten, self.leans_late) = (false, now, false);
    }

    /// The next beat is taken with the one after.
    pub fn handle_put_off(&mut self) {
        self.beaten += FRAME;
    }

    /// With one thread, the others' clocks are known only to half a frame, so a beat often lies halfway
    /// between two refreshes. A stall shows that the earlier is the wrong one.
    pub fn lean_late(&mut self) {
        self.leans_late = true;
    }

    /// Whether the game is refreshing. In a hitch it isn't, and beats come on time.
    pub fn is_live(&self, now: Time) -> bool {
        self.live(now).is_some()
    }

    /// If the beat that is due at `beat` is to be taken `now`, up to when all beats are.
    pub fn beats_until(&self, now: Time, beat: Time) -> Option<Time> {
        let Some((at, period)) = self.live(now) else { return (now >= beat).then_some(now) };
        let (first, last) = self.window(beat, period);
        if self.fresh && at >= first {
            Some(beat.max(now + period.min(FRAME) / 2 - HYSTERESIS))
        } else {
            (now >= last).then_some(now)
        }
    }

    /// When to look again whether the beat that is due at `beat` is to be taken.
    pub fn wake(&self, now: Time, beat: Time) -> Time {
        let Some((at, period)) = self.live(now) else { return beat };
        let (first, last) = self.window(beat, period);
        let expected = next_refresh((at, period), first) + LOOK.0;
        last.min(if expected > now { expected } else { now + LOOK.1 })
    }

    /// The first coming refresh that may be no sooner than `soonest`. If none is known, that time itself.
    pub fn refresh_from(&self, now: Time, soonest: Time) -> Time {
        self.live(now).map_or(soonest, |refresh| next_refresh(refresh, soonest - HYSTERESIS))
    }

    fn live(&self, now: Time) -> Option<(Time, Duration)> {
        self.refresh.filter(|&(at, period)| now - at < period + 2 * FRAME)
    }

    /// The first refresh at which `beat` may be taken, and the time after which it waits for none.
    fn window(&self, beat: Time, period: Duration) -> (Time, Time) {
        let half = period.min(FRAME) / 2;
        let in_cadence = if self.leans_late { beat } else { self.beaten + FRAME - 2 * HYSTERESIS };
        let first = in_cadence.clamp(beat - half - HYSTERESIS, beat - half + HYSTERESIS);
        (first, beat + half + HYSTERESIS + LOOK.0)
    }
}

fn next_refresh((last, period): (Time, Duration), soonest: Time) -> Time {
    last + period * (soonest - last).as_micros().div_ceil(period.as_micros()).max(1) as u32
}

#[cfg(test)]
mod tests;
