//! `tease`: dropping out, and then seeming ready to come back, to some seats only.
//!
//! A seat offers to return by asking to join, and by delivering its stream while that doesn't count.

use skidline_sync::wire::{Cell, Message, Part};
use skidline_sync::{Frame, Seats};

use super::accuse::Accuse;
use super::position::{LONGEST_TRIP, claim_round_trip};
use super::{Cheat, Letter, Turn, Versions, claims, show};

/// It accuses everyone, and keeps an extra delay of so many frames, as one must to come back on probation.
pub(super) struct Tease(Accuse, u8);

impl Tease {
    pub fn new(extra_delay: i32) -> Tease {
        Tease(Accuse::everyone(), extra_delay.clamp(0, 10) as u8)
    }
}

impl Cheat for Tease {
    fn lead(&self, _: &Turn) -> Option<i32> {
        Some(self.1.into())
    }

    fn write(&mut self, turn: &mut Turn, frame: Frame, cell: &mut Cell) {
        self.0.write(turn, frame, cell);
        cell.mark.extra_delay = self.1;
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::JoinRequest(_)) {
            show(versions, Seats::ALL - turn.victims, None);
        }
        self.0.forge(turn, genuine, versions);
    }

    fn act(&mut self, turn: &mut Turn) {
        self.0.act(turn);
    }

    /// Its reports stay true about what it holds, or it would fall too far behind to offer anything.
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let forger = turn.forger;
        if !forger.is_suspended() || !turn.victims.contains(letter.to) {
            claims::remove(letter, forger.me);
        }
        for part in &mut letter.parts {
            if let (Part::Report(report), Some(theirs)) = (part, &forger.reports[letter.to]) {
                claim_round_trip(report, theirs, LONGEST_TRIP as u16);
                report.legacy.waited = u8::MAX;
                turn.attempt();
            }
        }
    }
}
