//! Agreement on one value, with rounds and locks as in Tendermint.
//!
//! The first two rounds have no leader: each peer prevotes what it sees for itself, which is nearly
//! always the same thing, or will be a moment later. In later rounds the leader's prevote is the
//! proposal. A quorum of prevotes is a *polka*; a peer that sees one for its round precommits, which
//! locks it; a quorum of precommits decides.
//!
//! There are no clocks or signatures here. `S` stands for a signature that the caller has checked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::protocol::signing::Certificate;
use crate::{PerSeat, Seat, Seats};

pub type Round = u32;

/// The rounds without a leader. A leader may be dead, and that costs a whole round to find out.
pub const LEADERLESS: Round = 2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ballot<V> {
    Prevote(V),
    Precommit(V),
    /// The voter has waited this round out. A quorum of these opens the next.
    GiveUp,
}

impl<V> Ballot<V> {
    pub fn value(&self) -> Option<&V> {
        match self {
            Ballot::Prevote(value) | Ballot::Precommit(value) => Some(value),
            Ballot::GiveUp => None,
        }
    }
}

/// What a voter makes of the world by itself. It gates only values that have no polka behind them.
pub trait Opinion<V> {
    /// The value it would propose.
    fn proposal(&self) -> Option<V>;
    /// Whether it would go along with a leader who proposed `value`.
    fn accepts(&self, value: &V) -> bool;
}

/// Each seat's vote in the highest round it is known to have voted in: all that needs keeping.
type Votes<V, S> = PerSeat<Option<(Round, V, S)>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agreement<V, S> {
    me: Seat,
    voters: Seats,
    quorum: usize,
    /// Shifts the order of leaders, so that the same seat isn't always first.
    rotation: u32,
    round: Round,
    prevotes: Votes<V, S>,
    /// This peer's own precommit is its lock.
    precommits: Votes<V, S>,
    given_up: PerSeat<Option<Round>>,
    polkas: BTreeMap<Round, Certificate<V, S>>,
}

impl<V: Clone + Eq, S: Clone> Agreement<V, S> {
    pub fn new(me: Seat, voters: Seats, quorum: usize, rotation: u32) -> Self {
        Agreement {
            me,
            voters,
            quorum,
            rotation,
            round: 0,
            prevotes: PerSeat::from_fn(|_| None),
            precommits: PerSeat::from_fn(|_| None),
            given_up: PerSeat::default(),
            polkas: BTreeMap::new(),
        }
    }

    pub fn round(&self) -> Round {
        self.round
    }

    pub fn leader(&self) -> Option<Seat> {
        let round = Some(self.round).filter(|&round| round >= LEADERLESS)?;
        let turn = (round - 1).wrapping_add(self.rotation) as usize;
        self.voters.iter().nth(turn.checked_rem(self.voters.len())?)
    }

    pub fn leads(&self) -> bool {
        self.leader() == Some(self.me)
    }

    /// Whether this round's prevotes are so split that those still to come from `hoped_for` can't
    /// make a polka.
    pub fn is_split(&self, hoped_for: Seats) -> bool {
        let vote = |seat: Seat| {
            self.prevotes[seat].as_ref().filter(|vote| vote.0 == self.round).map(|vote| &vote.1)
        };
        let voted = self.voters.filter(|seat| vote(seat).is_some());
        let alike = |seat| voted.filter(|other| vote(other) == vote(seat)).len();
        let most = voted.iter().map(alike).max().unwrap_or(0);
        most < voted.len() && most + (hoped_for - voted).len() < self.quorum
    }

    /// The polka of the highest round.
    pub fn polka(&self) -> Option<(Round, &Certificate<V, S>)> {
        self.polkas.last_key_value().map(|(round, polka)| (*round, polka))
    }

    pub fn has_polka_in(&self, round: Round) -> bool {
        self.polkas.contains_key(&round)
    }

    /// Whether [`record`](Self::record) would keep this ballot.
    pub fn is_news(&self, seat: Seat, round: Round, ballot: &Ballot<V>) -> bool {
        let latest = match ballot {
            Ballot::Prevote(_) => self.prevotes[seat].as_ref().map(|vote| vote.0),
            Ballot::Precommit(_) => self.precommits[seat].as_ref().map(|vote| vote.0),
            Ballot::GiveUp => self.given_up[seat],
        };
        self.voters.contains(seat) && latest < Some(round)
    }

