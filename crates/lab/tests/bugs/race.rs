//! A reproducer's file, and one race of it.

use std::path::Path;

use skidline_lab::plan::Plan;
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Sim};
use skidline_lab::trace::{Entry, Line};
use skidline_sync::{RaceResult, Seat, Seats, Statement};

const FOLDERS: [&str; 3] = ["scenarios/holes", "scenarios/findings", "journal/data/open-races"];

pub struct Reproducer {
    scenario: Scenario,
    /// The one that it was found with, which its first line names.
    seed: Seed,
    /// Twenty, or more if its first line asks for that because the bug is rare.
    pub seeds: usize,
}

impl Reproducer {
    pub fn load(name: &str) -> Reproducer {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut paths = FOLDERS.iter().map(|it| root.join(it).join(format!("{name}.toml")));
        let path = paths.find(|it| it.exists()).unwrap_or_else(|| panic!("no race named {name}"));
        let text = std::fs::read_to_string(&path).unwrap();
        let number = |key: &str| {
            let words = text.lines().next()?.split(' ');
            words.skip_while(|it| it.trim_start_matches('-') != key).nth(1)?.parse::<u64>().ok()
        };
        Reproducer {
            scenario: Scenario::load(&path).unwrap(),
            seed: Seed(number("seed").unwrap_or(1)),
            seeds: number("races").unwrap_or(0).max(20) as usize,
        }
    }

    /// The same race as number `index` of `skidline sim` with its seed.
    pub fn run(&self, index: usize) -> Race {
        let plan = Plan::new(self.scenario.clone(), self.seed.of_race(index));
        let finished = Sim::new(&plan).with_replays().finish();
        let report = finished.report(&plan).unwrap();
        Race { plan, finished, report }
    }
}

pub struct Race {
    pub plan: Plan,
    pub finished: Finished,
    pub report: Report,
}

impl Race {
    pub fn honest(&self) -> Seats {
        self.plan.scenario.honest()
    }

    pub fn trace(&self, seat: Seat) -> &[Line] {
        &self.finished.record.traces[seat]
    }

    pub fn entries(&self, seat: Seat) -> impl DoubleEndedIterator<Item = &Entry> {
        self.trace(seat).iter().map(|line| &line.entry)
    }

    /// Every valid result that anybody holds, liars and their twins too, with its signers.
    pub fn results(&self) -> Vec<(Statement, Seats)> {
        let records = std::iter::once(&self.finished.record).chain(&self.finished.twins);
        let mut files = Vec::from_iter(records.flat_map(|it| it.results.0.iter().flatten()));
        files.dedup();
        let results = files.into_iter().map(|file| RaceResult::from_json(file).unwrap());
        results.map(|it| (it.verify(&self.plan.roster).unwrap(), it.signers())).collect()
    }

    /// How and when the seat's last process ended.
    pub fn end_of(&self, seat: Seat) -> String {
        let Some(last) = self.trace(seat).last() else { return "never started".into() };
        match &last.entry {
            Entry::End(end) => format!("ended {} at {:.1} s", end.outcome, last.t as f64 / 1e6),
            _ => format!("was last traced at {:.1} s", last.t as f64 / 1e6),
        }
    }
}
