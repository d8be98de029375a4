//! Where the seats of a race meet afterwards, so that a tab which missed part of it can fetch a rival's result and inputs.
//!
//! Those are signed, so nobody is trusted. Whoever wants them knocks by letter, and only the roster's keys get a link.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{MAX_DATAGRAM, PublicKey, SecretKey, Time};
use skidline_webrtc::{Datagram, Endpoint, Mail, Meeting, now};

use crate::Card;

const PART: usize = MAX_DATAGRAM - 16;
/// 39 MB, which is twice an hour's race of eight.
const MOST_PARTS: usize = 1 << 15;
/// As many parts as a link takes at once.
const BURST: usize = 4;
/// The two letters.
const KNOCK: &[u8] = &[0];
const COME_IN: &[u8] = &[1];
const KNOCK_AGAIN: Duration = Duration::from_millis(500);
/// How long it keeps dialling a rival who says nothing.
const SILENCE: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
enum Message {
    Ask(Vec<usize>),
    Part { at: usize, of: usize, bytes: Vec<u8> },
}

pub struct Swap {
    endpoint: Endpoint,
    rivals: Vec<PublicKey>,
    own: Vec<u8>,
    /// The rivals whose files it has yet to get, with the last to be asked last.
    sources: Vec<Source>,
    /// Those that it keeps a link to, and when each last spoke.
    linked: BTreeMap<PublicKey, Time>,
    next_knock: Time,
    turns: u64,
    /// When a new part last came, and when it was last asked for anything.
    pub helped: Time,
    pub needed: Time,
}

struct Source {
    key: PublicKey,
    count: Option<usize>,
    parts: BTreeMap<usize, Vec<u8>>,
    /// It goes round and round the parts that are missing, so that one which is lost is asked for again.
    next: usize,
}

impl Swap {
    /// `own` is this seat's result and then its inputs, or nothing. It meets beside the `lobby`, and hides its address if it did there.
    pub fn open(card: &Card, lobby: Meeting, key: SecretKey, own: Vec<u8>) -> Option<Swap> {
        let rivals =
            card.players.iter().map(|it| it.key).filter(|it| *it != key.public()).collect();
        let meeting = Meeting { room: format!("{}-replay-{}", card.room(), card.heat), ..lobby };
        let (endpoint, now) = (Endpoint::open(key, &meeting).ok()?, now());
        let (sources, linked) = Default::default();
        Some(Swap {
            endpoint,
            rivals,
            own,
            sources,
            linked,
            next_knock: now,
            turns: 0,
            helped: now,
            needed: now,
        })
    }

    /// Begins to ask every rival for its file.
    pub fn fetch(&mut self) {
        let source = |&key| Source { key, count: None, parts: BTreeMap::new(), next: 0 };
        self.sources = self.rivals.iter().map(source).collect();
    }

    pub fn stop_fetching(&mut self) {
        self.sources.clear();
    }

    pub fn is_fetching(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Call it at each refresh or so. Gives a rival's file, once all of it has come.
    pub fn poll(&mut self) -> Option<Vec<u8>> {
        self.keep_links();
        while let Some(Datagram { from, bytes, .. }) = self.endpoint.receive() {
            self.linked.entry(from).and_modify(|spoke| *spoke = now());
            match postcard::from_bytes(&bytes) {
                Ok(Message::Ask(wanted)) => self.answer(&from, wanted),
                Ok(Message::Part { at, of, bytes }) => {
                    if let Some(file) = self.take_part(from, at, of, bytes) {
                        return Some(file);
                    }
                }
                Err(_) => {}
            }
        }
        // One file is mostly enough, and rivals may share an uplink, so it asks the one that is furthest on.
        // That may be slow, so at every fourth turn it asks the one that has waited longest.
        self.turns += 1;
        let mut linked =
            (0..self.sources.len()).filter(|&at| self.endpoint.is_linked(&self.sources[at].key));
        let chosen = match self.turns % 4 {
            0 => linked.next(),
            _ => linked.max_by_key(|&at| self.sources[at].parts.len()),
        };
        if let Some(at) = chosen {
            let ask = Message::Ask(self.sources[at].wanted());
            self.send(&self.sources[at].key, &ask);
            self.sources[at..].rotate_left(1);
        }
        None
    }

    /// Nobody dials until one end has a file, so a tab may knock while its race is only held up.
    fn keep_links(&mut self) {
        let Swap { endpoint, .. } = self;
        while let Some(mail) = endpoint.mail() {
            let Mail::Letter(from, letter) = mail else { continue };
            if letter == KNOCK && !self.own.is_empty() && self.rivals.contains(&from) {
                self.needed = now();
                endpoint.post(from, COME_IN.into());
            } else if letter != COME_IN || !self.sources.iter().any(|it| it.key == from) {
                continue;
            }
            self.linked.insert(from, now());
            endpoint.connect(from);
        }
        for (key, _) in self.linked.extract_if(.., |_, spoke| now() - *spoke > SILENCE) {
            endpoint.disconnect(&key);
        }
        if now() >= self.next_knock && endpoint.is_introduced() {
            self.next_knock = now() + KNOCK_AGAIN;
            let unlinked = self.sources.iter().filter(|it| !endpoint.is_linked(&it.key));
            unlinked.for_each(|it| endpoint.post(it.key, KNOCK.into()));
        }
    }

    fn send(&self, to: &PublicKey, message: &Message) {
        self.endpoint.send(to, &postcard::to_stdvec(message).unwrap_or_default());
    }

    fn answer(&mut self, to: &PublicKey, wanted: Vec<usize>) {
        self.needed = now();
        let of = self.own.len().div_ceil(PART);
        for at in wanted.into_iter().take(BURST) {
            let Some(bytes) = self.own.chunks(PART).nth(at) else { continue };
            self.send(to, &Message::Part { at, of, bytes: bytes.into() });
        }
    }

    fn take_part(
        &mut self,
        from: PublicKey,
        at: usize,
        of: usize,
        bytes: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let index = self.sources.iter().position(|it| it.key == from)?;
        let source = &mut self.sources[index];
        if at >= of || of > MOST_PARTS || *source.count.get_or_insert(of) != of {
            return None;
        }
        if source.parts.insert(at, bytes).is_none() {
            self.helped = now();
        }
        (source.parts.len() == of)
            .then(|| self.sources.remove(index).parts.into_values().flatten().collect())
    }
}

impl Source {
    fn wanted(&mut self) -> Vec<usize> {
        let round = (self.next..self.count.unwrap_or(1)).chain(0..self.next);
        let wanted = Vec::from_iter(round.filter(|it| !self.parts.contains_key(it)).take(BURST));
        self.next = wanted.last().map_or(0, |it| it + 1);
        wanted
    }
}
