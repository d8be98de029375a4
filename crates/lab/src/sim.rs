//! The simulator: a race's real [racers](crate::racer) on a virtual clock and network.
//!
//! Virtual time counts from the launch. Whatever is due first happens next, so one plan always gives
//! the same record. A wake-up is one event: the process takes in what had arrived when it began, and
//! is busy for as long as its work is charged.

mod batch;
mod breach;
mod faults;
mod post;
mod process;
mod station;
mod views;
mod wiretap;

use std::time::Duration;

use skidline_sync::wire::CheckedSignatures;
use skidline_sync::{FRAMES_PER_SECOND, Node, PerSeat, Seats, Time};

use crate::network;
use crate::plan::Plan;
use crate::racer::{Book, Racer, Twin};
use crate::record::Record;
use crate::timetable::Timetable;
pub(crate) use batch::run_judged;
pub use batch::{RunError, run_many, run_one};
pub use breach::{Breach, Ledger};
use post::Post;
pub use post::{Packet, Passage};
pub use process::VirtualMachine;
use station::Station;
use views::Host;

/// Runs one race to its end.
pub fn run(plan: &Plan) -> Finished {
    Sim::new(plan).finish()
}

/// A simulated race that is over.
#[derive(Clone, Debug)]
pub struct Finished {
    pub record: Record,
    /// What the further twins left, from number 1 on.
    pub twins: Vec<Record>,
    pub ledger: Ledger,
    /// The seats whose processes were still running long after the race should have ended.
    pub hung: Seats,
}

/// One simulated race. Tests can see, drop and add to its datagrams.
pub struct Sim<'a> {
    plan: &'a Plan,
    now: Time,
    limit: Time,
    timetable: Timetable,
    stations: Vec<(Host, Station)>,
    post: Post<'a>,
    checked: CheckedSignatures,
    /// For each number of a twin. The race's own is the first.
    records: Vec<Record>,
    honest: Seats,
    twinned: Seats,
    ledger: Ledger,
    /// Some peer has settled the last frame.
    finished: bool,
}

impl<'a> Sim<'a> {
    /// Launches the race.
    pub fn new(plan: &'a Plan) -> Sim<'a> {
        let mut timetable = Timetable::new(plan, Time(0));
        let present = plan.roster.seats() - plan.scenario.absent();
        let last_start = present.iter().map(|seat| plan.start_offset(seat)).max();
        timetable.all_started(Time(0) + last_start.unwrap_or_default());
        Sim {
            plan,
            now: Time(0),
            limit: time_limit(plan),
            timetable,
            stations: stations(plan),
            post: Post::new(plan),
            checked: CheckedSignatures::default(),
            records: vec![
                Record::new(plan.roster.clone(), Some(plan.scenario.to_toml()));
                plan.scenario.twins()
            ],
            honest: plan.scenario.honest(),
            twinned: plan.scenario.twinned(),
            ledger: Ledger::default(),
            finished: false,
        }
    }

    /// Has the record keep each seat's replay. That changes nothing in the race.
    pub fn with_replays(mut self) -> Sim<'a> {
        self.records[0].replays = Some(PerSeat::default());
        self
    }

    /// Shows `tap` every datagram as it is sent, before the network model has its say.
    pub fn tap(&mut self, tap: impl FnMut(Packet) -> Passage + 'a) {
        self.post.tap = Some((Box::new(tap), wiretap::Wiretap::new(self.plan)));
    }

    /// Shows `probe` every datagram that a process takes in, and its node just afterwards.
    pub fn probe(&mut self, probe: impl FnMut(&Node, &[u8]) + 'a) {
        self.post.probe = Some(Box::new(probe));
    }

    /// Shows `observer` each process after each of its ticks, and the time. It gives the bytes that it
    /// has then sent through that process's uplink, as a feed for spectators does.
    pub fn observe(&mut self, observer: impl FnMut(&Racer<VirtualMachine>, Time) -> usize + 'a) {
        self.post.observer = Some(Box::new(observer));
    }

