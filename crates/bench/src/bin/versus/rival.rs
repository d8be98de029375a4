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
use skidline_lab::network::{Lane, Network};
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
        FaultKind::Kill => matches!(fault.onset(), Onset::Racing(_)),
        // GGRS has no snapshots to lie about.
        _ => matches!(fault.lie, Some(Lie::BadSnapshot | Lie::StaleSnapshot)),
    };
    let name = &scenario.name;
    ensure!(scenario.faults.iter().all(supported), "{name}: GGRS can only be given timed kills");
    let usual = scenario.everyone() == Seats::ALL && scenario.config == Default::default();
    ensure!(usual, "{name}: GGRS can only be given eight players and the default config");
    let free = Seats::ALL.iter().all(|seat| scenario.step_cost(seat).is_zero());
    ensure!(free, "{name}: GGRS can't be charged for physics");
    let open = |seat| {
        scenario.downlink_kbit(seat).is_none() && scenario.seat(seat).downlink_trace.is_none()
    };
    ensure!(Seats::ALL.iter().all(open), "{name}: GGRS can't be given a downlink");
    Ok(())
}

pub fn run(plan: &Plan, setup: Setup) -> Result<Raced> {
    let mut heat = Heat::new(plan, setup);
    let limit = Time(0) + Duration::from_secs_f64(10.0 * plan.scenario.seconds + 60.0);
    while let Some((now, seat)) = heat.next().filter(|&(now, _)| now < limit) {
        heat.wake(now, seat);
    }
    let (mishap, steady) = (heat.mishap(), plan.scenario.steady());
    let deepest_rollback = steady.iter().map(|seat| heat.peers[seat].deepest).max().unwrap_or(0);
    let mut record = Record::new(plan.roster.clone(), Some(plan.scenario.to_toml()));
    record.traces = PerSeat(heat.peers.0.map(|peer| peer.trace));
    Ok(Raced { report: Report::of(&record)?, mishap, deepest_rollback })
}

struct Heat<'a> {
    plan: &'a Plan,
    peers: PerSeat<Peer>,
    networks: PerSeat<Network>,
    /// What is on its way to each seat, by when it arrives and then by when it was sent.
    mail: PerSeat<BTreeMap<(Time, u64), Datagram>>,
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
            peers: PerSeat::from_fn(start),
            networks: PerSeat::from_fn(|seat| Network::new(plan, seat, 0)),
            mail: PerSeat::default(),
            posted: 0,
            alive: Seats::ALL,
            racing_since: None,
            panic: None,
        }
    }

    /// Who wakes next, and when, unless the race is over.
    fn next(&self) -> Option<(Time, Seat)> {
        let due = |seat: Seat| {
            let peer = &self.peers[seat];
            let arrival = self.mail[seat].keys().next().filter(|_| peer.awaits_input);
            (arrival.map_or(peer.wake_at, |&(at, _)| at.min(peer.wake_at)), seat)
        };
        let over = self.alive.iter().all(|seat| self.peers[seat].has_finished());
        self.alive.iter().map(due).min().filter(|_| !over)
    }

    fn wake(&mut self, now: Time, seat: Seat) {
        if self.is_killed(now, seat) {
            return self.alive.remove(seat);
        }
        let peer = &mut self.peers[seat];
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
            self.mail[to].insert((delivery.due, self.posted), (from, bytes));
        }
    }

    fn mishap(&self) -> Option<String> {
        let steady = self.plan.scenario.steady();
        let peers: Vec<_> = steady.iter().map(|seat| &self.peers[seat]).collect();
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
