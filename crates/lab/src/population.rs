//! Races as honest players really have them: their lines, displays, distances and mishaps.
//!
//! Designs are compared on these. Every share here is an assumption, and the figures move with them.

mod lines;
mod mishaps;
mod score;
mod strain;
#[cfg(test)]
mod tests;

use rand::RngExt;
use rand::seq::IndexedRandom;
use skidline_sync::{Seat, Seats};

use crate::plan::Plan;
use crate::scenario::{GameSpec, MachineSpec, NetworkSpec, Recording, Scenario, SeatSpec};
use crate::seed::{Dice, Seed};
pub use lines::Line;
pub(crate) use score::FROZEN_MS;
pub use score::{Score, Scores};

/// Each with its share of the races, in percent.
const SEATS: [(usize, u32); 7] = [(8, 65), (7, 5), (6, 6), (5, 4), (4, 8), (3, 4), (2, 8)];
/// One way, in milliseconds, between the regions of one continent, of two, and of the world.
const SPREADS: [(&[&[f64]], u32); 3] = [
    (&[&[8., 22., 38.], &[22., 8., 25.], &[38., 25., 8.]], 78),
    (&[&[8., 30., 45., 55.], &[30., 8., 70., 80.], &[45., 70., 8., 18.], &[55., 80., 18., 8.]], 16),
    (
        &[
            &[10., 35., 45., 85.],
            &[35., 10., 75., 55.],
            &[45., 75., 10., 113.],
            &[85., 55., 113., 10.],
        ],
        6,
    ),
];
/// In hertz, each with its share of the players.
const DISPLAYS: [(f64, u32); 3] = [(60.0, 68), (144.0, 22), (30.0, 10)];
/// The share of races with a 16-bit stick beside the button.
const STICK: f64 = 0.25;
/// The share of races with two players behind one router.
const HOUSEHOLD: f64 = 0.10;

/// What races are drawn from.
pub struct Population {
    seed: Seed,
    seconds: f64,
    /// Multiplies the chance of every quit, crash, outage and so on.
    mishaps: f64,
    /// Whether each race has the input delay that a party or a league would choose, and not the default.
    pub chooses_delay: bool,
    /// Whether it has shared and narrow lines and slow games too.
    pub is_strained: bool,
    /// Whether players come with a record of their lines.
    pub remembers: bool,
    /// The uplinks and downlinks that its cellular players have.
    pub mobile_links: Vec<[Recording; 2]>,
}

/// One race of a population.
pub struct Drawn {
    pub plan: Plan,
    /// By seat.
    pub lines: Vec<Line>,
    /// Those who quit, or never came.
    pub leavers: Seats,
    /// Those whose games take over half a refresh.
    pub slow: Seats,
}

impl Drawn {
    /// The rows of the table that `seat` counts in. One who leaves is in none.
    pub fn groups(&self, seat: Seat) -> Vec<&'static str> {
        let scenario = &self.plan.scenario;
        let line = match self.lines[seat.index()] {
            _ if scenario.sharers(seat).len() > 1 => Some("shared"),
            // They have nothing but the others to blame.
            Line::Wired => (scenario.steady() - self.slow).contains(seat).then_some("wired"),
            Line::Wifi => Some("wifi"),
            Line::PoorWifi => Some("poor-wifi"),
            Line::Cellular => Some("cellular"),
            Line::Thin => Some("thin"),
            Line::Narrow => Some("narrow"),
        };
        let display = (scenario.display_hz(seat) == Some(30.0)).then_some("30-hz");
        let game = self.slow.contains(seat).then_some("slow-game");
        let groups = [Some("everyone"), line, display, game].into_iter().flatten();
        groups.filter(|_| !self.leavers.contains(seat)).collect()
    }
}

impl Population {
    pub fn new(seed: Seed, seconds: f64, mishaps: f64) -> Population {
        let mobile_links = (0..6).map(|index| lines::mobile_link(seed, index)).collect();
        Population {
            seed,
            seconds,
            mishaps,
            chooses_delay: false,
            is_strained: false,
            remembers: false,
            mobile_links,
        }
    }

