//! The server that passes letters between the peers of a room, and serves a page.

mod door;
mod pigeonhole;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use axum::Router;
use axum::body::Bytes;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{ConnectInfo, Path, State};
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, HeaderValue};
use axum::http::{Extensions, HeaderMap, StatusCode};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use skidline_sync::PublicKey;
use tokio::time::{interval, interval_at, sleep, timeout};
use tower_http::services::ServeDir;

use crate::letter::{Down, LONGEST_MESSAGE, Up, encode, hello_bytes, signed};
use crate::{IceServer, random};
use door::{Caller, Door};
use pigeonhole::Pigeonhole;

/// How often a peer is pinged, and how long it has to say hello or take a message.
const PATIENCE: Duration = Duration::from_secs(15);
/// With so many seated it opens no new room. The door takes more, so that a room can fill, and a newcomer be told.
const MOST_SEATED: usize = 9_000;
const LONGEST_ROOM: usize = 100;
/// A peer's letters are read, and those for it sent, at this pace. So no crowd can keep a page busy with them.
const PACE: Duration = Duration::from_millis(1);
/// How long a login for a relay is good. A peer that stays gets the next at half time.
const LOGIN: Duration = Duration::from_secs(3600);

/// Introduces peers to one another. It keeps nothing, and holds no key.
///
/// It seats 9,000, and then tells whoever wants a new room that it is full. Any number may run side by side, if each room has one.
///
/// It speaks plain HTTP. To serve the internet, put it behind a proxy that adds TLS and passes WebSockets.
/// It takes 256 connections from one address, but any number from its own machine: a proxy there must have the limit.
#[derive(Clone, Debug, Default)]
pub struct Introducer {
    /// A folder to serve, such as a game's page. A file with a `.gz` beside it is sent compressed.
    pub page: Option<PathBuf>,
    /// The servers that every peer is told of. Anyone who can reach the introducer learns any fixed password.
    ///
    /// They let WebRTC through home routers; how many more players that connects was not measured. There are none by
    /// default, so that no third party is contacted unasked. Give some for races across the internet. See
    /// `journal/webrtc.md`, and `docs/browser.md` for which.
    pub ice_servers: Vec<IceServer>,
    /// The secret of the TURN servers among those that have no login. Each peer gets [one that expires](IceServer::expiring) in an hour.
    ///
    /// All callers from one address share one quota at a relay. A proxy must call from a private address, and add `X-Forwarded-For` for that.
    pub relay_secret: Option<String>,
    /// Stop once nobody has been in any room for this long.
    ///
    /// It lets a server outlive a crash of the host that started it, and yet not stay for ever; there is no gain to
    /// measure. It is off since a standing server must wait for visitors. Set it for one that serves a single lobby.
    /// See "The introducer" in `journal/webrtc.md`.
    pub until_idle: Option<Duration>,
}

struct Hall {
    settings: Introducer,
    rooms: Mutex<HashMap<String, Room>>,
    seated: AtomicUsize,
}

type Room = HashMap<PublicKey, (IpAddr, Arc<Pigeonhole>)>;

impl Introducer {
    /// The header in which the answer to a `HEAD` of any room says how many more it seats.
    pub const FREE_SEATS: &str = "skidline-free-seats";

    /// Serves on this thread, for ever or [until it is idle](Introducer::until_idle).
    ///
    /// It fails at once on a server that fails its [check](IceServer::check).
    pub fn serve(self, listener: TcpListener) -> io::Result<()> {
        let (hall, mut routes) = Hall::open(self.clone())?;
        if let Some(folder) = self.page {
            let files = ServeDir::new(folder).precompressed_gzip();
            routes = routes.fallback_service(files).layer(map_response(revalidate));
        }
        listener.set_nonblocking(true)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let door = Door::new(tokio::net::TcpListener::from_std(listener)?);
            let routes = routes.into_make_service_with_connect_info::<Caller>();
            tokio::select! {
                served = axum::serve(door, routes).into_future() => served,
                () = hall.idle(self.until_idle.unwrap_or(Duration::MAX)) => Ok(()),
            }
        })
    }

    /// Only the rooms, at `/meet/{room}`, for an `axum` server of your own, which must then limit connections itself.
    ///
    /// Put each caller's [`IpAddr`] in its request's extensions, so that strangers' letters are shared out by address.
    pub fn routes(self) -> io::Result<Router> {
        Ok(Hall::open(self)?.1)
    }
}

