//! One kart: what the button does to it, and how it drives itself.

use serde::{Deserialize, Serialize};
use skidline_sync::Frame;

use crate::{METRE, Model, PACE, Track};

/// The longest press that is a tap, in frames. A longer one is a skid.
const TAP_FRAMES: u8 = 8;
const SPIN_FRAMES: u8 = 40;
const PAD_BOOST_FRAMES: u8 = 30;
const SLINGSHOT_FRAMES: u8 = 45;
/// The furthest that a kart's centre gets from the centre line.
const WALL: i64 = Track::HALF_WIDTH - Kart::WIDTH / 2;

/// A kart, in road coordinates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kart {
    /// How far along the centre line it is, counting whole laps.
    pub distance: i64,
    /// How far left of the centre line it is.
    pub offset: i64,
    /// Forward, per frame.
    pub speed: i64,
    /// Leftward, per frame.
    pub slide: i64,
    /// The side of the road that it steers for.
    pub keeps_left: bool,
    /// Frames that the button has been down, up to 255.
    pub held: u8,
    /// Frames of boost that this skid has earned.
    pub charge: u8,
    /// Frames of boost left.
    pub boost: u8,
    /// Rises in another kart's slipstream, up to [`Kart::FULL_DRAFT`], and falls outside it.
    pub draft: u8,
    /// Frames left of a spin.
    pub spin: u8,
    /// The frame in which it crossed the line.
    pub finished: Option<Frame>,
}

impl Kart {
    /// Nose to tail.
    pub const LENGTH: i64 = 2 * METRE;
    /// Wheel to wheel.
    pub const WIDTH: i64 = METRE * 7 / 5;
    /// A skid that charges beyond this ends in a spin.
    pub const FULL_CHARGE: u8 = 80;
    /// With this much draft, a tap is a slingshot.
    pub const FULL_DRAFT: u8 = 60;
    /// The offset of the left lane; the right one mirrors it.
    pub(crate) const LANE: i64 = 2 * METRE;

    /// Standing in `slot` of a staggered grid, whose pole position is at `start`.
    pub(crate) fn on_grid(start: i64, slot: usize) -> Kart {
        let distance = start - slot as i64 * Kart::LENGTH * 3 / 4;
        let kart = Kart { distance, keeps_left: slot.is_multiple_of(2), ..Kart::default() };
        Kart { offset: kart.lane(), ..kart }
    }

    /// Whether the button has been down for longer than a tap.
    pub fn is_skidding(&self) -> bool {
        self.held > TAP_FRAMES && self.spin == 0
    }

    /// Whether its numbers are small enough that no arithmetic on them can overflow.
    pub(crate) fn is_in_range(&self) -> bool {
        let within = |value: i64, limit: i64| (-limit..=limit).contains(&value);
        within(self.distance, 1 << 48)
            && [self.offset, self.speed, self.slide].iter().all(|&value| within(value, 1 << 20))
    }

    /// One frame of driving. `cruise` is the speed it would hold with no help or hindrance.
    pub(crate) fn drive(&mut self, track: &Track, model: Model, button: bool, cruise: i64) {
        let bend = track.bend(self.distance);
        if button {
            self.hold(bend);
        } else if self.held > 0 {
            self.release();
        }
        if Track::is_pad(self.distance, self.offset) {
            self.boost = self.boost.max(PAD_BOOST_FRAMES);
        }
        self.speed += (cruise + PACE * self.extra_percent(model) / 100 - self.speed) / 8;
        let curve = track.curve(self.distance);
        self.steer(bend, curve);
        // The inside of a bend is shorter. Half the true gain leaves the outside a chance.
        self.distance += self.speed + self.speed * curve * self.offset / (2 * METRE * METRE);
        self.boost = self.boost.saturating_sub(1);
        self.spin = self.spin.saturating_sub(1);
    }

    fn hold(&mut self, bend: i64) {
        self.held = self.held.saturating_add(1);
        if self.is_skidding() && bend != 0 {
            self.charge = self.charge.saturating_add(2);
        }
        if self.charge > Kart::FULL_CHARGE {
            (self.spin, self.charge, self.boost) = (SPIN_FRAMES, 0, 0);
        }
    }

    fn release(&mut self) {
        if self.held <= TAP_FRAMES {
            self.keeps_left = !self.keeps_left;
            // Swerving scrubs speed, so that mashing loses.
            self.speed -= self.speed / 24;
            if self.draft >= Kart::FULL_DRAFT {
                (self.boost, self.draft) = (self.boost.max(SLINGSHOT_FRAMES), 0);
            }
        }
        self.boost = self.boost.max(self.charge);
        (self.held, self.charge) = (0, 0);
    }

    fn extra_percent(&self, model: Model) -> i64 {
        if self.spin > 0 {
            return -40;
        }
        let boost = if self.boost > 0 { 30 } else { 0 };
        let skid = if self.is_skidding() { -10 } else { 0 };
        boost + model.edge(self.boost > 0) + skid + i64::from(self.draft) / 10
    }

    fn lane(&self) -> i64 {
        if self.keeps_left { Kart::LANE } else { -Kart::LANE }
    }

    /// A damped spring toward its lane, or the inside in a skid, while the curve throws it outward.
    fn steer(&mut self, bend: i64, curve: i64) {
        let aim = if self.is_skidding() && bend != 0 { bend * WALL } else { self.lane() };
        let outward = curve * self.speed / (3 * METRE);
        self.slide += (aim - self.offset) / 96 - self.slide / 7 - outward;
        self.offset += self.slide;
        if self.offset.abs() > WALL {
            self.offset = self.offset.clamp(-WALL, WALL);
            self.slide = -self.slide / 2;
        }
    }
}
