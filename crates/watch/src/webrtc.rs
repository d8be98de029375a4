//! The feed over WebRTC, for browsers and for players behind routers.
//!
//! Spectators meet in a room apart from the race's, so a racer's links to them share nothing with those to the other seats.

mod hatch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use skidline_sync::{Node, PublicKey, Roster, SecretKey, Time};
use skidline_webrtc::{Endpoint, Mail, Meeting, now, random};

use crate::link::{Notes, Parts, Subject, split};
use crate::wire::{Answer, Datagram, SILENCE};
use crate::{Address, BadLink, Broadcast, Carrier, Link};
use hatch::Hatch;

/// The least time between setting up two links to spectators. Each costs some kilobytes that no allowance covers.
const DIAL_GAP: Duration = Duration::from_millis(500);
/// The letters of a racer's: that it feeds, and the same in reply. A follower's is empty, and is answered with a link.
const FEEDING: &[u8] = &[0];
const FEEDING_TOO: &[u8] = &[1];
/// How often a follower asks, and the least time between two answers of one racer.
const ASK_AGAIN: Duration = Duration::from_secs(1);
const ANSWER_GAP: Duration = Duration::from_millis(50);
/// About what a letter's keys, signature and headers take.
const ENVELOPE: usize = 220;
const MOST_WAITING: usize = 256;
/// As many as a racer has places. Each costs its keep-alives.
const MOST_IDLE: usize = 2;
/// How long a follower waits for the introducer, and for a race. A player who has gone is as silent as one in its lobby.
const WAIT_FOR_INTRODUCER: Duration = Duration::from_secs(30);
const WAIT_FOR_RACE: Duration = Duration::from_secs(30 * 60);

/// Where a race's spectators meet, and the page that shows it to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Venue {
    /// The page's address.
    pub page: String,
    /// The introducer's, which is usually the same.
    pub introducer: String,
    /// Any name of letters, digits and dashes, other than the room of the race itself.
    pub room: String,
}

/// A link to whatever race a player is in: `PAGE#follow=KEY,protocol7,room=ROOM`. It can be shared before there is a roster.
///
/// Whoever follows it trusts that player to name the roster, and for nothing else.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Follow {
    /// The player's key.
    pub player: PublicKey,
    /// Where its [`Booth`] will be.
    pub venue: Venue,
}

/// The [`Carrier`] of an endpoint.
///
/// Asking for a place goes by letter, through the introducer. So only those who are given one get a link.
pub struct Channels {
    endpoint: Endpoint,
    dialled: Option<PublicKey>,
    /// Those who have a place here, and when each was last sent any of its stream.
    fed: BTreeMap<PublicKey, Time>,
    /// Those that it has left, or feeds no more, whose links are still kept up.
    left: BTreeSet<PublicKey>,
    /// Those whose links are left open though idle, the oldest first.
    idle: VecDeque<PublicKey>,
    next_dial: Time,
    /// The letters that are too short to be datagrams, for a [`Booth`].
    notes: VecDeque<(PublicKey, Vec<u8>)>,
}

/// A racer's [`Broadcast`] over WebRTC. It also tells those who [`Follow`] that racer which race this is, and who feeds it.
pub struct Booth {
    broadcast: Broadcast<Hatch>,
    key: PublicKey,
    link: Link,
    was_introduced: bool,
    /// Who is waiting for a letter.
    askers: VecDeque<PublicKey>,
    next_answer: Time,
}

/// Waits for the race of a [`Follow`] link to begin.
pub struct Usher {
    endpoint: Endpoint,
    player: PublicKey,
    next_ask: Time,
    /// When it began, when it last had the introducer, and when it was last polled.
    since: Option<[Time; 3]>,
}

/// Why an [`Usher`] has given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRace {
    /// For 30 s.
    #[error("the server that introduces spectators can't be reached")]
    Introducer,
    /// For half an hour.
    #[error("no race of that player's has begun in half an hour")]
    NotBegun,
}

impl Venue {
    /// The one for the races that meet in `room`.
    pub fn beside(page: &str, introducer: &str, room: &str) -> Venue {
        let [page, introducer] = [page, introducer].map(|url| url.trim_end_matches('/').into());
        Venue { page, introducer, room: format!("{room}-feed") }
    }

    /// The one that `link` names, if it has a page and a room.
    pub fn of(link: &Link) -> Option<Venue> {
        Venue::noted(link.page.as_deref()?, &link.notes)
    }

    /// `link`, to the same race, with one feed that is here.
    pub fn link(&self, mut link: Link, feed: PublicKey) -> Link {
        link.notes.retain(|(key, _)| key != "room" && key != "via");
        link.notes.splice(..0, self.notes());
        Link { page: Some(format!("{}/", self.page)), feeds: vec![Address::Key(feed)], ..link }
    }

