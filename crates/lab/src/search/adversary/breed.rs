//! Genomes, and how one comes from others.

use skidline_sync::{Seat, Seats};

use super::genes::Table;
use super::scenes::Scene;
use crate::plan::Plan;
use crate::scenario::{Fault, FaultKind, Lie, Rule, Scenario};
use crate::search::draw::Draw;
use crate::seed::Seed;

const MOST_RULES: usize = 10;
const MOST_SCENES: usize = 6;

/// All that sets one race of the search apart.
#[derive(Clone, Debug)]
pub(super) struct Genome {
    /// The index of its scenario.
    pub base: usize,
    pub rules: Vec<Rule>,
    scenes: Vec<Scene>,
    gang: Seats,
    spare: Seats,
    /// How many processes each liar has in its scenes. With one there are no scenes.
    twins: usize,
    /// Whether it begins in the lobby.
    at_start: bool,
    is_wide: bool,
    seed: Seed,
}

impl Genome {
    pub fn random(
        draw: &mut Draw,
        bases: &[Scenario],
        liars: usize,
        is_wide: bool,
        seed: Seed,
    ) -> Genome {
        let base = by_weight(draw, bases);
        let (steady, players) = (bases[base].steady(), bases[base].players);
        let (gang, at_start) = (draw.seats(steady, liars), draw.chance(0.15));
        let faulty = players - steady.len() + liars;
        let spare = draw.seats(steady - gang, ((players - 1) / 2).saturating_sub(faulty));
        let (twins, rules, scenes) = (draw.one_of(&[1, 2, 2, 2, 2, 3]), Vec::new(), Vec::new());
        let mut genome =
            Genome { base, rules, scenes, gang, spare, twins, at_start, is_wide, seed };
        let table = genome.table(draw, bases);
        if twins > 1 {
            (0..draw.one_of(&[1, 2, 2, 3, 4])).for_each(|_| genome.add_scene(draw, table));
        }
        for _ in 0..if twins > 1 { draw.one_of(&[0, 0, 1]) } else { draw.count(1, 4) } {
            let rule = table.rule(draw);
            genome.rules.extend(draw.chance(0.3).then(|| table.counterpart(draw, &rule)));
            genome.rules.push(rule);
        }
        genome
    }

    pub fn plan(&self, bases: &[Scenario]) -> Plan {
        let mut scenario = bases[self.base].clone();
        scenario.faults.push(Fault {
            lie: Some(Lie::Adversary),
            at_start: self.at_start,
            rules: self.rules.clone(),
            ..Fault::new(FaultKind::Lie, self.gang)
        });
        let rivals = scenario.everyone() - self.gang;
        self.scenes.iter().for_each(|scene| scene.stage(&mut scenario, rivals));
        Plan::new(scenario, self.seed)
    }

    /// How many genes it has.
    pub fn len(&self) -> usize {
        self.rules.len() + self.scenes.len()
    }

    /// Takes over some rules of `other`, with the two gangs changing places in them.
    pub fn cross(&mut self, draw: &mut Draw, other: &Genome) {
        let pairs = (self.gang - other.gang).iter().zip(other.gang - self.gang);
        let pairs = Vec::from_iter(pairs.flat_map(|(a, b)| [(a, b), (b, a)]));
        let swap =
            |seat: Seat| pairs.iter().find(|pair| pair.0 == seat).map_or(seat, |pair| pair.1);
        self.rules.retain(|_| draw.chance(0.8));
        for rule in other.rules.iter().filter(|_| draw.chance(0.6)) {
            let [to, about] = [rule.to, rule.about].map(|seats| seats.iter().map(swap).collect());
            self.rules.push(Rule { to, about, by: rule.by.map(swap), ..rule.clone() });
        }
    }

    /// Changes a thing or two. Half of the time the race also gets the new `seed`, or one lucky
    /// draw of the network would be bred from for ever.
    pub fn mutate(&mut self, draw: &mut Draw, bases: &[Scenario], seed: Seed) {
        if draw.chance(0.5) {
            self.seed = seed;
        }
        let base = draw.count(0, bases.len() - 1);
        let seats = |base: usize| (bases[base].players, bases[base].steady());
        if draw.chance(0.2) && seats(base) == seats(self.base) {
            self.base = base;
        }
        let table = self.table(draw, bases);
        for _ in 0..draw.one_of(&[1, 1, 2, 3]) {
            if self.twins > 1 && draw.chance(0.75) {
                self.mutate_scenes(draw, table);
                continue;
            }
            let index = draw.count(0, self.rules.len().saturating_sub(1));
            let Some(rule) = self.rules.get(index).cloned() else {
                self.rules.push(table.rule(draw));
                continue;
            };
            match draw.count(0, 9) {
                0 | 1 => self.rules.push(table.rule(draw)),
                2 => self.rules.push(Table { from_ms: rule.from_ms, ..table }.rule(draw)),
                3 => self.rules.push(table.counterpart(draw, &rule)),
                4 => drop(self.rules.remove(index)),
                _ => table.nudge(draw, &mut self.rules[index]),
            }
        }
        while self.rules.len() > MOST_RULES {
            self.rules.remove(draw.count(0, self.rules.len() - 1));
        }
    }

    fn mutate_scenes(&mut self, draw: &mut Draw, table: Table) {
        let index = draw.count(0, self.scenes.len() - 1);
        match draw.count(0, 9) {
            0..=2 if self.scenes.len() < MOST_SCENES => self.add_scene(draw, table),
            0..=3 if self.scenes.len() > 1 => drop(self.scenes.remove(index)),
            _ => table.restage(draw, &mut self.scenes[index]),
        }
    }

    fn add_scene(&mut self, draw: &mut Draw, table: Table) {
        let first = self.scenes.get(draw.count(0, self.scenes.len()));
        let scene = match first {
            Some(first) => table.sequel(draw, first),
            None => table.scene(draw),
        };
        self.scenes.push(scene);
    }

    fn table(&self, draw: &mut Draw, bases: &[Scenario]) -> Table {
        let base = &bases[self.base];
        let race_ms = (base.seconds * 1e3) as u32;
        let from_ms = draw.count(0, race_ms as usize / 2) as u32;
        let Genome { gang, spare, twins, is_wide, .. } = *self;
        Table { gang, rivals: base.everyone() - gang, spare, twins, race_ms, from_ms, is_wide }
    }
}

fn by_weight(draw: &mut Draw, bases: &[Scenario]) -> usize {
    let mut left = draw.between(0.0, 1.0) * bases.iter().map(|base| base.weight).sum::<f64>();
    let is_drawn = |base: &Scenario| {
        left -= base.weight;
        left < 0.0
    };
    bases.iter().position(is_drawn).unwrap_or(0)
}
