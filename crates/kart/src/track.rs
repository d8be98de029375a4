//! The circuit. Karts move in road coordinates (along, across); only drawing needs the map.

use crate::dice::Dice;
use crate::{Kart, METRE};

/// The corners that the road is smoothed from, in rough metres.
#[rustfmt::skip]
const CORNERS: [(i64, i64); 12] = [
    (10, 0), (90, 0), (160, 0), (165, 65), (105, 55), (80, 85),
    (95, 140), (25, 145), (15, 85), (-45, 90), (-70, 45), (-45, 0),
];
const WAYPOINTS: usize = 300;
const SPACING: i64 = Track::LAP / WAYPOINTS as i64;
/// A curve of a smaller radius than this counts as a bend.
const BEND_RADIUS: i64 = 70 * METRE;

/// A spot on the map, or a direction. With `x` to the right, `y` is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    /// East.
    pub x: i64,
    /// North.
    pub y: i64,
}

impl Point {
    /// The point `part / whole` of the way to `other`.
    fn toward(self, other: Point, part: i64, whole: i64) -> Point {
        Point {
            x: self.x + (other.x - self.x) * part / whole,
            y: self.y + (other.y - self.y) * part / whole,
        }
    }

    fn distance(self, other: Point) -> i64 {
        ((other.x - self.x).pow(2) + (other.y - self.y).pow(2)).isqrt()
    }

    /// A direction with this one's length, `ahead` parts forward to `left` parts leftward.
    fn veered(self, ahead: i64, left: i64) -> Point {
        let length = (ahead * ahead + left * left).isqrt().max(1);
        Point {
            x: (self.x * ahead - self.y * left) / length,
            y: (self.y * ahead + self.x * left) / length,
        }
    }
}

/// Where something is on the map and which way it points.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pose {
    /// Its centre.
    pub at: Point,
    /// A direction about one [`METRE`] long.
    pub heading: Point,
}

/// A closed road of constant width. Distance 0 is the finish line, and offsets are to the left.
#[derive(Clone, Debug)]
pub struct Track {
    centre_line: Vec<Pose>,
    /// How far the road turns left at each waypoint: one metre over the radius, times [`METRE`].
    curves: Vec<i64>,
}

impl Track {
    /// The length of the centre line.
    pub const LAP: i64 = 600 * METRE;
    /// From the centre line to either wall.
    pub const HALF_WIDTH: i64 = 5 * METRE;
    /// The centres of the boost pads, as distance and offset.
    pub const PADS: [(i64, i64); 4] = [
        (30 * METRE, -Kart::LANE),
        (175 * METRE, Kart::LANE),
        (330 * METRE, -Kart::LANE),
        (470 * METRE, Kart::LANE),
    ];
    /// Half the side of a pad, which is square.
    pub const PAD_REACH: i64 = METRE * 3 / 2;

    pub(crate) fn new(mut dice: Dice) -> Track {
        let mut shift = |metres: i64| metres * METRE + dice.between(-6 * METRE, 6 * METRE);
        let corners = CORNERS.map(|(x, y)| Point { x: shift(x), y: shift(y) });
        let outline = (0..5).fold(corners.to_vec(), |outline, _| cut_corners(&outline));
        let points = space_evenly(&outline);
        let centre_line: Vec<Pose> = sides(&points)
            .map(|(at, next)| {
                let (x, y) = ((next.x - at.x) * METRE / SPACING, (next.y - at.y) * METRE / SPACING);
                Pose { at, heading: Point { x, y } }
            })
            .collect();
        let curves = sides(&centre_line)
            .map(|(a, b)| (a.heading.x * b.heading.y - a.heading.y * b.heading.x) / SPACING)
            .collect();
        Track { centre_line, curves }
    }

    /// Evenly spaced waypoints, from the finish line once round.
    pub fn centre_line(&self) -> &[Pose] {
        &self.centre_line
    }

    /// The spot `distance` along the road and `offset` to the left, facing along the road.
    pub fn locate(&self, distance: i64, offset: i64) -> Pose {
        let index = waypoint(distance);
        let (from, to) = (self.centre_line[index], self.centre_line[(index + 1) % WAYPOINTS]);
        let past = distance.rem_euclid(SPACING);
        let centre = from.at.toward(to.at, past, SPACING);
        let heading = from.heading.toward(to.heading, past, SPACING);
        let at = Point {
            x: centre.x - heading.y * offset / METRE,
            y: centre.y + heading.x * offset / METRE,
        };
        Pose { at, heading }
    }

    /// Where to draw `kart`. Its nose points into a swerve or a skid.
    pub fn pose(&self, kart: &Kart) -> Pose {
        let Pose { at, heading } = self.locate(kart.distance, kart.offset);
        let skid = if kart.is_skidding() { self.bend(kart.distance) * kart.speed / 2 } else { 0 };
        Pose { at, heading: heading.veered(kart.speed.max(METRE / 10), kart.slide + skid) }
    }

    /// 1 in a left-hand bend, -1 in a right-hand one, and 0 where a skid would charge nothing.
    pub fn bend(&self, distance: i64) -> i64 {
        let curve = self.curve(distance);
        if curve.abs() > METRE * METRE / BEND_RADIUS { curve.signum() } else { 0 }
    }

    pub(crate) fn curve(&self, distance: i64) -> i64 {
        self.curves[waypoint(distance)]
    }

    pub(crate) fn is_pad(distance: i64, offset: i64) -> bool {
        let distance = distance.rem_euclid(Track::LAP);
        Track::PADS.iter().any(|&(along, across)| {
            (distance - along).abs().max((offset - across).abs()) < Track::PAD_REACH
        })
    }
}

fn waypoint(distance: i64) -> usize {
    (distance.rem_euclid(Track::LAP) / SPACING) as usize
}

/// Each item of a closed loop with the next.
fn sides<T: Copy>(ring: &[T]) -> impl Iterator<Item = (T, T)> {
    ring.iter().copied().zip(ring.iter().copied().cycle().skip(1))
}

/// One round of Chaikin's smoothing.
fn cut_corners(outline: &[Point]) -> Vec<Point> {
    sides(outline).flat_map(|(a, b)| [a.toward(b, 1, 4), a.toward(b, 3, 4)]).collect()
}

/// Scales `outline` to one lap and puts the waypoints on it.
fn space_evenly(outline: &[Point]) -> Vec<Point> {
    let length: i64 = sides(outline).map(|(a, b)| a.distance(b)).sum();
    let mut marks = (0..WAYPOINTS as i64).map(|n| n * length / WAYPOINTS as i64).peekable();
    let mut points = Vec::with_capacity(WAYPOINTS);
    let mut walked = 0;
    for (a, b) in sides(outline) {
        let side = a.distance(b);
        while let Some(mark) = marks.next_if(|&mark| mark < walked + side) {
            let point = a.toward(b, mark - walked, side);
            points.push(Point { x: 0, y: 0 }.toward(point, Track::LAP, length));
        }
        walked += side;
    }
    points
}

#[cfg(test)]
mod tests;
