//! Seats, sets of seats, and one value for each seat.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitXor, Index, IndexMut, Sub};

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The most seats a race can have.
pub const MAX_SEATS: usize = 12;

/// The seats that every encoding has room for. Up to this, [`MAX_SEATS`] can rise with no change to what is signed or sent.
pub const WIRE_SEATS: usize = 16;
/// The seats of the usual race. Those past them take room on the wire only in a race that has them.
pub const USUAL_SEATS: usize = 8;

const _: () = assert!(USUAL_SEATS <= MAX_SEATS && MAX_SEATS <= WIRE_SEATS);
const _: () = assert!(WIRE_SEATS == u16::BITS as usize, "a set of seats has a bit for each");

/// A player's place in the roster. Always below [`MAX_SEATS`], even when read from the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Seat(u8);

impl Seat {
    /// The seat at `index`, if a race can have one.
    #[inline]
    pub fn new(index: usize) -> Option<Seat> {
        (index < MAX_SEATS).then_some(Seat(index as u8))
    }

    /// Its position in the roster.
    #[inline]
    pub fn index(self) -> usize {
        // It is less already. Saying so spares every lookup its check.
        usize::from(self.0).min(MAX_SEATS - 1)
    }
}

impl TryFrom<u8> for Seat {
    type Error = String;
    fn try_from(index: u8) -> Result<Seat, String> {
        Seat::new(index.into()).ok_or_else(|| format!("there is no seat {index}"))
    }
}

impl From<Seat> for u8 {
    #[inline]
    fn from(seat: Seat) -> u8 {
        seat.0
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of seats. Iterates in seat order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Seats(pub(crate) u16);

impl Seats {
    /// The empty set.
    pub const NONE: Seats = Seats(0);
    /// Every seat a race can have.
    pub const ALL: Seats = Seats(u16::MAX >> (WIRE_SEATS - MAX_SEATS));
    /// The [usual](USUAL_SEATS) eight.
    pub const USUAL: Seats = Seats(u16::MAX >> (WIRE_SEATS - USUAL_SEATS));

    /// Seats `0..count`.
    #[inline]
    pub fn first(count: usize) -> Seats {
        Seats(Seats::ALL.0.unbounded_shr(MAX_SEATS.saturating_sub(count) as u32))
    }

    /// Whether `seat` is in the set.
    #[inline]
    pub fn contains(self, seat: Seat) -> bool {
        self.0 & (1 << seat.0) != 0
    }

    /// Adds `seat`.
    #[inline]
    pub fn insert(&mut self, seat: Seat) {
        self.0 |= 1 << seat.0;
    }

    /// Takes `seat` out.
    #[inline]
    pub fn remove(&mut self, seat: Seat) {
        self.0 &= !(1 << seat.0);
    }

    /// This set and `seat`.
    #[inline]
    pub fn with(self, seat: Seat) -> Seats {
        self | seat.into()
    }

    /// This set less `seat`.
    #[inline]
    pub fn without(self, seat: Seat) -> Seats {
        self - seat.into()
    }

    /// How many seats it has.
    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its seats, lowest first.
    #[inline]
    pub fn iter(self) -> SeatsIter {
        SeatsIter(self)
    }

    /// The seats for which `keep` holds.
    pub fn filter(self, mut keep: impl FnMut(Seat) -> bool) -> Seats {
        self.iter().fold(Seats::NONE, |kept, seat| Seats(kept.0 | u16::from(keep(seat)) << seat.0))
    }
}

/// The seats of a [`Seats`], lowest first.
#[derive(Clone, Debug)]
pub struct SeatsIter(Seats);

impl Iterator for SeatsIter {
    type Item = Seat;
    #[inline]
    fn next(&mut self) -> Option<Seat> {
        let seats = std::num::NonZeroU16::new(self.0.0)?;
        self.0.0 &= self.0.0 - 1;
        Some(Seat(seats.trailing_zeros() as u8))
    }
}

impl IntoIterator for Seats {
    type Item = Seat;
    type IntoIter = SeatsIter;
    #[inline]
    fn into_iter(self) -> SeatsIter {
        self.iter()
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Seats {
        seats.into_iter().fold(Seats::NONE, Seats::with)
    }
}

impl TryFrom<u16> for Seats {
    type Error = &'static str;
    fn try_from(bits: u16) -> Result<Seats, Self::Error> {
        (bits & !Seats::ALL.0 == 0)
            .then_some(Seats(bits))
            .ok_or("a set has a seat that no race has")
    }
}

impl From<Seat> for Seats {
    #[inline]
    fn from(seat: Seat) -> Seats {
        Seats(1 << seat.0)
    }
}

impl BitOr for Seats {
    type Output = Seats;
    #[inline]
    fn bitor(self, other: Seats) -> Seats {
        Seats(self.0 | other.0)
    }
}

impl BitAnd for Seats {
    type Output = Seats;
    #[inline]
    fn bitand(self, other: Seats) -> Seats {
        Seats(self.0 & other.0)
    }
}

impl BitXor for Seats {
    type Output = Seats;
    #[inline]
    fn bitxor(self, other: Seats) -> Seats {
        Seats(self.0 ^ other.0)
    }
}

impl Sub for Seats {
    type Output = Seats;
    #[inline]
    fn sub(self, other: Seats) -> Seats {
        Seats(self.0 & !other.0)
    }
}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(Seat::index)).finish()
    }
}

