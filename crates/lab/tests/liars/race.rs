//! A short simulated race with liars in it, and the questions that the tests ask of one.

use std::ops::RangeInclusive;

use skidline_kart::Skidline;
use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::record::Record;
use skidline_lab::report::Report;
use skidline_lab::scenario::{Lie, Scenario};
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Packet, Passage, Sim};
use skidline_lab::trace::Entry;
use skidline_sync::wire::{LinkKey, Message, Part, Ruling, SigningContext};
use skidline_sync::{Certified, Change, Frame, LoadReason, Outcome, PerSeat, RaceResult};
use skidline_sync::{Game, Seat, Seats};

use crate::arrival::Arrivals;

pub const NEAR: &str = "network = { delay_ms = [[15]], jitter_ms = 5, loss = 0.005 }";
pub const FAR: &str = "network = { region = [0, 0, 0, 0, 1, 1, 1, 1], \
    delay_ms = [[10, 85], [85, 10]], jitter_ms = 15, loss = 0.02 }";

pub const ALONE: &str = "[6]";
pub const THREE: &str = "[1, 4, 6]";
pub const GANGS: [&str; 2] = [ALONE, THREE];

pub const KILL: &str = "{ kind = 'kill', seats = [3], at_s = 2, for_s = 2 }";

/// A network, a gang and a seed to try an attack with.
#[derive(Clone, Copy)]
pub struct Setting {
    pub network: &'static str,
    pub gang: &'static str,
    pub seed: u64,
}

/// One liar on long links and three on short ones. With `ATTACK_SEEDS=N`, each gang on each
/// network, N times.
pub fn settings() -> Vec<Setting> {
    let setting = |(network, gang), seed| Setting { network, gang, seed };
    let Ok(seeds) = std::env::var("ATTACK_SEEDS") else {
        return vec![setting((FAR, ALONE), 1), setting((NEAR, THREE), 1)];
    };
    let all = [(FAR, ALONE), (NEAR, THREE), (NEAR, ALONE), (FAR, THREE)];
    (1..=seeds.parse().unwrap()).flat_map(|seed| all.map(|it| setting(it, seed))).collect()
}

impl Setting {
    pub fn lie(self, name: &str, keys: &str) -> String {
        lie(name, self.gang, keys)
    }

    /// The seats outside the gang, less `but`, as a list for a scenario.
    pub fn honest(self, but: &[usize]) -> String {
        let liars: Vec<usize> = serde_json::from_str(self.gang).unwrap();
        let honest = (0..8).filter(|seat| !liars.contains(seat) && !but.contains(seat));
        format!("{:?}", Vec::from_iter(honest))
    }

    /// Runs a race with a state of this size, which must harm no bystander.
    pub fn survived(self, state_bytes: usize, seconds: u32, faults: &[&str]) -> Race {
        let keys = format!("{}\ngame = {{ state_bytes = {state_bytes} }}", self.network);
        let race = Race::run(&keys, seconds, self.seed, faults);
        race.assert_bystanders_unharmed();
        race
    }
}

pub fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

pub fn lie(name: &str, gang: &str, keys: &str) -> String {
    let keys = if keys.is_empty() { "at_s = 0" } else { keys };
    format!("{{ kind = 'lie', lie = '{name}', seats = {gang}, {keys} }}")
}

/// Who votes for what, if `part` is a vote.
fn motion(part: &Part) -> Option<(Seat, &Ruling)> {
    let Part::Gossip(message) = part else { return None };
    let Message::Vote(vote) = &**message else { return None };
    Some((vote.seat, vote.body.ballot.value()?))
}

/// The seats that `part` would remove, if it is a vote.
pub fn removed_by(part: &Part) -> Seats {
    let Some((_, Ruling::Record { decisions, .. })) = motion(part) else { return Seats::NONE };
    decisions.iter().filter(|it| it.change == Change::Remove).map(|it| it.seat).collect()
}

pub struct Race {
    pub plan: Plan,
    pub report: Report,
    pub record: Record,
}

pub fn plan(keys: &str, seconds: u32, seed: u64, faults: &[&str]) -> Plan {
    let text = format!("seconds = {seconds}\nfault = [{}]\n{keys}", faults.join(", "));
    // Shown only if the test fails.
    println!("seed {seed} of:\n{text}");
    Plan::new(Scenario::parse(&text).unwrap(), Seed(seed))
}

