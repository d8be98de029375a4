//! The beat: moving the race clock, and what is done sixty times a second.

use super::Session;
use crate::inputs::{FIRST_FRAME, frontier};
use crate::link::Link;
use crate::pacing::FRAME;
use crate::{Frame, Game, Seat, Seats};

/// How far the race clock, and the button with it, runs on through a stall before it marks time.
const LEAD: i32 = 40;
/// The same, past the settled frame, when the stall is not for want of inputs.
const BLIND: i32 = 54;

impl<G: Game> Session<G> {
    pub(super) fn input_delay(&self) -> i32 {
        self.config.input_delay.into()
    }

    /// Moves the race clock, and does what is done once a beat. Says whether a beat has come.
    pub(super) fn beat(&mut self) -> bool {
        let now = self.now.session;
        let (floor, ceiling) = self.clock_bounds();
        let beat = self.clock.beat(now, floor, ceiling);
        self.measure_lateness();
        if !beat {
            return false;
        }
        self.beats = self.beats.wrapping_add(1);
        self.screen.beat(self.clock.time_of(self.clock.frame()), self.clock.frame());
        let seconded =
            if self.lateness.complaints().is_empty() { Seats::NONE } else { self.seconded() };
        self.lateness.beat(self.log.lineup(), self.in_touch().len() >= self.log.quorum(), seconded);
        let (active, flowing) = (self.log.lineup().active(), self.routes.flowing(now));
        // A link is judged only while there is something to send over it.
        let judged = active & flowing & self.links.seats(|link| link.silence(now) < 4 * FRAME);
        self.links
            .iter_mut()
            .filter(|link| judged.contains(link.seat))
            .for_each(|link| link.margin.beat());
        self.steer();
        self.keep_time();
        self.knock();
        true
    }

    fn clock_bounds(&self) -> (Frame, Frame) {
        let (lineup, held, delay) = (self.racing_lineup(), self.streams.held(), self.input_delay());
        if !self.log.started() {
            return (FIRST_FRAME - (delay + 1), FIRST_FRAME - (delay + 1));
        }
        // Every one of these seats has signed this far, and some of them are honest.
        let begun = |&seat: &Seat| lineup.counts(seat, held[seat]);
        let slowest =
            lineup.active().without(self.me).iter().filter(begun).map(|seat| held[seat]).min();
        let floor = slowest.map_or(self.clock.frame(), |frame| frame - (delay + 2));
        let lead =
            frontier(&held, Seats::ALL, lineup) + (LEAD + i32::from(self.config.max_rollback));
        // A seat that keeps a promise is waiting for the ruling, and not late. All clocks wait for
        // it at the same frame, unless it has been asking for rulings in vain, or none is called for.
        let promise = |seat| self.hearing.court.promise_of(seat);
        let excused = lineup.active().filter(|seat| {
            held[seat] + 1 == promise(seat)
                && self.petitions.is_free(seat, self.now.session)
                && self.calls_for_a_promise()
        });
        // A suspended peer signs nothing anyway, and its offer to return must be able to lapse.
        let signing = lineup.streaming().contains(self.me);
        let own = if signing { self.signing_limit() } else { Frame::NEVER };
        let promised = excused.iter().map(promise).fold(own, Frame::min);
        // Inputs can keep coming while a seal or slow physics holds the screen. Signing on without
        // bound would pass a divergent seat's third checkpoint before its second is judged.
        let steering = signing && !self.timeline.is_over();
        let unsettled = if steering { self.timeline.furthest() + BLIND } else { Frame::NEVER };
        (floor, lead.min(unsettled).min(promised - 1 + i32::from(self.config.max_rollback)))
    }

    pub(super) fn measure_lateness(&mut self) {
        let lineup = self.log.lineup();
        let suspended = !lineup.streaming().contains(self.me);
        let idle = self.timeline.is_over() || (self.recovery.is_rejoining() && suspended);
        let needed = self.clock.frame() - i32::from(self.config.max_rollback);
        let needed = if idle { FIRST_FRAME - 1 } else { needed };
        self.lateness.measure(needed, &self.streams.held(), lineup);
    }

    fn steer(&mut self) {
        let lineup = self.log.lineup();
        let racing = lineup.active().without(self.me);
        let abstaining = if self.is_active() { (lineup.members() - racing).len() } else { 0 };
        let round_trip = |seat| self.links.get(seat).and_then(Link::round_trip);
        self.clock.steer(self.now.session, racing, abstaining, round_trip);
        // The race can't go on without half of its seats, whoever is right.
        let laggards = self.lateness.laggards() & racing;
        if 2 * laggards.len() >= lineup.active().len().max(1) {
            self.clock.wait_for(self.now.session, laggards, round_trip);
        }
    }
}
