//! The canvas that every mode draws on.

use serde_json::json;
use skidline_window::{Board, Painter, Scene};
use wasm_bindgen::JsError;
use web_sys::HtmlCanvasElement;

pub struct Picture(Painter);

impl Picture {
    pub fn on(canvas: HtmlCanvasElement) -> Result<Picture, JsError> {
        Painter::on(canvas).map(Picture).ok_or_else(|| JsError::new("the canvas can't be drawn on"))
    }

    /// A narrow picture leaves its words to the page, and gives them as JSON.
    pub fn paint(&mut self, scene: &Scene, is_narrow: bool) -> Option<String> {
        if !is_narrow {
            self.0.paint(scene);
            return None;
        }
        let Board { place, lap, standings, message } = self.0.paint_narrow(scene);
        let standings = standings.iter().map(|it| json!([it.name, it.note, it.rgb, it.is_own]));
        Some(json!([place, lap, Vec::from_iter(standings), message]).to_string())
    }
}
