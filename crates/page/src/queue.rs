//! A tab's wait for a league's race.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use n0_future::future::now_or_never;
use n0_future::task::{AbortOnDropHandle, spawn};
use n0_future::time::{Instant, sleep};
use serde::Deserialize;
use skidline_kart::{Choice, Grid, Model};
use skidline_league_client::{Client, Entry, Error, ICE, Party, Seeker, Signed, Step};
use skidline_lobby::Card;
use skidline_sync::{Life, PROTOCOL_VERSION, SecretKey};
use skidline_webrtc::random;
use wasm_bindgen::JsError;

use crate::courier::in_words;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const WAITING: &str = "Waiting for rivals. Keep this tab in view.";

/// As the link has them.
#[derive(Deserialize)]
pub struct Wishes {
    mode: Option<String>,
    region: Option<String>,
    far: Option<String>,
    friends: Option<String>,
    token: Option<String>,
    track: Option<String>,
}

impl Wishes {
    pub fn entry(
        &self,
        (name, model): (String, Model),
        gave_up: Option<String>,
    ) -> Result<Entry, JsError> {
        let party = |text: &str| {
            let (code, size) = text.rsplit_once('=')?;
            Some(Party { code: code.into(), size: size.parse().ok()? })
        };
        let unread = || JsError::new("`friends` in the link must be like friends=our-secret=3");
        let track = self.track.as_deref().map(str::parse).transpose();
        let track =
            track.or(Err(JsError::new("`track` in the link must be a number up to 65535")))?;
        Ok(Entry {
            name,
            choice: Choice { model, track }.to_text(),
            life: random(),
            build: skidline_kart::BUILD.into(),
            protocol: PROTOCOL_VERSION,
            region: self.region.clone(),
            mode: self.mode.clone(),
            goes_far: self.far.is_some(),
            gave_up,
            party: self.friends.as_deref().map(|it| party(it).ok_or_else(unread)).transpose()?,
            only_via: Some(ICE.into()),
            token: self.token.clone(),
            ..Entry::default()
        })
    }
}

pub struct Queue {
    shared: Rc<Shared>,
    asking: AbortOnDropHandle<Result<Called, Error>>,
}

struct Shared {
    text: RefCell<String>,
    is_away: Cell<bool>,
}

pub struct Called {
    pub signed: Signed,
    pub card: Card,
    pub life: Life,
    pub deadline: (u64, Instant),
}

impl Queue {
    pub fn join(client: &Client, key: &SecretKey, entry: Entry) -> Queue {
        let text = RefCell::new(WAITING.into());
        let shared = Rc::new(Shared { text, is_away: Cell::new(true) });
        let asking = spawn(ask(client.clone(), key.clone(), entry, shared.clone()));
        Queue { shared, asking: AbortOnDropHandle::new(asking) }
    }

    /// It begins away.
    pub fn set_away(&self, is_away: bool) {
        self.shared.is_away.set(is_away);
    }

    pub fn text(&self) -> String {
        self.shared.text.borrow().clone()
    }

    /// Don't call it again once it has given something.
    pub fn poll(&mut self) -> Option<Result<Called, Error>> {
        now_or_never(&mut self.asking)?.ok()
    }
}

async fn ask(
    client: Client,
    key: SecretKey,
    entry: Entry,
    shared: Rc<Shared>,
) -> Result<Called, Error> {
    let (mut seeker, mut is_in) = (Seeker::new(&client, &key, entry), false);
    let (signed, life) = loop {
        // An entry that can't be withdrawn soon lapses.
        if shared.is_away.get()
            && !(is_in && client.leave(&key).await.is_err_and(|it| it.is("called")))
        {
            if is_in {
                shared.text.replace("You have left the queue.".into());
            }
            while shared.is_away.get() {
                sleep(LOOK_EVERY).await;
            }
            shared.text.replace(WAITING.into());
        }
        is_in = true;
        let text = match seeker.step().await {
            Ok(Step::Called(signed, life)) => break (signed, life),
            Ok(Step::Waiting) => match seeker.waiting() {
                None => WAITING.into(),
                Some(1) => format!("{WAITING} Nobody else is in the queue."),
                Some(count) => format!("{WAITING} {count} players are in the queue."),
            },
            Err(error) if !error.is("barred") => return Err(error),
            Ok(Step::HeldUp(error)) | Err(error) => format!("Waiting, since {}", in_words(&error)),
        };
        shared.text.replace(text);
    };
    let call = client.open_call(&signed, &key.public())?;
    let (roster, called_off_at) = client.by_own_clock(&call)?;
    let grid = Grid::of_choices(call.entrants.iter().map(|it| &*it.choice), call.seed());
    let names = call.entrants.into_iter().map(|it| it.name);
    let card = Card { grid, ..Card::of_roster(&roster, call.seconds, names) };
    let start_by = roster.start_by().ok_or(Error::NotTheLeague)?;
    Ok(Called { signed, card, life, deadline: (start_by, called_off_at) })
}
