//! The screen: when each frame is shown, and how long a refresh waits for a late input.

use std::collections::VecDeque;
use std::time::Duration;

use crate::pacer::FRAME;
use crate::{Frame, Time};

/// How long a refresh waits for a missing input. Under half a frame, so it is still that refresh.
const GRACE: Duration = Duration::from_micros(7_900);

/// The cushion on a network with little margin, in microseconds: under half a frame of extra lag.
const SMALL: i64 = 7_200;
/// The cushion when most inputs come too late for any screen that keeps the input delay.
const LARGEST: i64 = 31_500;
/// The cushion when most inputs would miss even that. The lag is theirs in any case, and with too
/// small a cushion every frame whose inputs come at the edge of a refresh is a stall as well.
const FARTHEST: i64 = 100_000;
/// Inputs that are nearly always this early need no cushion.
const AMPLE: i64 = 42_000;
/// The most that the cushion changes in a beat, too little to see.
const EASE: i64 = 250;
/// The frames that the cushion is judged on, and the frames between two judgements.
const SAMPLES: usize = 120;
const JUDGE_EVERY: u32 = 15;

/// The most that inputs can lag a beat and still be shown in time, without raising the lag by half a frame.
pub const TOLERANCE: Duration = Duration::from_micros(SMALL as u64 + GRACE.as_micros() as u64);

/// How long after its beat a frame is shown. It is zero unless inputs only just make it.
#[derive(Debug, Default)]
struct Cushion {
    micros: i64,
    wanted: i64,
    /// For recent frames, how long after their beat the last input that they needed came.
    waits: VecDeque<i64>,
    sampled: u32,
}

impl Cushion {
    fn sample(&mut self, wait: i64) {
        self.waits.truncate(SAMPLES - 1);
        self.waits.push_front(wait);
        self.sampled = self.sampled.wrapping_add(1);
        if self.sampled.is_multiple_of(JUDGE_EVERY) {
            let mut waits = Vec::from(self.waits.clone());
            waits.sort_unstable();
            let (usual, long) = (waits[waits.len() / 2], waits[waits.len() * 4 / 5]);
            // Harder to reach than to stay at, or it would come and go.
            let far =
                LARGEST + if self.wanted > LARGEST { 0 } else { GRACE.as_micros() as i64 / 2 };
            self.wanted = match () {
                () if usual > far => waits[waits.len() * 19 / 20].min(FARTHEST),
                () if usual > SMALL => long.min(LARGEST),
                () if long > -AMPLE => SMALL,
                () => 0,
            };
        }
    }

    fn ease(&mut self) -> Duration {
        self.micros += (self.wanted - self.micros).clamp(-EASE, EASE);
        Duration::from_micros(self.micros as u64)
    }
}

#[derive(Debug)]
pub struct Screen {
    shown: Frame,
    stalled: bool,
    /// The coming refreshes: when each is due, and the frame it should have.
    refreshes: VecDeque<(Time, Frame)>,
    cushion: Cushion,
    /// The last frame whose inputs have all come.
    complete: Option<Frame>,
    stalls: u64,
    stalled_refreshes: u64,
}

impl Default for Screen {
    fn default() -> Screen {
        let (refreshes, cushion, stalls, stalled_refreshes) = Default::default();
        Screen {
            shown: Frame::START,
            stalled: false,
            refreshes,
            cushion,
            complete: None,
            stalls,
            stalled_refreshes,
        }
    }
}

impl Screen {
    pub fn shown(&self) -> Frame {
        self.shown
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    /// How many stalls there have been, and how many refreshes they took in all.
    pub fn stalls(&self) -> (u64, u64) {
        (self.stalls, self.stalled_refreshes)
    }

    /// Notes that the inputs up to `frame` were all here `wait` microseconds after they were needed.
    pub fn inputs_complete(&mut self, frame: Frame, wait: i64) {
        let frames = self.complete.replace(frame).map_or(1, |last| (frame - last).min(8));
        (0..i64::from(frames))
            .for_each(|earlier| self.cushion.sample(wait + earlier * FRAME.as_micros() as i64));
    }

    /// Plans the refresh for a beat of the race clock.
    pub fn beat(&mut self, at: Time, frame: Frame) {
        self.refreshes.push_back((at + self.cushion.ease(), frame));
    }

    /// Drops the planned refreshes, while there is nothing to show.
    pub fn blank(&mut self) {
        self.refreshes.clear();
    }

    /// The frame to get ready for the next refresh, if one is planned.
    pub fn target(&mut self, now: Time) -> Option<Frame> {
        while self.refreshes.get(1).is_some_and(|&(due, _)| due <= now) {
            self.refreshes.pop_front();
        }
        self.refreshes.front().map(|&(_, frame)| frame)
    }

    /// Makes the next refresh if its time has come, with `head` as the newest frame there is.
    pub fn refresh(&mut self, now: Time, head: Frame, last: bool) -> Option<Frame> {
        self.next(head, last).filter(|&(at, _)| at <= now)?;
        self.refreshes.pop_front();
        if head <= self.shown && self.shown > Frame::START && !last {
            self.stalls += u64::from(!self.stalled);
            self.stalled_refreshes += 1;
        }
        self.stalled = head <= self.shown;
        self.shown = self.shown.max(head);
        (!self.stalled).then_some(head)
    }

    /// When the next refresh will be made at the latest, and whether it still waits for an input.
    pub fn next(&self, head: Frame, last: bool) -> Option<(Time, bool)> {
        let &(due, frame) = self.refreshes.front()?;
        Some(if head >= frame || last { (due, false) } else { (due + GRACE, true) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cushion wanted, in milliseconds, after each of these spells. In a spell, most inputs come
    /// that many milliseconds late, and one in ten a frame later still.
    fn wanted<const N: usize>(spells: [i64; N]) -> [i64; N] {
        let mut cushion = Cushion::default();
        spells.map(|late| {
            (0..2 * SAMPLES)
                .for_each(|at| cushion.sample((late + 17 * i64::from(at % 10 == 0)) * 1000));
            cushion.wanted / 1000
        })
    }

    #[test]
    fn the_cushion_follows_the_inputs_and_past_the_largest_only_when_most_would_miss_it() {
        assert_eq!(wanted([-50, -40, 7, 20, 35]), [0, 7, 7, 20, 31]);
        assert_eq!(wanted([36, 32, 31, 200]), [53, 49, 31, 100]);
    }

    #[test]
    fn the_largest_cushion_is_left_only_for_inputs_half_a_grace_beyond_it() {
        let wanted = |wait| {
            let mut cushion = Cushion::default();
            (0..JUDGE_EVERY).for_each(|_| cushion.sample(wait));
            cushion.wanted
        };
        assert_eq!([35_450, 35_451].map(wanted), [LARGEST, 35_451]);
    }
}
