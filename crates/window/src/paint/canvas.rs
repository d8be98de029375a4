//! Flat shapes and text, on a [`Surface`]: pixels in memory, or a browser's canvas.

#[cfg(target_arch = "wasm32")]
mod element;
#[cfg(not(target_arch = "wasm32"))]
mod pixels;

use super::INK;
#[cfg(target_arch = "wasm32")]
pub use element::Surface;
#[cfg(not(target_arch = "wasm32"))]
pub use pixels::Surface;

/// A spot on the screen, from the top left.
pub type Spot = (f32, f32);

#[derive(Clone, Copy)]
pub struct Colour {
    pub rgb: [f32; 3],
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
pub struct Shape {
    corners: Vec<Spot>,
    /// How many of those each outline has.
    lengths: Vec<usize>,
}

impl Shape {
    pub fn add(&mut self, corners: &[Spot]) {
        if !corners.is_empty() {
            self.corners.extend(corners);
            self.lengths.push(corners.len());
        }
    }

    /// The first corner of each, and the rest.
    fn outlines(&self) -> impl Iterator<Item = (&Spot, &[Spot])> {
        let mut rest = &self.corners[..];
        self.lengths.iter().filter_map(move |&length| rest.split_off(..length)?.split_first())
    }
}

pub struct Canvas(pub Surface);

impl Canvas {
    /// Paints over everything, in a colour for each row. Those must be the same at every call.
    pub fn backdrop(&mut self, colour: impl Fn(usize) -> Colour) {
        self.0.backdrop(colour);
    }

    pub fn fill(&mut self, shape: Shape, colour: Colour) {
        self.0.fill(&shape, colour, true);
    }

    /// Several times faster, and as good for a shape that differs little from what is behind it.
    pub fn fill_roughly(&mut self, shape: Shape, colour: Colour) {
        self.0.fill(&shape, colour, false);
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

    pub fn circle(&mut self, centre: Spot, radius: f32, colour: Colour) {
        self.0.circle(centre, radius, colour);
    }

    pub fn rectangle(&mut self, corner: Spot, size: Spot, colour: Colour) {
        self.0.rectangle(corner, size, colour);
    }

    /// A rectangle that leans forward, as the type does.
    pub fn plate(&mut self, (x, y): Spot, (width, height): Spot, colour: Colour) {
        let (lean, right, bottom) = (height / 10.0, x + width, y + height);
        let corners =
            [(x + lean, y), (right + lean, y), (right - lean, bottom), (x - lean, bottom)];
        self.rough_polygon(&corners, colour);
    }

    pub fn width(&self, text: &str, size: u16) -> f32 {
        self.0.width(text, size)
    }

    /// The largest size up to `size` at which `text` fits in `room`.
    pub fn size_to_fit(&self, text: &str, size: u16, room: f32) -> u16 {
        size.min((f32::from(size) * room / self.width(text, size)) as u16)
    }

    /// One line of text with a drop shadow, whose baseline passes through the spot.
    pub fn text(&mut self, (x, y): Spot, text: &str, style: Type) {
        let x = x - self.width(text, style.size) * style.anchor;
        let drop = (f32::from(style.size) / 22.0).max(1.0);
        self.0.ink((x + drop, y + drop), text, style.size, INK.faded(0.8 * style.colour.alpha));
        self.0.ink((x, y), text, style.size, style.colour);
    }
}
