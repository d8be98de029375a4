//! A search that breeds liars toward the most damage.
//!
//! Races run in generations. The worst race of each niche is kept, and the next generation is
//! mutated and crossed from those. Niches keep one easy kind of damage from crowding out the rest.

mod breed;
mod damage;
mod genes;

use std::collections::BTreeMap;

use super::draw::Draw;
use crate::plan::Plan;
use crate::scenario::{Action, PartKind, Scenario};
use crate::seed::Seed;
use breed::Genome;
pub use damage::{Cost, Damage, Harm};

/// One generation. It is fixed, so that nothing depends on the number of cores.
const GENERATION: usize = 100;
/// The share of races that begin afresh, once there are parents.
const NEWCOMERS: f64 = 0.25;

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
    /// The base, and what the race came to.
    Course(usize, Option<Harm>, damage::Course),
    /// Something that one of its rules does.
    Trick(Action, PartKind),
}

/// The search's state.
pub struct Search {
    seed: Seed,
    bases: Vec<Scenario>,
    liars: usize,
    races: usize,
    elites: BTreeMap<(Niche, Cost), Trial>,
}

impl Search {
    /// A search in which `liars` of the steady seats of each base follow one genome.
    pub fn new(seed: Seed, bases: Vec<Scenario>, liars: usize) -> Search {
        Search { seed, bases, liars, races: 0, elites: BTreeMap::new() }
    }

    /// Short races on one continent and on four. With few liars, also one in which a seat restarts.
    pub fn usual_bases(liars: usize) -> Vec<Scenario> {
        let metro = include_str!("../../../../scenarios/metro.toml");
        let world = include_str!("../../../../scenarios/world.toml");
        let restart =
            "\n[[fault]]\nkind = 'kill'\nseats = [4]\nat_s = 3\nfor_s = 1\ndisk = 'empty'";
        let short = |name: &str, text: &str| {
            let scenario = Scenario::parse(text).expect("the project's scenarios are valid");
            Scenario { name: name.into(), weight: 1.0, seconds: 12.0, ..scenario }
        };
        let mut bases = vec![short("metro", metro), short("world", world)];
        bases.extend((liars < 3).then(|| short("restart", &format!("{metro}{restart}"))));
        bases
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
            return (Genome::random(draw, &self.bases, self.liars, seed), None);
        }
        let [mother, father] = [(); 2].map(|()| self.parent(draw));
        let mut child = mother.genome.clone();
        let mut inherited = mother.damage.harm;
        if draw.chance(0.3) {
            child.cross(draw, &father.genome);
            inherited = inherited.max(father.damage.harm);
        }
        child.mutate(draw, &self.bases, seed);
        (child, inherited)
    }

    /// The worse of two, by the cost that the first is kept for.
    fn parent(&self, draw: &mut Draw) -> &Trial {
        let elites = Vec::from_iter(&self.elites);
        let [(&(_, cost), first), (_, second)] = [(); 2].map(|()| draw.one_of(&elites));
        if second.damage[cost] > first.damage[cost] { second } else { first }
    }

    fn learn(&mut self, trial: &Trial) {
        let Trial { genome, damage, .. } = trial;
        let tricks = genome.rules.iter().map(|rule| Niche::Trick(rule.action, rule.part));
        // A race that does harm is bred from, but must not take over the niches of the others.
        let tricks = tricks.filter(|_| damage.harm.is_none());
        let course = Niche::Course(genome.base, damage.harm, damage.course);
        for niche in tricks.chain([course]) {
            for cost in Cost::ALL {
                // Each rule has to earn its place.
                let merit =
                    |it: &Trial| it.damage[cost] * 0.97_f64.powi(it.genome.rules.len() as i32);
                if self.elites.get(&(niche, cost)).is_none_or(|elite| merit(trial) > merit(elite)) {
                    self.elites.insert((niche, cost), trial.clone());
                }
            }
        }
    }
}

/// Leaves out whatever rules and edits it can while `fails` still holds. The seed stays.
pub fn shrink(mut plan: Plan, fails: impl Fn(&Plan) -> bool) -> Plan {
    let Some(fault) = plan.scenario.faults.len().checked_sub(1) else { return plan };
    for index in (0..plan.scenario.faults[fault].rules.len()).rev() {
        let edits = plan.scenario.faults[fault].rules[index].edits.len();
        for edit in [None].into_iter().chain((0..edits).rev().map(Some)) {
            let mut smaller = plan.clone();
            let rules = &mut smaller.scenario.faults[fault].rules;
            match edit {
                Some(edit) => drop(rules[index].edits.remove(edit)),
                None => drop(rules.remove(index)),
            }
            if fails(&smaller) {
                plan = smaller;
                if edit.is_none() {
                    break;
                }
            }
        }
    }
    plan
}