/// Or a browser might mix one build's script with another's wasm.
async fn revalidate(mut response: Response) -> Response {
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response
}

/// By this a page of any origin tells the introducer from a front that answers in its place.
async fn sign_of_life(State(hall): State<Arc<Hall>>) -> impl IntoResponse {
    let free = [(Introducer::FREE_SEATS, MOST_SEATED.saturating_sub(hall.seated.load(Relaxed)))];
    (StatusCode::NO_CONTENT, [(ACCESS_CONTROL_ALLOW_ORIGIN, "*")], free)
}

async fn upgrade(
    State(hall): State<Arc<Hall>>,
    Path(room): Path<String>,
    about: Extensions,
    headers: HeaderMap,
    request: WebSocketUpgrade,
) -> Response {
    let caller = about.get::<ConnectInfo<Caller>>().map(|it| it.0.clone());
    let address = caller.as_ref().map(|it| it.address).or(about.get().copied());
    let address = address.unwrap_or(IpAddr::from([0; 4]));
    let user = user_at(address, &headers);
    let request = request.max_message_size(LONGEST_MESSAGE).max_frame_size(LONGEST_MESSAGE);
    request.read_buffer_size(4096).on_upgrade(async move |mut socket| {
        let Ok(Some(key)) = timeout(PATIENCE, hall.greet(&mut socket, &room, &user)).await else {
            return;
        };
        caller.inspect(Caller::enter_room);
        let pigeonhole = Arc::new(Pigeonhole::new());
        // The newest socket of a key gets its letters: the player may have reloaded. The one before
        // is not hung up on, or it would dial again, and take the place back.
        hall.rooms().entry(room.clone()).or_default().insert(key, (address, pigeonhole.clone()));
        hall.seated.fetch_add(1, Relaxed);
        hall.attend(socket, &room, key, &user, &pigeonhole).await;
        hall.seated.fetch_sub(1, Relaxed);
        hall.see_out(&room, key, &pigeonhole);
    })
}

/// A caller's name at the relays, whose quotas go by it. It stands for the caller's network, since keys and calls cost nothing.
///
/// Behind a proxy that does not say who is calling it is random, or all players would share one quota.
fn user_at(address: IpAddr, headers: &HeaderMap) -> String {
    let forwarded = || {
        let line = headers.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
        line.rsplit(',').next()?.trim().parse().ok()
    };
    let is_near = match address {
        IpAddr::V4(it) => it.is_private(),
        IpAddr::V6(it) => it.is_unique_local(),
    };
    let is_a_proxy = is_near || address.is_loopback() || address.is_unspecified();
    let caller = if is_a_proxy { forwarded() } else { Some(address) };
    match caller.map(|it| it.to_canonical()) {
        Some(IpAddr::V4(it)) => it.to_string(),
        // A home is commonly given a /56.
        Some(IpAddr::V6(it)) => format!("{:014x}", it.to_bits() >> 72),
        None => random::<8>().to_string(),
    }
}

impl Hall {
    fn open(settings: Introducer) -> io::Result<(Arc<Hall>, Router)> {
        let hall = Arc::new(Hall { settings, rooms: Mutex::default(), seated: 0.into() });
        IceServer::check_all(&hall.servers("anyone"))?;
        let routes = Router::new().route("/meet/{room}", get(upgrade).head(sign_of_life));
        Ok((hall.clone(), routes.with_state(hall)))
    }

