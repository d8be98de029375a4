//! A search that breeds liars toward the most damage.
//!
//! Races run in generations. The worst race of each niche is kept, and the next generation is
//! mutated and crossed from those. Niches keep one easy kind of damage from crowding out the rest.

mod breed;
mod damage;
mod genes;
mod scenes;

use std::collections::BTreeMap;

use skidline_sync::{MAX_SEATS, USUAL_SEATS};

use super::draw::Draw;
use crate::plan::Plan;
use crate::scenario::{Action, Fault, PartKind, Scenario};
use crate::seed::Seed;
use breed::Genome;
pub use damage::{Cost, Damage, Harm};

/// One generation. It is fixed, so that nothing depends on the number of cores.
const GENERATION: usize = 100;
/// The share of races that begin afresh, once there are parents.
const NEWCOMERS: f64 = 0.4;
/// The share of parents that are drawn from the races with a breach, once there are any.
const FOLLOW_UPS: f64 = 0.5;

/// One race that has been run.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Its number in the search.
    pub race: usize,
    pub plan: Plan,
    pub damage: Damage,
    /// The worst that its parents did. A worse harm than that is a new find.
    pub inherited: Option<Harm>,
    genome: Genome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Niche {
    /// The number of seats, whether the race was calm, and what it came to.
    Course(usize, bool, Option<Harm>, damage::Course),
    /// The base of a calm race.
    Base(usize),
    /// Something that one of the rules of a calm race does.
    Trick(Action, PartKind),
}

/// The search's state.
pub struct Search {
    seed: Seed,
    bases: Vec<Scenario>,
    liars: usize,
    is_wide: bool,
    races: usize,
    elites: BTreeMap<(Niche, Cost), Trial>,
}

impl Search {
    /// A search in which `liars` of the steady seats of each base follow one genome.
    pub fn new(seed: Seed, bases: Vec<Scenario>, liars: usize) -> Search {
        Search { seed, bases, liars, is_wide: false, races: 0, elites: BTreeMap::new() }
    }

    /// The same, but half of its rules are lies of one word, and its mishaps may outlast the window.
    pub fn wide(seed: Seed, bases: Vec<Scenario>, liars: usize) -> Search {
        Search { is_wide: true, ..Search::new(seed, bases, liars) }
    }

    /// The usual bases in every size up to twelve, unless `seats` gives it, with a stick and without.
    pub fn wide_bases(liars: usize, seats: Option<usize>) -> Vec<Scenario> {
        let sizes = (2..=MAX_SEATS).filter(|&size| seats.is_none_or(|it| it == size));
        let with_a_stick_too = |base: Scenario| {
            let plain = Scenario { weight: 1.0, ..base };
            let mut other = Scenario { name: format!("{}-stick", plain.name), ..plain.clone() };
            (other.game.stick_bits, other.network.uplink_kbit) = (16, 2000.0);
            [plain, other]
        };
        sizes
            .flat_map(|it| Search::usual_bases(liars, Some(it)))
            .flat_map(with_a_stick_too)
            .collect()
    }

    /// Short races on one continent and on four, of every size at which the liars are a minority.
    /// Half of them have eight seats, unless `seats` gives the size.
    pub fn usual_bases(liars: usize, seats: Option<usize>) -> Vec<Scenario> {
        let metro = include_str!("../../../../scenarios/metro.toml");
        let world = include_str!("../../../../scenarios/world.toml");
        let most = seats.unwrap_or(USUAL_SEATS);
        let sizes = (2 * liars + 1..=most).filter(|&size| seats.is_none_or(|it| it == size));
        let base = |text: &str, size: usize| {
            let mut scenario = Scenario::parse(text).expect("the project's scenarios are valid");
            if size > scenario.players {
                let regions = scenario.network.region.iter().copied().cycle();
                (scenario.network.region, scenario.players) = (regions.take(size).collect(), size);
            }
            let weight = if size == USUAL_SEATS { USUAL_SEATS - 2 * liars - 1 } else { 1 } as f64;
            Scenario { weight, seconds: 8.0, ..scenario }.among(size, Seed(size as u64))
        };
        sizes.flat_map(|size| [base(metro, size), base(world, size)]).collect()
    }

