//! A reproducer's file, and one race of it.

use std::path::{Path, PathBuf};

use skidline_lab::plan::Plan;
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Sim};
use skidline_lab::trace::{Entry, Line};
use skidline_sync::{RaceResult, Seat, Seats, Statement};

pub const OPEN_RACES: &str = "journal/data/open-races";
const FOLDERS: [&str; 3] = ["scenarios/holes", "scenarios/findings", OPEN_RACES];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub struct Reproducer {
    pub scenario: Scenario,
    /// Those that it was found with, which its first line names.
    pub found_with: Vec<Seed>,
    /// Twenty for each of those, or more if its first line asks for that because the bug is rare.
    pub seeds: usize,
}

impl Reproducer {
    pub fn load(name: &str) -> Reproducer {
        let mut paths = FOLDERS.iter().map(|it| root().join(it).join(format!("{name}.toml")));
        let path = paths.find(|it| it.exists()).unwrap_or_else(|| panic!("no race named {name}"));
        let text = std::fs::read_to_string(&path).unwrap();
        let words = Vec::from_iter(text.lines().take(1).flat_map(|it| it.split(' ')));
        let numbers = |key: &'static str| {
            let pairs = words.windows(2).filter(move |it| it[0].trim_start_matches('-') == key);
            pairs.filter_map(|it| it[1].parse::<u64>().ok())
        };
        let named = Vec::from_iter(numbers("seed").map(Seed));
        let found_with = if named.is_empty() { vec![Seed(1)] } else { named };
        Reproducer {
            scenario: Scenario::load(&path).unwrap(),
            seeds: found_with.len() * numbers("races").fold(20, u64::max) as usize,
            found_with,
        }
    }

    /// About how much work one race is: each seat talks to each other for so many seconds.
    pub fn size(&self) -> usize {
        self.scenario.seconds as usize * self.scenario.players.pow(2)
    }

    /// The same race as number `index` of `skidline sim` with its seed. Several seeds take turns.
    pub fn run(&self, index: usize) -> Race {
        let count = self.found_with.len();
        let seed = self.found_with[index % count].of_race(index / count);
        let plan = Plan::new(self.scenario.clone(), seed);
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
