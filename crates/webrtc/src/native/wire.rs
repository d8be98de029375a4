//! A race's link to a native rival whose addresses are known. It has no offer, no DTLS and no I/O.
//!
//! Every pair of the two ends' addresses is [checked](super::check), [`Paths`] chooses among those that answer, and the
//! race goes bare. A check from an unknown address is asked back there, and the answer brings all of that seat's
//! addresses. So a seat that restarts or moves is found by any one check that gets through, as one does from its relay.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use skidline_sync::Time;

use super::bare;
use super::check::{Check, Digest, Keys, Number, Run, digest};
use super::copies::Copies;
use super::paths::{Ends, MOST_PAIRS, Paths};
use crate::allowance::Allowance;
use crate::whereabouts::Address;
use crate::{NoPath, Path, Whereabouts};

/// The wait before a silent pair is asked again doubles from the first. It stops at the second while the race lacks a path, or else at the third.
const PACE: (Duration, Duration, Duration) =
    (Duration::from_millis(40), Duration::from_secs(1), Duration::from_secs(5));
/// A rival names the addresses that are asked, and anyone on the way can have more asked by repeating a question.
const QUESTIONS: Allowance = Allowance::new(128, Duration::from_millis(40));
/// An answer with news is longer than its question.
const NEWS: Allowance = Allowance::new(16, Duration::from_millis(250));
/// So many of a pair's questions may still be answered.
const MOST_OPEN: usize = 6;
const MOST_RUNS: usize = 16;
/// After this much silence it is no link.
const SILENCE: Duration = Duration::from_secs(2);
/// After so long with no path, the rival is looked for at the introducer too.
const SEARCH: Duration = Duration::from_millis(1500);
/// The race sends to each member, and a second process of a seat is asked, at least this often.
const LULL: Duration = Duration::from_secs(1);

/// What all the wires of an endpoint know of it.
pub struct Home {
    pub run: Run,
    pub whereabouts: Whereabouts,
    pub digest: Digest,
    /// The addresses that it can send from.
    pub sources: Vec<Address>,
}

pub struct Wire {
    keys: Keys,
    rival: Rival,
    paths: Paths,
    pairs: BTreeMap<Ends, Pair>,
    /// The digests of the two ends' whereabouts that the pairs were made from.
    paired: Option<(Digest, Digest)>,
    times: Times,
    questions: Allowance,
    news: Allowance,
    pub outbox: Vec<(Ends, Vec<u8>)>,
}

struct Rival {
    whereabouts: Whereabouts,
    digest: Digest,
    /// Its processes that have answered. The paths lead to the last.
    runs: Vec<Run>,
    /// Where an earlier one still answers, and when it last did. Only the race can tell which of the two has the seat.
    twin: Option<(Ends, Time)>,
    has_written: bool,
}

struct Times {
    /// When the rival was last heard, and when there last was a path that answers. At first both are when it was made.
    heard: Time,
    sound: Time,
    /// Until when the race counts as sending to it.
    wanted_until: Time,
    /// No pair is due before.
    wake: Time,
}

#[derive(Default)]
struct Pair {
    due: Time,
    /// It has been asked there, so its question goes whatever [`Paths`] would say.
    is_owed: bool,
    /// Since it last answered.
    tries: u32,
    answered: Option<Time>,
    open: VecDeque<(Number, Time)>,
}

impl Wire {
    pub fn new(now: Time, keys: Keys, whereabouts: Whereabouts) -> Wire {
        let (digest, (runs, twin, has_written)) = (digest(&whereabouts), Default::default());
        Wire {
            keys,
            rival: Rival { whereabouts, digest, runs, twin, has_written },
            paths: Paths::new(now),
            pairs: BTreeMap::new(),
            paired: None,
            times: Times { heard: now, sound: now, wanted_until: now, wake: now },
            questions: QUESTIONS,
            news: NEWS,
            outbox: Vec::new(),
        }
    }

    pub fn whereabouts(&self) -> &Whereabouts {
        &self.rival.whereabouts
    }

    /// The way that it sends by, while the rival has lately been heard.
    pub fn path(&self, now: Time) -> Option<Path> {
        let chosen = self.paths.chosen().filter(|_| self.silence(now) < SILENCE);
        chosen.map(|it| self.paths.kind(it))
    }

    pub fn silence(&self, now: Time) -> Duration {
        now - self.times.heard
    }

    /// Whether the race needs a path that it has lost, or has long been without.
    pub fn is_lost(&self, now: Time) -> bool {
        self.is_sought(now) || now < self.times.wanted_until && self.paths.is_lost(now)
    }

    pub fn is_sought(&self, now: Time) -> bool {
        now < self.times.wanted_until && now - self.times.sound > SEARCH
    }

