//! The rulings, and what they add up to. The order of variants and fields is signed.

use serde::{Deserialize, Serialize};

use crate::base::Added;
use crate::run::{Term, Terms};
use crate::signing::{Certificate, Context, Kind, Signed, encode, quorum};
use crate::{Bytes, Frame, Hash, Life, PerSeat, Roster, Seat, Seats, Version};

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
    Start {
        lives: PerSeat<Option<Life>>,
        setup: Hash,
    },
    Admit(Signed<JoinRequest>),
    Strike {
        after: Frame,
        out: Seats,
    },
    Resume {
        frame: Frame,
        terms: Terms,
    },
    Record {
        frame: Frame,
        decisions: Vec<Decision>,
        /// Each seat that it removes after the line, with the seats that crossed no later.
        #[serde(default, skip_serializing_if = "Added::is_absent")]
        finishers: Added<Vec<(Seat, Seats)>>,
    },
    End(Outcome, Tally),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct JoinRequest {
    life: Life,
    term: Term,
    setup: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub seat: Seat,
    pub change: Change,
    pub frame: Frame,
    pub why: Why,
}

impl Decision {
    /// One that takes effect in the countdown does so from frame 0.
    pub(crate) fn new(seat: Seat, change: Change, frame: Frame, why: Why) -> Decision {
        Decision { seat, change, frame: frame.max(Frame(0)), why }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Suspend,
    Readmit,
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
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
pub(crate) struct Tally {
    pub charged: PerSeat<u32>,
    pub standings: Option<Standings>,
    pub details: Details,
    /// The last checkpoint of a finished race.
    #[serde(default, skip_serializing_if = "Added::is_absent")]
    pub last: Added<Option<Box<Checkpoint>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub(crate) frame: Frame,
    pub(crate) state: Hash,
    pub(crate) inputs: Bytes<16>,
    outline: Outline,
    pub(crate) standings: [Option<Seat>; 8],
    charged: PerSeat<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Outline {
    bytes: u32,
    state_bytes: u32,
    top: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standings {
    pub frame: Frame,
    pub hash: Hash,
    pub ranking: Vec<Seat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// Each of these has drawn with the one just before it in the ranking.
    pub tied: Seats,
    pub teams: Vec<u8>,
    pub payload: Vec<u8>,
}

impl Details {
    /// The place of each seat, in seat order and from 1. Those who drew share one, as in 1, 1, 3.
    pub(crate) fn places(&self, ranking: &[Seat]) -> Vec<u8> {
        let place = |seat| {
            let at = ranking.iter().position(|&it| it == seat)?;
            ranking[..=at].iter().rposition(|&it| !self.tied.contains(it)).map(|it| (it + 1) as u8)
        };
        Seats::ALL.iter().filter_map(place).collect()
    }
}

/// What the log does to the roll after a frame.
#[derive(Clone, Copy)]
pub(crate) enum Amendment {
    Strike(Seats),
    Resume(Terms),
}

/// What a log that has been checked adds up to.
pub struct Log<'a> {
    pub(crate) context: Context<'a>,
    /// A running hash of the rulings, and the members, at each height up to and including the present one.
    heights: Vec<(Hash, Seats)>,
    pub(crate) setup: Hash,
    pub(crate) starters: Seats,
    /// The life of each of a seat's terms, and the running hash as that was opened.
    pub(crate) terms: PerSeat<Vec<(Life, Hash)>>,
    /// Each with the frame that it follows, and the height that it leaves.
    pub(crate) amendments: Vec<(Frame, Amendment, u32)>,
    /// Each removed seat and the frame it is gone from, earliest first.
    pub(crate) removals: Vec<(Frame, Seat)>,
    /// For each that was removed after the line, the seats that had crossed it no later. Version 3 recorded none.
    pub finishers: PerSeat<Option<Seats>>,
    /// In the order of the log, those of the start first.
    pub(crate) decisions: Vec<Decision>,
    /// The terms that new processes asked for and were given.
    pub admissions: Vec<(Seat, Term)>,
    /// The seats that were removed before they ever came, whatever the log says of them later.
    pub no_shows: Seats,
    pub(crate) end: Option<(&'a Outcome, &'a Tally)>,
}

impl<'a> Log<'a> {
    /// Checks each entry against the members that the ones before it leave. Fails with the index of a bad one.
    pub fn follow(
        version: Version,
        entries: &'a [Entry],
        roster: &'a Roster,
    ) -> Result<Log<'a>, usize> {
        let mut log = Log {
            context: Context { version, roster, race: roster.hash() },
            heights: vec![(Hash::default(), roster.seats())],
            setup: Hash::default(),
            starters: Seats::NONE,
            terms: PerSeat::default(),
            amendments: Vec::new(),
            removals: Vec::new(),
            finishers: PerSeat::default(),
            decisions: Vec::new(),
            admissions: Vec::new(),
            no_shows: Seats::NONE,
            end: None,
        };
        for (height, entry) in entries.iter().enumerate() {
            log.apply(log.next(entry).ok_or(height)?);
        }
        log.removals.sort_by_key(|&(frame, _)| frame);
        Ok(log)
    }

    /// The frames from one checkpoint to the next, as the start's hash of the settings shows them.
    pub fn interval(&self) -> Option<u16> {
        let [_, _, low, high, ..] = self.setup.0;
        (self.height() > 0).then(|| u16::from_le_bytes([low, high]).clamp(120, 600))
    }

    /// The ranking and the details, if it ends in a finish.
    pub fn finish(&self) -> Option<(&'a [Seat], &'a Details)> {
        let (Outcome::Finished { ranking, .. }, tally) = self.end? else { return None };
        Some((ranking, &tally.details))
    }

    /// The seats that were removed after the line, and had crossed it before `seat`.
    pub fn beaten_by(&self, seat: Seat) -> Seats {
        let is_ahead = |by| self.finishers[by].is_some_and(|it| !it.contains(seat));
        Seats::ALL.without(seat).filter(is_ahead)
    }

    /// The members at `height`, or the present ones if it doesn't reach that far.
    pub fn members_at(&self, height: u32) -> Seats {
        self.heights[height.min(self.height()) as usize].1
    }

    pub(crate) fn version(&self) -> Version {
        self.context.version
    }

    pub(crate) fn height(&self) -> u32 {
        self.heights.len() as u32 - 1
    }

    pub(crate) fn members(&self) -> Seats {
        self.members_at(self.height())
    }

    /// The hash of the start ruling, or zero.
    pub(crate) fn start(&self) -> Hash {
        self.heights.get(1).map_or(Hash::default(), |it| it.0)
    }

    pub(crate) fn removed(&self) -> Vec<Seat> {
        self.removals.iter().map(|&(_, seat)| seat).collect()
    }

    /// The removed seats that have lost their place, in the order in which they end a ranking of version 4.
    pub(crate) fn last_places(&self) -> Vec<Seat> {
        self.removed().into_iter().rev().filter(|&seat| self.finishers[seat].is_none()).collect()
    }

    /// Whether a finish leaves each removed seat where the quorum that removed it did. Version 3 did not ask.
    pub(crate) fn keeps_recorded_places(&self) -> bool {
        let finish = self.finish().filter(|_| self.version() > Version::V3);
        let Some((ranking, details)) = finish else { return true };
        let (last, places) = (self.last_places(), details.places(ranking));
        let place = |seat: Seat| places.get(seat.index());
        ranking.ends_with(&last)
            && last.iter().all(|&seat| !details.tied.contains(seat))
            && ranking.iter().all(|&it| self.beaten_by(it).iter().all(|by| place(by) < place(it)))
    }

    /// The ruling of `entry`, if it is proved to be the next.
    fn next(&self, entry: &'a Entry) -> Option<&'a Ruling> {
        let Certificate { body, signatures } = entry;
        let Ballot::Precommit(ruling) = &body.ballot else { return None };
        let (rulings, members) = *self.heights.last()?;
        let (signers, is_start) = (entry.signers(), self.height() == 0);
        let needed = match is_start && self.context.roster.first_lives.is_empty() {
            true => (members.len() / 2 + 2).min(members.len()).max(1),
            false => quorum(members.len()),
        };
        let is_of_its_version = match ruling {
            Ruling::Record { finishers: Added(it), .. } => {
                it.is_some() == (self.version() > Version::V3)
            }
            Ruling::End(_, tally) => tally.last.0.is_some() == (self.version() > Version::V3),
            _ => true,
        };
        let is_signed =
            |(seat, by): &(Seat, _)| self.context.check((Kind::Vote, rulings), *seat, body, by);
        let is_next = matches!(ruling, Ruling::Start { .. }) == is_start
            && is_of_its_version
            && self.end.is_none()
            && body.height == self.height()
            && signers.len() == signatures.len()
            && signers.len() >= needed
            && (signers - members).is_empty()
            && signatures.iter().all(is_signed);
        is_next.then_some(ruling)
    }

    fn apply(&mut self, ruling: &'a Ruling) {
        let (mut members, height) = (self.members(), self.height() + 1);
        let rulings = Hash::of(&match self.heights[..] {
            [_, .., (before, _)] => encode(&(before, ruling)),
            _ => encode(ruling),
        });
        let gone = self.context.roster.seats() - members;
        self.no_shows = gone.filter(|it| self.no_shows.contains(it) || self.terms[it].is_empty());
        match ruling {
            Ruling::Start { lives, setup } => {
                (self.setup, self.starters) = (*setup, lives.present() & members);
                for seat in self.starters.iter() {
                    self.terms[seat].extend(lives[seat].map(|life| (life, rulings)));
                }
                let no_show = |seat| Decision::new(seat, Change::Suspend, Frame(0), Why::NoShow);
                self.decisions.extend((members - self.starters).iter().map(no_show));
            }
            Ruling::Admit(Signed { seat, body, .. }) => {
                self.admissions.push((*seat, body.term));
                if Term::try_from(self.terms[*seat].len()).is_ok() {
                    self.terms[*seat].push((body.life, rulings));
                }
            }
            &Ruling::Strike { after, out } => {
                self.amendments.push((after, Amendment::Strike(out), height));
            }
            &Ruling::Resume { frame, terms } => {
                self.amendments.push((frame, Amendment::Resume(terms), height));
            }
            Ruling::Record { decisions, finishers, .. } => {
                self.decisions.extend(decisions);
                for &Decision { seat, change, frame, .. } in decisions {
                    if change == Change::Remove && members.contains(seat) {
                        members = members.without(seat);
                        self.removals.push((frame, seat));
                    }
                }
                // Only the quorum that removes a seat has a say in its place.
                let removed = self.members() - members;
                for &(seat, no_later) in finishers.0.iter().flatten() {
                    if removed.contains(seat) {
                        self.finishers[seat] = Some(no_later);
                    }
                }
            }
            Ruling::End(outcome, tally) => self.end = Some((outcome, tally)),
        }
        self.heights.push((rulings, members));
    }
}

/// The first height at which two logs differ, and who signed on both sides if that was in one round.
pub fn fork(one: &[Entry], other: &[Entry]) -> Option<(u32, Seats)> {
    let (a, b) = one.iter().zip(other).find(|(a, b)| a.body.ballot != b.body.ballot)?;
    Some((a.body.height, (a.signers() & b.signers()).filter(|_| a.body.round == b.body.round)))
}
