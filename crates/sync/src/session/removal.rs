//! Removal: who has left, timed out or diverged, and from which frame they are out.

use std::time::Duration;

use super::Session;
use crate::rulings::Ruling;
use crate::{Frame, Game, Seat, Seats, Why};

/// How long a peer stands still for the removal of a divergent seat that the others don't bring about.
const HOLD_OUT: Duration = Duration::from_secs(15);

impl<G: Game> Session<G> {
    pub(super) fn removal(&self, seat: Seat) -> Option<Ruling> {
        let why = [Why::Left, Why::Divergent, Why::TimedOut]
            .into_iter()
            .find(|&why| self.has_grounds(seat, why))?;
        let lineup = self.log.lineup();
        let frame = if lineup.suspended().contains(seat) {
            lineup.absent_from(seat)
        } else if why == Why::Left && self.timeline.is_over() && self.conviction(seat).is_none() {
            // It raced to the end, and there is no frame left to remove it from.
            return None;
        } else if let Some(farewell) = self.farewells[seat].filter(|it| self.can_promise(it.frame))
        {
            farewell.frame
        } else if self.farewells[seat].is_some_and(|it| self.streams.0[seat].held() < it.frame)
            && self.conviction(seat).is_none()
        {
            // It signs nothing past its farewell, so a later frame would only put off its suspension.
            // A convicted seat can't be waited for: the race stops at its third checkpoint.
            return None;
        } else {
            // Too late for the frame that everyone would name, a round one is the next best guess.
            // Nobody accepts one in the countdown, and those who had promised it would never get out.
            let soon = self.frame_after_ruling().max(Frame::START);
            let third_checkpoint = self.conviction(seat).filter(|&frame| self.can_promise(frame));
            third_checkpoint.unwrap_or(soon + (30 - soon.0.rem_euclid(30)))
        };
        Some(Ruling::Remove { seat, frame, why })
    }

    /// Voters can disagree on whether a seat came back in time, with neither side a quorum. Those who
    /// say it didn't give way, once they have tried for a few rounds.
    pub(super) fn pardon(&mut self) {
        let (tried, round) = (self.timing_out(), self.hearing.court.agreement.round());
        for seat in self.log.lineup().suspended() {
            self.windows.pardon(seat, if tried.contains(seat) { round } else { 0 });
        }
    }

    /// The seats that this peer has voted at this height to time out.
    pub(super) fn timing_out(&self) -> Seats {
        let timed_out = |ruling: &Ruling| match *ruling {
            Ruling::Remove { seat, why: Why::TimedOut, .. } => Some(seat),
            _ => None,
        };
        self.hearing.court.supported().filter_map(timed_out).collect()
    }

    pub(super) fn has_grounds(&self, seat: Seat, why: Why) -> bool {
        match why {
            Why::Left => self.farewells[seat].is_some(),
            Why::TimedOut => {
                self.log.lineup().suspended().contains(seat) && self.windows.expired(seat)
            }
            Why::Divergent => self.conviction(seat).is_some(),
            Why::NoShow | Why::Late | Why::Returned => false,
        }
    }

    pub(super) fn conviction(&self, seat: Seat) -> Option<Frame> {
        let held = self.held_so_far(seat);
        self.checkpoints.convicts(seat, self.log.lineup(), held, self.timeline.settled())
    }

    /// The frame by which `seat` must be removed, while this peer can still hold out for that.
    pub(super) fn removal_due(&self, seat: Seat) -> Frame {
        let due =
            self.conviction(seat).filter(|&frame| self.can_promise(frame) && self.holds_out());
        due.unwrap_or(Frame::NEVER)
    }

    pub(super) fn holds_out(&self) -> bool {
        self.finale.fruitless() < HOLD_OUT
    }

    /// The first frame that this peer won't sign yet: one it has promised, or the third checkpoint
    /// of a divergent seat. Rulings come one at a time, so that seat's turn may be a while off.
    pub(super) fn signing_limit(&self) -> Frame {
        let racing = self.log.lineup().active().without(self.me);
        racing
            .iter()
            .map(|seat| self.removal_due(seat))
            .fold(self.hearing.court.promise(), Frame::min)
    }
}
