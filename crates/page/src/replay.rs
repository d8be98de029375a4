//! A replay in a browser.

use serde::Deserialize;
use serde_json::Deserializer;
use skidline_kart::Skidline;
use skidline_lobby::Card;
use skidline_sync::{Frame, InvalidReplay, Outcome};
use skidline_watch::{BadRecording, Rerun};
use skidline_window::{Scene, Stage, Verdict, beside_result};
use wasm_bindgen::prelude::*;
use web_sys::HtmlCanvasElement;

use crate::picture::Picture;

/// The files of one race.
#[wasm_bindgen]
#[derive(Default)]
pub struct Files {
    files: Vec<Vec<u8>>,
    names: Vec<String>,
}

/// A roster that a page has saved.
#[derive(Deserialize)]
struct Named {
    names: Vec<String>,
}

#[wasm_bindgen]
impl Files {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Files {
        Files::default()
    }

    /// The players' names are in a page's roster, or in the `card` of a native seat's folder.
    pub fn add(&mut self, file: Vec<u8>) {
        let card = postcard::from_bytes::<Card>(&file).ok().filter(|it| it.roster().is_ok());
        if let Some(card) = card {
            self.names = card.names().0.into();
            return;
        }
        if let Ok(Named { names }) = Named::deserialize(&mut Deserializer::from_slice(&file)) {
            self.names = names;
        }
        self.files.push(file);
    }

    /// Whether more files could make them play.
    pub fn are_too_few(&self) -> bool {
        use BadRecording::{Invalid, NoResult, NoRoster};
        matches!(
            self.open(),
            Err(NoRoster
                | NoResult
                | Invalid(InvalidReplay::Empty | InvalidReplay::Missing { .. }))
        )
    }

    fn open(&self) -> Result<Rerun<Skidline>, BadRecording> {
        Rerun::open(&self.files, Skidline::from_text)
    }
}

#[wasm_bindgen]
pub struct Projector {
    rerun: Rerun<Skidline>,
    scene: Scene,
    verdict: Verdict,
    picture: Picture,
}

#[wasm_bindgen]
impl Projector {
    /// Fails unless the inputs are all signed, and lead to the result.
    #[wasm_bindgen(constructor)]
    pub fn new(canvas: HtmlCanvasElement, files: Files) -> Result<Projector, JsError> {
        let picture = Picture::on(canvas)?;
        let rerun = files.open().map_err(|it| JsError::new(&in_words(it)))?;
        let star = match &rerun.race.statement.outcome {
            Outcome::Finished { ranking, .. } => ranking[0],
            Outcome::Void { cheater } => *cheater,
        };
        let mut scene =
            Scene { prompt: String::new(), ..Scene::new(rerun.race.game.clone(), star) };
        scene.names.0.iter_mut().zip(files.names).for_each(|(name, given)| *name = given);
        scene.set_names(beside_result(&scene.names, &rerun.roster));
        let verdict = Verdict::of_result(&rerun.result, &rerun.roster, &scene.names);
        Ok(Projector { rerun, scene, verdict, picture })
    }

    pub fn last_frame(&self) -> i32 {
        self.rerun.race.last.0
    }

    /// How far it is proved and who raced, then which race it is by the roster that came with it, and the identity of its result.
    pub fn title(&self) -> String {
        let Projector { rerun: Rerun { roster, result, .. }, scene, verdict, .. } = self;
        let names = scene.names.0[..roster.seats().len()].join(", ");
        format!("{}: {names}\n{}, result {}", verdict.summary, roster.race(), result.id())
    }

    /// Draws the race as it was so many frames in.
    pub fn paint(&mut self, at: f64, is_narrow: bool) -> Option<String> {
        let (Projector { rerun, scene, .. }, frame) = (&mut *self, Frame(at.ceil() as i32));
        rerun.seek(frame);
        let [previous, state] = rerun.states();
        scene.race.blend(previous, state, ((1.0 - (at.ceil() - at)) * 256.0) as u16);
        (scene.presence, scene.news) = Default::default();
        for &(from, seat, change, why) in rerun.race.changes.iter().take_while(|it| it.0 <= frame) {
            scene.rule(seat, change, why);
            scene.news.last_mut().into_iter().for_each(|news| news.0 = from);
        }
        let is_over = frame >= rerun.race.last;
        self.scene.stage = if is_over { Stage::Over(self.verdict.clone()) } else { Stage::Racing };
        self.picture.paint(&self.scene, is_narrow)
    }

    /// Moves the camera to the next kart.
    pub fn follow_next(&mut self) {
        self.scene.follow_next();
    }
}

fn in_words(problem: BadRecording) -> String {
    match problem {
        BadRecording::Malformed(it) if it.unreadable().is_none() => {
            web_sys::console::info_1(&it.to_string().into());
            "That is no replay. Choose the race.skid that this page saved, or inputs.replay, result.json, \
             roster.json and card from a race's folder"
                .into()
        }
        BadRecording::Invalid(InvalidReplay::Missing { .. }) => {
            "That replay has a gap: its file is cut short, or its player missed part of the race. Choose a rival's too"
                .into()
        }
        other => other.to_string(),
    }
}
