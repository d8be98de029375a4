//! The launcher's child processes: starting them, hearing them, and leaving none behind.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::net::UdpSocket;
use std::process::Child;
use std::sync::mpsc::{self, Receiver};

use anyhow::Result;

use crate::orders::{Bulletin, ORDERS, Orders, Who};
use crate::system::{Cue, explain, give_cue, hand_over, raise_limits, this_program};

/// Kills whatever still runs when dropped. If it never gets to, the processes see to it themselves.
pub struct Spawner {
    /// Whether its peers feed spectators.
    pub feeds: bool,
    bulletins: PipeWriter,
    running: HashMap<Who, Child>,
}

impl Spawner {
    /// Also raises this process's limits as far as it may, and starts listening for bulletins.
    pub fn new() -> Result<(Spawner, Receiver<Bulletin>)> {
        raise_limits();
        let (reader, bulletins) = io::pipe()?;
        let (sender, receiver) = mpsc::channel();
        // In a thread, so that a busy launcher never lets the pipe fill and hold up a peer.
        std::thread::Builder::new()
            .spawn(move || {
                let lines = BufReader::new(reader).lines().map_while(Result::ok);
                lines
                    .filter_map(|line| serde_json::from_str(&line).ok())
                    .try_for_each(|bulletin| sender.send(bulletin))
            })
            .map_err(explain)?;
        Ok((Spawner { feeds: false, bulletins, running: HashMap::new() }, receiver))
    }

    /// Starts a peer. A process dies with the thread that started it.
    pub fn spawn(&mut self, orders: &Orders, socket: &mut Option<UdpSocket>) -> Result<()> {
        let mut command = this_program("race-peer")?;
        command.args(self.feeds.then_some("--feed"));
        command.env(ORDERS, serde_json::to_string(orders)?);
        hand_over(socket, &mut command).map_err(explain)?;
        command.stdout(self.bulletins.try_clone().map_err(explain)?);
        self.running.insert(orders.who, command.spawn().map_err(explain)?);
        Ok(())
    }

    /// Does nothing once the process is reaped.
    pub fn cue(&self, who: Who, cue: Cue) {
        self.running.get(&who).inspect(|child| give_cue(child, cue));
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self, who: Who) {
        if let Some(mut child) = self.running.remove(&who) {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    /// The processes that have ended on their own, each with what was wrong with its end if anything.
    pub fn reap(&mut self) -> Vec<(Who, Option<String>)> {
        let mut ended = Vec::new();
        self.running.retain(|&who, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            ended.push((who, (!status.success()).then(|| format!("ended with {status}"))));
            false
        });
        ended
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }
}

impl Drop for Spawner {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|child| drop(child.kill()));
        self.running.values_mut().for_each(|child| drop(child.wait()));
    }
}
