//! What spectators can take from a racer. The feed's bytes go through the scenario's uplink.

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_sync::Time;
use skidline_watch::wire::{Answer, Ask, Datagram, Pass, Visit, prefix};
use skidline_watch::{Carrier, Link, Options};

use crate::air::{Port, address};
use crate::stadium::{Stadium, at, plan};

/// Takes a place at a racer, acknowledges nothing, and asks for all of it again in every refresh.
struct Glutton {
    port: Port,
    racer: u16,
    ask: Ask,
}

impl Glutton {
    fn new(stadium: &Stadium, port: u16, racer: u16) -> Glutton {
        let race = prefix(&Link::new(&stadium.plan.roster, Vec::new()).race.0);
        let ask = Ask {
            pass: Pass::default(),
            race,
            after: None,
            feeds: true,
            have: 0,
            gaps: Vec::new(),
        };
        Glutton { port: stadium.port(port), racer, ask }
    }

    fn tick(&mut self) {
        while let Some((_, bytes)) = self.port.receive() {
            match Datagram::from_bytes(&bytes) {
                Some(Datagram::Answer(_, Answer::Pass(pass))) => self.ask.pass = pass,
                Some(Datagram::Answer(_, Answer::Data(offset, _)))
                    if self.ask.gaps.is_empty() && offset > 1000 =>
                {
                    self.ask.gaps = vec![(0, offset); 8];
                }
                _ => {}
            }
        }
        let ask = Datagram::Ask(Visit::default(), self.ask.clone());
        self.port.send(address(self.racer), &ask.to_bytes());
    }
}

#[derive(Clone, Copy, Debug)]
enum Crowd {
    Nobody,
    /// Two at each racer.
    Spectators,
    /// Six at each.
    Gluttons,
}

/// The worst racer's stall in percent, the racers' mean feed in kbit/s, and the spectators' mean stall.
fn measure(plan: &Plan, crowd: Crowd) -> [f64; 3] {
    let (mut stadium, mut gluttons) = (Stadium::new(plan), Vec::new());
    match crowd {
        Crowd::Nobody => {}
        Crowd::Spectators => {
            (0..16).for_each(|it| stadium.admit(at(0.0), [it % 8], &Options::default()))
        }
        Crowd::Gluttons => {
            gluttons.extend((0..48).map(|it| Glutton::new(&stadium, 1000 + it, it % 8)))
        }
    }
    let record = stadium.run(|_, _| gluttons.iter_mut().for_each(Glutton::tick));
    let report = Report::of(&record).unwrap();
    assert!(report.verdict.violations.is_empty(), "{:?}", report.verdict.violations);
    let seconds = record.traces.0[0].last().unwrap().t as f64 / 1e6;
    let sent: usize = stadium.air.borrow().sent.range(..8).map(|(_, bytes)| bytes).sum();
    let stalled: u32 = stadium.fans.iter().map(|fan| fan.stalled).sum();
    let stall = f64::from(stalled) / 16.0 / (plan.scenario.seconds * 60.0) * 100.0;
    [report.figures[Figure::StallPercent], sent as f64 / 1000.0 / seconds, stall]
}

/// The worst racer's stall alone and beside gluttons, and the feed's kbit/s.
fn on_a_thin_uplink(seed: u64) -> [f64; 3] {
    let mut scenario = plan(8, 15, "").scenario;
    scenario.network.uplink_kbit = 500.0;
    let plan = Plan::new(scenario, Seed(seed));
    let [[alone, ..], [stall, feed, _]] =
        [Crowd::Nobody, Crowd::Gluttons].map(|it| measure(&plan, it));
    [alone, stall, feed]
}

#[test]
fn gluttons_on_a_thin_uplink_are_fed_and_cost_its_racer_little() {
    let [alone, stall, feed] = on_a_thin_uplink(7);
    assert!(stall < alone + 2.0 && feed > 10.0, "{alone}% alone, and {stall}% with {feed} kbit/s");
}

/// A frame waits for words that go in mid-beat, behind the feed. The racers' cushions must cover that.
#[test]
fn gluttons_get_only_the_idle_time_of_a_thin_uplink() {
    for [alone, stall, _] in [7, 1, 2, 3].map(on_a_thin_uplink) {
        assert!(stall <= alone, "{alone}% alone, and {stall}% beside them");
    }
}

#[test]
fn an_address_that_never_asked_is_sent_less_than_was_sent_in_its_name() {
    let plan = plan(4, 6, "");
    let mut stadium = Stadium::new(&plan);
    let mut spoofer = Glutton::new(&stadium, 1000, 0);
    stadium.run(|_, now: Time| {
        let ask = Datagram::Ask(prefix(&[now.0 as u8; 32]), spoofer.ask.clone());
        spoofer.port.send(address(0), &ask.to_bytes());
    });
    let sent = &stadium.air.borrow().sent;
    assert!(stadium.most_viewers == 0 && sent[&0] < sent[&1000], "{sent:?}");
}

/// Prints the journal's table: `SCENARIO=scenarios/world.toml RACES=20 cargo test --test watch stall_beside -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, with nothing to fail but the promises"]
fn stall_beside_a_crowd() {
    let Ok(path) = std::env::var("SCENARIO") else { return };
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
    let races: u64 = std::env::var("RACES").unwrap().parse().unwrap();
    for crowd in [Crowd::Nobody, Crowd::Spectators, Crowd::Gluttons] {
        let figures = Vec::from_iter(
            (0..races).map(|it| measure(&Plan::new(scenario.clone(), Seed(900 + it)), crowd)),
        );
        let [stall, feed, theirs] =
            [0, 1, 2].map(|at| figures.iter().map(|it| it[at]).sum::<f64>() / races as f64);
        let variance =
            figures.iter().map(|it| (it[0] - stall).powi(2)).sum::<f64>() / (races - 1) as f64;
        let error = (variance / races as f64).sqrt();
        println!(
            "{}, {crowd:?}: stall {stall:.3} ± {error:.3}%, feed {feed:.0} kbit/s, spectators' stall {theirs:.2}%",
            scenario.name
        );
    }
}

/// That is 5,000 datagrams a second.
#[test]
#[should_panic = "known issue D321"]
fn a_feed_withstands_the_flood_that_a_race_does() {
    let plan = plan(4, 24, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [0], &Options::default());
    let mut stranger = stadium.port(1000);
    stadium.run(|_, now| {
        if (at(3.0)..at(20.0)).contains(&now) {
            (0..83).for_each(|_| stranger.send(address(0), b"junk"));
        }
    });
    assert_eq!(stadium.fans[0].stalled, 0, "known issue D321");
}
