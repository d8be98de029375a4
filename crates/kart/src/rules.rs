//! The game as a session sees it: the start, a step, the finish, saving and loading.

use serde::{Deserialize, Serialize};
use skidline_sync::{Details, FRAMES_PER_SECOND, Frame, Game, MAX_GUESTS, MAX_SEATS, Racer, Seat};

use crate::dice::Dice;
use crate::{Controls, Grid, Kart, METRE, Model, PACE, Race, Track, ballast, contact, pilot};

const MAX_SECONDS: u32 = 24 * 60 * 60;
const MAX_STATE_BYTES: usize = 15 << 20;
/// The longest that a race goes on after its winner.
const MAX_RUN_OUT_FRAMES: i32 = 3 * FRAMES_PER_SECOND;
/// A kart this far behind the leader gets the most help: a quarter more speed.
const FULL_CATCH_UP: i64 = 160 * METRE;

/// What every peer must agree on before a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// How many seats, 2 to 12.
    pub seats: usize,
    /// How long the race lasts, up to a day: at least 90% of this and at most 120%.
    pub seconds: u32,
    /// Incompressible extra state, which the inputs keep changing.
    pub state_bytes: usize,
    /// How many bits of each input's [stick](Controls::stick) count, up to 32.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stick_bits: u32,
    /// Shapes the track and draws the grid.
    pub seed: u64,
}

fn is_zero(bits: &u32) -> bool {
    *bits == 0
}

/// What [`Game::rules`] writes.
#[derive(Serialize, Deserialize)]
struct Terms {
    #[serde(flatten)]
    rules: Rules,
    #[serde(default, skip_serializing_if = "Grid::is_plain")]
    grid: Grid,
}

/// The kart game: the rules and the track, which never change during a race.
#[derive(Clone, Debug)]
pub struct Skidline {
    rules: Rules,
    grid: Grid,
    /// By slot.
    racers: Vec<Racer>,
    track: Track,
    /// The frames that the winner should take.
    par: i32,
    /// The distance of pole position. It is partway round, so that any race ends at the line.
    start: i64,
    finish: i64,
}

impl Skidline {
    /// Lays out the track.
    ///
    /// # Panics
    /// If no race can have `rules.seats` seats.
    pub fn new(rules: Rules) -> Skidline {
        Skidline::with_grid(rules, Grid::default())
    }

    /// Reads what [`Game::rules`] wrote, if a race can have such rules.
    pub fn from_text(text: &str) -> Option<Skidline> {
        let Terms { rules, grid } = serde_json::from_str(text).ok()?;
        let fits = (1..=MAX_SEATS).contains(&rules.seats) && rules.state_bytes <= MAX_STATE_BYTES;
        fits.then(|| Skidline::with_grid(rules, grid))
    }

    /// As [`new`](Skidline::new), with guests, bots or the players' choices.
    pub fn with_grid(rules: Rules, grid: Grid) -> Skidline {
        assert!((1..=MAX_SEATS).contains(&rules.seats), "no race has {} seats", rules.seats);
        let par = rules.seconds.clamp(1, MAX_SECONDS) as i32 * FRAMES_PER_SECOND;
        let length = i64::from(par) * PACE;
        let start = (-length).rem_euclid(Track::LAP);
        let track = Track::new(Dice(grid.track.map_or(rules.seed, u64::from)));
        let racers = grid.racers(rules.seats);
        Skidline { rules, grid, racers, track, par, start, finish: start + length }
    }

    /// Who has each [slot](crate::Slot).
    pub fn racers(&self) -> &[Racer] {
        &self.racers
    }

    /// What the players have picked.
    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    /// The road.
    pub fn track(&self) -> &Track {
        &self.track
    }

    /// How many laps the race has. The first may be a part of one.
    pub fn laps(&self) -> i64 {
        self.finish / Track::LAP
    }

    /// The lap that `kart` is on, from 1.
    pub fn lap(&self, kart: &Kart) -> i64 {
        (kart.distance / Track::LAP + 1).clamp(1, self.laps())
    }

    /// The whole field's speed. It eases off when the leader is ahead of par and picks up when
    /// behind, which holds the race to its length however well it is played, and favours nobody.
    fn field_speed(&self, leader: i64, frame: Frame) -> i64 {
        let lead = leader - self.start - i64::from(frame.0) * PACE;
        let frames_to_correct = i64::from(self.par / 5).min(240);
        (PACE - lead / frames_to_correct).clamp(PACE / 2, PACE * 3 / 2)
    }

