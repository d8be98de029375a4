//! Runs a scenario, demands every promise of it, and answers questions about what happened.

use std::time::Duration;

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::record::Record;
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Packet, Passage, Sim};
use skidline_lab::trace::{Entry, Outcome, Ruling};
use skidline_sync::wire::Part;
use skidline_sync::{Change, Frame, LoadReason, Seat, Seats};

/// Two regions 40 ms apart, with some jitter and loss.
const NETWORK: &str = "network = { region = [0, 0, 0, 0, 1, 1, 1, 1], \
    delay_ms = [[10, 40], [40, 10]], jitter_ms = 10, loss = 0.01 }";

pub fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

pub fn seats(indices: &[usize]) -> Seats {
    indices.iter().copied().map(seat).collect()
}

/// A race of this many seconds on the usual network, with these `[[fault]]`s as inline tables.
pub fn plan(seconds: u32, faults: &str) -> Plan {
    let text = format!("seconds = {seconds}\n{NETWORK}\nfault = [{faults}]");
    Plan::new(Scenario::parse(&text).unwrap(), Seed(1))
}

pub fn race(seconds: u32, faults: &str) -> Race {
    Race::run(&plan(seconds, faults))
}

/// The races of a file in `scenarios/`, on the seeds from 1 to `seeds`.
pub fn plans(name: &str, seeds: u64) -> impl Iterator<Item = Plan> + use<> {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::load(path.as_ref()).unwrap();
    (1..=seeds).map(move |seed| Plan::new(scenario.clone(), Seed(seed)))
}

/// What a datagram says.
pub fn parts(packet: Packet) -> Vec<Part> {
    packet.parts().unwrap().collect()
}

pub struct Race {
    pub record: Record,
    pub report: Report,
}

impl Race {
    pub fn run(plan: &Plan) -> Race {
        Race::checked(Sim::new(plan), plan)
    }

    pub fn tapped(plan: &Plan, tap: impl FnMut(Packet) -> Passage) -> Race {
        let mut sim = Sim::new(plan);
        sim.tap(tap);
        Race::checked(sim, plan)
    }

    fn checked(sim: Sim, plan: &Plan) -> Race {
        let Finished { record, hung, .. } = sim.finish();
        let report = Report::of(&record).unwrap();
        // Shown if any later assertion fails.
        println!("# seed {}\n{}", plan.seed.0, plan.scenario.to_toml());
        assert!(report.verdict.all_held(), "{}", report.verdict);
        assert_eq!(hung & plan.scenario.honest(), Seats::NONE);
        Race { record, report }
    }

    /// What `pick` finds in a seat's trace, each with its time in microseconds.
    pub fn find<T>(&self, index: usize, pick: impl Fn(&Entry) -> Option<T>) -> Vec<(u64, T)> {
        let lines = self.record.traces[seat(index)].iter();
        lines.filter_map(|line| Some((line.t, pick(&line.entry)?))).collect()
    }

    /// When a fault began or ended.
    pub fn switched(&self, fault: usize, on: bool) -> u64 {
        self.record.faults.iter().find(|line| (line.fault, line.on) == (fault, on)).unwrap().t
    }

    /// The rulings about one seat that another, the `witness`, knows of.
    pub fn rulings(&self, witness: usize, about: usize) -> Vec<(u64, Ruling)> {
        self.find(witness, |entry| match *entry {
            Entry::Ruling(ruling) if ruling.seat == seat(about) => Some(ruling),
            _ => None,
        })
    }

    /// The kinds of those rulings.
    pub fn changes(&self, witness: usize, about: usize) -> Vec<Change> {
        self.rulings(witness, about).iter().map(|(_, ruling)| ruling.kind).collect()
    }

    /// The frames in which the `witness` dropped the input of a seat that was racing.
    pub fn drops(&self, witness: usize, of: usize) -> Vec<Frame> {
        let lines = self.find(witness, |entry| match *entry {
            Entry::Drop { seat: it, frame, frames } if it == seat(of) => {
                Some((frame, frames as i32))
            }
            _ => None,
        });
        lines
            .into_iter()
            .flat_map(|(_, (first, count))| (0..count).map(move |n| first + n))
            .collect()
    }

    /// Demands that no input of these seats was left out, and that none of them had to load.
    pub fn untouched(&self, seats: Seats) {
        for index in seats.iter().map(Seat::index) {
            assert_eq!(self.changes(index, index), [], "seat {index}");
            assert_eq!(self.drops(index, index), [], "seat {index}");
            assert_eq!(self.loads(index), [], "seat {index}");
        }
    }

    pub fn loads(&self, index: usize) -> Vec<(u64, (Frame, LoadReason))> {
        self.find(index, |entry| match *entry {
            Entry::Load { snapshot, why } => Some((snapshot.frame, why)),
            _ => None,
        })
    }

    /// When the seat's last process ended and how, if it did.
    pub fn end(&self, index: usize) -> Option<(u64, Outcome)> {
        let last = self.find(index, |entry| match entry {
            Entry::Start { .. } => Some(None),
            Entry::End(end) => Some(Some(end.outcome)),
            _ => None,
        });
        last.last().and_then(|&(at, outcome)| Some((at, outcome?)))
    }

    pub fn ended(&self, outcome: Outcome) -> Seats {
        Seats::USUAL.filter(|seat| self.end(seat.index()).is_some_and(|end| end.1 == outcome))
    }

    pub fn removed(&self) -> Seats {
        self.report.statement.as_ref().expect("a result").removed.iter().copied().collect()
    }

    /// The last `count` places, from the best of them to the worst.
    pub fn ranked_last(&self, count: usize) -> Vec<usize> {
        match &self.report.statement.as_ref().expect("a result").outcome {
            skidline_sync::Outcome::Finished { ranking, .. } => {
                ranking[ranking.len() - count..].iter().map(|seat| seat.index()).collect()
            }
            other => panic!("{other:?}"),
        }
    }

    /// The longest that a steady seat's screen stood still.
    pub fn freeze(&self) -> Duration {
        Duration::from_secs_f64(self.figure(Figure::FreezeMs) / 1e3)
    }

    pub fn figure(&self, figure: Figure) -> f64 {
        self.report.figures.worst[&figure]
    }

    /// Demands that all eight finished, with every input counting in the last frame.
    pub fn all_raced_on(&self) {
        assert_eq!((self.ended(Outcome::Finished), self.removed()), (Seats::USUAL, Seats::NONE));
        let counted = self.find(0, |entry| match entry {
            Entry::Settle { inputs, .. } => Some(inputs.present()),
            _ => None,
        });
        assert_eq!(counted.last().unwrap().1, Seats::USUAL);
    }
}
