//! A run's figures for each scenario: `summary.json`, and the same as a table.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use serde::{Serialize, Serializer};
use skidline_sync::Schedule;

use super::{Report, Spread};
use crate::check::Promise;
use crate::figures::Figure;
use crate::record::{BadFile, race_name};
use crate::trace::Outcome;

const SUMMARY_FILE: &str = "summary.json";

/// How many broken races of a scenario are named.
const NAMED: usize = 10;

/// Takes any number of races in bounded memory. The order they come in changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub scenarios: BTreeMap<String, Tally>,
}

/// The races of one scenario.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub races: usize,
    pub outcomes: BTreeMap<Outcome, usize>,
    pub broken_races: usize,
    /// In how many races each promise was broken.
    pub broken_promises: BTreeMap<Promise, usize>,
    /// The first violation in each of the first few broken races.
    pub violations: BTreeMap<usize, String>,
    /// In how many races each known issue showed, by its number in `journal/bugs/`.
    pub known_issues: BTreeMap<&'static str, usize>,
    /// In how many races any showed under each promise.
    pub known_promises: BTreeMap<Promise, usize>,
    pub figures: BTreeMap<Figure, Spread>,
    /// In how many races the stall figure stands, and why it doesn't in the rest.
    pub stall_stands: usize,
    pub stall_caveats: BTreeMap<&'static str, usize>,
    /// The mean of the steady seats' median lags.
    pub mean_lag_frames: Mean,
    /// The same, less the input delay, of those on good lines whose games have a display and a second thread.
    #[serde(skip)]
    display_lag: Mean,
    pub mean_dropped_percent: Mean,
    pub mean_cpu_percent: Mean,
    pub rejoins: usize,
    pub failed_rejoins: usize,
    pub suspensions: usize,
    pub removals: usize,
}

/// Sums whole millionths, because a sum of floats depends on the order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mean {
    millionths: u64,
    count: u64,
}

impl Mean {
    fn add(&mut self, value: f64) {
        self.millionths = self.millionths.saturating_add((value * 1e6).round() as u64);
        self.count += 1;
    }

    pub fn get(&self) -> f64 {
        (self.millionths / self.count.max(1)) as f64 / 1e6
    }
}

impl Serialize for Mean {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.get())
    }
}

impl Summary {
    /// Counts the race with index `race`.
    pub fn add(&mut self, race: usize, report: &Report) {
        self.scenarios.entry(report.scenario.clone()).or_default().add(race, report);
    }

    pub fn all_held(&self) -> bool {
        self.scenarios.values().all(|tally| tally.broken_races == 0)
    }

    /// A line on the known issues that showed in the whole run, if any did.
    pub fn known_issues(&self) -> Option<String> {
        known_in_words(self.scenarios.values())
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("plain values, written to memory") + "\n"
    }

    /// Writes `summary.json` into a run's folder.
    pub fn write(&self, folder: &Path) -> Result<(), BadFile> {
        let path = folder.join(SUMMARY_FILE);
        let is_a_summary = |found: &[u8]| {
            serde_json::from_slice(found)
                .is_ok_and(|it: serde_json::Value| it["scenarios"].is_object())
        };
        skidline_net::write_output(&path, self.to_json().as_bytes(), is_a_summary)
            .map_err(|error| BadFile::new(&path, error))
    }
}

