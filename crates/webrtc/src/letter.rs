//! All that passes between a peer and the introducer.
//!
//! An offer names the fingerprint of its sender's DTLS certificate, and a letter is signed by its
//! sender's key. So a link is with that key, whatever the introducer does.

// Only the fuzzer sees it from outside.
#![allow(missing_docs)]

use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, PublicKey, SecretKey, Signature};

use crate::IceServer;

/// The longest message, either way.
pub const LONGEST_MESSAGE: usize = 32 * 1024;

pub type Nonce = Bytes<16>;

/// From the introducer.
#[derive(Serialize, Deserialize)]
pub enum Down {
    Challenge {
        nonce: Nonce,
        ice_servers: Vec<IceServer>,
    },
    Letter(Letter),
    Gone(PublicKey),
    /// The challenge's servers again, with new logins.
    Servers(Vec<IceServer>),
    /// In place of a challenge. It then hangs up.
    Full,
}

/// To the introducer.
#[derive(Serialize, Deserialize)]
pub enum Up {
    /// Proves the key, so that nobody else in the room can take its letters.
    Hello {
        key: PublicKey,
        signature: Signature,
    },
    Letter(Letter),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    pub from: PublicKey,
    pub to: PublicKey,
    body: Body,
    signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Body {
    Offer(Description),
    Answer(Description),
    /// The game's own.
    Mail(Vec<u8>),
    /// A race's, which is encrypted, while a lost link is being made again.
    Datagram(Vec<u8>),
    /// A native seat's, as text, to a rival whom none of its checks reaches.
    Whereabouts(String),
}

/// One end of a connection, with all the candidates that it has so far. It may be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Description {
    /// Drawn by whoever made the offer.
    pub attempt: Bytes<8>,
    pub sdp: String,
}

impl Letter {
    pub fn sign(key: &SecretKey, room: &str, to: PublicKey, body: Body) -> Letter {
        let signature = key.sign(&letter_bytes(room, &to, &body));
        Letter { from: key.public(), to, body, signature }
    }

    /// Whether its sender says that it wants a link with its reader.
    #[cfg(all(feature = "introducer", not(target_arch = "wasm32")))]
    pub fn is_for_a_link(&self) -> bool {
        matches!(self.body, Body::Offer(_) | Body::Answer(_) | Body::Whereabouts(_))
    }

    /// What it says, if its sender wrote that to `me` in this room.
    pub fn open(self, room: &str, me: &PublicKey) -> Option<Body> {
        signed(&self.from, &letter_bytes(room, me, &self.body), &self.signature)
            .then_some(self.body)
    }
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("plain values, written to memory")
}

pub fn signed(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&signature, message).is_ok())
}

// The same key signs a race's messages and its result. Those begin with `skidline/` and a digit, or with `{`.

pub fn hello_bytes(room: &str, nonce: &Nonce) -> Vec<u8> {
    encode(&(b"skidline/hello/1", room, nonce))
}

fn letter_bytes(room: &str, to: &PublicKey, body: &Body) -> Vec<u8> {
    encode(&(b"skidline/letter/1", room, to, body))
}
