//! Whether this peer's inputs are reaching enough jurors to rule out a strike.
//!
//! A strike takes a quorum. So a seat is safe from one while as many others have its inputs as a
//! quorum can spare, and it watches the trip of the last of those. One near juror is not enough to
//! go by, since the two can be cut off together.

use super::{Echoes, SMOOTHING, SPIKE, TURNAROUND, whole_frames};
use crate::base::sorted;
use crate::protocol::mark::Deadlines;
use crate::tuning::CLOCK_LEAD;
use crate::{Frame, Seats};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answers {
    #[default]
    AsUsual,
    Slow,
    Overdue,
}

#[derive(Debug, Default)]
pub struct Reach {
    /// The mean trip and its mean deviation.
    usual: Option<(f32, f32)>,
    /// The beats for which reports that a spike held back may yet tell of a way out that is clear by now.
    stale: i32,
    /// The beats for which it may yet hear of a strike that its last long wait led to.
    worried: i32,
    answers: Answers,
}

impl Reach {
    pub fn answers(&self) -> Answers {
        self.answers
    }

    /// Whether enough jurors usually answer in less than so many frames.
    pub fn is_within(&self, frames: i32) -> bool {
        self.usual.is_some_and(|(mean, _)| mean < frames as f32)
    }

    pub fn handle_beat(&mut self, jurors: Seats, spare: usize, heard: &Echoes) {
        let usual = self.usual.map(|(mean, _)| mean as i32);
        let trip = |juror| if heard.relayed.contains(juror) { usual } else { heard.trips[juror] };
        // A strike comes only after a long wait. Without one, the ruling that it lacks is no strike of this seat.
        let stopped = if self.worried > 0 { heard.stopped } else { Seats::NONE };
        let trips = sorted((jurors - stopped).iter().filter_map(trip));
        // One alone may fail before it has signed that it had an input.
        let enough = spare.max(2).min(jurors.len()).max(1);
        let Some(&trip) = trips.get(enough - 1) else {
            let is_overdue = self.usual.is_some() && !heard.is_aftermath;
            self.answers = if is_overdue { Answers::Overdue } else { Answers::AsUsual };
            return;
        };
        // What is usual goes by the next juror, so that no one link can make this peer wait.
        let next = *trips.get(enough).unwrap_or(&trip) as f32;
        let (mean, deviation) = self.usual.get_or_insert((next, 0.0));
        let patience =
            (TURNAROUND + if heard.is_busy { SPIKE } else { 0 }) as f32 + 2.0 * *deviation;
        let has_spiked = whole_frames(heard.silence) >= SPIKE - 1;
        self.stale = if has_spiked { (*mean + patience) as i32 } else { (self.stale - 1).max(0) };
        let is_fresh = self.stale == 0 || !stopped.is_empty();
        let late = trip as f32 - *mean;
        self.worried = if late > patience { CLOCK_LEAD } else { (self.worried - 1).max(0) };
        self.answers = match late {
            // Nothing that peers could complain of is ever usual.
            _ if trip > Deadlines::LONGEST + 2 * SPIKE => Answers::Overdue,
            _ if heard.is_aftermath => Answers::AsUsual,
            late if late > patience && is_fresh => Answers::Overdue,
            late if late > 1.0 => Answers::Slow,
            _ => Answers::AsUsual,
        };
        // It gets used to a longer way within seconds, and to a shorter or its first at once.
        let (error, beats) = (next - *mean, SMOOTHING as f32);
        let is_news = error < -patience || heard.due <= Frame(0);
        *mean += if is_news { error / beats.sqrt() } else { error.min(patience) / beats };
        *deviation +=
            if error.abs() <= patience { (error.abs() - *deviation) / beats } else { 0.0 };
    }
}