    /// Does the next thing that is due. Returns false once the race is over or has hung.
    fn step(&mut self) -> bool {
        let due = |(index, (host, station)): (usize, &(Host, Station))| {
            Some((station.due(&self.post, *host)?, index))
        };
        let wake_up = self.stations.iter().enumerate().filter_map(due).min();
        let next = self.timetable.due().into_iter().chain(wake_up.map(|(at, _)| at)).min();
        if next.is_some_and(|next| self.post.queue_next(next)) {
            return true;
        }
        match (self.timetable.due(), wake_up) {
            (_, None) if !self.timetable.expects_a_process() => return false,
            (Some(at), _) if wake_up.is_none_or(|(wake_at, _)| at <= wake_at) => {
                self.now = self.now.max(at);
                self.take_step();
            }
            (_, Some((at, index))) if at <= self.limit => {
                self.now = self.now.max(at);
                self.wake(index);
                return !self.has_only_twins_left();
            }
            _ => return false,
        }
        true
    }

    /// Runs the rest of the race.
    pub fn finish(mut self) -> Finished {
        while self.step() {}
        let running = self.stations.iter().filter(|(host, it)| it.due(&self.post, *host).is_some());
        let running = running.map(|(host, _)| host.seat).collect();
        let hung = if self.has_only_twins_left() { Seats::NONE } else { running };
        self.records[0].outages = network::outages(self.plan, Time(0), self.now);
        Finished { record: self.records.remove(0), twins: self.records, ledger: self.ledger, hung }
    }

    /// Twins that were left behind would wait long for a quorum, and the rest would linger for them.
    /// Nothing can come of that once every honest process has ended, so it is not run.
    fn has_only_twins_left(&self) -> bool {
        let is_racing =
            |(host, it): &(Host, Station)| !self.twinned.contains(host.seat) && it.is_racing();
        !self.twinned.is_empty()
            && !self.stations.iter().any(is_racing)
            && !self.timetable.expects_a_process()
    }

    fn wake(&mut self, index: usize) {
        let (Host { seat, twin }, ref mut station) = self.stations[index];
        let ledger = self.honest.contains(seat).then_some(&mut self.ledger);
        let news = station.wake(self.now, seat, &mut self.post, &mut self.records[twin], ledger);
        // A wake-up that began later can end sooner.
        if news.showed && self.post.racing_since.is_none_or(|since| news.at < since) {
            self.post.racing_since = Some(news.at);
            self.timetable.first_shown(news.at);
        }
        if news.finished && !self.finished {
            self.finished = true;
            self.timetable.finished(news.at);
        }
    }
}

/// A machine for each seat, and one for each further twin.
fn stations(plan: &Plan) -> Vec<(Host, Station)> {
    let (scenario, mut stations) = (&plan.scenario, Vec::new());
    for seat in plan.roster.seats() {
        let book = scenario.twinned().contains(seat).then(Book::default);
        for twin in 0..if book.is_some() { scenario.twins() } else { 1 } {
            let station = Station::new(book.clone().map(|it| Twin::new(scenario, seat, twin, it)));
            stations.push((Host { seat, twin }, station));
        }
    }
    stations
}

/// Far longer than the race can take: many times its length, its faults, and every timeout.
fn time_limit(plan: &Plan) -> Time {
    let scenario = &plan.scenario;
    let slowest =
        scenario.everyone().iter().map(|seat| scenario.step_cost(seat)).max().unwrap_or_default();
    let second = Duration::from_secs(1) + slowest * FRAMES_PER_SECOND as u32;
    let faults: f64 = scenario.faults.iter().flat_map(|f| [f.at_s, f.for_s]).flatten().sum();
    Time(0) + second.mul_f64(10.0 * scenario.seconds) + Duration::from_secs_f64(faults + 120.0)
}
