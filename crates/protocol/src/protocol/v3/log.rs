//! The rulings of version 3, and what they add up to. The order of variants and fields is signed.

use serde::{Deserialize, Serialize};

use super::run::{Term, Terms};
use super::{Certificate, Context, Kind, Signed, encode, quorum, race};
use crate::{Frame, Hash, Life, PerSeat, Roster, Seat, Seats};

/// A quorum's precommits for a ruling.
pub type Entry = Certificate<Vote>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    height: u32,
    round: u32,
    ballot: Ballot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ballot {
    Prevote(Ruling),
    Precommit(Ruling),
    GiveUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ruling {
    Start { lives: PerSeat<Option<Life>>, setup: Hash },
    Admit(Signed<JoinRequest>),
    Strike { after: Frame, out: Seats },
    Resume { frame: Frame, terms: Terms },
    Record { frame: Frame, decisions: Vec<Decision> },
    End(Outcome, Tally),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct JoinRequest {
    life: Life,
    term: Term,
    setup: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Decision {
    seat: Seat,
    change: Change,
    frame: Frame,
    why: Why,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Suspend,
    Readmit,
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Why {
    NoShow,
    Late,
    Returned,
    TimedOut,
    Divergent,
    Left,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Finished { frame: Frame, hash: Hash, ranking: Vec<Seat> },
    Void { cheater: Seat },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub charged: PerSeat<u32>,
    pub standings: Option<Standings>,
    pub details: Details,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standings {
    pub frame: Frame,
    pub hash: Hash,
    pub ranking: Vec<Seat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    tied: Seats,
    teams: Vec<u8>,
    payload: Vec<u8>,
}

/// What the log does to the roll after a frame.
#[derive(Clone, Copy)]
pub enum Amendment {
    Strike(Seats),
    Resume(Terms),
}

/// What a log that has been checked adds up to.
pub struct Log<'a> {
    pub(super) context: Context<'a>,
    /// The members at each height, up to and including the present one.
    pub(super) members: Vec<Seats>,
    pub setup: Hash,
    pub starters: Seats,
    /// The life of each of a seat's terms.
    pub(super) lives: PerSeat<Vec<Life>>,
    /// Each with the frame that it follows, and the height that it leaves.
    pub amendments: Vec<(Frame, Amendment, u32)>,
    /// Each removed seat and the frame it is gone from, earliest first.
    pub removals: Vec<(Frame, Seat)>,
    /// In the order of the log.
    pub changes: Vec<(Frame, Seat, crate::Change, crate::Why)>,
    pub(super) end: Option<(&'a Outcome, &'a Tally)>,
}

impl<'a> Log<'a> {
    /// Checks each entry against the members that the ones before it leave. Fails with the index of a bad one.
    pub fn follow(entries: &'a [Entry], roster: &'a Roster) -> Result<Log<'a>, usize> {
        let (start, rulings, setup, starters, lives) = Default::default();
        let (amendments, removals, changes, end) = Default::default();
        let context = Context { roster, race: race(roster), start, rulings };
        let members = vec![roster.seats()];
        let mut log =
            Log { context, members, setup, starters, lives, amendments, removals, changes, end };
        for (height, entry) in entries.iter().enumerate() {
            log.apply(log.next(entry).ok_or(height)?);
        }
        log.removals.sort_by_key(|&(frame, _)| frame);
        Ok(log)
    }

    pub fn height(&self) -> u32 {
        self.members.len() as u32 - 1
    }

    pub fn members(&self) -> Seats {
        self.members[self.members.len() - 1]
    }

    /// The hash of the start ruling.
    pub fn start(&self) -> Hash {
        self.context.start
    }

    pub fn removed(&self) -> Vec<Seat> {
        self.removals.iter().map(|&(_, seat)| seat).collect()
    }

    /// The ruling of `entry`, if it is proved to be the next.
    fn next(&self, entry: &'a Entry) -> Option<&'a Ruling> {
        let Certificate { body, signatures } = entry;
        let Ballot::Precommit(ruling) = &body.ballot else { return None };
        let (members, signers, is_start) = (self.members(), entry.signers(), self.height() == 0);
        let is_named = |seat| self.context.roster.first_life(seat).is_some();
        let needed = match is_start && !members.iter().all(is_named) {
            true => (members.len() / 2 + 2).min(members.len()),
            false => quorum(members.len()),
        };
        let is_next = matches!(ruling, Ruling::Start { .. }) == is_start
            && self.end.is_none()
            && body.height == self.height()
            && signers.len() == signatures.len()
            && signers.len() >= needed
            && (signers - members).is_empty()
            && signatures.iter().all(|(seat, by)| self.context.check(Kind::Vote, *seat, body, by));
        is_next.then_some(ruling)
    }

    fn apply(&mut self, ruling: &'a Ruling) {
        let (mut members, height) = (self.members(), self.height() + 1);
        self.context.rulings = Hash::of(&match height {
            1 => encode(ruling),
            _ => encode(&(self.context.rulings, ruling)),
        });
        match ruling {
            Ruling::Start { lives, setup } => {
                (self.context.start, self.setup) = (self.context.rulings, *setup);
                self.starters = lives.present() & members;
                self.starters.iter().for_each(|seat| self.lives[seat].extend(lives[seat]));
                let no_show = |seat| (Frame(0), seat, crate::Change::Suspend, crate::Why::NoShow);
                self.changes.extend((members - self.starters).iter().map(no_show));
            }
            Ruling::Admit(Signed { seat, body, .. }) => {
                if Term::try_from(self.lives[*seat].len()).is_ok() {
                    self.lives[*seat].push(body.life);
                }
            }
            &Ruling::Strike { after, out } => {
                self.amendments.push((after, Amendment::Strike(out), height));
            }
            &Ruling::Resume { frame, terms } => {
                self.amendments.push((frame, Amendment::Resume(terms), height));
            }
            Ruling::Record { decisions, .. } => {
                for &Decision { seat, change, frame, why } in decisions {
                    self.changes.push((frame, seat, change.into(), why.into()));
                    if change == Change::Remove && members.contains(seat) {
                        members.remove(seat);
                        self.removals.push((frame, seat));
                    }
                }
            }
            Ruling::End(outcome, tally) => self.end = Some((outcome, tally)),
        }
        self.members.push(members);
    }
}

/// Where two logs part, if that is within one round: the height, and who signed on both sides.
pub fn fork(one: &[Entry], other: &[Entry]) -> Option<(u32, Seats)> {
    let (a, b) = one.iter().zip(other).find(|(a, b)| a.body.ballot != b.body.ballot)?;
    (a.body.round == b.body.round).then(|| (a.body.height, a.signers() & b.signers()))
}

// The same in the library's present words.

impl From<Change> for crate::Change {
    fn from(change: Change) -> Self {
        match change {
            Change::Suspend => Self::Suspend,
            Change::Readmit => Self::Readmit,
            Change::Remove => Self::Remove,
        }
    }
}

impl From<Why> for crate::Why {
    fn from(why: Why) -> Self {
        match why {
            Why::NoShow => Self::NoShow,
            Why::Late => Self::Late,
            Why::Returned => Self::Returned,
            Why::TimedOut => Self::TimedOut,
            Why::Divergent => Self::Divergent,
            Why::Left => Self::Left,
        }
    }
}

impl From<Outcome> for crate::Outcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Finished { frame, hash, ranking } => Self::Finished { frame, hash, ranking },
            Outcome::Void { cheater } => Self::Void { cheater },
        }
    }
}

impl From<Standings> for crate::Standings {
    fn from(Standings { frame, hash, ranking }: Standings) -> Self {
        Self { frame, hash, ranking }
    }
}

impl From<Details> for crate::Details {
    fn from(Details { tied, teams, payload }: Details) -> Self {
        Self { tied, teams, payload }
    }
}
