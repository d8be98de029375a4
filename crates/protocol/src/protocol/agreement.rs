//! Agreement on one value, with rounds and polkas as in Tendermint, and with time.
//!
//! The first two rounds have no leader: each peer prevotes what it sees for itself, which is nearly
//! always the same thing. In later rounds the leader's prevote is the proposal. A quorum of prevotes
//! is a *polka*, a peer that sees one for its round precommits, and a quorum of precommits decides.
//!
//! Two quorums share only two seats, so two liars can be in both. Against those, **nobody decides
//! while a dissent may still be on its way**. `docs/argument.md` has the argument, and the names of
//! the invariants that are used here.
//!
//! There are no signatures here. `S` stands for one that the caller has checked.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::GRACE;
use crate::protocol::ruling::minority;
use crate::protocol::signing::Certificate;
use crate::{PerSeat, Seat, Seats, Time};

pub type Round = u32;

/// The rounds without a leader. A leader may be dead, and that costs a whole round to find out.
const LEADERLESS: Round = 2;
/// What a round is given beyond its crossings. Each later round gets this much more.
const ROUND_SLACK: Duration = Duration::from_millis(120);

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
    /// The voters that it has heard within [`DELTA`](super::DELTA), directly or through another.
    fn in_touch(&self) -> Seats;
    /// How long a quorum takes to answer. Only the length of a round goes by this, and no safety.
    fn round_trip(&self) -> Duration;
}

/// Each seat's vote in the highest round it is known to have voted in: all that needs keeping.
type Votes<V, S> = PerSeat<Option<(Round, V, S)>>;

/// A polka, and when this peer came to know it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Polka<V, S> {
    prevotes: Certificate<V, S>,
    seen: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agreement<V, S> {
    me: Seat,
    voters: Seats,
    quorum: usize,
    /// Shifts the order of leaders, so that the same seat isn't always first.
    rotation: u32,
    round: Round,
    entered: Time,
    /// Since when in this round this peer has had a proposal, or known a polka.
    under_way: Option<Time>,
    prevotes: Votes<V, S>,
    /// Those of round 0.
    first_prevotes: PerSeat<Option<V>>,
    precommits: Votes<V, S>,
    given_up: PerSeat<Option<Round>>,
    /// The first polka of each round, and at most one *rival*, which is for another value.
    polkas: BTreeMap<Round, Vec<Polka<V, S>>>,
}