    fn servers(&self, user: &str) -> Vec<IceServer> {
        let expires = UNIX_EPOCH.elapsed().unwrap_or_default() + LOGIN;
        let admit = |it: &IceServer| match &self.settings.relay_secret {
            Some(secret) if it.username.is_empty() => {
                IceServer::expiring(&it.url, secret, user, expires.as_secs())
            }
            _ => it.clone(),
        };
        self.settings.ice_servers.iter().map(admit).collect()
    }

    async fn greet(&self, socket: &mut WebSocket, room: &str, user: &str) -> Option<PublicKey> {
        if room.len() > LONGEST_ROOM {
            return None;
        }
        if self.seated.load(Relaxed) >= MOST_SEATED && !self.rooms().contains_key(room) {
            socket.send(Message::binary(encode(&Down::Full))).await.ok()?;
            return None;
        }
        let nonce = random();
        let challenge = Down::Challenge { nonce, ice_servers: self.servers(user) };
        socket.send(Message::binary(encode(&challenge))).await.ok()?;
        let hello = postcard::from_bytes(&socket.recv().await?.ok()?.into_data()).ok()?;
        let Up::Hello { key, signature } = hello else { return None };
        signed(&key, &hello_bytes(room, &nonce), &signature).then_some(key)
    }

    async fn attend(
        &self,
        mut socket: WebSocket,
        room: &str,
        key: PublicKey,
        user: &str,
        pigeonhole: &Pigeonhole,
    ) -> Option<()> {
        let (mut pings, mut heard) = (interval(PATIENCE), Instant::now());
        let mut logins = interval_at((heard + LOGIN / 2).into(), LOGIN / 2);
        while heard.elapsed() < 3 * PATIENCE {
            let message = tokio::select! {
                letter = pigeonhole.take() => Some(Message::Binary(letter)),
                _ = pings.tick() => Some(Message::Ping(Bytes::new())),
                _ = logins.tick() => Some(Message::binary(encode(&Down::Servers(self.servers(user))))),
                message = socket.recv() => {
                    heard = Instant::now();
                    self.forward(room, key, pigeonhole, &message?.ok()?.into_data());
                    None
                }
            };
            if let Some(message) = message {
                timeout(PATIENCE, socket.send(message)).await.ok()?.ok()?;
            }
            sleep(PACE).await;
        }
        None
    }

    fn forward(&self, room: &str, from: PublicKey, own: &Pigeonhole, message: &[u8]) {
        let Ok(Up::Letter(letter)) = postcard::from_bytes(message) else { return };
        if letter.is_for_a_link() {
            own.expect(letter.to);
        }
        if letter.from == from
            && let Some(room) = self.rooms().get(room)
            && let Some(((address, _), (_, pigeonhole))) = room.get(&from).zip(room.get(&letter.to))
        {
            // A letter to itself asks whether this socket still works. An older one of its key must hear so too.
            let pigeonhole = if letter.to == from { own } else { pigeonhole };
            pigeonhole.put(from, *address, encode(&Down::Letter(letter)).into());
        }
    }

    fn see_out(&self, name: &str, key: PublicKey, own: &Arc<Pigeonhole>) {
        let mut rooms = self.rooms();
        let Some(room) = rooms.get_mut(name) else { return };
        if let Some(&(address, _)) = room.get(&key).filter(|(_, newest)| Arc::ptr_eq(newest, own)) {
            room.remove(&key);
            let gone = Bytes::from(encode(&Down::Gone(key)));
            room.values().for_each(|(_, pigeonhole)| pigeonhole.put(key, address, gone.clone()));
        }
        if room.is_empty() {
            rooms.remove(name);
        }
    }

    async fn idle(&self, long: Duration) {
        let mut since = Instant::now();
        while since.elapsed() < long {
            sleep(Duration::from_secs(1)).await;
            if !self.rooms().is_empty() {
                since = Instant::now();
            }
        }
    }

    fn rooms(&self) -> MutexGuard<'_, HashMap<String, Room>> {
        self.rooms.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests;
