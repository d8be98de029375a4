//! Plain values, as they were encoded then: eight seats, and a set of them in one byte.

use std::ops::{Add, BitAnd, BitXor, Index, IndexMut, Sub};

use serde::de::Error as _;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Raw where it is signed, and hex in files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bytes<const N: usize>(pub [u8; N]);

pub type Hash = Bytes<32>;
pub type Signature = Bytes<64>;
pub type Life = Bytes<8>;

impl<const N: usize> Bytes<N> {
    /// The beginning of the BLAKE3 hash.
    pub fn of(data: &[u8]) -> Self {
        let hash = blake3::hash(data);
        Bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

impl<const N: usize> Default for Bytes<N> {
    fn default() -> Self {
        Bytes([0; N])
    }
}

impl<const N: usize> Serialize for Bytes<N> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return out.serialize_str(&hex::encode(self.0));
        }
        let mut tuple = out.serialize_tuple(N)?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de, const N: usize> Deserialize<'de> for Bytes<N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut bytes = [0; N];
        hex::decode_to_slice(String::deserialize(from)?, &mut bytes)
            .map_err(|_| D::Error::custom(format!("expected {} hex digits", 2 * N)))?;
        Ok(Bytes(bytes))
    }
}

/// Its arithmetic saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Frame(pub i32);

impl Add<i32> for Frame {
    type Output = Frame;
    fn add(self, frames: i32) -> Frame {
        Frame(self.0.saturating_add(frames))
    }
}

impl Sub<i32> for Frame {
    type Output = Frame;
    fn sub(self, frames: i32) -> Frame {
        Frame(self.0.saturating_sub(frames))
    }
}

impl Sub for Frame {
    type Output = i32;
    fn sub(self, earlier: Frame) -> i32 {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Seat(u8);

impl Seat {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl TryFrom<u8> for Seat {
    type Error = String;
    fn try_from(index: u8) -> Result<Seat, String> {
        (index < 8).then_some(Seat(index)).ok_or_else(|| format!("there is no seat {index}"))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seats(u8);

impl Seats {
    pub const NONE: Seats = Seats(0);
    pub const ALL: Seats = Seats(u8::MAX);

    pub fn contains(self, seat: Seat) -> bool {
        self.0 >> seat.0 & 1 == 1
    }

    pub fn without(self, seat: Seat) -> Seats {
        Seats(self.0 & !(1 << seat.0))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Seat> + Clone {
        (0..8).map(Seat).filter(move |&seat| self.contains(seat))
    }

    pub fn filter(self, mut keep: impl FnMut(Seat) -> bool) -> Seats {
        self.iter().filter(|&seat| keep(seat)).collect()
    }

    /// Whether `ranking` has each of them once, and no other.
    pub(crate) fn are_ranked_by(self, ranking: &[Seat]) -> bool {
        ranking.len() == self.len() && self == ranking.iter().copied().collect()
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Seats {
        Seats(seats.into_iter().fold(0, |all, seat| all | 1 << seat.0))
    }
}

impl BitAnd for Seats {
    type Output = Seats;
    fn bitand(self, other: Seats) -> Seats {
        Seats(self.0 & other.0)
    }
}

impl BitXor for Seats {
    type Output = Seats;
    fn bitxor(self, other: Seats) -> Seats {
        Seats(self.0 ^ other.0)
    }
}

impl Sub for Seats {
    type Output = Seats;
    fn sub(self, other: Seats) -> Seats {
        Seats(self.0 & !other.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PerSeat<T>(pub [T; 8]);

impl<T> PerSeat<T> {
    pub fn from_fn(mut make: impl FnMut(Seat) -> T) -> PerSeat<T> {
        PerSeat(std::array::from_fn(|index| make(Seat(index as u8))))
    }
}

impl<T> PerSeat<Option<T>> {
    pub(crate) fn present(&self) -> Seats {
        Seats::ALL.filter(|seat| self[seat].is_some())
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

/// A field that version 4 added. It is written as a plain `T` or not at all, in files and where it is signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Added<T>(pub Option<T>);

impl<T> Added<T> {
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }
}

impl<T: Serialize> Serialize for Added<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => value.serialize(out),
            None => out.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Added<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::deserialize(from).map(|value| Added(Some(value)))
    }
}
