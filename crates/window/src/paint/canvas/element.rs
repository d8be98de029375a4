//! Drawing on a browser's canvas, which is sharp at any size and needs no font to be downloaded.

use std::cell::Cell;
use std::f64::consts::TAU;
use std::ops::Range;

use wasm_bindgen::JsCast;
use web_sys::{CanvasRenderingContext2d, HtmlCanvasElement};

use super::{Colour, Shape, Spot};
use crate::paint::{HEIGHT, WIDTH};

const FONTS: &str = "'DejaVu Sans Condensed','Roboto Condensed','Arial Narrow',sans-serif-condensed,Arial,sans-serif";
/// A size here is the height of a line, and in CSS that of the letters alone.
const LETTERS_TO_LINE: f32 = 0.8;
/// Flat bands this high look like a gradient, and with no GPU are much cheaper.
const BAND: usize = 4;

pub struct Surface {
    element: HtmlCanvasElement,
    context: CanvasRenderingContext2d,
    /// The backdrop: the row at which each band ends, and its colour.
    bands: Vec<(usize, String)>,
    font_size: Cell<Option<u16>>,
    /// How far right the pane that is being drawn is of the middle.
    shift: f64,
}

impl Surface {
    pub fn on(element: HtmlCanvasElement) -> Option<Surface> {
        let context = element.get_context("2d").ok()??.dyn_into().ok()?;
        Some(Surface {
            element,
            context,
            bands: Vec::new(),
            font_size: Cell::new(None),
            shift: 0.0,
        })
    }

    /// Of what is drawn until [`end_pane`](Surface::end_pane), only the middle shows, and that in these `columns`.
    pub fn begin_pane(&mut self, columns: Range<usize>) {
        let edge =
            |column| (column as f64 * f64::from(self.element.width()) / WIDTH as f64).round();
        let (left, right) = (edge(columns.start), edge(columns.end));
        let _ = self.context.reset_transform();
        self.context.save();
        self.context.begin_path();
        self.context.rect(left, 0.0, right - left, self.element.height().into());
        self.context.clip();
        self.shift = ((columns.start + columns.end) as f64 - WIDTH as f64) / 2.0;
    }

    pub fn end_pane(&mut self) {
        self.context.restore();
        self.shift = 0.0;
        self.fit();
    }

    fn fit(&self) {
        let (width, height) = (f64::from(self.element.width()), f64::from(self.element.height()));
        let _ = self.context.scale(width / WIDTH as f64, height / HEIGHT as f64);
        let _ = self.context.translate(self.shift, 0.0);
        self.font_size.set(None);
    }

    /// It begins each picture. The page may have resized the canvas since the last, which resets its context.
    pub fn backdrop(&mut self, colour: impl Fn(usize) -> Colour) {
        let (width, height) = (f64::from(self.element.width()), f64::from(self.element.height()));
        if self.bands.is_empty() {
            self.bands.extend((0..HEIGHT).step_by(BAND).map(|y| (y + BAND, css(colour(y)))));
            self.bands
                .dedup_by(|lower, upper| (lower.1 == upper.1).then(|| upper.0 = lower.0).is_some());
        }
        // On whole pixels, so that no seam shows.
        let _ = self.context.reset_transform();
        let mut top = 0.0;
        for (bottom, colour) in &self.bands {
            let bottom = (*bottom as f64 * (height / HEIGHT as f64)).round();
            self.context.set_fill_style_str(colour);
            self.context.fill_rect(0.0, top, width, bottom - top);
            top = bottom;
        }
        self.fit();
    }

    pub fn fill(&mut self, shape: &Shape, colour: Colour, _anti_alias: bool) {
        self.context.begin_path();
        for (&(x, y), rest) in shape.outlines() {
            self.context.move_to(x.into(), y.into());
            rest.iter().for_each(|&(x, y)| self.context.line_to(x.into(), y.into()));
        }
        self.dipped(colour).fill();
    }

    pub fn circle(&mut self, (x, y): Spot, radius: f32, colour: Colour) {
        self.context.begin_path();
        let _ = self.context.arc(x.into(), y.into(), radius.into(), 0.0, TAU);
        self.dipped(colour).fill();
    }

    pub fn rectangle(&mut self, (x, y): Spot, (width, height): Spot, colour: Colour) {
        self.dipped(colour).fill_rect(x.into(), y.into(), width.into(), height.into());
    }

    pub fn width(&self, text: &str, size: u16) -> f32 {
        self.set_font(size);
        self.context.measure_text(text).map_or(0.0, |metrics| metrics.width() as f32)
    }

    pub fn ink(&mut self, (x, y): Spot, text: &str, size: u16, colour: Colour) {
        self.set_font(size);
        let _ = self.dipped(colour).fill_text(text, x.into(), y.into());
    }

    fn set_font(&self, size: u16) {
        if self.font_size.replace(Some(size)) != Some(size) {
            let pixels = (f32::from(size) * LETTERS_TO_LINE).round() as u16;
            self.context.set_font(&format!("italic bold {pixels}px {FONTS}"));
        }
    }

    fn dipped(&self, colour: Colour) -> &CanvasRenderingContext2d {
        self.context.set_fill_style_str(&css(colour));
        &self.context
    }
}

fn css(colour: Colour) -> String {
    let [r, g, b] = colour.rgb.map(|value| value as u8);
    format!("#{:08x}", u32::from_be_bytes([r, g, b, (colour.alpha * 255.0) as u8]))
}
