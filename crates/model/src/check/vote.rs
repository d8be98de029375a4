//! One ruling, with two rival values and a liar who votes for both.
//!
//! The state is only what has been said, not who has heard it. For each step a voter is built anew
//! from its own words and any selection of the others'. That allows all that loss, delay, reordering
//! and crashes can do, and more, since it may even forget what it heard. Time is of no help to it:
//! every wait is over, and the only polkas that came in time to lock it are those that it precommitted.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use skidline_sync::wire::{Certificate, Round, quorum};
use skidline_sync::{PerSeat, Seat, Seats, Time};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::code::{Agreement, Ballot, Opinion};
use super::{Claim, Findings, Sight, THREADS, tell};

type Say = (Round, Ballot<bool>);

/// Three moments, further apart than any wait.
const EARLY: Time = Time(0);
const LATE: Time = Time(100_000_000);
const NOW: Time = Time(200_000_000);

#[derive(Clone, Copy, Debug)]
pub struct Vote {
    pub seats: usize,
    pub quorum: usize,
    pub rounds: Round,
    /// Whether the last seat may forget all that it said, once, and vote again, as before the start.
    pub restart: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Said {
    by: PerSeat<BTreeSet<Say>>,
    /// What the last seat's first life said. It is still on its way.
    ghost: Option<BTreeSet<Say>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Say(Seat, Say),
    Restart(Seat),
}

/// A voter that proposes one value, and would go along with either.
struct Proposal(bool);

impl Opinion<bool> for Proposal {
    fn proposal(&self) -> Option<bool> {
        Some(self.0)
    }

    fn accepts(&self, _: &bool) -> bool {
        true
    }

    fn in_touch(&self) -> Seats {
        Seats::NONE
    }

    fn round_trip(&self) -> Duration {
        Duration::ZERO
    }
}

impl Vote {
    pub fn of(seats: usize, rounds: Round) -> Vote {
        Vote { seats, quorum: quorum(seats), rounds, restart: false }
    }

    /// Checks every run, or stops at the first that decides both values.
    pub fn search(self) -> Findings {
        let checker = self.checker().threads(THREADS).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let mut runs = checker.discoveries();
        let sights = [("decides", Sight::Decision), ("changes lock", Sight::ChangedLock)];
        Findings {
            extent: format!("{} states", checker.unique_state_count()),
            broken: runs.remove("agrees").map(|run| (Claim::OneRuling, tell(run.into_actions()))),
            seen: sights.iter().filter(|it| runs.contains_key(it.0)).map(|it| it.1).collect(),
        }
    }

    fn voters(&self) -> Seats {
        Seats::first(self.seats)
    }

    /// The first seat lies. It leads round 2, and an honest seat leads round 3.
    fn honest(&self) -> Seats {
        self.voters() - Seats::first(1)
    }

    fn last(&self) -> Seat {
        self.voters().iter().last().expect("there are seats")
    }

    fn blank(&self, me: Seat) -> Agreement<bool, ()> {
        Agreement::new(me, self.voters(), self.quorum, self.seats as u32 - 1)
    }

    fn signers(&self, said: &Said, say: &Say) -> Seats {
        let ghost = |seat| seat == self.last() && said.ghost.iter().flatten().contains(say);
        let lies = |seat| !self.honest().contains(seat);
        self.voters().filter(|seat| lies(seat) || ghost(seat) || said.by[seat].contains(say))
    }

    /// An onlooker that has been shown every ballot like this one.
    fn shown(&self, said: &Said, say: Say) -> Agreement<bool, ()> {
        let mut onlooker = self.blank(self.last());
        self.signers(said, &say)
            .iter()
            .for_each(|by| onlooker.record(by, say.0, say.1.clone(), (), EARLY));
        onlooker
    }

    fn polkas(&self, said: &Said) -> Vec<(Round, Certificate<bool, ()>)> {
        let polka = |(round, value)| {
            let onlooker = self.shown(said, (round, Ballot::Prevote(value)));
            onlooker.highest_polkas().next().map(|(round, polka)| (round, polka.clone()))
        };
        iproduct!(0..self.rounds, [false, true]).filter_map(polka).collect()
    }

    fn is_decided(&self, said: &Said, value: bool) -> bool {
        let precommits = |round| self.shown(said, (round, Ballot::Precommit(value)));
        (0..self.rounds).any(|round| precommits(round).decision().is_some())
    }

    /// All that `me` could say next. Any round may open at any time, as nothing rests on who gave up.
    fn says(&self, said: &Said, me: Seat) -> BTreeSet<Say> {
        let (mut alone, mut says) = (self.blank(me), BTreeSet::new());
        let (locks, others): (Vec<_>, Vec<_>) = (self.polkas(said).into_iter())
            .partition(|(round, it)| said.by[me].contains(&(*round, Ballot::Precommit(it.body))));
        locks.into_iter().for_each(|(round, polka)| alone.record_polka(round, polka, EARLY));
        said.by[me]
            .iter()
            .for_each(|(round, ballot)| alone.record(me, *round, ballot.clone(), (), EARLY));
        let rounds = said.by[me].last().map_or(0, |say| say.0)..self.rounds;
        for (polkas, round, value) in iproduct!(others.iter().powerset(), rounds, [false, true]) {
            let mut voter = alone.clone();
            for (last, by) in iproduct!(round.checked_sub(1), self.voters()) {
                voter.record(by, last, Ballot::GiveUp, (), EARLY);
            }
            polkas.into_iter().for_each(|(round, it)| voter.record_polka(*round, it.clone(), LATE));
            let (round, proposal) = (voter.round(), Ballot::Prevote(value));
            let proposers = self.signers(said, &(round, proposal.clone())).without(me);
            if let Some(leader) = voter.leader().filter(|&leader| proposers.contains(leader)) {
                voter.record(leader, round, proposal, (), LATE);
            }
            voter.handle_time(LATE, true);
            let next = voter.next(&Proposal(value), NOW).filter(|it| *it != Ballot::GiveUp);
            says.extend(next.map(|ballot| (round, ballot)));
        }
        says
    }
}

impl Model for Vote {
    type State = Said;
    type Action = Step;

    fn init_states(&self) -> Vec<Said> {
        vec![Said::default()]
    }

    fn actions(&self, said: &Said, steps: &mut Vec<Step>) {
        for me in self.honest() {
            steps.extend(self.says(said, me).into_iter().map(|say| Step::Say(me, say)));
        }
        steps.extend((self.restart && said.ghost.is_none()).then_some(Step::Restart(self.last())));
    }

    fn next_state(&self, said: &Said, step: Step) -> Option<Said> {
        let mut said = said.clone();
        match step {
            Step::Say(me, say) => _ = said.by[me].insert(say),
            Step::Restart(me) => said.ghost = Some(std::mem::take(&mut said.by[me])),
        }
        Some(said)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("agrees", |vote: &Vote, said| {
                !(vote.is_decided(said, false) && vote.is_decided(said, true))
            }),
            Property::sometimes("decides", |vote: &Vote, said| vote.is_decided(said, true)),
            Property::sometimes("changes lock", |_, said: &Said| {
                let locks = |says: &BTreeSet<Say>, value| {
                    says.iter().any(|say| say.1 == Ballot::Precommit(value))
                };
                said.by.0.iter().any(|says| locks(says, false) && locks(says, true))
            }),
        ]
    }
}
