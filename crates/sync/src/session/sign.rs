//! Signing the controls for each frame that is due.

use super::Session;
use crate::inputs::run::MAX_RUN;
use crate::inputs::signer::Place;
use crate::{Event, FRAMES_PER_SECOND, Frame, Game, Input};

/// Further ahead than a ruling may name. A farewell in this seat's name could name any frame.
const MOST_OWED: i32 = 15 * FRAMES_PER_SECOND;

impl<G: Game> Session<G> {
    /// Signs the controls for every frame that is due. Says whether there was one.
    pub(super) fn sign_inputs(&mut self) -> bool {
        let (me, lineup) = (self.me, self.log.lineup());
        let Some(&term) = lineup.latest(me).filter(|term| term.life == self.life && !term.cut)
        else {
            return false;
        };
        // A peer that has settled what a ruling undid goes silent, so as to be suspended and rejoin.
        if self.recovery.is_rejoining() || self.has_failed_closed() || self.log.outcome().is_some()
        {
            return false;
        }
        // One that is on its way out signs all it owes at once, so that nobody waits for it.
        let out = self.farewells[me].map_or(term.until, |farewell| farewell.frame.min(term.until));
        let due =
            if out == Frame::NEVER { self.clock.frame() + self.input_delay() } else { out - 1 };
        let due = due.min(self.signing_limit() - 1).min(self.clock.frame() + MOST_OWED);
        let acknowledged = self.links.iter().filter(|link| link.in_touch(self.now.session));
        let acknowledged = acknowledged.filter_map(|link| Some(link.report()?.held.of(me)));
        // A peer that is far behind is sent a backlog, and must not lengthen the runs of everyone.
        let acknowledged = acknowledged.filter(|&frame| self.signed - frame < MAX_RUN / 2).min();
        let mut signed = false;
        loop {
            let stream = &mut self.streams.0[me];
            let next = stream.held() + 1;
            if next > due || next < term.from {
                return signed;
            }
            let frames = next.0..=due.min(next + (MAX_RUN - 1)).0;
            let values: Vec<u64> = frames.clone().map(|_| self.controls.take()).collect();
            let place = Place {
                index: (lineup.terms(me).len() - 1) as u16,
                news: lineup.news_by(Frame(*frames.end())),
                term,
                unacknowledged: acknowledged.map_or(next, |frame| frame + 1),
            };
            self.signer.add(stream, &values, place, &self.notary, &self.key);
            for (frame, bits) in frames.map(Frame).zip(values).filter(|(frame, _)| frame.0 >= 0) {
                self.game.notice(Event::Signed { frame, input: G::Input::from_bits(bits) });
            }
            (signed, self.signed) = (true, stream.held());
            self.windows.heard_input(me);
        }
    }
}