    /// An endpoint here, for a spectator. Its key is fresh, and stands for nothing.
    pub fn enter(&self) -> io::Result<Endpoint> {
        Endpoint::open(
            SecretKey::from_seed(random().0),
            &Meeting::new(&self.introducer, &self.room),
        )
    }

    fn noted(page: &str, notes: &[(String, String)]) -> Option<Venue> {
        let note = |key| notes.iter().find(|note| note.0 == key).map(|note| note.1.clone());
        let page = page.split('?').next()?.trim_end_matches("index.html").trim_end_matches('/');
        Some(Venue {
            page: page.into(),
            introducer: note("via").unwrap_or(page.into()),
            room: note("room")?,
        })
    }

    fn notes(&self) -> Vec<(String, String)> {
        let via = (self.introducer != self.page).then(|| ("via".into(), self.introducer.clone()));
        [("room".into(), self.room.clone())].into_iter().chain(via).collect()
    }
}

impl fmt::Display for Follow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}/#follow={}{}",
            self.venue.page,
            Subject(&self.player),
            Notes(&self.venue.notes())
        )
    }
}

impl FromStr for Follow {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Follow, BadLink> {
        let (page, rest) = text.trim().split_once("#follow=").ok_or(BadLink::Malformed)?;
        let Parts { subject: player, fields, notes } = split(rest)?;
        let venue = Venue::noted(page, &notes).filter(|_| fields.is_empty());
        Ok(Follow { player, venue: venue.ok_or(BadLink::Malformed)? })
    }
}

impl Channels {
    /// `endpoint` is one that has [entered](Venue::enter) the link's venue.
    pub fn new(endpoint: Endpoint) -> Channels {
        let (dialled, fed, left, idle, next_dial, notes) = Default::default();
        Channels { endpoint, dialled, fed, left, idle, next_dial, notes }
    }

    fn keep_link(&mut self, key: PublicKey, now: Time) {
        if let Some(last) = self.fed.get_mut(&key) {
            *last = now;
        } else if now >= self.next_dial {
            self.next_dial = now + DIAL_GAP;
            self.fed.insert(key, now);
            self.endpoint.connect(key);
        }
    }

    /// Without the introducer none could be made again, so all are kept. It may have gone unnoticed, so the latest always are.
    fn close_idle_links(&mut self, now: Time) {
        if !self.endpoint.is_introduced() {
            return;
        }
        let idle = self.fed.extract_if(.., |_, last| now - *last > SILENCE);
        self.left.extend(idle.map(|(key, _)| key));
        for key in std::mem::take(&mut self.left) {
            self.idle.retain(|it| *it != key);
            self.idle.push_back(key);
            if Some(key) != self.dialled && !self.fed.contains_key(&key) {
                self.endpoint.release(&key);
            }
        }
        self.idle.retain(|key| Some(*key) != self.dialled && !self.fed.contains_key(key));
        for key in self.idle.drain(..self.idle.len().saturating_sub(MOST_IDLE)) {
            self.endpoint.disconnect(&key);
        }
    }
}

impl Carrier for Channels {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        let Address::Key(key) = to else { return };
        let is_stream =
            matches!(Datagram::from_bytes(datagram), Some(Datagram::Answer(_, Answer::Data(..))));
        if is_stream {
            self.keep_link(key, now());
        }
        // What the stream loses until the link is up is asked for again.
        if is_stream || self.endpoint.is_linked(&key) {
            self.endpoint.send(&key, datagram);
        } else {
            self.endpoint.post(key, datagram.into());
        }
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        if let Some(datagram) = self.endpoint.receive() {
            return Some((Address::Key(datagram.from), datagram.bytes));
        }
        while let Some(mail) = self.endpoint.mail() {
            match mail {
                Mail::Letter(from, bytes) if bytes.len() > FEEDING.len() => {
                    return Some((Address::Key(from), bytes));
                }
                Mail::Letter(from, note) if self.notes.len() < MOST_WAITING => {
                    self.notes.push_back((from, note))
                }
                _ => {}
            }
        }
        self.close_idle_links(now());
        None
    }

    fn reaches(&self, address: Address) -> bool {
        matches!(address, Address::Key(key) if key != self.endpoint.key())
    }

    fn dial(&mut self, feed: Option<Address>) {
        let key = if let Some(Address::Key(key)) = feed { Some(key) } else { None };
        self.left.extend(self.dialled.take());
        self.close_idle_links(now());
        self.dialled = key;
        key.inspect(|&key| self.endpoint.connect(key));
    }
}

