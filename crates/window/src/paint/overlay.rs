//! What is laid over the middle of the screen: the lobby, the countdown, waits and the result.

use skidline_sync::USUAL_SEATS;

use super::canvas::{Canvas, Type};
use super::{
    BANNER, CYAN, GOLD, GREEN, GREY, HEIGHT, INK, RED, WHITE, WIDTH, absence, livery, ordinal,
};
use crate::{Scene, Stage, Verdict};

const MIDDLE: f32 = WIDTH as f32 / 2.0;
const CONTROLS: [(&str, &str); 3] = [
    ("TAP SPACE", "change lane, for the blue pads or out of a slipstream"),
    ("HOLD SPACE", "skid through a bend with red kerbs, to charge a boost"),
    ("LET GO", "fire the boost, before the meter fills and you spin"),
];

pub fn draw(canvas: &mut Canvas, scene: &Scene) {
    let mut shout =
        |text: &str, colour| canvas.text((MIDDLE, 240.0), text, Type::centred(130, colour));
    let finished =
        scene.followed().iter().all(|it| scene.race.karts()[it.index()].finished.is_some());
    match &scene.stage {
        Stage::Countdown(left) => shout(&(left.as_millis() / 500 + 1).min(3).to_string(), GOLD),
        Stage::Racing if scene.race.frame().0 < 40 => shout("GO!", GREEN),
        Stage::Racing if finished => shout("FINISH", GOLD),
        Stage::Racing => {}
        Stage::Waiting(reason) => {
            let width = (canvas.width(reason, 28) + 80.0).max(460.0);
            canvas.plate((MIDDLE - width / 2.0, 190.0), (width, 52.0), INK.faded(0.85));
            canvas.text((MIDDLE, 226.0), &format!("{reason}…"), Type::centred(28, WHITE));
        }
        Stage::Overdue(reason) => choices(canvas, reason),
        Stage::Unranked => canvas.text((MIDDLE, 130.0), "UNRANKED", Type::centred(36, RED)),
        Stage::Lobby(lines) => {
            curtain(canvas, scene);
            lobby(canvas, lines);
        }
        Stage::Over(verdict) => {
            curtain(canvas, scene);
            result(canvas, scene, verdict);
        }
    }
    #[cfg(not(target_arch = "wasm32"))]
    if !scene.unsaved.is_empty() {
        let files = Vec::from_iter(scene.unsaved.iter().map(|it| it.file.to_string()));
        let warning = format!("NOT SAVED: {}", files.join(", "));
        canvas.text((MIDDLE, HEIGHT as f32 - 10.0), &warning, Type::centred(18, RED));
    }
}

fn choices(canvas: &mut Canvas, reason: &str) {
    // A page has buttons for them.
    let choices = match cfg!(target_arch = "wasm32") {
        true => "You can wait on, finish unranked, or leave",
        false => "Wait on, or press ENTER to finish unranked, or ESC to leave",
    };
    let warning = "If the others turn out to have raced on, either counts as quitting";
    canvas.plate((MIDDLE - 400.0, 170.0), (800.0, 130.0), INK.faded(0.85));
    canvas.text((MIDDLE, 208.0), reason, Type::centred(28, WHITE));
    canvas.text((MIDDLE, 246.0), choices, Type::centred(22, GOLD));
    canvas.text((MIDDLE, 280.0), warning, Type::centred(20, WHITE));
}

fn curtain(canvas: &mut Canvas, scene: &Scene) {
    canvas.rectangle((0.0, 0.0), (WIDTH as f32, HEIGHT as f32), INK.faded(0.74));
    canvas.text((MIDDLE, HEIGHT as f32 - 34.0), &scene.prompt, Type::centred(24, GOLD));
}

fn lobby(canvas: &mut Canvas, lines: &[String]) {
    canvas.plate((MIDDLE - 270.0, 62.0), (540.0, 112.0), BANNER);
    canvas.text((MIDDLE, 155.0), "SKIDLINE", Type::centred(118, WHITE));
    for (row, line) in lines.iter().enumerate() {
        canvas.text((MIDDLE, 226.0 + row as f32 * 30.0), line, Type::centred(22, WHITE));
    }
    for (row, (keys, effect)) in CONTROLS.into_iter().enumerate() {
        let y = 380.0 + row as f32 * 36.0;
        canvas.text((MIDDLE - 190.0, y), keys, Type::right(22, CYAN));
        canvas.text((MIDDLE - 170.0, y), effect, Type::left(20, WHITE));
    }
}

fn result(canvas: &mut Canvas, scene: &Scene, verdict: &Verdict) {
    let place = verdict.ranking.iter().position(|&seat| seat == scene.seat);
    let title = place.map_or("RACE OVER".into(), |index| format!("{} PLACE", ordinal(index + 1)));
    canvas.text(
        (MIDDLE, 100.0),
        &title,
        Type::centred(76, if place == Some(0) { GOLD } else { WHITE }),
    );
    // Over eight go in two columns.
    let columns = verdict.ranking.len().div_ceil(USUAL_SEATS).max(1);
    let rows = verdict.ranking.len().div_ceil(columns);
    for (index, &seat) in verdict.ranking.iter().enumerate() {
        let x = MIDDLE + 420.0 * ((index / rows) as f32 - (columns - 1) as f32 / 2.0);
        let (y, own) = (128.0 + (index % rows) as f32 * 39.0, scene.followed().contains(seat));
        canvas.plate((x - 200.0, y), (40.0, 34.0), livery(seat));
        canvas.plate((x - 156.0, y), (356.0, 34.0), WHITE.faded(if own { 0.28 } else { 0.1 }));
        canvas.text((x - 181.0, y + 26.0), &(index + 1).to_string(), Type::centred(26, WHITE));
        let name = Type::left(24, if own { GOLD } else { WHITE });
        canvas.text((x - 140.0, y + 25.0), &scene.names[seat], name);
        let time = scene.time_of(seat);
        let note = absence(scene.presence[seat]).or(time.as_deref().map(|time| (time, GREY)));
        if let Some((text, colour)) = note {
            canvas.text((x + 186.0, y + 24.0), text, Type::right(19, colour));
        }
    }
    let y = if verdict.ranking.is_empty() { 280.0 } else { 482.0 };
    canvas.text(
        (MIDDLE, y),
        &verdict.summary,
        Type::centred(26, if verdict.verified { GREEN } else { RED }),
    );
}
