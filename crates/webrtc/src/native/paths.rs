//! Which pair of addresses a link sends on.
//!
//! `str0m`'s ICE finds the pairs and signs a check for each. But it would check them all for ever, and stay on a dead
//! one for minutes. So its checks pass through here, where most are held back, and each pair's last is kept to send
//! again when the link falls silent. Data goes only on a pair that has answered, so naming an address does not aim it there.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use skidline_sync::Time;
use str0m::{Candidate, CandidateKind};

use crate::Path;
use crate::allowance::Allowance;

/// The silence that puts a path in doubt: in a race, and with only keep-alives to hear.
const SILENCE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
/// How soon a round of checks may follow the last, and how many may.
const ROUND: Duration = Duration::from_millis(200);
const ROUNDS: Allowance = Allowance::new(8, Duration::from_millis(500));
/// An answer may take this much longer than twice the quickest. A peer in a race reads once in a beat.
const SLACK: Duration = Duration::from_millis(50);
/// So many checks in a row are not lost by chance.
const MOST_MISSED: u32 = 4;
/// A new pair gets all of ICE's checks for this long, which is five of them.
const YOUTH: Duration = Duration::from_secs(5);
/// What a pair counts for beside its round trip. Any direct one beats a relay, and IPv6 has 20 bytes more in each datagram.
const RELAYED: Duration = Duration::from_secs(1);
const EACH_RELAY: Duration = Duration::from_millis(20);
const IPV6: Duration = Duration::from_millis(20);
/// Data goes to an address for this long after it last answered a check (RFC 7675, 5.1).
const CONSENT: Duration = Duration::from_secs(30);
/// A spare pair is checked this often, which keeps its permission at a relay.
const UPKEEP: Duration = Duration::from_secs(60);
/// With a line in reserve at either end, a race goes over that too after this much silence, until the chosen pair has answered.
const QUIET: Duration = Duration::from_millis(40);
/// What each such line counts for. Any other pair beats it.
const RESERVE: Duration = Duration::from_secs(3);
pub const MOST_PAIRS: usize = 128;
const MOST_IN_A_ROUND: usize = 4;
/// A rival can name ever new ones.
const MOST_ADDRESSES: usize = 1024;

/// This end's address, which may be at a relay, and the other's.
pub type Ends = (SocketAddr, SocketAddr);

pub struct Paths {
    pairs: BTreeMap<Ends, Pair>,
    /// Both ends' candidates, and whether each is at a relay.
    candidates: BTreeMap<SocketAddr, bool>,
    /// The addresses of this end's line in reserve, and of the other's.
    reserves: [BTreeSet<IpAddr>; 2],
    /// When either end was last found to hear nothing, if there is such a line.
    alarm: Option<Time>,
    chosen: Option<Ends>,
    /// ICE's own choice, if the other end goes by that. It is left only while it does not answer.
    nominated: Option<Ends>,
    /// When the link will be in doubt, unless more is heard.
    trusted_until: Time,
    /// When the race last accepted a datagram, and whether that said that its sender hears nothing.
    accepted: Option<(Time, bool)>,
    round_at: Time,
    rounds: Allowance,
}

#[derive(Default)]
struct Pair {
    since: Time,
    /// The last that went, and when it first did.
    check: (Vec<u8>, Time),
    /// How many have gone since the last answer, and when the first of those did.
    owed: Option<(u32, Time)>,
    answered: Option<Time>,
    /// The quickest, if it has ever answered.
    round_trip: Option<Duration>,
}

impl Paths {
    pub fn new(now: Time) -> Paths {
        let (pairs, candidates, chosen, nominated, accepted) = Default::default();
        let trusted_until = now + SILENCE.1;
        Paths {
            pairs,
            candidates,
            reserves: Default::default(),
            alarm: None,
            chosen,
            nominated,
            trusted_until,
            accepted,
            round_at: now,
            rounds: ROUNDS,
        }
    }

    pub fn chosen(&self) -> Option<Ends> {
        self.chosen
    }

    /// The pair to send data on: the chosen one, unless the other end may no longer be there.
    pub fn consented(&self, now: Time) -> Option<Ends> {
        self.chosen.filter(|_| !self.has_lost_consent(now))
    }

    /// A browser's choice may be a pair that is yet to answer this end.
    pub fn has_lost_consent(&self, now: Time) -> bool {
        self.chosen.is_some_and(|it| {
            now - self.pairs[&it].answered.unwrap_or(self.pairs[&it].since) >= CONSENT
        })
    }

    pub fn kind(&self, ends: Ends) -> Path {
        if self.relays(ends) == [None; 2] { Path::Direct } else { Path::Relayed }
    }

    /// Whether to tell the other end that its datagrams don't come. It may be sending on another pair than this end.
    pub fn is_deaf(&self, now: Time) -> bool {
        let silence = if self.has_a_reserve() { QUIET } else { SILENCE.0 };
        self.accepted.is_none_or(|(at, _)| now - at > silence)
    }

