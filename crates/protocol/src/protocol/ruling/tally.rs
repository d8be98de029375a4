//! What a result records beside its outcome, and how that is encoded.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::checkpoint::Checkpoint;
use crate::{PerSeat, Racer, Seats, Standings};

/// What a result records beside its outcome.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Tally {
    /// The refreshes that each seat cost a quorum of the others.
    pub charged: PerSeat<u32>,
    /// For a void race, how it stood at its last certified checkpoint.
    pub standings: Option<Standings>,
    /// For a finished race, the game's [draws](crate::Details::tied) and [payload](crate::Details::payload).
    pub tied: Seats,
    pub payload: Vec<u8>,
    /// For a finished race, its last checkpoint. So the ruling itself certifies a snapshot of that frame.
    pub last: Option<Box<Checkpoint>>,
    /// For a finished race that has guests or bots, every racer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub order: Vec<Racer>,
}

/// `last` and `order` on the wire. With no order these are the bytes of an `Option`, as versions 5 and 6 signed them.
#[derive(Serialize, Deserialize)]
enum Tail<C, O> {
    Nothing,
    Last(C),
    Order(Option<C>, O),
}

impl Serialize for Tally {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Tally::serialize(self, out);
        }
        let Tally { charged, standings, tied, payload, last, order } = self;
        let tail = match order.is_empty() {
            true => last.as_ref().map_or(Tail::Nothing, Tail::Last),
            false => Tail::Order(last.as_ref(), order),
        };
        (charged, standings, tied, payload, tail).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Tally {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Tally, D::Error> {
        if from.is_human_readable() {
            return Tally::deserialize(from);
        }
        let (charged, standings, tied, payload, tail) = Deserialize::deserialize(from)?;
        let (last, order): (_, Vec<_>) = match tail {
            Tail::Nothing => (None, Vec::new()),
            Tail::Last(last) => (Some(last), Vec::new()),
            Tail::Order(_, order) if Vec::is_empty(&order) => {
                return Err(D::Error::custom("an empty order"));
            }
            Tail::Order(last, order) => (last, order),
        };
        Ok(Tally { charged, standings, tied, payload, last, order })
    }
}
