//! The sky, the road, and what stands beside it.

use std::collections::VecDeque;
use std::f32::consts::TAU;

use skidline_kart::{Kart, METRE, Point, Pose, Race, Track};
use skidline_sync::{Frame, MAX_SEATS};

use super::camera::{Camera, HORIZON, Stand};
use super::canvas::{Canvas, Colour, Shape, Type};
use super::{BANNER, CYAN, GOLD, INK, WHITE, WIDTH};

const ZENITH: Colour = Colour::hex(0x2f6fd6);
const HAZE: Colour = Colour::hex(0xffe3bd);
const GRASS: Colour = Colour::hex(0x3f9e4d);
const TARMAC: Colour = Colour::hex(0x41465a);
const EDGE: i64 = Track::HALF_WIDTH;
/// The road is drawn in pieces this long.
const PIECE: i64 = 2 * METRE;
const MOST_SKID_MARKS: usize = 900;

pub fn sky(canvas: &mut Canvas, camera: &Camera) {
    canvas.backdrop(|y| {
        let below = y as f32 - HORIZON;
        if below < 0.0 {
            ZENITH.toward(HAZE, (y as f32 / HORIZON).powf(1.7))
        } else {
            GRASS.toward(HAZE, 0.55 / (1.0 + below / 14.0))
        }
    });
    // Whole numbers of waves to a turn, so that the skyline meets itself.
    let ranges = [(0x8fa3d1, 62.0, [5.0, 13.0, 29.0]), (0x5f9c86, 26.0, [7.0, 11.0, 19.0])];
    for (colour, height, waves) in ranges {
        let mut ridge = vec![(WIDTH as f32, HORIZON), (0.0, HORIZON)];
        ridge.extend((0..=WIDTH).step_by(8).map(|x| {
            let angle = camera.bearing() - (x as f32 / WIDTH as f32 - 0.5) * TAU / 4.0;
            let peaks =
                waves.iter().map(|&wave: &f32| 1.0 - (angle * wave / 2.0 + wave).sin().abs());
            let lift: f32 = peaks.zip([0.8, 0.4, 0.15]).map(|(peak, weight)| peak * weight).sum();
            (x as f32, HORIZON - height * (0.2 + lift))
        }));
        canvas.rough_polygon(&ridge, Colour::hex(colour));
    }
}

/// Paint on the road, in road coordinates.
struct Decal<'a> {
    camera: &'a Camera,
    track: &'a Track,
    shape: Shape,
}

impl Decal<'_> {
    fn add(&mut self, corners: &[(i64, i64)]) {
        let corners = corners.iter().map(|&(along, across)| self.track.locate(along, across).at);
        self.shape.add(&self.camera.flat(&corners.collect::<Vec<_>>()));
    }

    fn patch(&mut self, along: i64, length: i64, right: i64, left: i64) {
        self.add(&[(along, right), (along + length, right), (along + length, left), (along, left)]);
    }

    /// A band between two offsets on both sides of the road, along the pieces that `wanted` picks.
    fn bands(&mut self, inner: i64, outer: i64, wanted: impl Fn(i64) -> bool) {
        for piece in (0..Track::LAP / PIECE).filter(|&piece| wanted(piece)) {
            self.patch(piece * PIECE, PIECE, inner, outer);
            self.patch(piece * PIECE, PIECE, -outer, -inner);
        }
    }

    fn fill(&mut self, canvas: &mut Canvas, colour: Colour) {
        canvas.fill(std::mem::take(&mut self.shape), colour);
    }

    fn fill_roughly(&mut self, canvas: &mut Canvas, colour: Colour) {
        canvas.fill_roughly(std::mem::take(&mut self.shape), colour);
    }
}

