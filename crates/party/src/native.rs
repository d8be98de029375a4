//! A party outside a browser. A thread of its own runs it, except while a race has the network: then the race's does.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use skidline_net::{Arrival, DataFolder, Launch, Player, Threads, Transport, fresh_key, now};
use skidline_sync::{Bytes, Game, Roster, Seat, Time, Wake};

use crate::{Contact, Core, Error, Event, Invitation, Network, Options, Party, is_partys};

/// The time between two ticks, between races and in one.
const TICKS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(50)];
/// A race that has not looked at the network for so long is frozen, and the party goes on without it.
const FROZEN: Duration = Duration::from_secs(2);
/// How long a party that is dropped waits for its goodbye to be heard.
const GOODBYE: Duration = Duration::from_millis(500);

pub struct Driver {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

/// Whoever locks both locks the network first. The game's thread locks only the core, so no sleep holds it up.
struct Shared {
    network: Mutex<Box<dyn Network + Send>>,
    core: Mutex<Core>,
    /// Nothing else is locked while this is.
    launch: Mutex<Launch>,
    ticked: AtomicU64,
    is_lent: AtomicBool,
    is_dropped: AtomicBool,
}

/// The party's network, as one race's transport.
struct Lane {
    shared: Arc<Shared>,
    roster: Roster,
}

fn random() -> [u8; 32] {
    fresh_key().expose_seed()
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Party {
    /// Founds a party, which anyone with its [`invitation`](Party::invitation) may join. It can race at once, alone.
    ///
    /// [Begin](Launch::begin) the launch before the network is made, and always with the same purpose, such as `b"party"`.
    pub fn host(
        launch: Launch,
        options: Options,
        network: impl Network + Send + 'static,
    ) -> Result<Party, Error> {
        let host = Contact { key: launch.key().public(), address: network.address() };
        Party::found(launch, Invitation::open(Bytes::of(&random()).0, host), options, network)
    }

    /// The same with a new [`Invitation::open`] of the game's own, for a network that needs the party's [name](Invitation::name) first.
    pub fn found(
        launch: Launch,
        invitation: Invitation,
        options: Options,
        network: impl Network + Send + 'static,
    ) -> Result<Party, Error> {
        let core = Core::host(launch.key().clone(), invitation, options, random(), now())?;
        Driver::start(launch, core, Box::new(network))
    }

    /// Joins a party. After a crash the same key and invitation bring a member back, the host too, and into its race if that is still on.
    pub fn join(
        launch: Launch,
        invitation: &Invitation,
        options: Options,
        network: impl Network + Send + 'static,
    ) -> Result<Party, Error> {
        let core = Core::join(launch.key().clone(), invitation.clone(), options, random(), now())?;
        Driver::start(launch, core, Box::new(network))
    }

    /// Whether a later launch with this key is running, which went on while this one was frozen. Tell the player, and drop the party.
    ///
    /// It says nothing to the other members for as long as that is so.
    pub fn is_replaced(&self) -> bool {
        self.0.shared.is_replaced()
    }

    /// Starts this player's end of the race, after [`Event::Go`]. Make `game` from the [`Start`](crate::Start) alone.
    pub fn race<G: Game>(
        &mut self,
        game: G,
        data: DataFolder,
        threads: Threads,
    ) -> Result<Player<G>, Error> {
        if self.0.is_lent() {
            return Err(Error::NoRace);
        }
        let setup = self.0.core().take_setup()?;
        self.0.shared.is_lent.store(true, Relaxed);
        let lane = Lane { shared: self.0.shared.clone(), roster: setup.roster.clone() };
        let launch = lock(&self.0.shared.launch).clone();
        let mut player = launch.seat(setup, data)?.start(game, |_| Ok(lane), threads)?;
        if self.0.core().has_seen_spikes() {
            player.recall_spikes();
        }
        Ok(player)
    }
}

impl Driver {
    fn start(
        launch: Launch,
        mut core: Core,
        mut network: Box<dyn Network + Send>,
    ) -> Result<Party, Error> {
        network.introduce(&core.invitation(), &launch.key().public());
        core.set_address(network.address())?;
        let (ticked, is_lent, is_dropped) = Default::default();
        let (network, core, launch) = (Mutex::new(network), Mutex::new(core), Mutex::new(launch));
        let shared = Arc::new(Shared { network, core, launch, ticked, is_lent, is_dropped });
        let its = shared.clone();
        let thread = thread::Builder::new().name("party".into()).spawn(move || its.run())?;
        Ok(Party(Driver { shared, thread: Some(thread) }))
    }

    pub fn core(&self) -> MutexGuard<'_, Core> {
        lock(&self.shared.core)
    }

    pub fn poll(&mut self) -> Option<Event> {
        lock(&self.shared.launch).beat();
        self.core().poll()
    }

    pub fn is_lent(&self) -> bool {
        self.shared.is_lent.load(Relaxed)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.core().leave();
        self.shared.is_dropped.store(true, Relaxed);
        let _nobody_to_tell = self.thread.take().map(JoinHandle::join);
        // A leaver of its last race must not keep the player out of the next party.
        lock(&self.shared.launch).end();
    }
}

impl Shared {
    fn run(&self) {
        while !self.is_dropped.load(Relaxed) {
            self.turn();
        }
        let until = now() + GOODBYE;
        while now() < until && !lock(&self.core).is_flushed() {
            self.turn();
        }
    }

