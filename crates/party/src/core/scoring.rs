//! Which races count in the cup.
//!
//! Each member names those that it counts, and fetches the [`Heat`] of any other that a member names. All choose among
//! those by one rule, which does not ask who chooses or who scored what. So those who are together come to one cup.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use skidline_sync::{Hash, PublicKey, RaceResult, Time};

use super::Core;
use crate::cup::{self, Heat, Placings};
use crate::status::{Message, Stage, Status};
use crate::{Cup, Error, encode, stream};

/// How long one member is asked for a heat. Then another may be.
const ASKING: Duration = Duration::from_secs(2);

/// Both are by the hash of the call.
#[derive(Default)]
pub struct Scoring {
    verified: BTreeMap<Hash, (Heat, Placings)>,
    asked: BTreeMap<Hash, (PublicKey, Time)>,
}

impl Scoring {
    pub fn handle_heat(&mut self, heat: Heat) {
        let hash = heat.call.hash();
        if self.asked.contains_key(&hash)
            && let Ok(placings) = heat.verify()
        {
            self.asked.remove(&hash);
            self.verified.entry(hash).or_insert((heat, placings));
        }
    }
}

impl Core {
    /// As [`Party::score`](crate::Party::score).
    pub fn score(&mut self, result: &RaceResult) -> Result<(), Error> {
        let heats = self.starting.to_score().map(|it| Heat::new(it.clone(), result.clone()));
        let verified = heats.map(|heat| heat.verify().map(|placings| (heat, placings)));
        let (heat, placings) = verified.reduce(Result::or).ok_or(Error::NoRace)??;
        let hash = heat.call.hash();
        self.count_as(heat.call.number, hash);
        self.scoring.verified.insert(hash, (heat, placings));
        self.starting.handle_finish(hash);
        Ok(())
    }

    /// As [`Party::cup`](crate::Party::cup).
    pub fn cup(&self) -> Cup {
        let placings = |number| Some(&self.scoring.verified.get(self.own.counted.get(&number)?)?.1);
        Cup::of(&Vec::from_iter(self.numbers().map(placings)), self.options.cup_races)
    }

    /// As [`Party::is_cup_over`](crate::Party::is_cup_over).
    pub fn is_cup_over(&self) -> bool {
        let is_through = |its: &Status| {
            matches!(its.stage, Stage::Idle | Stage::Ready(_) | Stage::Left)
                && self.numbers().all(|it| its.counted.get(&it) == self.own.counted.get(&it))
        };
        self.numbers().count() == usize::from(self.options.cup_races)
            && self.company().all(|(_, its)| is_through(its))
    }

    pub(super) fn keep_the_cup(&mut self) {
        for number in self.numbers() {
            self.race_that_counts(number).into_iter().for_each(|it| self.count_as(number, it));
        }
        let mut holders = BTreeMap::<Hash, Vec<PublicKey>>::new();
        for (key, its) in self.company() {
            for hash in self.numbers().filter_map(|it| its.counted.get(&it)) {
                holders.entry(*hash).or_default().push(key);
            }
        }
        let is_own = |hash: &Hash| self.own.counted.values().any(|it| it == hash);
        self.scoring.verified.retain(|hash, _| holders.contains_key(hash) || is_own(hash));
        holders.retain(|hash, _| !self.scoring.verified.contains_key(hash));
        self.ask_for_heats(holders);
        self.give_heats();
    }

    fn numbers(&self) -> RangeInclusive<u32> {
        Cup::numbers(self.own.table.races, self.options.cup_races)
    }

    /// The members that are there.
    fn company(&self) -> impl Iterator<Item = (PublicKey, &Status)> {
        self.own.table.keys().filter_map(|key| Some((key, self.status(&key)?)))
    }

    /// The sides of a split can each have raced under one number. Only members weigh, since other keys are free.
    fn race_that_counts(&self, number: u32) -> Option<Hash> {
        let weight = |(hash, (heat, _)): (&Hash, &(Heat, Placings))| {
            let racers =
                self.company().filter(|(key, _)| heat.call.seats.iter().any(|it| it.key == *key));
            let holders = self.company().filter(|(_, its)| its.counted.get(&number) == Some(hash));
            (heat.call.number == number && self.is_of_this_party(&heat.call))
                .then(|| (racers.count(), holders.count(), *hash))
        };
        self.scoring.verified.iter().filter_map(weight).max().map(|it| it.2)
    }

    fn count_as(&mut self, number: u32, hash: Hash) {
        self.own.counted.insert(number, hash);
        // Those of the cups nearby are kept, as the other side of a split may be in one of them.
        let farthest = self.own.counted.keys().copied().max_by_key(|it| it.abs_diff(number));
        if self.own.counted.len() > cup::LONGEST.into() {
            self.own.counted.retain(|it, _| Some(*it) != farthest);
        }
    }

    fn ask_for_heats(&mut self, holders: BTreeMap<Hash, Vec<PublicKey>>) {
        let now = self.now;
        self.scoring.asked.retain(|hash, (_, at)| holders.contains_key(hash) && now - *at < ASKING);
        for (hash, holders) in holders {
            let any = holders[usize::from(self.draw::<1>().0[0]) % holders.len()];
            self.scoring.asked.entry(hash).or_insert((any, now));
        }
        self.own.lacked = self.scoring.asked.iter().map(|(hash, it)| (*hash, it.0)).collect();
    }

    /// One at a time, behind whatever else a link has to say.
    fn give_heats(&mut self) {
        for peer in self.peers.values_mut() {
            let is_asked = |hash: &Hash| peer.status.lacked.get(hash) == Some(&self.me);
            peer.given.retain(is_asked);
            for (hash, (heat, _)) in &self.scoring.verified {
                if is_asked(hash) && peer.link.backlog() == 0 && peer.given.insert(*hash) {
                    let message = encode(&Message::Heat(Box::new(heat.clone())));
                    if message.len() <= stream::LONGEST {
                        peer.link.send(&message);
                    }
                }
            }
        }
    }
}