pub fn ground(canvas: &mut Canvas, camera: &Camera, track: &Track, marks: &SkidMarks) {
    let mut decal = Decal { camera, track, shape: Shape::default() };
    let kerb = EDGE + METRE * 7 / 10;
    decal.bands(EDGE, 2 * EDGE, |piece| piece % 6 < 3);
    decal.fill_roughly(canvas, Colour::hex(0x52b25a));
    (0..Track::LAP / PIECE).for_each(|piece| decal.patch(piece * PIECE, PIECE, -EDGE, EDGE));
    // The kerbs cover its edges.
    decal.fill_roughly(canvas, TARMAC);
    decal.bands(EDGE - METRE / 20, kerb, |_| true);
    decal.fill(canvas, Colour::hex(0xf2efe6));
    // Red kerbs mark exactly where a skid charges.
    decal.bands(EDGE - METRE / 20, kerb, |piece| piece % 2 == 0 && track.bend(piece * PIECE) != 0);
    decal.fill(canvas, BANNER);
    for piece in (1..Track::LAP / PIECE).step_by(3) {
        decal.patch(piece * PIECE, PIECE, -METRE / 12, METRE / 12);
    }
    for square in (0..30).filter(|square| (square / 10 + square) % 2 == 0) {
        let across = square % 10 * METRE - EDGE;
        decal.patch(square / 10 * METRE, METRE, across, across + METRE);
    }
    decal.fill(canvas, Colour::hex(0xdfe2ea));
    marks.quads.iter().for_each(|quad| decal.shape.add(&camera.flat(quad)));
    decal.fill_roughly(canvas, INK.faded(0.4));
    pads(canvas, &mut decal);
}

fn pads(canvas: &mut Canvas, decal: &mut Decal) {
    let reach = Track::PAD_REACH;
    for (along, across) in Track::PADS {
        decal.patch(along - reach, 2 * reach, across - reach, across + reach);
    }
    decal.fill(canvas, CYAN);
    for (along, across) in Track::PADS {
        for arrow in [-4, 0] {
            let corners = [(0, -4), (2, 0), (0, 4), (2, 4), (4, 0), (2, -4)];
            decal.add(
                &corners.map(|(a, b)| (along + (arrow + a) * reach / 5, across + b * reach / 5)),
            );
        }
    }
    decal.fill(canvas, WHITE);
}

/// The rubber that skidding karts have left, the only thing that the picture remembers.
#[derive(Default)]
pub struct SkidMarks {
    quads: VecDeque<[Point; 4]>,
    frame: Frame,
    /// Each kart as it was in `frame`, if it was skidding.
    last: [Option<Kart>; MAX_SEATS],
}

impl SkidMarks {
    pub fn extend(&mut self, track: &Track, race: &Race) {
        match race.frame() - self.frame {
            0..3 => return,
            3..10 => {}
            _ => *self = SkidMarks::default(),
        }
        self.frame = race.frame();
        for (kart, last) in race.karts().iter().zip(&mut self.last) {
            let skid = kart.is_skidding().then_some(*kart);
            let Some(from) = std::mem::replace(last, skid).filter(|_| skid.is_some()) else {
                continue;
            };
            for wheel in [-METRE * 7 / 10, METRE / 2] {
                let corners = [(&from, 0), (kart, 0), (kart, METRE / 5), (&from, METRE / 5)];
                self.quads.push_back(corners.map(|(kart, across)| {
                    track.locate(kart.distance - METRE / 2, kart.offset + wheel + across).at
                }));
            }
        }
        self.quads.drain(..self.quads.len().saturating_sub(MOST_SKID_MARKS));
    }
}

pub enum Prop {
    /// With a number from 0 to 1 that gives it its size and colour.
    Tree(f32),
    /// On the outside of a bend, pointing to the left (1) or the right (-1).
    Chevron(f32),
    Gantry,
}

