//! Turns a [`Scene`] into pixels: on the CPU with no display, or on a browser's canvas. It never changes the race.

#[cfg(target_arch = "wasm32")]
mod board;
mod camera;
mod canvas;
mod hud;
mod kart;
mod land;
mod overlay;

use skidline_kart::Slot;
use skidline_sync::{MAX_SEATS, Seat, Seats};

use crate::{Presence, Scene, Stage};
#[cfg(target_arch = "wasm32")]
pub use board::{Board, Standing};
use camera::Camera;
use canvas::{Canvas, Colour, Surface};
use land::{Prop, SkidMarks};

pub const WIDTH: usize = 1024;
pub const HEIGHT: usize = 576;

const WHITE: Colour = Colour::hex(0xffffff);
const INK: Colour = Colour::hex(0x12162b);
const GOLD: Colour = Colour::hex(0xffd23f);
const GREEN: Colour = Colour::hex(0x5ce68a);
const RED: Colour = Colour::hex(0xff5a52);
const CYAN: Colour = Colour::hex(0x3fe0ff);
const GREY: Colour = Colour::hex(0xa9b2cc);
const BANNER: Colour = Colour::hex(0xe8402f);

fn livery(seat: Seat) -> Colour {
    const LIVERIES: [u32; MAX_SEATS] = [
        0xf5333f, 0x2f8bff, 0xffc914, 0x2fd06b, 0xb15cff, 0xff8a1f, 0x2fe0dc, 0xff7ac8, 0xa8d92b,
        0x4a4fd8, 0xa9703c, 0x8a97a8,
    ];
    Colour::hex(LIVERIES[seat.index()])
}

/// Something that stands on the ground, and so hides what is behind it.
enum Upright {
    Kart(Seat),
    Prop(Prop),
}

/// Draws one scene after another.
pub struct Painter {
    canvas: Canvas,
    marks: SkidMarks,
}

#[cfg(not(target_arch = "wasm32"))]
impl Painter {
    pub fn new() -> Painter {
        Painter { canvas: Canvas(Surface::new()), marks: SkidMarks::default() }
    }

    /// Rows of `0x00RRGGBB`, top first.
    pub fn paint(&mut self, scene: &Scene) -> &[u32] {
        self.draw(scene, false);
        self.canvas.0.pixels()
    }
}

#[cfg(target_arch = "wasm32")]
impl Painter {
    /// The picture fills `element`, which should be 16 wide to 9 high. `None` if that has no 2D context.
    pub fn on(element: web_sys::HtmlCanvasElement) -> Option<Painter> {
        Some(Painter { canvas: Canvas(Surface::on(element)?), marks: SkidMarks::default() })
    }

    /// Draws over the last picture.
    pub fn paint(&mut self, scene: &Scene) {
        self.draw(scene, false);
    }

    /// The same for an upright phone, which shows only the square in the middle. It gives the words that would not fit.
    pub fn paint_narrow(&mut self, scene: &Scene) -> Board {
        self.draw(scene, true);
        Board::of(scene)
    }
}

impl Painter {
    fn draw(&mut self, scene: &Scene, is_narrow: bool) {
        self.marks.extend(scene.game.track(), &scene.race);
        let has_curtain = matches!(scene.stage, Stage::Lobby(_) | Stage::Over(_));
        let followed = scene.followed();
        let (track, karts) = (scene.game.track(), scene.race.karts());
        let behind = |own: Slot| Camera::behind(track, &karts[own.index()]);
        if has_curtain || is_narrow || followed.len() == 1 {
            self.view(scene, (scene.seat, behind(scene.seat)), (is_narrow, has_curtain));
            if !has_curtain {
                hud::draw(&mut self.canvas, scene, is_narrow);
            }
        } else {
            // Each player on the couch gets the middle of a picture, side by side.
            let panes = Vec::from_iter((0..followed.len()).map(|it| pane(it, followed.len())));
            for (player, (own, columns)) in followed.iter().zip(&panes).enumerate() {
                self.canvas.0.begin_pane(columns.clone());
                let camera = behind(own).facing(track.pose(&karts[own.index()]).at);
                self.view(scene, (own, camera), (false, false));
                hud::draw_pane(&mut self.canvas, scene, (own, player), columns.len() as f32);
                self.canvas.0.end_pane();
            }
            hud::draw_shared(&mut self.canvas, scene);
        }
        if !(is_narrow && matches!(scene.stage, Stage::Waiting(_))) {
            overlay::draw(&mut self.canvas, scene);
        }
    }

    /// The race from behind the kart in slot `own`.
    fn view(
        &mut self,
        scene: &Scene,
        (own, camera): (Slot, Camera),
        (is_narrow, has_curtain): (bool, bool),
    ) {
        let (canvas, track, karts) = (&mut self.canvas, scene.game.track(), scene.race.karts());
        land::sky(canvas, &camera);
        land::ground(canvas, &camera, track, &self.marks);

        let seats = Seats::first(karts.len()).iter();
        let karts = seats.map(|seat| (track.pose(&karts[seat.index()]), Upright::Kart(seat)));
        // The gantry's lettering would show through a title.
        let shown = |(_, prop): &(_, Prop)| !(has_curtain && matches!(prop, Prop::Gantry));
        let props =
            land::props(track).filter(shown).map(|(pose, prop)| (pose, Upright::Prop(prop)));
        let mut uprights: Vec<_> =
            karts.chain(props).map(|(pose, it)| (camera.stand(pose), it)).collect();
        uprights.retain(|(stand, _)| stand.is_in_view());
        uprights.sort_by(|(a, _), (b, _)| b.depth().total_cmp(&a.depth()));
        for (stand, upright) in &uprights {
            match upright {
                Upright::Prop(prop) => prop.draw(canvas, stand),
                Upright::Kart(seat) => kart::draw(canvas, stand, scene, *seat),
            }
        }
        if !has_curtain {
            for (stand, upright) in &uprights {
                if let Upright::Kart(seat) = upright {
                    kart::tag(canvas, stand, scene, (*seat, own), if is_narrow { 26 } else { 16 });
                }
            }
        }
    }
}

/// The columns of the screen that are one of so many players'.
fn pane(player: usize, players: usize) -> std::ops::Range<usize> {
    WIDTH * player / players..WIDTH * (player + 1) / players
}

/// The word beside a seat whose inputs don't count.
fn absence(presence: Presence) -> Option<(&'static str, Colour)> {
    match presence {
        Presence::Racing => None,
        Presence::Away => Some(("AWAY", GOLD)),
        Presence::Out => Some(("OUT", RED)),
    }
}

fn ordinal(place: usize) -> String {
    format!("{place}{}", ["st", "nd", "rd"].get(place.wrapping_sub(1)).unwrap_or(&"th"))
}

#[cfg(test)]
mod tests;
