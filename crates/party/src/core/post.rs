//! Datagrams in and out, and which links there are.

use std::time::Duration;

use skidline_sync::{MAX_SEATS, PublicKey, Time};

use super::{Core, Peer};
use crate::link::Link;
use crate::seal::{Envelope, Seal};
use crate::status::{Message, Stage, Status, Step};
use crate::{Contact, MAX_ADDRESS, encode};

/// A member that is silent for so long has gone.
pub const SILENCE: Duration = Duration::from_secs(10);
/// So has one that is silent for this long while it loads. A page can say nothing while its thread is busy.
const LOADERS_SILENCE: Duration = Duration::from_secs(30);
/// With no tick for so long, it is this member that was away.
const PAUSE: Duration = Duration::from_secs(3);
/// How often an idle link says that it is there, between races and in one.
const BEATS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];
/// The members, and as many again who knock or have just gone, and the contacts.
const MOST_LINKS: usize = 3 * MAX_SEATS;
/// The messages of one member that may wait for the game. It is then held back.
const MOST_WAITING: usize = 256;
/// The datagrams that are passed on for others in one tick.
const MOST_PASSED_ON: usize = 256;
/// News waits while so many pieces do, and is then sent as it stands.
const BUSY: usize = 600;

impl Core {
    /// Takes a datagram that came at `at`. If it gives a key, send to that where this datagram came from.
    pub fn receive(&mut self, at: Time, datagram: &[u8]) -> Option<PublicKey> {
        self.open(at, datagram, true)
    }

    /// Whether this machine's own line has had spikes in the last minutes. Its race should then [expect them](skidline_sync::Node::recall_spikes).
    pub fn has_seen_spikes(&self) -> bool {
        let others = self.own.table.keys().filter(|&key| key != self.me);
        self.spikes.are_seen_by_most(&Vec::from_iter(others), self.now)
    }

    /// Says where this machine hears `key`. As the host it tells the others, who may know no better.
    pub fn handle_sighting(&mut self, key: &PublicKey, address: Vec<u8>) {
        if let Some(peer) = self.peers.get_mut(key).filter(|_| address.len() <= MAX_ADDRESS) {
            peer.seen_at = Some(address);
        }
    }

    /// Everyone that it or its race sends to. An address is empty if none is known.
    pub fn contacts(&self) -> Vec<Contact> {
        let mut contacts = self.wanted();
        let linked = self.peers.iter().filter(|(_, it)| it.link.is_up()).map(|it| *it.0);
        for key in linked {
            if contacts.iter().all(|it| it.key != key) {
                contacts.push(Contact { key, address: Vec::new() });
            }
        }
        contacts
    }

    /// For the fuzzer: sends `to` any bytes as a message.
    #[doc(hidden)]
    pub fn send_unchecked(&mut self, to: &PublicKey, message: &[u8]) {
        self.peers.get_mut(to).into_iter().for_each(|it| it.link.send(message));
    }

    /// For the fuzzer: an authentic datagram for `to` with any content.
    #[doc(hidden)]
    pub fn forge(&mut self, to: &PublicKey, content: &[u8]) -> Option<Vec<u8>> {
        Some(self.peers.get_mut(to)?.link.forge(content))
    }

    /// For the fuzzer: the messages that a newcomer would be sent.
    #[doc(hidden)]
    pub fn own_words(&self) -> Vec<Vec<u8>> {
        self.own.news_since(&Status::default()).iter().map(encode).collect()
    }

    fn wanted(&self) -> Vec<Contact> {
        let mut wanted = Vec::from_iter(self.own.table.rows.iter().map(|row| row.1.clone()));
        let is_alone = self.place().is_none() || self.others().next().is_none();
        let invited =
            self.invitation.contacts.iter().filter(|_| is_alone || self.invitation.is_closed);
        let seats = self.starting.seats().map(|key| Contact { key, address: Vec::new() });
        // Two hosts that meet must each hear the other's members, or both may take themselves for the stronger.
        let rival = self.others().find(|(key, its)| self.is_host() && its.host == Some(*key));
        let rivals = rival.into_iter().flat_map(|(_, its)| &its.table.rows).map(|row| &row.1);
        for contact in invited.cloned().chain(seats).chain(rivals.cloned()) {
            if wanted.iter().all(|it| it.key != contact.key) {
                wanted.push(contact);
            }
        }
        wanted.retain(|it| it.key != self.me && self.invitation.admits(&it.key));
        wanted
    }

