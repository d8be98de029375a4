//! What is round the edge of the screen during a race.

use skidline_kart::{Kart, Point, Slot, Track};
use skidline_sync::{FRAMES_PER_SECOND, Quality, Seat};

use super::camera::metres;
use super::canvas::{Canvas, Colour, Shape, Spot, Type};
use super::kart::charge_colour;
use super::{CYAN, GOLD, GREEN, GREY, HEIGHT, INK, RED, WHITE, WIDTH, absence, livery, ordinal};
use crate::{Readout, Scene};

const MIDDLE: f32 = WIDTH as f32 / 2.0;
const RIGHT: f32 = WIDTH as f32 - 18.0;
const BOTTOM: f32 = HEIGHT as f32 - 16.0;
/// Those of a seat's player and its guests.
const KEYS: [&str; 3] = [" SPACE", " UP", " Q"];
const NEWS_FRAMES: i32 = 4 * FRAMES_PER_SECOND;

/// A narrow picture has only the coach, and that larger.
pub fn draw(canvas: &mut Canvas, scene: &Scene, is_narrow: bool) {
    if is_narrow {
        return scene.readout.iter().for_each(|_| coach(canvas, scene, (scene.seat, 0), 1.7));
    }
    standings(canvas, scene);
    progress(canvas, scene);
    map(canvas, scene);
    news(canvas, scene);
    if let Some(readout) = &scene.readout {
        network(canvas, readout, scene.seat);
        coach(canvas, scene, (scene.seat, 0), 1.0);
    }
}

/// What one of several players has in its own part of the screen, which is the middle of a picture and so wide.
pub fn draw_pane(canvas: &mut Canvas, scene: &Scene, (own, player): (Slot, usize), width: f32) {
    let (place, right) = (scene.race.place(own).unwrap_or(1), MIDDLE + width / 2.0);
    let colour = if place == 1 { GOLD } else { WHITE };
    canvas.text((right - 18.0, 56.0), &ordinal(place), Type::right(56, colour));
    canvas.text((right - 18.0, 80.0), &lap(scene, own).0, Type::right(16, WHITE));
    if player > 0 {
        canvas.rectangle((right - width, 0.0), (4.0, HEIGHT as f32), INK);
    }
    coach(canvas, scene, (own, player), 1.0);
}

/// What is drawn across all their parts.
pub fn draw_shared(canvas: &mut Canvas, scene: &Scene) {
    standings(canvas, scene);
    news(canvas, scene);
}

fn standings(canvas: &mut Canvas, scene: &Scene) {
    for (index, seat) in scene.race.standings().into_iter().enumerate() {
        let y = 16.0 + index as f32 * 25.0;
        let own = scene.followed().contains(seat);
        canvas.plate((18.0, y), (24.0, 22.0), livery(seat));
        canvas.plate((44.0, y), (150.0, 22.0), INK.faded(if own { 0.95 } else { 0.55 }));
        canvas.text((29.0, y + 17.0), &(index + 1).to_string(), Type::centred(17, WHITE));
        let round_trip = scene.readout.and_then(|readout| readout.round_trips[seat]);
        let ping = round_trip.map(|time| (format!("{} ms", time.as_millis()), GREY));
        let (note, colour) = note(scene, seat).or(ping).unwrap_or((String::new(), GREY));
        canvas.text((187.0, y + 16.0), &note, Type::right(12, colour));
        // The room for a ping is always kept, so that a name does not change its size with that.
        let room = 131.0 - canvas.width(&note, 12).max(canvas.width("000 ms", 12));
        let size = canvas.size_to_fit(&scene.names[seat], 16, room);
        let name = Type::left(size, if own { GOLD } else { WHITE });
        canvas.text((52.0, y + 16.0), &scene.names[seat], name);
    }
}

/// That the seat has finished, or is in trouble.
pub fn note(scene: &Scene, seat: Seat) -> Option<(String, Colour)> {
    let home = scene.race.karts()[seat.index()].finished.map(|_| ("FIN", GREEN));
    let lag = scene.is_lagging(seat).then_some(("LAG", RED));
    let line = scene.readout.and_then(|readout| readout.lines[seat]);
    let poor = line.filter(|it| it.quality == Quality::Poor);
    let word = home.or(absence(scene.presence[seat])).or(lag);
    let word = word.map(|(text, colour)| (text.into(), colour));
    word.or(poor.map(|it| (format!("POOR {}f", it.input_delay), GOLD)))
}

/// With the time, and in gold if it is the last.
pub fn lap(scene: &Scene, own: Slot) -> (String, Colour) {
    let (lap, laps) = (scene.game.lap(&scene.race.karts()[own.index()]), scene.game.laps());
    let seconds = scene.race.frame().0.max(0) / FRAMES_PER_SECOND;
    let text = format!("LAP {lap}/{laps}   {}:{:02}", seconds / 60, seconds % 60);
    (text, if lap == laps { GOLD } else { WHITE })
}

/// The newest first.
pub fn fresh_news(scene: &Scene) -> impl Iterator<Item = &str> {
    let fresh = scene.news.iter().filter(|(frame, _)| scene.race.frame() - *frame < NEWS_FRAMES);
    fresh.rev().map(|(_, text)| text.as_str())
}

