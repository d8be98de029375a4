//! `crumbs`, `sign_ahead` and `last_gasp`: inputs that never contradict each other, in awkward runs.

use std::collections::BTreeMap;
use std::time::Duration;

use skidline_sync::wire::{Claim, MIN_RUN, Part};
use skidline_sync::{Frame, Seat};

use super::{Cheat, Letter, Turn, claims};
use crate::network::Lane;

/// The most runs that go out with one datagram of the session's.
const AT_ONCE: usize = 10;

/// The last frame of the liar's stream that `seat` says it holds.
fn acknowledged(turn: &Turn, seat: Seat) -> Option<Frame> {
    turn.forger.reports[seat].map(|its| its.held.of(turn.forger.me))
}

/// Its true inputs, each frame under a signature of its own, a few frames at a time. So no run
/// repeats what an earlier one said, and a backlog of them is as long as can be. They go past any
/// uplink cap.
#[derive(Default)]
pub(super) struct Crumbs(BTreeMap<Frame, Part>);

impl Cheat for Crumbs {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let Some(newest) = turn.forger.sent.claim() else { return };
        for frame in (newest.first().0..=newest.last().0).map(Frame) {
            let sign = || claims::run(frame, newest.value(frame).unwrap_or(0), 1, turn.forger);
            self.0.entry(frame).or_insert_with(sign);
        }
        let Some(held) = acknowledged(turn, letter.to) else { return };
        if claims::remove(letter, turn.forger.me) {
            turn.attempt();
            letter.lane = Lane::Bypass;
            let last = newest.last() - newest.last().0.rem_euclid(2);
            let lacking = self.0.range(held + 1..).take_while(|(frame, _)| **frame <= last);
            letter.parts.extend(lacking.take(2 * AT_ONCE).map(|(_, part)| part.clone()));
        }
    }
}

/// Leaves its true stream for one of its own, in which it never touches the controls again.
pub(super) struct SignAhead {
    lead: i32,
    /// For a last gasp: how long it is silent, before it tells the victims alone, once.
    silence: Option<Duration>,
    /// The last claim of the true stream.
    parting: Option<Claim>,
    gasped: bool,
}

impl SignAhead {
    pub fn new(lead: i32, silence: Option<Duration>) -> SignAhead {
        SignAhead { lead, silence, parting: None, gasped: false }
    }

    fn left_at(&self) -> Option<Frame> {
        self.parting.as_ref().map(Claim::last)
    }

    /// The runs after `held` that reach `until`: as short, and so as many, as they may be.
    fn runs(left_at: Frame, held: Frame, until: Frame, turn: &Turn) -> impl Iterator<Item = Part> {
        let lasts = (1..).map(move |count| left_at + count * MIN_RUN);
        let lasts = lasts.skip_while(move |&last| last <= held);
        let lasts = lasts.take_while(move |&last| last - MIN_RUN < until);
        lasts.map(|last| claims::run(last, 0, MIN_RUN as u8, turn.forger))
    }
}

impl Cheat for SignAhead {
    fn act(&mut self, turn: &mut Turn) {
        self.parting = self.parting.take().or_else(|| turn.forger.sent.claim().cloned());
        let (Some(left_at), Some(silence)) = (self.left_at(), self.silence) else { return };
        if turn.on_for >= Some(silence) && !std::mem::replace(&mut self.gasped, true) {
            let runs: Vec<_> = Self::runs(left_at, left_at, left_at + self.lead, turn).collect();
            turn.victims.iter().for_each(|to| turn.send(to, runs.clone()));
        }
    }

    /// Shown the other stream, its session would turn itself in.
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| claims::stream_of(part) != Some(turn.forger.me));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (Some(left_at), me) = (self.left_at(), turn.forger.me) else { return };
        // The runs that it makes up have no chain.
        let genuine = |part: &Part| match part {
            Part::Inputs(claim) => {
                claim.seat() == me && claim.run.body.anchor != Default::default()
            }
            _ => claims::stream_of(part) == Some(me),
        };
        letter.parts.retain(|part| !genuine(part));
        if let Some(held) = acknowledged(turn, letter.to).filter(|_| self.silence.is_none()) {
            turn.attempt();
            let until = turn.forger.held[me] + self.lead;
            letter.lane = Lane::Bypass;
            letter.parts.extend(self.parting.clone().filter(|_| held < left_at).map(Part::Inputs));
            letter.parts.extend(Self::runs(left_at, held, until, turn).take(AT_ONCE));
        }
    }
}
