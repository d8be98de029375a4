//! Flat shapes and text.

use std::collections::HashMap;

use ab_glyph::{Font, FontRef, ScaleFont};
use tiny_skia::{FillRule, IntSize, Paint, PathBuilder, Pixmap, Rect, Transform};

use super::{HEIGHT, INK, WIDTH};

/// A spot on the screen, from the top left.
pub type Spot = (f32, f32);

#[derive(Clone, Copy)]
pub struct Colour {
    rgb: [f32; 3],
    alpha: f32,
}

impl Colour {
    pub const fn hex(rgb: u32) -> Colour {
        let [_, r, g, b] = rgb.to_be_bytes();
        Colour { rgb: [r as f32, g as f32, b as f32], alpha: 1.0 }
    }

    pub fn faded(self, opacity: f32) -> Colour {
        Colour { alpha: self.alpha * opacity.clamp(0.0, 1.0), ..self }
    }

    /// `share` of the way to `other`, and as opaque as before.
    pub fn toward(self, other: Colour, share: f32) -> Colour {
        let mix = |n: usize| self.rgb[n] + (other.rgb[n] - self.rgb[n]) * share.clamp(0.0, 1.0);
        Colour { rgb: [0, 1, 2].map(mix), ..self }
    }

    fn blend_into(self, pixel: &mut [u8], coverage: f32) {
        let alpha = (self.alpha * coverage * 256.0) as u16;
        for (channel, value) in pixel.iter_mut().zip(self.rgb) {
            *channel = ((value as u16 * alpha + u16::from(*channel) * (256 - alpha)) >> 8) as u8;
        }
    }
}

/// How text is set: its height in pixels, its colour, and where it lies about its spot.
#[derive(Clone, Copy)]
pub struct Type {
    size: u16,
    colour: Colour,
    /// The share of its width that is left of the spot.
    anchor: f32,
}

impl Type {
    pub fn left(size: u16, colour: Colour) -> Type {
        Type { size, colour, anchor: 0.0 }
    }

    pub fn centred(size: u16, colour: Colour) -> Type {
        Type { size, colour, anchor: 0.5 }
    }

    pub fn right(size: u16, colour: Colour) -> Type {
        Type { size, colour, anchor: 1.0 }
    }
}

/// Any number of outlines, filled as one so that no seam shows between them.
#[derive(Default)]
pub struct Shape(PathBuilder);

impl Shape {
    pub fn add(&mut self, corners: &[Spot]) {
        if let [(x, y), rest @ ..] = corners {
            self.0.move_to(*x, *y);
            rest.iter().for_each(|&(x, y)| self.0.line_to(x, y));
            self.0.close();
        }
    }
}

/// An inked pixel of a glyph: right, down and coverage.
type Dot = (i32, i32, f32);

pub struct Canvas {
    pixmap: Pixmap,
    pixels: Vec<u32>,
    font: FontRef<'static>,
    /// By letter and size.
    glyphs: HashMap<(char, u16), Vec<Dot>>,
}

impl Canvas {
    pub fn new() -> Canvas {
        let size = IntSize::from_wh(WIDTH as u32, HEIGHT as u32);
        let pixmap = size.and_then(|size| Pixmap::from_vec(vec![255; WIDTH * HEIGHT * 4], size));
        let font = FontRef::try_from_slice(dejavu::sans_condensed::bold_oblique());
        Canvas {
            pixmap: pixmap.expect("the size is a constant"),
            pixels: Vec::new(),
            font: font.expect("the font is built in"),
            glyphs: HashMap::new(),
        }
    }

    pub fn pixels(&mut self) -> &[u32] {
        let (rgba, _) = self.pixmap.data().as_chunks();
        self.pixels.clear();
        self.pixels.extend(rgba.iter().map(|&pixel| u32::from_be_bytes(pixel) >> 8));
        &self.pixels
    }

    /// Paints over one whole row.
    pub fn row(&mut self, y: usize, colour: Colour) {
        let [r, g, b] = colour.rgb.map(|value| value as u8);
        self.pixmap.data_mut().as_chunks_mut().0[y * WIDTH..][..WIDTH].fill([r, g, b, 255]);
    }

