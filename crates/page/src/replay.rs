//! A replay in a browser.

use skidline_kart::{Rules, Skidline};
use skidline_sync::{Frame, Outcome};
use skidline_watch::Rerun;
use skidline_window::{Painter, Scene, Stage, Verdict};
use wasm_bindgen::prelude::*;
use web_sys::HtmlCanvasElement;

/// The files of one race.
#[wasm_bindgen]
#[derive(Default)]
pub struct Files(Vec<Vec<u8>>);

#[wasm_bindgen]
impl Files {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Files {
        Files::default()
    }

    pub fn add(&mut self, file: Vec<u8>) {
        self.0.push(file);
    }
}

#[wasm_bindgen]
pub struct Projector {
    rerun: Rerun<Skidline>,
    scene: Scene,
    verdict: Verdict,
    painter: Painter,
}

#[wasm_bindgen]
impl Projector {
    /// Fails unless the inputs are all signed, and lead to the result.
    #[wasm_bindgen(constructor)]
    pub fn new(canvas: HtmlCanvasElement, files: Files) -> Result<Projector, JsError> {
        let painter =
            Painter::on(canvas).ok_or_else(|| JsError::new("the canvas can't be drawn on"))?;
        let rerun = Rerun::open(&files.0, |rules| Rules::from_text(rules).map(Skidline::new))?;
        let star = match &rerun.race.statement.outcome {
            Outcome::Finished { ranking, .. } => ranking[0],
            Outcome::Void { cheater } => *cheater,
        };
        let scene = Scene { prompt: String::new(), ..Scene::new(rerun.race.game.clone(), star) };
        let verdict = Verdict::of_result(&rerun.result, &rerun.roster, &scene.names);
        Ok(Projector { rerun, scene, verdict, painter })
    }

    pub fn last_frame(&self) -> i32 {
        self.rerun.race.last.0
    }

    /// Which race it is, by the roster that came with it, and the identity of its result.
    pub fn title(&self) -> String {
        format!("{}, result {}", self.rerun.roster.race(), self.rerun.result.id())
    }

    /// Draws the race as it was so many frames in.
    pub fn paint(&mut self, at: f64) {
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
        self.painter.paint(&self.scene);
    }

    /// Moves the camera to the next kart.
    pub fn follow_next(&mut self) {
        self.scene.follow_next();
    }
}
