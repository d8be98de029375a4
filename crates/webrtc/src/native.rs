//! An endpoint outside a browser: `str0m`, on a thread that keeps its timers and talks to the introducer.
//!
//! That thread also reads the sockets, but for the times that it has lent them to a [`Mesh`].

mod bare;
mod board;
mod bundler;
mod check;
mod clock;
mod connection;
mod copies;
mod demand;
mod gauge;
mod guard;
mod mesh;
mod paths;
mod races;
mod relay;
mod rendezvous;
mod reserve;
mod server;
mod sockets;
mod tunnel;
mod turn;
mod wire;

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use rustls::ClientConfig;
use skidline_sync::{SecretKey, Time};
use tokio::net::{UdpSocket, lookup_host};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{Connector, connect_async_tls_with_config};

use crate::Meeting;
use crate::ice::host_and_port;
use crate::letter::LONGEST_MESSAGE;
use crate::meeting::socket_url;
use crate::switchboard::{DIAL_TIMEOUT, WAIT_FOR_ROOM};
pub use board::Board;
pub use mesh::{Mesh, Source};
use races::{RaceId, Venue};
pub use rendezvous::Rendezvous;
use server::Socket;
pub use skidline_net::now;
use sockets::Sockets;

/// The longest sleep. A timer that another thread has set in between is late by at most this.
const NAP: Duration = Duration::from_millis(25);
/// The same while a mesh has the sockets. It loses them if it does not read for this long, or a paused game would lose its links.
const LEASE: Duration = Duration::from_millis(125);
/// A socket gets a rest after this many in a row.
const MOST_FAILED_READS: usize = 64;
const REST: Duration = Duration::from_millis(3);
/// How soon a name is looked up again, if it was not found or its server is silent.
const LOOK_UP: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(500);
/// The introducer pings three times in this.
const INTRODUCERS_SILENCE: Duration = Duration::from_secs(45);

/// An endpoint's insides, for the fuzzer. They are not stable.
#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod internals {
    pub use super::Board;
    pub use super::clock::feigned::pass;
    pub use super::clock::{instant, now};
    pub use super::sockets::Sockets;
    pub use crate::letter::{Body, Description, Down, Letter, Up, encode};
    pub use crate::switchboard::Role;
}

#[derive(Clone)]
pub struct Station {
    shared: Arc<Shared>,
    _alive: Arc<Alive>,
}

struct Alive {
    shared: Arc<Shared>,
    /// The thread ends when this is dropped.
    _leash: oneshot::Sender<()>,
}

impl Drop for Alive {
    /// Here and not on the thread, since the process may be about to end.
    fn drop(&mut self) {
        lock(&self.shared.board).context.release();
    }
}

struct Shared {
    board: Mutex<Board>,
    arrived: Condvar,
    /// Also told when a seat's datagram has come.
    bell: Mutex<Option<Box<dyn Fn() + Send>>>,
    /// The room to be in. Unless the endpoint `has_own_venue`, it is that of a race which needs one just now.
    venue: watch::Sender<Option<Venue>>,
    has_own_venue: bool,
    posted: Notify,
    outbox: Mutex<Vec<Vec<u8>>>,
    /// Until when a mesh would read the sockets, and whether it does.
    lease: Mutex<Time>,
    is_lent: watch::Sender<bool>,
    /// Told when a message of the introducer's may have set a timer, and when it has named servers.
    stirred: Notify,
    named: Notify,
    tls: Arc<ClientConfig>,
}

