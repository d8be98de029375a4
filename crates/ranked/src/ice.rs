//! A league that has relays of its own races over ICE, through those that each call names.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use skidline_league_client::{Call, Relay};
use skidline_net::{unless_stuck, write_durably};
use skidline_sync::{PublicKey, SecretKey};
use skidline_webrtc::{Doorsteps, Endpoint, IceServer, Meeting};

/// In a race's folder: how a restart finds its rivals while the introducer is down.
const DOORSTEPS: &str = "doorsteps.json";
/// How often they are looked at, and how long the disk may take to give them.
const MOMENT: Duration = Duration::from_millis(500);

/// A race's doorsteps are saved, and its links looked at, until this is dropped.
pub struct Saving {
    _alive: mpsc::Sender<()>,
    relayed: Arc<AtomicU32>,
}

impl Saving {
    /// The most links that have gone through a TURN relay at once.
    pub fn relayed(&self) -> u32 {
        self.relayed.load(Relaxed)
    }
}

/// One who queues for ICE gives no address, and meets only its like. What a rival has written decides nothing.
pub fn is_over_ice(call: &Call, me: &PublicKey) -> bool {
    let own = call.roster.seat_of(me).and_then(|seat| call.entrants.get(seat.index()));
    own.is_some_and(|it| it.address.is_empty())
}

/// All of it is the league's choice, and none a rival's. So one who hides can trust it.
pub fn open(
    key: &SecretKey,
    at_the_league: Meeting,
    call: &Call,
    folder: &Path,
) -> io::Result<(Endpoint, Saving)> {
    let path = folder.join(DOORSTEPS);
    let saved = unless_stuck(MOMENT, || Ok(serde_json::from_slice(&std::fs::read(path)?)?));
    let server = |Relay { url, username, password }| IceServer { url, username, password };
    let meeting = Meeting {
        doorsteps: saved.unwrap_or_default(),
        introducer: call.introducer.clone().unwrap_or(at_the_league.introducer),
        room: call.roster.race().into(),
        ice_servers: call.relays.iter().cloned().map(server).collect(),
        ..at_the_league
    };
    let endpoint = Endpoint::open(key.clone(), &meeting)?;
    let keys = call.roster.seats().iter().filter_map(|it| call.roster.key(it)).collect();
    Ok((endpoint.clone(), keep_saving(endpoint, keys, folder.join(DOORSTEPS))))
}

fn keep_saving(endpoint: Endpoint, keys: Vec<PublicKey>, path: PathBuf) -> Saving {
    let (alive, dropped) = mpsc::channel();
    let relayed = Arc::<AtomicU32>::default();
    let saving = Saving { _alive: alive, relayed: relayed.clone() };
    std::thread::spawn(move || {
        let mut saved = Doorsteps::new();
        while dropped.recv_timeout(MOMENT) == Err(RecvTimeoutError::Timeout) {
            let paths = keys.iter().filter_map(|it| endpoint.path(it));
            let by_relay = paths.filter(|&it| it == skidline_webrtc::Path::Relayed);
            relayed.fetch_max(by_relay.count() as u32, Relaxed);
            let known = endpoint.doorsteps();
            if known != saved
                && serde_json::to_vec(&known).is_ok_and(|it| write_durably(&path, &it).is_ok())
            {
                saved = known;
            }
        }
    });
    saving
}
