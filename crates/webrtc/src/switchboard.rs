//! Who is linked with whom, and the letters that link them. It is the same on both targets, and has no I/O.
//!
//! Either end may dial. If both do at once, the lower key's offer wins. A new connection replaces a
//! peer's link only once it is open, so no letter, old or new, can cut a link that works.

mod sdp;
mod stopgap;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use skidline_sync::{Bytes, MAX_DATAGRAM, MAX_SEATS, PublicKey, SecretKey, Time};

use crate::allowance::Allowance;
use crate::letter::{Body, Description, Down, Letter, Up, encode, hello_bytes};
use crate::servers::{FOR_THE_PLAYER, Servers};
use crate::{IceServer, Meeting, NoPath, Trouble, random};
use stopgap::Stopgap;

/// How long a call to the introducer may take. A fresh one is quicker than TCP's ever longer waits.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long before an introducer that is full is called again.
pub const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);
/// How often an offer or an answer is repeated.
const REPEAT: Duration = Duration::from_secs(1);
/// How long a connection may take to open once both ends know of it.
const OPENING: Duration = Duration::from_secs(5);
/// A link with nothing to carry says so this often, so that silence means a dead path or a dead peer.
const KEEP_ALIVE: Duration = Duration::from_millis(400);
/// After this much silence a link is dialled anew, and kept meanwhile.
const SILENCE: Duration = Duration::from_secs(2);
/// After this much the player is told, as after `skidline-net`'s `PATH_PATIENCE`.
pub const NO_PATH: Duration = Duration::from_secs(7);
/// After this much, a stranger's place is free again.
const STRANGERS_SILENCE: Duration = Duration::from_secs(10);
/// Datagrams for each peer apart, so that a flood loses only its own. Also letters, of all peers together.
const MOST_WAITING: usize = 256;
const MOST_CANDIDATES: usize = 32;
/// Each letter that is read costs a signature check. Every peer has this for itself, and all other keys share one.
const LETTERS: Allowance = Allowance::new(100, Duration::from_millis(20));
/// A connection is dear, and a page may have only a few hundred before they are collected. A peer can ask for
/// one by an offer, or by breaking the last. It has this for each way.
const CONNECTIONS: Allowance = Allowance::new(4, Duration::from_secs(2));
/// The first byte of a message on a data channel, which says whose it is.
const FOR_THE_GAME: u8 = 0;
const FOR_THE_RACE: u8 = 1;
#[cfg(target_arch = "wasm32")]
pub const LONGEST_ON_A_CHANNEL: usize = 1 + MAX_DATAGRAM;

/// A datagram as it came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// The key at the other end of the link, which is proved.
    pub from: PublicKey,
    /// Its content.
    pub bytes: Vec<u8>,
    /// When it came, by [`now`](crate::now).
    pub at: Time,
}

/// What has come through the introducer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mail {
    /// This key signed these bytes, for this reader and room. The introducer may have read, held or repeated them.
    Letter(PublicKey, Vec<u8>),
    /// The introducer says that this key has left the room. Nothing proves it.
    Gone(PublicKey),
}

/// One peer connection with one data channel: `str0m`'s, or the browser's.
pub trait Connection: Sized {
    /// What all the connections of an endpoint are made from.
    type Context;

    /// Why no connection of this kind can use a server that is well formed.
    fn objection(_: &IceServer) -> Option<&'static str> {
        None
    }
    /// Makes an offer, or else the answer to this one.
    fn new(context: &Self::Context, servers: &[IceServer], offer: Option<&str>) -> Option<Self>;
    fn handle_answer(&mut self, sdp: &str);
    fn handle_candidate(&mut self, candidate: &str);
    /// This end's description, with its candidates so far, once it has one.
    fn sdp(&self) -> Option<String>;
    fn is_open(&self) -> bool;
    /// Sends a datagram, or with `None` a keep-alive.
    fn send(&mut self, datagram: Option<&[u8]>);
    /// Sends a datagram that a session has encrypted beside the channel, if both ends can do that.
    fn send_bare(&mut self, _now: Time, _datagram: &[u8]) -> bool {
        false
    }
    fn poll_message(&mut self) -> Option<(Time, Option<Vec<u8>>)>;
}

