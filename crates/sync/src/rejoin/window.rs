//! The rejoin window: how long each absent seat has left, by this voter's own clock.

use std::time::Duration;

use crate::{PerSeat, Seat, Seats};

/// Added to the window, for the first word from a returning peer to get here.
const TRANSIT: Duration = Duration::from_millis(800);
/// The time that a peer which keeps knocking has, beyond the window, to load and catch up.
const LOADING: Duration = Duration::from_secs(20);
/// A seat that has knocked this recently is back in touch.
const RECENT: Duration = Duration::from_secs(2);
/// A nuisance's first time out. Each further one is twice as long.
const FIRST_PENALTY: Duration = Duration::from_secs(4);
/// A seat that merely drops out gets a penalty too, once it has done so this often.
const FREE_DROPOUTS: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    /// Since its last input or knock.
    silent: Duration,
    /// Since its suspension.
    out: Duration,
    /// Since its suspension, or since it last said that it had caught up.
    loading: Duration,
    knocked: bool,
    expired: bool,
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
    seats: PerSeat<Window>,
}

impl Windows {
    pub fn new(length: Duration) -> Windows {
        Windows { length, seats: PerSeat::default() }
    }

    /// Lets time pass. Time without a quorum must be left out: nobody could have come back in it.
    pub fn pass(&mut self, elapsed: Duration, suspended: Seats) {
        for seat in Seats::ALL {
            let window = &mut self.seats[seat];
            window.silent += elapsed;
            if suspended.contains(seat) {
                window.out += elapsed;
                window.loading += elapsed;
                window.expired |= window.silent > self.length + TRANSIT
                    || window.loading > self.length + LOADING + window.penalty;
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

    pub fn suspend(&mut self, seat: Seat, nuisance: bool) {
        let window = &mut self.seats[seat];
        (window.out, window.knocked, window.expired) = (Duration::ZERO, false, false);
        window.loading = Duration::ZERO;
        window.dropouts += 1;
        window.penalty = Duration::ZERO;
        if nuisance || window.dropouts > FREE_DROPOUTS {
            let first = if nuisance { FIRST_PENALTY } else { FIRST_PENALTY / 8 };
            window.penalty = first * (1 << window.penalties.min(4));
            window.penalties += 1;
        }
    }

    pub fn silence(&self, seat: Seat) -> Duration {
        self.seats[seat].silent
    }

    pub fn expired(&self, seat: Seat) -> bool {
        self.seats[seat].expired
    }

    /// Opens a closed window again, if the seat is back by now.
    pub fn pardon(&mut self, seat: Seat) {
        let window = &mut self.seats[seat];
        if window.is_knocking() && window.expired {
            (window.expired, window.loading) = (false, Duration::ZERO);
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
