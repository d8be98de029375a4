//! The places of a roll. A peer keeps hundreds of rolls, so each has room only for the seats of its race.

use std::hash::{Hash, Hasher};
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Place, VACANT};
use crate::{PerSeat, Seat, Seats};

/// Like a [`PerSeat`], and written as one. Every place past its end is vacant.
#[derive(Debug)]
pub(super) struct Places(Vec<Place>);

impl Places {
    pub fn new(seats: Seats, place: impl FnMut(Seat) -> Place) -> Places {
        let count = seats.iter().last().map_or(0, |last| last.index() + 1);
        Places(Seats::first(count).iter().map(place).collect())
    }

    /// Up to the last that is not vacant.
    fn taken(places: &[Place]) -> &[Place] {
        &places[..places.iter().rposition(|it| *it != VACANT).map_or(0, |last| last + 1)]
    }
}

impl Default for Place {
    fn default() -> Place {
        VACANT
    }
}

impl Index<Seat> for Places {
    type Output = Place;
    #[inline]
    fn index(&self, seat: Seat) -> &Place {
        self.0.get(seat.index()).unwrap_or(&VACANT)
    }
}

impl IndexMut<Seat> for Places {
    fn index_mut(&mut self, seat: Seat) -> &mut Place {
        if self.0.len() <= seat.index() {
            self.0.resize(seat.index() + 1, VACANT);
        }
        &mut self.0[seat.index()]
    }
}

impl Clone for Places {
    fn clone(&self) -> Places {
        Places(self.0.clone())
    }

    fn clone_from(&mut self, from: &Places) {
        self.0.clone_from(&from.0);
    }
}

impl PartialEq for Places {
    fn eq(&self, other: &Places) -> bool {
        Places::taken(&self.0) == Places::taken(&other.0)
    }
}

impl Eq for Places {}

impl Hash for Places {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Places::taken(&self.0).hash(hasher);
    }
}

impl Serialize for Places {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        PerSeat::from_fn(|seat| self[seat]).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Places {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Places, D::Error> {
        PerSeat::deserialize(from).map(|all| Places(Places::taken(&all.0).into()))
    }
}
