//! The game's half of a racer: the simulation, the bot at its controls, and its display.

use std::time::Duration;

use skidline_sync::{Feed, Feedback, Frame, Seat, Seats, Simulation, Status, Time, Wake};

use super::Machine;
use super::clock::SeatClock;
use super::display::Display;
use super::pipe::Pipe;
use super::recorder::Recorder;
use crate::game::AnyBot;
use crate::plan::Plan;
use crate::scenario::FaultKind;
use crate::trace::{Entry, Line};

/// A frame and a half.
const MISSED_REFRESH: Duration = Duration::from_millis(25);
/// How long one refresh may go on catching up, as in a real game.
const CATCH_UP: Duration = Duration::from_millis(4);

/// What the half that talks sends to the driver.
pub(super) enum Brief {
    /// With whom a stall would be waiting for.
    Feed(Feed, (Frame, Seats)),
    /// A fault of the game's has gone on or off.
    Fault(FaultKind, bool),
    Glitch {
        repeats: bool,
    },
    ClockJump(Duration),
}

impl Brief {
    /// Makes one feed of two. Any other `next` is given back.
    pub fn join(&mut self, next: Brief) -> Option<Brief> {
        match (self, next) {
            (Brief::Feed(feed, waiting_for), Brief::Feed(next, now_waiting_for)) => {
                feed.append(next);
                *waiting_for = now_waiting_for;
                None
            }
            (_, next) => Some(next),
        }
    }
}

/// What the driver sends back.
pub(super) struct Debrief {
    pub feedback: Feedback,
    pub lines: Vec<Line>,
    pub show: Option<Frame>,
    pub finished: bool,
    pub checkpoint: Option<(Frame, Vec<u8>)>,
    pub work: Duration,
}

/// It runs inside its [`Racer`](super::Racer), or on a thread of its own.
pub struct Driver<M: Machine> {
    simulation: Simulation<Recorder<M>>,
    bot: AnyBot,
    clock: SeatClock,
    started: Time,
    display: Option<Display>,
    draw_cost: Duration,
    pipe: Pipe<Debrief, Brief>,
    /// What has come, and waits for the game.
    feeds: Option<Feed>,
    waiting_for: (Frame, Seats),
    /// How many `hitch` faults are on.
    hitches: u32,
    longest_since_show: Duration,
    /// When the last frame was shown, and the last `wait` since.
    shown: Option<(Time, Option<(Frame, Seats)>)>,
}

impl<M: Machine> Driver<M> {
    pub(super) fn new(
        plan: &Plan,
        seat: Seat,
        simulation: Simulation<Recorder<M>>,
        clock: SeatClock,
        pipe: Pipe<Debrief, Brief>,
    ) -> Driver<M> {
        let started = simulation.game().machine.now();
        Driver {
            simulation,
            bot: (plan.game.bot)(plan, seat),
            clock,
            started,
            display: Display::new(plan, seat, started),
            draw_cost: plan.scenario.draw_cost(seat),
            pipe,
            feeds: None,
            waiting_for: Default::default(),
            hitches: 0,
            longest_since_show: Duration::ZERO,
            shown: None,
        }
    }

    /// One refresh, on the game's own thread.
    pub fn refresh(&mut self) {
        let began = self.now();
        self.read_controls(began);
        self.draw(began, began);
    }

    /// When the display next refreshes, if there is one.
    pub fn next_refresh(&self) -> Option<Time> {
        Some(self.display.as_ref()?.next(self.now()))
    }

    pub(super) fn set_machine(&mut self, machine: M) {
        self.simulation.game_mut().machine = machine;
    }

    /// Gives the controls as they are at `now`. They are read unless the game is in a hitch.
    pub(super) fn read_controls(&mut self, now: Time) -> u64 {
        self.listen();
        let input = (self.bot)(Time(0) + (now - self.started), self.simulation.view().state);
        if self.hitches == 0 {
            self.simulation.handle_refresh(self.clock.read(now), input);
            self.report(None, Duration::ZERO);
        }
        input
    }