    /// Unless all that is known is that the rival is silent.
    pub fn why_no_path(&self, home: &Home) -> Option<NoPath> {
        let ends = [&home.whereabouts, &self.rival.whereabouts].map(Whereabouts::addresses);
        let is_alike = |a: &Address| ends[1].iter().any(|b| a.at.is_ipv4() == b.at.is_ipv4());
        match () {
            () if ends.iter().any(|it| it.is_empty()) => Some(NoPath::NoRelay),
            () if !ends[0].iter().any(is_alike) => Some(NoPath::Versions),
            () => self.rival.has_written.then_some(NoPath::Routers),
        }
    }

    /// Only for what a session has encrypted.
    pub fn send(&mut self, now: Time, home: &Home, datagram: &[u8], copies: &mut Copies) {
        self.times.wanted_until = now + LULL;
        self.tick(now, home);
        let marked = bare::mark(datagram, self.paths.is_deaf(now));
        if let Some((ends, answered)) = self.rival.twin.filter(|it| now - it.1 < 3 * LULL) {
            if now - answered > LULL {
                self.ask_back(now, ends, LULL / 2);
            }
            self.outbox.extend(copies.take(datagram).then(|| (ends, marked.clone())));
        }
        for ends in self.paths.poll_standbys(now) {
            if self.paths.is_by_the_other_line(ends) || copies.take(datagram) {
                self.outbox.push((ends, marked.clone()));
            }
        }
        if let Some(ends) = self.paths.consented(now) {
            self.outbox.push((ends, marked));
        }
    }

    /// The race has accepted a bare datagram from the rival.
    pub fn handle_accepted(&mut self, now: Time, is_deaf: bool) {
        self.times.heard = now;
        self.paths.handle_accepted(now, is_deaf);
    }

    /// The introducer may have held it back, so it counts only while there is no path.
    pub fn handle_letter(&mut self, now: Time, whereabouts: Whereabouts) {
        if self.is_sought(now) {
            self.rival.has_written = true;
            self.rival.move_to(whereabouts);
        }
    }

    /// Says whether `datagram` is a check of this rival's.
    pub fn handle_check(&mut self, at: Time, home: &Home, ends: Ends, datagram: &[u8]) -> bool {
        match self.keys.open(datagram) {
            None => return false,
            Some((to, Check::Question { run, own, known })) => {
                let has_news = known != home.digest && self.news.take(at);
                let news = has_news.then(|| home.whereabouts.clone());
                self.outbox
                    .push((ends, self.keys.seal(&Check::Answer { run: home.run, to, news }).1));
                let is_new = self.pairs.get(&ends).is_none_or(|it| it.answered.is_none());
                if is_new || own != self.rival.digest || self.rival.runs.last() != Some(&run) {
                    self.ask_back(at, ends, Duration::ZERO);
                }
            }
            Some((_, Check::Answer { run, to, news })) => {
                self.handle_answer(at, ends, to, (run, news))
            }
        }
        true
    }

    /// Sends the questions that are due.
    pub fn tick(&mut self, now: Time, home: &Home) {
        if self.paired != Some((home.digest, self.rival.digest)) {
            self.pair_up(now, home);
        }
        for (ends, _) in self.paths.poll_checks(now) {
            self.ask(now, home, ends);
        }
        if self.paths.chosen().is_some() && !self.paths.is_lost(now) {
            self.times.sound = now;
        }
        if now < self.times.wake {
            return;
        }
        let slowest = if self.is_lost(now) { PACE.1 } else { PACE.2 };
        let mut due = Vec::from_iter(self.pairs.iter().map(|(&ends, it)| (it.due, ends)));
        due.sort();
        for (_, ends) in due.into_iter().take_while(|it| it.0 <= now) {
            if !self.questions.take(now) {
                break;
            }
            let pair = self.pairs.get_mut(&ends).expect("it has just been listed");
            let wait = (PACE.0 * (1 << pair.tries.min(8))).min(slowest);
            pair.due = now + if pair.answered.is_some() { slowest } else { wait };
            pair.tries += 1;
            if self.paths.handle_check(now, ends, &[], std::mem::take(&mut pair.is_owed)) {
                self.ask(now, home, ends);
            }
        }
        let soonest = self.pairs.values().map(|it| it.due).min();
        self.times.wake = soonest.unwrap_or(now + PACE.2);
    }

