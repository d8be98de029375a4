//! A race as someone with no seat sees it.

use skidline_kart::{Rules, Skidline};
use skidline_sync::{Event, Game, Seat, Seats, Time, USUAL_SEATS};
use skidline_watch::{Carrier, Link, Options, Spectator, Status};

use crate::{Scene, Stage, Verdict, Watched, names};

/// A spectator of the karts, and the scene that it keeps up to date.
pub struct Stand<C> {
    /// Who checks the race.
    pub spectator: Spectator<Watched, C>,
    /// What to draw.
    pub scene: Scene,
    /// The rules of the scene's game, once it is the race's.
    rules: Option<String>,
}

impl Scene {
    /// Moves the camera to the next kart.
    pub fn follow_next(&mut self) {
        let next = (self.seat.index() + 1) % self.race.karts().len();
        self.seat = Seat::new(next).unwrap_or(self.seat);
    }
}

impl<C: Carrier> Stand<C> {
    /// As [`Spectator::new`]. The link's notes may give a `name` for each seat.
    pub fn new(link: &Link, carrier: C, options: &Options, secret: [u8; 32], now: Time) -> Self {
        let make = |rules: &str| Skidline::from_text(rules).map(Watched::new);
        let spectator = Spectator::new(link, Box::new(make), carrier, options, secret, now);
        let rules =
            Rules { seats: USUAL_SEATS, seconds: 50, state_bytes: 0, stick_bits: 0, seed: 0 };
        let mut scene = Scene::new(Skidline::new(rules), Seat::new(0).expect("every race has it"));
        for (seat, name) in Seats::ALL.iter().zip(link.noted("name")) {
            scene.names[seat] = name.chars().filter(|it| !it.is_control()).take(16).collect();
        }
        Stand { spectator, scene, rules: None }
    }

    /// As [`Spectator::tick`].
    pub fn tick(&mut self, now: Time) {
        let Stand { spectator, scene, rules } = self;
        spectator.tick(now);
        if let Some(game) = spectator.game_mut() {
            let its = game.rules();
            if let Some(made) =
                (rules.as_ref() != Some(&its)).then(|| Skidline::from_text(&its)).flatten()
            {
                let (names, prompt) = (scene.names.clone(), scene.prompt.clone());
                let first = Seat::new(0).unwrap_or(scene.seat);
                *scene = Scene { prompt, ..Scene::new(made, first) };
                scene.set_names(names);
                *rules = Some(its);
            }
        }
        if let Some(view) = spectator.view() {
            scene.race.blend(view.previous, view.state, (view.fraction * 256.0) as u16);
        }
        for event in spectator.game_mut().into_iter().flat_map(|game| game.events.drain(..)) {
            match event {
                Event::Ruled { seat, change, why, .. } => scene.rule(seat, change, why),
                Event::Dropped { seats, .. } => scene.lag(seats),
                _ => {}
            }
        }
        let unproved = |summary: &str| Stage::Over(Verdict::unproved(summary.into()));
        scene.stage = match (spectator.status(), spectator.result().zip(spectator.roster())) {
            _ if matches!(scene.stage, Stage::Over(_)) => return,
            (_, Some((result, roster))) => {
                scene.set_names(names::beside_result(&scene.names, roster));
                Stage::Over(Verdict::of_result(result, roster, &scene.names))
            }
            (Status::Searching, _) => Stage::Waiting("Looking for a feed".into()),
            (Status::Waiting, _) => Stage::Waiting("Waiting for the race".into()),
            (Status::Watching | Status::Over, _) => Stage::Racing,
            (Status::Lost, _) => unproved("No result. No honest feed answers"),
            (Status::OtherGame, _) => unproved("The race is of another version of the game"),
        };
    }
}
