//! Which copy a player waits at. All who may meet should be at one, so that it has the most to choose from.
//!
//! Copies agree on that as far as they agree on who is at work. While they don't, players only wait longer.

mod busy;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use skidline_league_client::{FURTHEST_MS, ICE};
use skidline_sync::Bytes;

use super::matching::AT_HOME_MS;
use super::{HOLD_MS, Ticket};
use crate::Settings;
use crate::copies::Peer;
pub use busy::BusyPools;

/// A player who has waited goes round so many of its nearest places.
const TOURED: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pool {
    /// Of its mode, its build, and whether it races over ICE.
    seed: u64,
    /// Its place's number, and how many there are. None for the pool of the whole world.
    place: Option<(usize, usize)>,
}

fn number(text: &str) -> u64 {
    u64::from_le_bytes(Bytes::of(text.as_bytes()).0)
}

/// The delay and the number of each of its nearest places, the nearest first, and how many places there are.
fn near(ticket: &Ticket, settings: &Settings) -> (Vec<(u16, usize)>, usize) {
    let places = Vec::from_iter(settings.relays.places().chain(&settings.regions));
    let measured =
        places.iter().enumerate().filter_map(|(at, &name)| Some((*ticket.delays.get(name)?, at)));
    let mut near = Vec::from_iter(measured.filter(|it| it.0 <= FURTHEST_MS));
    near.sort_unstable();
    near.truncate(TOURED);
    (near, places.len())
}

impl Pool {
    /// That of its nearest place.
    pub fn home(ticket: &Ticket, settings: &Settings) -> Pool {
        let (near, count) = near(ticket, settings);
        Pool::at(ticket, near.first().map(|it| (it.1, count)))
    }

    fn at(ticket: &Ticket, place: Option<(usize, usize)>) -> Pool {
        let is_over_ice = ticket.only_via.as_deref() == Some(ICE);
        Pool { seed: number(&format!("{} {is_over_ice} {}", ticket.mode, ticket.build.0)), place }
    }

    /// That of a player who has waited so long, and for how long from `now` it is that.
    ///
    /// One whom its own place has found no race goes on tour. By the clock, all such players spend every other turn in the
    /// pool of the world, where they meet one another, and the turns between at their nearest places.
    /// Only a party leaves a busy pool. Any other has waited there for the league, and a stall would send all of them to one copy.
    pub fn of(
        ticket: &Ticket,
        waited_ms: Option<u32>,
        (settings, busy): (&Settings, &BusyPools),
        now: i64,
    ) -> (Pool, i64) {
        let Some(waited_ms) = waited_ms.filter(|_| settings.teamwork.pool_by_place) else {
            return (Pool::at(ticket, None), HOLD_MS);
        };
        let home = Pool::home(ticket, settings);
        if i64::from(waited_ms) < AT_HOME_MS || ticket.party.is_none() && busy.has(&home, now) {
            return (home, HOLD_MS);
        }
        let (near, count) = near(ticket, settings);
        let (turn, left) = ((now / HOLD_MS) as usize, HOLD_MS - now % HOLD_MS);
        let at = match ticket.party {
            _ if turn % 2 == 0 || count == 0 => None,
            // Its members may be nearest to different places.
            Some((code, _)) => Some((usize::from(code.0[0]) + turn / 2) % count),
            None => near.get(turn / 2 % near.len().max(1)).map(|it| it.1),
        };
        (Pool::at(ticket, at.map(|at| (at, count))), left)
    }

    /// Each place draws lots for every copy, and goes to the best that has less than its share. So few move when a copy comes or goes.
    pub fn owner<'a>(&self, copies: impl Iterator<Item = &'a Peer>) -> Option<&'a Peer> {
        let mut copies = Vec::from_iter(copies.map(|it| (it, 0, 0)));
        if copies.len() > 1 {
            copies.iter_mut().for_each(|it| it.1 = number(&it.0.address) ^ self.seed);
        }
        let (last, count) = self.place.unwrap_or((0, 1));
        let (share, mut owner) = (count.div_ceil(copies.len().max(1)), None);
        for place in 0..=last as u64 {
            let lot = |it: &&mut (_, u64, _)| {
                Rng::with_seed(it.1 ^ Rng::with_seed(place).u64(..)).u64(..)
            };
            let best = copies.iter_mut().filter(|it| it.2 < share).max_by_key(lot)?;
            best.2 += 1;
            owner = Some(best.0);
        }
        owner
    }
}

#[cfg(test)]
mod tests;
