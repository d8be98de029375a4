//! What the launcher of `race` and its peers' processes tell each other.
//!
//! A process starts with its [`Orders`] in the environment and is handed its socket.
//! It sends [`Bulletin`]s down standard output, one pipe that all processes share. To switch a fault
//! the launcher adds the line to `faults.jsonl` and gives a [`Cue`](crate::system::Cue). None of this costs a
//! system call in an ordinary frame, or a thread or a file for each process in the launcher.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_lab::record::{FAULTS_FILE, FaultLine};
use skidline_net::Route;
use skidline_sync::{Frame, PerSeat, Seat};

/// The environment variable that holds the orders, as JSON.
pub const ORDERS: &str = "SKIDLINE_ORDERS";

/// The least time between two [`News::WokenLate`] of one process.
pub const COMPLAINT_GAP: Duration = Duration::from_millis(400);

/// Where in its race's folder a process that feeds spectators leaves its link.
pub fn link_file(seat: Seat) -> String {
    format!("seat-{seat}.link")
}

/// Which process of which race.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Who {
    pub race: usize,
    pub seat: Seat,
    /// How many processes the seat had before.
    pub restarts: usize,
}

/// All that a launched process is told. The scenario is in `folder`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    pub launcher_pid: u32,
    pub who: Who,
    pub seed: u64,
    /// The race's launch on the machine's clock: time 0 of the network model.
    pub launched_us: u64,
    pub folder: PathBuf,
    /// The folder of the scenario's recorded links, which are not copied.
    pub recordings_in: PathBuf,
    pub data: PathBuf,
    pub listen: SocketAddr,
    /// As at the launch. A seat that has moved since must be found by its datagrams.
    pub addresses: PerSeat<Option<SocketAddr>>,
}

impl Orders {
    pub fn routes(&self) -> PerSeat<Route> {
        PerSeat(self.addresses.0.map(|address| address.map_or(Route::Unknown, Route::Roaming)))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    pub who: Who,
    /// On the machine's clock.
    pub t: u64,
    pub news: News,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum News {
    /// It takes cues now, and will die with the launcher.
    Ready,
    /// It showed this frame: its first, and then one now and then.
    Showed(Frame),
    /// It settled the last frame.
    Finished,
    /// The machine keeps waking it late.
    WokenLate,
}

impl Bulletin {
    /// One short write, which a pipe never mixes with another's.
    pub fn send(&self) -> io::Result<()> {
        io::stdout().write_all((serde_json::to_string(self)? + "\n").as_bytes())
    }
}

/// A peer's view of `faults.jsonl`, which the launcher keeps adding to.
pub struct FaultLog {
    file: PathBuf,
    lines_read: usize,
}

impl FaultLog {
    pub fn of(orders: &Orders) -> FaultLog {
        FaultLog { file: orders.folder.join(FAULTS_FILE), lines_read: 0 }
    }

    /// The lines since the last call. One that is still being written waits for the next.
    pub fn fresh_lines(&mut self) -> io::Result<Vec<FaultLine>> {
        let text = fs::read_to_string(&self.file)?;
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines = whole.skip(self.lines_read).map(serde_json::from_str);
        let lines = lines.collect::<Result<Vec<_>, _>>()?;
        self.lines_read += lines.len();
        Ok(lines)
    }
}
