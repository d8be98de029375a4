//! One player's end of all its links.

use std::io;

use skidline_sync::{PublicKey, Roster, Seats, SecretKey};

use crate::letter::Body;
use crate::platform::Station;
use crate::switchboard::Role;
use crate::{Datagram, IceServer, Mail, Meeting, Trouble, UnusableServer, now};

/// Links to other keys, and letters to them through the introducer. Nothing here blocks.
///
/// A clone is the same endpoint. Its links close when the last is dropped.
#[derive(Clone)]
pub struct Endpoint(pub(crate) Station);

impl Endpoint {
    /// Begins to look for the introducer, and looks again whenever it is lost.
    ///
    /// It fails if the machine has no network or the browser no WebRTC, or on a server that fails its [check](IceServer::check).
    pub fn open(key: SecretKey, meeting: &Meeting) -> io::Result<Endpoint> {
        IceServer::check_all(&meeting.ice_servers)?;
        Station::open(key, meeting).map(Endpoint)
    }

    /// Does what its own timer does, which in a long-hidden tab fires once a minute. Call it each second, at a worker's message.
    #[cfg(target_arch = "wasm32")]
    pub fn wake(&self) {
        self.0.wake();
    }

    /// Replaces [`Meeting::ice_servers`], as with logins that expire later. It fails, and changes nothing, on one that fails its check.
    ///
    /// A native end keeps the addresses that it holds. One at a relay that is no longer named goes back once no link has used it for a minute.
    pub fn set_ice_servers(&self, servers: Vec<IceServer>) -> io::Result<()> {
        IceServer::check_all(&servers)?;
        self.0.act(|board| board.set_own_servers(servers));
        #[cfg(not(target_arch = "wasm32"))]
        self.0.look_up_servers();
        Ok(())
    }

    /// This end's key.
    pub fn key(&self) -> PublicKey {
        self.0.peek(|board| board.key())
    }

    /// Whether the introducer is there. Without it no mail goes, and no link is dialled.
    pub fn is_introduced(&self) -> bool {
        self.0.peek(|board| board.servers().is_some())
    }

    /// The STUN and TURN servers that this end does without, to tell its player. They are known once it is introduced.
    pub fn unusable_servers(&self) -> Vec<UnusableServer> {
        self.0.peek(|board| board.ice.unusable.clone())
    }

    /// All that is wrong just now, to tell its player: those servers, a relay that throttles, and each key that it has no path to.
    pub fn troubles(&self) -> Vec<Trouble> {
        self.0.peek(|board| board.troubles(now()))
    }

    /// The way to `key`, while it [is linked](Self::is_linked).
    #[cfg(not(target_arch = "wasm32"))]
    pub fn path(&self, key: &PublicKey) -> Option<crate::Path> {
        self.0.peek(|board| board.path(now(), key))
    }

    /// While the introducer is there, a number that changes whenever it is lost, however briefly. Mail may be lost with it.
    pub fn introduction(&self) -> Option<u64> {
        self.0.peek(|board| board.introduction())
    }

    /// Sends a signed letter of up to 16 kB through the introducer, as for a lobby. It is lost if `to` is not there.
    pub fn post(&self, to: PublicKey, bytes: Vec<u8>) {
        self.0.act(|board| board.post(to, Body::Mail(bytes)));
    }

    /// The next thing that has come through the introducer.
    pub fn mail(&self) -> Option<Mail> {
        self.0.peek(|board| board.poll_mail())
    }

    /// Keeps a link to `key`, dialling as often as it takes. The other end must want it too, or admit strangers.
    ///
    /// The link outlasts any race that uses it.
    pub fn connect(&self, key: PublicKey) {
        self.0.act(|board| board.connect(now(), key, Role::Wanted));
    }

    /// Closes the link to `key`, unless a race is using it.
    pub fn disconnect(&self, key: &PublicKey) {
        self.0.act(|board| board.disconnect(key, Role::Wanted));
    }

    /// Dials `key` no more, unless a race is using it. Its link stays open until it breaks, or is [disconnected](Self::disconnect).
    pub fn release(&self, key: &PublicKey) {
        self.0.peek(|board| board.release(key));
    }

    /// Lets so many keys that nobody asked for have a link at a time. At first none may.
    pub fn admit_strangers(&self, most: usize) {
        self.0.peek(|board| board.admit_strangers(most));
    }

    /// Between races, makes sure each second that the introducer is still there, even while every link works. A lobby needs that.
    pub fn await_newcomers(&self, awaits: bool) {
        self.0.peek(|board| board.awaits_newcomers = awaits);
    }

    /// Whether there is a link to `key`, on which it has lately been heard.
    pub fn is_linked(&self, key: &PublicKey) -> bool {
        self.0.peek(|board| board.is_linked(now(), key))
    }

    /// Sends up to [`MAX_DATAGRAM`](skidline_sync::MAX_DATAGRAM) bytes, once, on the encrypted data channel. With no link they are lost.
    pub fn send(&self, to: &PublicKey, datagram: &[u8]) {
        self.0.act(|board| board.send(now(), to, datagram));
    }

    /// The next datagram that a peer has [sent](Self::send). A race's own never come here.
    pub fn receive(&self) -> Option<Datagram> {
        self.0.peek(|board| board.poll_datagram(false))
    }
}

/// The links of one race, which are closed when it is dropped unless the game wants them too.
pub(crate) struct Claim {
    pub endpoint: Endpoint,
    pub roster: Roster,
    seats: Seats,
}

impl Claim {
    pub fn new(endpoint: &Endpoint, roster: &Roster, seats: Seats) -> Claim {
        for key in seats.iter().filter_map(|seat| roster.key(seat)) {
            endpoint.0.act(|board| board.connect(now(), key, Role::Seat));
        }
        Claim { endpoint: endpoint.clone(), roster: roster.clone(), seats }
    }

    #[cfg(target_arch = "wasm32")]
    pub fn send(&self, to: skidline_sync::Seat, datagram: &[u8]) {
        if let Some(key) = self.roster.key(to) {
            self.endpoint.0.act(|board| board.send_for_race(now(), &key, datagram));
        }
    }

    #[cfg(target_arch = "wasm32")]
    pub fn receive(&self) -> Option<Datagram> {
        self.endpoint.0.peek(|board| board.poll_datagram(true))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        for key in self.seats.iter().filter_map(|seat| self.roster.key(seat)) {
            self.endpoint.0.act(|board| board.disconnect(&key, Role::Seat));
        }
    }
}