pub struct Switchboard<C: Connection> {
    pub context: C::Context,
    key: SecretKey,
    room: String,
    own_servers: Vec<IceServer>,
    introducers_servers: Vec<IceServer>,
    /// Whether a relay of its own rules out the introducer's servers.
    is_choosy: bool,
    /// Those and the introducer's.
    pub(crate) ice: Servers,
    is_introduced: bool,
    /// It said so when it last spoke.
    pub(crate) is_introducer_full: bool,
    /// How often it has been lost.
    losses: u64,
    /// When the introducer last spoke, and when it was asked to since.
    introducer: (Time, Option<Time>),
    peers: BTreeMap<PublicKey, Peer<C>>,
    most_strangers: usize,
    pub(crate) awaits_newcomers: bool,
    outsiders_letters: Allowance,
    /// The key that [`poll_datagram`](Self::poll_datagram) last took from, for each kind of reader.
    turns: [Option<PublicKey>; 2],
    outbox: Vec<Vec<u8>>,
    mail: VecDeque<Mail>,
    /// What each key has last written of its own, for a native end to take.
    pub(crate) whereabouts: BTreeMap<PublicKey, String>,
}

/// Why a key has a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// It dialled, and there was room. Or it is no longer wanted.
    Stranger,
    /// The game asked for it.
    Wanted,
    /// It is in the race, which takes its datagrams.
    Seat,
}

struct Peer<C> {
    /// Whether the game has asked for it, and how many races have. The last may still be closing when the next begins.
    is_wanted: bool,
    races: usize,
    /// Its link is kept however silent it is, since there may be no introducer to make another.
    was_released: bool,
    link: Option<Attempt<C>>,
    attempt: Option<Attempt<C>>,
    /// Why the last attempt that it answered came to nothing, and when.
    failure: Option<(NoPath, Time)>,
    /// For the game, and for the race.
    inboxes: [VecDeque<(Time, Vec<u8>)>; 2],
    heard: Time,
    sent: Time,
    letters: Allowance,
    answers: Allowance,
    offers: Allowance,
    stopgap: Stopgap,
}

/// A connection, which is a link once it has opened.
struct Attempt<C> {
    id: Bytes<8>,
    connection: C,
    is_offer: bool,
    /// When both ends' descriptions were known here.
    agreed: Option<Time>,
    /// The other end's.
    candidates: BTreeSet<String>,
    /// What was last said of this end, and when.
    told: Option<(String, Time)>,
}

impl<C: Connection> Switchboard<C> {
    pub fn new(context: C::Context, key: SecretKey, meeting: &Meeting) -> Self {
        let mut board = Switchboard {
            context,
            key,
            room: meeting.room.clone(),
            own_servers: meeting.ice_servers.clone(),
            introducers_servers: Vec::new(),
            is_choosy: meeting.hide_address || meeting.is_by_whereabouts(),
            ice: Servers::default(),
            is_introduced: false,
            is_introducer_full: false,
            losses: 0,
            introducer: Default::default(),
            peers: BTreeMap::new(),
            most_strangers: 0,
            awaits_newcomers: false,
            outsiders_letters: LETTERS,
            turns: [None; 2],
            outbox: Vec::new(),
            mail: VecDeque::new(),
            whereabouts: BTreeMap::new(),
        };
        board.take_servers(&[]);
        board
    }

