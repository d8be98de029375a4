//! Seals: the way out when verdicts can't decide, as when two seats fall silent at once.
//!
//! A peer that is stuck for want of a stream *complains*, which binds it to nothing. A quorum of
//! complaints *condemns* the stream, and is proof for anyone that it will be cut. Only then does a
//! peer *seal*: it says how much of the stream it holds, and uses no more until the cut. That comes
//! at the most that any sealer holds, so it undoes nothing that one of them has settled.
//!
//! There are no clocks or signatures here, so that the model check can run it as it is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::protocol::mark::Term;
use crate::protocol::ruling::{Cut, Docket};
use crate::protocol::signing::{Certificate, Signable, SignedKind};
use crate::{Frame, PerSeat, Seat, Seats};

/// "I am stuck for want of this stream."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Complaint {
    pub seat: Seat,
    pub term: Term,
    /// The checkpoint before the frame, so that complaints about different stalls don't add up.
    pub checkpoint: Frame,
    pub docket: Docket,
}

impl Signable for Complaint {
    fn kind() -> SignedKind {
        SignedKind::Complaint
    }
}

/// "I hold this condemned stream this far, and will use no more of it until it is cut."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seal {
    pub seat: Seat,
    pub term: Term,
    pub holds: Frame,
    pub docket: Docket,
}

impl Signable for Seal {
    fn kind() -> SignedKind {
        SignedKind::Seal
    }
}

/// What a voter knows, besides the seals, when it weighs a cut.
pub struct View<F: Fn(Seat, Term) -> Holding> {
    /// The seats whose seals are waited for. It is empty once they have had their time.
    pub awaited: Seats,
    /// The seats whose seals count for nothing.
    pub unheeded: Seats,
    /// How much of a stream this peer holds.
    pub held: F,
    /// The last frame that it has decided. It needs no cell up to there.
    pub passed: Frame,
}

#[derive(Clone, Copy, Debug)]
pub struct Holding {
    /// The newest frame. A cut may be as late as that.
    pub signed: Frame,
    /// The newest that an honest seal can name, and all can fetch. No later seal is backed.
    pub usable: Frame,
}

impl From<Frame> for Holding {
    fn from(all: Frame) -> Holding {
        Holding { signed: all, usable: all }
    }
}

/// `S` stands for a signature that the caller has checked.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Seals<S> {
    me: Seat,
    /// For each accused seat, everyone's latest complaint.
    complaints: PerSeat<PerSeat<Option<(Complaint, S)>>>,
    /// The condemned streams that are not yet cut, with what each seat has sealed.
    condemned: BTreeMap<(Seat, Term), PerSeat<Word>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Word {
    #[default]
    Awaited,
    Holds(Frame),
    /// It has made two seals. If each voter went by another, no cut would suit a quorum.
    Worthless,
}

impl<S: Clone> Seals<S> {
    pub fn new(me: Seat) -> Self {
        let complaints = PerSeat::from_fn(|_| PerSeat::from_fn(|_| None));
        Seals { me, complaints, condemned: BTreeMap::new() }
    }

    pub fn is_news(&self, by: Seat, complaint: &Complaint) -> bool {
        let latest = self.complaints[complaint.seat][by].as_ref();
        !self.is_condemned(complaint.seat, complaint.term)
            && latest.is_none_or(|(latest, _)| latest < complaint)
    }

    /// Takes in a complaint that [is news](Self::is_news). Gives any condemnation that it completes.
    pub fn handle_complaint(
        &mut self,
        (by, complaint, signature): (Seat, Complaint, S),
        members: Seats,
        quorum: usize,
    ) -> Option<Certificate<Complaint, S>> {
        let complaints = &mut self.complaints[complaint.seat];
        complaints[by] = Some((complaint, signature));
        let alike = members.iter().filter_map(|by| {
            let (_, signature) = complaints[by].as_ref().filter(|(its, _)| *its == complaint)?;
            Some((by, signature.clone()))
        });
        let signatures: Vec<_> = alike.collect();
        (signatures.len() >= quorum).then_some(Certificate { body: complaint, signatures })
    }

    pub fn handle_condemnation(&mut self, seat: Seat, term: Term) {
        self.condemned.entry((seat, term)).or_default();
    }

