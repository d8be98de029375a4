//! Who is in a race: the roster, the keys, and the life of one process.

use std::fmt;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::{Bytes, MAX_SEATS, Seat, Seats};

/// An Ed25519 public key.
pub type PublicKey = Bytes<32>;

/// An Ed25519 signature.
pub type Signature = Bytes<64>;

/// A random number that a process draws when it starts, and never uses again.
///
/// It is what tells an honest restart, which has forgotten what it signed, from a cheat.
pub type Life = Bytes<8>;

/// A player's Ed25519 secret key. It is never printed.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this seed, which must come from a secure source of randomness.
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        SecretKey(SigningKey::from(seed))
    }

    /// The seed, for storing the key.
    pub fn expose_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The key that goes in the roster.
    pub fn public(&self) -> PublicKey {
        Bytes(self.0.verification_key().into())
    }

    /// Signs `message` with plain Ed25519.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Bytes(self.0.sign(message).to_bytes())
    }

    /// The X25519 secret shared with `other`, both keys converted as libsodium converts them.
    pub(crate) fn shared_with(&self, other: &PublicKey) -> [u8; 32] {
        let expanded = Sha512::digest(self.0.as_bytes());
        let point = CompressedEdwardsY(other.0).decompress().expect("the roster checked its keys");
        point.to_montgomery().mul_clamped(std::array::from_fn(|at| expanded[at])).0
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}

/// The name of a race and its players' keys: all that a verifier has to trust.
///
/// In JSON it is `{"race": ID, "keys": [HEX, ...]}`, and other fields are ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "RosterFile", into = "RosterFile")]
pub struct Roster {
    race: String,
    keys: Vec<VerificationKey>,
}

/// Why some keys don't make a roster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// There are this many, which is too few or too many.
    #[error("a roster needs 2 to {MAX_SEATS} keys, not {0}")]
    Size(usize),
    /// The key at this index is malformed, or one that anyone could sign for.
    #[error("the key of seat {0} is not a usable Ed25519 public key")]
    BadKey(usize),
    /// The key at this index is there twice.
    #[error("the key of seat {0} is also an earlier seat's")]
    RepeatedKey(usize),
}

impl Roster {
    /// A roster with `keys` in seat order. Never use the same `race` with the same keys twice.
    pub fn new(race: impl Into<String>, keys: &[PublicKey]) -> Result<Roster, RosterError> {
        if !(2..=MAX_SEATS).contains(&keys.len()) {
            return Err(RosterError::Size(keys.len()));
        }
        let check = |(seat, key): (usize, &PublicKey)| {
            if keys[..seat].contains(key) {
                return Err(RosterError::RepeatedKey(seat));
            }
            // Anyone can sign for a key of small order, which would let its owner deny a proof.
            let point = CompressedEdwardsY(key.0).decompress();
            point
                .filter(|point| !point.is_small_order())
                .and_then(|_| VerificationKey::try_from(key.0).ok())
                .ok_or(RosterError::BadKey(seat))
        };
        let keys = keys.iter().enumerate().map(check).collect::<Result<_, _>>()?;
        Ok(Roster { race: race.into(), keys })
    }

    /// The name of the race.
    pub fn race(&self) -> &str {
        &self.race
    }

    /// Every seat.
    pub fn seats(&self) -> Seats {
        Seats::first(self.keys.len())
    }

    /// The key of `seat`, if the race has that seat.
    pub fn key(&self, seat: Seat) -> Option<PublicKey> {
        self.keys.get(seat.index()).map(|&key| Bytes(key.into()))
    }

    /// The seat that `key` has.
    pub fn seat_of(&self, key: &PublicKey) -> Option<Seat> {
        self.seats().iter().find(|&seat| self.key(seat) == Some(*key))
    }

    /// Whether `seat` signed `message`, by the rules of ZIP-215, on which all verifiers agree.
    pub fn signed(&self, seat: Seat, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        self.keys.get(seat.index()).is_some_and(|key| key.verify(&signature, message).is_ok())
    }
}

#[derive(Serialize, Deserialize)]
struct RosterFile {
    race: String,
    keys: Vec<PublicKey>,
}

impl TryFrom<RosterFile> for Roster {
    type Error = RosterError;
    fn try_from(file: RosterFile) -> Result<Roster, RosterError> {
        Roster::new(file.race, &file.keys)
    }
}

impl From<Roster> for RosterFile {
    fn from(roster: Roster) -> RosterFile {
        let keys = roster.seats().iter().filter_map(|seat| roster.key(seat)).collect();
        RosterFile { race: roster.race, keys }
    }
}
