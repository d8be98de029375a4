//! What no minority of liars may bring about, judged by what only the simulator can see: each honest
//! process's whole log, and the results that the liars' own processes hold and could hand in.

use std::collections::BTreeMap;

use skidline_sync::wire::{Log, Ruling};
use skidline_sync::{Outcome, RaceResult, Seat, Seats, Statement};

use super::Finished;
use crate::check::{Promise, Violation};
use crate::evidence::quorum;
use crate::plan::Plan;
use crate::scenario::Lie;

/// From bad to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// A timely honest seat has no result, though a quorum is honest and timely.
    DeniedResult,
    /// A timely honest seat was removed.
    RemovedRival,
    /// A void names an honest key.
    FalseVoid,
    /// Two honest processes enacted different rulings at one height.
    ForkedLog,
    /// Two results verify, and say different things.
    TwoResults,
}

/// The logs of all the honest processes, laid over one another.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    /// Each height's ruling, and who enacted it first.
    rulings: Vec<(Seat, Ruling)>,
    /// The first seat that enacted another, with the height and that ruling.
    fork: Option<(Seat, usize, Ruling)>,
    /// The members before each of those rulings, and after the last.
    members: Vec<Seats>,
    /// The seats that some log has removed.
    removed: Seats,
    /// The highest round that a ruling took.
    pub most_rounds: u32,
}

impl Ledger {
    /// Takes in the entries of `log` from the height `from` on.
    pub(super) fn note(&mut self, seat: Seat, log: &Log, from: usize) {
        for (height, entry) in log.entries().iter().enumerate().skip(from) {
            let Some(ruling) = entry.body.ballot.value() else { continue };
            match self.rulings.get(height) {
                None => {
                    self.rulings.push((seat, ruling.clone()));
                    self.members.truncate(height);
                    self.members.extend([height, height + 1].map(|it| log.members_at(it as _)));
                }
                Some((_, first)) if first == ruling => {}
                Some(_) => _ = self.fork.get_or_insert((seat, height, ruling.clone())),
            }
            self.most_rounds = self.most_rounds.max(entry.body.round);
            self.removed = self.removed | (log.members_at(0) - log.lineup().members());
        }
    }

    /// How many rulings the longest log has.
    pub fn height(&self) -> usize {
        self.rulings.len()
    }
}

impl Finished {
    /// Every breach, if the race has an adversary. Each is judged only while its assumption holds.
    pub fn breaches(&self, plan: &Plan) -> Vec<(Breach, Violation)> {
        let (scenario, mut found) = (&plan.scenario, Vec::new());
        if scenario.named_by(|fault| fault.lie == Some(Lie::Adversary)).is_empty() {
            return found;
        }
        let mut add = |breach, promise, seat, what: String| {
            found.push((breach, Violation { promise, seat: Some(seat), frame: None, what }));
        };
        let (all, honest, timely) = (scenario.everyone(), scenario.honest(), scenario.timely());
        let results = self.statements(plan);
        let said = results.values().flat_map(|(_, it)| it.removed.iter().copied());
        let removed = self.ledger.removed | said.collect();
        // The faulty count among the members of the moment. One that has been removed is neither.
        let are_few = |members: Seats| 2 * (timely & members).len() > members.len();
        let forked_at = self.ledger.fork.as_ref().map_or(usize::MAX, |(_, height, _)| height + 1);
        let shared = self.ledger.members.iter().copied().take(forked_at);
        // Liars that are ever a quorum by themselves can go on from there, unseen by any honest log.
        let shared = shared.take_while(|&it| (it - honest).len() < quorum(it));
        let memberships = Vec::from_iter(std::iter::once(all).chain(shared));
        let faults_are_few = memberships.iter().copied().any(are_few);
        let one_lies = (all - honest).len() <= 1 && (all - removed).len() >= 4;

        if faults_are_few || one_lies {
            if let [(one, (first, _)), (other, (seat, _)), ..] = Vec::from_iter(&results)[..] {
                let what = format!("holds the valid result {other}, and seat {first} holds {one}");
                add(Breach::TwoResults, Promise::Result, *seat, what);
            }
            if let Some((seat, height, other)) = &self.ledger.fork {
                let (first, one) = &self.ledger.rulings[*height];
                let what = format!("ruling {height} is {other:?}, and for seat {first} {one:?}");
                add(Breach::ForkedLog, Promise::Result, *seat, what);
            }
        }
        for (_, statement) in results.values() {
            if let Outcome::Void { cheater } = statement.outcome
                && honest.contains(cheater)
            {
                let what = "is honest, and a valid result names it as the cheater".into();
                add(Breach::FalseVoid, Promise::Ending, cheater, what);
            }
        }
        let is_safe = |&seat: &Seat| memberships.iter().any(|&it| it.contains(seat) && are_few(it));
        for seat in (removed & timely).iter().filter(is_safe) {
            let what = "is honest and timely, and was removed".into();
            add(Breach::RemovedRival, Promise::State, seat, what);
        }
        let is_owed = memberships.iter().any(|&it| (timely & it).len() >= quorum(it));
        let denied = (timely - removed).iter().find(|&seat| self.record.results[seat].is_none());
        if let Some(seat) = denied.filter(|_| is_owed) {
            let what = format!("has no result, though {timely:?} are honest and timely");
            add(Breach::DeniedResult, Promise::Ending, seat, what);
        }
        found
    }

    /// Each text that some valid result has, with a seat that holds it and what it says.
    fn statements(&self, plan: &Plan) -> BTreeMap<String, (Seat, Statement)> {
        let mut valid = BTreeMap::new();
        let records = std::iter::once(&self.record).chain(&self.twins);
        for (seat, file) in records.flat_map(|record| record.results.iter()) {
            if let Some(Ok(result)) = file.as_deref().map(RaceResult::from_json)
                && !valid.contains_key(&result.statement)
                && let Ok(statement) = result.verify(&plan.roster)
            {
                valid.insert(result.statement, (seat, statement));
            }
        }
        valid
    }
}
