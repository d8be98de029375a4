//! One simulated process: the loop that a real one runs around its racer, and what its work costs.

use std::time::Duration;

use skidline_sync::{PerSeat, Seat, Tick, Time, Wake};

use super::post::{Address, Outgoing, Post};
use crate::network::Network;
use crate::plan::Plan;
use crate::racer::{Machine, Racer, Setup};
use crate::record::FaultLine;
use crate::seed::{Dice, exponential};

/// What one public-key operation costs.
const KEY_OPERATION: Duration = Duration::from_micros(50);
/// How long one wake-up may read datagrams before it ticks, as on a real transport.
const DRAIN_BUDGET: Duration = Duration::from_millis(2);
/// The least time between two wake-ups, so that a process that spins still lets time pass.
const TURNAROUND: Duration = Duration::from_micros(10);

/// A machine whose clock moves only by what it is charged.
#[derive(Clone, Copy, Debug, Default)]
pub struct VirtualMachine {
    now: Time,
    /// The part of this wake-up that went on physics.
    physics: Duration,
}

impl Machine for VirtualMachine {
    fn now(&self) -> Time {
        self.now
    }

    fn burn(&mut self, cpu: Duration) {
        self.now += cpu;
        self.physics += cpu;
    }

    fn charge_key_operations(&mut self, count: u64) {
        if count > 0 {
            self.now += KEY_OPERATION * count as u32;
        }
    }
}

pub(super) struct Process {
    pub racer: Racer<VirtualMachine>,
    /// Its trace has its `end`, and it only lingers.
    pub ended: bool,
    seat: Seat,
    network: Network,
    /// Where it believes each seat lives.
    routes: PerSeat<Address>,
    wake: Wake,
    scheduler: Scheduler,
    outbox: Vec<Outgoing>,
}

/// How late a busy machine is in waking a process.
struct Scheduler {
    dice: Dice,
    mean_us: f64,
    /// Of the next wake-up.
    delay: Duration,
}

impl Scheduler {
    fn new(plan: &Plan, setup: &Setup) -> Scheduler {
        let dice =
            plan.seed.derive("scheduler", setup.seat.index()).dice("restart", setup.restarts);
        let mean_us = plan.scenario.machine.wake_late_ms * 1e3 / f64::ln(100.0);
        Scheduler { dice, mean_us, delay: Duration::ZERO }
    }

    fn draw(&mut self) {
        if self.mean_us > 0.0 {
            self.delay = Duration::from_micros(exponential(&mut self.dice, self.mean_us));
        }
    }
}

impl Process {
    pub fn new(now: Time, plan: &Plan, setup: Setup) -> Process {
        let machine = VirtualMachine { now, physics: Duration::ZERO };
        Process {
            ended: false,
            seat: setup.seat,
            network: Network::new(plan, setup.seat, setup.restarts),
            routes: PerSeat::from_fn(Address::original),
            wake: Wake { at: now, on_datagram: false },
            scheduler: Scheduler::new(plan, &setup),
            outbox: Vec::new(),
            racer: Racer::new(plan, setup, machine).expect("a plan's keys are in its roster"),
        }
    }

    /// When its last wake-up ended.
    pub fn busy_until(&self) -> Time {
        self.racer.machine().now
    }

    /// When it next runs, given when its socket has or will have a datagram.
    pub fn due(&self, arrival: Option<Time>) -> Time {
        let early = arrival.filter(|&at| self.wake.on_datagram && at < self.wake.at);
        early.unwrap_or(self.wake.at).max(self.busy_until() + TURNAROUND) + self.scheduler.delay
    }

    /// Cuts its sleep short, as a signal does.
    pub fn interrupt(&mut self, now: Time) {
        self.wake.at = self.wake.at.min(now);
    }

    pub fn tell(&mut self, now: Time, line: &FaultLine) {
        self.network.set_fault(Time(line.t), line.fault, line.on);
        // Its clock is right for the racer to read, and then goes back to marking its last work.
        let idle = *self.racer.machine();
        self.racer.machine_mut().now = idle.now.max(now);
        self.racer.apply(line);
        *self.racer.machine_mut() = idle;
    }

    /// One wake-up.
    pub fn run(&mut self, now: Time, post: &mut Post) -> Tick {
        *self.racer.machine_mut() = VirtualMachine { now, physics: Duration::ZERO };
        let backlog = self.drain(now, post);
        let outbox = &mut self.outbox;
        let tick = self.racer.tick(|lane, to, datagram| {
            outbox.push(Outgoing { lane, to, bytes: post.copy(datagram) });
        });
        // Datagrams leave before the physics. The order of the rest of a tick's work can't be seen
        // from here, so they wait for all of it.
        let sent = self.busy_until() - self.racer.machine().physics;
        for outgoing in self.outbox.drain(..) {
            let route = self.routes[outgoing.to];
            post.send(now, sent, self.seat, route, outgoing, &mut self.network);
        }
        self.wake = tick.wake.unwrap_or(self.wake);
        self.scheduler.draw();
        if backlog {
            self.interrupt(now);
        }
        tick
    }

    /// Reads datagrams until there are none or the budget is spent. Says whether it was spent.
    fn drain(&mut self, now: Time, post: &mut Post) -> bool {
        let deadline = now + DRAIN_BUDGET;
        while let Some(datagram) = post.receive(now, self.seat) {
            if let Some(sender) = self.racer.receive(datagram.due, &datagram.bytes) {
                self.routes[sender] = datagram.source;
            }
            post.recycle(datagram.bytes);
            if self.busy_until() >= deadline {
                return true;
            }
        }
        false
    }
}
