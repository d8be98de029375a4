//! The frames up to the last, in which seats are put out, and brought back with or without their players.

use fastrand::Rng;
use skidline_sync::wire::{Amendment, Cell, FIRST_FRAME, Mark, Stance, Terms};
use skidline_sync::{Frame, PROTOCOL_VERSION, PerSeat, Seat, Seats};

use super::LAST;
use super::player::{Fate, Player};
use crate::check::code::{Roll, Rules};
use crate::check::sample::{chance, pick};

/// No window runs out before the last frame.
pub const RULES: Rules = Rules { interval: 600, window: 600, protocol: PROTOCOL_VERSION };

/// The library's roll of the last frame, and what really happened.
pub struct RunIn {
    pub last: Roll,
    pub crossed: PerSeat<Option<Frame>>,
    /// The frames from which each seat was put out.
    pub put_out: PerSeat<Vec<Frame>>,
    /// The first of those since which its player has not driven.
    pub idle_from: PerSeat<Option<Frame>>,
    /// The first of the inputs that were dropped after its last that counted.
    dropped_from: PerSeat<Option<Frame>>,
    pub returned: Seats,
    /// Those that raced in the last frame, and had signed that their players had left.
    pub left: Seats,
}

impl std::fmt::Debug for RunIn {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        let RunIn { crossed, put_out, returned, left, .. } = self;
        write!(to, "put out {put_out:?}, {returned:?} returned, {left:?} left, crossed {crossed:?}")
    }
}

fn terms(seats: Seats) -> Terms {
    Terms::from_fn(|it| seats.contains(it).then_some(0))
}

impl RunIn {
    /// Each of `players` misses the start or is struck, and may fall silent before that, even if the race ends first.
    /// The honest vouch for one that is there, liars for any, and the log may resume all.
    pub fn draw(
        rng: &mut Rng,
        (all, racing, liars): (Seats, Seats, Seats),
        players: &PerSeat<Option<Player>>,
    ) -> RunIn {
        let near_the_end = |rng: &mut Rng| {
            let reach = pick(rng, &[1, 6, 40]);
            LAST - rng.i32(0..=reach)
        };
        let (away, is) =
            (all - racing, |seat: Seat, fate| players[seat].is_some_and(|it| it.fate == fate));
        let no_shows = away.filter(|_| chance(rng, 20));
        let struck_at = PerSeat::from_fn(|_| match chance(rng, 20) {
            true => LAST,
            false => Frame(rng.i32(0..LAST.0 - 6)),
        });
        let silent_after = PerSeat::from_fn(|it| struck_at[it] - pick(rng, &[0, 0, 1, 10]));
        let vouched_at =
            PerSeat::from_fn(|_| if rng.bool() { near_the_end(rng) } else { Frame::NEVER });
        let resumed_at = (away.is_empty() || chance(rng, 30)).then(|| near_the_end(rng));
        let is_there = away.filter(|it| {
            is(it, Fate::Quit) || (is(it, Fate::IsBack) || is(it, Fate::Lies)) && rng.bool()
        });
        let mut it = RunIn {
            last: Roll::new(all, all - no_shows),
            crossed: PerSeat::from_fn(|_| chance(rng, 30).then(|| Frame(rng.i32(0..=LAST.0)))),
            put_out: PerSeat::from_fn(|it| {
                Vec::from_iter(no_shows.contains(it).then_some(FIRST_FRAME))
            }),
            idle_from: PerSeat::from_fn(|it| no_shows.contains(it).then_some(FIRST_FRAME)),
            dropped_from: PerSeat::default(),
            returned: Seats::NONE,
            left: Seats::NONE,
        };
        while it.last.frame() < LAST {
            let frame = it.last.frame();
            it.amend(Amendment::Strike(away.filter(|seat| struck_at[seat] == frame)));
            if resumed_at == Some(frame) {
                let back = it.last.active() | is_there;
                it.amend(Amendment::Strike(all));
                it.amend(Amendment::Resume(terms(back)));
            }
            let due = it.last.suspended().filter(|seat| vouched_at[seat] <= frame + 1);
            let cell = |seat| {
                let ready = terms(if liars.contains(seat) { due } else { due & is_there });
                let is_back = away.contains(seat) && !it.put_out[seat].is_empty();
                let stance =
                    if is_back && is(seat, Fate::Quit) { Stance::Leaving } else { Stance::Racing };
                let is_gone = is_back
                    && !is_there.contains(seat)
                    && (no_shows.contains(seat) || frame >= struck_at[seat]);
                let is_gone =
                    is_gone || away.contains(seat) && !is_back && frame >= silent_after[seat];
                let cell = Cell { value: 0, mark: Mark { ready, stance, ..Mark::default() } };
                (it.last.active().contains(seat) && !is_gone).then_some(cell)
            };
            it.step(&PerSeat::from_fn(cell));
        }
        it.left = it.left & it.last.played();
        it.idle_from = PerSeat(it.idle_from.0.map(|since| since.filter(|&it| it <= LAST)));
        it.returned = it.returned & away;
        it
    }

    fn amend(&mut self, amendment: Amendment) {
        let before = self.last.active();
        self.last.amend(amendment, &mut Vec::new());
        self.note(before);
    }

    fn step(&mut self, cells: &PerSeat<Option<Cell>>) {
        for seat in self.last.active() - cells.present() {
            self.dropped_from[seat].get_or_insert(self.last.frame() + 1);
        }
        for seat in cells.present() {
            self.dropped_from[seat] = None;
            match cells[seat].is_some_and(|it| it.mark.stance == Stance::Racing) {
                true => self.idle_from[seat] = None,
                false => self.left.insert(seat),
            }
        }
        let before = self.last.active();
        self.last.step(cells, RULES, &mut Vec::new());
        self.note(before);
    }

    fn note(&mut self, active_before: Seats) {
        let next = self.last.frame() + 1;
        for seat in (active_before - self.last.active()) & self.last.members() {
            self.put_out[seat].push(next);
            self.idle_from[seat].get_or_insert(next);
        }
        self.returned = self.returned | (self.last.active() - active_before);
    }

    /// The first frame of those up to the last that its player had no hand in.
    pub fn undriven_from(&self, seat: Seat) -> Option<Frame> {
        self.idle_from[seat].into_iter().chain(self.dropped_from[seat]).min()
    }

    /// Whether nothing that the seat's player has signed says that it was there at the line, or that it was not.
    pub fn owes_a_signature(&self, seat: Seat) -> bool {
        let has_crossed = |since| self.crossed[seat].is_some_and(|at| at < since);
        self.undriven_from(seat).is_some_and(|since| !has_crossed(since))
            && !self.left.contains(seat)
            && self.last.members().contains(seat)
    }
}