    fn is_over(&self, race: &Race) -> bool {
        let frames = race.frame - Frame::START;
        let run_out = (self.par / 10).min(MAX_RUN_OUT_FRAMES);
        let won = race.karts.iter().filter_map(|kart| kart.finished).min();
        let decided = race.karts.iter().all(|kart| kart.finished.is_some())
            || won.is_some_and(|won| race.frame - won >= run_out);
        // Sound physics stays inside these bounds; they are for a state that has been tampered with.
        (decided && frames >= self.par * 9 / 10) || frames >= self.par * 6 / 5
    }
}

impl Game for Skidline {
    type State = Race;
    type Input = Controls;

    fn rules(&self) -> String {
        serde_json::to_string(&Terms { rules: self.rules, grid: self.grid.clone() })
            .expect("plain numbers always encode")
    }

    fn build(&self) -> String {
        crate::BUILD.into()
    }

    fn buttons(&self) -> u64 {
        let has_guests = self.racers.iter().any(|it| matches!(it, Racer::Guest(..)));
        if has_guests { (2 << MAX_GUESTS) - 1 } else { 1 }
    }

    fn start(&mut self) -> Race {
        let (Rules { state_bytes, seed, .. }, count) = (self.rules, self.racers.len());
        let mut dice = Dice(!seed);
        let mut karts: Vec<Kart> = (0..count).map(|slot| Kart::on_grid(self.start, slot)).collect();
        karts.rotate_left(dice.roll() as u8 as usize % count);
        let ballast = ballast::new(state_bytes, Dice(dice.roll()));
        Race { frame: Frame::START, dice, karts, ballast }
    }

    fn step(&mut self, race: &mut Race, frame: Frame, inputs: &[Option<Controls>]) {
        race.frame = frame;
        let leader = race.karts.iter().map(|kart| kart.distance).fold(i64::MIN, i64::max);
        let field_speed = self.field_speed(leader, frame);
        for (&racer, kart) in self.racers.iter().zip(&mut race.karts) {
            let input = racer.seat().and_then(|seat| *inputs.get(seat.index())?);
            let model = racer.seat().map_or(Model::Standard, |seat| self.grid.pick(seat).model);
            let button = match racer {
                Racer::Seat(_) => input.map(|it| it.button),
                Racer::Guest(_, number) => input.map(|it| it.is_down(number)),
                Racer::Bot(number) => Some(pilot::button(
                    kart,
                    &self.track,
                    Dice(self.rules.seed ^ u64::from(number) << 56),
                )),
            };
            race.dice.stir((kart.distance as u64) << 2 | button.map_or(2, u64::from));
            if self.rules.stick_bits > 0 {
                race.dice
                    .stir(input.unwrap_or_default().stick_within(self.rules.stick_bits).into());
            }
            let catch_up = (leader - kart.distance).min(FULL_CATCH_UP) * PACE / (4 * FULL_CATCH_UP);
            kart.drive(&self.track, model, button == Some(true), field_speed + catch_up);
            if kart.distance >= self.finish {
                kart.finished.get_or_insert(frame);
            }
        }
        contact::resolve(&mut race.karts, &mut race.dice);
        ballast::churn(&mut race.ballast, frame, Dice(race.dice.roll()));
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        postcard::to_io(&(race.frame, race.dice, &race.karts), &mut *out)
            .expect("writing plain numbers to memory can't fail");
        out.extend_from_slice(&race.ballast);
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        let ((frame, dice, karts), ballast): ((_, _, Vec<Kart>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let fits = karts.len() == self.racers.len()
            && karts.iter().all(Kart::is_in_range)
            && ballast.len() == self.rules.state_bytes;
        fits.then(|| Race { frame, dice, karts, ballast: ballast.to_vec() })
    }

    fn describe(&self, race: &Race, fields: &mut skidline_sync::Fields) {
        fields.add("frame", &race.frame);
        fields.add("karts", &race.karts);
        fields.add("dice", &race.dice);
        fields.add("ballast", &race.ballast);
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        self.is_over(race).then(|| self.standings(race))
    }

    /// A dead heat of two seats is a draw. The payload has each kart's time: see [`Race::times`].
    fn details(&self, race: &Race) -> Details {
        let frame = |kart: &Kart| kart.finished.map_or(-1, |it| it.0);
        let payload = race.karts.iter().flat_map(|kart| frame(kart).to_le_bytes()).collect();
        Details { tied: race.tied(&self.standings(race)), teams: Vec::new(), payload }
    }

    fn order(&self, race: &Race) -> Vec<Racer> {
        race.standings().into_iter().map(|slot| self.racers[slot.index()]).collect()
    }

    fn standings(&self, race: &Race) -> Vec<Seat> {
        let mut slots = race.standings();
        slots.retain(|it| it.index() < self.rules.seats);
        slots
    }

    fn finished_at(&self, race: &Race, seat: Seat) -> Option<Frame> {
        race.karts.get(seat.index())?.finished
    }
}
