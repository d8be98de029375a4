//! A party's datagram: who sent it, what only its receiver can read, and a mark that it is of this party.
//!
//! `MARK | sender's key | sender's name for the link | counter | body | tag | pass`
//!
//! The body is hidden as a race's is, by the SIV construction: a keyed hash is the tag, and the nonce of ChaCha20.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use skidline_sync::{Bytes, Life, PublicKey, Roster, SecretKey};

/// No race's datagram begins with it, since that would be from seat 127.
const MARK: u8 = 0x7f;
/// A hash that is keyed with the invitation. It spares a stranger's datagram the cost of agreeing on a secret.
const PASS: usize = 8;

/// What one end calls a link. It is drawn afresh whenever that end forgets the link.
pub type Nonce = Bytes<16>;

/// A datagram of somebody who has the invitation. Nothing else about it is trusted yet.
pub struct Envelope<'a> {
    pub from: PublicKey,
    pub nonce: Nonce,
    pub counter: u64,
    sealed: &'a [u8],
}

/// The secrets that two members share in one party.
pub struct Seal {
    party: [u8; 32],
    me: PublicKey,
    outward: Cipher,
    inward: Cipher,
}

struct Cipher {
    for_tags: [u8; 32],
    for_bodies: [u8; 32],
}

/// Whether a datagram is for a party, and not for its race.
pub fn is_partys(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

impl Envelope<'_> {
    pub fn read<'a>(party: &[u8; 32], datagram: &'a [u8]) -> Option<Envelope<'a>> {
        let (passed, its_pass) = datagram.split_last_chunk()?;
        let (from, rest) = passed.strip_prefix(&[MARK])?.split_first_chunk()?;
        let (nonce, rest) = rest.split_first_chunk()?;
        let (counter, sealed) = rest.split_first_chunk()?;
        let (from, nonce, counter) = (Bytes(*from), Bytes(*nonce), u64::from_le_bytes(*counter));
        (pass(party, passed) == *its_pass).then_some(Envelope { from, nonce, counter, sealed })
    }
}

impl Seal {
    /// `None` if `other` is no key that a roster would take.
    pub fn new(party: [u8; 32], key: &SecretKey, other: &PublicKey) -> Option<Seal> {
        let me = key.public();
        Roster::new("", &[me, *other], &[Life::default(); 2]).ok()?;
        let shared = key.shared_with(other);
        let cipher = |from: &PublicKey, to: &PublicKey| {
            let secrets = [shared, party, from.0, to.0].concat();
            let derive = |context| blake3::derive_key(context, &secrets);
            Cipher {
                for_tags: derive("skidline party tag"),
                for_bodies: derive("skidline party body"),
            }
        };
        Some(Seal { party, me, outward: cipher(&me, other), inward: cipher(other, &me) })
    }

    pub fn close(&self, nonce: Nonce, counter: u64, body: &[u8]) -> Vec<u8> {
        let tag = self.outward.tag(nonce, counter, body);
        let hidden = self.outward.apply(tag, body);
        let header = [&[MARK][..], &self.me.0, &nonce.0, &counter.to_le_bytes()].concat();
        let mut datagram = [&header[..], &hidden, tag.as_bytes()].concat();
        datagram.extend(pass(&self.party, &datagram));
        datagram
    }

    pub fn open(&self, envelope: &Envelope) -> Option<Vec<u8>> {
        let (hidden, &tag) = envelope.sealed.split_last_chunk::<32>()?;
        let body = self.inward.apply(tag.into(), hidden);
        // These compare in constant time.
        (self.inward.tag(envelope.nonce, envelope.counter, &body) == tag).then_some(body)
    }
}

impl Cipher {
    fn tag(&self, nonce: Nonce, counter: u64, body: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.for_tags);
        hasher.update(&nonce.0).update(&counter.to_le_bytes()).update(body).finalize()
    }

    fn apply(&self, tag: blake3::Hash, bytes: &[u8]) -> Vec<u8> {
        let (mut bytes, nonce) = (bytes.to_vec(), Bytes::<12>::from(tag).0);
        ChaCha20::new((&self.for_bodies).into(), &nonce.into()).apply_keystream(&mut bytes);
        bytes
    }
}

fn pass(party: &[u8; 32], bytes: &[u8]) -> [u8; PASS] {
    Bytes::from(blake3::keyed_hash(party, bytes)).0
}