/// One `T` for each possible seat.
///
/// It is written as a list. Past the first eight, the defaults at its end are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PerSeat<T>(pub [T; MAX_SEATS]);

impl<T> PerSeat<T> {
    /// Makes each seat's value with `make`.
    #[inline]
    pub fn from_fn(mut make: impl FnMut(Seat) -> T) -> PerSeat<T> {
        PerSeat(std::array::from_fn(|index| make(Seat(index as u8))))
    }

    /// Each seat with its value.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, &T)> {
        self.0.iter().enumerate().map(|(index, value)| (Seat(index as u8), value))
    }
}

impl<T: Default> PerSeat<T> {
    /// Makes the values of the [usual](Seats::USUAL) seats, and leaves the rest at their default.
    pub fn usual(make: impl FnMut(Seat) -> T) -> PerSeat<T> {
        Seats::USUAL.iter().map(make).collect()
    }
}

/// In seat order. Seats past the end have the default, and values past the last seat are left unread.
impl<T: Default> FromIterator<T> for PerSeat<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> PerSeat<T> {
        let mut values = values.into_iter().fuse();
        PerSeat::from_fn(|_| values.next().unwrap_or_default())
    }
}

impl<T> PerSeat<Option<T>> {
    /// The seats that have a value.
    pub fn present(&self) -> Seats {
        Seats::ALL.filter(|seat| self[seat].is_some())
    }
}

impl<T: Default + PartialEq + Serialize> Serialize for PerSeat<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        per_seat::serialize(&self.0, out)
    }
}

impl<'de, T: Default + Deserialize<'de>> Deserialize<'de> for PerSeat<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<PerSeat<T>, D::Error> {
        from.deserialize_seq(Filling(PerSeat::default()))
    }
}

struct Filling<T>(PerSeat<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Filling<T> {
    type Value = PerSeat<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a list of at most {MAX_SEATS}")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<PerSeat<T>, A::Error> {
        let mut count = 0;
        while let Some(value) = list.next_element()? {
            let Some(place) = self.0.0.get_mut(count) else {
                return Err(de::Error::invalid_length(count + 1, &self));
            };
            (*place, count) = (value, count + 1);
        }
        Ok(self.0)
    }
}

/// Writes an array as a [`PerSeat`] is written.
pub mod per_seat {
    use super::*;

    pub fn serialize<T: Default + PartialEq + Serialize, S: Serializer>(
        values: &[T; MAX_SEATS],
        out: S,
    ) -> Result<S::Ok, S::Error> {
        let (blank, more) = (T::default(), &values[USUAL_SEATS..]);
        let more = more.iter().rposition(|it| *it != blank).map_or(0, |last| last + 1);
        values[..USUAL_SEATS + more].serialize(out)
    }

    pub fn deserialize<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<[T; MAX_SEATS], D::Error> {
        PerSeat::deserialize(from).map(|it| it.0)
    }
}

impl<T> Index<Seat> for PerSeat<T> {
    type Output = T;
    fn index(&self, seat: Seat) -> &T {
        &self.0[seat.index()]
    }
}

impl<T> IndexMut<Seat> for PerSeat<T> {
    fn index_mut(&mut self, seat: Seat) -> &mut T {
        &mut self.0[seat.index()]
    }
}
