//! The papers that this process has and its disk has not. They outlive their race, so that they can be handed in.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{DataFolder, Unsaved};

/// Each is a race's name, where the paper should be, and its text.
type Papers = Vec<(String, PathBuf, Arc<str>)>;

fn pocket() -> MutexGuard<'static, Papers> {
    static POCKET: Mutex<Papers> = Mutex::new(Vec::new());
    POCKET.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What one peer of `race` has not saved has changed.
pub(crate) fn update(race: &str, before: &[Unsaved], after: &[Unsaved]) {
    let paper = |it: &Unsaved| Some((race.to_owned(), it.path.clone(), it.paper.clone()?));
    let mut pocket = pocket();
    for old in before.iter().filter_map(|it| it.paper.as_ref()) {
        pocket.retain(|it| !Arc::ptr_eq(&it.2, old));
    }
    pocket.extend(after.iter().filter_map(paper));
}

impl DataFolder {
    /// Each [paper](Unsaved::paper) of `race` that a peer of this process could not save here, and where it should be.
    /// It does not ask the disk.
    pub fn unsaved_papers(&self, race: &str) -> Vec<(PathBuf, Arc<str>)> {
        let pocket = pocket();
        let own = pocket.iter().filter(|it| it.0 == race && it.1.parent() == Some(self.path()));
        own.map(|it| (it.1.clone(), it.2.clone())).collect()
    }
}