    pub fn fill(&mut self, shape: Shape, colour: Colour) {
        self.fill_with(shape, &paint(colour));
    }

    /// Several times faster, and as good for a shape that differs little from what is behind it.
    pub fn fill_roughly(&mut self, shape: Shape, colour: Colour) {
        self.fill_with(shape, &Paint { anti_alias: false, ..paint(colour) });
    }

    fn fill_with(&mut self, shape: Shape, paint: &Paint) {
        let Some(path) = shape.0.finish() else { return };
        self.pixmap.fill_path(&path, paint, FillRule::Winding, Transform::identity(), None);
    }

    pub fn rough_polygon(&mut self, corners: &[Spot], colour: Colour) {
        let mut shape = Shape::default();
        shape.add(corners);
        self.fill_roughly(shape, colour);
    }

    pub fn polygon(&mut self, corners: &[Spot], colour: Colour) {
        let mut shape = Shape::default();
        shape.add(corners);
        self.fill(shape, colour);
    }

    pub fn circle(&mut self, (x, y): Spot, radius: f32, colour: Colour) {
        let mut shape = Shape::default();
        shape.0.push_circle(x, y, radius);
        self.fill(shape, colour);
    }

    pub fn rectangle(&mut self, (x, y): Spot, (width, height): Spot, colour: Colour) {
        if let Some(rect) = Rect::from_xywh(x, y, width, height) {
            let paint = Paint { anti_alias: false, ..paint(colour) };
            self.pixmap.fill_rect(rect, &paint, Transform::identity(), None);
        }
    }

    /// A rectangle that leans forward, as the type does.
    pub fn plate(&mut self, (x, y): Spot, (width, height): Spot, colour: Colour) {
        let (lean, right, bottom) = (height / 10.0, x + width, y + height);
        let corners =
            [(x + lean, y), (right + lean, y), (right - lean, bottom), (x - lean, bottom)];
        self.rough_polygon(&corners, colour);
    }

    pub fn width(&self, text: &str, size: u16) -> f32 {
        let font = self.font.as_scaled(f32::from(size));
        text.chars().map(|letter| font.h_advance(font.glyph_id(letter))).sum()
    }

    /// One line of text with a drop shadow, whose baseline passes through the spot.
    pub fn text(&mut self, (x, y): Spot, text: &str, style: Type) {
        let x = x - self.width(text, style.size) * style.anchor;
        let drop = (f32::from(style.size) / 22.0).max(1.0);
        self.ink((x + drop, y + drop), text, style.size, INK.faded(0.8 * style.colour.alpha));
        self.ink((x, y), text, style.size, style.colour);
    }

    fn ink(&mut self, (mut x, y): Spot, text: &str, size: u16, colour: Colour) {
        let font = self.font.as_scaled(f32::from(size));
        let data = self.pixmap.data_mut();
        for letter in text.chars() {
            let dots = self.glyphs.entry((letter, size)).or_insert_with(|| {
                let mut dots = Vec::new();
                if let Some(outline) = font.outline_glyph(font.scaled_glyph(letter)) {
                    let corner = outline.px_bounds().min;
                    let (left, top) = (corner.x as i32, corner.y as i32);
                    outline.draw(|x, y, ink| {
                        dots.push((left + x as i32, top + y as i32, ink.min(1.0)))
                    });
                }
                dots.retain(|&(_, _, coverage)| coverage > 0.01);
                dots
            });
            for &(right, down, coverage) in dots.iter() {
                let (column, row) =
                    ((x.round() as i32 + right) as usize, (y as i32 + down) as usize);
                if column < WIDTH && row < HEIGHT {
                    colour.blend_into(&mut data[(row * WIDTH + column) * 4..], coverage);
                }
            }
            x += font.h_advance(font.glyph_id(letter));
        }
    }
}

fn paint(colour: Colour) -> Paint<'static> {
    let (mut paint, [r, g, b]) = (Paint::default(), colour.rgb.map(|value| value as u8));
    paint.set_color_rgba8(r, g, b, (colour.alpha * 255.0) as u8);
    paint
}
