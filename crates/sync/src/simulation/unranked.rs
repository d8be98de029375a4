//! The rest of a race that has lost its quorum. Nothing of it is signed, and no rule of the race hears of it.
//!
//! One player leads, and the others play its inputs from a certified state of their own. So nobody loads another's bytes.

mod company;

use std::sync::Arc;

use super::timeline::typed;
use crate::base::time::FRAME;
use crate::feed::{Cue, News};
use crate::protocol::FrameInputs;
use crate::protocol::snapshot::Snapshot;
use crate::{Frame, Game, Input, Seat, Seats, Status, Time, View, Wake};
use company::Company;

/// No more frames than this are made up for after a hitch, or caught up on in one tick.
const LONGEST_STRIDE: u32 = 6;
/// A follower that is no further behind what it has heard is level. Those frames take up the jitter.
const CUSHION: i32 = 3;

/// One course of the race, and the inputs that have led there.
struct Course<G: Game> {
    frame: Frame,
    state: G::State,
    tape: Vec<FrameInputs>,
    is_over: bool,
}

type Step<G> = fn(&mut G, &mut <G as Game>::State, Frame, &[Option<<G as Game>::Input>]);

impl<G: Game> Course<G> {
    fn new(game: &G, frame: Frame, state: G::State) -> Self {
        Course { frame, is_over: game.ranking(&state).is_some(), state, tape: Vec::new() }
    }

    fn advance(&mut self, game: &mut G, step: Step<G>, inputs: FrameInputs, seats: usize) {
        self.frame = self.frame + 1;
        step(game, &mut self.state, self.frame, &typed::<G>(&inputs)[..seats]);
        self.tape.push(inputs);
        self.is_over = game.ranking(&self.state).is_some();
    }
}

pub struct Unranked<G: Game> {
    seats: usize,
    company: Company,
    base: Option<Arc<Snapshot>>,
    shown: Course<G>,
    previous: G::State,
    /// Its lead's, until that is level. The player drives on meanwhile.
    aside: Option<Course<G>>,
    /// When the last beat was due, from the first tick on.
    due: Option<Time>,
    fraction: f32,
    /// Whether the last beat brought a frame, and whether that was in the last tick.
    has_moved: bool,
    is_new: bool,
    is_over: bool,
    news: Vec<News>,
}

impl<G: Game> Unranked<G> {
    pub fn new(game: &G, (seat, seats): (Seat, Seats), frame: Frame, state: &G::State) -> Self {
        Unranked {
            seats: seats.len(),
            company: Company::new(seat, seats, game.buttons()),
            base: None,
            shown: Course::new(game, frame, state.clone()),
            previous: state.clone(),
            aside: None,
            due: None,
            fraction: 0.0,
            has_moved: false,
            is_new: false,
            is_over: false,
            news: vec![News::Unranked(frame)],
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    pub fn stop(&mut self) {
        self.is_over = true;
        self.news.push(News::UnrankedOver);
    }

    pub fn handle_input(&mut self, input: G::Input) {
        self.company.handle_controls(input.to_bits());
    }

    pub fn handle_cue(&mut self, cue: Cue) {
        match cue {
            Cue::Base(base, settled) => {
                self.shown.tape.splice(..0, settled);
                self.company.handle_base(&self.base.insert(base).checkpoint);
            }
            Cue::Note(from, note) => self.company.handle_note(from, note),
            _ => {}
        }
    }

    pub fn poll_news(&mut self) -> impl Iterator<Item = News> {
        self.news.drain(..)
    }

    /// Runs the frames that are due, and gives the last of them.
    pub fn tick(&mut self, game: &mut G, now: Time) -> Option<Frame> {
        let (before, mut due) = (self.shown.frame, self.due.unwrap_or(now));
        due += (now - due).saturating_sub(LONGEST_STRIDE * FRAME);
        if !self.is_over && now - due >= FRAME {
            while now - due >= FRAME {
                due += FRAME;
                self.beat(game);
            }
            self.catch_up(game);
            let notes = self.company.poll_notes(self.shown.frame, &self.shown.tape);
            self.news.extend(notes.into_iter().map(|(to, note)| News::Note(to, note)));
            if self.company.is_done() {
                self.stop();
            }
        }
        let is_moving = self.has_moved && !self.is_over;
        self.fraction = if is_moving { (now - due).div_duration_f32(FRAME) } else { 1.0 };
        (self.due, self.is_new) = (Some(due), self.shown.frame != before);
        self.is_new.then_some(self.shown.frame)
    }

    fn beat(&mut self, game: &mut G) {
        if self.company.handle_beat() {
            let load = |it: &Snapshot| {
                Some(Course::new(game, it.checkpoint.frame, game.load(it.saved())?))
            };
            self.aside = self.company.behind().and(self.base.as_deref()).and_then(load);
            if self.aside.is_none() {
                self.company.handle_parting();
            }
        }
        let (behind, before) =
            (self.company.behind().filter(|_| self.aside.is_none()), self.shown.frame);
        let own = self.company.poll_controls();
        for _ in 0..=u8::from(behind > Some(CUSHION)) {
            if !self.shown.is_over
                && let Some(inputs) = behind.map_or(Some(own), |_| self.company.poll_tape())
            {
                self.previous.clone_from(&self.shown.state);
                self.shown.advance(game, G::step, inputs, self.seats);
            }
        }
        self.has_moved = self.shown.frame > before;
        if self.shown.is_over && self.aside.is_none() {
            self.company.handle_finish();
        }
    }

    fn catch_up(&mut self, game: &mut G) {
        for _ in 0..LONGEST_STRIDE {
            if let Some(aside) = self.aside.as_mut().filter(|it| !it.is_over)
                && let Some(inputs) = self.company.poll_tape()
            {
                aside.advance(game, G::step_aside, inputs, self.seats);
            }
        }
        let is_level = self.company.behind() <= Some(CUSHION);
        if let Some(aside) = self.aside.take_if(|it| it.is_over || is_level) {
            self.previous.clone_from(&aside.state);
            self.shown = aside;
        }
    }

    pub fn wake(&self, now: Time) -> Option<Wake> {
        let at = self.due.map_or(now, |due| due + FRAME);
        (!self.is_over).then_some(Wake { at, on_datagram: false })
    }

    pub fn view(&self) -> View<'_, G::State> {
        let Unranked {
            shown: Course { frame, ref state, .. }, is_new, ref previous, fraction, ..
        } = *self;
        let status =
            if self.is_over || self.company.has_ended() { Status::Ended } else { Status::Racing };
        View { status, frame, is_new, state, previous, fraction, effects: &[], correction: None }
    }
}