pub fn props(track: &Track) -> impl Iterator<Item = (Pose, Prop)> {
    let trees = (0..110).map(|n: i64| {
        let scatter = n * n * 7919 % 101;
        let across = (2 * EDGE + scatter * METRE / 11) * if n % 2 == 0 { 1 } else { -1 };
        (track.locate(n * Track::LAP / 110, across), Prop::Tree((n * 37 % 11) as f32 / 10.0))
    });
    let off_the_road = |(tree, _): &(Pose, Prop)| {
        let clear = |road: &Pose| (road.at.x - tree.at.x).pow(2) + (road.at.y - tree.at.y).pow(2);
        track.centre_line().iter().step_by(2).all(|road| clear(road) > (9 * METRE).pow(2))
    };
    let chevrons = (0..Track::LAP).step_by(10 * METRE as usize).filter_map(|along| {
        let bend = Some(track.bend(along)).filter(|&bend| bend != 0)?;
        Some((track.locate(along, -bend * (EDGE + 2 * METRE)), Prop::Chevron(bend as f32)))
    });
    trees.filter(off_the_road).chain(chevrons).chain([(track.locate(0, 0), Prop::Gantry)])
}

impl Prop {
    pub fn draw(&self, canvas: &mut Canvas, stand: &Stand) {
        let ((x, y), scale) = (stand.spot([0.0; 3]), stand.scale());
        // Things melt away before they would fill the screen.
        let tint = |colour: Colour| {
            colour.toward(HAZE, stand.depth() / 420.0).faded((stand.depth() - 5.0) / 4.0)
        };
        let mut cutout = |corners: &[(f32, f32)], size: f32, colour| {
            let place =
                |&(right, up): &(f32, f32)| (x + right * size * scale, y - up * size * scale);
            canvas.rough_polygon(&corners.iter().map(place).collect::<Vec<_>>(), tint(colour));
        };
        let post = [(-0.1, 0.0), (0.1, 0.0), (0.1, 1.0), (-0.1, 1.0)];
        match *self {
            Prop::Tree(kind) => {
                let (size, leaves) =
                    (1.1 + kind * 0.6, Colour::hex(0x1f7a46).toward(GOLD, kind / 6.0));
                cutout(&post, 2.0, Colour::hex(0x6b4a32));
                let side = [
                    (0.0, 0.7),
                    (1.4, 0.8),
                    (0.7, 2.0),
                    (1.05, 2.0),
                    (0.45, 3.1),
                    (0.7, 3.1),
                    (0.0, 4.5),
                ];
                cutout(&side, size, leaves.toward(INK, 0.25));
                cutout(&side.map(|(right, up)| (0.02 - right, up)), size, leaves);
            }
            Prop::Chevron(left) => {
                cutout(&post, 0.8, INK);
                cutout(&[(-0.65, 0.7), (0.65, 0.7), (0.65, 1.7), (-0.65, 1.7)], 1.0, GOLD);
                let arrow =
                    [(0.4, 1.2), (0.0, 1.6), (-0.35, 1.6), (0.05, 1.2), (-0.35, 0.8), (0.0, 0.8)];
                cutout(&arrow.map(|(right, up)| (-right * left, up)), 1.0, INK);
            }
            Prop::Gantry => {
                for (left, right, bottom, colour) in
                    [(-6.4, -6.1, 0.0, WHITE), (6.1, 6.4, 0.0, WHITE), (-6.4, 6.4, 5.6, BANNER)]
                {
                    let corners = [(left, bottom), (right, bottom), (right, 7.0), (left, 7.0)];
                    canvas.polygon(&corners.map(|(x, up)| stand.spot([x, 0.0, up])), tint(colour));
                }
                let span = stand.spot([6.0, 0.0, 6.0]).0 - stand.spot([-6.0, 0.0, 6.0]).0;
                let style = Type::centred((span / 10.0).clamp(0.0, 120.0) as u16, tint(WHITE));
                canvas.text(stand.spot([0.0, 0.0, 5.95]), "SKIDLINE", style);
            }
        }
    }
}