    pub fn key(&self) -> PublicKey {
        self.key.public()
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn secret_key(&self) -> &SecretKey {
        &self.key
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn room(&self) -> &str {
        &self.room
    }

    /// Call it only while the introducer is lost. The links stay.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn enter(&mut self, room: &str) {
        self.room = room.into();
        self.whereabouts.clear();
    }

    /// The STUN and TURN servers that it can use, while the introducer is there.
    pub fn servers(&self) -> Option<&[IceServer]> {
        self.is_introduced.then_some(&self.ice.usable)
    }

    pub fn introduction(&self) -> Option<u64> {
        self.is_introduced.then_some(self.losses)
    }

    pub fn connect(&mut self, now: Time, key: PublicKey, role: Role) {
        if key != self.key() {
            let peer = self.peers.entry(key).or_insert_with(|| Peer::new(now));
            peer.is_wanted |= role == Role::Wanted;
            peer.races += usize::from(role == Role::Seat);
        }
    }

    /// Takes back a [`connect`](Self::connect), and closes the link if no other reason for it is left.
    pub fn disconnect(&mut self, key: &PublicKey, role: Role) {
        let Some(peer) = self.peers.get_mut(key) else { return };
        peer.is_wanted &= role != Role::Wanted;
        peer.races = peer.races.saturating_sub(usize::from(role == Role::Seat));
        match peer.role() {
            Role::Stranger => drop(self.peers.remove(key)),
            Role::Wanted => peer.inboxes[usize::from(FOR_THE_RACE)].clear(),
            Role::Seat => {}
        }
    }

    pub fn release(&mut self, key: &PublicKey) {
        if let Some(peer) = self.peers.get_mut(key).filter(|it| it.is_wanted) {
            (peer.is_wanted, peer.was_released) = (false, true);
            peer.attempt.take_if(|_| peer.races == 0);
        }
    }

    pub fn admit_strangers(&mut self, most: usize) {
        self.most_strangers = most;
    }

    pub fn is_linked(&self, now: Time, key: &PublicKey) -> bool {
        self.peers.get(key).is_some_and(|peer| peer.is_linked(now))
    }

    pub fn send(&mut self, now: Time, to: &PublicKey, datagram: &[u8]) {
        if let Some(peer) = self.peers.get_mut(to) {
            peer.send(now, Some(&[&[FOR_THE_GAME], datagram].concat()));
        }
    }

    /// Only for what a session has encrypted.
    pub fn send_for_race(&mut self, now: Time, to: &PublicKey, datagram: &[u8]) {
        let Some(peer) = self.peers.get_mut(to) else { return };
        // A bare datagram needs a pair that has answered, and neither DTLS nor SCTP.
        let mut newest_first = peer.attempt.iter_mut().chain(&mut peer.link);
        if !newest_first.any(|it| it.connection.send_bare(now, datagram)) {
            peer.send(now, Some(&[&[FOR_THE_RACE], datagram].concat()));
        }
        if self.is_introduced && peer.is_opening() && !peer.is_linked(now) && peer.stopgap.take(now)
        {
            self.post(*to, Body::Datagram(datagram.into()));
        }
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn link(&self, now: Time, key: &PublicKey) -> Option<&C> {
        Some(&self.peers.get(key).filter(|it| it.is_linked(now))?.link.as_ref()?.connection)
    }

    /// `key` has been heard beside the channel. If it `hears` this end that way too, it needs no keep-alive.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn hear(
        &mut self,
        now: Time,
        key: &PublicKey,
        hears: bool,
    ) -> impl Iterator<Item = &mut C> {
        self.peers.get_mut(key).into_iter().flat_map(move |peer| {
            (peer.heard, peer.sent) = (now, if hears { now } else { peer.sent });
            peer.link.iter_mut().chain(&mut peer.attempt).map(|it| &mut it.connection)
        })
    }

    pub fn troubles(&self, now: Time) -> Vec<Trouble> {
        let wanted = self.peers.iter().filter(|(_, it)| it.role() > Role::Stranger);
        let silent = wanted.filter(|(_, it)| now - it.heard > NO_PATH);
        let silent = silent.map(|(key, _)| Trouble::NoPath(*key, self.why_no_path(key)));
        let full = self.is_introducer_full.then_some(Trouble::IntroducerFull);
        self.ice.troubles().chain(full).chain(silent).collect()
    }

    pub fn why_no_path(&self, key: &PublicKey) -> NoPath {
        let failure = self.peers.get(key).and_then(|it| it.failure);
        if self.is_introduced {
            failure.map_or(NoPath::Absent, |it| it.0)
        } else {
            NoPath::NoIntroducer
        }
    }

    pub fn post(&mut self, to: PublicKey, body: Body) {
        if self.is_introduced && self.outbox.len() < MOST_WAITING {
            self.outbox.push(encode(&Up::Letter(Letter::sign(&self.key, &self.room, to, body))));
        }
    }

    /// Takes a message of the introducer's.
    pub fn handle_message(&mut self, now: Time, message: &[u8]) {
        self.introducer = (now, None);
        match postcard::from_bytes(message) {
            Ok(Down::Challenge { nonce, ice_servers }) => {
                let signature = self.key.sign(&hello_bytes(&self.room, &nonce));
                self.outbox = vec![encode(&Up::Hello { key: self.key(), signature })];
                self.take_servers(&ice_servers);
                (self.is_introduced, self.is_introducer_full) = (true, false);
            }
            Ok(Down::Full) => {
                if !std::mem::replace(&mut self.is_introducer_full, true) {
                    tracing::warn!(target: FOR_THE_PLAYER, "{}", Trouble::IntroducerFull);
                }
            }
            Ok(Down::Servers(ice_servers)) => self.take_servers(&ice_servers),
            Ok(Down::Letter(letter)) if letter.from == self.key() => {}
            Ok(Down::Letter(letter)) if !self.may_write(now, &letter.from) => {}
            Ok(Down::Letter(letter)) => match (letter.from, letter.open(&self.room, &self.key())) {
                (from, Some(Body::Offer(offer))) => self.handle_offer(now, from, offer),
                (from, Some(Body::Answer(answer))) => self.handle_answer(now, from, answer),
                (from, Some(Body::Mail(bytes))) => self.deliver(Mail::Letter(from, bytes)),
                (from, Some(Body::Datagram(bytes))) => self.handle_posted(now, from, bytes),
                (from, Some(Body::Whereabouts(text))) => {
                    if self.whereabouts.len() < MAX_SEATS {
                        self.whereabouts.insert(from, text);
                    }
                }
                (from, None) => tracing::debug!(target: "skidline", %from, "a letter is forged"),
            },
            Ok(Down::Gone(key)) => self.deliver(Mail::Gone(key)),
            Err(_) => tracing::debug!(target: "skidline", "the introducer talks nonsense"),
        }
    }

    pub fn handle_introducer_lost(&mut self) {
        (self.is_introduced, self.introducer.1) = (false, None);
        self.losses += 1;
    }

    /// Whether it is needed and does not answer, and so should be dialled anew. A socket says nothing when its address is gone.
    pub fn is_introducer_mute(&self, now: Time) -> bool {
        // A lobby has more time, and drops a guest whose socket closes.
        let patience = if self.is_in_a_lobby() { 2 * SILENCE } else { SILENCE };
        self.introducer.1.is_some_and(|asked| now - asked > patience)
    }

    /// Those whom it waits for can then reach it only through the introducer.
    fn is_in_a_lobby(&self) -> bool {
        let most = if self.awaits_newcomers { Role::Wanted } else { Role::Stranger };
        self.peers.values().all(|it| it.role() <= most)
    }

    /// Takes in what the connections have for it, and dials or gives up where that is due.
    pub fn tick(&mut self, now: Time) {
        let mut letters = Vec::new();
        for (&key, peer) in &mut self.peers {
            peer.tick(now);
            if !self.is_introduced {
                continue;
            }
            if peer.role() > Role::Stranger
                && peer.attempt.is_none()
                && !peer.is_linked(now)
                && peer.offers.take(now)
            {
                let connection = C::new(&self.context, &self.ice.usable, None);
                peer.attempt = connection.map(|it| Attempt::new(random(), it, None));
            }
            letters.extend(peer.attempt.as_mut().and_then(|it| Some((key, it.poll_letter(now)?))));
            letters.extend(peer.link.as_mut().and_then(|it| Some((key, it.poll_news(now)?))));
        }
        let is_needed = self.is_in_a_lobby()
            || self.peers.values().any(|it| it.role() > Role::Stranger && !it.is_linked(now));
        let (heard, asked) = &mut self.introducer;
        if is_needed && self.is_introduced && asked.is_none() && now - *heard > REPEAT {
            *asked = Some(now);
            letters.push((self.key.public(), Body::Mail(Vec::new())));
        }
        letters.into_iter().for_each(|(to, body)| self.post(to, body));
        self.peers.retain(|_, it| it.is_kept(now));
    }

    /// The next datagram for the race, or else for the game. The peers take turns.
    pub fn poll_datagram(&mut self, of_seat: bool) -> Option<Datagram> {
        self.poll_datagram_from(of_seat, |_| true)
    }

    pub fn poll_datagram_from(
        &mut self,
        of_seat: bool,
        is_asked: impl Fn(&PublicKey) -> bool,
    ) -> Option<Datagram> {
        let turn = &mut self.turns[usize::from(of_seat)];
        let waiting =
            self.peers.iter_mut().filter(|(key, it)| it.has_datagram(of_seat) && is_asked(key));
        let (&from, peer) = waiting.min_by_key(|(key, _)| Some(**key) <= *turn)?;
        *turn = Some(from);
        peer.inboxes[usize::from(of_seat)].pop_front().map(|(at, bytes)| Datagram {
            from,
            bytes,
            at,
        })
    }

    pub fn has_datagram_from(&self, of_seat: bool, is_asked: impl Fn(&PublicKey) -> bool) -> bool {
        self.peers.iter().any(|(key, it)| it.has_datagram(of_seat) && is_asked(key))
    }

    pub fn poll_mail(&mut self) -> Option<Mail> {
        self.mail.pop_front()
    }

    /// The messages for the introducer.
    pub fn poll_outbox(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.outbox)
    }

