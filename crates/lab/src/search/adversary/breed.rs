//! Genomes, and how one comes from others.

use skidline_sync::{Seat, Seats};

use super::genes::Table;
use crate::plan::Plan;
use crate::scenario::{Fault, FaultKind, Lie, Rule, Scenario};
use crate::search::draw::Draw;
use crate::seed::Seed;

const MOST_RULES: usize = 10;

/// All that sets one race of the search apart.
#[derive(Clone, Debug)]
pub(super) struct Genome {
    /// The index of its scenario.
    pub base: usize,
    pub rules: Vec<Rule>,
    gang: Seats,
    /// Whether it begins in the lobby.
    at_start: bool,
    seed: Seed,
}

impl Genome {
    pub fn random(draw: &mut Draw, bases: &[Scenario], liars: usize, seed: Seed) -> Genome {
        let base = draw.count(0, bases.len() - 1);
        let (gang, at_start) = (draw.seats(bases[base].steady(), liars), draw.chance(0.15));
        let mut genome = Genome { base, rules: Vec::new(), gang, at_start, seed };
        let table = genome.table(draw, bases);
        for _ in 0..draw.count(1, 4) {
            let rule = table.rule(draw);
            genome.rules.extend(draw.chance(0.3).then(|| table.twin(draw, &rule)));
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
        Plan::new(scenario, self.seed)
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
        if draw.chance(0.1) && (self.gang - bases[base].steady()).is_empty() {
            self.base = base;
        }
        let table = self.table(draw, bases);
        for _ in 0..draw.one_of(&[1, 1, 2, 3]) {
            let index = draw.count(0, self.rules.len().saturating_sub(1));
            let Some(rule) = self.rules.get(index).cloned() else {
                self.rules.push(table.rule(draw));
                continue;
            };
            match draw.count(0, 9) {
                0 | 1 => self.rules.push(table.rule(draw)),
                2 => self.rules.push(Table { from_ms: rule.from_ms, ..table }.rule(draw)),
                3 => self.rules.push(table.twin(draw, &rule)),
                4 => drop(self.rules.remove(index)),
                _ => table.nudge(draw, &mut self.rules[index]),
            }
        }
        while self.rules.len() > MOST_RULES {
            self.rules.remove(draw.count(0, self.rules.len() - 1));
        }
    }

    fn table(&self, draw: &mut Draw, bases: &[Scenario]) -> Table {
        let base = &bases[self.base];
        let all = base.steady() | base.named_by(|_| true);
        let race_ms = (base.seconds * 1e3) as u32;
        let from_ms = draw.count(0, race_ms as usize / 2) as u32;
        Table { gang: self.gang, rivals: all - self.gang, race_ms, from_ms }
    }
}
