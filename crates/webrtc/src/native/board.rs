//! All of a native endpoint but its thread: a switchboard for the links that are dialled, and the races with their wires.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use skidline_sync::{PublicKey, SecretKey, Time};
use str0m::net::{Protocol, Transmit};

use super::connection::Str0m;
use super::races::{RaceId, Races};
use super::sockets::Sockets;
use super::{bare, check, clock};
use crate::letter::Body;
use crate::switchboard::{NO_PATH, Switchboard};
use crate::{Datagram, Meeting, NoPath, Path, Trouble};

/// It stands for its switchboard, but where a wire has the answer.
pub struct Board {
    pub(super) switchboard: Switchboard<Str0m>,
    pub(crate) races: Races,
}

impl Deref for Board {
    type Target = Switchboard<Str0m>;
    fn deref(&self) -> &Switchboard<Str0m> {
        &self.switchboard
    }
}

impl DerefMut for Board {
    fn deref_mut(&mut self) -> &mut Switchboard<Str0m> {
        &mut self.switchboard
    }
}

impl Board {
    /// One with no introducer takes its relays at once, since its addresses are all that it is found by.
    pub fn new(mut sockets: Sockets, key: SecretKey, meeting: &Meeting) -> Board {
        sockets.wants_relays |= meeting.is_by_whereabouts();
        Board { switchboard: Switchboard::new(sockets, key, meeting), races: Races::new() }
    }

    /// Takes what came to the socket at `local`.
    pub fn handle_datagram(
        &mut self,
        at: Time,
        source: SocketAddr,
        local: SocketAddr,
        bytes: &[u8],
    ) {
        let ((sockets, mut connections), races) = (self.switchboard.connections(), &mut self.races);
        // Anyone can send one, and one thread reads for all links. So a parser's panic costs one datagram.
        let is_for_a_connection = catch_unwind(AssertUnwindSafe(|| {
            let Some((ends, bytes)) = sockets.unwrap((local, source), bytes) else { return false };
            if bare::is_bare(&bytes) {
                races.handle_bare(at, ends.1, &bytes);
            } else if check::is_check(&bytes) {
                races.handle_check((clock::now(), at), ends, &bytes);
            } else {
                // A peer that dials again does so from the address of its dead link, so both must see it.
                connections.by_ref().for_each(|it| it.handle_datagram(at, ends, &bytes));
                return true;
            }
            false
        }));
        drop(connections);
        if is_for_a_connection.unwrap_or(true) {
            self.tick(clock::now());
        }
    }

    /// Does what is due, and gives when to call again, which is `latest` at the latest.
    pub fn handle_time(&mut self, latest: Instant) -> Instant {
        let (board, now) = (&mut self.switchboard, clock::now());
        let is_urgent = board.is_dialling()
            || board.connections().1.any(|it| it.is_lost())
            || self.races.wires().any(|it| it.1.is_lost(now));
        board.context.wants_relays |= board.expects_links() || self.races.count() > 0;
        let (sockets, connections) = board.connections();
        sockets.renew(is_urgent);
        sockets.tick();
        let wakes = connections.filter_map(|it| it.tick(sockets.candidates()));
        let wake = wakes.fold(latest, Instant::min);
        board.context.report(&mut board.ice);
        board.tick(clock::now());
        self.note_candidates();
        self.exchange_whereabouts(now);
        self.races.tick(now);
        wake
    }

    /// Begins a race, and gives what takes the next bare datagram that has come for it.
    #[cfg(feature = "internals")]
    pub fn add_race(&mut self) -> impl Fn(&mut Board) -> Option<Vec<u8>> + use<> {
        let race = self.races.add().0;
        move |board| Some(board.races.get(race).inbox.pop()?.datagram().into())
    }

    pub(crate) fn note_candidates(&mut self) {
        let sockets = &self.switchboard.context;
        self.races.handle_candidates(sockets.candidates(), sockets.reserves());
    }

    /// Sends what the connections and the wires have.
    pub(super) fn transmit(&mut self) {
        let (sockets, connections) = self.switchboard.connections();
        connections.flat_map(Str0m::poll_transmits).for_each(|it| sockets.send(&it));
        for ((source, destination), bytes) in self.races.poll_transmits() {
            sockets.send(&Transmit {
                proto: Protocol::Udp,
                source,
                destination,
                contents: bytes.into(),
            });
        }
    }

    pub(super) fn send_in(&mut self, now: Time, race: RaceId, to: &PublicKey, datagram: &[u8]) {
        if !self.races.send(now, race, to, datagram) {
            self.send_for_race(now, to, datagram);
        }
    }

    /// That race has accepted a bare datagram from `key`. Only that counts as hearing it, or junk could keep a dead link.
    pub(super) fn handle_accepted(
        &mut self,
        now: Time,
        race: RaceId,
        key: &PublicKey,
        is_deaf: bool,
    ) {
        match self.races.get(race).wires.get_mut(key) {
            Some(wire) => wire.handle_accepted(now, is_deaf),
            None => self.hear(now, key, !is_deaf).for_each(|it| it.handle_accepted(now, is_deaf)),
        }
    }

    /// The next datagram for that race from a data channel.
    pub(super) fn poll_dialled(&mut self, race: RaceId) -> Option<Datagram> {
        self.switchboard
            .poll_datagram_from(true, |key| self.races.newest_to_dial(key) == Some(race))
    }

    pub(super) fn has_any_for(&self, race: RaceId) -> bool {
        self.races.has_bare(race)
            || self.has_datagram_from(true, |key| self.races.newest_to_dial(key) == Some(race))
    }

    pub(super) fn has_any_for_a_race(&self) -> bool {
        self.races.has_any_bare() || self.has_datagram_from(true, |_| true)
    }

    pub(crate) fn is_linked(&self, now: Time, key: &PublicKey) -> bool {
        self.races.wire(key).is_some_and(|it| it.path(now).is_some())
            || self.switchboard.is_linked(now, key)
    }

    pub(crate) fn path(&self, now: Time, key: &PublicKey) -> Option<Path> {
        self.races.wire(key).and_then(|it| it.path(now)).or_else(|| self.link(now, key)?.path())
    }

    pub(crate) fn troubles(&self, now: Time) -> Vec<Trouble> {
        let silent =
            self.races.wires().filter(|(_, it)| it.is_sought(now) && it.silence(now) > NO_PATH);
        let silent = silent.map(|(key, _)| Trouble::NoPath(*key, self.why_no_path(key)));
        self.switchboard.troubles(now).into_iter().chain(silent).collect()
    }

    pub(super) fn why_no_path(&self, key: &PublicKey) -> NoPath {
        let known = self.races.wire(key).and_then(|it| it.why_no_path(&self.races.home));
        known.unwrap_or_else(|| self.switchboard.why_no_path(key))
    }

    /// Two seats that have both moved, or both restarted, know no address of each other's.
    fn exchange_whereabouts(&mut self, now: Time) {
        let Board { switchboard, races } = self;
        for (from, text) in std::mem::take(&mut switchboard.whereabouts) {
            text.parse()
                .into_iter()
                .for_each(|its| races.handle_letter(now, switchboard.room(), &from, its));
        }
        if switchboard.introduction().is_some() {
            for rival in races.poll_sought(now, switchboard.room()) {
                switchboard.post(rival, Body::Whereabouts(races.home.whereabouts.to_string()));
            }
        }
    }
}