    /// Whether it has a peer, or awaits some.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn expects_links(&self) -> bool {
        self.awaits_newcomers || !self.peers.is_empty()
    }

    /// Whether any connection is yet to open.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn is_dialling(&self) -> bool {
        self.peers.values().any(|peer| peer.attempt.is_some())
    }

    /// Whether both ends know of any such connection, so that its handshake is under way.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn is_opening(&self) -> bool {
        self.peers.values().any(Peer::is_opening)
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn connections(&mut self) -> (&mut C::Context, impl Iterator<Item = &mut C>) {
        let connections = self.peers.values_mut().flat_map(|Peer { link, attempt, .. }| {
            link.iter_mut().chain(attempt).map(|it| &mut it.connection)
        });
        (&mut self.context, connections)
    }

    pub(crate) fn set_own_servers(&mut self, servers: Vec<IceServer>) {
        self.own_servers = servers;
        self.take_servers(&self.introducers_servers.clone());
    }

    fn take_servers(&mut self, introducers: &[IceServer]) {
        self.introducers_servers = introducers.into();
        // Whoever names a server learns the address of all who ask it.
        let is_wary = self.is_choosy && self.own_servers.iter().any(IceServer::is_turn);
        let introducers = if is_wary { &[] } else { introducers };
        self.ice.take([&self.own_servers, introducers].concat(), C::objection);
    }

    fn may_write(&mut self, now: Time, from: &PublicKey) -> bool {
        self.peers.get_mut(from).map_or(&mut self.outsiders_letters, |it| &mut it.letters).take(now)
    }

    fn deliver(&mut self, mail: Mail) {
        if self.mail.len() == MOST_WAITING {
            self.mail.pop_front();
        }
        self.mail.push_back(mail);
    }

    fn handle_posted(&mut self, now: Time, from: PublicKey, datagram: Vec<u8>) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|it| it.role() == Role::Seat) {
            peer.stopgap.handle_posted();
            peer.take_in(now, true, datagram);
        }
    }

    fn handle_offer(&mut self, now: Time, from: PublicKey, offer: Description) {
        let Some(plain) = sdp::without_candidates(&offer.sdp) else { return };
        let strangers = self.peers.values().filter(|peer| peer.role() == Role::Stranger);
        if strangers.count() < self.most_strangers {
            self.connect(now, from, Role::Stranger);
        }
        let is_lower = self.key() < from;
        let Some(peer) = self.peers.get_mut(&from).filter(|_| self.is_introduced) else { return };
        let role = peer.role();
        if let Some(link) = peer.link.as_mut().filter(|it| it.id == offer.attempt) {
            return link.take_candidates(&offer.sdp, role);
        }
        match &mut peer.attempt {
            Some(known) if known.id == offer.attempt => {}
            // It is in the room now, which it may not have been when this offer was last sent.
            Some(own) if own.agreed.is_none() && is_lower => return own.told = None,
            // Its answer may have overtaken an offer that it has given up. One that it still means will come again.
            Some(own)
                if own.is_offer && is_lower && own.agreed.is_some_and(|at| now - at < REPEAT) =>
            {
                return;
            }
            _ if !peer.answers.take(now) => return,
            other => {
                let connection = C::new(&self.context, &self.ice.usable, Some(&plain));
                *other = connection.map(|it| Attempt::new(offer.attempt, it, Some(now)));
            }
        }
        peer.attempt.iter_mut().for_each(|attempt| attempt.take_candidates(&offer.sdp, role));
    }

    fn handle_answer(&mut self, now: Time, from: PublicKey, answer: Description) {
        let Some(plain) = sdp::without_candidates(&answer.sdp) else { return };
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let (role, mut both) = (peer.role(), peer.attempt.iter_mut().chain(&mut peer.link));
        let Some(attempt) = both.find(|it| it.id == answer.attempt) else { return };
        if attempt.agreed.is_none() {
            attempt.agreed = Some(now);
            attempt.connection.handle_answer(&plain);
        }
        attempt.take_candidates(&answer.sdp, role);
    }
}

