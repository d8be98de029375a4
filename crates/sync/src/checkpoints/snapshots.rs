//! This peer's own snapshots.

use std::sync::Arc;

use crate::Frame;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::snapshot::Snapshot;

/// The snapshots that this peer can load or serve.
#[derive(Debug)]
pub struct Snapshots {
    /// The newest that is known to be right: at first, the starting state.
    trusted: Arc<Snapshot>,
    start: Arc<Snapshot>,
    /// Of this peer's last few checkpoints, oldest first.
    recent: Vec<Arc<Snapshot>>,
}

impl Snapshots {
    pub fn new(start: Snapshot) -> Snapshots {
        let start = Arc::new(start);
        Snapshots { trusted: start.clone(), start, recent: Vec::new() }
    }

    pub fn start(&self) -> &Arc<Snapshot> {
        &self.start
    }

    pub fn trusted(&self) -> &Arc<Snapshot> {
        &self.trusted
    }

    pub fn latest(&self) -> Option<&Checkpoint> {
        self.recent.last().map(|snapshot| &snapshot.checkpoint)
    }

    pub fn after(&self, frame: Frame) -> impl Iterator<Item = &Checkpoint> {
        let recent = self.recent.iter().map(|snapshot| &snapshot.checkpoint);
        recent.filter(move |kept| kept.frame > frame)
    }

    pub fn at(&self, frame: Frame) -> Option<&Arc<Snapshot>> {
        self.recent.iter().chain([&self.trusted]).find(|kept| kept.checkpoint.frame == frame)
    }

    pub fn matching(&self, checkpoint: &Checkpoint) -> Option<&Arc<Snapshot>> {
        self.at(checkpoint.frame).filter(|kept| kept.checkpoint == *checkpoint)
    }

    pub fn add(&mut self, snapshot: Snapshot) {
        // With the trusted one, there is a snapshot for each checkpoint that is kept.
        if self.recent.len() + 1 == super::KEPT as usize {
            self.recent.remove(0);
        }
        self.recent.push(Arc::new(snapshot));
    }

    pub fn trust(&mut self, snapshot: Arc<Snapshot>) {
        self.trusted = snapshot;
    }

    /// Trusts a snapshot that was just loaded, and drops those of the history it replaces.
    pub fn restart_from(&mut self, snapshot: Arc<Snapshot>) {
        self.recent.clear();
        self.trusted = snapshot;
    }
}