    fn open(&mut self, at: Time, datagram: &[u8], is_direct: bool) -> Option<PublicKey> {
        let envelope = Envelope::read(&self.invitation.key(), datagram)?;
        let (from, has_room) = (envelope.from, self.peers.len() < MOST_LINKS);
        let heard = match self.peers.get_mut(&from) {
            Some(peer) => peer.link.receive(at, &envelope, is_direct)?,
            None if has_room && self.invitation.admits(&from) => {
                let mut peer = self.meet(&from)?;
                let heard = peer.link.receive(at, &envelope, is_direct)?;
                self.peers.insert(from, peer);
                heard
            }
            None => return None,
        };
        if let Some(peer) = self.peers.get_mut(&from).filter(|_| heard.is_afresh) {
            (peer.status, peer.told, peer.given) = Default::default();
            self.show_departure(&from);
        }
        // A page that loads or races is itself slow to read.
        if let Some(late_by) =
            heard.late_by.filter(|_| matches!(self.own.stage, Stage::Idle | Stage::Ready(_)))
        {
            self.spikes.handle_datagram(from, at, late_by);
        }
        match heard.enclosed.filter(|_| is_direct) {
            Some((to, enclosed)) if to == self.me => _ = self.open(at, &enclosed, false),
            Some((to, enclosed)) if self.outbox.len() < MOST_PASSED_ON => {
                let wrapped = self.peers.get_mut(&to).and_then(|it| it.link.enclose(to, enclosed));
                self.outbox.extend(wrapped.map(|it| (to, it)));
            }
            _ => {}
        }
        heard.is_newest.then_some(from)
    }

    fn meet(&mut self, key: &PublicKey) -> Option<Peer> {
        let seal = Seal::new(self.invitation.key(), &self.key, key)?;
        let (status, told, inbox, given) = Default::default();
        let link = Link::new(seal, self.draw(), self.now);
        Some(Peer { link, status, told, inbox, given, seen_at: None, missed_since: self.now })
    }

    pub(super) fn mind_the_clock(&mut self, now: Time) {
        if now - self.now > PAUSE {
            self.peers.values_mut().for_each(|it| it.link.handle_pause(now));
            self.began = now;
        }
        self.now = self.now.max(now);
    }

    pub(super) fn read_messages(&mut self) {
        for peer in self.peers.values_mut() {
            while peer.inbox.len() < MOST_WAITING
                && let Some(bytes) = peer.link.poll_message()
            {
                let message = postcard::from_bytes(&bytes).ok();
                match message.and_then(|it| peer.status.apply(it)) {
                    Some(Message::Game(bytes)) => peer.inbox.push_back(bytes),
                    Some(Message::Heat(heat)) => self.scoring.handle_heat(*heat),
                    _ => {}
                }
            }
            if peer.link.is_up() && peer.status.version == self.own.version {
                peer.missed_since = self.now;
            }
        }
    }

    /// Forgets the links that are lost, and calls whoever is wanted.
    pub(super) fn mind_the_links(&mut self) {
        let (now, wanted) = (self.now, Vec::from_iter(self.wanted().iter().map(|it| it.key)));
        self.peers.retain(|key, peer| {
            let is_loading = matches!(
                peer.status.stage,
                Stage::Vouched(..) | Stage::In { step: Step::Loading, .. }
            );
            let patience = if is_loading { LOADERS_SILENCE } else { SILENCE };
            !peer.link.is_lost(now, patience) || !peer.link.is_up() && wanted.contains(key)
        });
        for key in wanted {
            if !self.peers.contains_key(&key)
                && let Some(peer) = self.meet(&key)
            {
                self.peers.insert(key, peer);
            }
        }
    }

    pub(super) fn transmit(&mut self, mut send: impl FnMut(&PublicKey, &[u8])) {
        let is_racing = |it: &Status| matches!(it.stage, Stage::In { step: Step::Racing, .. });
        let (now, mut detours) = (self.now, Vec::new());
        for (key, peer) in &mut self.peers {
            if peer.link.is_up() && peer.link.backlog() < BUSY && peer.told != self.own {
                self.own.news_since(&peer.told).iter().for_each(|it| peer.link.send(&encode(it)));
                peer.told.clone_from(&self.own);
            }
            let beat = BEATS[usize::from(is_racing(&self.own) || is_racing(&peer.status))];
            while let Some(datagram) = peer.link.poll_transmit(now, beat) {
                send(key, &datagram);
                detours.extend(peer.link.needs_detour(now).then_some((*key, datagram)));
            }
        }
        for (to, datagram) in detours {
            // Any one of them may not reach it either. The founder is the likeliest to, as most came in by it, but a race has no room for a second copy.
            let turn = usize::from(self.draw::<1>().0[0]);
            let helps = |link: &Link| link.is_up() && !link.needs_detour(now);
            let mut helpers = Vec::from_iter(self.peers.iter_mut().filter(|it| helps(&it.1.link)));
            let turn = turn % helpers.len().max(1);
            for (at, (key, helper)) in helpers.iter_mut().enumerate() {
                if at == turn || **key == self.invitation.founder && !is_racing(&self.own) {
                    helper.link.enclose(to, datagram.clone()).inspect(|it| send(key, it));
                }
            }
        }
        self.outbox.drain(..).for_each(|(to, datagram)| send(&to, &datagram));
    }
}
