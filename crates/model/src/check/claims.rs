//! What the models check: things that must always hold, and things that must come about in some run
//! so that the first kind is not empty.

use itertools::Itertools;
use skidline_sync::Frame;
use skidline_sync::wire::{Cuts, Ruling};
use stateright::{Model, Property};

use super::Case;
use super::code::{Ballot, Say};
use super::history::History;

/// A model that claims can be held against.
pub trait Subject: Model {
    fn case(&self) -> &Case;
    fn history(state: &Self::State) -> &History;
    fn deadlocks(&self, state: &Self::State) -> bool;
}

macro_rules! claims {
    ($($(#[$doc:meta])* $kind:ident $name:ident = $test:expr;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Claim {
            /// Once timers expire and messages flow, a quorum that wants a ruling gets one.
            NoDeadlock,
            $($(#[$doc])* $name,)*
        }

        impl Claim {
            pub(super) fn name(self) -> &'static str {
                match self {
                    Claim::NoDeadlock => "NoDeadlock",
                    $(Claim::$name => stringify!($name),)*
                }
            }

            pub(super) fn property<M: Subject>(self) -> Property<M> {
                match self {
                    Claim::NoDeadlock => {
                        Property::always(self.name(), |model: &M, state| !model.deadlocks(state))
                    }
                    $(Claim::$name => Property::$kind(self.name(), |model: &M, state| {
                        let test: fn(&Case, &History) -> bool = $test;
                        test(model.case(), M::history(state))
                    }),)*
                }
            }
        }
    };
}

claims! {
    /// No two peers can decide different rulings.
    always OneRuling = |_, history| history.decided.len() <= 1;
    /// Nothing but a start is decided before the start.
    always StartsFirst = |_, history| {
        history.decided.iter().all(|ruling| matches!(ruling, Ruling::Start { .. }))
    };
    /// A peer whose seal was counted can't have settled past the cut.
    always SealsAreCovered = |_, history| !history.miscounted;
    /// No quorum can sign a checkpoint that uses an input beyond a cut.
    always NoCheckpointPastCut = |case, history| {
        let mut frames = suspensions(history).flat_map(|cuts| cuts.0).flatten();
        frames.all(|cut| history.could_certify(case, cut + 1).len() < case.quorum)
    };
    /// Promises keep any quorum from settling the frame that a ruling names without knowing of it.
    always NoQuorumUnaware = |case, history| {
        named_frames(history).all(|frame| history.could_certify(case, frame).len() < case.quorum)
    };
    /// Once a peer has taken the shortcut, the ruling is that very suspension, or a void.
    always ForegoneHolds = |_, history| {
        history.decided.iter().all(|ruling| history.undone_by(ruling).is_empty())
    };
    /// However long voters wait, those whose shortcut is undone are too few to certify anything.
    always NoQuorumUndone = |case, history| {
        let undone = |ruling| history.undone_by(ruling) | case.liars;
        history.decided.iter().all(|ruling| undone(ruling).len() < case.quorum)
    };

    sometimes Decides = |_, history| !history.decided.is_empty();
    sometimes Suspends = |_, history| suspensions(history).next().is_some();
    sometimes Releases = |_, history| history.decided.contains(&Ruling::Release);
    sometimes Readmits = |_, history| {
        history.decided.iter().any(|ruling| matches!(ruling, Ruling::Readmit { .. }))
    };
    sometimes ForegoneComesTrue = |_, history| {
        suspensions(history).any(|cuts| history.peers.0.iter().any(|peer| peer.foresaw == *cuts))
    };
    /// A peer locks on one ruling, and later on another.
    sometimes ChangesLock = |case, history| {
        let lock = |say: &Say| match say {
            Say::Ballot(_, Ballot::Precommit(ruling)) => Some(ruling.clone()),
            _ => None,
        };
        case.members.iter().any(|seat| !history.said_by(seat).filter_map(lock).all_equal())
    };
    /// Two lives of one seat prevote differently in round 0.
    sometimes VotesTwice = |case, history| {
        let opening = |say: &&Say| matches!(say, Say::Ballot(0, Ballot::Prevote(_)));
        case.restarts.iter().any(|seat| !history.said_by(seat).filter(opening).all_equal())
    };
}

fn suspensions(history: &History) -> impl Iterator<Item = &Cuts> {
    history.decided.iter().filter_map(|ruling| match ruling {
        Ruling::Suspend { cuts } => Some(cuts),
        _ => None,
    })
}

fn named_frames(history: &History) -> impl Iterator<Item = Frame> {
    history.decided.iter().filter_map(|ruling| match *ruling {
        Ruling::Readmit { frame, .. } | Ruling::Remove { frame, .. } => Some(frame),
        _ => None,
    })
}