    fn handle_answer(
        &mut self,
        at: Time,
        ends: Ends,
        to: Number,
        (run, news): (Run, Option<Whereabouts>),
    ) {
        let Some(pair) = self.pairs.get_mut(&ends) else { return };
        let Some(nth) = pair.open.iter().position(|it| it.0 == to) else { return };
        // Nor does an earlier question count after this, so no news is older than the last by this pair.
        let asked = pair.open.drain(..=nth).next_back().map_or(at, |it| it.1);
        (pair.tries, pair.answered, pair.due) = (0, Some(at), at + PACE.2);
        if self.rival.runs.last() != Some(&run) {
            if self.rival.runs.contains(&run) && !self.paths.is_lost(at) {
                return self.rival.twin = Some((ends, at));
            }
            self.turn_to(at, ends, run);
        }
        (self.times.heard, self.rival.has_written) = (at, false);
        self.paths.handle_round_trip(at, ends, at - asked);
        news.into_iter().for_each(|it| self.rival.move_to(it));
    }

    /// Another process of the seat has answered at `ends`, so what the last one's pairs have shown is of no use.
    fn turn_to(&mut self, now: Time, ends: Ends, run: Run) {
        let Rival { runs, twin, .. } = &mut self.rival;
        if !runs.is_empty() {
            *twin = self
                .paths
                .consented(now)
                .filter(|&it| it != ends && !self.paths.is_lost(now))
                .map(|it| (it, now));
            (self.paths, self.paired) = (Paths::new(now), None);
            self.pairs.retain(|&it, _| it == ends);
            self.paths.handle_check(now, ends, &[], true);
        }
        runs.retain(|&it| it != run);
        runs.push(run);
        runs.drain(..runs.len().saturating_sub(MOST_RUNS));
    }

    /// Those that have answered stay, since a path may be on one.
    fn pair_up(&mut self, now: Time, home: &Home) {
        let its = self.rival.whereabouts.addresses().to_vec();
        let all = home.sources.iter().flat_map(|from| its.iter().map(move |to| (from, to)));
        let all = all.filter(|(from, to)| may_reach(from, to));
        let all = Vec::from_iter(all.map(|(from, to)| (from.at, to.at)));
        self.pairs.retain(|ends, it| it.answered.is_some() || it.is_owed || all.contains(ends));
        home.sources
            .iter()
            .chain(&its)
            .for_each(|it| self.paths.handle_address(it.at, it.is_relayed));
        let reserves =
            |it: &[Address]| it.iter().filter(|it| it.is_reserve).map(|it| it.at.ip()).collect();
        self.paths.handle_reserves([reserves(&home.sources), reserves(&its)]);
        all.into_iter().for_each(|ends| _ = self.pair(now, ends));
        // So that the rival asks for the news.
        if let Some(chosen) =
            self.paths.chosen().filter(|_| self.paired.is_some_and(|it| it.0 != home.digest))
        {
            self.ask_back(now, chosen, Duration::ZERO);
        }
        self.paired = Some((home.digest, self.rival.digest));
    }

    /// A new one is due at once.
    fn pair(&mut self, now: Time, ends: Ends) -> &mut Pair {
        if self.pairs.len() >= MOST_PAIRS && !self.pairs.contains_key(&ends) {
            let others = self.pairs.iter().filter(|it| Some(*it.0) != self.paths.chosen());
            let worst = others.min_by_key(|(_, it)| (it.answered, std::cmp::Reverse(it.tries)));
            worst.map(|it| *it.0).and_then(|it| self.pairs.remove(&it));
        }
        self.times.wake = now;
        self.pairs.entry(ends).or_insert_with(|| Pair { due: now, ..Pair::default() })
    }

    /// Has `ends` asked at the next tick, unless its last question is open and younger than `rest`.
    fn ask_back(&mut self, now: Time, ends: Ends, rest: Duration) {
        let pair = self.pair(now, ends);
        if pair.open.back().is_none_or(|it| now - it.1 >= rest) {
            (pair.due, pair.is_owed, pair.tries) = (pair.due.min(now), true, 0);
        }
    }

    fn ask(&mut self, now: Time, home: &Home, ends: Ends) {
        let question =
            Check::Question { run: home.run, own: home.digest, known: self.rival.digest };
        let (number, datagram) = self.keys.seal(&question);
        let open = &mut self.pair(now, ends).open;
        open.push_back((number, now));
        open.drain(..open.len().saturating_sub(MOST_OPEN));
        self.outbox.push((ends, datagram));
    }
}

impl Rival {
    fn move_to(&mut self, whereabouts: Whereabouts) {
        (self.digest, self.whereabouts) = (digest(&whereabouts), whereabouts);
    }
}

/// A relay on the internet would be asked in vain for a permission to send into a home.
fn may_reach(from: &Address, to: &Address) -> bool {
    let is_private = |it: &Address| match it.at.ip() {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    };
    from.at.is_ipv4() == to.at.is_ipv4()
        && !(from.is_relayed && !is_private(from) && is_private(to))
}

#[cfg(test)]
mod tests;
