//! Both ends of the feed for a native game, each in one call.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::thread;
use std::time::Duration;

use skidline_sync::{Game, Node, Roster, SecretKey, Time};
use skidline_webrtc::{now, random};

use crate::webrtc::{Booth, Channels, Venue};
use crate::{Address, Broadcast, Carrier, Link, MakeGame, Options, Spectator, Udp};

/// The time between two turns of a feed whose race is done.
const TURN: Duration = Duration::from_millis(8);

/// A racer's feed, which runs by itself: beside the node, and once that is done on a thread, so that spectators get the end.
///
/// Dropping it stops it at once. Do that before the next race, which needs the uplink.
pub struct OnAir {
    feed: Arc<Mutex<Option<Feed>>>,
}

/// What the player is to `observe` with.
type Observer = Box<dyn FnMut(&Node) + Send>;

enum Feed {
    Booth(Box<Booth>),
    Udp(Box<Broadcast<Udp>>, Link),
}

impl OnAir {
    /// Feeds spectators behind any router, whom it meets at a `skidline serve`. `key` is the seat's.
    ///
    /// Give the second half to the player's `observe`. `hold_back` is as for a [`Broadcast`].
    pub fn through(
        introducer: &str,
        key: SecretKey,
        roster: &Roster,
        hold_back: Duration,
    ) -> io::Result<(OnAir, Observer)> {
        if !["http://", "https://"].iter().any(|it| introducer.starts_with(it)) {
            return Err(invalid("the introducer is not like https://races.example"));
        }
        let room = &Link::new(roster, Vec::new()).race.to_string()[..24];
        let venue = Venue::beside(introducer, introducer, room);
        OnAir::of(Booth::open(key, roster, &venue, checked(hold_back)?, [])?)
    }

    /// The same from a UDP port. The link names its address, so that must be one that spectators reach.
    pub fn at(
        address: SocketAddr,
        roster: &Roster,
        hold_back: Duration,
    ) -> io::Result<(OnAir, Observer)> {
        if address.ip().is_unspecified() {
            return Err(invalid(
                "a feed's link names its address, so that can't be 0.0.0.0 or [::]",
            ));
        }
        let udp = Udp::bind(address)?;
        let link = Link::new(roster, vec![Address::Udp(udp.address()?)]);
        OnAir::start(Feed::Udp(
            Broadcast::new(roster, udp, checked(hold_back)?, random().0).into(),
            link,
        ))
    }

    /// The same for a booth of the game's own, as at the venue of a [`Follow`](crate::webrtc::Follow) link.
    pub fn of(booth: Booth) -> io::Result<(OnAir, Observer)> {
        OnAir::start(Feed::Booth(booth.into()))
    }

    /// The link to the race, with every racer who is known to feed it. There is none once the feed has ended.
    pub fn link(&self) -> Option<Link> {
        lock(&self.feed).as_ref().map(|feed| match feed {
            Feed::Booth(booth) => booth.link().clone(),
            Feed::Udp(_, link) => link.clone(),
        })
    }

    /// Whether the race is done, and its spectators have had their time to get the end: from 5 s to 30 s more than it holds back.
    pub fn has_ended(&self) -> bool {
        lock(&self.feed).is_none()
    }

    fn start(feed: Feed) -> io::Result<(OnAir, Observer)> {
        let (feed, (observing, observed)) =
            (Arc::new(Mutex::new(Some(feed))), mpsc::channel::<()>());
        let [ticked, lingering] = [(); 2].map(|()| Arc::downgrade(&feed));
        thread::Builder::new().name("skidline feed".into()).spawn(move || {
            let _until_the_node_is_done = observed.recv();
            while linger(&lingering, now()) {
                thread::sleep(TURN);
            }
        })?;
        let observer = move |node: &Node| {
            let _dropped_with_the_node = &observing;
            let Some(feed) = ticked.upgrade() else { return };
            match &mut *lock(&feed) {
                Some(Feed::Booth(booth)) => booth.tick(node, now()),
                Some(Feed::Udp(broadcast, _)) => _ = broadcast.tick(node, now()),
                None => {}
            }
        };
        Ok((OnAir { feed }, Box::new(observer)))
    }
}

/// On this thread, so that the node's never waits for an endpoint to close.
impl Drop for OnAir {
    fn drop(&mut self) {
        let _feed = lock(&self.feed).take();
    }
}

fn linger(feed: &Weak<Mutex<Option<Feed>>>, now: Time) -> bool {
    let Some(feed) = feed.upgrade() else { return false };
    let mut feed = lock(&feed);
    feed.take_if(|feed| match feed {
        Feed::Booth(booth) => !booth.linger(now),
        Feed::Udp(broadcast, _) => !broadcast.linger(now),
    });
    feed.is_some()
}

fn checked(hold_back: Duration) -> io::Result<Duration> {
    let is_possible = hold_back <= crate::LONGEST_HOLD;
    is_possible.then_some(hold_back).ok_or_else(|| invalid("a feed holds back for 120 s at most"))
}

fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, problem)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<G: Game> Spectator<G, Box<dyn Carrier + Send>> {
    /// Watches over whichever network `link` names: from behind any router if it has an introducer, and otherwise over UDP.
    ///
    /// Tick it by `skidline_net::now`.
    pub fn open(link: &Link, make_game: MakeGame<G>, options: &Options) -> io::Result<Self> {
        let carrier: Box<dyn Carrier + Send> = match Venue::of(link) {
            Some(venue) => Box::new(Channels::new(venue.enter()?)),
            None => Box::new(Udp::bind(facing(link)?)?),
        };
        Ok(Spectator::new(link, make_game, carrier, options, random().0, now()))
    }
}

/// Any port from which the link's first feed can be reached.
fn facing(link: &Link) -> io::Result<SocketAddr> {
    let udp = |feed: &Address| if let Address::Udp(at) = feed { Some(at.ip()) } else { None };
    let ip: IpAddr = match link.feeds.iter().find_map(udp) {
        Some(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        None => return Err(invalid("the link names neither an introducer nor an address")),
    };
    Ok((ip, 0).into())
}
