//! The game's end of a membership. It only passes messages, and so never waits.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use skidline_league_client::{Entry, Link};
use skidline_net::{Launch, Player};
use skidline_sync::{Ending, Game, Obstacle, PublicKey, SecretKey, Summary};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::agent::{self, Line, Order};
use crate::event::Tell;
use crate::{Event, Race};

/// Which league a player is in, and how.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The league's address, such as `https://league.example`.
    pub url: String,
    /// The key that it must have. Build that into the game. With `None`, the key that it had at first is pinned.
    pub league_key: Option<PublicKey>,
    /// Where the player's key is kept, with each race's call, result and receipt. It is made if need be.
    pub data: PathBuf,
    /// The game's [`build`](Game::build). Only players with the same one meet.
    pub build: String,
    /// The TLS certificate of the league and its relays, or their authority's, in PEM form, if the system does not trust it.
    pub certificate: Option<Vec<u8>>,
    /// Races through the league's relays alone, so that no rival learns the player's address.
    ///
    /// It is off since a relay adds to the round trip and costs its owner. Turn it on for a player who asks. See `journal/ice.md`.
    pub hide_address: bool,
    /// The name of a network interface, such as `wwan0`, that a race goes over only while the usual one fails.
    ///
    /// An outage of either then costs 40 ms and a round trip. It is off since such a line may be paid for by the byte.
    /// Turn it on for a player who has one and asks. See `journal/reserve.md`.
    pub reserve: Option<String>,
    /// Leaves `trace.jsonl` in each race's folder, for the commands `check` and `report`.
    // It is off since every settled state is then hashed, and a minute takes about 1 MB. Turn it on in play tests. See `journal/own-races.md`.
    pub trace: bool,
}

/// One player's dealings with one league. [`poll`](Member::poll) it from the game's loop.
///
/// Dropping it returns at once. What the league has not confirmed by then is on the disk, and goes the next time.
pub struct Member {
    orders: UnboundedSender<Order>,
    events: UnboundedReceiver<Event>,
    /// One for each [`Event::Called`].
    races: UnboundedReceiver<Race>,
    tell: Tell,
    launch: Arc<OnceLock<Launch>>,
    /// A clone of that, to beat with.
    pulse: Option<Launch>,
    is_dropped: Arc<AtomicBool>,
    sleeper: Arc<OnceLock<Thread>>,
    has_paper: Arc<Notify>,
    race: Option<Race>,
    calls_seen: u64,
    is_closed: bool,
}

impl Member {
    /// Begins to open the data folder, and to hand in what is in it. If a crash has left a race unfinished, the player is called to that.
    pub fn open(options: Options) -> io::Result<Member> {
        Member::open_overheard(options, |_| {})
    }

    /// The same, and shows `listener` each event as it happens, on any thread. It must not block.
    pub fn open_overheard(
        options: Options,
        listener: impl Fn(&Event) + Send + Sync + 'static,
    ) -> io::Result<Member> {
        let ((orders, its_orders), (told, events)) = (unbounded_channel(), unbounded_channel());
        let (called, races) = unbounded_channel();
        let sleeper = Arc::<OnceLock<Thread>>::default();
        let to_wake = sleeper.clone();
        let tell: Tell = Arc::new(move |event| {
            listener(&event);
            let _the_game_may_have_gone = told.send(event);
            to_wake.get().inspect(|it| it.unpark());
        });
        let (launch, is_dropped, has_paper) = Default::default();
        let member = Member {
            orders,
            events,
            races,
            tell,
            launch,
            pulse: None,
            is_dropped,
            sleeper,
            has_paper,
            race: None,
            calls_seen: 0,
            is_closed: false,
        };
        let line = Line {
            orders: its_orders,
            races: called,
            tell: member.tell.clone(),
            launch: member.launch.clone(),
            is_dropped: member.is_dropped.clone(),
            has_paper: member.has_paper.clone(),
        };
        let thread = std::thread::Builder::new().name("skidline league".into());
        thread.spawn(|| agent::run(options, line)).map(|_| member)
    }

    /// The next piece of news. Call it until there is none, at each refresh of the display.
    ///
    /// That also shows a second launch that this one runs, as a `Player` does in a race.
    pub fn poll(&mut self) -> Option<Event> {
        self.pulse = self.pulse.take().or_else(|| self.launch().cloned());
        self.pulse.iter_mut().for_each(Launch::beat);
        let event = self.events.try_recv().ok()?;
        if let Event::Called = event {
            (self.race, self.calls_seen) = (self.races.try_recv().ok(), self.calls_seen + 1);
        }
        self.is_closed |= matches!(event, Event::Closed);
        Some(event)
    }

