//! The server that passes letters between the peers of a room, and serves a page.

mod door;
mod pigeonhole;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Bytes;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{ConnectInfo, Path, State};
use axum::http::StatusCode;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, HeaderValue};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use skidline_sync::PublicKey;
use tokio::time::{interval, sleep, timeout};
use tower_http::services::ServeDir;

use crate::letter::{Down, LONGEST_MESSAGE, Up, encode, hello_bytes, signed};
use crate::{IceServer, random};
use door::{Caller, Door};
use pigeonhole::Pigeonhole;

/// How often a peer is pinged, and how long it has to say hello or take a message.
const PATIENCE: Duration = Duration::from_secs(15);
const LONGEST_ROOM: usize = 100;
/// A peer's letters are read, and those for it sent, at this pace. So no crowd can keep a page busy with them.
const PACE: Duration = Duration::from_millis(1);

/// Introduces peers to one another. It keeps nothing, and holds no key.
///
/// It speaks plain HTTP. To serve the internet, put it behind a proxy that adds TLS and passes WebSockets.
/// It takes 256 connections from one address, but any number from its own machine: a proxy there must have the limit.
#[derive(Clone, Debug, Default)]
pub struct Introducer {
    /// A folder to serve, such as a game's page. A file with a `.gz` beside it is sent compressed.
    pub page: Option<PathBuf>,
    /// The servers that every peer is told of. Anyone who can reach the introducer learns their passwords.
    ///
    /// They let WebRTC through home routers; how many more players that connects was not measured. There are none by
    /// default, so that no third party is contacted unasked. Give some for races across the internet. See
    /// `journal/webrtc.md`, and `docs/browser.md` for which.
    pub ice_servers: Vec<IceServer>,
    /// Stop once nobody has been in any room for this long.
    ///
    /// It lets a server outlive a crash of the host that started it, and yet not stay for ever; there is no gain to
    /// measure. It is off since a standing server must wait for visitors. Set it for one that serves a single lobby.
    /// See "The introducer" in `journal/webrtc.md`.
    pub until_idle: Option<Duration>,
}

struct Hall {
    ice_servers: Vec<IceServer>,
    rooms: Mutex<HashMap<String, Room>>,
}

type Room = HashMap<PublicKey, (IpAddr, Arc<Pigeonhole>)>;

impl Introducer {
    /// Serves on this thread, for ever or [until it is idle](Introducer::until_idle).
    ///
    /// It fails at once on a server that fails its [check](IceServer::check).
    pub fn serve(self, listener: TcpListener) -> io::Result<()> {
        IceServer::check_all(&self.ice_servers)?;
        let hall = Arc::new(Hall { ice_servers: self.ice_servers, rooms: Mutex::default() });
        let mut routes = Router::new()
            .route("/meet/{room}", get(upgrade).head(sign_of_life))
            .with_state(hall.clone());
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
}

/// Or a browser might mix one build's script with another's wasm.
async fn revalidate(mut response: Response) -> Response {
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response
}

/// By this a page of any origin tells the introducer from a front that answers in its place.
async fn sign_of_life() -> impl IntoResponse {
    (StatusCode::NO_CONTENT, [(ACCESS_CONTROL_ALLOW_ORIGIN, "*")])
}

async fn upgrade(
    State(hall): State<Arc<Hall>>,
    Path(room): Path<String>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: WebSocketUpgrade,
) -> Response {
    let request = request.max_message_size(LONGEST_MESSAGE).max_frame_size(LONGEST_MESSAGE);
    request.read_buffer_size(4096).on_upgrade(async move |mut socket| {
        let Ok(Some(key)) = timeout(PATIENCE, hall.greet(&mut socket, &room)).await else { return };
        caller.enter_room();
        let pigeonhole = Arc::new(Pigeonhole::new());
        // The newest socket of a key gets its letters: the player may have reloaded. The one before
        // is not hung up on, or it would dial again, and take the place back.
        hall.rooms()
            .entry(room.clone())
            .or_default()
            .insert(key, (caller.address, pigeonhole.clone()));
        hall.attend(socket, &room, key, &pigeonhole).await;
        hall.see_out(&room, key, &pigeonhole);
    })
}

impl Hall {
    async fn greet(&self, socket: &mut WebSocket, room: &str) -> Option<PublicKey> {
        if room.len() > LONGEST_ROOM {
            return None;
        }
        let nonce = random();
        let challenge = Down::Challenge { nonce, ice_servers: self.ice_servers.clone() };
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
        pigeonhole: &Pigeonhole,
    ) -> Option<()> {
        let (mut pings, mut heard) = (interval(PATIENCE), Instant::now());
        while heard.elapsed() < 3 * PATIENCE {
            let message = tokio::select! {
                letter = pigeonhole.take() => Some(Message::Binary(letter)),
                _ = pings.tick() => Some(Message::Ping(Bytes::new())),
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
