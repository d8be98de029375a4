//! A faultless trace of a made-up race, for tests to spoil. No session runs, so it can be bent
//! into shapes that no session would give.

use skidline_sync::{Certified, Change, Frame, Hash, LoadReason, PerSeat, Roster, Seat, Seats};
use skidline_sync::{Outcome, SecretKey, Statement};

use crate::check::Verdict;
use crate::evidence::{Crossings, Evidence, Results, Verified};
use crate::figures::Figures;
use crate::record::{FaultLine, Outage, Record};
use crate::scenario::{Onset, Scenario};
use crate::trace::{self, End, Entry, Line, Ruling};

const CHECKPOINT: i32 = 120;
pub const LAST: i32 = 2410;

pub fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

/// The right state at `frame`.
pub fn state(frame: i32) -> Hash {
    Hash::of(&frame.to_le_bytes())
}

/// When `frame` is shown.
pub fn time(frame: i32) -> u64 {
    (i64::from(frame + 60) * 1_000_000 / 60) as u64
}

fn button(seat: Seat, frame: i32) -> bool {
    frame >= 6 && (frame / 5 + seat.index() as i32) % 2 == 0
}

pub struct Fixture {
    pub record: Record,
    /// In place of result files, which only a session can make.
    pub results: Results,
    /// In place of replays.
    pub crossed: Option<Crossings>,
}

/// A seat is out from one frame until another, when a new process is readmitted, or for good.
pub type Out = (usize, i32, Option<i32>);

impl Fixture {
    pub fn calm() -> Fixture {
        Fixture::new("", &[])
    }

    /// A race with `faults`, as the fields of inline tables one to a line, that come to `outs`.
    pub fn new(faults: &str, outs: &[Out]) -> Fixture {
        let tables: Vec<_> = faults.lines().map(|fault| format!("{{{fault}}}")).collect();
        let text = format!("name = 'made up'\nseconds = 40\nfault = [{}]", tables.join(","));
        let keys = PerSeat::from_fn(|seat| SecretKey::from_seed([seat.into(); 32]).public());
        let mut record = Record::new(
            Roster::new("race", &keys.0[..8], &[Default::default(); 8]).unwrap(),
            Some(text.clone()),
        );
        for (index, fault) in Scenario::parse(&text).unwrap().faults.iter().enumerate() {
            let Onset::Racing(after) = fault.onset() else { continue };
            let line = |on, after: std::time::Duration| FaultLine {
                t: time(0) + after.as_micros() as u64,
                fault: index,
                on,
                clock: None,
            };
            record.faults.push(line(true, after));
            record.faults.extend(fault.lasts().map(|span| line(false, after + span)));
        }
        record.traces = PerSeat::usual(|seat| trace_of(seat, outs));
        let removed: Vec<_> = outs.iter().filter(|o| o.2.is_none()).map(|o| seat(o.0)).collect();
        let signers = Seats::USUAL - removed.iter().copied().collect();
        let ranking = signers.iter().chain(removed.iter().rev().copied()).collect();
        let outcome = Outcome::Finished { frame: Frame(LAST), hash: state(LAST), ranking };
        let (charged, lives, standings) = (vec![0; 8], vec![None; 8], None);
        let (race, (places, teams, payload, order)) = ("race".into(), Default::default());
        let statement = Statement {
            race,
            removed,
            outcome,
            charged,
            lives,
            standings,
            places,
            teams,
            payload,
            order,
        };
        let result = Verified { text: "agreed".into(), statement, signers, finishers: Seats::NONE };
        let results = PerSeat::from_fn(|seat| signers.contains(seat).then(|| Ok(result.clone())));
        Fixture { record, results, crossed: None }
    }

    /// Adds to the scenario, and changes nothing in the traces.
    pub fn with_keys(mut self, keys: &str) -> Fixture {
        self.record.scenario = self.record.scenario.map(|text| format!("{text}\n{keys}"));
        self
    }

    /// Lets `change` at every line of a seat.
    pub fn edit(mut self, index: usize, mut change: impl FnMut(&mut Entry)) -> Fixture {
        self.record.traces[seat(index)].iter_mut().for_each(|line| change(&mut line.entry));
        self
    }

    pub fn edit_all(self, mut change: impl FnMut(&mut Entry)) -> Fixture {
        (0..8).fold(self, |fixture, index| fixture.edit(index, &mut change))
    }

    pub fn without(mut self, index: usize, unwanted: impl Fn(&Entry) -> bool) -> Fixture {
        self.record.traces[seat(index)].retain(|line| !unwanted(&line.entry));
        self
    }

    /// Adds `entries` to a seat's trace, between frame `after` and the next.
    pub fn insert(mut self, index: usize, after: i32, entries: Vec<Entry>) -> Fixture {
        let trace = &mut self.record.traces[seat(index)];
        let at = trace.partition_point(|line| line.t <= time(after));
        trace.splice(at..at, entries.into_iter().map(|entry| Line { t: time(after), entry }));
        self
    }

