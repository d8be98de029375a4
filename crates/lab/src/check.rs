//! Holds a race's evidence against each promise. `docs/checking.md` lists every clause.

mod abandonment;
mod certificates;
mod ending;
mod inputs;
mod pace;
mod proofs;
mod rejoin;
mod removals;
mod replay;
mod result;
mod rollback;
mod state;
#[cfg(test)]
mod tests;

use std::fmt;

use serde::Serialize;
use skidline_sync::{Frame, Seat};

use crate::evidence::Evidence;
use crate::game::Maker;
use crate::record::Record;

/// The five promises, and the rule for how a race ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    State,
    Rollback,
    Inputs,
    Rejoin,
    Result,
    Ending,
}

impl Promise {
    pub const ALL: [Promise; 6] = [
        Promise::State,
        Promise::Rollback,
        Promise::Inputs,
        Promise::Rejoin,
        Promise::Result,
        Promise::Ending,
    ];

    /// What is promised, in a few words.
    pub fn meaning(self) -> &'static str {
        match self {
            Promise::State => "one state at every checkpoint",
            Promise::Rollback => "no rollback deeper than allowed (2 frames by default)",
            Promise::Inputs => "the same signed inputs count everywhere",
            Promise::Rejoin => "rejoin in time from a certified snapshot, or rank last",
            Promise::Result => "one result, signed by a majority",
            Promise::Ending => "a result whenever a quorum stays in touch",
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Promise::Ending => f.pad("ending"),
            _ => f.pad(&format!("promise {}", *self as usize + 1)),
        }
    }
}

/// One way in which a promise was broken. It prints as one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub seat: Option<Seat>,
    pub frame: Option<Frame>,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.promise)?;
        self.seat.map_or(Ok(()), |seat| write!(f, ", seat {seat}"))?;
        self.frame.map_or(Ok(()), |frame| write!(f, ", frame {frame}"))?;
        write!(f, ": {}", self.what)
    }
}

/// Everything found wrong with one race.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// In the order of the promises. One wrong frame spoils all after it, so only the first few
    /// for each promise and seat are kept.
    pub violations: Vec<Violation>,
}

impl Verdict {
    pub(crate) fn of(race: &Evidence) -> Verdict {
        let mut violations = Vec::new();
        for promise in Promise::ALL {
            let found = &mut Found { promise, violations: &mut violations };
            match promise {
                Promise::State => state::check(race, found),
                Promise::Rollback => rollback::check(race, found),
                Promise::Inputs => inputs::check(race, found),
                Promise::Rejoin => rejoin::check(race, found),
                Promise::Result => result::check(race, found),
                Promise::Ending => {
                    ending::check(race, found);
                    abandonment::check(race, found);
                }
            }
        }
        Verdict { violations }
    }

    /// Adds what the replays of `record` have against its result, and what is wrong with its late proofs.
    pub(crate) fn with_replays(mut self, race: &Evidence, record: &Record, game: Maker) -> Verdict {
        let found = &mut Found { promise: Promise::Result, violations: &mut self.violations };
        replay::check(race, record, game, found);
        let found = &mut Found { promise: Promise::Inputs, violations: &mut self.violations };
        proofs::check(race, record, found);
        self.violations.sort_by_key(|violation| violation.promise);
        self
    }

    pub fn all_held(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn held(&self, promise: Promise) -> bool {
        self.violations.iter().all(|violation| violation.promise != promise)
    }
}

/// A line for each promise, and under a broken one a line for each violation.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in Promise::ALL {
            let word = if self.held(promise) { "held" } else { "BROKEN" };
            writeln!(f, "{promise:<9}  {word:<6}  {}", promise.meaning())?;
            for violation in self.violations.iter().filter(|found| found.promise == promise) {
                writeln!(f, "    {violation}")?;
            }
        }
        Ok(())
    }
}

/// Where one promise's check puts what it finds.
struct Found<'a> {
    promise: Promise,
    violations: &'a mut Vec<Violation>,
}

impl Found<'_> {
    const KEPT_PER_SEAT: usize = 2;

    fn add(
        &mut self,
        seat: impl Into<Option<Seat>>,
        frame: impl Into<Option<Frame>>,
        what: impl fmt::Display,
    ) {
        let (promise, seat) = (self.promise, seat.into());
        let alike = self.violations.iter().filter(|v| v.promise == promise && v.seat == seat);
        if alike.count() < Found::KEPT_PER_SEAT {
            let (frame, what) = (frame.into(), what.to_string());
            self.violations.push(Violation { promise, seat, frame, what });
        }
    }
}
