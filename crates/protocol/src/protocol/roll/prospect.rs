//! The frames after a halt, as they would be if a strike kept them.

use super::verdict::{Evidence, Fate, fate};
use super::{Roll, Rules};
use crate::{Frame, PerSeat, Seats};

/// A frame that a strike may keep, or come before.
#[derive(Clone, Copy, Debug)]
pub struct Prospect {
    pub frame: Frame,
    /// The frame from which each seat that is active in it has been so.
    pub since: PerSeat<Option<Frame>>,
    /// Those of them whose cells this peer lacks.
    pub lacked: Seats,
    /// Nobody has released it on its holders, since an input is dropped in it or too few are active.
    pub needs_words: bool,
}

impl Prospect {
    pub fn active(&self) -> Seats {
        self.since.present()
    }

    /// The seats that a strike before it may name as short.
    pub fn ends(&self) -> Seats {
        if self.needs_words { Seats::ALL } else { self.active() }
    }
}

/// The frames after `first` if every input counted, up to the first that can't be decided so.
///
/// One with a drop is the last, or a cheater who leads a round could choose its inputs afterwards.
pub fn prospects<E: Evidence>(
    first: Option<Roll>,
    rules: Rules,
    evidence: E,
) -> impl Iterator<Item = Prospect> {
    let mut state = first.map(|roll| (roll, None));
    std::iter::from_fn(move || {
        let (mut roll, last) = state.take()?;
        last.iter().for_each(|cells| roll.step(cells, rules, &mut Vec::new()));
        let frame = roll.frame() + 1;
        let cells = PerSeat::from_fn(|seat| evidence.cell(seat, roll.term(seat)?, frame).copied());
        let has_drop = roll.active().iter().any(|it| fate(&roll, it, &evidence) == Fate::Dropped);
        let next = Prospect {
            frame,
            since: PerSeat::from_fn(|seat| roll.since(seat)),
            lacked: roll.active() - cells.present(),
            // Those who have decided a drop may no longer ask for that stream, so no strike waits for it.
            needs_words: roll.stands_still() || has_drop,
        };
        let is_whole = next.lacked.is_empty() && !next.needs_words;
        state = is_whole.then_some((roll, Some(cells)));
        Some(next)
    })
}