    fn turn(&self) {
        let is_lent = self.is_lent.load(Relaxed);
        // A game may load for minutes. Only in a race must it show by itself that it runs.
        if !is_lent {
            lock(&self.launch).beat();
        }
        // A race that is frozen is not asleep in the network, so that is free.
        let network =
            (!is_lent || self.since_tick() > FROZEN).then(|| self.network.try_lock().ok());
        let Some(mut network) = network.flatten() else { return thread::sleep(TICKS[1]) };
        let wake = Wake { at: now() + TICKS[0], on_datagram: false };
        while now() < wake.at && self.receive(&mut **network, |_| ()).is_ok_and(|more| more) {}
        self.tick(&mut **network);
        // A network that is broken is one on which nobody answers.
        if network.wait(wake).is_err() {
            thread::sleep(TICKS[0]);
        }
    }

    fn is_replaced(&self) -> bool {
        lock(&self.launch).is_passed_over()
    }

    fn since_tick(&self) -> Duration {
        now() - Time(self.ticked.load(Relaxed))
    }

    /// Reads one batch, and gives `race` the datagrams that are not the party's.
    fn receive(
        &self,
        network: &mut dyn Network,
        mut race: impl FnMut(Arrival<usize>),
    ) -> io::Result<bool> {
        let (mut source, mut homes) = (0, Vec::new());
        let more = network.receive(&mut |bytes, at| {
            match is_partys(bytes) {
                true => homes.extend(lock(&self.core).receive(at, bytes).map(|key| (key, source))),
                false => race(Arrival { bytes, at, source }),
            }
            source += 1;
        });
        for (key, source) in homes {
            network.follow(&key, source);
            network
                .sighting(&key)
                .into_iter()
                .for_each(|it| lock(&self.core).handle_sighting(&key, it));
        }
        more
    }

    fn tick(&self, network: &mut dyn Network) {
        self.ticked.store(now().0, Relaxed);
        // The others send to wherever a key was last heard, so any word would draw the later launch's race away.
        if self.is_replaced() {
            return;
        }
        let (mut core, now) = (lock(&self.core), now());
        network.keep(&core.contacts());
        core.tick(now, |to, datagram| network.send(to, datagram));
        drop(core);
        network.flush();
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        lock(&self.shared.network).set_race(None);
        let mut core = lock(&self.shared.core);
        self.shared.is_lent.store(false, Relaxed);
        core.end_race();
    }
}

impl Transport for Lane {
    /// Which datagram of the last batch.
    type Source = usize;

    fn introduce(&mut self, roster: &Roster) {
        lock(&self.shared.network).set_race(Some(roster));
    }

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.roster.key(to).inspect(|key| lock(&self.shared.network).send(key, datagram));
    }

    /// The party's turn comes once the race's datagrams have gone.
    fn flush(&mut self) {
        let mut network = lock(&self.shared.network);
        network.flush();
        if self.shared.since_tick() >= TICKS[1] {
            self.shared.tick(&mut **network);
        }
    }

    fn receive(&mut self, deliver: impl FnMut(Arrival<usize>)) -> io::Result<bool> {
        self.shared.receive(&mut **lock(&self.shared.network), deliver)
    }

    fn follow(&mut self, seat: Seat, source: usize) {
        self.roster.key(seat).inspect(|key| lock(&self.shared.network).follow(key, source));
    }

    fn relayed(&self) -> skidline_sync::Seats {
        lock(&self.shared.network).relayed()
    }

    fn metered(&self) -> Option<(skidline_sync::Seats, u32)> {
        lock(&self.shared.network).metered()
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        lock(&self.shared.network).wait(Wake { at: wake.at.min(now() + 2 * TICKS[1]), ..wake })
    }
}
