//! A kart, built of blocks, with its flames, sparks and name.

use std::f32::consts::TAU;

use skidline_kart::{Kart, Slot};
use skidline_sync::Seat;

use super::camera::Stand;
use super::canvas::{Canvas, Colour, Spot, Type};
use super::{CYAN, GOLD, INK, RED, WHITE, absence, livery};
use crate::Scene;

/// A block's extent in metres: left to right, back to front, and bottom to top.
type Block = [[f32; 2]; 3];

/// The layers from the ground up, so that the camera above never sees a lower one hide a higher.
const CHASSIS: [(Block, Finish); 8] = [
    ([[-0.76, -0.46], [-0.95, -0.4], [0.0, 0.46]], Finish::Rubber),
    ([[0.46, 0.76], [-0.95, -0.4], [0.0, 0.46]], Finish::Rubber),
    ([[-0.68, -0.44], [0.4, 0.82], [0.0, 0.36]], Finish::Rubber),
    ([[0.44, 0.68], [0.4, 0.82], [0.0, 0.36]], Finish::Rubber),
    ([[-0.44, 0.44], [-0.95, 0.3], [0.1, 0.42]], Finish::Livery),
    ([[-0.26, 0.26], [0.3, 0.9], [0.1, 0.36]], Finish::Livery),
    ([[-0.6, 0.6], [0.9, 1.1], [0.1, 0.18]], Finish::Livery),
    ([[-0.3, 0.3], [-1.05, -0.95], [0.14, 0.32]], Finish::Rubber),
];
const COCKPIT: [(Block, Finish); 2] = [
    ([[-0.28, 0.28], [-0.4, -0.05], [0.42, 0.8]], Finish::White),
    ([[-0.62, 0.62], [-1.1, -0.82], [0.62, 0.7]], Finish::Livery),
];
/// The corners of a block's faces as its 0 or 1 end on each axis, and how dark each face is.
const FACES: [([[usize; 3]; 4], f32); 5] = [
    ([[0, 0, 1], [1, 0, 1], [1, 1, 1], [0, 1, 1]], 0.0),
    ([[0, 0, 0], [1, 0, 0], [1, 0, 1], [0, 0, 1]], 0.35),
    ([[1, 1, 0], [0, 1, 0], [0, 1, 1], [1, 1, 1]], 0.35),
    ([[1, 0, 0], [1, 1, 0], [1, 1, 1], [1, 0, 1]], 0.5),
    ([[0, 1, 0], [0, 0, 0], [0, 0, 1], [0, 1, 1]], 0.2),
];

#[derive(Clone, Copy)]
enum Finish {
    Livery,
    Rubber,
    White,
}

/// Cyan while a skid is safe, then gold, and red just before the spin.
pub fn charge_colour(kart: &Kart) -> Colour {
    match u32::from(kart.charge) * 100 / u32::from(Kart::FULL_CHARGE) {
        0..45 => CYAN,
        45..75 => GOLD,
        _ => RED,
    }
}

pub fn draw(canvas: &mut Canvas, stand: &Stand, scene: &Scene, seat: Seat) {
    let kart = &scene.race.karts()[seat.index()];
    let stand = stand.turned(f32::from(kart.spin) * TAU / 40.0);
    let opacity = if absence(scene.presence[seat]).is_some() { 0.4 } else { 1.0 };
    let colour = livery(seat).faded(opacity);

    let shadow = [(-0.85, -1.15), (0.9, -1.15), (0.8, 1.1), (-0.7, 1.1)];
    canvas.polygon(&shadow.map(|(x, y)| stand.spot([x, y, 0.0])), INK.faded(0.35 * opacity));
    for mut layer in [CHASSIS.to_vec(), COCKPIT.to_vec()] {
        let range = |[x, y, _]: &Block| stand.range((x[0] + x[1]) / 2.0, (y[0] + y[1]) / 2.0);
        layer.sort_by(|(a, _), (b, _)| range(b).total_cmp(&range(a)));
        for (extent, finish) in layer {
            let colour = match finish {
                Finish::Livery => colour,
                Finish::Rubber => Colour::hex(0x23252f).faded(opacity),
                Finish::White => WHITE.faded(opacity),
            };
            block(canvas, &stand, extent, colour);
        }
    }
    let (head, scale) = (stand.spot([0.0, -0.2, 0.98]), stand.scale());
    canvas.circle(head, 0.25 * scale, colour.toward(INK, 0.2));
    canvas.circle(
        (head.0 - 0.07 * scale, head.1 - 0.09 * scale),
        0.08 * scale,
        WHITE.faded(0.7 * opacity),
    );
    effects(canvas, &stand, kart, scene.race.frame().0);
}

