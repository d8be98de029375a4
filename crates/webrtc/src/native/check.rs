//! The question and the answer by which two native seats find a pair of addresses, and learn each other's new ones.
//!
//! They do the work of ICE's checks. Their keys come from the two seats' own and the race's name, so nothing need be
//! exchanged first, and nobody else can read or write one.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, MAX_DATAGRAM, PublicKey, SecretKey};

use crate::letter::encode;
use crate::{Whereabouts, random};

/// The first byte, which RFC 7983 leaves free.
const MARK: u8 = 0xfb;

/// Drawn for each check. Only who got a question knows its number.
pub type Number = Bytes<12>;
/// Drawn by each endpoint, so that a seat's restart shows.
pub type Run = Bytes<4>;
/// Of some [`Whereabouts`].
pub type Digest = Bytes<4>;

#[derive(Serialize, Deserialize)]
pub enum Check {
    /// Anyone on the way can repeat one, so it is only ever a reason to ask back.
    Question { run: Run, own: Digest, known: Digest },
    /// With its sender's whereabouts, if the question knew others.
    Answer { run: Run, to: Number, news: Option<Whereabouts> },
}

/// One for each way.
pub struct Keys {
    sealing: LessSafeKey,
    opening: LessSafeKey,
}

pub fn is_check(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK) && datagram.len() <= MAX_DATAGRAM
}

pub fn digest(whereabouts: &Whereabouts) -> Digest {
    Bytes::of(whereabouts.to_string().as_bytes())
}

impl Keys {
    /// `rival` is of a roster, which has checked it.
    pub fn new(own: &SecretKey, rival: &PublicKey, race: &str) -> Keys {
        let secret = Salt::new(HKDF_SHA256, b"skidline/check/1").extract(&own.shared_with(rival));
        let key_of = |sender: &PublicKey| {
            let purpose = [&sender.0, race.as_bytes()];
            let key = secret.expand(&purpose, &CHACHA20_POLY1305).expect("one key is short");
            LessSafeKey::new(key.into())
        };
        Keys { sealing: key_of(&own.public()), opening: key_of(rival) }
    }

    pub fn seal(&self, check: &Check) -> (Number, Vec<u8>) {
        let (number, mut body): (Number, _) = (random(), encode(check));
        let nonce = Nonce::assume_unique_for_key(number.0);
        self.sealing.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).expect("it is short");
        (number, [&[MARK], &number.0[..], &body].concat())
    }

    pub fn open(&self, datagram: &[u8]) -> Option<(Number, Check)> {
        let (&number, body) = datagram.get(1..)?.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(number), body.to_vec());
        let body = self.opening.open_in_place(nonce, Aad::empty(), &mut body).ok()?;
        Some((Bytes(number), postcard::from_bytes(body).ok()?))
    }
}