impl Tally {
    /// Why no race's stall figure stands, whatever each says for itself.
    pub fn run_caveat(&self) -> Option<&'static str> {
        (self.display_lag.get() > 1.6)
            .then_some("median lags average over the input delay plus 1.6")
    }

    fn add(&mut self, race: usize, report: &Report) {
        let Report { verdict, figures, .. } = report;
        self.races += 1;
        *self.outcomes.entry(report.outcome()).or_default() += 1;
        for promise in Promise::ALL.into_iter().filter(|&promise| !verdict.held(promise)) {
            *self.broken_promises.entry(promise).or_default() += 1;
        }
        for bug in BTreeSet::from_iter(verdict.known.iter().map(|it| it.bug)) {
            *self.known_issues.entry(bug).or_default() += 1;
        }
        for promise in BTreeSet::from_iter(verdict.known.iter().map(|it| it.violation.promise)) {
            *self.known_promises.entry(promise).or_default() += 1;
        }
        if let Some(first) = verdict.violations.first() {
            self.broken_races += 1;
            self.violations.insert(race, first.to_string());
            if self.violations.len() > NAMED {
                self.violations.pop_last();
            }
        }
        for (&figure, &value) in &figures.worst {
            self.figures.entry(figure).or_insert_with(|| Spread::new(figure)).add(race, value);
        }
        match report.stall_caveat() {
            Some(caveat) => *self.stall_caveats.entry(caveat).or_default() += 1,
            None => self.stall_stands += 1,
        }
        for lag in &figures.lags {
            self.mean_lag_frames.add(lag.frames);
            if lag.on_good_line && lag.schedule == Schedule::TwoThreads {
                self.display_lag.add(lag.frames - f64::from(figures.input_delay));
            }
        }
        self.mean_dropped_percent.add(figures.dropped_percent);
        figures.mean_cpu_percent.into_iter().for_each(|cpu| self.mean_cpu_percent.add(cpu));
        self.rejoins += figures.rejoins;
        self.failed_rejoins += figures.failed_rejoins;
        self.suspensions += figures.suspensions;
        self.removals += figures.removals;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, (name, tally)) in self.scenarios.iter().enumerate() {
            write!(f, "{}{name}: {tally}", if at == 0 { "" } else { "\n" })?;
        }
        Ok(())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcomes: Vec<_> = self.outcomes.iter().map(|(how, n)| format!("{n} {how}")).collect();
        write!(f, "{}; ", outcomes.join(", "))?;
        match self.broken_races {
            0 if self.known_issues.is_empty() => writeln!(f, "every promise held")?,
            0 => writeln!(f, "only KNOWN issues")?,
            broken => writeln!(f, "promises BROKEN in {broken} of {}", self.races)?,
        }
        known_in_words([self]).iter().try_for_each(|words| writeln!(f, "  {words}"))?;
        for (&race, violation) in &self.violations {
            writeln!(f, "  {}: {violation}", race_name(race))?;
        }
        writeln!(f, "  {:<19}{:>9}{:>9}{:>9}", "", "median", "p99", "worst")?;
        for (figure, spread) in &self.figures {
            let [median, p99, worst] = [spread.median(), spread.p99(), spread.worst()].map(short);
            let (label, race) = (figure.label(), race_name(spread.worst_race()));
            writeln!(f, "  {label:<19}{median:>9}{p99:>9}{worst:>9}  {race}")?;
        }
        let (dropped, cpu) = (self.mean_dropped_percent.get(), self.mean_cpu_percent.get());
        let Tally { suspensions, removals, rejoins, failed_rejoins, .. } = self;
        write!(f, "  on average {dropped:.3}% dropped, {cpu:.3}% of a core for each peer, ")?;
        writeln!(f, "{:.2} frames of lag", self.mean_lag_frames.get())?;
        write!(f, "  suspensions {suspensions}, removals {removals}, ")?;
        writeln!(f, "rejoins {rejoins}, failed rejoins {failed_rejoins}")?;
        write!(f, "  the stall figure stands in {} of {}", self.stall_stands, self.races)?;
        self.stall_caveats.iter().try_for_each(|(why, count)| write!(f, "; in {count}, {why}"))?;
        self.run_caveat().iter().try_for_each(|why| write!(f, "; but over the run, {why}"))?;
        writeln!(f)
    }
}

fn known_in_words<'a>(tallies: impl IntoIterator<Item = &'a Tally>) -> Option<String> {
    let mut races = BTreeMap::<_, usize>::new();
    for (bug, count) in tallies.into_iter().flat_map(|it| &it.known_issues) {
        *races.entry(bug).or_default() += count;
    }
    let each = Vec::from_iter(races.iter().map(|(bug, count)| format!("{bug} in {count}")));
    (!each.is_empty()).then(|| format!("known issues: {}", each.join(", ")))
}

/// About four digits.
pub(crate) fn short(value: f64) -> String {
    let decimals = [1000.0, 100.0, 10.0].iter().filter(|&&limit| value < limit).count();
    format!("{value:.decimals$}")
}
