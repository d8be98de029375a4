//! Hands a tab's papers in to its league. `site/league.js` stores them, and says when.

use std::collections::BTreeMap;

use serde::Serialize;
use skidline_league_client::{Client, Error, Pause, Receipt, Receipts, Signed, http_client};
use skidline_sync::{Bytes, SecretKey};
use skidline_webrtc::random;
use wasm_bindgen::prelude::*;

use crate::locker::read_key;

/// The key that the league at `url` says that it has.
#[wasm_bindgen]
pub async fn key_of_league(url: String) -> Result<String, JsError> {
    let client = Client::trusting(http_client(None)?, &url).await;
    let at_fault =
        |it| JsError::new(&format!("no league is found at {url}, since {}", in_words(&it)));
    Ok(client.map_err(at_fault)?.league().to_string())
}

/// The seed of a new key, or the one that a key's `file` has.
#[wasm_bindgen]
pub fn seed(file: Option<String>) -> Option<String> {
    let seed: Bytes<32> = file.map_or(Ok(random()), |it| it.trim().parse()).ok()?;
    Some(seed.to_string())
}

/// Tells one file from another.
#[wasm_bindgen]
pub fn fingerprint(file: &str) -> String {
    Bytes::<8>::of(file.as_bytes()).to_string()
}

/// A browser tells a page no more of why a request failed.
pub fn in_words(error: &Error) -> String {
    match error {
        Error::Unreachable(_) => "the league does not answer".into(),
        _ => error.to_string(),
    }
}

#[wasm_bindgen]
pub struct Courier {
    client: Client,
    key: SecretKey,
    receipts: Receipts<String>,
    pause: Pause,
}

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
enum Answer {
    Confirmed { receipt: String, news: &'static str },
    Failed { error: String, is_passing: bool, is_unreachable: bool },
}

/// Make one call at a time.
#[wasm_bindgen]
impl Courier {
    #[wasm_bindgen(constructor)]
    pub fn new(url: &str, league: &str, seed: &str) -> Result<Courier, JsError> {
        let client = Client::new(http_client(None)?, url, read_key(league)?);
        let (receipts, pause) = Default::default();
        Ok(Courier { client, key: SecretKey::from_seed(read_key(seed)?.0), receipts, pause })
    }

    /// The player's public key.
    pub fn player(&self) -> String {
        self.key.public().to_string()
    }

    /// Gives JSON: the `receipt` and the `news` in it, or else an `error`.
    pub async fn hand_in(
        &mut self,
        race: String,
        kind: String,
        file: String,
        call: String,
    ) -> Result<String, JsError> {
        let (kind, call) =
            (serde_json::from_value(kind.into())?, || Ok(serde_json::from_str(&call).ok()));
        let answer =
            match self.client.hand_in_called(&self.key, &race, kind, file.as_bytes(), call).await {
                Ok((receipt, signed)) => {
                    self.pause = Pause::default();
                    Answer::Confirmed {
                        receipt: serde_json::to_string(&signed)?,
                        news: kind.news(receipt.state),
                    }
                }
                Err(error) => Answer::Failed {
                    error: in_words(&error),
                    is_passing: error.is_passing(),
                    is_unreachable: matches!(error, Error::Unreachable(_)),
                },
            };
        Ok(serde_json::to_string(&answer)?)
    }

    /// Has [`doubted`](Courier::doubted) ask about this paper's receipt, and says whether the league signed that.
    pub fn keep(&mut self, paper: String, receipt: &str) -> bool {
        let is_signed = |it: &Signed| it.open::<Receipt>(&self.client.league()).is_some();
        let receipt = serde_json::from_str(receipt).ok().filter(is_signed);
        receipt.map(|it| self.receipts.keep(paper, it)).is_some()
    }

    /// Call it often. Gives JSON: whether the league has lost each paper that is to be handed in again, since its database has gone back.
    pub async fn doubted(&mut self) -> Result<String, JsError> {
        let doubted = self.receipts.check_if_due(&self.client, &self.key).await.unwrap_or_default();
        let doubted = BTreeMap::from_iter(doubted.into_iter().map(|it| (it.paper, it.is_lost)));
        Ok(serde_json::to_string(&doubted)?)
    }

    /// After a failure.
    pub async fn pause(&mut self) {
        self.pause.take().await;
    }
}
