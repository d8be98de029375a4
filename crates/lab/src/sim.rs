//! The simulator: a race's real [racers](crate::racer) on a virtual clock and network.
//!
//! Virtual time counts from the launch. Whatever is due first happens next, so one plan always gives
//! the same record. A wake-up is one event: the process takes in what had arrived when it began, and
//! is busy for as long as its work is charged.

mod batch;
mod faults;
mod post;
mod process;
mod station;

use std::time::Duration;

use skidline_sync::wire::CheckedSignatures;
use skidline_sync::{FRAMES_PER_SECOND, Node, PerSeat, Seat, Seats, Time};

use crate::plan::Plan;
use crate::record::Record;
use crate::timetable::Timetable;
pub use batch::{RunError, run_many, run_one};
use post::Post;
pub use post::{Packet, Passage};
pub use process::VirtualMachine;
use station::Station;

/// Runs one race to its end.
pub fn run(plan: &Plan) -> Finished {
    Sim::new(plan).finish()
}

/// A simulated race that is over.
#[derive(Clone, Debug)]
pub struct Finished {
    pub record: Record,
    /// The seats whose processes were still running long after the race should have ended.
    pub hung: Seats,
}

/// One simulated race. Tests can see, drop and add to its datagrams.
pub struct Sim<'a> {
    plan: &'a Plan,
    now: Time,
    limit: Time,
    timetable: Timetable,
    stations: PerSeat<Station>,
    post: Post<'a>,
    checked: CheckedSignatures,
    record: Record,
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
            stations: PerSeat::default(),
            post: Post::new(plan),
            checked: CheckedSignatures::default(),
            record: Record::new(plan.roster.clone(), Some(plan.scenario.to_toml())),
            finished: false,
        }
    }

    /// Has the record keep each seat's replay. That changes nothing in the race.
    pub fn with_replays(mut self) -> Sim<'a> {
        self.record.replays = Some(PerSeat::default());
        self
    }

    /// Shows `tap` every datagram as it is sent, before the network model has its say.
    pub fn tap(&mut self, tap: impl FnMut(Packet) -> Passage + 'a) {
        self.post.tap = Some(Box::new(tap));
    }

    /// Shows `probe` every datagram that a process takes in, and its node just afterwards.
    pub fn probe(&mut self, probe: impl FnMut(&Node, &[u8]) + 'a) {
        self.post.probe = Some(Box::new(probe));
    }

    /// Does the next thing that is due. Returns false once the race is over or has hung.
    fn step(&mut self) -> bool {
        let due = |(seat, station): (Seat, &Station)| Some((station.due(&self.post, seat)?, seat));
        let wake_up = self.stations.iter().filter_map(due).min();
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
            (_, Some((at, seat))) if at <= self.limit => {
                self.now = self.now.max(at);
                self.wake(seat);
            }
            _ => return false,
        }
        true
    }

    /// Runs the rest of the race.
    pub fn finish(mut self) -> Finished {
        while self.step() {}
        let hung = self
            .plan
            .roster
            .seats()
            .filter(|seat| self.stations[seat].due(&self.post, seat).is_some());
        Finished { record: self.record, hung }
    }

    fn wake(&mut self, seat: Seat) {
        let news = self.stations[seat].wake(self.now, seat, &mut self.post, &mut self.record);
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

/// Far longer than the race can take: many times its length, its faults, and every timeout.
fn time_limit(plan: &Plan) -> Time {
    let scenario = &plan.scenario;
    let slowest =
        scenario.everyone().iter().map(|seat| scenario.step_cost(seat)).max().unwrap_or_default();
    let second = Duration::from_secs(1) + slowest * FRAMES_PER_SECOND as u32;
    let faults: f64 = scenario.faults.iter().flat_map(|f| [f.at_s, f.for_s]).flatten().sum();
    Time(0) + second.mul_f64(10.0 * scenario.seconds) + Duration::from_secs_f64(faults + 120.0)
}