impl<C: Connection> Peer<C> {
    fn new(now: Time) -> Self {
        Peer {
            is_wanted: false,
            races: 0,
            was_released: false,
            link: None,
            attempt: None,
            failure: None,
            inboxes: Default::default(),
            heard: now,
            sent: now,
            letters: LETTERS,
            answers: CONNECTIONS,
            offers: CONNECTIONS,
            stopgap: Stopgap::default(),
        }
    }

    fn role(&self) -> Role {
        match self {
            Peer { races: 1.., .. } => Role::Seat,
            Peer { is_wanted: true, .. } => Role::Wanted,
            _ => Role::Stranger,
        }
    }

    fn is_linked(&self, now: Time) -> bool {
        self.link.is_some() && now - self.heard < SILENCE
    }

    fn is_opening(&self) -> bool {
        self.attempt.as_ref().is_some_and(|it| it.agreed.is_some())
    }

    fn is_kept(&self, now: Time) -> bool {
        self.role() > Role::Stranger
            || self.was_released && self.link.is_some()
            || now - self.heard < STRANGERS_SILENCE
    }

    fn has_datagram(&self, of_seat: bool) -> bool {
        !self.inboxes[usize::from(of_seat)].is_empty()
    }

    fn send(&mut self, now: Time, datagram: Option<&[u8]>) {
        if let Some(Attempt { connection, .. }) = &mut self.link {
            connection.send(datagram);
            self.sent = now;
        }
    }

