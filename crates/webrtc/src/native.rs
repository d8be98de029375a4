//! An endpoint outside a browser: `str0m`, on a thread that reads the sockets and talks to the introducer.

mod clock;
mod connection;
mod guard;
mod mesh;
mod path;
mod sockets;

use std::io;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use skidline_sync::SecretKey;
use tokio::net::{UdpSocket, lookup_host};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_tungstenite::connect_async_with_config;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::letter::LONGEST_MESSAGE;
use crate::switchboard::{DIAL_TIMEOUT, Switchboard};
use crate::{IceServer, Meeting};
use connection::Str0m;
pub use mesh::Mesh;
pub use skidline_net::now;
use sockets::Sockets;

/// The longest sleep. A timer that another thread has set in between is late by at most this.
const NAP: Duration = Duration::from_millis(25);
/// A socket gets a rest after this many in a row.
const MOST_FAILED_READS: usize = 64;
const REST: Duration = Duration::from_millis(3);
const REDIAL: Duration = Duration::from_millis(500);
const LOOK_UP_AGAIN: Duration = Duration::from_secs(2);
/// The introducer pings three times in this.
const INTRODUCERS_SILENCE: Duration = Duration::from_secs(45);

/// All of an endpoint but its thread.
pub type Board = Switchboard<Str0m>;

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
    posted: Notify,
    outbox: Mutex<Vec<Vec<u8>>>,
}

impl Station {
    pub fn open(key: SecretKey, meeting: &Meeting) -> io::Result<Station> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let sockets = Sockets::bind(meeting.bind)?;
        let readers = sockets.readers()?;
        let shared = Arc::new(Shared {
            board: Mutex::new(Switchboard::new(sockets, key, meeting)),
            arrived: Condvar::new(),
            bell: Mutex::default(),
            posted: Notify::new(),
            outbox: Mutex::default(),
        });
        for reader in readers {
            runtime.spawn(read(shared.clone(), reader));
        }
        runtime.spawn(keep_time(shared.clone()));
        runtime.spawn(look_for_addresses(shared.clone()));
        runtime.spawn(stay_introduced(shared.clone(), meeting.socket_url()));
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

    fn wait_for_seat(&self, at_most: Duration) {
        let board = lock(&self.shared.board);
        drop(self.shared.arrived.wait_timeout_while(board, at_most, |it| !it.has_datagram(true)));
    }
}

impl Shared {
    /// Makes a change, and sends whatever comes of it.
    fn act(&self, change: impl FnOnce(&mut Board)) {
        let mut board = lock(&self.board);
        change(&mut board);
        let (sockets, connections) = board.connections();
        connections.flat_map(Str0m::poll_transmits).for_each(|it| sockets.send(&it));
        let letters = board.poll_outbox();
        if !letters.is_empty() {
            lock(&self.outbox).extend(letters);
            self.posted.notify_one();
        }
    }
}

impl Board {
    /// Takes what came to the socket at `local`.
    pub fn handle_datagram(&mut self, source: SocketAddr, local: SocketAddr, bytes: &[u8]) {
        let (sockets, mut connections) = self.connections();
        // Anyone can send one, and one task reads for all links. So a parser's panic costs one datagram.
        let _ = catch_unwind(AssertUnwindSafe(|| {
            sockets.unwrap(source, local, bytes, |source, destination, bytes| {
                // A peer that dials again does so from the address of its dead link, so both must see it.
                connections.by_ref().for_each(|it| it.handle_datagram(source, destination, bytes));
            })
        }));
        drop(connections);
        self.tick(clock::now());
    }

    /// Does what is due, and gives when to call again, which is `latest` at the latest.
    pub fn handle_time(&mut self, latest: Instant) -> Instant {
        if self.is_dialling() {
            self.context.renew();
        }
        let (sockets, connections) = self.connections();
        sockets.tick();
        let wakes = connections.filter_map(|it| it.tick(sockets.candidates()));
        let wake = wakes.fold(latest, Instant::min);
        self.tick(clock::now());
        wake
    }
}

async fn read(shared: Arc<Shared>, socket: std::net::UdpSocket) -> io::Result<()> {
    let (local, socket) = (socket.local_addr()?, UdpSocket::from_std(socket)?);
    let (mut buffer, mut failed_reads) = ([0; 2048], 0);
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
        let mut is_for_the_race = false;
        shared.act(|board| {
            board.handle_datagram(source, local, &buffer[..length]);
            is_for_the_race = board.has_datagram(true);
        });
        if is_for_the_race {
            shared.arrived.notify_one();
            lock(&shared.bell).iter().for_each(|ring| ring());
        }
    }
}

async fn keep_time(shared: Arc<Shared>) {
    loop {
        let mut wake = Instant::now() + NAP;
        shared.act(|board| wake = board.handle_time(wake));
        tokio::time::sleep_until(wake.into()).await;
    }
}

/// This machine may get a new address, and the introducer with it.
async fn look_for_addresses(shared: Arc<Shared>) {
    loop {
        sleep(REDIAL).await;
        bind_new(&shared);
    }
}

fn bind_new(shared: &Arc<Shared>) {
    for reader in lock(&shared.board).context.bind_new().unwrap_or_default() {
        tokio::spawn(read(shared.clone(), reader));
    }
}

async fn stay_introduced(shared: Arc<Shared>, url: String) {
    // Deprecated only for lacking post-quantum ciphers. Nothing secret passes here.
    #[allow(deprecated)]
    let _unless_the_game_chose = rustls::crypto::ring::default_provider().install_default();
    loop {
        if let Err(error) = converse(&shared, &url).await {
            tracing::debug!(target: "skidline", %error, "the introducer is not there");
        }
        shared.act(Board::handle_introducer_lost);
        lock(&shared.outbox).clear();
        sleep(REDIAL).await;
    }
}

async fn converse(shared: &Arc<Shared>, url: &str) -> Result<(), Box<dyn std::error::Error>> {
    let longest = Some(LONGEST_MESSAGE);
    let config = WebSocketConfig::default().max_message_size(longest).max_frame_size(longest);
    let dial = connect_async_with_config(url, Some(config), true);
    let (mut socket, _) = timeout(DIAL_TIMEOUT, dial).await??;
    lock(&shared.board).context.introduced_at = Some(socket.get_ref().get_ref().local_addr()?.ip());
    // The last connection may have been lost because this machine has moved to another network.
    bind_new(shared);
    let (mut heard, mut is_first, mut lookups) = (Instant::now(), true, JoinSet::new());
    let mut looks = interval(REDIAL / 2);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            message = socket.next() => {
                heard = Instant::now();
                let Message::Binary(message) = message.ok_or("it hung up")?? else { continue };
                shared.act(|board| {
                    board.handle_message(now(), &message);
                    board.tick(now());
                });
                if std::mem::take(&mut is_first) {
                    for server in lock(&shared.board).servers().unwrap_or_default() {
                        lookups.spawn(find_server(shared.clone(), server.clone()));
                    }
                }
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

/// Looks its name up until that succeeds.
async fn find_server(shared: Arc<Shared>, server: IceServer) {
    let Some(host) = sockets::host_of(&server) else { return };
    loop {
        let found = lookup_host(&host).await.ok().and_then(|mut all| all.find(|it| it.is_ipv4()));
        shared.act(|board| {
            board.ice.note(&server, found.is_none().then_some("no IPv4 address was found for it"));
            found.inspect(|&address| board.context.add_server(address, &server));
        });
        if found.is_some() {
            return;
        }
        sleep(LOOK_UP_AGAIN).await;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
