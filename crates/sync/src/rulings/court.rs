//! The court: everything that one peer says on the way to one ruling, and what that binds it to.
//!
//! It has no clocks or signatures, so that the model check can run it as it is.

use std::collections::BTreeSet;

use super::agreement::{Agreement, Ballot, Opinion, Round};
use super::seals::{Answer, Seal, Seals};
use super::{Cuts, Height, Ruling};
use crate::{Frame, Outcome, PerSeat, Seat, Seats};

/// How long this peer has waited for missing seals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Patience {
    #[default]
    Waiting,
    /// Long enough to leave out a seat that hasn't answered.
    WaitedOut,
    /// Long enough to give up on a suspension that too few are left to complete.
    Exhausted,
}

/// What this peer sees for itself, right now.
#[derive(Clone, Copy, Debug, Default)]
pub struct View {
    /// The last frame held of each stream.
    pub held: PerSeat<Frame>,
    /// The seats it is ready to seal on.
    pub lost: Seats,
    /// The seats it can't vouch for: it refuses no seal that names them.
    pub doubted: Seats,
    /// It is willing to spend a ruling on somebody else's seal or vote.
    pub obliging: bool,
    pub patience: Patience,
    pub round_expired: bool,
}

/// Something to sign, send to everyone, and record here.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Say {
    Answer(Answer),
    Ballot(Round, Ballot<Ruling>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Court<S> {
    me: Seat,
    members: Seats,
    active: Seats,
    quorum: usize,
    pub agreement: Agreement<Ruling, S>,
    pub seals: Seals,
    /// For each seat, the earliest future frame that it has voted for.
    promises: PerSeat<Frame>,
    /// Every ruling that this peer has voted for.
    supported: BTreeSet<Ruling>,
}

impl<S: Clone> Court<S> {
    pub fn new(me: Seat, height: Height, members: Seats, active: Seats, quorum: usize) -> Self {
        let agreement = Agreement::new(me, members, quorum, height);
        let seals = Seals::new(quorum);
        Court {
            me,
            members,
            active,
            quorum,
            agreement,
            seals,
            promises: PerSeat([Frame::NEVER; _]),
            supported: BTreeSet::new(),
        }
    }

    /// The first frame that this peer may neither sign nor settle until the ruling is decided.
    pub fn promise(&self) -> Frame {
        self.promise_of(self.me)
    }

    /// The same for any seat, as far as its votes have come.
    pub fn promise_of(&self, seat: Seat) -> Frame {
        self.promises[seat]
    }

    /// Every ruling that this peer has voted for.
    pub fn supported(&self) -> impl Iterator<Item = &Ruling> {
        self.supported.iter()
    }

    /// This peer's seal. It settles no input beyond what that holds.
    pub fn own_seal(&self) -> Option<&Seal> {
        self.seals.seal(self.me)
    }

    /// Everyone who has asked for a ruling, by a seal or a ballot.
    pub fn petitioners(&self) -> Seats {
        self.seals.sealers() | self.agreement.participants()
    }

    /// Takes in what `seat` said, this peer included.
    pub fn record(&mut self, seat: Seat, say: Say, signature: S) {
        match say {
            Say::Answer(answer) if self.members.contains(seat) => self.seals.record(seat, answer),
            Say::Answer(_) => {}
            Say::Ballot(round, ballot) => {
                if let Some(frame) = ballot.value().and_then(|ruling| self.future_frame(ruling)) {
                    self.promises[seat] = self.promises[seat].min(frame);
                }
                if seat == self.me {
                    self.supported.extend(ballot.value().cloned());
                }
                self.agreement.record(seat, round, ballot, signature);
            }
        }
    }

    /// The next thing to say. `docket` is this peer's opinion on all that seals don't decide.
    pub fn next(&self, view: &View, docket: &impl Opinion<Ruling>) -> Option<Say> {
        self.answer(view).map(Say::Answer).or_else(|| {
            let ballot =
                self.agreement.next(&Judge { court: self, view, docket }, view.round_expired);
            Some(Say::Ballot(self.agreement.round(), ballot?))
        })
    }

    /// Whether this peer has a reason to see the present round through.
    pub fn is_sitting(&self, view: &View, docket: &impl Opinion<Ruling>) -> bool {
        self.agreement.participants().contains(self.me)
            || self.agreement.polka().is_some()
            || Judge { court: self, view, docket }.wish().is_some()
    }

    fn future_frame(&self, ruling: &Ruling) -> Option<Frame> {
        match *ruling {
            Ruling::Readmit { frame, .. } => Some(frame),
            Ruling::Remove { seat, frame, .. } if self.active.contains(seat) => Some(frame),
            _ => None,
        }
    }

    /// What this peer owes the seals, if anything.
    pub fn answer(&self, view: &View) -> Option<Answer> {
        if self.own_seal().is_some() {
            return None;
        }
        // A peer shown a quorum of seals must seal too.
        let condemned = self.seals.condemned(self.members);
        let lost = if condemned.is_empty() { view.lost } else { condemned };
        let seal = (!lost.is_empty()).then_some(Seal { lost, holds: view.held });
        if self.seals.first_answer(self.me).is_some() {
            return seal.map(Answer::LateSeal);
        }
        let accused = self.seals.accused();
        if self.agreement.has_prevoted() {
            return (seal.is_some() || !accused.is_empty()).then_some(Answer::Refusal);
        }
        let unfounded = (accused & view.doubted).is_empty() || view.patience > Patience::Waiting;
        let refuse = !accused.is_empty() && unfounded && view.obliging;
        seal.map(Answer::Seal).or(refuse.then_some(Answer::Refusal))
    }

    /// The suspension that must come of the seals, so that this peer need not wait for the votes.
    ///
    /// Every seat that stays has sealed alike, so each honest one is bound to this suspension, and
    /// no quorum can be made without one of them. The ruling can still be a void. It can be anything
    /// else only if a liar signs contradictory stances, or if voters that never saw all the seals
    /// reach [`Patience::Exhausted`]. In that last case fewer than a quorum took the shortcut.
    pub fn foregone(&self, view: &View) -> Option<Cuts> {
        let lost = self.lost_alike().filter(|_| view.patience < Patience::Exhausted)?;
        let (rest, cuts) = (self.active - lost, self.unanimous_cuts(lost, view)?);
        // Whichever quorum of these seals a voter goes by, an honest one is at the highest frame.
        let unavoidable = |seat| {
            let at_cut = |by| self.seals.seal(by).map(|seal| seal.holds[seat]) == cuts[seat];
            rest.filter(at_cut).len() >= rest.len() - self.quorum + 2
        };
        let steadfast = self.supported.iter().all(|ruling| *ruling == Ruling::Suspend { cuts });
        (steadfast && lost.iter().all(unavoidable)).then_some(cuts)
    }

    /// The seats that this peer lost, while all other active seats may have sealed just the same.
    fn lost_alike(&self) -> Option<Seats> {
        let Some(&Answer::Seal(Seal { lost, .. })) = self.seals.first_answer(self.me) else {
            return None;
        };
        let rest = self.active - lost;
        let unanimous = rest.contains(self.me) && self.seals.dissenters(rest, lost).is_empty();
        (unanimous && rest.len() >= self.quorum).then_some(lost)
    }

    /// Where `lost` is cut, once every seat that stays has answered and this peer holds all they claim.
    fn unanimous_cuts(&self, lost: Seats, view: &View) -> Option<Cuts> {
        let rest = self.active - lost;
        let answered = rest.filter(|seat| self.seals.first_answer(seat).is_some());
        let (cuts, backed) = self.seals.cuts(answered, lost, &view.held)?;
        (backed == rest).then_some(cuts)
    }

    /// The seats whose suspension is all that this peer will vote for, as someone may have resumed
    /// on it. With every seal in hand it never gives up: all of them might have, and be undone at once.
    fn bound_to(&self, view: &View) -> Option<Seats> {
        let complete = |lost| self.unanimous_cuts(lost, view).is_some();
        self.lost_alike().filter(|&lost| view.patience < Patience::Exhausted || complete(lost))
    }

    /// The suspension that the seals call for, once every seat that stays has sealed or been waited out.
    fn suspension(&self, view: &View) -> Option<Cuts> {
        let pool = self.bound_to(view).map_or(self.members, |lost| self.active - lost);
        let lost = self.seals.condemned(pool);
        // A suspended seat's own seal counts only where the others' are too few.
        let cuts = |pool| self.seals.cuts(pool, lost, &view.held);
        let (cuts, sealers) = cuts((pool & self.active) - lost).or_else(|| cuts(pool))?;
        let complete = (self.active - lost - sealers).is_empty();
        (complete || view.patience > Patience::Waiting).then_some(cuts)
    }
}

/// Puts the seals ahead of the rest of the docket.
struct Judge<'a, S, D> {
    court: &'a Court<S>,
    view: &'a View,
    docket: &'a D,
}