    fn take_in(&mut self, at: Time, of_seat: bool, datagram: Vec<u8>) {
        let is_taken = datagram.len() <= MAX_DATAGRAM && (!of_seat || self.races > 0);
        let inbox = &mut self.inboxes[usize::from(of_seat)];
        inbox.extend(is_taken.then_some((at, datagram)));
        if inbox.len() > MOST_WAITING {
            inbox.pop_front();
        }
    }

    fn tick(&mut self, now: Time) {
        if let Some(opened) = self.attempt.take_if(|it| it.connection.is_open()) {
            self.stopgap.handle_link();
            (self.link, self.heard, self.failure) = (Some(opened), now, None);
        }
        self.failure.take_if(|(_, at)| now - *at > 2 * OPENING);
        if let Some(failed) =
            self.attempt.take_if(|it| it.agreed.is_some_and(|since| now - since > OPENING))
        {
            let own = failed.connection.sdp().unwrap_or_default();
            self.failure =
                Some((sdp::why_no_path(&own, failed.candidates.iter().map(String::as_str)), now));
        }
        while let Some((at, message)) =
            self.link.as_mut().and_then(|it| it.connection.poll_message())
        {
            self.heard = self.heard.max(at);
            let Some(mut message) = message.filter(|it| !it.is_empty()) else { continue };
            let of_seat = message.remove(0) != FOR_THE_GAME;
            self.take_in(at, of_seat, message);
        }
        self.link.take_if(|it| !it.connection.is_open());
        if now - self.sent >= KEEP_ALIVE {
            self.send(now, None);
        }
    }
}

impl<C: Connection> Attempt<C> {
    fn new(id: Bytes<8>, connection: C, agreed: Option<Time>) -> Self {
        let (is_offer, candidates) = (agreed.is_none(), BTreeSet::new());
        Attempt { id, connection, is_offer, agreed, candidates, told: None }
    }

    fn take_candidates(&mut self, its: &str, role: Role) {
        let own = self.connection.sdp().unwrap_or_default();
        for candidate in sdp::candidates(its) {
            let taken = self.candidates.iter().map(String::as_str);
            if self.candidates.len() < MOST_CANDIDATES
                && (role == Role::Seat || sdp::may_try(candidate, taken, &own))
                && self.candidates.insert(candidate.into())
            {
                self.connection.handle_candidate(candidate);
            }
        }
    }

    /// The candidates that have come since it opened, such as a relay's. As an answer, they can begin no connection.
    fn poll_news(&mut self, now: Time) -> Option<Body> {
        if self.told.as_ref().is_some_and(|(_, at)| now - *at < KEEP_ALIVE) {
            return None;
        }
        let sdp = self.connection.sdp()?;
        let is_new = self.told.replace((sdp.clone(), now)).is_none_or(|(told, _)| told != sdp);
        is_new.then_some(Body::Answer(Description { attempt: self.id, sdp }))
    }

    fn poll_letter(&mut self, now: Time) -> Option<Body> {
        let sdp = self.connection.sdp()?;
        if self.told.as_ref().is_some_and(|(told, at)| *told == sdp && now - *at < REPEAT) {
            return None;
        }
        self.told = Some((sdp.clone(), now));
        let description = Description { attempt: self.id, sdp };
        Some(if self.is_offer { Body::Offer(description) } else { Body::Answer(description) })
    }
}

#[cfg(test)]
mod tests;
