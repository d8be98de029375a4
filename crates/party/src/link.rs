//! What two members have between them: proof that the other is there now, a stream each way, and the round trip.
//!
//! A datagram counts only if it names its receiver's [`Nonce`] for the link, so none that was recorded before a restart does.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{PublicKey, Time};

use crate::encode;
use crate::seal::{Envelope, Nonce, Seal};
use crate::stream::{Inward, Outward, Piece, Receipt};

/// How often a link is probed until it has this many round trips.
const PROBES: (Duration, usize) = (Duration::from_millis(100), 5);
/// The round trip is the least of so many.
const TRIPS: usize = 16;
/// How long a new link is probed at that pace. Nobody may be there.
const EAGERNESS: Duration = Duration::from_secs(3);
/// With no word for so long that its datagrams get through by themselves, another member is asked to pass them on.
const DETOUR: Duration = Duration::from_millis(2500);
/// The other end's earlier nonces that are remembered. With more, the link is forgotten.
const MOST_RETIRED: usize = 16;

#[derive(Serialize, Deserialize)]
struct Body {
    /// The receiver's nonce, as far as the sender knows.
    echo: Option<Nonce>,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Hello,
    Talk(Talk),
    /// A whole datagram for that member, which is either to be passed on, or has been.
    For(PublicKey, Vec<u8>),
}

#[derive(Serialize, Deserialize)]
struct Talk {
    /// The sender's clock, in microseconds.
    stamp: u64,
    /// The receiver's newest stamp, plus the time for which the sender has had it.
    reply: Option<u64>,
    hears_directly: bool,
    receipt: Receipt,
    piece: Option<Piece>,
}

/// What came of an authentic datagram.
#[derive(Default)]
pub struct Heard {
    /// Its source is the best place to send to.
    pub is_newest: bool,
    /// The other end is new, or has forgotten all that it was told.
    pub is_afresh: bool,
    pub enclosed: Option<(PublicKey, Vec<u8>)>,
    /// How much longer it took than the quickest of late, if it came directly and says when it left.
    pub late_by: Option<Duration>,
}

pub struct Link {
    seal: Seal,
    nonce: Nonce,
    counter: u64,
    began: Time,
    /// Or when it began.
    heard: Time,
    sent: Option<Time>,
    /// The nonce of a datagram that proved nothing, and is owed a hello.
    caller: Option<Nonce>,
    retired: Vec<Nonce>,
    /// When the other end last said that it hears this one directly, or when it began.
    reached: Time,
    session: Option<Session>,
}

#[derive(Default)]
struct Session {
    nonce: Nonce,
    newest: u64,
    outward: Outward,
    inward: Inward,
    owes_reply: bool,
    /// The newest stamp, and when it came.
    stamp: Option<(u64, Time)>,
    heard_directly: Option<Time>,
    /// When nothing was waiting for a receipt, or one came.
    flowed: Time,
    trips: VecDeque<Duration>,
    /// Of as many datagrams, in microseconds from an origin of the link's own.
    transits: VecDeque<i64>,
}