    /// Has `thread` unparked whenever there is news to poll, for a program with no display to wait for. Only the first call counts.
    pub fn unpark_at_news(&self, thread: Thread) {
        self.sleeper.get_or_init(|| thread);
    }

    /// Whether `Closed` has been polled.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// The player's key, from the first `Ready` or `Called` on. The league's pages go by its public half.
    pub fn key(&self) -> Option<&SecretKey> {
        self.launch().map(Launch::key)
    }

    /// This process's hold on that key. Bind the key to a transport of the game's own only once there is one.
    pub fn launch(&self) -> Option<&Launch> {
        self.launch.get()
    }

    /// Asks what the league says of itself, such as whether it has relays. Queueing needs no greeting.
    pub fn greet(&self) {
        self.order(Order::Greet);
    }

    /// Queues for one race, through any outage, and [ends](Member::end_race) the last. It does nothing if the player is in the
    /// queue, or has a call that the game has yet to poll. So a game may queue as soon as it has opened, and still rejoin.
    ///
    /// It may queue as soon as its `Player` has the result, and let that [linger](Player::linger_in_background) meanwhile.
    ///
    /// It fills in the entry's life, build, protocol and `gave_up`, its delays to the league's relays, and its addresses.
    /// With no `address`, the race goes over ICE. With one, the game brings [its own transport](Race::seating).
    pub fn queue(&mut self, entry: Entry) {
        self.end_race();
        self.order(Order::Queue { entry: entry.into(), calls_seen: self.calls_seen });
    }

    /// Stops queueing or greeting. If the league has just made a race, `Called` comes in place of `LeftQueue`.
    pub fn leave_queue(&self) {
        self.order(Order::LeaveQueue);
    }

    /// The race of the last `Called`, until that has ended.
    pub fn race(&mut self) -> Option<&mut Race> {
        self.race.as_mut()
    }

    /// Has the league's pages link to where that race can be watched.
    pub fn offer(&self, link: Link) {
        if let Some(race) = &self.race {
            self.order(Order::Offer { race: race.roster.race().into(), link });
        }
    }

    /// Tells the league how that race has gone, for its operator's metrics. It goes with the next request, and any result goes at once.
    pub fn report(&self, mut summary: Summary) {
        self.has_paper.notify_one();
        if let Some(race) = &self.race {
            race.add_waits(&mut summary.phases);
            self.order(Order::Report { race: race.roster.race().into(), summary });
        }
    }

    /// Call it after each refresh. It [reports](Member::report) the race at its result, and [ends](Member::end_race) it once `player` is done or has left, or tells that it is called off.
    pub fn follow<G: Game>(&mut self, player: &Player<G>) {
        let is_its = |race: &&mut Race| race.roster.race() == player.roster().race();
        let Some(race) = self.race.as_mut().filter(is_its) else { return };
        let (is_over, is_called_off) =
            (player.is_done() || player.has_left(), race.is_called_off(player.view().status));
        if player.ending() == Some(&Ending::NoQuorum(Obstacle::Replaced)) {
            self.race = None;
            return self.order(Order::GiveWay);
        }
        let has_result = player.ending().and_then(Ending::result).is_some();
        if (has_result || is_over || is_called_off)
            && !std::mem::replace(&mut race.is_reported, true)
        {
            self.report(player.summary());
        }
        if is_over {
            self.end_race();
        } else if is_called_off {
            self.end_race();
            (self.tell)(Event::CalledOff);
        }
    }

    /// Notes that the race is over for this player, so that no later launch tries to rejoin it.
    ///
    /// If one has had the seat while this game was frozen, the race goes on for that. The member then fails with [`Replaced`](crate::Error::Replaced).
    pub fn end_race(&mut self) {
        if let Some(race) = self.race.take() {
            self.has_paper.notify_one();
            self.order(Order::End { race: race.roster.race().into() });
        }
    }

    /// Leaves the queue, and tells `Closed` once all that is on the disk is handed in. While the league is down, that does not come.
    pub fn close(&self) {
        self.order(Order::Close);
    }

    fn order(&self, order: Order) {
        let _closed_has_been_told = self.orders.send(order);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.is_dropped.store(true, Relaxed);
        // A leaver keeps only its seat, so that the player may open another member at once.
        self.launch().inspect(|it| it.end());
    }
}
