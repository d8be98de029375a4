//! Members on a virtual clock, and a network that loses, repeats and reorders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skidline_party::{Contact, Core, Event, Invitation, Options, Phase, Start};
use skidline_sync::{Life, PublicKey, SecretKey, Time};

pub const TICK: Duration = Duration::from_millis(10);

pub struct Machine {
    pub core: Option<Core>,
    pub is_paused: bool,
    /// Whether its game says at once that it has loaded.
    pub is_quick: bool,
    pub events: Vec<Event>,
}

pub struct World {
    pub now: Time,
    pub rng: fastrand::Rng,
    pub invitation: Invitation,
    pub options: Options,
    pub machines: BTreeMap<u8, Machine>,
    pub loss: f64,
    pub one_way_ms: u64,
    pub jitter_ms: u64,
    /// From and to.
    pub cuts: BTreeSet<(u8, u8)>,
    /// A machine whose line holds all that it sends or is sent, and until when.
    pub spike: (u8, Time),
    /// All that was ever sent: from, to, and the datagram.
    pub tape: Vec<(u8, u8, Vec<u8>)>,
    numbers: BTreeMap<PublicKey, u8>,
    flying: BTreeMap<(Time, usize), (u8, Vec<u8>)>,
    starts: BTreeMap<Life, Start>,
    lives: BTreeSet<Life>,
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn contact(number: u8) -> Contact {
    Contact { key: key(number).public(), address: Vec::new() }
}

impl World {
    /// With nobody in it. A fifth of the datagrams are lost.
    pub fn empty(seed: u64) -> World {
        World {
            now: Time(1_000_000),
            rng: fastrand::Rng::with_seed(seed),
            invitation: Invitation::open([7; 16], contact(0)),
            options: Options::default(),
            machines: BTreeMap::new(),
            loss: 0.2,
            one_way_ms: 30,
            jitter_ms: 30,
            cuts: BTreeSet::new(),
            spike: (0, Time(0)),
            tape: Vec::new(),
            numbers: BTreeMap::new(),
            flying: BTreeMap::new(),
            starts: BTreeMap::new(),
            lives: BTreeSet::new(),
        }
    }

    /// Machine 0 hosts, and the rest have joined in turn.
    pub fn of(count: u8, seed: u64) -> World {
        World::empty(seed).gather(count)
    }

    pub fn gather(mut self, count: u8) -> World {
        self.boot_by(0, Core::host);
        for number in 1..count {
            self.boot(number);
            self.until("it is in", 10, World::is_whole);
        }
        self
    }

    /// Starts a process, in place of any that the machine has.
    pub fn boot(&mut self, number: u8) {
        self.boot_by(number, Core::join);
    }

    fn boot_by<E: std::fmt::Debug>(
        &mut self,
        number: u8,
        make: impl Fn(SecretKey, Invitation, Options, [u8; 32], Time) -> Result<Core, E>,
    ) {
        let options = Options { name: format!("player {number}"), ..self.options.clone() };
        let random = std::array::from_fn(|_| self.rng.u8(..));
        let core = make(key(number), self.invitation.clone(), options, random, self.now).unwrap();
        let machine =
            Machine { core: Some(core), is_paused: false, is_quick: true, events: Vec::new() };
        self.numbers.insert(key(number).public(), number);
        self.machines.insert(number, machine);
    }

    pub fn machine(&mut self, number: u8) -> &mut Machine {
        self.machines.get_mut(&number).unwrap()
    }

    pub fn core(&mut self, number: u8) -> &mut Core {
        self.machine(number).core.as_mut().unwrap()
    }

    pub fn crash(&mut self, number: u8) {
        self.machine(number).core = None;
    }

    pub fn running(&self) -> impl Iterator<Item = (u8, &Core)> {
        self.machines.iter().filter_map(|(&number, it)| Some((number, it.core.as_ref()?)))
    }

    pub fn numbers(&self) -> Vec<u8> {
        self.running().map(|it| it.0).collect()
    }

    pub fn host(&self) -> u8 {
        self.running().find(|it| it.1.is_host()).unwrap().0
    }

    /// Whether all who run see just one another, in the same places and with the same host.
    pub fn is_whole(&self) -> bool {
        let view = |core: &Core| {
            Vec::from_iter(core.members().iter().map(|it| (it.place, it.key, it.is_host)))
        };
        let views = BTreeSet::from_iter(self.running().map(|it| view(it.1)));
        views.len() == 1
            && views.first().is_some_and(|it| {
                it.len() == self.running().count() && it.iter().filter(|it| it.2).count() == 1
            })
    }

