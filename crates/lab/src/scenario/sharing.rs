//! Seats that share one line, as two players in one home do.

use skidline_sync::{Seat, Seats};

use super::{Scenario, SeatSpec};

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

    pub fn has_shared_line(&self) -> bool {
        self.seats.iter().any(|spec| spec.line_of.is_some())
    }

    /// The rate of the upload of the line that `seat` is on.
    pub fn uplink_kbit(&self, seat: Seat) -> f64 {
        self.line(seat).uplink_kbit.unwrap_or(self.network.uplink_kbit)
    }
}