impl<S: Clone, D: Opinion<Ruling>> Judge<'_, S, D> {
    /// Whether the seals have come to nothing: someone refused, and the seats they lost are back.
    fn seals_failed(&self) -> bool {
        let (court, view) = (self.court, self.view);
        let accused = court.seals.accused();
        let refused = !(court.seals.refusers() & (court.active - accused)).is_empty();
        let recovered = refused && (accused & view.doubted).is_empty();
        let hopeless = court.seals.condemned(court.members).is_empty();
        let waited = if hopeless { Patience::WaitedOut } else { Patience::Exhausted };
        court.bound_to(view).is_none() && (recovered || view.patience >= waited)
    }

    fn suspension(&self) -> Option<Ruling> {
        self.court.suspension(self.view).map(|cuts| Ruling::Suspend { cuts })
    }
}

impl<S: Clone, D: Opinion<Ruling>> Opinion<Ruling> for Judge<'_, S, D> {
    fn wish(&self) -> Option<Ruling> {
        let (court, view) = (self.court, self.view);
        let motion = self.docket.wish();
        if matches!(motion, Some(Ruling::End(Outcome::Void { .. }))) {
            return motion;
        }
        let answered = court.seals.first_answer(court.me).is_some();
        if answered {
            let suspension = self.suspension();
            let doubted = !(court.seals.accused() & view.doubted).is_empty();
            if suspension.is_some() && (doubted || !self.seals_failed()) {
                return suspension;
            }
            return self.seals_failed().then(|| motion.unwrap_or(Ruling::Release));
        }
        // Someone's vote may have left it bound by a promise, which only a ruling can lift.
        let voting = !court.agreement.participants().is_empty();
        let stranded = voting && view.obliging && view.patience > Patience::Waiting;
        // Before the start there is nothing to release, and the docket says so.
        motion.or(Some(Ruling::Release).filter(|release| stranded && self.docket.accepts(release)))
    }

    fn accepts(&self, ruling: &Ruling) -> bool {
        match ruling {
            Ruling::End(Outcome::Void { .. }) => self.docket.accepts(ruling),
            Ruling::Suspend { .. } => self.suspension().as_ref() == Some(ruling),
            _ if self.court.bound_to(self.view).is_some() => false,
            _ => self.docket.accepts(ruling),
        }
    }
}