impl Station {
    pub fn open(key: SecretKey, meeting: &Meeting) -> io::Result<Station> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut sockets = Sockets::bind_with(meeting.bind, meeting.reserve.clone())?;
        if meeting.hide_address {
            sockets.hide();
        }
        let Meeting { introducer, room, .. } = meeting;
        let venue = Venue { url: socket_url(introducer, room), room: room.clone() };
        let has_own_venue = !meeting.is_by_whereabouts();
        let shared = Arc::new(Shared {
            board: Mutex::new(Board::new(sockets, key, meeting)),
            arrived: Condvar::new(),
            bell: Mutex::default(),
            venue: watch::Sender::new(has_own_venue.then_some(venue)),
            has_own_venue,
            posted: Notify::new(),
            outbox: Mutex::default(),
            lease: Mutex::default(),
            is_lent: watch::Sender::new(false),
            stirred: Notify::new(),
            named: Notify::new(),
            tls: tunnel::tls(meeting.certificate.as_deref())?,
        });
        runtime.spawn(find_servers(shared.clone()));
        runtime.spawn(keep_time(shared.clone()));
        runtime.spawn(stay_introduced(shared.clone()));
        let (alive, dropped) = oneshot::channel();
        std::thread::Builder::new()
            .name("webrtc".into())
            .spawn(move || runtime.block_on(dropped))?;
        Ok(Station { shared: shared.clone(), _alive: Arc::new(Alive { shared, _leash: alive }) })
    }

    /// For what sends nothing.
    pub fn peek<T>(&self, look: impl FnOnce(&mut Board) -> T) -> T {
        look(&mut lock(&self.shared.board))
    }

    pub fn act(&self, change: impl FnOnce(&mut Board)) {
        self.shared.act(change);
    }

    pub fn look_up_servers(&self) {
        self.shared.named.notify_one();
    }
}

impl Shared {
    /// Makes a change, and sends whatever comes of it.
    fn act<T>(&self, change: impl FnOnce(&mut Board) -> T) -> T {
        let mut board = lock(&self.board);
        let outcome = change(&mut board);
        board.transmit();
        let letters = board.poll_outbox();
        if !letters.is_empty() {
            lock(&self.outbox).extend(letters);
            self.posted.notify_one();
        }
        outcome
    }

    /// Asks for the sockets for a while, and says whether the caller has them now.
    fn borrow_sockets(&self) -> bool {
        *lock(&self.lease) = now() + LEASE;
        *self.is_lent.borrow()
    }

    fn lose_introducer(&self) {
        self.act(|board| board.handle_introducer_lost());
        lock(&self.outbox).clear();
    }

    /// Says whether a datagram has come for the race.
    fn wait_for_seat(&self, race: RaceId, at_most: Duration) -> bool {
        let board = lock(&self.board);
        let waited = self.arrived.wait_timeout_while(board, at_most, |it| !it.has_any_for(race));
        waited.is_ok_and(|(_, it)| !it.timed_out())
    }
}

async fn read(shared: Arc<Shared>, socket: Socket) {
    let mut is_lent = shared.is_lent.subscribe();
    while is_lent.wait_for(|it| !it).await.is_ok() {
        tokio::select! {
            _ = async { is_lent.wait_for(|it| *it).await.is_ok() } => {}
            _out_of_descriptors = read_on(&shared, &socket) => sleep(NAP).await,
        }
    }
}

/// The runtime knows the socket only while this runs. It would wake for each datagram, even with nobody waiting.
async fn read_on(shared: &Shared, (local, socket): &Socket) -> io::Result<()> {
    let (socket, mut buffer) = (UdpSocket::from_std(socket.try_clone()?)?, [0; 2048]);
    let mut failed_reads = 0;
    loop {
        // Windows reports here that an earlier datagram found no port.
        let Ok((length, source)) = socket.recv_from(&mut buffer).await else {
            failed_reads = (failed_reads + 1) % MOST_FAILED_READS;
            if failed_reads == 0 {
                sleep(REST).await;
            }
            continue;
        };
        failed_reads = 0;
        let is_for_the_race = shared.act(|board| {
            board.handle_datagram(now(), source, *local, &buffer[..length]);
            board.has_any_for_a_race()
        });
        if is_for_the_race {
            shared.arrived.notify_all();
            lock(&shared.bell).iter().for_each(|ring| ring());
        }
    }
}

