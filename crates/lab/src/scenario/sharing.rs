//! Seats that share one line, as two players in one home do.

use std::time::Duration;

use skidline_sync::{Seat, Seats};

use super::{Scenario, SeatSpec, millis};

impl Scenario {
    /// The table that gives the rates and queues of the line which `seat` is on.
    pub fn line(&self, seat: Seat) -> SeatSpec {
        let own = self.seat(seat);
        own.line_of.map_or(own, |owner| self.seat(owner))
    }

    /// The seats on that line, `seat` among them.
    pub fn sharers(&self, seat: Seat) -> Seats {
        self.everyone().filter(|it| self.line(it).seat == self.line(seat).seat).with(seat)
    }

    /// The time from one seat to another, if their packets never leave the house.
    pub fn lan(&self, from: Seat, to: Seat) -> Option<Duration> {
        self.network.lan_ms.filter(|_| self.sharers(from).contains(to)).map(millis)
    }

    /// The rate of the upload of the line that `seat` is on.
    pub fn uplink_kbit(&self, seat: Seat) -> f64 {
        self.line(seat).uplink_kbit.unwrap_or(self.network.uplink_kbit)
    }
}
