//! The rejoin window: how long each absent seat has left, by this voter's own clock.

use std::time::Duration;

use crate::{PerSeat, Seat, Seats};

/// Added to the window, for the first word from a returning peer to get here.
const TRANSIT: Duration = Duration::from_millis(800);
/// The time that a peer which keeps knocking has, beyond the window, to load and catch up.
const LOADING: Duration = Duration::from_secs(20);
/// And this much more for each byte of a snapshot: 32 kB/s is what is left when liars beg too.
const PER_BYTE: Duration = Duration::from_micros(30);
/// A seat that has knocked this recently is back in touch.
const RECENT: Duration = Duration::from_secs(2);
/// A nuisance's first time out. Each further one is twice as long.
const FIRST_PENALTY: Duration = Duration::from_secs(4);
/// A seat that merely drops out gets a penalty too, once it has done so this often.
const FREE_DROPOUTS: u32 = 4;
/// The rounds after which a voter gives up on timing out a seat that is back.
const PARDON_AFTER: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    /// Since its last input or knock.
    silent: Duration,
    /// Since its suspension.
    out: Duration,
    /// Since its suspension, or since it last said that it had caught up.
    loading: Duration,
    knocked: bool,
    /// It has knocked since this peer settled the last frame.
    at_finish: bool,
    expired: bool,
    /// The rounds, at earlier heights, in which this peer tried in vain to time it out.
    tried: u32,
    penalty: Duration,
    dropouts: u32,
    penalties: u32,
}

impl Window {
    fn is_knocking(&self) -> bool {
        self.knocked && self.silent < RECENT
    }
}

#[derive(Debug)]
pub struct Windows {
    length: Duration,
    /// The size of the snapshot that a returning peer would fetch.
    pub snapshot_bytes: u32,
    seats: PerSeat<Window>,
}

impl Windows {
    pub fn new(length: Duration) -> Windows {
        Windows { length, snapshot_bytes: 0, seats: PerSeat::default() }
    }

    /// Lets time pass. Time without a quorum must be left out: nobody could have come back in it.
    ///
    /// Nobody can catch up with a race that is standing still, so loading is timed only while it is `moving`.
    pub fn pass(&mut self, elapsed: Duration, suspended: Seats, moving: bool) {
        let to_load = self.length + LOADING + PER_BYTE * self.snapshot_bytes;
        for seat in Seats::ALL {
            let window = &mut self.seats[seat];
            window.silent += elapsed;
            if suspended.contains(seat) {
                window.out += elapsed;
                window.loading += elapsed * u32::from(moving);
                window.expired |= window.silent > self.length + TRANSIT
                    || window.loading > to_load + window.penalty;
            }
        }
    }

    pub fn heard_input(&mut self, seat: Seat) {
        self.seats[seat].silent = Duration::ZERO;
    }

    pub fn heard_racing(&mut self, seat: Seat, ago: Duration) {
        self.seats[seat].silent = self.seats[seat].silent.min(ago);
    }

    pub fn heard_knock(&mut self, seat: Seat) {
        self.seats[seat].silent = Duration::ZERO;
        self.seats[seat].knocked = true;
    }

    /// The seat has caught up. However long its readmission then takes is not its own doing.
    pub fn heard_offer(&mut self, seat: Seat) {
        self.seats[seat].loading = Duration::ZERO;
    }

    /// The seat has knocked after the last frame, when being in touch is all that is asked of it.
    pub fn heard_at_finish(&mut self, seat: Seat) {
        self.seats[seat].at_finish = true;
    }

    pub fn suspend(&mut self, seat: Seat, nuisance: bool) {
        let window = &mut self.seats[seat];
        (window.out, window.knocked, window.expired) = (Duration::ZERO, false, false);
        (window.loading, window.at_finish, window.tried) = (Duration::ZERO, false, 0);
        window.dropouts += 1;
        window.penalty = Duration::ZERO;
        if nuisance || window.dropouts > FREE_DROPOUTS {
            let first = if nuisance { FIRST_PENALTY } else { FIRST_PENALTY / 8 };
            window.penalty = first * (1 << window.penalties.min(4));
            window.penalties += 1;
        }
    }

    #[cfg(test)]
    pub fn silence(&self, seat: Seat) -> Duration {
        self.seats[seat].silent
    }

    /// Whether the result need wait for the seat no longer. One knock is enough: seats that had to
    /// be heard together could take turns, and put the result off for ever.
    pub fn saw_the_finish(&self, seat: Seat) -> bool {
        self.seats[seat].at_finish && !self.expired(seat)
    }

    pub fn expired(&self, seat: Seat) -> bool {
        self.seats[seat].expired
    }

    /// Notes that a vote to time the seat out came to a release, after this many rounds.
    pub fn tried_in_vain(&mut self, seat: Seat, rounds: u32) {
        self.seats[seat].tried = self.seats[seat].tried.saturating_add(rounds);
    }

    /// Opens a closed window again, if the seat is back by now and timing it out has had its
    /// chance, with `rounds` at this height. Any leader can end a height, so earlier ones count too.
    pub fn pardon(&mut self, seat: Seat, rounds: u32) {
        let window = &mut self.seats[seat];
        let back = window.is_knocking() || window.at_finish && window.silent < self.length;
        if back && window.expired && window.tried.saturating_add(rounds) >= PARDON_AFTER {
            (window.expired, window.loading, window.tried) = (false, Duration::ZERO, 0);
        }
    }

    /// Voters can disagree on a seat's penalty, so this holds back only their own motions.
    pub fn has_served_penalty(&self, seat: Seat) -> bool {
        self.seats[seat].out >= self.seats[seat].penalty
    }

    pub fn is_back_in_touch(&self, seat: Seat) -> bool {
        self.seats[seat].is_knocking() && !self.expired(seat)
    }
}
