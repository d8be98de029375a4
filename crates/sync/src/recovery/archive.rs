//! The footage of checkpoints that may yet turn out wrong, and of the first that has.

use std::sync::Arc;

use crate::protocol::snapshot::Snapshot;
use crate::{Footage, Frame, Hash};

/// A wrong state is found out before the next checkpoint, or after a freeze the one after.
const KEPT: usize = 3;

#[derive(Debug, Default)]
pub struct Archive {
    /// Each with the state that it leads to, oldest first.
    recent: Vec<((Frame, Hash), Footage)>,
    /// Later ones follow from it, or show the same fault, and could fill a disk.
    first_wrong: Option<(Arc<Snapshot>, Arc<Footage>)>,
}

impl Archive {
    pub fn first_wrong(&self) -> Option<&Arc<Footage>> {
        self.first_wrong.as_ref().map(|(_, footage)| footage)
    }

    pub fn handle_footage(&mut self, end: (Frame, Hash), mut footage: Footage) {
        match &mut self.first_wrong {
            Some((wrong, kept)) if end == (wrong.checkpoint.frame, wrong.checkpoint.state) => {
                footage.push(end.0, wrong.saved());
                if footage.size() > kept.size() {
                    *kept = Arc::new(footage);
                }
            }
            Some(_) => {}
            None => {
                self.recent.retain(|it| it.0 != end);
                self.recent.drain(..self.recent.len().saturating_sub(KEPT - 1));
                self.recent.push((end, footage));
            }
        }
    }

    pub fn handle_trusted(&mut self, frame: Frame) {
        self.recent.retain(|((end, _), _)| *end > frame);
    }

    pub fn handle_wrong_state(&mut self, wrong: &Arc<Snapshot>) {
        self.first_wrong.get_or_insert_with(|| {
            let end = (wrong.checkpoint.frame, wrong.checkpoint.state);
            let found = self.recent.drain(..).find(|it| it.0 == end);
            let mut footage = found.map(|it| it.1).unwrap_or_default();
            footage.push(end.0, wrong.saved());
            (wrong.clone(), Arc::new(footage))
        });
    }
}
