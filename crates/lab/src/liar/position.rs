//! `frame_ahead`, `frame_behind`, `bloated` and `false_delay`: positions, acknowledgements and times that are off.
//!
//! Stamps have no origin, so the only time that a peer reports is the round trip. Half of that is
//! taken off its inputs' arrival: a long one makes its clock seem ahead, and a short one behind.

use std::time::Duration;

use skidline_sync::wire::{Cell, Halt, Held, Message, Part, Report, STAMP_US, Signed};
use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

use super::{Cheat, Letter, Turn, Versions, show};

/// The longest round trip that a report can state, in stamps.
pub(super) const LONGEST_TRIP: i64 = 32_000;
/// A liar that is this many frames short of a stream owns up to that one, or it would be sent no
/// more and its own inputs would not stay on time.
const STARVING: i32 = 14;

pub(super) struct Misreport {
    frames: i32,
}

impl Misreport {
    pub fn by(frames: i32) -> Misreport {
        Misreport { frames }
    }

    fn distort(&self, report: &mut Report, me: Seat, theirs: Option<&Report>) {
        let (held, own) = (report.held, report.held.of(me));
        let starving = Seats::ALL.filter(|seat| self.frames > 0 && own - held.of(seat) >= STARVING);
        let shift = |seat| if starving.contains(seat) { 0 } else { self.frames };
        report.held = Held::new(&PerSeat::from_fn(|seat| held.of(seat) + shift(seat)));
        if let Some(theirs) = theirs {
            let shift = i64::from(self.frames) * 1_000_000 / i64::from(FRAMES_PER_SECOND);
            let trip = round_trip(report, theirs) + 2 * shift / STAMP_US as i64;
            claim_round_trip(report, theirs, trip.clamp(0, LONGEST_TRIP) as u16);
        }
    }
}

fn round_trip(own: &Report, theirs: &Report) -> i64 {
    i16::from_le_bytes(own.transit).wrapping_add(i16::from_le_bytes(theirs.transit)).into()
}

/// Makes the receiver of `own` work out a round trip of this many stamps.
pub(super) fn claim_round_trip(own: &mut Report, theirs: &Report, stamps: u16) {
    own.transit = stamps.wrapping_sub(u16::from_le_bytes(theirs.transit)).to_le_bytes();
}

impl Cheat for Misreport {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Halt(Signed { body, .. }) = *genuine {
            turn.attempt();
            let forged = turn.forger.sign(Halt { after: body.after + self.frames, ..body });
            show(versions, Seats::ALL, Some(Message::Halt(forged)));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        for part in &mut letter.parts {
            match part {
                Part::Report(report) => {
                    self.distort(report, turn.forger.me, turn.forger.reports[letter.to].as_ref());
                }
                Part::Digest(frame, _) => *frame = *frame + self.frames,
                _ => continue,
            }
            turn.attempt();
        }
    }
}

/// Tells the victims that their datagrams queue, ever longer, so that they take their own uplinks to be full.
pub(super) struct Bloated;

impl Bloated {
    const FIRST_TRIP: Duration = Duration::from_millis(300);
    /// A round trip that stays as it is would soon pass for the line's own.
    const GROWTH: u32 = 20;
    const RISE: u8 = 200;
}

impl Cheat for Bloated {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let theirs = turn.forger.reports[letter.to].filter(|_| turn.victims.contains(letter.to));
        let trip = Self::FIRST_TRIP + turn.on_for.unwrap_or_default() / Self::GROWTH;
        let stamps = (trip.as_micros() as i64 / STAMP_US as i64).min(LONGEST_TRIP);
        for part in &mut letter.parts {
            if let (Part::Report(report), Some(theirs)) = (part, &theirs) {
                claim_round_trip(report, theirs, stamps as u16);
                report.rise = Self::RISE;
                turn.attempt();
            }
        }
    }
}

/// The same with a queue of so many milliseconds that halves and comes back, as if holding back had helped.
pub(super) struct Ebbing(pub u8);

impl Ebbing {
    /// A little longer than a victim takes to see what holding back has done.
    const SPELL_MS: u128 = 1250;
}

impl Cheat for Ebbing {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let spell = turn.on_for.unwrap_or_default().as_millis() / Self::SPELL_MS;
        for part in &mut letter.parts {
            if let (Part::Report(report), true) = (part, turn.victims.contains(letter.to)) {
                report.rise = self.0 >> (spell % 2);
                turn.attempt();
            }
        }
    }
}

/// Passes for a seat on a poor line at no cost in lag, and tries to make the victims take theirs for poor.
pub(super) struct FalseDelay(pub i32);

impl Cheat for FalseDelay {
    fn lead(&self, _turn: &Turn) -> Option<i32> {
        Some(0)
    }

    fn write(&mut self, turn: &mut Turn, _frame: Frame, cell: &mut Cell) {
        cell.mark.extra_delay = self.0.clamp(0, u8::MAX.into()) as u8;
        turn.attempt();
    }

    /// The whole gang shows the same spike, in the second half of each second.
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (me, to) = (turn.forger.me, letter.to);
        for part in letter.parts.iter_mut().filter(|_| turn.victims.contains(to)) {
            if let Part::Report(report) = part {
                let mut held = PerSeat::from_fn(|seat| report.held.of(seat));
                let spike = held[me].0.rem_euclid(FRAMES_PER_SECOND) - FRAMES_PER_SECOND / 2;
                held[to] = held[to] - spike.clamp(0, self.0.max(0));
                report.held = Held::new(&held);
            }
        }
    }
}
