//! The bots that a lobby has this machine run. The host says how many, and may be lying.

use std::ffi::OsString;
use std::process::{Child, Stdio};

use anyhow::{Context, Result};
use skidline_sync::MAX_SEATS;

use crate::detached;

const MOST_IN_A_RACE: usize = MAX_SEATS - 1;
/// Those of the last race may still be seeing it out.
const MOST_ALIVE: usize = 2 * MOST_IN_A_RACE;

/// The default starts none. That is for a bot, and for a guest who has no ticket to give one.
#[derive(Default)]
pub struct Bots {
    arguments: Option<Vec<OsString>>,
    alive: Vec<Child>,
}

impl Bots {
    pub fn started_by(arguments: Vec<OsString>) -> Bots {
        Bots { arguments: Some(arguments), alive: Vec::new() }
    }

    /// A bot outlives the player who started it, or one crash would cost the race several seats.
    /// It ends by itself, with the lobby or the race.
    pub fn start(&mut self, count: usize) -> Result<()> {
        let Some(arguments) = &self.arguments else { return Ok(()) };
        self.alive.retain_mut(|bot| matches!(bot.try_wait(), Ok(None)));
        for _ in 0..count.min(MOST_IN_A_RACE).min(MOST_ALIVE - self.alive.len()) {
            let mut bot = detached()?;
            bot.args(arguments).stdout(Stdio::null()).stderr(Stdio::null());
            self.alive.push(bot.spawn().context("can't start a bot")?);
        }
        Ok(())
    }
}