impl Link {
    pub fn new(seal: Seal, nonce: Nonce, now: Time) -> Link {
        Link {
            seal,
            nonce,
            counter: 0,
            began: now,
            heard: now,
            sent: None,
            caller: None,
            retired: Vec::new(),
            reached: now,
            session: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.session.is_some()
    }

    /// Whether it has been silent for longer than `patience`, or has taken nothing that it was sent.
    pub fn is_lost(&self, now: Time, patience: Duration) -> bool {
        let flowed = self.session.as_ref().map_or(now, |it| it.flowed);
        now - self.heard.min(flowed) > patience || self.retired.len() > MOST_RETIRED
    }

    /// This end has not run for so long, which is no fault of the other's.
    pub fn handle_pause(&mut self, now: Time) {
        self.heard = now;
        self.session.iter_mut().for_each(|it| it.flowed = now);
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.session.as_ref()?.trips.iter().min().copied()
    }

    pub fn needs_detour(&self, now: Time) -> bool {
        now - self.reached > DETOUR
    }

    /// In pieces.
    pub fn backlog(&self) -> usize {
        self.session.as_ref().map_or(0, |it| it.outward.backlog())
    }

    pub fn send(&mut self, message: &[u8]) {
        self.session.iter_mut().for_each(|it| it.outward.push(message));
    }

    pub fn poll_message(&mut self) -> Option<Vec<u8>> {
        self.session.as_mut()?.inward.poll()
    }

    pub fn receive(&mut self, at: Time, envelope: &Envelope, is_direct: bool) -> Option<Heard> {
        let Body { echo, content } = postcard::from_bytes(&self.seal.open(envelope)?).ok()?;
        let is_afresh = self.session.as_ref().is_none_or(|it| it.nonce != envelope.nonce);
        if self.retired.contains(&envelope.nonce) {
            return None;
        }
        if echo != Some(self.nonce) {
            self.caller = is_afresh.then_some(envelope.nonce).or(self.caller);
            // It may be a recording, so it draws away no link that works.
            let is_newest = is_afresh && (!self.is_up() || at - self.heard > DETOUR / 2);
            return Some(Heard { is_newest, ..Heard::default() });
        }
        if is_afresh {
            let session = Session { nonce: envelope.nonce, flowed: at, ..Session::default() };
            self.retired.extend(self.session.replace(session).map(|it| it.nonce));
            (self.began, self.sent, self.caller) = (at, None, None);
        }
        let session = self.session.as_mut()?;
        let is_newest = envelope.counter > session.newest;
        if is_newest {
            (session.newest, self.heard) = (envelope.counter, self.heard.max(at));
        }
        // The copy that another passed on may have come first.
        if is_direct && envelope.counter == session.newest {
            session.heard_directly = Some(at);
        }
        let mut heard = Heard { is_newest, is_afresh, ..Heard::default() };
        match content {
            Content::Hello => {}
            Content::For(to, datagram) => heard.enclosed = Some((to, datagram)),
            Content::Talk(talk) => {
                if is_newest && talk.hears_directly {
                    self.reached = at;
                }
                heard.late_by = (is_newest && is_direct).then(|| session.time(at, talk.stamp));
                session.handle_talk(at, talk, is_newest);
            }
        }
        Some(heard)
    }

    /// A datagram, if one is due. One is at least every `beat`.
    pub fn poll_transmit(&mut self, now: Time, beat: Duration) -> Option<Vec<u8>> {
        if let Some(caller) = self.caller.take() {
            return Some(self.close(Body { echo: Some(caller), content: Content::Hello }));
        }
        let is_probing = now - self.began < EAGERNESS
            && self.session.as_ref().is_none_or(|it| it.trips.len() < PROBES.1);
        let is_due =
            self.sent.is_none_or(|it| now - it >= if is_probing { PROBES.0 } else { beat });
        // A silent end is sent its pieces ever more seldom.
        let patience =
            (self.round_trip().unwrap_or(PROBES.0) * 2 + PROBES.0).max((now - self.heard) / 2);
        let content = match &mut self.session {
            None => is_due.then_some(Content::Hello)?,
            Some(session) => Content::Talk(session.poll_talk(now, patience.min(DETOUR), is_due)?),
        };
        self.sent = Some(now);
        Some(self.close(Body { echo: self.session.as_ref().map(|it| it.nonce), content }))
    }

    /// Wraps a datagram that is for `to`.
    pub fn enclose(&mut self, to: PublicKey, datagram: Vec<u8>) -> Option<Vec<u8>> {
        let echo = Some(self.session.as_ref()?.nonce);
        Some(self.close(Body { echo, content: Content::For(to, datagram) }))
    }

    fn close(&mut self, body: Body) -> Vec<u8> {
        self.close_raw(&encode(&body))
    }

    fn close_raw(&mut self, body: &[u8]) -> Vec<u8> {
        self.counter += 1;
        self.seal.close(self.nonce, self.counter, body)
    }

    /// An authentic datagram with any content at all.
    pub fn forge(&mut self, content: &[u8]) -> Vec<u8> {
        self.close_raw(&[&encode(&self.session.as_ref().map(|it| it.nonce)), content].concat())
    }
}

impl Session {
    /// How late a datagram with this `stamp` is.
    fn time(&mut self, at: Time, stamp: u64) -> Duration {
        let transit = at.0.wrapping_sub(stamp) as i64;
        self.transits.truncate(TRIPS - 1);
        self.transits.push_front(transit);
        Duration::from_micros(
            transit.abs_diff(self.transits.iter().fold(transit, |a, &b| a.min(b))),
        )
    }

    fn handle_talk(&mut self, at: Time, talk: Talk, is_newest: bool) {
        if self.outward.handle_receipt(talk.receipt) {
            self.flowed = self.flowed.max(at);
        }
        if let Some(piece) = talk.piece {
            self.inward.handle_piece(piece);
            self.owes_reply = true;
        }
        if is_newest {
            self.stamp = Some((talk.stamp, at));
            self.trips.extend(talk.reply.map(|reply| at - Time(reply)));
            self.trips.drain(..self.trips.len().saturating_sub(TRIPS));
        }
    }

    fn poll_talk(&mut self, now: Time, patience: Duration, is_due: bool) -> Option<Talk> {
        if self.outward.backlog() == 0 {
            self.flowed = now;
        }
        let piece = self.outward.poll(now, patience);
        (std::mem::take(&mut self.owes_reply) || is_due || piece.is_some()).then(|| Talk {
            stamp: now.0,
            reply: self.stamp.map(|(stamp, came)| (Time(stamp) + (now - came)).0),
            hears_directly: self.heard_directly.is_some_and(|it| now - it < DETOUR),
            receipt: self.inward.receipt(),
            piece,
        })
    }
}