async fn keep_time(shared: Arc<Shared>) {
    let mut readers = 0;
    loop {
        let is_asked_for = now() < *lock(&shared.lease) && lock(&shared.bell).is_none();
        let wake = shared.act(|board| {
            let wake = board.handle_time(Instant::now() + NAP);
            for socket in board.context.since(readers) {
                tokio::spawn(read(shared.clone(), socket.clone()));
                readers += 1;
            }
            for digger in board.context.diggers.drain(..) {
                tokio::spawn(digger.run(shared.tls.clone()));
            }
            let venue = board.races.venue(now());
            if !shared.has_own_venue && shared.venue.borrow().as_ref() != venue {
                shared.venue.send_replace(venue.cloned());
            }
            // A handshake would take a beat for each of its steps, and one race would read another's datagrams.
            let is_lent = is_asked_for && !board.is_opening() && board.races.count() == 1;
            shared.is_lent.send_if_modified(|it| std::mem::replace(it, is_lent) != is_lent);
            if is_lent { Instant::now() + LEASE } else { wake }
        });
        let _is_due = tokio::time::timeout_at(wake.into(), shared.stirred.notified()).await;
    }
}

async fn stay_introduced(shared: Arc<Shared>) {
    let mut venues = shared.venue.subscribe();
    loop {
        let venue = venues.borrow_and_update().clone();
        let stay = async {
            let Some(Venue { url, room }) = venue else { return std::future::pending().await };
            lock(&shared.board).enter(&room);
            loop {
                if let Err(error) = converse(&shared, &url).await {
                    tracing::debug!(target: "skidline", %error, "the introducer is not there");
                }
                shared.lose_introducer();
                let is_full = lock(&shared.board).is_introducer_full;
                sleep(if is_full { WAIT_FOR_ROOM } else { REDIAL }).await;
            }
        };
        tokio::select! { () = stay => {}, _ = venues.changed() => shared.lose_introducer() }
    }
}

async fn converse(shared: &Arc<Shared>, url: &str) -> Result<(), Box<dyn std::error::Error>> {
    let longest = Some(LONGEST_MESSAGE);
    let config = WebSocketConfig::default().max_message_size(longest).max_frame_size(longest);
    let dial = connect_async_tls_with_config(
        url,
        Some(config),
        true,
        Some(Connector::Rustls(shared.tls.clone())),
    );
    let (mut socket, _) = timeout(DIAL_TIMEOUT, dial).await??;
    // The last connection may have been lost because this machine has moved to another network.
    let introduced_at = socket.get_ref().get_ref().local_addr()?.ip();
    lock(&shared.board).context.handle_introduction(introduced_at);
    let (mut heard, mut is_first) = (Instant::now(), true);
    let mut looks = interval(REDIAL / 2);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            message = socket.next() => {
                heard = Instant::now();
                let Message::Binary(message) = message.ok_or("it hung up")?? else { continue };
                shared.act(|board| {
                    let before = board.ice.usable.clone();
                    board.handle_message(now(), &message);
                    board.tick(now());
                    if std::mem::take(&mut is_first) || before != board.ice.usable {
                        shared.named.notify_one();
                    }
                });
                shared.stirred.notify_one();
            }
            () = shared.posted.notified() => {
                let letters = std::mem::take(&mut *lock(&shared.outbox));
                for letter in letters {
                    timeout(DIAL_TIMEOUT, socket.send(Message::binary(letter))).await??;
                }
            }
            () = sleep(INTRODUCERS_SILENCE.saturating_sub(heard.elapsed())) => Err("it is silent")?,
            _ = looks.tick() => if lock(&shared.board).is_introducer_mute(now()) {
                Err("it does not answer")?
            },
        }
    }
}

async fn find_servers(shared: Arc<Shared>) {
    loop {
        let servers = lock(&shared.board).ice.usable.clone();
        lock(&shared.board).context.keep_servers(&servers);
        let lookups = servers.iter().map(|server| async {
            let found = lookup_host(host_and_port(&server.url)).await.map(Vec::from_iter);
            let is_found = found.is_ok();
            shared.act(|board| board.context.add_server(found.unwrap_or_default(), server));
            is_found
        });
        let is_any_missing = futures_util::future::join_all(lookups).await.contains(&false);
        while timeout(LOOK_UP, shared.named.notified()).await.is_err()
            && !is_any_missing
            && !lock(&shared.board).context.has_a_silent_server()
        {}
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