    /// Has `witness` leave out so many inputs of seat `of`, and say so in one line.
    pub fn with_drop(self, witness: usize, of: usize, first: i32, frames: u32) -> Fixture {
        let line = Entry::Drop { seat: seat(of), frame: Frame(first), frames };
        self.insert(witness, first - 1, vec![line]).edit(witness, |entry| match entry {
            Entry::Settle { frame, inputs, .. }
                if (first..first + frames as i32).contains(&frame.0) =>
            {
                inputs[seat(of)] = None;
            }
            _ => {}
        })
    }

    /// The seat's whole line is out for so long from when `frame` is shown.
    pub fn with_outage(mut self, index: usize, frame: i32, ms: u64) -> Fixture {
        self.record.outages.push(Outage {
            t: time(frame),
            us: ms * 1000,
            seat: seat(index),
            to: None,
        });
        self
    }

    /// The operating system holds the seat for so long, until `frame` is shown.
    pub fn with_hold(self, index: usize, frame: i32, ms: u64) -> Fixture {
        self.insert(index, frame, vec![Entry::Held { us: ms * 1000 }])
    }

    pub fn edit_results(mut self, change: impl FnMut(&mut Verified)) -> Fixture {
        self.results.0.iter_mut().flatten().flatten().for_each(change);
        self
    }

    /// Without the known issues, so that none passes for a violation.
    pub fn verdict(&self) -> Verdict {
        Verdict { known: Vec::new(), ..self.question(Verdict::of) }
    }

    pub fn known(&self) -> Vec<&'static str> {
        self.question(Verdict::of).known.iter().map(|it| it.bug).collect()
    }

    pub fn figures(&self) -> Figures {
        self.question(Figures::of)
    }

    fn question<T>(&self, ask: fn(&Evidence) -> T) -> T {
        let scenario = self.record.scenario.as_ref().map(|text| Scenario::parse(text).unwrap());
        let mut race =
            Evidence::with_results(&self.record, scenario.as_ref(), self.results.clone());
        race.crossed = self.crossed;
        ask(&race)
    }
}

pub fn certified(frame: i32) -> Certified {
    Certified { frame: Frame(frame), hash: state(frame), signers: Seats::USUAL }
}

pub fn settle(frame: i32, outs: &[Out]) -> Entry {
    let inputs = PerSeat::usual(|seat| counts(seat, frame, outs).then(|| button(seat, frame)));
    Entry::Settle { frame: Frame(frame), inputs, hash: state(frame) }
}

pub fn end(outcome: trace::Outcome) -> Entry {
    Entry::End(End {
        outcome,
        sent_bytes: 2_000_000,
        cpu_us: 411_000,
        wake_late_us: None,
        rss_kb: None,
    })
}

fn counts(seat: Seat, frame: i32, outs: &[Out]) -> bool {
    let out = |&(index, from, until): &Out| {
        index == seat.index() && (from..until.unwrap_or(i32::MAX)).contains(&frame)
    };
    !outs.iter().any(out)
}

/// Each ruling, with the frame at which it is made.
fn rulings(outs: &[Out]) -> Vec<(i32, Entry)> {
    let mut log = Vec::new();
    for &(index, from, until) in outs {
        let mut rule = |made, kind, frame| {
            let ruling = Ruling { kind, seat: seat(index), frame: Frame(frame), why: None };
            log.push((made, Entry::Ruling(ruling)));
        };
        rule(from, Change::Suspend, from);
        match until {
            Some(until) => rule(until - 10, Change::Readmit, until),
            None => rule((from + 620).min(LAST), Change::Remove, from),
        }
    }
    log.sort_by_key(|(made, _)| *made);
    log
}

fn trace_of(own: Seat, outs: &[Out]) -> Vec<Line> {
    let log = rulings(outs);
    let made = |when: &dyn Fn(i32) -> bool| {
        log.iter().filter(|(made, _)| when(*made)).map(|(_, r)| r.clone()).collect::<Vec<_>>()
    };
    let out = outs.iter().find(|out| out.0 == own.index());
    let (dies, returns) =
        out.map_or((i32::MAX, None), |&(_, from, until)| (from, until.map(|f| f - 20)));
    let mut trace = vec![Line { t: 0, entry: Entry::Start { clock: None } }];
    for now in (-6..=LAST).filter(|&now| now < dies || returns.is_some_and(|back| now >= back)) {
        let mut entries = Vec::new();
        if returns == Some(now) {
            let loaded = (now - 1) / CHECKPOINT * CHECKPOINT;
            entries.push(Entry::Start { clock: None });
            entries.extend(made(&|made| made < now));
            entries.push(Entry::Load { snapshot: certified(loaded), why: LoadReason::Rejoin });
            entries.extend((loaded + 1..now).map(|frame| settle(frame, outs)));
        }
        entries.extend(made(&|made| made == now));
        if counts(own, now + 6, outs) {
            entries.push(Entry::Input { frame: Frame(now + 6), value: button(own, now + 6) });
        }
        if now >= 0 {
            entries.push(settle(now, outs));
            entries.push(Entry::Show { frame: Frame(now), rollback: 0, work_us: 100 });
        }
        if now > 0 && now % CHECKPOINT == 0 {
            entries.push(Entry::Checkpoint(certified(now)));
        }
        trace.extend(entries.into_iter().map(|entry| Line { t: time(now), entry }));
        if now == LAST {
            trace.push(Line { t: time(now) + 300_000, entry: end(trace::Outcome::Finished) });
        }
    }
    trace
}