    /// Takes in a ballot, this peer's own included.
    pub fn record(&mut self, seat: Seat, round: Round, ballot: Ballot<V>, signature: S) {
        if !self.is_news(seat, round, &ballot) {
            return;
        }
        match ballot {
            Ballot::Prevote(value) => {
                self.prevotes[seat] = Some((round, value, signature));
                if let Some(polka) = self.tally(&self.prevotes, seat) {
                    self.record_polka(round, polka);
                }
            }
            Ballot::Precommit(value) => self.precommits[seat] = Some((round, value, signature)),
            Ballot::GiveUp => {
                self.given_up[seat] = Some(round);
                let mut rounds = self.given_up.0;
                rounds.sort_unstable();
                if let Some(Some(abandoned)) = rounds.iter().rev().nth(self.quorum - 1) {
                    self.round = self.round.max(abandoned.saturating_add(1));
                }
            }
        }
    }

    /// Takes in a whole polka: a double voter may have completed it at one peer only.
    pub fn record_polka(&mut self, round: Round, polka: Certificate<V, S>) {
        self.polkas.entry(round).or_insert(polka);
        self.round = self.round.max(round);
    }

    /// The ballot to cast in the present round, if there is one. The caller signs and records it.
    pub fn next(&self, opinion: &impl Opinion<V>, round_expired: bool) -> Option<Ballot<V>> {
        let fresh = |ballot: &Ballot<V>| self.is_news(self.me, self.round, ballot);
        let polka = self.polkas.get(&self.round);
        let precommit = polka.map(|polka| Ballot::Precommit(polka.body.clone())).filter(fresh);
        let may_prevote = self.prevotes[self.me].as_ref().is_none_or(|vote| vote.0 < self.round);
        precommit
            .or_else(|| may_prevote.then(|| self.choice(opinion)).flatten().map(Ballot::Prevote))
            .or_else(|| round_expired.then_some(Ballot::GiveUp).filter(fresh))
    }

    /// The decided value with its precommits, and their round.
    pub fn decision(&self) -> Option<(Round, Certificate<V, S>)> {
        self.voters.iter().find_map(|seat| {
            Some((self.precommits[seat].as_ref()?.0, self.tally(&self.precommits, seat)?))
        })
    }

    fn choice(&self, opinion: &impl Opinion<V>) -> Option<V> {
        let Some(leader) = self.leader().filter(|&leader| leader != self.me) else {
            let backed = self.polka().map(|(_, polka)| polka.body.clone());
            return backed.or_else(|| opinion.proposal()).filter(|value| self.lock_allows(value));
        };
        let (_, value, _) = self.prevotes[leader].as_ref().filter(|vote| vote.0 == self.round)?;
        let backed = self.polkas.values().any(|polka| polka.body == *value);
        (self.lock_allows(value) && (backed || opinion.accepts(value))).then(|| value.clone())
    }

    /// A value that a quorum precommitted may be decided. Its voters therefore prevote nothing
    /// else, unless a later polka shows that it was not.
    fn lock_allows(&self, value: &V) -> bool {
        let Some((locked_in, locked, _)) = &self.precommits[self.me] else { return true };
        let mut later = self.polkas.range(locked_in..).filter(|(round, _)| *round > locked_in);
        // A precommit without its polka is an earlier life's, relayed back. Only the start can meet
        // one, and its quorum allows for that. Keeping to it could block every round.
        let inherited = !self.has_polka_in(*locked_in);
        inherited || locked == value || later.any(|(_, polka)| polka.body == *value)
    }

    /// A quorum that voted as `seat` did, if there is one.
    fn tally(&self, votes: &Votes<V, S>, seat: Seat) -> Option<Certificate<V, S>> {
        let (round, value, _) = votes[seat].as_ref()?;
        let alike = votes.iter().filter_map(|(seat, vote)| {
            let (_, _, signature) = vote.as_ref().filter(|v| v.0 == *round && v.1 == *value)?;
            Some((seat, signature.clone()))
        });
        let signatures: Vec<_> = alike.collect();
        (signatures.len() >= self.quorum).then(|| Certificate { body: value.clone(), signatures })
    }
}

#[cfg(test)]
mod tests;
