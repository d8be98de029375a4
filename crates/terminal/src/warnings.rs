//! Tells the player of each thing that the disk has not taken, once.

use skidline_net::Unsaved;

use crate::warn;

/// The warnings that stand.
#[derive(Default)]
pub struct Warnings(Vec<Unsaved>);

impl Warnings {
    /// Prints what has changed.
    pub fn update(&mut self, unsaved: &[Unsaved]) {
        if self.0 == unsaved {
            return;
        }
        for new in unsaved.iter().filter(|it| !self.0.contains(it)) {
            warn!("warning: {new}");
        }
        for old in self.0.iter().filter(|old| unsaved.iter().all(|it| it.file != old.file)) {
            warn!("note: the disk has now taken {}", old.file);
        }
        self.0 = unsaved.into();
    }
}