/// The key of each link, by sender and then receiver.
pub fn link_keys(plan: &Plan) -> PerSeat<PerSeat<LinkKey>> {
    let context = SigningContext::new(plan.roster.clone());
    let key = |from, to| {
        // A seat that the race lacks is given a key that nothing uses.
        let to = if plan.roster.seats().contains(to) { to } else { seat(0) };
        LinkKey::pair(&context, &plan.keys[from], from, to).unwrap()[0].clone()
    };
    PerSeat::from_fn(|from| PerSeat::from_fn(|to| key(from, to)))
}

impl Race {
    /// Runs a race, and demands that every promise held and every lie was tried and arrived.
    pub fn run(keys: &str, seconds: u32, seed: u64, faults: &[&str]) -> Race {
        Race::of(plan(keys, seconds, seed, faults))
    }

    /// The same for each of `seeds` of a file in `scenarios/findings`.
    pub fn found(name: &str, seeds: RangeInclusive<u64>) -> impl Iterator<Item = Race> + use<> {
        let path = format!("{}/../../scenarios/findings/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        let scenario = Scenario::load(path.as_ref()).unwrap();
        seeds.map(move |seed| {
            // Shown only if the test fails.
            println!("seed {seed} of {}", scenario.name);
            Race::of(Plan::new(scenario.clone(), Seed(seed)))
        })
    }

    fn of(plan: Plan) -> Race {
        Race::tapped(plan, |_| Passage::Pass)
    }

    fn tapped(plan: Plan, tap: impl FnMut(Packet) -> Passage) -> Race {
        let (mut arrivals, mut sim) = (Arrivals::new(&plan), Sim::new(&plan));
        sim.tap(tap);
        sim.probe(|node, datagram| arrivals.see(node, datagram));
        let race = Race::checked(sim.finish(), plan);
        // Its rules aim at anything, so each of its tests says for itself what must arrive.
        let missing =
            Vec::from_iter(arrivals.missing().into_iter().filter(|it| it.0 != Lie::Adversary));
        assert_eq!(missing, [], "a lie did not arrive");
        race
    }

    /// The same, showing `see` every part that is sent, with its sender.
    pub fn watch(
        keys: &str,
        seconds: u32,
        seed: u64,
        faults: &[&str],
        mut see: impl FnMut(Seat, &Part),
    ) -> Race {
        Race::censor(keys, seconds, seed, faults, |packet, part| {
            see(packet.from, part);
            false
        })
    }

    /// The same, losing every datagram that has a `banned` part.
    pub fn censor(
        keys: &str,
        seconds: u32,
        seed: u64,
        faults: &[&str],
        mut banned: impl FnMut(Packet, &Part) -> bool,
    ) -> Race {
        Race::tapped(plan(keys, seconds, seed, faults), |packet| {
            let mut parts = packet.parts().unwrap();
            if parts.any(|part| banned(packet, &part)) { Passage::Drop } else { Passage::Pass }
        })
    }

    /// Demands only that every promise held.
    pub fn held(Finished { record, hung, .. }: Finished, plan: Plan) -> Race {
        let race = Race { report: Report::of(&record).unwrap(), record, plan };
        assert!(race.report.verdict.all_held(), "{}", race.report.verdict);
        assert_eq!(hung, Seats::NONE);
        race
    }

    pub fn checked(finished: Finished, plan: Plan) -> Race {
        let race = Race::held(finished, plan);
        for fault in race.plan.scenario.faults.iter().filter(|fault| fault.lie.is_some()) {
            for liar in fault.seats {
                let tried =
                    |it: &Entry| matches!(*it, Entry::Lie { lie, .. } if Some(lie) == fault.lie);
                assert!(race.entries(liar).any(tried), "{liar} never tried {:?}", fault.lie);
            }
        }
        race
    }

    pub fn liars(&self) -> Seats {
        Seats::USUAL - self.plan.scenario.honest()
    }

    pub fn entries(&self, seat: Seat) -> impl Iterator<Item = &Entry> {
        self.record.traces[seat].iter().map(|line| &line.entry)
    }

    pub fn attempts(&self, seat: Seat) -> u64 {
        let count = |it: &Entry| if let Entry::Lie { attempts, .. } = it { *attempts } else { 0 };
        self.entries(seat).map(count).sum()
    }

    /// The rulings of one kind, as a steady seat saw them, or else an honest one.
    pub fn rulings(&self, kind: Change) -> Vec<(Seat, Frame)> {
        let scenario = &self.plan.scenario;
        let witness = scenario.steady().iter().chain(scenario.honest()).next().unwrap();
        let of_kind = |entry: &Entry| match entry {
            Entry::Ruling(ruling) if ruling.kind == kind => Some((ruling.seat, ruling.frame)),
            _ => None,
        };
        self.entries(witness).filter_map(of_kind).collect()
    }

    pub fn loads(&self, seat: Seat) -> Vec<(Certified, LoadReason)> {
        let load = |entry: &Entry| match *entry {
            Entry::Load { snapshot, why } => Some((snapshot, why)),
            _ => None,
        };
        self.entries(seat).filter_map(load).collect()
    }

    fn outcome(&self) -> &Outcome {
        &self.report.statement.as_ref().expect("a result").outcome
    }

    pub fn cheater(&self) -> Option<Seat> {
        if let Outcome::Void { cheater } = self.outcome() { Some(*cheater) } else { None }
    }

    pub fn ranking(&self) -> Vec<Seat> {
        let Outcome::Finished { ranking, .. } = self.outcome() else { panic!("void") };
        ranking.clone()
    }

    /// The game's own ranking, from running it again on the inputs that an honest seat settled.
    pub fn true_ranking(&self) -> Vec<Seat> {
        let mut game = Skidline::new(self.plan.rules());
        let (mut state, mut held, mut dropped) = (game.start(), [Some(false); 8], Seats::NONE);
        for entry in self.entries(self.plan.scenario.steady().iter().next().unwrap()) {
            match *entry {
                Entry::Drop { seat, frames: 1, .. } => dropped.insert(seat),
                Entry::Settle { frame, mut inputs, .. } => {
                    std::mem::take(&mut dropped)
                        .iter()
                        .for_each(|it| inputs[it] = held[it.index()]);
                    held = std::array::from_fn(|at| inputs.0[at].or(held[at]));
                    game.step(&mut state, frame, &inputs.0.map(|it| it.map(Into::into)));
                }
                _ => {}
            }
        }
        game.ranking(&state).expect("the race was run to its end")
    }

    pub fn assert_no_honest_seat(&self, kind: Change) {
        let rulings = self.rulings(kind);
        assert!(rulings.iter().all(|(seat, _)| self.liars().contains(*seat)), "{rulings:?}");
    }

    pub fn assert_one_result_at_all_honest(&self) {
        self.assert_no_honest_seat(Change::Remove);
        for seat in Seats::USUAL - self.liars() {
            let file = self.record.results[seat].as_ref().expect("a result at each honest seat");
            let statement = RaceResult::from_json(file).unwrap().verify(&self.plan.roster);
            assert_eq!(statement.ok(), self.report.statement, "seat {seat}");
        }
    }

    pub fn assert_finished_by_all_honest(&self) {
        assert_eq!(self.cheater(), None);
        self.assert_one_result_at_all_honest();
    }

    /// The race has a result, and no seat was put out or made to load unless a fault named it.
    pub fn assert_bystanders_unharmed(&self) {
        self.assert_finished_by_all_honest();
        let suspended = self.rulings(Change::Suspend);
        for bystander in self.plan.scenario.steady() {
            assert!(suspended.iter().all(|(seat, _)| *seat != bystander), "{suspended:?}");
            assert_eq!(self.loads(bystander), []);
        }
        assert_eq!(self.report.figures.dropped_percent, 0.0, "a bystander's input was dropped");
    }

    /// The last ruling on `seat` takes it back, from before this frame.
    pub fn assert_back_by(&self, seat: Seat, frame: i32) {
        let last = |kind| self.rulings(kind).into_iter().rfind(|(it, _)| *it == seat);
        let (out, back) = (last(Change::Suspend), last(Change::Readmit));
        assert!(out < back && back < Some((seat, Frame(frame))), "out {out:?}, back {back:?}");
    }

    /// No steady seat's clock is dragged. A stall costs no pace unless it is long, so this is tighter
    /// than a stall figure needs. A screen also falls behind its clock once, while its cushion grows.
    pub fn assert_pace_kept(&self) {
        for seat in self.plan.scenario.steady() {
            let lines = self.record.traces[seat].iter();
            let racing = lines.skip_while(|line| !matches!(line.entry, Entry::Show { .. }));
            let mut signed = racing.filter_map(|line| match line.entry {
                Entry::Input { frame, .. } => Some((line.t, frame)),
                _ => None,
            });
            let (first, last) = (signed.next().unwrap(), signed.last().unwrap());
            let pace = f64::from(last.1 - first.1) * 1e6 / (last.0 - first.0) as f64;
            assert!((59.7..=60.3).contains(&pace), "seat {seat} signs at a pace of {pace}");
        }
        let (slowest, fastest) = (self.report.figures[Figure::Pace], self.report.figures.top_pace);
        assert!(slowest >= 59.4 && fastest <= 60.3, "pace from {slowest} to {fastest}");
    }
}
