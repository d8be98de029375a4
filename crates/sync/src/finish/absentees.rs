//! The seats that nobody drove in the last frame. Each keeps its place only by countersigning that frame.
//!
//! Absence can't be signed, and a node is heard though its game has hung, or on a liar's word. So this goes by the
//! seat's own signature, as the start does. Every quorum has an honest voter, so no place is kept without one. A timely
//! seat's reaches every honest voter, who then refuses its removal. The timers say only when to stop waiting.

use crate::protocol::roll::{Roll, Rules};
use crate::protocol::ruling::{Decision, Ruling};
use crate::{Change, FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats, Why};

/// Beats beyond a window in which a seat that is back just in time gets the certificate, and its answer comes.
const ANSWER: i32 = FRAMES_PER_SECOND;
/// Seats that went together fall due within so many beats, in another order at each voter.
const TOGETHER: i32 = FRAMES_PER_SECOND / 2;

/// All that a voter goes by. Beats count only while it is in touch with a quorum.
#[derive(Clone, Copy, Debug)]
pub struct Absentees<'a> {
    /// As the last frame left it. No later frame has a say.
    pub last: &'a Roll,
    /// They say how long a window is.
    pub rules: Rules,
    /// When each kart crossed the line.
    pub crossed: &'a PerSeat<Option<Frame>>,
    /// Those that the log has not removed.
    pub members: Seats,
    /// Those whose signature on the last frame it holds.
    pub countersigners: Seats,
    /// Those that may have given up in a long standstill. No vote puts them last.
    pub excused: Seats,
    /// The time since it has held the last frame's certificate, before which nobody can countersign.
    pub wait: Wait,
    /// The beats since it last heard each seat.
    pub missed_for: PerSeat<i32>,
}

/// A voter's count of the beats since it has held the last frame's certificate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wait {
    beats: i32,
    /// Those in which each seat was out of reach.
    away: PerSeat<i32>,
    /// The same, but for an absence that it is not back from.
    lost: PerSeat<i32>,
}

impl Wait {
    /// How many there have been.
    pub fn beats(&self) -> i32 {
        self.beats
    }

    /// Takes a beat in which the certificate could not get to the `unreached`, or their answer not come.
    pub fn handle_beat(&mut self, unreached: Seats) {
        self.beats += 1;
        for seat in Seats::ALL {
            match unreached.contains(seat) {
                true => self.away[seat] += 1,
                false => self.lost[seat] = self.away[seat],
            }
        }
    }
}

/// The seats that must countersign the `last` frame. One that crossed the line while driven has signed for that by its inputs.
pub fn awaited(last: &Roll, crossed: &PerSeat<Option<Frame>>) -> Seats {
    let has_crossed =
        |seat| crossed[seat].zip(last.undriven_since(seat)).is_some_and(|(at, since)| at < since);
    Seats::ALL.filter(|seat| last.forfeits_from(seat).is_some() && !has_crossed(seat))
}

impl Absentees<'_> {
    /// The members that have yet to countersign. There is no finish while there are any.
    pub fn unsigned(&self) -> Seats {
        (awaited(self.last, self.crossed) & self.members) - self.countersigners
    }

    /// Those of them that have had a window: since they could sign, or since they were last heard.
    pub fn overdue(&self) -> Seats {
        self.due_within(0) - self.excused
    }

    /// Whether one of them still has time.
    pub fn is_waiting(&self) -> bool {
        self.due_within(0) != self.unsigned()
    }

    /// The removal of the overdue, unless another is about to be. That would split the round.
    pub fn proposal(&self) -> Option<Ruling> {
        let overdue = self.overdue();
        self.removal(overdue).filter(|_| self.due_within(TOGETHER) - self.excused == overdue)
    }

    /// Whether `ruling` removes some of the overdue, and does nothing else.
    pub fn accepts(&self, ruling: &Ruling) -> bool {
        let Ruling::Record { decisions, .. } = ruling else { return false };
        let named: Seats = decisions.iter().map(|it| it.seat).collect();
        self.removal(named & self.overdue()).as_ref() == Some(ruling)
    }

    fn due_within(&self, beats: i32) -> Seats {
        // Its game has had no chance while it was cut off. But a liar could be so for most of the time.
        let lost = |seat: Seat| self.wait.lost[seat].min(self.rules.window);
        let waited = |seat: Seat| self.missed_for[seat].max(self.wait.beats - lost(seat) - ANSWER);
        self.unsigned()
            .filter(|seat| self.rules.outlasts_window(waited(seat).saturating_add(beats)))
    }

    fn removal(&self, seats: Seats) -> Option<Ruling> {
        let remove = |seat| {
            Some(Decision::new(seat, Change::Remove, self.last.forfeits_from(seat)?, Why::TimedOut))
        };
        (!seats.is_empty()).then(|| Ruling::Record {
            frame: self.last.frame() + 1,
            decisions: seats.iter().filter_map(remove).collect(),
            finishers: Vec::new(),
        })
    }
}
