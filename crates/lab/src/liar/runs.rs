//! `crumbs`, `sign_ahead` and `last_gasp`: inputs that never contradict each other, in awkward runs.

use std::collections::BTreeMap;
use std::time::Duration;

use skidline_sync::wire::{Cell, Claim, MIN_RUN, Part, Term};
use skidline_sync::{Frame, Seat};

use super::{Cheat, Letter, Turn, claims};
use crate::network::Lane;

/// The most runs that go out with one datagram of the session's.
const AT_ONCE: usize = 10;

/// Its true inputs, each frame under a signature of its own, a few frames at a time. So no run
/// repeats what an earlier one said, and a backlog of them is as long as can be. They go past any
/// uplink cap.
#[derive(Default)]
pub(super) struct Crumbs(BTreeMap<(Term, Frame), Part>);

impl Cheat for Crumbs {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let Some(newest) = turn.forger.sent.claim() else { return };
        let term = newest.term();
        for (frame, cell) in newest.cells() {
            let sign = || claims::plain(frame, cell, 1, turn.forger);
            self.0.entry((term, frame)).or_insert_with(sign);
        }
        let Some(held) = turn.forger.acknowledged(letter.to) else { return };
        if claims::remove(letter, turn.forger.me) {
            turn.attempt();
            letter.lane = Lane::Bypass;
            let last = newest.last() - newest.last().0.rem_euclid(2);
            let lacking =
                self.0.range((term, held + 1)..).take_while(|(at, _)| **at <= (term, last));
            letter.parts.extend(lacking.take(2 * AT_ONCE).map(|(_, part)| part.clone()));
        }
    }
}

/// Never touches the controls again, and says so this many frames early.
pub(super) struct SignAhead(pub i32);

impl Cheat for SignAhead {
    fn lead(&self, _: &Turn) -> Option<i32> {
        Some(self.0)
    }

    fn write(&mut self, turn: &mut Turn, _: Frame, cell: &mut Cell) {
        turn.attempt();
        (cell.value, cell.mark.lacked) = (0, Default::default());
    }

    /// Its runs are as short, and so as many, as they may be.
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let forger = turn.forger;
        let Some((held, newest)) = forger.acknowledged(letter.to).zip(forger.sent.claim()) else {
            return;
        };
        let run = |last: Frame| {
            let cells = (0..MIN_RUN).map_while(|back| forger.sent.cell(last - back));
            Part::Inputs(claims::sign(newest.term(), last, cells, Default::default(), forger))
        };
        if claims::remove(letter, forger.me) {
            let lasts = (1..).map(|count| held + count * MIN_RUN).take(AT_ONCE - 1);
            let lasts = lasts.take_while(|&last| last < newest.last()).chain([newest.last()]);
            letter.lane = Lane::Bypass;
            letter.parts.extend(lasts.map(run));
        }
    }
}

/// Falls silent, and later tells the victims alone, once, how its stream goes on.
pub(super) struct LastGasp {
    frames: i32,
    silence: Duration,
    /// The last claim of the true stream.
    parting: Option<Claim>,
    gasped: bool,
}

impl LastGasp {
    pub fn new(frames: i32, silence: Duration) -> LastGasp {
        LastGasp { frames, silence, parting: None, gasped: false }
    }
}

impl Cheat for LastGasp {
    fn act(&mut self, turn: &mut Turn) {
        self.parting = self.parting.take().or_else(|| turn.forger.sent.claim().cloned());
        let Some((left_at, cell)) = self.parting.as_ref().and_then(|it| it.cells().next()) else {
            return;
        };
        if turn.on_for >= Some(self.silence) && !std::mem::replace(&mut self.gasped, true) {
            let lasts = (1..=self.frames / MIN_RUN).map(|count| left_at + count * MIN_RUN);
            let runs = lasts.map(|last| claims::plain(last, cell, MIN_RUN, turn.forger));
            let runs = Vec::from_iter(runs);
            for to in turn.victims {
                turn.attempt();
                turn.outbox.push(Letter { is_final: true, ..Letter::new(to, runs.clone()) });
            }
        }
    }

    /// Shown the other stream, its session would turn itself in.
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| claims::stream_of(part) != Some(turn.forger.me));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        claims::remove(letter, turn.forger.me);
    }
}
