//! Readmission: a suspended peer's knocks, and what a voter makes of them.

use std::time::Duration;

use super::Session;
use crate::link::Link;
use crate::link::gossip::Message;
use crate::pacing::FRAME;
use crate::rejoin::knock::Knock;
use crate::rulings::Ruling;
use crate::{FRAMES_PER_SECOND, Frame, Game, Seat, Seats, Time};

const KNOCK_EVERY: Duration = Duration::from_millis(500);
/// How long a peer that is ready to return lets each other one go first.
const TURN: Duration = Duration::from_millis(700);

/// How long a peer that has caught up waits for its clock to get in step. Some links never let it.
const STEADYING: Duration = Duration::from_secs(2);
/// Each offer that has gone by unanswered puts the next this many frames further off, up to a limit.
const FURTHER: i32 = 8;
const MOST_LAPSES: i32 = 10;

/// This peer's own asking for its next term.
#[derive(Debug, Default)]
pub(super) struct Knocking {
    last: Option<(Time, Knock)>,
    /// Since when it has been caught up. A stall doesn't cost it its place in the line.
    caught_up_since: Option<Time>,
    lapses: i32,
}

impl<G: Game> Session<G> {
    /// Tells everyone that this life wants to race and, once it has caught up, from which frame.
    pub(super) fn knock(&mut self) {
        let (now, lineup) = (self.now.session, self.log.lineup());
        let waiting = lineup.suspended().contains(self.me) && self.log.outcome().is_none();
        if !waiting || self.farewells[self.me].is_some() || self.ending().is_some() {
            (self.knocking.caught_up_since, self.knocking.lapses) = (None, 0);
            return;
        }
        let term = lineup.terms(self.me).len() as u16;
        let last = self.knocking.last.filter(|(_, knock)| knock.term == term);
        let offered = last.and_then(|(_, knock)| knock.from);
        // An offer stands until its frame has gone by.
        let standing = offered.filter(|&from| from > self.clock.frame() + self.input_delay());
        let ready = self.is_ready();
        let from = standing.or_else(|| ready.then(|| self.offer()));
        let pause = if offered == from { KNOCK_EVERY } else { 6 * FRAME };
        if last.is_some_and(|(at, _)| now - at < pause) {
            return;
        }
        self.knocking.lapses += i32::from(offered.is_some() && standing.is_none());
        let attempt = self.knocking.last.map_or(0, |(_, knock)| knock.attempt + 1);
        let knock = Knock { life: self.life, attempt, term, setup: self.setup, from };
        self.knocking.last = Some((now, knock));
        self.publish(Message::Knock(self.notary.sign(&self.key, self.me, knock)));
    }

    /// Whether this peer could race, and it is its turn to say so.
    fn is_ready(&mut self) -> bool {
        let now = self.now.session;
        let caught_up = self.clock.frame() - self.timeline.settled().max(Frame(0)) < 12;
        if !self.log.started() || self.recovery.is_needed() || !caught_up {
            return false;
        }
        let waited = now - *self.knocking.caught_up_since.get_or_insert(now);
        let unsteered = self.log.lineup().active().is_empty() || self.routes.all_relayed(now);
        (self.clock.in_step() || unsteered || waited >= STEADYING)
            && waited >= TURN * self.ahead_in_line().len() as u32
    }

    fn offer(&self) -> Frame {
        let cut = self.log.lineup().latest(self.me).map_or(Frame::START, |term| term.until);
        let leeway = self.frames_behind_reports() + FURTHER * self.knocking.lapses.min(MOST_LAPSES);
        (self.frame_after_ruling() + leeway).max(cut.max(self.signed) + 1)
    }

    /// The other returning seats that go first. Offers made together split the vote on them.
    fn ahead_in_line(&self) -> Seats {
        let goes_first =
            |seat| self.knock_of(seat).is_some_and(|knock| seat < self.me || knock.from.is_some());
        let others = self.log.lineup().suspended().without(self.me);
        others.filter(|seat| self.windows.is_back_in_touch(seat) && goes_first(seat))
    }

    /// How far the middle one of the racing peers says that it has signed.
    pub(super) fn reported_frame(&self) -> Option<Frame> {
        let (now, active) = (self.now.session, self.log.lineup().active());
        let signed = |link: &Link| {
            let age = link.silence(now) + link.round_trip_or_guess() / 2;
            Some(link.report()?.held.of(link.seat) + (age.as_micros() / FRAME.as_micros()) as i32)
        };
        let heard =
            self.links.iter().filter(|link| link.in_touch(now) && active.contains(link.seat));
        let mut frames: Vec<_> = heard.filter_map(signed).collect();
        frames.sort_unstable();
        frames.get(frames.len() / 2).copied()
    }

    /// A clock that has only just found the race can be slow, and a frame offered by it too soon.
    fn frames_behind_reports(&self) -> i32 {
        let due = self.clock.frame() + self.input_delay();
        self.reported_frame().map_or(0, |frame| (frame - due).clamp(0, FRAMES_PER_SECOND / 2))
    }

    /// The seat's latest knock, if it asks for its next term.
    pub(super) fn knock_of(&self, seat: Seat) -> Option<&Knock> {
        let next_term = self.log.lineup().terms(seat).len();
        self.door.latest(seat).filter(|knock| usize::from(knock.term) == next_term)
    }

    pub(super) fn readmission(&self, seat: Seat) -> Option<Ruling> {
        let knock = self.knock_of(seat).filter(|_| !self.is_kept_out(seat))?;
        let frame = knock.from.filter(|&frame| self.may_readmit(seat, frame))?;
        Some(Ruling::Readmit { seat, life: knock.life, frame })
    }

    pub(super) fn may_readmit(&self, seat: Seat, frame: Frame) -> bool {
        let lineup = self.log.lineup();
        lineup.suspended().contains(seat)
            && self.is_held_back(frame)
            && !self.windows.expired(seat)
            && !self.timeline.is_over()
            && lineup.latest(seat).is_none_or(|term| frame > term.until)
            && self.can_promise(frame)
    }

    /// The suspended seats that are serving a penalty, by this peer's own count.
    pub(super) fn keeping_out(&self) -> Seats {
        self.log.lineup().suspended().filter(|seat| !self.windows.has_served_penalty(seat))
    }

    /// Whether it is too soon to move for the seat's return. Peers count penalties differently, and
    /// a motion that fails holds everyone up. So the word of half of the members will do too.
    fn is_kept_out(&self, seat: Seat) -> bool {
        let members = self.log.lineup().members();
        let objects = |by| self.fresh_report(by).is_some_and(|its| its.late.contains(seat));
        self.keeping_out().contains(seat) || 2 * members.filter(objects).len() >= members.len()
    }
}
