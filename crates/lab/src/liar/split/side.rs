//! One half of the honest seats, and the log that the gang hopes it has.

use std::collections::BTreeMap;

use skidline_sync::wire::{Ballot, Height, Part, Round, Ruling, Signed, Vote};
use skidline_sync::{PerSeat, Seats};

use super::bout::Case;
use crate::liar::forger::Branch;
use crate::liar::{Letter, Turn, gossip};
use crate::network::Lane;

/// One of the prevotes of a side that has all prevoted alike, and what they are for.
pub(super) type Wish = (Signed<Vote>, Ruling);

pub(super) struct Side {
    seats: Seats,
    /// In the rounds after the last that the gang has signed in.
    prevotes: BTreeMap<(Height, Round), PerSeat<Option<Wish>>>,
    signed: (Height, Round),
    /// The log that the gang last signed on, and what that becomes if the side rules as it was told.
    branches: Vec<Branch>,
    endorsements: Vec<Part>,
}

impl Side {
    pub fn new(seats: Seats) -> Side {
        let (prevotes, signed, branches, endorsements) = Default::default();
        Side { seats, prevotes, signed, branches, endorsements }
    }

    pub fn overhear(&mut self, vote: &Signed<Vote>) {
        let at = (vote.body.height, vote.body.round);
        if let Ballot::Prevote(ruling) = &vote.body.ballot
            && at > self.signed
        {
            self.prevotes.entry(at).or_default()[vote.seat] = Some((vote.clone(), ruling.clone()));
        }
    }

    pub fn wish(&self, at: (Height, Round)) -> Option<&Wish> {
        let prevotes = self.prevotes.get(&at)?;
        let first = prevotes[self.seats.iter().next()?].as_ref()?;
        let is_alike = |seat| prevotes[seat].as_ref().is_some_and(|(_, its)| *its == first.1);
        self.seats.iter().all(is_alike).then_some(first)
    }

    pub fn wishes(&self) -> impl Iterator<Item = ((Height, Round), &Wish)> {
        self.prevotes.keys().filter_map(|&at| Some((at, self.wish(at)?)))
    }

    /// Gives it a reason for a ruling, and the gang's votes for that in round 0.
    pub fn persuade(&mut self, turn: &mut Turn, (ruling, reasons): Case) {
        let votes = self.sign(turn, turn.forger.branch(), 0, ruling);
        self.deliver(turn, &[reasons, votes].concat());
    }

    /// Gives it the gang's votes for what it wants. A vote is bound to its log, so its own says which that is.
    pub fn grant(&mut self, turn: &mut Turn, at: (Height, Round), (prevote, ruling): Wish) {
        let mut branches = self.branches.iter().cloned().chain([turn.forger.branch()]);
        if let Some(branch) = branches.find(|it| it.bears(&prevote)) {
            let votes = self.sign(turn, branch, at.1, ruling);
            self.deliver(turn, &votes);
        }
        self.prevotes.retain(|later, _| *later > at);
    }

    /// Gives it the gang's signatures on its result, if it has been told to rule one.
    pub fn endorse(&self, turn: &mut Turn) {
        if !self.endorsements.is_empty() {
            self.deliver(turn, &self.endorsements);
        }
    }

    fn sign(&mut self, turn: &Turn, branch: Branch, round: Round, ruling: Ruling) -> Vec<Part> {
        let votes =
            turn.gang.iter().flat_map(|by| turn.forger.votes_on(&branch, by, round, &ruling));
        let (votes, next) = (votes.map(gossip).collect(), branch.clone().then(ruling));
        let endorsements = turn.gang.iter().filter_map(|by| turn.forger.endorsement(by, &next));
        self.endorsements = endorsements.map(gossip).collect();
        (self.signed, self.branches) = ((branch.height(), round), vec![branch, next]);
        votes
    }

    /// Twice, in case of loss, and past the lab's thin uplink: it is a burst of about 10 kB.
    fn deliver(&self, turn: &mut Turn, parts: &[Part]) {
        for to in (0..2).flat_map(|_| self.seats) {
            turn.attempt();
            let letter = Letter::new(to, parts.to_vec());
            turn.outbox.push(Letter { is_final: true, lane: Lane::Bypass, ..letter });
        }
    }
}