    pub fn all_are(&self, phase: Phase) -> bool {
        self.running().all(|(_, core)| core.members().iter().all(|it| it.phase == phase))
    }

    pub fn cut(&mut self, these: &[u8], those: &[u8]) {
        for (&this, &that) in
            these.iter().flat_map(|this| those.iter().map(move |that| (this, that)))
        {
            self.cuts.extend([(this, that), (that, this)]);
        }
    }

    pub fn all_get_ready(&mut self) {
        self.numbers().into_iter().for_each(|it| self.core(it).set_ready(true));
        self.until("all are ready", 10, |it| it.all_are(Phase::Ready));
    }

    /// Takes all who run to the start of a race, and gives the start that they all hold.
    pub fn race(&mut self) -> Start {
        self.all_get_ready();
        self.core(self.host()).start().unwrap();
        self.until("all race", 15, |it| it.all_are(Phase::Racing));
        let starts = Vec::from_iter(self.running().map(|it| it.1.last_start().unwrap()));
        assert!(starts.iter().all(|it| *it == starts[0]));
        assert_eq!(starts[0].call().seats.len(), starts.len());
        starts[0].clone()
    }

    pub fn end_race(&mut self) {
        self.numbers().into_iter().for_each(|it| self.core(it).end_race());
    }

    pub fn messages(&self, number: u8) -> Vec<(u8, Vec<u8>)> {
        let events = self.machines[&number].events.iter().cloned();
        events
            .filter_map(|it| {
                if let Event::Message { from, bytes } = it { Some((from, bytes)) } else { None }
            })
            .collect()
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, seconds: u64, is_so: impl Fn(&World) -> bool) {
        let end = self.now + Duration::from_secs(seconds);
        while !is_so(self) {
            let seen = |core: &Core| {
                Vec::from_iter(
                    core.members()
                        .iter()
                        .map(|it| (self.numbers[&it.key], it.place, it.is_host, it.phase)),
                )
            };
            assert!(
                self.now < end,
                "not in {seconds} s: {what}: {:?}",
                Vec::from_iter(self.running().map(|it| (it.0, it.1.phase(), seen(it.1))))
            );
            self.step();
        }
    }

    pub fn pass(&mut self, seconds: f64) {
        (0..(seconds / TICK.as_secs_f64()) as u32).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now += TICK;
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((at, _), (to, datagram)) = first.remove_entry();
            if let Machine { core: Some(core), is_paused: false, .. } = self.machine(to) {
                core.receive(at, &datagram);
            }
        }
        let taped = self.tape.len();
        for (&from, machine) in self.machines.iter_mut().filter(|it| !it.1.is_paused) {
            let Some(core) = &mut machine.core else { continue };
            core.tick(self.now, |to, datagram| {
                assert!(datagram.len() <= 548, "not every path takes {} bytes", datagram.len());
                self.tape.extend(self.numbers.get(to).map(|&to| (from, to, datagram.into())));
            });
            while let Some(event) = core.poll() {
                match &event {
                    Event::Load(start) => {
                        for entry in &start.call().seats {
                            let known =
                                self.starts.entry(entry.pledge.life).or_insert(*start.clone());
                            assert_eq!(*known, **start, "a first life is in two races");
                        }
                        if machine.is_quick {
                            core.loaded();
                        }
                    }
                    Event::Go => {
                        // A game may ask twice.
                        for setup in [core.take_setup(), core.take_setup()].into_iter().flatten() {
                            assert!(self.lives.insert(setup.life), "a life is raced twice");
                        }
                    }
                    _ => {}
                }
                machine.events.push(event);
            }
        }
        for (from, to, datagram) in &self.tape[taped..] {
            for _ in 0..1 + usize::from(self.rng.f64() < 0.05) {
                if self.rng.f64() >= self.loss && !self.cuts.contains(&(*from, *to)) {
                    let way =
                        Duration::from_millis(self.one_way_ms + self.rng.u64(0..=self.jitter_ms));
                    let is_held = [*from, *to].contains(&self.spike.0);
                    let due = (self.now + way).max(if is_held { self.spike.1 } else { self.now });
                    self.flying.insert((due, self.rng.usize(..)), (*to, datagram.clone()));
                }
            }
        }
    }
}
