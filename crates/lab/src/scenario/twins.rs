//! What a scenario says of twins, and of the seats that an adversary must leave unharmed.

use std::time::Duration;

use skidline_sync::{Seat, Seats};

use super::{Fault, FaultKind, Onset, Scenario, millis};

impl Scenario {
    /// The longest that a timely link may take. The protocol allows 375 ms from one session to the
    /// next, and each of the two may let a beat pass.
    pub const SLOWEST_LINK: Duration = Duration::from_millis(340);

    /// The seats that run as several processes.
    pub fn twinned(&self) -> Seats {
        self.named_by(|fault| !fault.views.is_empty())
    }

    /// How many processes each of them has, or 1 if there are none.
    pub fn twins(&self) -> usize {
        self.faults.iter().map(|fault| fault.views.len()).fold(1, usize::max)
    }

    /// Honest seats that surely reach one another in time, from the launch to the end.
    pub fn timely(&self) -> Seats {
        let network = &self.network;
        let is_lossy = network.loss + network.corrupt > 0.05
            || network.outage_ms > 2.5 * network.outage_every_s && network.outage_every_s > 0.0;
        let is_narrow = network.uplink_kbit < 1000.0 || network.downlink_kbit > 0.0;
        if is_lossy || is_narrow {
            return Seats::NONE;
        }
        let unhindered = self.everyone() - self.named_by(|fault| fault.kind != FaultKind::Delay);
        let sound = unhindered.filter(|seat| self.has_plain_line(seat));
        // A lost datagram takes a round trip more, for which a slowed link has no time.
        let loses = network.loss + network.corrupt + network.outage_every_s > 0.0;
        let is_timely = |from, to| {
            let extra = self.most_delay(from, to, |_| true);
            let longest = network.delay(from, to) + millis(network.jitter_ms) + extra;
            from == to || longest <= Scenario::SLOWEST_LINK && (extra.is_zero() || !loses)
        };
        sound.filter(|one| sound.iter().all(|other| is_timely(one, other) && is_timely(other, one)))
    }

    /// The most that the `delay` faults for which `counts` holds may add to one link at one time.
    pub(crate) fn most_delay(
        &self,
        from: Seat,
        to: Seat,
        counts: impl Fn(&Fault) -> bool,
    ) -> Duration {
        let delays = || self.faults.iter().filter(|fault| fault.delays(from, to) && counts(fault));
        let as_it_begins = |first: &Fault| {
            let (begins, _) = self.time_of(first);
            let is_on = |other: &&Fault| {
                let (from, until) = self.time_of(other);
                (from..until).contains(&begins)
            };
            delays().filter(is_on).map(Fault::span).sum()
        };
        delays().map(as_it_begins).max().unwrap_or_default()
    }

    /// Whether the two faults can be on together.
    pub(crate) fn may_overlap(&self, one: &Fault, other: &Fault) -> bool {
        let (one, other) = (self.time_of(one), self.time_of(other));
        one.0 < other.1 && other.0 < one.1
    }

    /// From frame 0, the times between which a fault may be on.
    fn time_of(&self, fault: &Fault) -> (Duration, Duration) {
        let until = |from: Duration| fault.lasts().map_or(Duration::MAX, |span| from + span);
        match fault.onset() {
            Onset::Launch | Onset::Start => (Duration::ZERO, until(Duration::ZERO)),
            Onset::Racing(after) => (after, until(after)),
            // A race lasts at least nine tenths of its `seconds`.
            Onset::Finish => (millis(self.seconds * 900.0), Duration::MAX),
        }
    }
}
