//! A finished race's result and replay. The replay is offered only once it has been seen to play.
//!
//! A tab that was away has a gap in its own, and may have missed the result. It fetches those from its rivals.

use std::time::Duration;

use skidline_kart::Skidline;
use skidline_lobby::Swap;
use skidline_sync::{Recording, Roster, SecretKey};
use skidline_watch::Rerun;
use skidline_webrtc::now;
use wasm_bindgen::prelude::*;

use crate::locker::Locker;

/// How long it waits for a part that is new, once it has the result.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long it stays for a rival who may ask, where that would keep a native host's server from ending.
const STAY: Duration = Duration::from_secs(60);

const FETCHING: &str = "Fetching the part of the replay that this tab missed from the others…";
const GAP: &str = "There is no replay here: this tab missed part of the race, and could not get it from a rival. \
    Anyone who was there throughout has the whole of it.";

#[wasm_bindgen]
pub struct Reel {
    roster: Roster,
    /// The file begins with this and the result.
    roster_json: String,
    result: Option<String>,
    own: Vec<u8>,
    whole: Option<Vec<u8>>,
    swap: Option<Swap>,
    patience: Duration,
    stay: Duration,
}

#[wasm_bindgen]
impl Reel {
    /// `own` is all that this seat has recorded of the race in `locker`. If that has no result, it only fetches one.
    #[wasm_bindgen(constructor)]
    pub fn new(locker: &str, own: Vec<u8>) -> Result<Reel, JsError> {
        let locker: Locker = serde_json::from_str(locker)?;
        let (Some(card), Some(roster_json)) = (&locker.card, locker.roster_file()) else {
            return Err(JsError::new("there has been no race"));
        };
        let is_native = card.players.iter().any(|it| it.address.is_some());
        let (offered, patience, stay) = match &locker.result {
            Some(result) => (
                [result.as_bytes(), &own].concat(),
                PATIENCE,
                if is_native { STAY } else { Duration::MAX },
            ),
            // The others may have all of the race before them.
            None => {
                (Vec::new(), 2 * Duration::from_secs(card.seconds.into()) + STAY, Duration::ZERO)
            }
        };
        let key = SecretKey::from_seed(locker.seed.0);
        let swap = Swap::open(card, locker.meeting(), key, offered);
        let (roster, result) = (locker.roster()?, locker.result);
        let mut reel = Reel { roster, roster_json, result, own, whole: None, swap, patience, stay };
        reel.whole = reel.playable(&[&reel.own]);
        reel.swap.iter_mut().filter(|_| reel.whole.is_none()).for_each(Swap::fetch);
        Ok(reel)
    }

    /// Call it at each refresh or so, and from a timer. Says whether it has more to do.
    pub fn poll(&mut self) -> bool {
        if let Some(file) = self.swap.as_mut().and_then(Swap::poll) {
            let Recording { result, inputs, .. } = Recording::split(&file);
            self.whole = self.playable(&[inputs]).or_else(|| self.playable(&[&self.own, inputs]));
            let proved = || Some(result.filter(|it| it.verify(&self.roster).is_ok())?.to_json());
            self.result = self.result.take().or_else(proved);
        }
        let Some(swap) = &mut self.swap else { return false };
        if self.whole.is_some() || now() - swap.helped > self.patience {
            swap.stop_fetching();
        }
        self.swap.take_if(|it| !it.is_fetching() && now() - it.needed >= self.stay).is_none()
    }

    /// Gives up its links, which the next race would share an uplink with.
    pub fn stop(&mut self) {
        self.swap = None;
    }

    /// The race's `result.json`, which verifies.
    pub fn result(&self) -> Option<String> {
        self.result.clone()
    }

    /// The race as one file for `#replay`, if that plays.
    pub fn file(&self) -> Option<Vec<u8>> {
        self.whole.clone()
    }

    /// Why there is no file.
    pub fn excuse(&self) -> Option<String> {
        let is_fetching = self.swap.as_ref().is_some_and(Swap::is_fetching);
        self.whole.is_none().then(|| if is_fetching { FETCHING } else { GAP }.into())
    }
}

impl Reel {
    /// The race with these inputs as one file, if the viewer would take it.
    fn playable(&self, inputs: &[&[u8]]) -> Option<Vec<u8>> {
        let head = [self.roster_json.as_bytes(), b"\n", self.result.as_ref()?.as_bytes()];
        Some([&head, inputs].concat().concat()).filter(|file| rerun(file).is_some())
    }
}

pub fn rerun(file: &[u8]) -> Option<Rerun<Skidline>> {
    Rerun::open(&[file], Skidline::from_text).ok()
}
