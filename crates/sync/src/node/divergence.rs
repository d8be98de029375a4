//! Keeping a divergent state until the certified one of the same frame is here to go with it.

use std::sync::Arc;

use super::Node;
use crate::protocol::snapshot::Snapshot;
use crate::{Divergence, Event, Frame};

#[derive(Debug, Default)]
pub(super) struct Autopsy {
    wrong: Option<Arc<Snapshot>>,
    last: Option<Divergence>,
}

impl Node {
    /// What the latest [`Event::Diverged`] carried.
    pub fn last_divergence(&self) -> Option<&Divergence> {
        self.autopsy.last.as_ref()
    }

    /// Keeps this peer's state at `frame`, which is known to be wrong, from the repair.
    pub(super) fn keep_divergent(&mut self, frame: Frame) {
        let Some(own) = self.shelf.at(frame).cloned() else { return };
        if self.autopsy.wrong.as_ref().is_none_or(|kept| kept.checkpoint.frame < frame) {
            self.report_divergence(None);
            self.autopsy.wrong = Some(own);
        }
    }

    /// Tells the game once the certified state has been loaded or reached, or never will be.
    pub(super) fn compare_states(&mut self) {
        let Some(wrong) = &self.autopsy.wrong else { return };
        let certificate = self.checkpoints.certificate(wrong.checkpoint.frame);
        let right = certificate.and_then(|it| self.shelf.matching(&it.body)).cloned();
        if right.is_some() || self.ending().is_some() {
            self.report_divergence(right.as_deref());
        }
    }

    fn report_divergence(&mut self, right: Option<&Snapshot>) {
        let Some(wrong) = self.autopsy.wrong.take() else { return };
        // Other inputs can lead to the same state, which leaves nothing to compare.
        if right.is_some_and(|right| right.checkpoint.state == wrong.checkpoint.state) {
            return;
        }
        let divergence = Divergence {
            frame: wrong.checkpoint.frame,
            own: wrong.saved().into(),
            certified: right.map(|right| right.saved().into()),
        };
        self.autopsy.last = Some(divergence.clone());
        self.follower.notice(Event::Diverged(divergence));
    }
}
