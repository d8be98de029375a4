//! Holds a race's evidence against each promise. `docs/checking.md` lists every clause.

mod abandonment;
mod certificates;
mod ending;
mod full_line;
mod hangs;
mod inputs;
mod leavers;
mod pace;
mod places;
mod proofs;
mod rejoin;
mod removals;
mod replay;
mod result;
mod returns;
mod rollback;
mod sole_trouble;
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

/// A promise that is not kept in a way that is already known, or can't be shown to be kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownIssue {
    /// Its number in `journal/bugs/`.
    pub bug: &'static str,
    pub violation: Violation,
}

impl fmt::Display for KnownIssue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "known issue {}: {}", self.bug, self.violation)
    }
}

/// Everything found wrong with one race.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// In the order of the promises. One wrong frame spoils all after it, so only the first few
    /// for each promise and seat are kept.
    pub violations: Vec<Violation>,
    /// The first of each, for each promise. They fail no run.
    pub known: Vec<KnownIssue>,
}

impl Verdict {
    /// On all that `record` has. `race` is its evidence.
    pub(crate) fn of_record(race: &mut Evidence, record: &Record, game: Maker) -> Verdict {
        let rerun = replay::rerun(race, record, game);
        race.crossed = rerun.clone().and_then(Result::ok).filter(|_| race.last_frame().is_some());
        let mut verdict = Verdict::of(race);
        replay::check(race, &rerun, &mut verdict.under(Promise::Result));
        proofs::check(race, record, &mut verdict.under(Promise::Inputs));
        verdict.violations.sort_by_key(|violation| violation.promise);
        verdict
    }

    /// On the traces and results. What only a process's own word explains has not held.
    pub(crate) fn of(race: &Evidence) -> Verdict {
        let mut verdict = Verdict::of_clauses(race);
        let doubts = race.without_holds().map(|it| Verdict::of_clauses(&it)).unwrap_or_default();
        for Violation { promise, seat, frame, what } in doubts.violations {
            if verdict.held(promise) {
                let what =
                    format_args!("{what}, unless the machine held a process up, as one says");
                verdict.under(promise).add_as(Some("C334"), seat, frame, what);
            }
        }
        verdict
    }

    fn of_clauses(race: &Evidence) -> Verdict {
        let mut verdict = Verdict::default();
        for promise in Promise::ALL {
            let found = &mut verdict.under(promise);
            match promise {
                Promise::State => state::check(race, found),
                Promise::Rollback => rollback::check(race, found),
                Promise::Inputs => {
                    inputs::check(race, found);
                    full_line::check(race, found);
                }
                Promise::Rejoin => {
                    rejoin::check(race, found);
                    returns::check(race, found);
                }
                Promise::Result => {
                    result::check(race, found);
                    leavers::check(race, found);
                }
                Promise::Ending => {
                    ending::check(race, found);
                    abandonment::check(race, found);
                }
            }
        }
        verdict
    }

    fn under(&mut self, promise: Promise) -> Found<'_> {
        Found { promise, verdict: self }
    }

    /// Whether nothing was found but [`known`](Self::known) issues.
    pub fn all_held(&self) -> bool {
        self.violations.is_empty()
    }

    /// The same of one promise.
    pub fn held(&self, promise: Promise) -> bool {
        self.violations.iter().all(|violation| violation.promise != promise)
    }

    /// `held`, `KNOWN` or `BROKEN`.
    pub fn word(&self, promise: Promise) -> &'static str {
        match self.held(promise) {
            false => "BROKEN",
            true if self.known.iter().any(|it| it.violation.promise == promise) => "KNOWN",
            true => "held",
        }
    }
}

/// A line for each promise, and under it one for each violation and known issue.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in Promise::ALL {
            writeln!(f, "{promise:<9}  {:<6}  {}", self.word(promise), promise.meaning())?;
            for violation in self.violations.iter().filter(|found| found.promise == promise) {
                writeln!(f, "    {violation}")?;
            }
            for issue in self.known.iter().filter(|it| it.violation.promise == promise) {
                writeln!(f, "    {issue}")?;
            }
        }
        Ok(())
    }
}

/// Where one promise's check puts what it finds.
struct Found<'a> {
    promise: Promise,
    verdict: &'a mut Verdict,
}

impl Found<'_> {
    const KEPT_PER_SEAT: usize = 2;

    fn add(
        &mut self,
        seat: impl Into<Option<Seat>>,
        frame: impl Into<Option<Frame>>,
        what: impl fmt::Display,
    ) {
        self.add_as(None, seat, frame, what);
    }

    /// With a `bug`, as that known issue.
    fn add_as(
        &mut self,
        bug: Option<&'static str>,
        seat: impl Into<Option<Seat>>,
        frame: impl Into<Option<Frame>>,
        what: impl fmt::Display,
    ) {
        let (promise, seat, Verdict { violations, known }) =
            (self.promise, seat.into(), &mut *self.verdict);
        let violation = || Violation { promise, seat, frame: frame.into(), what: what.to_string() };
        let alike = violations.iter().filter(|it| it.promise == promise && it.seat == seat);
        match bug {
            None if alike.count() < Found::KEPT_PER_SEAT => violations.push(violation()),
            Some(bug)
                if known.iter().all(|it| (it.bug, it.violation.promise) != (bug, promise)) =>
            {
                known.push(KnownIssue { bug, violation: violation() });
            }
            _ => {}
        }
    }
}
