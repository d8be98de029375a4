//! A finished race's replay, which is offered only once it has been seen to play.
//!
//! A tab that was away has a gap in its own. The tabs of a race meet afterwards, in a room apart, and one with a gap
//! fetches the others' inputs. Those are signed, so nobody is trusted: the file either plays or it doesn't.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_kart::{Rules, Skidline};
use skidline_sync::{MAX_DATAGRAM, PublicKey, SecretKey, Time, USUAL_SEATS};
use skidline_watch::Rerun;
use skidline_webrtc::{Datagram, Endpoint, Meeting, now};
use wasm_bindgen::prelude::*;

use crate::race::Locker;

const PART: usize = MAX_DATAGRAM - 16;
/// 39 MB, which is twice an hour's race of eight.
const MOST_PARTS: usize = 1 << 15;
/// As many parts as a link takes at once.
const BURST: usize = 4;
/// How long it waits for a part that is new, and how long it stays for a rival who may ask.
const PATIENCE: Duration = Duration::from_secs(20);
const STAY: Duration = Duration::from_secs(60);

const FETCHING: &str = "Fetching the part of the replay that this tab missed from the others…";
const GAP: &str = "There is no replay here: this tab missed part of the race, and could not get it from a rival's tab. \
    Anyone who was there throughout has the whole of it.";

#[derive(Serialize, Deserialize)]
enum Message {
    Ask(Vec<usize>),
    Part { at: usize, of: usize, bytes: Vec<u8> },
}

#[wasm_bindgen]
pub struct Reel {
    /// The roster and the result, with which the file begins.
    head: Vec<u8>,
    own: Vec<u8>,
    whole: Option<Vec<u8>>,
    /// The rivals whose inputs it has yet to try, with the next to be asked first.
    sources: Vec<Source>,
    rivals: Vec<PublicKey>,
    endpoint: Option<Endpoint>,
    /// When a new part last came, and when it was last asked for one.
    helped: Time,
    needed: Time,
}

struct Source {
    key: PublicKey,
    count: Option<usize>,
    parts: BTreeMap<usize, Vec<u8>>,
    /// It goes round and round the parts that are missing, so that one which is lost is asked for again.
    next: usize,
}

#[wasm_bindgen]
impl Reel {
    /// `locker` has the race's result, and `own` is all that this seat has recorded of it.
    #[wasm_bindgen(constructor)]
    pub fn new(locker: &str, own: Vec<u8>) -> Result<Reel, JsError> {
        let locker: Locker = serde_json::from_str(locker)?;
        let (Some(card), Some(roster), Some(result)) =
            (&locker.card, locker.roster(), &locker.result)
        else {
            return Err(JsError::new("the race has no result"));
        };
        let key = SecretKey::from_seed(locker.seed.0);
        let by_link = card.players.iter().filter(|it| it.address.is_none() && !it.bot);
        let rivals = Vec::from_iter(by_link.map(|it| it.key).filter(|it| *it != key.public()));
        let room = format!("{}-replay-{}", card.room(), card.heat);
        let meeting = Meeting::new(&locker.link.introducer, room);
        let endpoint = (!rivals.is_empty()).then(|| Endpoint::open(key, &meeting).ok()).flatten();
        let head = [roster.as_bytes(), b"\n", result.as_bytes()].concat();
        let whole = playable(&[&head, &own]);
        let mut sources = Vec::new();
        if let Some(endpoint) = &endpoint {
            endpoint.admit_strangers(USUAL_SEATS);
            for &key in rivals.iter().filter(|_| whole.is_none()) {
                endpoint.connect(key);
                sources.push(Source { key, count: None, parts: BTreeMap::new(), next: 0 });
            }
        }
        Ok(Reel { head, own, whole, sources, rivals, endpoint, helped: now(), needed: now() })
    }

    /// Call it at each refresh or so, and from a timer. Says whether it has more to do.
    pub fn poll(&mut self) -> bool {
        let Some(endpoint) = self.endpoint.clone() else { return false };
        let send = |to: &PublicKey, message: &Message| {
            endpoint.send(to, &postcard::to_stdvec(message).unwrap_or_default())
        };
        while let Some(Datagram { from, bytes, .. }) = endpoint.receive() {
            match postcard::from_bytes(&bytes) {
                Ok(Message::Ask(wanted)) if self.rivals.contains(&from) => {
                    self.needed = now();
                    let of = self.own.len().div_ceil(PART);
                    for at in wanted.into_iter().take(BURST) {
                        let Some(bytes) = self.own.chunks(PART).nth(at) else { continue };
                        send(&from, &Message::Part { at, of, bytes: bytes.into() });
                    }
                }
                Ok(Message::Part { at, of, bytes }) => self.take_part(from, at, of, bytes),
                _ => {}
            }
        }
        if now() - self.helped > PATIENCE {
            self.sources.drain(..).for_each(|it| endpoint.release(&it.key));
        }
        // In turn, so that a rival who is slow holds up no other.
        if let Some(at) = self.sources.iter().position(|it| endpoint.is_linked(&it.key)) {
            let source = &mut self.sources[at];
            send(&source.key.clone(), &Message::Ask(source.wanted()));
            self.sources.rotate_left(at + 1);
        }
        self.endpoint.take_if(|_| self.sources.is_empty() && now() - self.needed > STAY).is_none()
    }

    /// Gives up its links, which the next race would share an uplink with.
    pub fn stop(&mut self) {
        (self.endpoint, self.sources) = (None, Vec::new());
    }

    /// The race as one file for `#replay`, if that plays.
    pub fn file(&self) -> Option<Vec<u8>> {
        self.whole.clone()
    }

    /// Why there is no file.
    pub fn excuse(&self) -> Option<String> {
        self.whole.is_none().then(|| if self.sources.is_empty() { GAP } else { FETCHING }.into())
    }
}

impl Reel {
    fn take_part(&mut self, from: PublicKey, at: usize, of: usize, bytes: Vec<u8>) {
        let Some(index) = self.sources.iter().position(|it| it.key == from) else { return };
        let source = &mut self.sources[index];
        if at >= of || of > MOST_PARTS || *source.count.get_or_insert(of) != of {
            return;
        }
        if source.parts.insert(at, bytes).is_none() {
            self.helped = now();
        }
        if source.parts.len() == of {
            let theirs = Vec::from_iter(self.sources.remove(index).parts.into_values().flatten());
            self.whole = playable(&[&self.head, &theirs])
                .or_else(|| playable(&[&self.head, &self.own, &theirs]));
            self.sources.retain(|_| self.whole.is_none());
            self.helped = now();
        }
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

/// The pieces as one file, if the viewer would take it.
fn playable(pieces: &[&[u8]]) -> Option<Vec<u8>> {
    let file = pieces.concat();
    Rerun::open(&[&file], |rules| Rules::from_text(rules).map(Skidline::new)).ok().map(|_| file)
}