    /// Breeds up to `most` races, has `run` give the damage of each in order, and learns from them.
    pub fn next_generation(
        &mut self,
        most: usize,
        run: impl FnOnce(&[Plan]) -> Vec<Damage>,
    ) -> Vec<Trial> {
        let races = self.races..self.races + most.min(GENERATION);
        let born = Vec::from_iter(races.clone().map(|race| self.breed(race)));
        let plans = Vec::from_iter(born.iter().map(|(genome, _)| genome.plan(&self.bases)));
        let damages = run(&plans);
        self.races = races.end;
        let trial = |(((race, (genome, inherited)), plan), damage)| Trial {
            race,
            plan,
            damage,
            inherited,
            genome,
        };
        let trials = Vec::from_iter(races.zip(born).zip(plans).zip(damages).map(trial));
        trials.iter().for_each(|trial| self.learn(trial));
        trials
    }

    fn breed(&self, race: usize) -> (Genome, Option<Harm>) {
        let seed = self.seed.of_race(race);
        let draw = &mut Draw::new(seed);
        if self.elites.is_empty() || draw.chance(NEWCOMERS) {
            return (Genome::random(draw, &self.bases, self.liars, self.is_wide, seed), None);
        }
        let [mother, father] = [(); 2].map(|()| self.parent(draw));
        let mut child = mother.genome.clone();
        let mut inherited = mother.damage.harm;
        if draw.chance(0.3) && mother.plan.seats() == father.plan.seats() {
            child.cross(draw, &father.genome);
            inherited = inherited.max(father.damage.harm);
        }
        child.mutate(draw, &self.bases, seed);
        (child, inherited)
    }

    /// The worse of two, by the cost that the first is kept for.
    fn parent(&self, draw: &mut Draw) -> &Trial {
        let mut elites = Vec::from_iter(&self.elites);
        // One breach is often a step from a worse one.
        let has_breach = |it: &Trial| matches!(it.damage.harm, Some(Harm::Breach(_)));
        if draw.chance(FOLLOW_UPS) && self.elites.values().any(has_breach) {
            elites.retain(|(_, trial)| has_breach(trial));
        }
        let [(&(_, cost), first), (_, second)] = [(); 2].map(|()| draw.one_of(&elites));
        if second.damage[cost] > first.damage[cost] { second } else { first }
    }

    fn learn(&mut self, trial: &Trial) {
        let Trial { genome, damage, .. } = trial;
        let tricks = genome.rules.iter().map(|rule| Niche::Trick(rule.action, rule.part));
        // A race that does harm is bred from, but must not take over the niches of the others.
        let tricks = tricks.chain([Niche::Base(genome.base)]);
        let tricks = tricks.filter(|_| damage.harm.is_none() && damage.is_calm);
        let seats = trial.plan.scenario.players;
        let course = Niche::Course(seats, damage.is_calm, damage.harm, damage.course);
        for niche in tricks.chain([course]) {
            for cost in Cost::ALL {
                // Each gene has to earn its place.
                let merit = |it: &Trial| it.damage[cost] * 0.97_f64.powi(it.genome.len() as i32);
                if self.elites.get(&(niche, cost)).is_none_or(|elite| merit(trial) > merit(elite)) {
                    self.elites.insert((niche, cost), trial.clone());
                }
            }
        }
    }
}

/// Leaves out whatever faults, rules and edits it can while `fails` still holds. The seed stays.
pub fn shrink(mut plan: Plan, fails: impl Fn(&Plan) -> bool) -> Plan {
    let attempt = |plan: &mut Plan, change: &dyn Fn(&mut Vec<Fault>)| {
        let mut smaller = plan.clone();
        change(&mut smaller.scenario.faults);
        fails(&smaller).then(|| *plan = smaller).is_some()
    };
    for fault in (0..plan.scenario.faults.len()).rev() {
        if attempt(&mut plan, &|faults| drop(faults.remove(fault))) {
            continue;
        }
        for rule in (0..plan.scenario.faults[fault].rules.len()).rev() {
            if attempt(&mut plan, &|faults| drop(faults[fault].rules.remove(rule))) {
                continue;
            }
            for edit in (0..plan.scenario.faults[fault].rules[rule].edits.len()).rev() {
                attempt(&mut plan, &|faults| drop(faults[fault].rules[rule].edits.remove(edit)));
            }
        }
    }
    plan
}
