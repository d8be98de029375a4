//! Who is in a race: the roster, the keys, and the life of one process.

use std::fmt;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, batch};
use serde::{Deserialize, Serialize, Serializer};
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

/// The version of the protocol. It rises whenever anything that is sent or signed changes, or a rule of the roll.
pub const PROTOCOL_VERSION: u32 = 7;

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
    #[doc(hidden)]
    pub fn shared_with(&self, other: &PublicKey) -> [u8; 32] {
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
/// In JSON it is `{"race": ID, "keys": [HEX, ...], "first_lives": [HEX, ...]}`, with `"protocol"`, `"build"`
/// and `"start_by"` if it has them, and other fields are ignored. Pass it round in a text format such as that:
/// its binary form is only what the race's hash is taken of.
///
/// A file with no first lives is read, so that what earlier versions saved can be checked. It is never raced.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "RosterFile")]
pub struct Roster {
    race: String,
    keys: Vec<VerificationKey>,
    first_lives: Option<Vec<Life>>,
    start_by: Option<u64>,
    protocol: Option<u32>,
    build: Option<String>,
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
    /// There are this many first lives, which is not one for each key.
    #[error("a roster needs one first life for each key, not {0}")]
    FirstLives(usize),
}

impl Roster {
    /// A roster with `keys` in seat order. It names this library's [protocol](PROTOCOL_VERSION).
    ///
    /// `first_lives` has the life that each seat's running process has drawn and announced. Only those
    /// processes can start the race, so it starts once, whatever happens to disks.
    ///
    /// Never use the same `race` with the same keys twice.
    pub fn new(
        race: impl Into<String>,
        keys: &[PublicKey],
        first_lives: &[Life],
    ) -> Result<Roster, RosterError> {
        Roster::of_keys(race.into(), keys, false)?.with_first_lives(first_lives)
    }

    /// The roster of a player who races alone, and whose result is so only its own word. In JSON it has `"alone": true`.
    pub fn alone(
        race: impl Into<String>,
        key: PublicKey,
        life: Life,
    ) -> Result<Roster, RosterError> {
        Roster::of_keys(race.into(), &[key], true)?.with_first_lives(&[life])
    }

    fn of_keys(race: String, keys: &[PublicKey], alone: bool) -> Result<Roster, RosterError> {
        if !(if alone { 1..=1 } else { 2..=MAX_SEATS }).contains(&keys.len()) {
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
        let (first_lives, start_by, build) = (None, None, None);
        Ok(Roster { race, keys, first_lives, start_by, protocol: Some(PROTOCOL_VERSION), build })
    }

    /// Names the life of each seat's first process, as [`new`](Roster::new) does. They are part of what the race is.
    pub fn with_first_lives(self, lives: &[Life]) -> Result<Roster, RosterError> {
        if lives.len() != self.keys.len() {
            return Err(RosterError::FirstLives(lives.len()));
        }
        Ok(Roster { first_lives: Some(lives.into()), ..self })
    }

    /// Sets the second of Unix time after which no process helps to start the race.
    ///
    /// It is not part of what the race is. It tells a matchmaker when a race that has not begun never will, so that
    /// its players can be given another; nothing of that was measured. It is off since it trusts each machine's clock.
    /// Set it where somebody waits for the result, as a league does. See "One start" in `journal/roll.md`.
    pub fn with_start_by(self, unix_seconds: u64) -> Roster {
        Roster { start_by: Some(unix_seconds), ..self }
    }

    /// Names the [build](crate::Game::build) that the race is for. A session of another is refused.
    ///
    /// That spares honest players a race that would diverge. It is not part of what the race is.
    ///
    /// The gain was not measured. It is off since the library can't know the build. Name it wherever players may have
    /// different ones. See "The build and the protocol" in `journal/ranked.md`.
    pub fn with_build(self, build: impl Into<String>) -> Roster {
        Roster { build: Some(build.into()), ..self }
    }

    /// The build of the game that the race is for, if the roster names it.
    pub fn build(&self) -> Option<&str> {
        self.build.as_deref()
    }

    /// The version of the protocol that the race is for, if the roster names it.
    pub fn protocol(&self) -> Option<u32> {
        self.protocol
    }

    /// The life of the first process of `seat`, if the roster names them.
    pub fn first_life(&self, seat: Seat) -> Option<Life> {
        self.first_lives.as_ref()?.get(seat.index()).copied()
    }

    /// Whether it names first lives, so that its race starts once. No other roster is raced.
    pub fn starts_once(&self) -> bool {
        self.first_lives.is_some()
    }

    /// Whether the roster lets `life` help to start the race.
    #[doc(hidden)]
    pub fn may_start(&self, seat: Seat, life: Life) -> bool {
        self.first_life(seat) == Some(life)
    }

    /// The deadline for the start, in seconds of Unix time. A session has no such clock, so whoever
    /// drives it must call `recall_start` once this has passed.
    pub fn start_by(&self) -> Option<u64> {
        self.start_by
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

    /// Whether each is [signed](Self::signed), for less work. By ZIP-215 a batch takes just what single checks do.
    pub(crate) fn signed_all(&self, all: impl Iterator<Item = (Seat, Vec<u8>, Signature)>) -> bool {
        let mut batch = batch::Verifier::new();
        // The batch's weights come from all that is in it, so nobody can make two forgeries that cancel.
        let mut seed = blake3::Hasher::new();
        for (seat, message, signature) in all {
            let Some(key) = self.key(seat) else { return false };
            seed.update(&key.0).update(&signature.0);
            seed.update(&(message.len() as u64).to_le_bytes()).update(&message);
            batch.queue((key.0.into(), signature.0.into(), &message));
        }
        batch.verify(ChaCha20Rng::from_seed(seed.finalize().into())).is_ok()
    }
}

#[derive(Serialize, Deserialize)]
struct RosterFile {
    race: String,
    keys: Vec<PublicKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    protocol: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    build: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_lives: Option<Vec<Life>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    start_by: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    alone: bool,
}

impl TryFrom<RosterFile> for Roster {
    type Error = RosterError;
    fn try_from(file: RosterFile) -> Result<Roster, RosterError> {
        let RosterFile { race, keys, protocol, build, first_lives, start_by, alone } = file;
        let roster = Roster { start_by, protocol, build, ..Roster::of_keys(race, &keys, alone)? };
        match first_lives {
            Some(lives) => roster.with_first_lives(&lives),
            None => Ok(roster),
        }
    }
}

impl Serialize for Roster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // The binary form is hashed, and a result must verify with or without the terms of entry.
        let is_text = serializer.is_human_readable();
        let file = RosterFile {
            race: self.race.clone(),
            keys: self.seats().iter().filter_map(|seat| self.key(seat)).collect(),
            first_lives: self.first_lives.clone(),
            start_by: self.start_by.filter(|_| is_text),
            protocol: self.protocol.filter(|_| is_text),
            build: self.build.clone().filter(|_| is_text),
            alone: is_text && self.keys.len() == 1,
        };
        file.serialize(serializer)
    }
}

#[cfg(test)]
mod tests;