fn progress(canvas: &mut Canvas, scene: &Scene) {
    let place = scene.race.place(scene.seat).unwrap_or(1);
    canvas.text(
        (RIGHT - 6.0, 76.0),
        &ordinal(place),
        Type::right(84, if place == 1 { GOLD } else { WHITE }),
    );
    let (text, colour) = lap(scene, scene.seat);
    canvas.plate((RIGHT - 152.0, 88.0), (150.0, 26.0), INK.faded(0.55));
    canvas.text((RIGHT - 77.0, 107.0), &text, Type::centred(19, colour));
}

fn map(canvas: &mut Canvas, scene: &Scene) {
    let track = scene.game.track();
    let far = |pick: fn(Point) -> i64| track.centre_line().iter().map(|pose| pick(pose.at)).max();
    let corner = Point { x: far(|at| at.x).unwrap_or(0), y: -far(|at| -at.y).unwrap_or(0) };
    let spot = |at: Point| -> Spot {
        let (east, north) = metres(Point { x: at.x - corner.x, y: at.y - corner.y });
        (RIGHT - 10.0 + east, BOTTOM - 10.0 - north)
    };
    for (half_width, colour) in
        [(Track::HALF_WIDTH * 6 / 5, INK.faded(0.7)), (Track::HALF_WIDTH / 2, WHITE)]
    {
        let mut ring = Shape::default();
        for side in [-1, 1] {
            let edge =
                (0..150).map(|n| track.locate(side * n * Track::LAP / 150, side * half_width));
            ring.add(&edge.map(|pose| spot(pose.at)).collect::<Vec<_>>());
        }
        canvas.fill(ring, colour);
    }
    let (x, y) = spot(track.locate(0, 0).at);
    canvas.rectangle((x - 1.5, y - 7.0), (3.0, 14.0), RED);
    let mut dot = |seat: Seat, radius: f32| {
        let at = spot(track.pose(&scene.race.karts()[seat.index()]).at);
        canvas.circle(at, radius + 1.5, INK);
        canvas.circle(at, radius, livery(seat));
    };
    scene.race.standings().into_iter().rev().for_each(|seat| dot(seat, 3.5));
    dot(scene.seat, 5.5);
}

fn news(canvas: &mut Canvas, scene: &Scene) {
    for (row, text) in fresh_news(scene).take(3).enumerate() {
        let (y, width) = (16.0 + row as f32 * 32.0, canvas.width(text, 20) + 32.0);
        canvas.plate((MIDDLE - width / 2.0, y), (width, 28.0), INK.faded(0.8));
        canvas.text((MIDDLE, y + 20.0), text, Type::centred(20, GOLD));
    }
}

fn network(canvas: &mut Canvas, readout: &Readout, seat: Seat) {
    let longest = readout.round_trips.0.iter().flatten().max();
    let rows = [
        (
            "your delay",
            readout.lines[seat].map_or("-".into(), |it| format!("{} frames", it.input_delay)),
        ),
        ("worst ping", longest.map_or("-".into(), |time| format!("{} ms", time.as_millis()))),
        ("rollbacks", readout.rollbacks.to_string()),
        ("stalled", format!("{:.1}%", readout.stall * 100.0)),
    ];
    canvas.rectangle((16.0, BOTTOM - 82.0), (150.0, 82.0), INK.faded(0.65));
    for (row, (label, value)) in rows.iter().enumerate() {
        let y = BOTTOM - 63.0 + row as f32 * 18.0;
        canvas.text((25.0, y), label, Type::left(14, GREY));
        canvas.text((156.0, y), value, Type::right(14, WHITE));
    }
}

/// What the button would do right now, over a meter of the skid's charge or the slipstream.
fn coach(canvas: &mut Canvas, scene: &Scene, (own, player): (Slot, usize), zoom: f32) {
    let kart = &scene.race.karts()[own.index()];
    let charge = f32::from(kart.charge) / f32::from(Kart::FULL_CHARGE);
    let draft = f32::from(kart.draft) / f32::from(Kart::FULL_DRAFT);
    let (text, colour, level) = if kart.finished.is_some() {
        return;
    } else if kart.spin > 0 {
        ("SPUN OUT: let go sooner", RED, 0.0)
    } else if kart.charge > 0 {
        ("LET GO to boost", charge_colour(kart), charge)
    } else if draft >= 1.0 {
        ("TAP to slingshot", GREEN, 1.0)
    } else if scene.game.track().bend(kart.distance) != 0 {
        ("HOLD SPACE to skid", GOLD, 0.0)
    } else if kart.boost > 0 {
        ("BOOST", CYAN, f32::from(kart.boost) / f32::from(Kart::FULL_CHARGE))
    } else {
        ("TAP SPACE to change lane", WHITE, draft)
    };
    let text =
        &text.replace(" SPACE", if scene.has_touch && player == 0 { "" } else { KEYS[player] });
    let at = |left: f32, up: f32| (MIDDLE - left * zoom, BOTTOM - up * zoom);
    canvas.plate(at(140.0, 44.0), (280.0 * zoom, 44.0 * zoom), INK.faded(0.7));
    canvas.text(at(0.0, 22.0), text, Type::centred((20.0 * zoom) as u16, colour));
    canvas.plate(at(128.0, 14.0), (252.0 * zoom, 8.0 * zoom), WHITE.faded(0.2));
    canvas.plate(at(128.0, 14.0), (252.0 * zoom * level.min(1.0), 8.0 * zoom), colour);
}
