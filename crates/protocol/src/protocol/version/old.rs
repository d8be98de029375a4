//! What the frozen readers say, in this library's present words.
//!
//! A field that is new since then gets here what it must be for a race that knew nothing of it.

use skidline_frozen as frozen;

use crate::{Abandoned, Account, BadRanking, Bytes, Change, Frame, InvalidAbandonment};
use crate::{InvalidResult, Outcome, Roster, Seat, Seats, Signature, Standings, Statement, Why};

pub fn roster(roster: &Roster) -> frozen::Roster {
    let seats = || roster.seats().iter();
    frozen::Roster {
        race: roster.race().into(),
        keys: seats().filter_map(|seat| roster.key(seat)).map(Into::into).collect(),
        first_lives: seats().filter_map(|seat| roster.first_life(seat)).map(Into::into).collect(),
    }
}

/// The seat as it was then, if a race could have it.
pub fn seat(seat: Seat) -> Option<frozen::Seat> {
    u8::from(seat).try_into().ok()
}

pub fn verify_result(
    evidence: &frozen::result::Evidence,
    (text, signatures): (&str, &[(Seat, Signature)]),
    trusted: &Roster,
) -> Result<Statement, InvalidResult> {
    let old = |&(by, it): &(Seat, Signature)| seat(by).zip(Some(it.into())).ok_or(by);
    let signatures: Result<Vec<_>, _> = signatures.iter().map(old).collect();
    let signatures = signatures.map_err(InvalidResult::Outsider)?;
    Ok(evidence.verify(text, &signatures, &roster(trusted))?.into())
}

fn list<T: FromIterator<Seat>>(seats: impl IntoIterator<Item = frozen::Seat>) -> T {
    seats.into_iter().map(Seat::from).collect()
}

impl<const N: usize> From<Bytes<N>> for frozen::Bytes<N> {
    fn from(bytes: Bytes<N>) -> Self {
        Self(bytes.0)
    }
}

impl From<frozen::Seat> for Seat {
    fn from(seat: frozen::Seat) -> Seat {
        Seat::new(seat.index()).expect("no version has fewer seats than the last")
    }
}

impl From<frozen::Seats> for Seats {
    fn from(seats: frozen::Seats) -> Seats {
        list(seats.iter())
    }
}

impl From<frozen::Frame> for Frame {
    fn from(frame: frozen::Frame) -> Frame {
        Frame(frame.0)
    }
}

impl From<frozen::log::Change> for Change {
    fn from(change: frozen::log::Change) -> Change {
        use frozen::log::Change::*;
        match change {
            Suspend => Self::Suspend,
            Readmit => Self::Readmit,
            Remove => Self::Remove,
        }
    }
}

impl From<frozen::log::Why> for Why {
    fn from(why: frozen::log::Why) -> Why {
        use frozen::log::Why::*;
        match why {
            NoShow => Self::NoShow,
            Late => Self::Late,
            Returned => Self::Returned,
            TimedOut => Self::TimedOut,
            Divergent => Self::Divergent,
            Left => Self::Left,
        }
    }
}

impl From<frozen::log::Outcome> for Outcome {
    fn from(outcome: frozen::log::Outcome) -> Outcome {
        match outcome {
            frozen::log::Outcome::Finished { frame, hash, ranking } => {
                Self::Finished { frame: frame.into(), hash: Bytes(hash.0), ranking: list(ranking) }
            }
            frozen::log::Outcome::Void { cheater } => Self::Void { cheater: cheater.into() },
        }
    }
}

impl From<frozen::log::Standings> for Standings {
    fn from(it: frozen::log::Standings) -> Standings {
        Standings { frame: it.frame.into(), hash: Bytes(it.hash.0), ranking: list(it.ranking) }
    }
}

impl From<frozen::result::Statement> for Statement {
    fn from(it: frozen::result::Statement) -> Statement {
        Statement {
            race: it.race,
            removed: list(it.removed),
            outcome: it.outcome.into(),
            charged: it.charged,
            lives: it.lives.into_iter().map(|life| Some(Bytes(life?.0))).collect(),
            standings: it.standings.map(Into::into),
            places: it.places,
            teams: it.teams,
            payload: it.payload,
            order: Vec::new(),
        }
    }
}

impl From<frozen::result::Invalid> for InvalidResult {
    fn from(problem: frozen::result::Invalid) -> InvalidResult {
        use frozen::result::Invalid as Old;
        match problem {
            Old::UnprovedRuling(height) => Self::UnprovedRuling(height),
            Old::NoOutcome => Self::NoOutcome,
            Old::OtherStatement => Self::OtherStatement,
            Old::BadRanking => Self::BadRanking,
            Old::MovedSeat => Self::MovedSeat,
            Old::TiedWithNobody(it) => {
                Self::BadDetails(BadRanking::TiedWithNobody(it.index() as u8))
            }
            Old::Teams(seats) => Self::BadDetails(BadRanking::Teams(seats)),
            Old::Payload(bytes) => Self::BadDetails(BadRanking::Payload(bytes)),
            Old::UnprovedCheat(seat) => Self::UnprovedCheat(seat.into()),
            Old::RepeatedSigner(seat) => Self::RepeatedSigner(seat.into()),
            Old::Outsider(seat) => Self::Outsider(seat.into()),
            Old::BadSignature(seat) => Self::BadSignature(seat.into()),
            Old::TooFewSigners { signed, needed } => Self::TooFewSigners { signed, needed },
        }
    }
}

impl From<frozen::abandonment::Abandoned> for Abandoned {
    fn from(it: frozen::abandonment::Abandoned) -> Abandoned {
        Abandoned {
            starters: list(it.starters),
            admitted: list(it.admitted),
            rulings: it.rulings,
            removed: list(it.removed),
            standings: it.standings.map(Into::into),
            certifiers: list(it.certifiers),
            ruled: it.ruled.map(Into::into),
            cheater: it.cheater.map(Into::into),
            racers: list(it.racers),
            account: Account {
                race: it.account.race,
                seat: it.account.seat.into(),
                left: it.account.left,
                frame: it.account.frame.into(),
                in_touch: list(it.account.in_touch),
                silent_ms: it.account.silent_ms,
                dropped_out: it.account.dropped_out,
            },
        }
    }
}

impl From<frozen::abandonment::Invalid> for InvalidAbandonment {
    fn from(problem: frozen::abandonment::Invalid) -> InvalidAbandonment {
        use frozen::abandonment::Invalid as Old;
        match problem {
            Old::BadAccount => Self::BadAccount,
            Old::BadSignature(seat) => Self::BadSignature(seat.into()),
            Old::UnprovedRuling(height) => Self::UnprovedRuling(height),
            Old::UnprovedCheckpoint => Self::UnprovedCheckpoint,
            Old::UnprovedCheat(seat) => Self::UnprovedCheat(seat.into()),
            Old::UnprovedRacer(seat) => Self::UnprovedRacer(seat.into()),
            Old::BadRanking => Self::BadRanking,
            Old::OtherText => Self::OtherText,
        }
    }
}