impl<V: Clone + Eq, S: Clone> Agreement<V, S> {
    pub fn new(me: Seat, voters: Seats, quorum: usize, rotation: u32) -> Self {
        Agreement {
            me,
            voters,
            quorum,
            rotation,
            round: 0,
            // Round 0 has no round before it to wait for.
            entered: Time(0),
            under_way: None,
            prevotes: PerSeat::from_fn(|_| None),
            first_prevotes: PerSeat::from_fn(|_| None),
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

    /// Whether some leader has had its round in vain.
    pub fn is_past_a_leader(&self) -> bool {
        self.round > LEADERLESS
    }

    /// Whether this peer has a value to see through.
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    /// What each voter has last prevoted.
    pub fn prevoted(&self) -> impl Iterator<Item = &V> {
        self.prevotes.0.iter().flatten().map(|vote| &vote.1)
    }

    /// Those whose last precommit is for `value`, or while there is none, whose last prevote is.
    pub fn backers(&self, value: &V) -> Seats {
        let among = |votes: &Votes<V, S>| {
            self.voters.filter(|seat| votes[seat].as_ref().is_some_and(|it| it.1 == *value))
        };
        Some(among(&self.precommits)).filter(|it| !it.is_empty()).unwrap_or(among(&self.prevotes))
    }

    /// The highest round that has a polka, with that and any rival. The caller passes them on.
    pub fn highest_polkas(&self) -> impl Iterator<Item = (Round, &Certificate<V, S>)> {
        let highest = self.polkas.last_key_value().into_iter();
        highest.flat_map(|(&round, polkas)| polkas.iter().map(move |it| (round, &it.prevotes)))
    }

    /// Whether [`record_polka`](Self::record_polka) would keep a polka for `value`.
    pub fn is_new_polka(&self, round: Round, value: &V) -> bool {
        match self.polkas_of(round) {
            [] => true,
            [first] => first.prevotes.body != *value,
            _ => false,
        }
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

    /// Takes in a ballot, this peer's own included. If give-ups move it on, the caller passes them on.
    pub fn record(&mut self, seat: Seat, round: Round, ballot: Ballot<V>, signature: S, now: Time) {
        if !self.is_news(seat, round, &ballot) {
            return;
        }
        match ballot {
            Ballot::Prevote(value) => {
                if round == 0 {
                    self.first_prevotes[seat] = Some(value.clone());
                }
                self.prevotes[seat] = Some((round, value, signature));
                if let Some(polka) = self.tally(&self.prevotes, seat) {
                    self.record_polka(round, polka, now);
                }
            }
            Ballot::Precommit(value) => self.precommits[seat] = Some((round, value, signature)),
            Ballot::GiveUp => {
                self.given_up[seat] = Some(round);
                let mut rounds = self.given_up.0;
                rounds.sort_unstable();
                if let Some(Some(abandoned)) = rounds.iter().rev().nth(self.quorum - 1) {
                    self.enter(abandoned.saturating_add(1), now);
                }
            }
        }
    }

    /// Takes in a whole polka: a double voter may have completed it at one peer only.
    pub fn record_polka(&mut self, round: Round, prevotes: Certificate<V, S>, now: Time) {
        if self.is_new_polka(round, &prevotes.body) {
            self.polkas.entry(round).or_default().push(Polka { prevotes, seen: now });
        }
        self.enter(round, now);
    }

    /// Runs the round's timer, but only while this peer has a proposal, knows a polka or has prevoted.
    pub fn handle_time(&mut self, now: Time, has_proposal: bool) {
        let has_value =
            has_proposal || !self.polkas.is_empty() || self.prevote_of(self.me).is_some();
        self.under_way = has_value.then(|| self.under_way.unwrap_or(now));
    }

    /// The ballot to cast in the present round, if there is one. The caller signs and records it.
    pub fn next(&self, opinion: &impl Opinion<V>, now: Time) -> Option<Ballot<V>> {
        if !self.is_under_way() && self.leader().is_none() {
            return None;
        }
        let is_due = |ballot: &Ballot<V>| self.is_news(self.me, self.round, ballot);
        let prevote = || self.to_prevote(opinion, now).map(Ballot::Prevote);
        let precommit = || self.to_precommit(opinion, now).map(Ballot::Precommit).filter(is_due);
        let give_up = || self.is_round_over(opinion, now).then_some(Ballot::GiveUp).filter(is_due);
        prevote().or_else(precommit).or_else(give_up)
    }

    /// The decided value with its precommits, and their round.
    pub fn decision(&self) -> Option<(Round, Certificate<V, S>)> {
        self.voters.iter().find_map(|seat| {
            Some((self.precommits[seat].as_ref()?.0, self.tally(&self.precommits, seat)?))
        })
    }

    fn enter(&mut self, round: Round, now: Time) {
        if round > self.round {
            (self.round, self.entered, self.under_way) = (round, now, None);
        }
    }

    fn to_prevote(&self, opinion: &impl Opinion<V>, now: Time) -> Option<V> {
        if self.prevotes[self.me].as_ref().is_some_and(|vote| vote.0 >= self.round) {
            return None;
        }
        let value = match self.leader() {
            Some(leader) if leader != self.me => {
                let value = self.prevote_of(leader)?;
                (self.is_backed(value, 0) || opinion.accepts(value)).then(|| value.clone())?
            }
            Some(_) if now - self.entered < self.listening() => return None,
            _ => match self.highest_polkas().next() {
                Some((_, polka)) => polka.body.clone(),
                None => self.favourite(opinion).or_else(|| opinion.proposal())?,
            },
        };
        (self.lock_allows(&value) && self.may_change_to(&value, opinion, now)).then_some(value)
    }

    /// What most prevoted in round 0, for round 1. They may have to wait before they change, and the rest need not.
    fn favourite(&self, opinion: &impl Opinion<V>) -> Option<V> {
        let cast = || self.first_prevotes.0.iter().flatten().filter(|_| self.round == 1);
        let few = minority(self.voters.len()).max(cast().count() / 2);
        let commonest = cast().find(|&it| cast().filter(|&other| other == it).count() > few);
        commonest.filter(|it| opinion.accepts(it)).cloned()
    }

    /// Keeps *no dissent unheard*: either no rival can exist, or it has had time to come.
    fn to_precommit(&self, opinion: &impl Opinion<V>, now: Time) -> Option<V> {
        let [polka] = self.polkas_of(self.round) else { return None };
        let has_waited = now - polka.seen > 2 * GRACE;
        (has_waited || !self.is_doubted(polka, opinion.in_touch()))
            .then(|| polka.prevotes.body.clone())
    }

    /// Whether liars could make a rival with those who prevoted otherwise, and those of `awaited` who have yet to.
    fn is_doubted(&self, polka: &Polka<V, S>, awaited: Seats) -> bool {
        let doubts = |seat| match self.prevote_of(seat) {
            Some(value) => *value != polka.prevotes.body,
            None => awaited.contains(seat),
        };
        let doubters = (self.voters - polka.prevotes.signers()).filter(doubts);
        doubters.len() + minority(self.voters.len()) >= self.quorum
    }

    /// Keeps *a decision stays*: what has a polka may have been decided, unless a higher one shows that it was not.
    ///
    /// A polka that turns up later in the round is no lock, or liars could spoil every leader's turn with one.
    fn lock_allows(&self, value: &V) -> bool {
        let in_time = |polkas: &[Polka<V, S>]| polkas[0].seen <= self.entered + GRACE;
        let lock = self.polkas.iter().rev().find(|(_, polkas)| in_time(polkas));
        lock.is_none_or(|(&round, _)| self.is_backed(value, round))
    }

    /// Keeps *a decision stays* too: someone may have precommitted this peer's last prevote without
    /// waiting, and that polka may still be on its way.
    fn may_change_to(&self, value: &V, opinion: &impl Opinion<V>, now: Time) -> bool {
        let Some((round, last, _)) = &self.prevotes[self.me] else { return true };
        last == value
            || self.is_backed(value, *round)
            || *round == 0 && self.has_lost(last, opinion.in_touch())
            || now - self.entered >= GRACE
    }

    /// Whether so few good voters can have prevoted `value` in round 0 that none has precommitted it without waiting.
    fn has_lost(&self, value: &V, in_touch: Seats) -> bool {
        let is_against = |seat| match &self.first_prevotes[seat] {
            Some(its) => its != value,
            None => !in_touch.contains(seat),
        };
        self.voters.filter(is_against).len() >= self.quorum
    }

    /// Whether `value` has a polka in round `since` or later. A late rival is none: the first may be decided by then.
    fn is_backed(&self, value: &V, since: Round) -> bool {
        self.polkas.range(since..).any(|(&round, polkas)| {
            let in_time = |polka: &&Polka<V, S>| polka.seen <= polkas[0].seen + GRACE;
            polkas.iter().filter(in_time).any(|polka| polka.prevotes.body == *value)
                || self.is_vouched_rival(value, round, polkas)
        })
    }

    /// Whether more have since prevoted a late rival than can be faulty, with those who signed both polkas.
    /// Had the first been decided in time, no good peer would have.
    fn is_vouched_rival(&self, value: &V, round: Round, polkas: &[Polka<V, S>]) -> bool {
        let twice = polkas.iter().fold(self.voters, |all, it| all & it.prevotes.signers());
        let since =
            |seat| self.prevotes[seat].as_ref().is_some_and(|it| it.0 > round && it.1 == *value);
        matches!(polkas, [_, rival] if rival.prevotes.body == *value)
            && (self.voters.filter(since) | twice).len() > minority(self.voters.len())
            && twice.len() <= minority(self.voters.len())
    }

    /// How long the leader listens for everyone's lock before it speaks, once a polka has come to nothing.
    /// The first two leaders don't, or one liar could have every ruling wait for that.
    fn listening(&self) -> Duration {
        let has_failed = self.highest_polkas().any(|(round, _)| round < self.round);
        if has_failed && self.round >= LEADERLESS + 2 { 2 * GRACE } else { Duration::ZERO }
    }

    /// No invariant rests on this. Giving up too soon or too late costs only time.
    fn is_round_over(&self, opinion: &impl Opinion<V>, now: Time) -> bool {
        let Some(began) = self.under_way else { return false };
        match self.polkas_of(self.round) {
            // The next round has no leader and brings the rest round, which is quicker than waiting.
            [polka] if self.round == 0 && self.is_doubted(polka, Seats::NONE) => true,
            [polka] => now - polka.seen > 3 * GRACE,
            [_, _, ..] => true,
            [] => {
                now - began >= self.time_for_a_polka(opinion) || self.is_split(opinion.in_touch())
            }
        }
    }

    fn time_for_a_polka(&self, opinion: &impl Opinion<V>) -> Duration {
        let slack = ROUND_SLACK.saturating_mul(self.round.saturating_add(1)).min(4 * GRACE);
        match self.leader() {
            Some(leader) if !opinion.in_touch().contains(leader) => slack / 2,
            _ if self.round == 0 => 2 * opinion.round_trip() + slack,
            _ => self.listening() + GRACE + 2 * opinion.round_trip() + slack,
        }
    }

    /// Whether this round's prevotes are so split that those still to come from `hoped_for` are not worth waiting for.
    fn is_split(&self, hoped_for: Seats) -> bool {
        let voted = self.voters.filter(|seat| self.prevote_of(seat).is_some());
        let alike = |seat| voted.filter(|it| self.prevote_of(it) == self.prevote_of(seat)).len();
        let most = voted.iter().map(alike).max().unwrap_or(0);
        let to_come = (hoped_for - voted).len();
        // One liar can split a leaderless round, and then sit on the vote that would tip it.
        let is_doubted = self.leader().is_none() && to_come == 1 && voted.len() - most >= 2;
        is_doubted || most < voted.len() && most + to_come < self.quorum
    }

    /// What `seat` has prevoted in the present round.
    fn prevote_of(&self, seat: Seat) -> Option<&V> {
        self.prevotes[seat].as_ref().filter(|vote| vote.0 == self.round).map(|vote| &vote.1)
    }

    fn polkas_of(&self, round: Round) -> &[Polka<V, S>] {
        self.polkas.get(&round).map_or(&[], Vec::as_slice)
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