    /// Its race of this number.
    pub fn draw(&self, index: usize) -> Drawn {
        let seed = self.seed.of_race(index);
        let dice = &mut seed.dice("population", 0);
        let (players, delays) = (pick(dice, &SEATS), pick(dice, &SPREADS));
        let everyone = Seats::first(players);
        let mut region = Vec::from_iter((0..players).map(|_| dice.random_range(0..delays.len())));
        let mut lines = Vec::from_iter((0..players).map(|_| Line::draw(dice)));
        let spec = |seat: Seat| lines[seat.index()].spec(seat, &self.mobile_links, dice);
        let mut seats = Vec::from_iter(everyone.iter().map(spec));
        // Seats are alike, so the household may as well be the first two.
        let mut household =
            Seats::first(if players > 2 && dice.random_bool(HOUSEHOLD) { 2 } else { 0 });
        if !household.is_empty() && !self.is_strained {
            if lines[0] == Line::Thin {
                seats[0].uplink_kbit = seats[0].uplink_kbit.map(|kbit| kbit / 2.0);
            }
            (region[1], lines[1]) = (region[0], lines[0]);
            seats[1] = SeatSpec { seat: seats[1].seat, ..seats[0].clone() };
        }
        for spec in &mut seats {
            let hz = pick(dice, &DISPLAYS);
            spec.step_us =
                Some(dice.random_range(if hz < 60.0 { 1000..=3000 } else { 200..=1000 }));
            (spec.display_hz, spec.clock_ppm) = (Some(hz), dice.random_range(-60..=60).into());
        }
        let stick_bits = if dice.random_bool(STICK) { 16 } else { 0 };
        let mut scenario = Scenario {
            name: "population".into(),
            seconds: self.seconds,
            players,
            game: GameSpec { state_bytes: 4096, stick_bits, ..GameSpec::default() },
            machine: MachineSpec { wake_late_ms: 2.0 },
            network: NetworkSpec {
                region,
                delay_ms: delays.iter().map(|row| row.to_vec()).collect(),
                jitter_ms: dice.random_range(2.0..8.0),
                jitter_hold_ms: 50.0,
                loss: dice.random_range(0.0..0.004),
                ..NetworkSpec::default()
            },
            seats,
            ..Scenario::default()
        };
        let mut slow = Seats::NONE;
        if self.is_strained {
            let dice = &mut seed.dice("strain", 0);
            household = strain::share_a_line(&mut scenario, &mut lines, dice);
            for seat in (everyone - household).iter().map(Seat::index) {
                strain::throttle(&mut scenario.seats[seat], &mut lines[seat], dice);
            }
            slow = strain::slow_down(&mut scenario, dice);
        }
        if self.remembers {
            let (dice, seats) = (&mut seed.dice("records", 0), scenario.seats.iter_mut());
            seats.zip(&lines).for_each(|(spec, &line)| strain::remember(spec, line, dice));
        }
        if self.chooses_delay {
            let way = |from, to| scenario.network.delay(from, to);
            let row = |a| everyone.iter().map(|b| way(a, b) + way(b, a)).collect();
            let round_trips = Vec::from_iter(everyone.iter().map(row));
            scenario.config.input_delay = scenario.config.to_config().input_delay_for(&round_trips);
        }
        let leavers = mishaps::add(&mut scenario, &lines, household, self.mishaps, dice);
        Drawn { plan: Plan::new(scenario, seed), lines, leavers, slow }
    }
}

fn pick<T: Copy>(dice: &mut Dice, shares: &[(T, u32)]) -> T {
    shares.choose_weighted(dice, |it| it.1).expect("a share is above zero").0
}

fn any<T: Clone>(dice: &mut Dice, choices: &[T]) -> T {
    choices.choose(dice).expect("there is a choice").clone()
}
