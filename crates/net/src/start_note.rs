//! The note on disk that a race has begun, which keeps restarted peers from running it again.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use skidline_sync::{Roster, Status};

use crate::DataFolder;

/// See [`Node::recall_start`](skidline_sync::Node::recall_start).
pub struct StartNote {
    folder: DataFolder,
    path: PathBuf,
    begun: bool,
    /// A slow disk must not hold up the countdown.
    writing: Option<JoinHandle<io::Result<()>>>,
}

impl StartNote {
    pub fn new(folder: &DataFolder, roster: &Roster) -> StartNote {
        let path = folder.start_note_path(roster);
        StartNote { folder: folder.clone(), path, begun: false, writing: None }
    }

    pub fn is_on_disk(&self) -> bool {
        self.path.exists()
    }

    /// Writes the note as the lobby ends, and sees that it is synced before a result is agreed.
    pub fn follow(&mut self, status: Status) -> io::Result<()> {
        // A peer that ends straight from the lobby has raced no frame, and may yet start afresh.
        if !self.begun && !matches!(status, Status::Lobby | Status::Ended) {
            self.begun = true;
            let (folder, path) = (self.folder.clone(), self.path.clone());
            let write = move || File::create(path)?.sync_all().and_then(|()| folder.sync());
            self.writing = Some(thread::Builder::new().spawn(write)?);
        }
        let due = matches!(status, Status::Finishing | Status::Ended);
        let written = self.writing.take_if(|writing| due || writing.is_finished());
        written.map_or(Ok(()), |writing| writing.join().expect("writing a file doesn't panic"))
    }
}
