//! A race of eight GGRS peers, in virtual time, through the lab's network and into its figures.
//!
//! GGRS is charged nothing for its CPU time. A seat that is killed stays away: there is no rejoin.

pub mod clock;
mod game;
mod pacer;
mod peer;
mod setup;
mod socket;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use anyhow::{Result, ensure};
use skidline_lab::network::{Lane, Network, Queue};
use skidline_lab::plan::Plan;
use skidline_lab::record::Record;
use skidline_lab::report::Report;
use skidline_lab::scenario::{Fault, FaultKind, Lie, Onset, Scenario};
use skidline_sync::{PerSeat, Seat, Seats, Time};

use peer::Peer;
pub use setup::{Pacing, SETUPS, Setup};
use socket::Datagram;

thread_local! {
    static IN_PEER: Cell<bool> = const { Cell::new(false) };
    static LAST_PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

/// How one race went.
pub struct Raced {
    /// Only its figures mean anything: GGRS makes none of our promises.
    pub report: Report,
    /// What went wrong for the steady seats, if anything did.
    pub mishap: Option<String>,
    pub deepest_rollback: u32,
}

/// Keeps a peer's panic for the report instead of printing it.
pub fn catch_panics() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |info| match info.location() {
        Some(at) if IN_PEER.get() => {
            let file = at.file().rsplit("/src/").next().unwrap_or_default();
            LAST_PANIC.set(Some(format!("a panic at `{file}:{}`", at.line())));
        }
        _ => print(info),
    }));
}

/// Fails for a scenario that asks for something which only our own side would suffer.
pub fn check_supported(scenario: &Scenario) -> Result<()> {
    let supported = |fault: &Fault| match fault.kind {
        FaultKind::Kill | FaultKind::Transfer => matches!(fault.onset(), Onset::Racing(_)),
        // GGRS has no snapshots to lie about.
        _ => matches!(fault.lie, Some(Lie::BadSnapshot | Lie::StaleSnapshot)),
    };
    let name = &scenario.name;
    let timed = scenario.faults.iter().all(supported);
    ensure!(timed, "{name}: GGRS can only be given timed kills and transfers");
    let usual = scenario.everyone() == Seats::USUAL && scenario.config == Default::default();
    ensure!(usual, "{name}: GGRS can only be given eight players and the default config");
    let shown = Seats::USUAL.iter().all(|seat| scenario.display_hz(seat).is_some());
    ensure!(shown, "{name}: GGRS needs a display for every seat");
    let free = Seats::USUAL.iter().all(|seat| scenario.step_cost(seat).is_zero());
    ensure!(free, "{name}: GGRS can't be charged for physics");
    Ok(())
}

pub fn run(plan: &Plan, setup: Setup) -> Result<Raced> {
    let mut heat = Heat::new(plan, setup);
    let limit = Time(0) + Duration::from_secs_f64(10.0 * plan.scenario.seconds + 60.0);
    while let Some((now, seat)) = heat.next().filter(|&(now, _)| now < limit) {
        heat.switch_transfers(now);
        // A datagram that comes out of a downlink may wake someone sooner.
        if !heat.queue_next(now) {
            heat.wake(now, seat);
        }
    }
    let (mishap, steady) = (heat.mishap(), plan.scenario.steady());
    let deepest_rollback =
        steady.iter().map(|seat| heat.peers[seat.index()].deepest).max().unwrap_or(0);
    let mut record = Record::new(plan.roster.clone(), Some(plan.scenario.to_toml()));
    record.traces = heat.peers.into_iter().map(|peer| peer.trace).collect();
    Ok(Raced { report: Report::of(&record)?, mishap, deepest_rollback })
}

fn switches(scenario: &Scenario) -> Vec<(Duration, usize, bool)> {
    let mut switches = Vec::new();
    for (index, fault) in scenario.faults.iter().enumerate() {
        if let (FaultKind::Transfer, Onset::Racing(after)) = (fault.kind, fault.onset()) {
            switches.push((after, index, true));
            switches.extend(fault.lasts().map(|span| (after + span, index, false)));
        }
    }
    switches
}

struct Heat<'a> {
    plan: &'a Plan,
    peers: Vec<Peer>,
    networks: PerSeat<Network>,
    /// What is on its way to each seat, by when it arrives and then by when it was sent.
    mail: PerSeat<BTreeMap<(Time, u64), Datagram>>,
    downlinks: PerSeat<Option<Queue>>,
    /// On their way to a downlink's queue, which must take them in the order they get there.
    approaching: BTreeMap<(Time, u64), (Seat, Datagram)>,
    /// The transfers' starts and ends that are yet to come: time from frame 0, index, and whether on.
    switches: Vec<(Duration, usize, bool)>,
    posted: u64,
    alive: Seats,
    racing_since: Option<Time>,
    panic: Option<String>,
}

