//! A cup: some races in a row, and the points for them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skidline_protocol::wire::{Entry, Proof};
use skidline_sync::{PublicKey, RaceResult, Racer, Seat, Signature};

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

/// What a [`Heat`] proves: each racer's place, from 1. A void race has none.
pub type Placings = Vec<(Contender, u8)>;

/// The cup that the party's latest race belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cup {
    /// How many of its races have begun.
    pub raced: u8,
    /// How many it has in all.
    pub races: u8,
    /// Every member who has a place in one of them, the leader first.
    pub scores: Vec<Score>,
    /// The same with the guests and bots among them, if the game gives those [a place](skidline_sync::Game::order).
    pub table: Vec<Standing>,
}

/// A [`Racer`] from race to race, whichever seat its player has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contender {
    /// The member with this key.
    Player(PublicKey),
    /// Guest 1 or 2 of that member.
    Guest(PublicKey, u8),
    /// The bot of this number.
    Bot(u8),
}

/// One line of a cup's [`table`](Cup::table).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Whose it is.
    pub contender: Contender,
    /// As in a [`Score`].
    pub points: u32,
    /// As in a [`Score`].
    pub places: Vec<Option<u8>>,
}

/// One player's line in a [`Cup`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Score {
    /// The player, who may have left since.
    pub key: PublicKey,
    /// For each race: one for taking part, and one for each rival who was not ahead. Guests and bots are rivals too.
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
        let placings = result.verify(&Start::new(call, vouches)?.roster())?.placings();
        let key = |seat: Seat| self.call.seats[seat.index()].key;
        let contender = |racer| match racer {
            Racer::Seat(seat) => Contender::Player(key(seat)),
            Racer::Guest(seat, number) => Contender::Guest(key(seat), number),
            Racer::Bot(number) => Contender::Bot(number),
        };
        Ok(placings.into_iter().map(|(racer, place)| (contender(racer), place)).collect())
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
            for &(contender, place) in places {
                let blank = || Standing { contender, points: 0, places: vec![None; so_far.len()] };
                let score = scores.entry(contender).or_insert_with(blank);
                score.points += places.len() as u32 + 1 - u32::from(place);
                score.places[race] = Some(place);
            }
        }
        let mut table = Vec::from_iter(scores.into_values());
        table.sort_by_key(|it| Reverse(it.points));
        let score = |it: &Standing| match it.contender {
            Contender::Player(key) => {
                Some(Score { key, points: it.points, places: it.places.clone() })
            }
            Contender::Guest(..) | Contender::Bot(_) => None,
        };
        let scores = table.iter().filter_map(score).collect();
        Cup { raced: so_far.len() as u8, races, scores, table }
    }
}
