//! The chase camera: from the map, in metres, to the screen.

use skidline_kart::{Kart, METRE, PACE, Point, Pose, Track};

use super::WIDTH;
use super::canvas::Spot;

/// The row of the horizon. The camera looks level, through a lens shifted down.
pub const HORIZON: f32 = 176.0;
const EYE_HEIGHT: f32 = 4.6;
const TRAILS_BY: i64 = 10 * METRE;
const LOOKS_AHEAD: i64 = 7 * METRE;
/// Nothing nearer than this many metres is on the screen.
const NEAR: f32 = 4.0;
const CENTRE: f32 = WIDTH as f32 / 2.0;

/// Metres from the eye: to the right and ahead.
type Offset = (f32, f32);

pub struct Camera {
    at: (f32, f32),
    /// Of length 1.
    ahead: (f32, f32),
    /// Pixels to a metre, one metre away.
    focal: f32,
}

pub fn metres(point: Point) -> (f32, f32) {
    (point.x as f32 / METRE as f32, point.y as f32 / METRE as f32)
}

impl Camera {
    /// It follows the road rather than the kart's nose, so a swerve or a rollback doesn't jolt it.
    pub fn behind(track: &Track, kart: &Kart) -> Camera {
        let spot = |along| metres(track.locate(kart.distance + along, kart.offset / 2).at);
        let (at, target) = (spot(-TRAILS_BY), spot(LOOKS_AHEAD));
        let (east, north) = (target.0 - at.0, target.1 - at.1);
        let length = east.hypot(north);
        // The view widens with speed.
        let rush = (kart.speed as f32 / PACE as f32 - 1.0).clamp(0.0, 0.5);
        Camera { at, ahead: (east / length, north / length), focal: 590.0 - 150.0 * rush }
    }

    /// Moved sideways until that `point` is nearly in the middle, for a picture of which only the middle is shown.
    pub fn facing(self, point: Point) -> Camera {
        let by = self.offset(point).0 * 0.75;
        Camera { at: (self.at.0 + self.ahead.1 * by, self.at.1 - self.ahead.0 * by), ..self }
    }

    /// The way it faces, in radians left of east.
    pub fn bearing(&self) -> f32 {
        self.ahead.1.atan2(self.ahead.0)
    }

    /// The part of a polygon on the ground that is in front of the camera, or nothing if out of view.
    pub fn flat(&self, corners: &[Point]) -> Vec<Spot> {
        let corners: Vec<_> = corners.iter().map(|&corner| self.offset(corner)).collect();
        let mut seen = Vec::new();
        for (&(right, ahead), &next) in corners.iter().zip(corners.iter().cycle().skip(1)) {
            if ahead >= NEAR {
                seen.push(self.project((right, ahead), 0.0));
            }
            if (ahead >= NEAR) != (next.1 >= NEAR) {
                let share = (NEAR - ahead) / (next.1 - ahead);
                seen.push(self.project((right + (next.0 - right) * share, NEAR), 0.0));
            }
        }
        if seen.iter().all(|spot| spot.0 < 0.0) || seen.iter().all(|spot| spot.0 > WIDTH as f32) {
            seen.clear();
        }
        seen
    }

    pub fn stand(&self, pose: Pose) -> Stand<'_> {
        let (right, ahead) = self.turn(metres(pose.heading));
        Stand { camera: self, at: self.offset(pose.at), yaw: right.atan2(ahead) }
    }

    fn offset(&self, point: Point) -> Offset {
        let (east, north) = metres(point);
        self.turn((east - self.at.0, north - self.at.1))
    }

    fn turn(&self, (east, north): (f32, f32)) -> Offset {
        (east * self.ahead.1 - north * self.ahead.0, east * self.ahead.0 + north * self.ahead.1)
    }

    fn project(&self, (right, ahead): Offset, height: f32) -> Spot {
        let scale = self.focal / ahead.max(1.0);
        (CENTRE + right * scale, HORIZON + (EYE_HEIGHT - height) * scale)
    }
}

/// Where one thing stands. Its own coordinates are metres to its right, to its front and up.
#[derive(Clone, Copy)]
pub struct Stand<'a> {
    camera: &'a Camera,
    at: Offset,
    /// Radians to the right of the camera's direction.
    yaw: f32,
}

impl Stand<'_> {
    pub fn depth(&self) -> f32 {
        self.at.1
    }

    pub fn is_in_view(&self) -> bool {
        self.depth() > NEAR && self.at.0.abs() < self.depth() * CENTRE / self.camera.focal + 7.0
    }

    /// Pixels to a metre.
    pub fn scale(&self) -> f32 {
        self.camera.focal / self.depth()
    }

    pub fn turned(self, radians: f32) -> Self {
        Stand { yaw: self.yaw + radians, ..self }
    }

    pub fn spot(&self, [right, front, up]: [f32; 3]) -> Spot {
        self.camera.project(self.offset(right, front), up)
    }

    /// How far from the eye a part of the thing is, along the ground.
    pub fn range(&self, right: f32, front: f32) -> f32 {
        let (right, ahead) = self.offset(right, front);
        right.hypot(ahead)
    }

    fn offset(&self, right: f32, front: f32) -> Offset {
        let (sin, cos) = self.yaw.sin_cos();
        (self.at.0 + right * cos + front * sin, self.at.1 + front * cos - right * sin)
    }
}
