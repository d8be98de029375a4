//! A spectator in a browser.

use serde::Serialize;
use skidline_sync::RaceResult;
use skidline_watch::webrtc::{Channels, Follow, Usher, Venue};
use skidline_watch::{Link, Options};
use skidline_webrtc::{Endpoint, now, random};
use skidline_window::{Stage, Stand};
use wasm_bindgen::prelude::*;
use web_sys::HtmlCanvasElement;

use crate::picture::Picture;

/// What the page shows around the canvas.
#[derive(Default, Serialize)]
struct Status {
    /// `waiting`, `watching` or `seen`.
    phase: &'static str,
    text: String,
    /// The link to this very race.
    link: Option<String>,
    ranking: Vec<String>,
    frame: i32,
    /// Its own game came to the result.
    has_confirmed: bool,
    feed: Option<String>,
    viewers: usize,
}

#[wasm_bindgen]
pub struct Viewer {
    endpoint: Endpoint,
    options: Options,
    /// While a `follow` link has no race.
    usher: Option<Usher>,
    stand: Option<(Link, Stand<Channels>)>,
    picture: Picture,
}

#[wasm_bindgen]
impl Viewer {
    /// `link` is a `watch` or a `follow` link. It feeds so many `places`.
    #[wasm_bindgen(constructor)]
    pub fn new(canvas: HtmlCanvasElement, link: &str, places: usize) -> Result<Viewer, JsError> {
        let picture = Picture::on(canvas)?;
        let options = Options { places, ..Options::default() };
        if link.contains("#follow=") {
            let follow: Follow = link.parse()?;
            let endpoint = follow.venue.enter()?;
            let usher = Some(Usher::new(endpoint.clone(), &follow));
            return Ok(Viewer { endpoint, options, usher, stand: None, picture });
        }
        let link: Link = link.parse()?;
        let venue = Venue::of(&link)
            .ok_or_else(|| JsError::new("that link is for `skidline watch` alone"))?;
        let mut viewer =
            Viewer { endpoint: venue.enter()?, options, usher: None, stand: None, picture };
        viewer.sit_down(link);
        Ok(viewer)
    }

    /// Call it at each animation frame, and from a timer, which goes on in a hidden tab.
    pub fn tick(&mut self) -> Result<(), JsError> {
        if let Some(link) = self.usher.as_mut().map_or(Ok(None), |usher| usher.poll(now()))? {
            self.sit_down(link);
        }
        if let Some((_, stand)) = &mut self.stand {
            stand.tick(now());
            while let Some(news) = stand.spectator.poll_news() {
                web_sys::console::info_1(&news.to_string().into());
            }
        }
        Ok(())
    }

    pub fn paint(&mut self, is_narrow: bool) -> Option<String> {
        self.picture.paint(&self.stand.as_ref()?.1.scene, is_narrow)
    }

    /// Moves the camera to the next kart.
    pub fn follow_next(&mut self) {
        self.stand.iter_mut().for_each(|(_, stand)| stand.scene.follow_next());
    }

    /// The race's `result.json`.
    pub fn result(&self) -> Option<String> {
        self.stand.as_ref()?.1.spectator.result().map(RaceResult::to_json)
    }

    /// Its `roster.json`.
    pub fn roster(&self) -> Option<String> {
        serde_json::to_string(self.stand.as_ref()?.1.spectator.roster()?).ok()
    }

    /// What to show, as JSON.
    pub fn status(&self) -> Result<String, JsError> {
        let Some((link, Stand { spectator, scene, .. })) = &self.stand else {
            let text = match self.endpoint.is_introduced() {
                true => "Waiting for the race to begin…",
                false => "Looking for the server that introduces spectators…",
            };
            return Ok(serde_json::to_string(&Status {
                phase: "waiting",
                text: text.into(),
                ..Status::default()
            })?);
        };
        let mut status = Status {
            phase: "watching",
            link: Some(link.to_string()),
            frame: scene.race.frame().0,
            has_confirmed: spectator.has_confirmed(),
            feed: spectator.feed().map(|feed| feed.to_string()),
            viewers: spectator.viewers(),
            ..Status::default()
        };
        if let Stage::Over(verdict) = &scene.stage {
            status.ranking =
                verdict.ranking.iter().map(|&seat| scene.names[seat].clone()).collect();
            (status.phase, status.text) = ("seen", verdict.summary.clone());
        }
        Ok(serde_json::to_string(&status)?)
    }
}

impl Viewer {
    fn sit_down(&mut self, link: Link) {
        let channels = Channels::new(self.endpoint.clone());
        let stand = Stand::new(&link, channels, &self.options, random().0, now());
        (self.usher, self.stand) = (None, Some((link, stand)));
    }
}