    /// The rest of a call that `began` then. The session has held the game up since it was `woken`.
    pub(super) fn draw(&mut self, began: Time, woken: Time) {
        self.listen();
        if self.hitches > 0 {
            return;
        }
        let (machine, resumed) = (self.simulation.game().machine.clone(), self.now());
        if let Some(feeds) = self.feeds.take() {
            self.simulation.handle_feed(feeds);
        }
        let has_time = || self.display.is_some() && machine.now() < resumed + CATCH_UP;
        let show = self.simulation.tick(self.clock.read(began), has_time);
        self.simulation.mistake().inspect(|mistake| panic!("{mistake}"));
        self.longest_since_show = self.longest_since_show.max(self.now() - woken);
        if let Some(frame) = show {
            let at = self.display.as_ref().map_or(self.now(), |display| display.last(began));
            self.simulation.game_mut().show(
                at,
                frame,
                std::mem::take(&mut self.longest_since_show),
            );
            self.shown = Some((began, None));
        } else {
            self.note_wait(began);
        }
        self.report(show, self.now() - resumed);
        if !self.draw_cost.is_zero() {
            self.simulation.game_mut().machine.burn(self.draw_cost);
        }
    }

    /// With no display and no news from the node: shows a frame that is due, gets the next ready, and says when to come back.
    pub(super) fn draw_alone(&mut self, began: Time) -> Option<Wake> {
        let now = self.clock.read(began);
        if self.wake(now)?.at <= now {
            self.draw(began, began);
        }
        // Behind a long cushion the next frame is planned already, and seems to wait for a datagram until it is simulated.
        if self.wake(now)?.on_datagram {
            self.draw(began, began);
        }
        self.wake(now)
    }

    /// With no display, when the simulation wants to run again, by the seat's clock.
    pub(super) fn wake(&self, now: Time) -> Option<Wake> {
        self.simulation.wake(now).filter(|_| self.hitches == 0)
    }

    fn now(&self) -> Time {
        self.simulation.game().machine.now()
    }

    fn listen(&mut self) {
        while let Some(brief) = self.pipe.receive(self.now()) {
            match brief {
                Brief::Feed(feed, waiting_for) => {
                    match &mut self.feeds {
                        Some(feeds) => feeds.append(feed),
                        None => self.feeds = Some(feed),
                    }
                    self.waiting_for = waiting_for;
                }
                Brief::Fault(FaultKind::Hitch, on) => {
                    self.hitches = self.hitches.saturating_add_signed(if on { 1 } else { -1 })
                }
                Brief::Fault(_diverge, on) => self.simulation.game_mut().diverge(on),
                Brief::Glitch { repeats } => self.simulation.game_mut().glitch(repeats),
                Brief::ClockJump(forward) => self.clock.jump(forward),
            }
        }
    }

    fn report(&mut self, show: Option<Frame>, work: Duration) {
        let (now, feedback) = (self.now(), self.simulation.poll_feedback());
        let recorder = self.simulation.game_mut();
        let (lines, checkpoint) = (std::mem::take(&mut recorder.lines), recorder.checkpoint.take());
        self.pipe.send(
            now,
            Debrief { feedback, lines, show, finished: recorder.finished, checkpoint, work },
        );
    }

    fn note_wait(&mut self, now: Time) {
        if let Some((shown, noted)) = &mut self.shown
            && now - *shown >= MISSED_REFRESH
            && !matches!(self.simulation.status(), Status::Finishing | Status::Ended)
            && noted.replace(self.waiting_for) != Some(self.waiting_for)
        {
            let (frame, seats) = self.waiting_for;
            self.simulation.game_mut().record(Entry::Wait { frame, seats });
        }
    }
}

#[cfg(test)]
mod tests;
