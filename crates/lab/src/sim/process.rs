//! One simulated process: the loop that a real one runs around its racer, and what its work costs.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use skidline_sync::{PerSeat, Tick, Time, Wake};

use super::post::{Address, Outgoing, Post};
use super::views::Host;
use crate::network::Network;
use crate::plan::Plan;
use crate::racer::{Driver, Machine, Racer, Setup, Twin};
use crate::record::FaultLine;
use crate::seed::{Dice, exponential};

/// What one public-key operation costs.
const KEY_OPERATION: Duration = Duration::from_micros(50);
/// How long one wake-up may read datagrams before it ticks, as on a real transport.
const DRAIN_BUDGET: Duration = Duration::from_millis(2);
/// The least time between two wake-ups, so that a process that spins still lets time pass.
const TURNAROUND: Duration = Duration::from_micros(10);

/// A thread whose clock moves only by what it is charged.
#[derive(Clone, Debug, Default)]
pub struct VirtualMachine {
    /// Its time, and the part of this wake-up that went on physics.
    clock: Rc<Cell<(Time, Duration)>>,
}

impl VirtualMachine {
    fn at(now: Time) -> VirtualMachine {
        VirtualMachine { clock: Rc::new(Cell::new((now, Duration::ZERO))) }
    }

    fn wake(&self, now: Time) {
        self.clock.set((now, Duration::ZERO));
    }

    fn physics(&self) -> Duration {
        self.clock.get().1
    }
}

impl Machine for VirtualMachine {
    fn now(&self) -> Time {
        self.clock.get().0
    }

    fn burn(&mut self, cpu: Duration) {
        self.clock.set((self.now() + cpu, self.physics() + cpu));
    }

    fn charge_key_operations(&mut self, count: u64) {
        if count > 0 {
            self.clock.set((self.now() + KEY_OPERATION * count as u32, self.physics()));
        }
    }
}

/// The game's own thread.
struct GameThread {
    driver: Driver<VirtualMachine>,
    machine: VirtualMachine,
    due: Time,
}

pub(super) struct Process {
    pub racer: Racer<VirtualMachine>,
    /// Its trace has its `end`, and it only lingers.
    pub ended: bool,
    /// How many entries of its log the ledger has seen.
    pub logged: usize,
    machine: VirtualMachine,
    game: Option<GameThread>,
    host: Host,
    network: Network,
    /// Where it believes each seat lives.
    routes: PerSeat<Address>,
    /// Where others say that they hear one which it doesn't.
    leads: PerSeat<Option<SocketAddr>>,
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

    fn draw(&mut self) -> Duration {
        let late = (self.mean_us > 0.0).then(|| exponential(&mut self.dice, self.mean_us));
        Duration::from_micros(late.unwrap_or(0))
    }
}

impl Process {
    pub fn new(now: Time, plan: &Plan, setup: Setup) -> Process {
        let (seat, machine, thread) =
            (setup.seat, VirtualMachine::at(now), VirtualMachine::at(now));
        let (network, scheduler) =
            (Network::new(plan, seat, setup.restarts), Scheduler::new(plan, &setup));
        let host = Host { seat, twin: setup.twin.as_ref().map_or(0, Twin::number) };
        let mut racer =
            Racer::new(plan, setup, machine.clone()).expect("a plan's keys are in its roster");
        let game = racer.split_off(thread.clone());
        Process {
            racer,
            ended: false,
            logged: 0,
            machine,
            game: game.map(|driver| GameThread { driver, machine: thread, due: now }),
            host,
            network,
            routes: PerSeat::from_fn(Address::original),
            leads: PerSeat::default(),
            wake: Wake { at: now, on_datagram: false },
            scheduler,
            outbox: Vec::new(),
        }
    }

    /// When its last wake-up ended.
    pub fn busy_until(&self) -> Time {
        self.machine.now()
    }

    /// When it next runs, given when its socket has or will have a datagram.
    pub fn due(&self, arrival: Option<Time>) -> Time {
        let early = arrival.filter(|&at| self.wake.on_datagram && at < self.wake.at);
        let at = early.unwrap_or(self.wake.at).max(self.busy_until() + TURNAROUND)
            + self.scheduler.delay;
        self.game.as_ref().map_or(at, |game| game.due.min(at))
    }

    /// Runs the game's own thread, if it has one and that is what is due. Says whether it was.
    pub fn refresh(&mut self, now: Time) -> bool {
        let Some(game) = self.game.as_mut().filter(|game| game.due <= now) else { return false };
        game.machine.wake(now);
        game.driver.refresh();
        game.due = game.driver.next_refresh().unwrap_or(Time(u64::MAX)) + self.scheduler.draw();
        true
    }

    /// Cuts its sleep short, as a signal does.
    pub fn interrupt(&mut self, now: Time) {
        if !self.racer.has_one_thread() {
            self.wake.at = self.wake.at.min(now);
        }
    }

    pub fn tell(&mut self, now: Time, line: &FaultLine) {
        self.network.set_fault(Time(line.t), line.fault, line.on);
        self.racer.apply(self.busy_until().max(now), line);
    }

    /// One wake-up.
    pub fn run(&mut self, now: Time, post: &mut Post) -> Tick {
        self.machine.wake(now);
        self.racer.woken_late(self.scheduler.delay);
        let backlog = self.drain(now, post);
        let outbox = &mut self.outbox;
        let tick = self.racer.tick(|lane, to, datagram| {
            outbox.push(Outgoing { lane, to, bytes: post.copy(datagram) });
        });
        // Datagrams leave before the physics. The order of the rest of a tick's work can't be seen
        // from here, so they wait for all of it.
        let sent = self.busy_until() - self.machine.physics();
        post.swap_uplink(self.host.seat, &mut self.network);
        for outgoing in self.outbox.drain(..) {
            let (Outgoing { lane, to, .. }, route) = (&outgoing, self.routes[outgoing.to]);
            if let Some(lead) = self.leads[*to] {
                let copy = Outgoing { lane: *lane, to: *to, bytes: post.copy(&outgoing.bytes) };
                post.send(now, sent, self.host, Address::of(*to, lead), copy, &mut self.network);
            }
            post.send(now, sent, self.host, route, outgoing, &mut self.network);
        }
        if let Some(observer) = &mut post.observer {
            let at = self.busy_until();
            self.network.send_aside(at, observer(&self.racer, at));
        }
        post.swap_uplink(self.host.seat, &mut self.network);
        self.leads = PerSeat::from_fn(|it| self.racer.locate(it, Some(self.routes[it].socket())));
        self.wake = tick.wake.unwrap_or(self.wake);
        self.scheduler.delay = self.scheduler.draw();
        if backlog {
            self.interrupt(now);
        }
        tick
    }

    /// Reads datagrams until there are none or the budget is spent. Says whether it was spent.
    fn drain(&mut self, now: Time, post: &mut Post) -> bool {
        let deadline = now + DRAIN_BUDGET;
        while let Some(datagram) = post.receive(now, self.host) {
            if let Some(sender) = self.racer.receive(datagram.due, &datagram.bytes) {
                self.routes[sender] = datagram.source;
            }
            post.probe.iter_mut().for_each(|probe| probe(self.racer.node(), &datagram.bytes));
            post.recycle(datagram.bytes);
            if self.busy_until() >= deadline {
                return true;
            }
        }
        false
    }
}
