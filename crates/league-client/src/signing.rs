//! Who said what: a player's signature on a request, and the league's on an answer.
//!
//! Both are plain Ed25519 over lines of text. The first line says what is being signed, so that
//! neither can pass for the other, nor for anything that the same key signs in a race.

use std::fmt;
use std::str::FromStr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, PublicKey, SecretKey, Signature};
use utoipa::ToSchema;

use crate::platform::{SystemTime, fresh_life};

/// Milliseconds of Unix time.
pub fn unix_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64)
}

/// One process of a league's service. It draws its name as it starts.
pub type CopyName = Bytes<8>;

/// The header in which a copy gives its own name.
pub const COPY_HEADER: &str = "skidline-copy";
/// The header that names the copy at which a player waits. Its next requests should name that.
pub const HOME_HEADER: &str = "skidline-home";

/// The value of the `Authorization` header: `Skidline KEY.TIME.NONCE.SIGNATURE`, and then perhaps `.COPY`.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub key: PublicKey,
    /// In milliseconds of Unix time, by the league's clock.
    pub time: i64,
    pub nonce: Bytes<8>,
    /// The only copy that may take the request for new. It then needs no database to be good just once.
    pub copy: Option<CopyName>,
    signature: Signature,
}

impl Credentials {
    /// Signs one request to the league whose key is `league`. `target` is such as `POST /v1/queue`.
    pub fn sign(key: &SecretKey, league: &PublicKey, time: i64, target: &str, body: &[u8]) -> Self {
        Credentials::sign_for(None, key, league, time, target, body)
    }

    /// The same, and it names a `copy`.
    pub fn sign_for(
        copy: Option<CopyName>,
        key: &SecretKey,
        league: &PublicKey,
        time: i64,
        target: &str,
        body: &[u8],
    ) -> Self {
        let (nonce, signature) = (fresh_life(), Signature::default());
        let unsigned = Credentials { key: key.public(), time, nonce, copy, signature };
        Credentials { signature: key.sign(&unsigned.message(league, target, body)), ..unsigned }
    }

    /// Whether they were made for just this request.
    pub fn cover(&self, league: &PublicKey, target: &str, body: &[u8]) -> bool {
        is_signed(&self.key, &self.message(league, target, body), &self.signature)
    }

    fn message(&self, league: &PublicKey, target: &str, body: &[u8]) -> Vec<u8> {
        let (Credentials { time, nonce, .. }, copy) = (self, self.suffix());
        let head = format!("skidline league request\n{league}\n{target}\n{time}\n{nonce}{copy}\n");
        [head.as_bytes(), body].concat()
    }

    fn suffix(&self) -> String {
        self.copy.map_or_else(String::new, |it| format!(".{it}"))
    }
}

impl fmt::Display for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Credentials { key, time, nonce, signature, .. } = self;
        write!(f, "Skidline {key}.{time}.{nonce}.{signature}{}", self.suffix())
    }
}

impl FromStr for Credentials {
    type Err = ();

    fn from_str(header: &str) -> Result<Credentials, ()> {
        let read = || {
            let mut parts = header.strip_prefix("Skidline ")?.splitn(5, '.');
            Some(Credentials {
                key: parts.next()?.parse().ok()?,
                time: parts.next()?.parse().ok()?,
                nonce: parts.next()?.parse().ok()?,
                signature: parts.next()?.parse().ok()?,
                copy: parts.next().map(str::parse).transpose().ok()?,
            })
        };
        read().ok_or(())
    }
}

/// Something that the league signs.
pub trait Sealed: Serialize + DeserializeOwned {
    /// The first line of what is signed.
    const KIND: &str;
}

/// A text and the league's signature on a line that names its kind, followed by that text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Signed {
    /// Itself JSON.
    pub text: String,
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl Signed {
    pub fn seal<T: Sealed>(league: &SecretKey, content: &T) -> Signed {
        let text = serde_json::to_string(content).expect("the league's messages always encode");
        Signed { signature: league.sign(format!("{}\n{text}", T::KIND).as_bytes()), text }
    }

    /// What it says, if `league` signed it.
    pub fn open<T: Sealed>(&self, league: &PublicKey) -> Option<T> {
        is_signed(league, format!("{}\n{}", T::KIND, self.text).as_bytes(), &self.signature)
            .then(|| serde_json::from_str(&self.text).ok())?
    }
}

/// By the rules of a race, which also refuse a key that anyone could sign for.
fn is_signed(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    let is_usable = curve25519_dalek::edwards::CompressedEdwardsY(key.0)
        .decompress()
        .is_some_and(|point| !point.is_small_order());
    is_usable
        && ed25519_zebra::VerificationKey::try_from(key.0)
            .is_ok_and(|key| key.verify(&signature, message).is_ok())
}
