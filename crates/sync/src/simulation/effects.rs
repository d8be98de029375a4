//! Effects that start on a guess, and are then confirmed or cancelled. See `journal/responsive.md`.

use crate::{Frame, Game};

/// News of one of the effects that [`Game::effects`] names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect {
    /// The game's number for it.
    pub id: u64,
    /// The frame that it was first predicted in. It stays the same if a rollback moves the effect.
    pub frame: Frame,
    /// What has become of it.
    pub stage: Stage,
}

/// Every effect is predicted once, and then either confirmed or cancelled once, perhaps in the same view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It is on the screen now: start the sound or the sparks.
    Predicted,
    /// It is final: the time for what can't be taken back, such as a score's fanfare.
    Confirmed,
    /// It didn't happen after all, or this peer was away when that was settled: fade it out.
    Cancelled,
}

/// An effect that has been predicted, and is not yet final.
struct Open {
    id: u64,
    first: Frame,
    /// Where it is now.
    frame: Frame,
    is_seen: bool,
}

pub struct Effects {
    /// Oldest first.
    open: Vec<Open>,
    /// After a load, frames up to this may be played again.
    settled: Frame,
    news: Vec<Effect>,
    ids: Vec<u64>,
}

impl Effects {
    pub fn new() -> Effects {
        Effects { open: Vec::new(), settled: Frame::START, news: Vec::new(), ids: Vec::new() }
    }

    pub fn news(&self) -> &[Effect] {
        &self.news
    }

    pub fn handle_tick(&mut self) {
        self.news.clear();
    }

    /// Takes each frame that a tick has settled, and then each that it leaves guessed.
    pub fn handle_frame<G: Game>(
        &mut self,
        game: &G,
        frame: Frame,
        state: &G::State,
        is_final: bool,
    ) {
        if frame <= self.settled {
            return;
        }
        game.effects(state, &mut self.ids);
        for id in self.ids.drain(..) {
            let known = self.open.iter().position(|it| it.id == id && !it.is_seen);
            let at = known.unwrap_or_else(|| {
                self.news.push(Effect { id, frame, stage: Stage::Predicted });
                self.open.push(Open { id, first: frame, frame, is_seen: false });
                self.open.len() - 1
            });
            (self.open[at].frame, self.open[at].is_seen) = (frame, true);
            if is_final {
                let frame = self.open.remove(at).first;
                self.news.push(Effect { id, frame, stage: Stage::Confirmed });
            }
        }
        if is_final {
            self.settled = frame;
        }
    }

    /// Cancels those up to `head` that were in none of those frames.
    pub fn handle_head(&mut self, head: Frame) {
        let is_gone = |it: &mut Open| !std::mem::take(&mut it.is_seen) && it.frame <= head;
        let gone = self.open.extract_if(.., is_gone);
        self.news.extend(gone.map(|it| Effect {
            id: it.id,
            frame: it.first,
            stage: Stage::Cancelled,
        }));
    }
}