impl Booth {
    /// `key` is the seat's. `names` go into the link, in seat order. It fails as [`Endpoint::open`] does.
    pub fn open(
        key: SecretKey,
        roster: &Roster,
        venue: &Venue,
        hold_back: Duration,
        names: impl IntoIterator<Item = String>,
    ) -> io::Result<Booth> {
        let mut link = venue.link(Link::new(roster, Vec::new()), key.public());
        let names = roster.seats().iter().zip(names);
        link.notes.extend(names.map(|(_, name)| ("name".into(), name)));
        let endpoint = Endpoint::open(key, &Meeting::new(&venue.introducer, &venue.room))?;
        let (key, hatch) = (endpoint.key(), Hatch::to(Channels::new(endpoint))?);
        let broadcast = Broadcast::new(roster, hatch, hold_back, random().0);
        let (was_introduced, askers, next_answer) = Default::default();
        Ok(Booth { broadcast, key, link, was_introduced, askers, next_answer })
    }

    /// The link to this race, with every racer who is known to feed it.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// As [`Broadcast::tick`]. It never waits for the endpoint, whatever spectators do to that.
    pub fn tick(&mut self, node: &Node, now: Time) {
        self.broadcast.tick(node, now);
        if now < self.next_answer {
            return;
        }
        self.next_answer = now + ANSWER_GAP;
        self.read_mail(node.roster());
        let Some(&asker) = self.askers.front() else { return };
        // By the start the racers have met. After the end a follower waits for the next race.
        let is_on = node.insight().log.started() && node.ending().is_none();
        let letter = match node.roster().seat_of(&asker) {
            Some(_) => Some(FEEDING_TOO.into()),
            None => is_on.then(|| self.link.to_string().into_bytes()),
        };
        let cost = letter.as_ref().map_or(0, |letter| letter.len() + ENVELOPE);
        if let Some(left) = self.broadcast.unspent.checked_sub(cost) {
            self.broadcast.unspent = left;
            self.askers.pop_front();
            letter.into_iter().for_each(|letter| self.broadcast.carrier.post(asker, letter));
        }
    }

    /// As [`Broadcast::linger`].
    pub fn linger(&mut self, now: Time) -> bool {
        self.broadcast.linger(now)
    }

    fn read_mail(&mut self, roster: &Roster) {
        let hatch = &mut self.broadcast.carrier;
        let is_introduced = hatch.is_introduced();
        // Of any two racers, the one who comes later is heard.
        if !std::mem::replace(&mut self.was_introduced, is_introduced) && is_introduced {
            let others = roster.seats().iter().filter_map(|seat| roster.key(seat));
            others.filter(|&key| key != self.key).for_each(|key| hatch.post(key, FEEDING.into()));
        }
        for (from, letter) in std::iter::from_fn(|| hatch.note()).take(MOST_WAITING) {
            if roster.seat_of(&from).is_some() && !self.link.feeds.contains(&Address::Key(from)) {
                self.link.feeds.push(Address::Key(from));
            }
            if letter != FEEDING_TOO
                && !self.askers.contains(&from)
                && self.askers.len() < MOST_WAITING
            {
                self.askers.push_back(from);
            }
        }
    }
}

impl Usher {
    /// `endpoint` is one that has [entered](Venue::enter) the link's venue.
    pub fn new(endpoint: Endpoint, follow: &Follow) -> Usher {
        Usher { endpoint, player: follow.player, next_ask: Time(0), since: None }
    }

    /// The link to the player's race, once there is one.
    pub fn poll(&mut self, now: Time) -> Result<Option<Link>, NoRace> {
        let [began, introduced, polled] = self.since.get_or_insert([now; 3]);
        // While it was paused it asked nobody.
        let paused = (now - std::mem::replace(polled, now)).saturating_sub(SILENCE);
        *began += paused;
        *introduced += paused;
        if self.endpoint.is_introduced() {
            *introduced = now;
            if now >= self.next_ask {
                self.next_ask = now + ASK_AGAIN;
                self.endpoint.post(self.player, Vec::new());
            }
        }
        let answer = std::iter::from_fn(|| self.endpoint.mail()).find_map(|mail| match mail {
            Mail::Letter(from, text) if from == self.player => {
                str::from_utf8(&text).ok()?.parse().ok()
            }
            _ => None,
        });
        match answer {
            None if now - *introduced > WAIT_FOR_INTRODUCER => Err(NoRace::Introducer),
            None if now - *began > WAIT_FOR_RACE => Err(NoRace::NotBegun),
            link => Ok(link),
        }
    }
}

#[cfg(test)]
mod tests;
