//! A claim as it travels in a datagram, without what the receiver can work out.
//!
//! Each mark is written as its changes from the one before, since a stall changes one field in
//! nearly every frame. A link stands in for the anchor that it leads to.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::chain::{CHAIN, ChainLink, walk_back};
use crate::protocol::mark::{Deadlines, Mark, Stance, Term, Terms};
use crate::protocol::run::{Claim, Run, Span};
use crate::protocol::signing::Signed;
use crate::{Bytes, Frame, Seats};

#[derive(Serialize, Deserialize)]
struct Packed {
    term: Term,
    last: Frame,
    spans: Vec<Span>,
    marks: Vec<Span<Vec<Field>>>,
    /// With no frames after the run's last, the link is the anchor.
    same: (u8, ChainLink),
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Field {
    Deadlines(Deadlines),
    Lacked(Seats),
    Blamed(Seats),
    Unheard(Seats),
    Expired(Seats),
    Ready(Terms),
    Stance(Stance),
    State(Bytes<4>),
    ExtraDelay(u8),
}

fn fields(mark: Mark) -> [Field; 9] {
    let Mark { deadlines, lacked, blamed, unheard, expired, ready, stance, state, extra_delay } =
        mark;
    [
        Field::Deadlines(deadlines),
        Field::Lacked(lacked),
        Field::Blamed(blamed),
        Field::Unheard(unheard),
        Field::Expired(expired),
        Field::Ready(ready),
        Field::Stance(stance),
        Field::State(state),
        Field::ExtraDelay(extra_delay),
    ]
}

fn with(mark: Mark, field: Field) -> Mark {
    match field {
        Field::Deadlines(deadlines) => Mark { deadlines, ..mark },
        Field::Lacked(lacked) => Mark { lacked, ..mark },
        Field::Blamed(blamed) => Mark { blamed, ..mark },
        Field::Unheard(unheard) => Mark { unheard, ..mark },
        Field::Expired(expired) => Mark { expired, ..mark },
        Field::Ready(ready) => Mark { ready, ..mark },
        Field::Stance(stance) => Mark { stance, ..mark },
        Field::State(state) => Mark { state, ..mark },
        Field::ExtraDelay(extra_delay) => Mark { extra_delay, ..mark },
    }
}

pub fn serialize<S: Serializer>(claim: &Claim, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return claim.serialize(to);
    }
    let Signed { seat, body: Run { term, last, ref spans, ref marks, .. }, signature } = claim.run;
    let mut before = Mark::default();
    let changes = |&Span { value, frames }: &Span<Mark>| {
        let pairs = fields(value).into_iter().zip(fields(std::mem::replace(&mut before, value)));
        Span { value: pairs.filter(|(new, old)| new != old).map(|(new, _)| new).collect(), frames }
    };
    let (spans, marks) = (spans.clone(), marks.iter().map(changes).collect());
    (seat, Packed { term, last, spans, marks, same: claim.newest_link() }, signature).serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Claim, D::Error> {
    if from.is_human_readable() {
        return Claim::deserialize(from);
    }
    let (seat, Packed { term, last, spans, marks, same: (frames, link) }, signature) =
        Deserialize::deserialize(from)?;
    if frames > CHAIN {
        return Err(Error::custom("no chain is that long"));
    }
    let mut mark = Mark::default();
    let whole = |Span { value, frames }: Span<Vec<Field>>| {
        mark = value.into_iter().fold(mark, with);
        Span { value: mark, frames }
    };
    let anchor = walk_back(seat, last + i32::from(frames), link, frames);
    let body = Run { term, last, spans, marks: marks.into_iter().map(whole).collect(), anchor };
    Ok(Claim {
        run: Signed { seat, body, signature },
        same: (frames > 0).then_some((frames, link)),
    })
}
