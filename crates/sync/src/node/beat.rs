//! The beat: moving the race clock, and what is done sixty times a second.

use super::Node;
use crate::Frame;
use crate::feed::Cue;
use crate::network::link::Link;
use crate::pacer::FRAME;
use crate::protocol::FIRST_FRAME;
use crate::protocol::packet::Report;

/// How far the race clock, and the button with it, runs on through a stall before it marks time.
pub(super) const LEAD: i32 = 60;

impl Node {
    pub(super) fn input_delay(&self) -> i32 {
        self.config.input_delay.into()
    }

    /// The frames from signing an input to the last moment at which it stalls nobody.
    pub(super) fn budget(&self) -> i32 {
        self.input_delay() + i32::from(self.config.max_rollback)
    }

    /// Moves the race clock, and does what is done once a beat. Says whether a beat has come.
    pub(super) fn beat(&mut self) -> bool {
        let (now, before) = (self.now.session, self.clock.frame());
        let soon = now + self.follower.slack();
        if soon < self.clock.next_beat() {
            return false;
        }
        let (floor, ceiling) = self.clock_bounds();
        self.clock.beat(soon, floor, ceiling);
        self.beats = self.beats.wrapping_add(1);
        let at = self.stopwatch.to_caller(self.clock.time_of(self.clock.frame()));
        self.follower.cue(Cue::Beat(self.clock.frame(), at));
        if self.log.started() {
            let view = self.view(self.history.roll());
            self.witness.handle_beat(&view, self.clock.frame() > before);
        }
        let has_quorum = self.in_touch().len() >= self.log.quorum();
        self.standstill.handle_beat(self.history.frame(), has_quorum);
        self.downlink.handle_time(now);
        // A link is judged only while there is something to send over it.
        let sending = self.racing() & self.routes.flowing(now);
        let judged = sending & self.links.seats(|link| link.silence(now) < 4 * FRAME);
        self.links
            .iter_mut()
            .filter(|link| judged.contains(link.seat))
            .for_each(|link| link.margin.beat());
        self.steer();
        self.finale.keep_time(now, has_quorum);
        // A game that has hung can't race, and must not keep its seat.
        if self.log.started() && self.follower.silence(now) > self.config.rejoin_window {
            self.leave();
        }
        self.caught_up = self.caught_up || self.has_caught_up();
        true
    }

    fn clock_bounds(&self) -> (Frame, Frame) {
        let delay = self.input_delay();
        if !self.log.started() {
            return (FIRST_FRAME - (delay + 1), FIRST_FRAME - (delay + 1));
        }
        // Half of the members have signed this far, and one of those is honest.
        let signed = self.streams.signed();
        let mut others: Vec<_> =
            self.racing().without(self.me).iter().map(|it| signed[it]).collect();
        others.sort_unstable();
        let half = others.iter().rev().nth(self.log.lineup().members().len().saturating_sub(1) / 2);
        let floor = half.map_or(self.history.frame(), |&half| half.max(self.history.frame()));
        let floor = floor - (delay + 2);
        // If all machines are too slow for the physics, the whole race slows down.
        let playable = if self.is_active() { self.signing_limit() - delay } else { Frame::NEVER };
        let known = self.history.frame().max(self.streams.needed_from());
        (floor, (known + LEAD).min(playable).max(floor))
    }

    fn steer(&mut self) {
        // A queue in one direction makes every other clock look late by half of it.
        if self.downlink.is_full() {
            return;
        }
        let (members, racing) = (self.log.lineup().members(), self.racing().without(self.me));
        let abstaining = if self.is_active() { (members - racing).len() } else { 0 };
        let laggards = self.witness.laggards() & racing;
        let round_trip = |seat| self.links.get(seat).and_then(Link::round_trip);
        self.clock.steer(self.now.session, racing, abstaining, round_trip);
        // The race can't go on without half of its seats, whoever is right.
        if 2 * laggards.len() > racing.len() {
            self.clock.wait_for(self.now.session, laggards, round_trip);
        }
    }

    /// Whether a new process has a state, and holds what a quorum of the others held when it came.
    /// Its seals then cover all that a quorum may have settled with its last life among them.
    fn has_caught_up(&self) -> bool {
        let (racing, held) = (self.racing(), self.streams.held());
        let covers = |its: &Report| {
            // What a seat has signed far ahead of the rest, nobody has settled.
            let mut frames: Vec<_> = racing.iter().map(|seat| its.held.of(seat)).collect();
            frames.sort_unstable();
            let used = frames.get(frames.len() / 2).map_or(Frame::NEVER, |&it| it + LEAD);
            let same = racing.filter(|seat| its.term(seat) == self.streams.followed_term(seat));
            same.iter().all(|seat| held[seat] >= its.held.of(seat).min(used))
        };
        let others = self.log.lineup().members().without(self.me);
        let covered = others & self.links.seats(|link| link.first_report().is_some_and(covers));
        let knows = covered.len() >= self.log.quorum().min(others.len());
        self.log.started()
            && !self.recovery.is_rejoining()
            && (knows || self.standstill.is_hopeless())
    }

    /// Whether this peer's history is no further behind the racing peers than their own can be.
    pub(super) fn is_level(&self) -> bool {
        let near = |reported| reported - self.history.frame() <= LEAD + 2 * self.budget();
        self.reported_frame().is_none_or(near) || self.standstill.is_hopeless()
    }

    /// How far the middle one of the racing peers says that it has signed.
    pub(super) fn reported_frame(&self) -> Option<Frame> {
        let heard = self.racing().iter().filter_map(|seat| Some((seat, self.fresh_report(seat)?)));
        let mut frames: Vec<_> = heard.map(|(seat, its)| its.held.of(seat)).collect();
        frames.sort_unstable();
        frames.get(frames.len().saturating_sub(1) / 2).copied()
    }
}
