//! Drawing on the CPU, into a plain buffer.

use std::collections::HashMap;
use std::ops::Range;

use ab_glyph::{Font, FontRef, ScaleFont};
use tiny_skia::{FillRule, IntSize, Paint, Path, PathBuilder, Pixmap, Rect, Transform};

use super::{Colour, Shape, Spot};
use crate::paint::{HEIGHT, WIDTH};

/// An inked pixel of a glyph: right, down and coverage.
type Dot = (i32, i32, f32);

pub struct Surface {
    pixmap: Pixmap,
    pixels: Vec<u32>,
    /// While a pane is drawn, `pixmap` is only as wide as that. This is its first column, and the picture that it goes into.
    whole: Option<(usize, Pixmap)>,
    font: FontRef<'static>,
    /// By letter and size.
    glyphs: HashMap<(char, u16), Vec<Dot>>,
}

impl Surface {
    pub fn new() -> Surface {
        let size = IntSize::from_wh(WIDTH as u32, HEIGHT as u32);
        let pixmap = size.and_then(|size| Pixmap::from_vec(vec![255; WIDTH * HEIGHT * 4], size));
        let font = FontRef::try_from_slice(dejavu::sans_condensed::bold_oblique());
        Surface {
            pixmap: pixmap.expect("the size is a constant"),
            pixels: Vec::new(),
            whole: None,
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

    /// Of what is drawn until [`end_pane`](Surface::end_pane), only the middle shows, and that in these `columns`.
    pub fn begin_pane(&mut self, columns: Range<usize>) {
        let pane = Pixmap::new(columns.len() as u32, HEIGHT as u32).expect("no pane is empty");
        self.whole = Some((columns.start, std::mem::replace(&mut self.pixmap, pane)));
    }

    pub fn end_pane(&mut self) {
        let Some((column, whole)) = self.whole.take() else { return };
        let pane = std::mem::replace(&mut self.pixmap, whole);
        let drawn = pane.data().chunks(pane.width() as usize * 4);
        for (row, drawn) in self.pixmap.data_mut().chunks_mut(WIDTH * 4).zip(drawn) {
            row[column * 4..][..drawn.len()].copy_from_slice(drawn);
        }
    }

    /// The columns that `pixmap` has, and how many of the picture's it lacks on the left.
    fn columns(&self) -> (usize, usize) {
        let width = self.pixmap.width() as usize;
        (width, (WIDTH - width) / 2)
    }

    fn shift(&self) -> Transform {
        Transform::from_translate(-(self.columns().1 as f32), 0.0)
    }

    pub fn backdrop(&mut self, colour: impl Fn(usize) -> Colour) {
        let (width, _) = self.columns();
        for (y, row) in self.pixmap.data_mut().as_chunks_mut().0.chunks_mut(width).enumerate() {
            let [r, g, b] = colour(y).rgb.map(|value| value as u8);
            row.fill([r, g, b, 255]);
        }
    }

    pub fn fill(&mut self, shape: &Shape, colour: Colour, anti_alias: bool) {
        let mut path = PathBuilder::new();
        for (&(x, y), rest) in shape.outlines() {
            path.move_to(x, y);
            rest.iter().for_each(|&(x, y)| path.line_to(x, y));
            path.close();
        }
        self.fill_path(path.finish(), &Paint { anti_alias, ..paint(colour) });
    }

    pub fn circle(&mut self, (x, y): Spot, radius: f32, colour: Colour) {
        self.fill_path(PathBuilder::from_circle(x, y, radius), &paint(colour));
    }

    fn fill_path(&mut self, path: Option<Path>, paint: &Paint) {
        let Some(path) = path else { return };
        self.pixmap.fill_path(&path, paint, FillRule::Winding, self.shift(), None);
    }

    pub fn rectangle(&mut self, (x, y): Spot, (width, height): Spot, colour: Colour) {
        if let Some(rect) = Rect::from_xywh(x - self.columns().1 as f32, y, width, height) {
            let paint = Paint { anti_alias: false, ..paint(colour) };
            self.pixmap.fill_rect(rect, &paint, Transform::identity(), None);
        }
    }

    pub fn width(&self, text: &str, size: u16) -> f32 {
        let font = self.font.as_scaled(f32::from(size));
        text.chars().map(|letter| font.h_advance(font.glyph_id(letter))).sum()
    }

    pub fn ink(&mut self, (mut x, y): Spot, text: &str, size: u16, colour: Colour) {
        let font = self.font.as_scaled(f32::from(size));
        let (width, lacking) = self.columns();
        let data = self.pixmap.data_mut();
        x -= lacking as f32;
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
                if column < width && row < HEIGHT {
                    colour.blend_into(&mut data[(row * width + column) * 4..], coverage);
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

impl Colour {
    fn blend_into(self, pixel: &mut [u8], coverage: f32) {
        let alpha = (self.alpha * coverage * 256.0) as u16;
        for (channel, value) in pixel.iter_mut().zip(self.rgb) {
            *channel = ((value as u16 * alpha + u16::from(*channel) * (256 - alpha)) >> 8) as u8;
        }
    }
}
