//! Which seats are late, which are lost, and which keep everyone stalling.
//!
//! Lateness is counted in frames of the race clock. That clock stops a fixed lead past the slowest
//! stream, so a seat that is only waiting on someone else never looks late.

use std::ops::RangeInclusive;

use super::lineup::Lineup;
use crate::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

/// Refreshes missed for a seat before it is lost. This is most of the freeze when someone drops.
const LOST: i32 = 14;
/// A peer says that a seat is late this far in, so that the word has crossed by the time it is lost.
const COMPLAIN: i32 = 6;
/// Seats that are this close to being lost go into the same seal.
const NEARLY_LOST: i32 = LOST - 4;

/// Beats that a peer waits for a quorum's complaints before it seals without: they aren't relayed.
const UNSECONDED: i32 = FRAMES_PER_SECOND;

/// After a partition heals, everyone on its far side is overdue until their backlog has come.
const RECONNECTING: i32 = FRAMES_PER_SECOND * 2 / 3;

/// A stall this long, on one seat's account, is an offence.
const OFFENCE: i32 = 3;
/// A seat that is usually more than `FAR` overdue is on a long link. Screens make up for that with
/// their cushion, so the frames that it usually costs, within this range, are no offence.
///
/// Whatever is complained of must offend. Otherwise a seat could be seconded for good and a
/// nuisance to one peer only, who would keep sealing alone.
const MERELY_FAR: RangeInclusive<i32> = 2..=COMPLAIN - OFFENCE;
const FAR: f32 = 0.6;
/// A seat that stays late offends again this often.
const REOFFEND: i32 = FRAMES_PER_SECOND / 2;
/// One offence is forgiven in this many beats.
const FORGIVEN: i32 = 5 * FRAMES_PER_SECOND;
const NUISANCE: i32 = 3 * FORGIVEN;

#[derive(Clone, Copy, Debug, Default)]
struct Watch {
    /// Refreshes that its missing input has cost; zero or less if it is in time.
    overdue: i32,
    /// It has yet to sign frame 0. Nobody sees a stall in the countdown.
    counting_down: bool,
    beats_offending: i32,
    /// How overdue it is in most beats.
    usual: f32,
    beats_lagging: i32,
    beats_lost: i32,
    beats_seconded: i32,
    /// Offences, in beats still needed to forgive them.
    record: i32,
}

#[derive(Debug, Default)]
pub struct Lateness {
    seats: PerSeat<Watch>,
    /// Beats left in which nobody is lost, because a quorum has only just come back in touch.
    beats_wary: i32,
    /// So many seats have a record that the network is to blame, and suspending some wouldn't help.
    all_offend: bool,
}

impl Lateness {
    /// Brings the lateness up to date. `needed` is the frame whose inputs the screen needs now.
    pub fn measure(&mut self, needed: Frame, held: &PerSeat<Frame>, lineup: &Lineup) {
        for seat in Seats::ALL {
            let next = held[seat] + 1;
            let owed = lineup.latest(seat).filter(|term| !term.cut);
            let owed = owed.is_some_and(|term| (term.from..term.until).contains(&next));
            self.seats[seat].overdue = if owed { needed - held[seat] } else { 0 };
            self.seats[seat].counting_down = next < Frame(0);
        }
    }

