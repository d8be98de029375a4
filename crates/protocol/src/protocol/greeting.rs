//! The greeting: the one datagram that peers of any two versions share, so that each can tell its player why they can't race.
//!
//! **Never change it.** It is a datagram of version 3, whose link keys no later version uses for anything else. To
//! a peer of version 3 it is a request to join with other rules, which that believes on the link's word alone. So
//! it has no signature, and where that would be it names its sender's version.

use super::packet::LinkKey;
use super::signing::encode;
use super::version::old;
use crate::{Bytes, Hash, Life, Roster, Seat};

/// The keys of earlier versions for one link.
pub struct GreetingKeys {
    me: Seat,
    outgoing: [u8; 32],
    /// Those of versions 3 to 6. A peer of version 4 or later greets nobody until it is greeted, but its own datagrams show it.
    incoming: [[u8; 32]; 2],
    since_5: [LinkKey; 2],
}

impl GreetingKeys {
    /// `shared` is the secret of the two seats.
    pub fn new(roster: &Roster, shared: [u8; 32], me: Seat, peer: Seat) -> GreetingKeys {
        let race = old::roster(roster).hash();
        let derive = |from: Seat, to: Seat| {
            blake3::derive_key("skidline/1 link", &encode(&(shared, race, from, to)))
        };
        let of_4 = blake3::derive_key("skidline link", &encode(&(4u32, shared, race, peer, me)));
        let since_5 = [5, 6].map(|it| LinkKey::of_version(it, shared, Bytes(race.0), (peer, me)));
        GreetingKeys { me, outgoing: derive(me, peer), incoming: [derive(peer, me), of_4], since_5 }
    }

    /// The greeting of a peer of `version`, whose own setup this is.
    pub fn greeting(&self, version: u32, life: Life, mut setup: Hash, stamp: u32) -> Vec<u8> {
        // Version 3 names the first thing that differs, and these bytes are the game's rules.
        setup.0[6..10].iter_mut().for_each(|byte| *byte = !*byte);
        let header = (self.me, life.prefix::<4>(), stamp.to_le_bytes());
        let (gossip, join_request, term) = (4u8, 0u8, 0u8);
        let request = (self.me, life, term, setup, name(version));
        let mut datagram = encode(&(header, gossip, join_request, request));
        datagram.extend(tag(&self.outgoing, &datagram));
        datagram
    }

    /// Whether `datagram` is from a process of the peer that speaks another version than this one.
    pub fn is_of_another_version(&self, version: u32, datagram: &[u8]) -> bool {
        let Some((body, theirs)) = datagram.split_last_chunk::<5>() else { return false };
        // It takes as long whichever byte is wrong.
        let wrong = |key| tag(key, body).into_iter().zip(theirs).fold(0, |all, (a, b)| all | a ^ b);
        self.incoming.iter().any(|key| wrong(key) == 0) && !body.ends_with(&name(version).0)
            || self.since_5.iter().any(|key| key.open(datagram, None).is_some())
    }
}

fn name(version: u32) -> Bytes<64> {
    let text = format!("skidline protocol {version}");
    Bytes(std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0)))
}

fn tag(key: &[u8; 32], bytes: &[u8]) -> [u8; 5] {
    Bytes::from(blake3::keyed_hash(key, bytes)).0
}
