//! Tells the player of each thing that the disk has not taken, once.

use skidline_net::{DataFile, Unsaved};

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
            if let Some(paper) =
                new.paper.as_ref().filter(|_| self.0.iter().all(|it| it.paper != new.paper))
            {
                print_unsaved(new.file, paper);
            }
        }
        for old in self.0.iter().filter(|old| unsaved.iter().all(|it| it.file != old.file)) {
            warn!("note: the disk has now taken {}", old.file);
        }
        self.0 = unsaved.into();
    }
}

/// Prints a result, a record or a proof that is on no disk.
pub fn print_unsaved(file: DataFile, paper: &str) {
    warn!("note: to keep {file}, copy the next line to a file\n{}", paper.trim_end());
}
