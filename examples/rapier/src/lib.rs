//! A kart racer on rapier3d. This file is all that knows of the netcode.

pub mod race;

use serde::{Deserialize, Serialize};
use skidline_sync::{Fields, Frame, Game, MAX_SEATS, Seat, Seats};
use skidline_workbench::{Bot, Plan, Playable};

use race::{Pad, Race, Sound};

/// All that the peers must agree on before the start.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Karts {
    pub seats: usize,
    pub frames: i32,
    pub seed: u64,
}

impl Game for Karts {
    type State = Race;
    type Input = Pad;

    fn rules(&self) -> String {
        serde_json::to_string(self).expect("numbers always encode")
    }

    fn build(&self) -> String {
        format!("karts 1 on rapier {}", rapier3d::VERSION)
    }

    fn start(&mut self) -> Race {
        Race::new(self.seats, self.seed)
    }

    fn step(&mut self, race: &mut Race, _: Frame, pads: &[Option<Pad>]) {
        race.step(pads);
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        postcard::to_io(race, out).expect("the state always encodes");
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        postcard::from_bytes(bytes).ok()
    }

    fn describe(&self, race: &Race, fields: &mut Fields) {
        // First, since all the rest follows from these.
        fields.add("positions", &Vec::from_iter((0..race.karts.len()).map(|it| race.position(it))));
        fields.add("", race);
    }

    fn effects(&self, race: &Race, effects: &mut Vec<u64>) {
        effects.extend(race.sounds.iter().map(|sound| match *sound {
            Sound::Pickup(kart) => u64::from(kart),
            Sound::Fire(kart) => 1 << 8 | u64::from(kart),
            Sound::Hit(kart) => 2 << 8 | u64::from(kart),
        }));
    }

    fn standings(&self, race: &Race) -> Vec<Seat> {
        let progress = |seat: &Seat| race.karts[seat.index()].progress;
        let mut seats = Vec::from_iter(Seats::first(self.seats));
        seats.sort_by(|one, other| progress(other).total_cmp(&progress(one)));
        seats
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        (race.frames >= self.frames).then(|| self.standings(race))
    }
}

impl Playable for Karts {
    fn for_plan(plan: &Plan) -> Karts {
        Karts { seats: plan.seats(), frames: plan.frames(), seed: plan.seed.0 }
    }

    fn from_rules(rules: &str) -> Option<Karts> {
        serde_json::from_str(rules).ok().filter(|it: &Karts| it.seats <= MAX_SEATS)
    }

    fn bot(_: &Plan, seat: Seat) -> Bot<Karts> {
        Box::new(move |time, race| thumb(race, seat, time.0 as f32 / 1e6))
    }
}

/// A player: the autopilot, with a thumb that wanders in every frame.
pub fn thumb(race: &Race, seat: Seat, seconds: f32) -> Pad {
    let wave = |speed: f32| libm::sinf(seconds * speed + seat.index() as f32);
    let pad = race.autopilot(seat.index(), 5.0 * wave(0.4));
    Pad { steer: pad.steer.saturating_add((6.0 * wave(11.0)) as i8), ..pad }
}
