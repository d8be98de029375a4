//! Everything about one race that is drawn before it begins, the same in `sim` and in `race`.

use std::time::Duration;

use rand::RngExt;
use skidline_kart::{Rules, Skidline};
use skidline_sync::{
    Bytes, Config, FRAMES_PER_SECOND, Life, PerSeat, Roster, Seat, SecretKey, Time,
};

use crate::game::{Maker, Playable};
use crate::scenario::Scenario;
use crate::seed::Seed;

/// How far apart the peers may start.
const START_SPREAD_US: u64 = 500_000;

/// One race, ready to run. Its scenario and seed determine all the rest, keys included: these are
/// keys for experiments, and keep no secret from anyone who knows the seed.
#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    /// This race's own seed. A run of this scenario with this seed has this race first.
    pub seed: Seed,
    /// What the lives of restarted processes are drawn from, in the simulator.
    pub lives: Seed,
    pub roster: Roster,
    pub keys: PerSeat<SecretKey>,
    pub config: Config,
    pub game: Maker,
}

impl Plan {
    /// Race `index` of a run, with one of `scenarios` drawn by weight. There must be at least one.
    pub fn draw(scenarios: &[Scenario], run_seed: Seed, index: usize) -> Plan {
        let seed = run_seed.of_race(index);
        let total: f64 = scenarios.iter().map(|scenario| scenario.weight).sum();
        let mut left = seed.dice("scenario", 0).random::<f64>() * total;
        let drawn = scenarios.iter().find(|scenario| {
            left -= scenario.weight;
            left < 0.0
        });
        Plan::new(drawn.unwrap_or(&scenarios[0]).clone(), seed)
    }

    /// The race with this scenario and this seed of its own. A peer's process rebuilds it so.
    pub fn new(scenario: Scenario, seed: Seed) -> Plan {
        let keys = PerSeat::from_fn(|seat| SecretKey::from_seed(seed.bytes("key", seat.index())));
        let name = format!("race-{:016x}", seed.derive("name", 0).0);
        let lives = Vec::from_iter(scenario.everyone().iter().map(|seat| life(seed, seat, 0)));
        let public = &keys.0.each_ref().map(SecretKey::public)[..scenario.players];
        let roster = Roster::new(name, public, &lives)
            .expect("keys made from different seeds are good and distinct")
            .with_build(skidline_kart::BUILD);
        let config = scenario.config.to_config();
        Plan {
            scenario: scenario.seated(),
            seed,
            lives: seed,
            roster,
            keys,
            config,
            game: Maker::of::<Skidline>(),
        }
    }

    /// The same race, of another game than the karts.
    pub fn playing<G: Playable>(mut self) -> Plan {
        let (mut game, mut saved) = (G::for_plan(&self), Vec::new());
        let start = game.start();
        game.save(&start, &mut saved);
        // The checker allows a download the time that this many bytes take, and few games heed it.
        let stated = &mut self.scenario.game.state_bytes;
        if saved.len().abs_diff(*stated) > 1024 {
            *stated = saved.len().min(1 << 20);
        }
        Plan { game: Maker::of::<G>(), roster: self.roster.with_build(game.build()), ..self }
    }

    /// How many seats the race has.
    pub fn seats(&self) -> usize {
        self.roster.seats().len()
    }

    /// About how many frames it should last.
    pub fn frames(&self) -> i32 {
        (self.scenario.seconds * f64::from(FRAMES_PER_SECOND)).round() as i32
    }

    /// The life that the roster names, for a seat's first process and no other.
    pub fn named_life(&self, seat: Seat, restarts: usize) -> Option<Life> {
        self.roster.first_life(seat).filter(|_| restarts == 0)
    }

    /// The life of the simulated process of `seat` that follows `restarts` earlier ones.
    pub fn life(&self, seat: Seat, restarts: usize) -> Life {
        self.named_life(seat, restarts).unwrap_or_else(|| life(self.lives, seat, restarts))
    }

    /// How long after the launch the first process of `seat` starts.
    pub fn start_offset(&self, seat: Seat) -> Duration {
        let mut dice = self.seed.dice("start", seat.index());
        Duration::from_micros(dice.random_range(0..=START_SPREAD_US))
    }

    /// What the clock of `seat` reads as its process starts, after `restarts` earlier processes.
    pub fn clock_origin(&self, seat: Seat, restarts: usize) -> Time {
        let mut dice = self.seed.derive("clock", seat.index()).dice("restart", restarts);
        Time(dice.random_range(1 << 28..1 << 42))
    }

    /// The seed of the bot in `seat`.
    pub fn bot_seed(&self, seat: Seat) -> u64 {
        self.seed.derive("bot", seat.index()).0
    }

    /// The kart game, which all seats share.
    pub fn rules(&self) -> Rules {
        Rules {
            seats: self.seats(),
            seconds: self.scenario.seconds.round() as u32,
            state_bytes: self.scenario.game.state_bytes,
            stick_bits: self.scenario.game.stick_bits,
            seed: self.seed.derive("game", 0).0,
        }
    }
}

fn life(seed: Seed, seat: Seat, restarts: usize) -> Life {
    Bytes(seed.derive("life", seat.index()).bytes("restart", restarts))
}

#[cfg(test)]
mod tests;