impl<'a> Heat<'a> {
    fn new(plan: &'a Plan, setup: Setup) -> Heat<'a> {
        let start = |seat| {
            clock::set(Time(0) + plan.start_offset(seat));
            Peer::new(plan, seat, setup)
        };
        Heat {
            plan,
            peers: Seats::USUAL.iter().map(start).collect(),
            networks: PerSeat::from_fn(|seat| Network::new(plan, seat, 0)),
            mail: PerSeat::default(),
            downlinks: PerSeat::from_fn(|seat| Queue::downlink(plan, seat)),
            approaching: BTreeMap::new(),
            switches: switches(&plan.scenario),
            posted: 0,
            alive: Seats::USUAL,
            racing_since: None,
            panic: None,
        }
    }

    /// Who wakes next, and when, unless the race is over.
    fn next(&self) -> Option<(Time, Seat)> {
        let due = |seat: Seat| {
            let peer = &self.peers[seat.index()];
            let arrival = self.mail[seat].keys().next().filter(|_| peer.awaits_input);
            (arrival.map_or(peer.wake_at, |&(at, _)| at.min(peer.wake_at)), seat)
        };
        let over = self.alive.iter().all(|seat| self.peers[seat.index()].has_finished());
        self.alive.iter().map(due).min().filter(|_| !over)
    }

    fn switch_transfers(&mut self, now: Time) {
        let Some(since) = self.racing_since else { return };
        for (after, index, on) in self.switches.extract_if(.., |it| since + it.0 <= now) {
            self.networks.0.iter_mut().for_each(|it| it.set_fault(since + after, index, on));
            self.downlinks
                .0
                .iter_mut()
                .flatten()
                .for_each(|it| it.set_fault(since + after, index, on));
        }
    }

    /// Puts the next datagram through its downlink, if it gets there by `until`, and says if it did.
    fn queue_next(&mut self, until: Time) -> bool {
        let Some(next) = self.approaching.first_entry().filter(|it| it.key().0 <= until) else {
            return false;
        };
        let ((at, number), (to, datagram)) = next.remove_entry();
        if let Some(due) = self.downlinks[to].as_mut().and_then(|it| it.pass(at, datagram.1.len()))
        {
            self.mail[to].insert((due, number), datagram);
        }
        true
    }

    fn wake(&mut self, now: Time, seat: Seat) {
        if self.is_killed(now, seat) {
            return self.alive.remove(seat);
        }
        let peer = &mut self.peers[seat.index()];
        while let Some(first) = self.mail[seat].first_entry().filter(|it| it.key().0 <= now) {
            peer.socket.deliver(first.remove());
        }
        clock::set(now);
        IN_PEER.set(true);
        let sent = panic::catch_unwind(AssertUnwindSafe(|| peer.run(now)));
        IN_PEER.set(false);
        self.racing_since = self.racing_since.or(peer.is_racing().then_some(now));
        match sent {
            Ok(datagrams) => datagrams.into_iter().for_each(|it| self.post(now, seat, it)),
            Err(_) => {
                self.alive.remove(seat);
                self.panic = self.panic.take().or(LAST_PANIC.take());
            }
        }
    }

    fn is_killed(&self, now: Time, seat: Seat) -> bool {
        let kills = |fault: &&Fault| fault.kind == FaultKind::Kill && fault.seats.contains(seat);
        self.plan.scenario.faults.iter().filter(kills).any(|fault| {
            matches!((fault.onset(), self.racing_since),
                (Onset::Racing(after), Some(since)) if now >= since + after)
        })
    }

    fn post(&mut self, now: Time, from: Seat, (to, bytes): Datagram) {
        for delivery in self.networks[from].send(now, to, bytes.len(), Lane::Uplink) {
            let mut bytes = bytes.clone();
            delivery.damage(&mut bytes);
            self.posted += 1;
            let (key, datagram) = ((delivery.due, self.posted), (from, bytes));
            if self.downlinks[to].is_some() {
                self.approaching.insert(key, (to, datagram));
            } else {
                self.mail[to].insert(key, datagram);
            }
        }
    }

    fn mishap(&self) -> Option<String> {
        let steady = self.plan.scenario.steady();
        let peers: Vec<_> = steady.iter().map(|seat| &self.peers[seat.index()]).collect();
        if self.panic.is_some() {
            self.panic.clone()
        } else if peers.iter().any(|peer| !(peer.disconnected & steady).is_empty()) {
            Some("a steady seat disconnected".into())
        } else if peers.iter().any(|peer| !peer.has_finished()) {
            Some("a race that never ended".into())
        } else if peers.windows(2).any(|pair| pair[0].karts.witness != pair[1].karts.witness) {
            Some("states that differ".into())
        } else {
            None
        }
    }
}