/// Points out the player's kart, and names the one to catch and any that is away. A name on each
/// would be unreadable in a pack.
pub fn tag(
    canvas: &mut Canvas,
    stand: &Stand,
    scene: &Scene,
    (seat, own): (Slot, Slot),
    size: u16,
) {
    let (x, y) = stand.spot([0.0, -0.2, 1.35]);
    let to_catch = scene.race.place(seat).map(|place| place + 1) == scene.race.place(own);
    let name = to_catch.then(|| (scene.names[seat].as_str(), WHITE));
    if seat == own {
        canvas.polygon(&[(x - 14.0, y - 18.0), (x + 14.0, y - 18.0), (x, y + 3.0)], INK);
        canvas.polygon(&[(x - 10.0, y - 16.0), (x + 10.0, y - 16.0), (x, y - 1.0)], GOLD);
    } else if let Some((text, colour)) = absence(scene.presence[seat]).or(name) {
        canvas.text((x, y - 2.0), text, Type::centred(size, colour));
    }
}

fn block(canvas: &mut Canvas, stand: &Stand, extent: Block, colour: Colour) {
    for (corners, shade) in FACES {
        let [a, b, c, d]: [Spot; 4] =
            corners.map(|ends| stand.spot([0, 1, 2].map(|axis| extent[axis][ends[axis]])));
        let faces_camera = (c.0 - a.0) * (d.1 - b.1) < (c.1 - a.1) * (d.0 - b.0);
        if faces_camera {
            canvas.polygon(&[a, b, c, d], colour.toward(INK, shade));
        }
    }
}

fn effects(canvas: &mut Canvas, stand: &Stand, kart: &Kart, frame: i32) {
    let flicker =
        |n: i32| (frame.wrapping_mul(7).wrapping_add(n * 13).rem_euclid(11)) as f32 / 10.0;
    for (n, side) in [(0, -1.0), (5, 1.0)] {
        if kart.boost > 0 {
            let length = 0.7 + 0.5 * flicker(n) + f32::from(kart.boost) / 100.0;
            for (size, colour) in [(1.0, Colour::hex(0xff7a1f)), (0.6, Colour::hex(0xfff2a8))] {
                let flame = [(0.0, 0.0), (-0.17, 0.25), (0.0, 1.0), (0.17, 0.25)];
                let spot =
                    |(x, y)| stand.spot([side * 0.2 + x * size, -1.05 - y * length * size, 0.25]);
                canvas.polygon(&flame.map(spot), colour);
            }
        }
        for spark in (n..n + 5).filter(|_| kart.is_skidding()) {
            let (age, spread) = (flicker(spark), flicker(spark * spark));
            let spot = stand.spot([side * (0.6 + 0.5 * age * spread), -1.0 - age, 0.4 * age]);
            let (radius, colour) = match kart.charge {
                0 => (0.1 + 0.2 * age, WHITE.faded(0.4)),
                _ => (0.12 - 0.07 * age, charge_colour(kart)),
            };
            canvas.circle(spot, radius * stand.scale(), colour);
        }
    }
}
