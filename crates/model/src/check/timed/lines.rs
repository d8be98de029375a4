//! The lines between honest seats. Those between timely ones take up to Δ, and keep no order.

use std::collections::VecDeque;

use fastrand::Rng;
use skidline_sync::{PerSeat, Seat, Seats};

use super::{CROSSING, Cast, Tick, chance, pick, some};

/// Which lines are as slow as they may be. The rest take no time to speak of.
#[derive(Clone, Copy, Debug)]
enum Shape {
    Any,
    Some,
    All,
    None,
    BetweenSides,
    IntoOneSide,
    Drawn,
}

pub struct Lines<M> {
    cast: Cast,
    shape: Shape,
    /// The seats of one side.
    pub side: Seats,
    slow: PerSeat<Seats>,
    /// The least and the most that a timely line takes, and the most that an untimely one adds.
    bounds: (Tick, Tick),
    lag: Tick,
    tick: Tick,
    /// What arrives now, and in each tick to come.
    mail: VecDeque<Vec<(Seat, M)>>,
}

impl<M: Clone> Lines<M> {
    pub fn new(cast: Cast, longest: Tick, rng: &mut Rng) -> Lines<M> {
        use Shape::*;
        Lines {
            cast,
            shape: pick(rng, &[Any, Some, All, None, BetweenSides, IntoOneSide, Drawn, Drawn]),
            side: some(rng, cast.seats, 50),
            slow: PerSeat::usual(|_| some(rng, cast.seats, 50)),
            bounds: (rng.usize(0..=1), longest),
            lag: pick(rng, &[3, 10, 100]) * CROSSING,
            tick: 0,
            mail: VecDeque::new(),
        }
    }

    /// Sends `message` to every other honest seat.
    pub fn send(&mut self, from: Seat, message: M, rng: &mut Rng) {
        for to in self.cast.honest().without(from) {
            let delay = self.delay(from, to, rng);
            if self.mail.len() <= delay {
                self.mail.resize_with(delay + 1, Vec::new);
            }
            self.mail[delay].push((to, message.clone()));
        }
    }

    pub fn poll_arrived(&mut self) -> Vec<(Seat, M)> {
        self.mail.front_mut().map(std::mem::take).unwrap_or_default()
    }

    pub fn handle_tick(&mut self) {
        self.tick += 1;
        if let Some(mut overdue) = self.mail.pop_front() {
            match self.mail.front_mut() {
                Some(next) => next.append(&mut overdue),
                None => self.mail.push_back(overdue),
            }
        }
    }

    fn delay(&self, from: Seat, to: Seat, rng: &mut Rng) -> Tick {
        let (least, most) = self.bounds;
        let is_across = self.side.contains(from) != self.side.contains(to);
        let is_slow = match self.shape {
            Shape::Any => None,
            Shape::Some => Some(rng.bool()),
            Shape::All => Some(true),
            Shape::None => Some(false),
            Shape::BetweenSides => Some(is_across),
            Shape::IntoOneSide => Some(self.side.contains(to)),
            Shape::Drawn => Some(self.slow[from].contains(to)),
        };
        let delay = is_slow.map_or(rng.usize(least..=most), |it| if it { most } else { least });
        let is_untimely = self.cast.untimely.contains(from) || self.cast.untimely.contains(to);
        let lags = is_untimely && (is_across || chance(rng, 15));
        let lag = if lags { rng.usize(..self.lag) } else { 0 };
        delay + self.cast.heals.map_or(lag, |heals| lag.min(heals.saturating_sub(self.tick)))
    }
}
