//! A hearing: the [`Court`] of one height, with the signatures and timers that it leaves out.

use std::time::Duration;

use super::agreement::{Ballot, Round};
use super::court::{Court, Patience, Say};
use super::log::{Entry, Log, Vote};
use super::seals::{Answer, Stance};
use super::{Height, Ruling};
use crate::signing::{Certificate, Signed};
use crate::{PerSeat, Seat, Seats, Signature, Time};

/// What a silent seat is given beyond two round trips before a ruling leaves it out.
const WAIT_OUT: Duration = Duration::from_millis(400);
/// How long seals that can't be completed are held to.
const EXHAUSTED: Duration = Duration::from_secs(3);
/// What a round is given beyond its crossings. Each later round gets this much more.
const ROUND_SLACK: Duration = Duration::from_millis(120);
const LONGEST_ROUND: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Hearing {
    pub height: Height,
    pub court: Court<Signature>,
    /// Kept to prove a contradiction.
    pub stances: Vec<Signed<Stance>>,
    /// The round of the last polka that was passed on.
    pub polka_posted: Option<Round>,
    /// Who is to blame if it ends in a release: whoever spoke first, or asked for anything else.
    pub instigators: Seats,
    petitioned_at: Option<Time>,
    sealed_at: Option<Time>,
    round_began: Option<(Round, Time)>,
    /// When this peer will take up a petition that it has no cause of its own for.
    obliging_at: Option<Time>,
}

impl Hearing {
    pub fn new(me: Seat, log: &Log) -> Hearing {
        let (height, lineup) = (log.height(), log.lineup());
        Hearing {
            height,
            court: Court::new(me, height, lineup.members(), lineup.active(), log.quorum()),
            stances: Vec::new(),
            polka_posted: None,
            instigators: Seats::NONE,
            petitioned_at: None,
            sealed_at: None,
            round_began: None,
            obliging_at: None,
        }
    }

    pub fn record(&mut self, seat: Seat, say: Say, signature: Signature) {
        let asks = match &say {
            Say::Answer(answer) => matches!(answer, Answer::Seal(_)),
            Say::Ballot(_, ballot) => {
                ballot.value().is_some_and(|ruling| *ruling != Ruling::Release)
            }
        };
        if asks || self.instigators.is_empty() {
            self.instigators.insert(seat);
        }
        self.court.record(seat, say, signature);
    }

    /// Starts whichever timers the court's state calls for.
    pub fn watch(&mut self, now: Time, petitions: &Petitions) {
        let petitioners = self.court.petitioners();
        if petitioners.is_empty() {
            return;
        }
        self.petitioned_at.get_or_insert(now);
        if self.court.own_seal().is_some() {
            self.sealed_at.get_or_insert(now);
        }
        self.obliging_at = petitioners.iter().map(|seat| petitions.seats[seat].free_at).min();
    }

    pub fn obliging(&self, now: Time) -> bool {
        self.obliging_at.is_some_and(|at| now >= at)
    }

    /// Counted from this peer's own seal if it has one, so that a liar's old one can't use it up.
    pub fn patience(&self, now: Time, round_trip: Duration) -> Patience {
        let Some(since) = self.sealed_at.or(self.petitioned_at) else { return Patience::Waiting };
        let enough = match self.court.seals.sealers().is_empty() {
            true => round_trip / 2 + ROUND_SLACK,
            false => 2 * round_trip + WAIT_OUT,
        };
        match now - since {
            waited if waited >= enough + EXHAUSTED => Patience::Exhausted,
            waited if waited >= enough => Patience::WaitedOut,
            _ => Patience::Waiting,
        }
    }

    /// Whether the round, timed from the first call in it, has had its chance.
    pub fn round_expired(&mut self, now: Time, round_trip: Duration, in_touch: Seats) -> bool {
        let round = self.court.agreement.round();
        let began = self.round_began.filter(|began| began.0 == round).map_or(now, |began| began.1);
        self.round_began = Some((round, began));
        let leaderless = self.court.agreement.leader().is_some_and(|seat| !in_touch.contains(seat));
        let slack = ROUND_SLACK.saturating_mul(round.saturating_add(1)).min(LONGEST_ROUND);
        let allowed = if leaderless { slack / 2 } else { 2 * round_trip + slack };
        now - began >= allowed || self.court.agreement.is_split(in_touch)
    }

    pub fn polka(&self) -> Option<Certificate<Vote>> {
        let (round, polka) = self.court.agreement.polka()?;
        let body = Vote { height: self.height, round, ballot: Ballot::Prevote(polka.body.clone()) };
        Some(Certificate { body, signatures: polka.signatures.clone() })
    }

    pub fn decision(&self) -> Option<Entry> {
        let (round, Certificate { body, signatures }) = self.court.agreement.decision()?;
        let body = Vote { height: self.height, round, ballot: Ballot::Precommit(body) };
        Some(Certificate { body, signatures })
    }
}

/// Limits how often one seat can make everyone hold a ruling that changes nothing.
#[derive(Debug, Default)]
pub struct Petitions {
    seats: PerSeat<Petitioner>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Petitioner {
    in_vain: u32,
    free_at: Time,
}

impl Petitions {
    const FREE: u32 = 3;
    const FIRST_WAIT: Duration = Duration::from_millis(250);
    const FORGOTTEN: Duration = Duration::from_secs(10);

    pub fn is_free(&self, seat: Seat, now: Time) -> bool {
        now >= self.seats[seat].free_at
    }

    /// Notes that these seats' petitions ended in a release.
    pub fn were_in_vain(&mut self, seats: Seats, now: Time) {
        for seat in seats {
            let petitioner = &mut self.seats[seat];
            if now - petitioner.free_at > Self::FORGOTTEN {
                petitioner.in_vain = 0;
            }
            petitioner.in_vain += 1;
            let over = petitioner.in_vain.checked_sub(Self::FREE);
            let wait = over.map_or(Duration::ZERO, |over| Self::FIRST_WAIT * (1 << over.min(5)));
            petitioner.free_at = now + wait;
        }
    }
}
