//! A cup: some races in a row, and the points for them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skidline_protocol::wire::{Entry, Proof};
use skidline_sync::{PublicKey, RaceResult, Seat, Signature};

use crate::{Call, Error, Start, Vouch};

/// The most races in a cup.
pub const LONGEST: u8 = 16;

/// A race that has been run, with all that proves who raced and how it ended. So any member can pass it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heat {
    pub call: Call,
    vouches: Vec<Vouch>,
    // A `RaceResult`, which itself is only ever JSON.
    statement: String,
    signatures: Vec<(Seat, Signature)>,
    log: Vec<Entry>,
    proof: Option<Proof>,
}

/// What a [`Heat`] proves: each player's place, from 1. A void race has none.
pub type Placings = Vec<(PublicKey, u8)>;

/// The cup that the party's latest race belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cup {
    /// How many of its races have begun.
    pub raced: u8,
    /// How many it has in all.
    pub races: u8,
    /// Everyone who has a place in one of them, the leader first.
    pub scores: Vec<Score>,
}

/// One player's line in a [`Cup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Score {
    /// The player, who may have left since.
    pub key: PublicKey,
    /// For each race: one for taking part, and one for each rival who was not ahead.
    pub points: u32,
    /// Its place in each race so far, from 1, for a game that gives points in its own way.
    pub places: Vec<Option<u8>>,
}

impl Heat {
    pub fn new(start: Start, result: RaceResult) -> Heat {
        let ((call, vouches), RaceResult { statement, signatures, log, proof, .. }) =
            (start.into(), result);
        Heat { call, vouches, statement, signatures, log, proof }
    }

    pub fn verify(&self) -> Result<Placings, Error> {
        let Heat { call, vouches, statement, signatures, log, proof } = self.clone();
        let result = RaceResult { statement, signatures, log, proof, old: None };
        let places = result.verify(&Start::new(call, vouches)?.roster())?.places;
        Ok(self.call.seats.iter().map(|it| it.key).zip(places).collect())
    }
}

impl Cup {
    /// The numbers of the races so far of the cup that has race `latest`.
    pub(crate) fn numbers(latest: u32, races: u8) -> std::ops::RangeInclusive<u32> {
        latest.saturating_sub(1) / u32::from(races) * u32::from(races) + 1..=latest
    }

    pub(crate) fn of(so_far: &[Option<&Placings>], races: u8) -> Cup {
        let mut scores = BTreeMap::new();
        for (race, placings) in so_far.iter().enumerate() {
            let places = placings.map_or(&[][..], |it| it);
            for &(key, place) in places {
                let blank = || Score { key, points: 0, places: vec![None; so_far.len()] };
                let score = scores.entry(key).or_insert_with(blank);
                score.points += places.len() as u32 + 1 - u32::from(place);
                score.places[race] = Some(place);
            }
        }
        let mut scores = Vec::from_iter(scores.into_values());
        scores.sort_by_key(|it| Reverse(it.points));
        Cup { raced: so_far.len() as u8, races, scores }
    }
}