    /// Keeps each seat's record. Called once a beat.
    pub fn beat(&mut self, lineup: &Lineup, has_quorum: bool, seconded: Seats) {
        self.beats_wary = if has_quorum { (self.beats_wary - 1).max(0) } else { RECONNECTING };
        // When many are late at once, the fault is more likely on this peer's own line.
        let blameable = self.overdue_by(OFFENCE).len() + lineup.quorum() <= lineup.members().len();
        for seat in lineup.streaming() {
            let watch = &mut self.seats[seat];
            let count = |beats: i32, on: bool| if on { beats.saturating_add(1) } else { 0 };
            watch.beats_lagging = count(watch.beats_lagging, watch.overdue >= COMPLAIN);
            watch.beats_lost = count(watch.beats_lost, watch.overdue >= LOST);
            watch.beats_seconded = count(watch.beats_seconded, seconded.contains(seat));
            watch.usual += (watch.overdue.clamp(0, *MERELY_FAR.end()) as f32 - watch.usual) / 16.0;
            let far = (watch.usual.ceil() as i32).max(*MERELY_FAR.start());
            let offence = OFFENCE + if watch.usual > FAR { far } else { 0 };
            watch.beats_offending = count(watch.beats_offending, watch.overdue >= offence);
            // One dropout is one offence, however long its ruling takes.
            let anew = watch.beats_offending == 1
                || watch.beats_offending % REOFFEND == 1 && watch.overdue < LOST;
            let offends = blameable && !watch.counting_down && anew;
            let change = if offends { FORGIVEN } else { -1 };
            watch.record = (watch.record + change).clamp(0, NUISANCE + FORGIVEN);
        }
        let offenders = lineup.active().filter(|seat| self.seats[seat].record > FORGIVEN);
        self.all_offend = 2 * offenders.len() >= lineup.members().len();
    }

    /// Notes a release. Those it frees had stopped signing, and look late until their next inputs
    /// have crossed. Sealing alone on them at once would only stop the next of them.
    pub fn released(&mut self) {
        self.seats.0.iter_mut().for_each(|watch| watch.beats_lost = 0);
    }

    /// Notes a suspension, and says whether it was for being a nuisance.
    ///
    /// A nuisance comes back on probation: one more offence is enough.
    pub fn suspended(&mut self, seat: Seat) -> bool {
        let nuisance = self.nuisances().contains(seat);
        let record = self.seats[seat].record.min(NUISANCE);
        self.seats[seat] = Watch { record, usual: self.seats[seat].usual, ..Watch::default() };
        nuisance
    }

    pub fn overdue_by(&self, frames: i32) -> Seats {
        Seats::ALL.filter(|seat| self.seats[seat].overdue >= frames)
    }

    /// The seats that have been late without a break for some time.
    pub fn laggards(&self) -> Seats {
        Seats::ALL.filter(|seat| self.seats[seat].beats_lagging > REOFFEND)
    }

    /// What this peer tells the others. It binds nobody, but saves sealing alone.
    pub fn complaints(&self) -> Seats {
        self.overdue_by(COMPLAIN) | self.nuisances()
    }

    /// The seats that this peer would not call punctual.
    pub fn doubted(&self) -> Seats {
        self.overdue_by(2) | self.nuisances()
    }

    /// The seats to seal on, if it is time and there is a quorum to hear it. `seconded` are those that a quorum complains of.
    /// At most `spare` of them are mere nuisances.
    pub fn lost(&self, seconded: Seats, spare: usize) -> Seats {
        // Complaints that outlast any one stall come from peers who find it a nuisance too.
        let lasting = |seat: Seat| self.seats[seat].beats_seconded > LOST - COMPLAIN + 2;
        let spare = spare.saturating_sub((self.overdue_by(NEARLY_LOST) - self.nuisances()).len());
        let nuisances: Seats =
            (self.nuisances().filter(lasting) & seconded).iter().take(spare).collect();
        let ripe = self.overdue_by(LOST) & seconded | nuisances;
        let stale = Seats::ALL.filter(|seat| self.seats[seat].beats_lost > UNSECONDED);
        let lost = ripe | (stale & self.overdue_by(LOST));
        if lost.is_empty() || self.beats_wary > 0 {
            Seats::NONE
        } else {
            lost | self.overdue_by(NEARLY_LOST)
        }
    }

    fn nuisances(&self) -> Seats {
        Seats::ALL.filter(|seat| self.seats[seat].record > NUISANCE && !self.all_offend)
    }
}