    /// Whether the chosen pair does not answer, and no other has.
    pub fn is_lost(&self, now: Time) -> bool {
        let Some(pair) = self.chosen.and_then(|it| self.pairs.get(&it)) else { return false };
        pair.is_late(now)
            && (self.is_in_doubt(now) || pair.owed.is_some_and(|it| it.0 > MOST_MISSED))
    }

    pub fn handle_candidate(&mut self, candidate: &Candidate) {
        self.handle_address(candidate.addr(), candidate.kind() == CandidateKind::Relayed);
    }

    pub fn handle_address(&mut self, address: SocketAddr, is_relayed: bool) {
        if self.candidates.len() < MOST_ADDRESSES {
            self.candidates.insert(address, is_relayed);
        }
    }

    pub fn handle_reserves(&mut self, reserves: [BTreeSet<IpAddr>; 2]) {
        self.reserves = reserves;
    }

    /// The pairs on which a race's datagram is to go beside the chosen one just now.
    pub fn poll_standbys(&mut self, now: Time) -> Vec<Ends> {
        if self.has_a_reserve() && self.accepted.is_some_and(|it| it.1 || self.is_deaf(now)) {
            self.alarm = Some(now);
        }
        let consents = |it: &Ends| self.pairs[it].answered.is_some_and(|at| now - at < CONSENT);
        if self.is_alarmed() { self.standbys().filter(consents).collect() } else { Vec::new() }
    }

    /// Whether it leaves this end by another line than the chosen pair does.
    pub fn is_by_the_other_line(&self, ends: Ends) -> bool {
        self.chosen.is_some_and(|it| self.lines(it)[0] != self.lines(ends)[0])
    }

    /// ICE would send on this pair, to a browser.
    pub fn handle_nomination(&mut self, ends: Ends) {
        if self.nominated != Some(ends) {
            self.chosen = Some(ends).filter(|it| self.pairs.contains_key(it));
            self.nominated = self.chosen;
        }
    }

    /// Something has come on the data channel.
    pub fn handle_message(&mut self, now: Time) {
        self.trusted_until = now + SILENCE.1;
    }

    pub fn handle_accepted(&mut self, now: Time, is_deaf: bool) {
        (self.accepted, self.trusted_until) = (Some((now, is_deaf)), now + SILENCE.0);
    }

    /// Takes a check that ICE would send, and says whether to. With `is_needed` it goes in any case.
    pub fn handle_check(&mut self, now: Time, ends: Ends, check: &[u8], is_needed: bool) -> bool {
        let could_be_better = |chosen| match self.pairs[&ends].round_trip {
            Some(_) => self.cost(ends) + EACH_RELAY / 2 < self.cost(chosen),
            None if self.lines(ends) != self.lines(chosen) => self.cost(ends) < self.cost(chosen),
            None => self.kind(chosen) == Path::Relayed && self.kind(ends) == Path::Direct,
        };
        let goes = is_needed
            || self
                .pairs
                .get(&ends)
                .is_none_or(|it| now - it.since < YOUTH || now - it.check.1 > UPKEEP)
            || self.chosen.is_none_or(|it| it == ends || could_be_better(it))
            || self.standbys().any(|it| it == ends)
            || self.is_lost(now);
        if goes {
            let new = Pair { since: now, ..Pair::default() };
            let pair = self.pairs.entry(ends).or_insert(new);
            pair.check = (check.into(), now);
            pair.ask(now);
        }
        if self.pairs.len() > MOST_PAIRS {
            let others = self.pairs.iter().filter(|it| Some(*it.0) != self.chosen);
            let worst = others.min_by_key(|(_, it)| (it.round_trip.is_some(), it.since));
            worst.map(|it| *it.0).and_then(|it| self.pairs.remove(&it));
        }
        goes
    }

    /// Only who got a pair's check knows the number in it.
    pub fn handle_answer(&mut self, at: Time, ends: Ends, answer: &[u8]) {
        let is_its = |it: &&Pair| it.check.0.get(8..20) == answer.get(8..20);
        if let Some(pair) = self.pairs.get(&ends).filter(is_its) {
            self.handle_round_trip(at, ends, at - pair.check.1);
        }
    }

    /// For a caller that writes its own checks, and has had the answer to one.
    pub fn handle_round_trip(&mut self, at: Time, ends: Ends, took: Duration) {
        if let Some(pair) = self.pairs.get_mut(&ends) {
            (pair.owed, pair.round_trip) = (None, Some(pair.round_trip.unwrap_or(took).min(took)));
            pair.answered = Some(at);
            self.choose(at);
        }
    }

    /// Leaves a pair that has failed, and gives the checks to send again.
    pub fn poll_checks(&mut self, now: Time) -> Vec<(Ends, Vec<u8>)> {
        let is_owed = self.chosen.is_some_and(|it| self.pairs[&it].is_late(now));
        if !is_owed && !self.is_in_doubt(now) {
            return Vec::new();
        }
        self.choose(now);
        if now < self.round_at || !self.rounds.take(now) {
            return Vec::new();
        }
        let is_first = now - self.round_at > SILENCE.1 && self.is_in_doubt(now);
        self.round_at = now + ROUND;
        let mut round = BTreeSet::from_iter(self.chosen);
        if is_first || self.is_lost(now) {
            round.extend(self.spares().into_iter().chain(self.standbys()));
        }
        let round = self.pairs.iter_mut().filter(|it| round.contains(it.0));
        round.map(|(&ends, pair)| (ends, pair.ask(now).into())).collect()
    }

