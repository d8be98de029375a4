//! The courier: it carries the notes of an unranked finish between the simulation and the other players.
//!
//! No rule of the race reads it.

use std::time::Duration;

use crate::base::time::FRAME;
use crate::identity::Identity;
use crate::protocol::note::{Note, NoteKey};
use crate::protocol::packet::{Header, STAMP_US, claimed_sender};
use crate::{PerSeat, Seat, Time, Wake};

/// A game that has had nothing to say for this long has hung, and must not keep its process.
const PATIENCE: Duration = Duration::from_secs(10);
/// The most notes of one seat that are kept for a game while it says nothing.
const MOST_UNREAD: u8 = 32;

#[derive(Default)]
pub struct Courier {
    /// There are some only during an unranked finish.
    keys: Option<Box<PerSeat<Option<[NoteKey; 2]>>>>,
    outgoing: Vec<(Seat, Note)>,
    unread: PerSeat<u8>,
    /// By the caller's clock, as is the time of the last note that went.
    now: Time,
    last_sent: Option<Time>,
}

impl Courier {
    pub fn handle_start(&mut self, identity: &Identity) {
        self.keys = Some(PerSeat::from_fn(|seat| identity.note_keys(seat)).into());
    }

    pub fn handle_end(&mut self) {
        self.keys = None;
    }

    pub fn handle_note(&mut self, to: Seat, note: Note) {
        self.outgoing.extend(self.keys.is_some().then_some((to, note)));
    }

    /// The note in `datagram`, if it is one.
    pub fn handle_datagram(&mut self, datagram: &[u8]) -> Option<(Seat, Note)> {
        let (keys, from) = (self.keys.as_ref()?, claimed_sender(datagram)?);
        let [_, key] = keys[from].as_ref().filter(|_| self.unread[from] < MOST_UNREAD)?;
        let note = key.open(datagram)?;
        self.unread[from] += 1;
        Some((from, note))
    }

    pub fn poll_transmit(
        &mut self,
        identity: &Identity,
        now: Time,
        send: &mut impl FnMut(Seat, &[u8]),
    ) {
        let Some(keys) = &self.keys else { return };
        let (from, life) = (identity.seat(), identity.life().prefix());
        let header = Header { from, life, stamp: (now.0 / STAMP_US) as u32 };
        for (to, note) in self.outgoing.drain(..) {
            keys[to].iter().for_each(|[key, _]| send(to, &key.seal(&header, &note)));
            (self.last_sent, self.unread) = (Some(now), PerSeat::default());
        }
        self.now = now;
        if now - *self.last_sent.get_or_insert(now) > PATIENCE {
            self.handle_end();
        }
    }

    pub fn wake(&self) -> Option<Wake> {
        self.keys.as_ref().map(|_| Wake { at: self.now + FRAME / 2, on_datagram: false })
    }
}