    /// Whether `seal` is the first of `by` on a condemned stream, or the first to differ from that.
    pub fn is_new_seal(&self, by: Seat, seal: &Seal) -> bool {
        let word = self.condemned.get(&(seal.seat, seal.term)).map(|words| words[by]);
        word.is_some_and(|it| it != Word::Worthless && it != Word::Holds(seal.holds))
    }

    /// Takes in a seal, this peer's own included.
    pub fn handle_seal(&mut self, by: Seat, seal: Seal) {
        if let Some(words) = self.condemned.get_mut(&(seal.seat, seal.term)) {
            let word = Word::Holds(seal.holds);
            words[by] =
                if [Word::Awaited, word].contains(&words[by]) { word } else { Word::Worthless };
        }
    }

    pub fn handle_cut(&mut self, cut: &Cut) {
        self.condemned.remove(&(cut.seat, cut.term));
    }

    /// The log has ended. No cut can follow, so a seal would only keep its peer from the last frame.
    pub fn handle_end(&mut self) {
        self.condemned.clear();
    }

    pub fn handle_dismissal(&mut self) {
        *self = Seals::new(self.me);
    }

    /// `by` has a new life, which is not bound by the seals of its last and has to make its own.
    pub fn handle_new_life(&mut self, by: Seat) {
        self.condemned.values_mut().for_each(|words| words[by] = Word::Awaited);
    }

    pub fn is_condemned(&self, seat: Seat, term: Term) -> bool {
        self.condemned.contains_key(&(seat, term))
    }

    /// Everyone's latest complaint of `seat`.
    pub fn complaints_of(&self, seat: Seat) -> impl Iterator<Item = &Complaint> {
        self.complaints[seat].0.iter().flatten().map(|(complaint, _)| complaint)
    }

    pub fn condemned(&self) -> impl Iterator<Item = (Seat, Term)> {
        self.condemned.keys().copied()
    }

    /// The seats that have such a stream. While there are any, a cut is under way.
    pub fn condemned_seats(&self) -> Seats {
        self.condemned().map(|(seat, _)| seat).collect()
    }

    /// How much of a condemned stream `by` has sealed.
    pub fn seal(&self, by: Seat, seat: Seat, term: Term) -> Option<Frame> {
        match self.condemned.get(&(seat, term))?[by] {
            Word::Holds(frame) => Some(frame),
            Word::Awaited | Word::Worthless => None,
        }
    }

    /// The cuts that this peer would propose, once it has the seals for each of `streams`.
    pub fn cuts(
        &self,
        streams: impl Iterator<Item = (Seat, Term)>,
        view: &View<impl Fn(Seat, Term) -> Holding>,
    ) -> Option<Vec<Cut>> {
        let cut = |(seat, term)| Some(Cut { seat, term, last: self.lowest_cut(seat, term, view)? });
        streams.map(cut).collect::<Option<Vec<_>>>().filter(|cuts| !cuts.is_empty())
    }

    /// Whether `cut` undoes nothing that a known sealer may have settled, and can be reached.
    pub fn accepts(&self, cut: &Cut, view: &View<impl Fn(Seat, Term) -> Holding>) -> bool {
        let lowest = self.lowest_cut(cut.seat, cut.term, view);
        let reached = (view.held)(cut.seat, cut.term).signed.max(view.passed);
        lowest.is_some_and(|lowest| (lowest..=reached).contains(&cut.last))
    }

    /// A seal raises the cut only once this peer holds all that it claims, so a liar can't name one
    /// that some can't reach. A cut short of any other is harmless if those frames are decided.
    fn lowest_cut(
        &self,
        seat: Seat,
        term: Term,
        view: &View<impl Fn(Seat, Term) -> Holding>,
    ) -> Option<Frame> {
        let words = self.condemned.get(&(seat, term))?;
        let holds = PerSeat::from_fn(|by| self.seal(by, seat, term));
        let held = (view.held)(seat, term).usable.max(holds[self.me]?);
        let within = |last| Seats::ALL.filter(|by| holds[by].is_some_and(|holds| holds <= last));
        let heeded = (Seats::ALL - view.unheeded).filter(|by| words[by] != Word::Worthless);
        let backed = (within(held) & heeded).iter().filter_map(|by| holds[by]);
        let highest = backed.fold(holds[self.me]?, Frame::max);
        // The seals of the condemned are not waited for.
        let awaited = (view.awaited & heeded) - self.condemned_seats();
        (awaited - within(held.max(view.passed))).is_empty().then_some(highest)
    }
}

#[cfg(test)]
mod tests;