    fn is_in_doubt(&self, now: Time) -> bool {
        now > self.trusted_until
            || self.accepted.is_some_and(|it| it.1) && !self.is_deaf(now)
            || self.is_alarmed()
    }

    fn has_a_reserve(&self) -> bool {
        self.reserves.iter().any(|it| !it.is_empty())
    }

    /// What comes over the reserve ends the silence, so only an answer shows that the chosen pair works.
    fn is_alarmed(&self) -> bool {
        self.alarm.is_some() && self.chosen.is_some_and(|it| self.pairs[&it].answered <= self.alarm)
    }

    /// Whether each end is on its line in reserve.
    fn lines(&self, ends: Ends) -> [bool; 2] {
        [self.reserves[0].contains(&ends.0.ip()), self.reserves[1].contains(&ends.1.ip())]
    }

    /// For each end that has two lines, the best pair that differs from the chosen one only in that end's. Silent ones take turns.
    fn standbys(&self) -> impl Iterator<Item = Ends> {
        (0..2).filter(|&end| !self.reserves[end].is_empty()).filter_map(|end| {
            let mut lines = self.lines(self.chosen?);
            lines[end] ^= true;
            let able = self
                .pairs
                .iter()
                .filter(|it| it.1.round_trip.is_some() && self.lines(*it.0) == lines);
            let missed = |it: &Pair| it.owed.map_or(0, |it| it.0 / MOST_MISSED);
            able.min_by_key(|it| (missed(it.1), self.cost(*it.0))).map(|it| *it.0)
        })
    }

    /// One pair for each way round, so that some pair does without whatever has died. Those of one way take turns.
    ///
    /// They need few checks meanwhile. A relay keeps its permissions for minutes, and a router lets out what goes to one.
    fn spares(&self) -> Vec<Ends> {
        let mut pairs = Vec::from_iter(self.pairs.iter().filter(|it| Some(*it.0) != self.chosen));
        pairs.retain(|(_, it)| it.round_trip.is_some());
        pairs.sort_by_key(|&(&ends, it)| {
            (it.owed.map(|it| it.0), self.relays(ends)[0].is_some(), self.cost(ends))
        });
        let mut ways = BTreeSet::new();
        let way = |ends| BTreeSet::from_iter(self.relays(ends).into_iter().flatten());
        let pairs = pairs.into_iter().map(|it| *it.0).filter(|&it| ways.insert(way(it)));
        pairs.take(MOST_IN_A_ROUND).collect()
    }

    fn choose(&mut self, now: Time) {
        let is_lost = self.is_lost(now);
        let sound = self.pairs.iter().filter(|(_, it)| it.has_just_answered(now));
        let rank = |it| match self.nominated {
            Some(nominated) if it == nominated => Duration::ZERO,
            _ => self.cost(it),
        };
        let Some(best) = sound.map(|it| *it.0).min_by_key(|&it| rank(it)) else { return };
        if is_lost || self.chosen.is_none_or(|it| rank(best) < rank(it)) {
            tracing::debug!(target: "skidline", from = %best.0, to = %best.1, "a link takes a path");
            self.chosen = Some(best);
        }
    }

    fn cost(&self, ends: Ends) -> Duration {
        let relays = self.relays(ends).iter().flatten().count() as u32;
        self.pairs[&ends].round_trip.unwrap_or_default().min(RELAYED)
            + RELAYED * relays.min(1)
            + EACH_RELAY * relays
            + IPV6 * ends.0.is_ipv6().into()
            + RESERVE * self.lines(ends).into_iter().map(u32::from).sum()
    }

    /// The relay at each end. An address that only a check has shown is at a relay if it has the IP address of one.
    fn relays(&self, ends: Ends) -> [Option<IpAddr>; 2] {
        [ends.0, ends.1].map(|end| {
            let is_beside_one = || self.candidates.iter().any(|it| *it.1 && it.0.ip() == end.ip());
            self.candidates.get(&end).copied().unwrap_or_else(is_beside_one).then_some(end.ip())
        })
    }
}

impl Pair {
    fn ask(&mut self, now: Time) -> &[u8] {
        self.owed.get_or_insert((0, now)).0 += 1;
        &self.check.0
    }

    fn is_late(&self, now: Time) -> bool {
        let patience = 2 * self.round_trip.unwrap_or_default().min(RELAYED) + SLACK;
        self.owed.is_some_and(|(_, since)| now - since > patience)
    }

    fn has_just_answered(&self, now: Time) -> bool {
        self.answered.is_some_and(|at| now - at < SILENCE.1) && !self.is_late(now)
    }
}

#[cfg(test)]
mod tests;
