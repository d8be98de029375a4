//! The race card: all that the lobby settles, and all that a peer needs to race or to rejoin.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use skidline_iroh::iroh::EndpointAddr;
use skidline_kart::{Rules, Skidline};
use skidline_sync::{Bytes, Hash, Life, PerSeat, Roster};
use skidline_window::BOT_NAMES;

const LONGEST_NAME: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Player {
    pub name: String,
    pub bot: bool,
    /// Its `id` is the player's key.
    pub address: EndpointAddr,
    /// Of the process that was in the lobby, which alone can start the race in this seat.
    pub life: Life,
}

impl Player {
    /// The name, made safe for a terminal and short enough for the standings.
    pub fn label(&self) -> String {
        let fit = |letter: &char| letter.is_alphanumeric() || " -_.".contains(*letter);
        let name: String = self.name.trim().chars().filter(fit).take(LONGEST_NAME).collect();
        if name.is_empty() { "Player".into() } else { name }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    pub race: String,
    /// Which race of the ticket it is, from 1.
    pub heat: u32,
    pub seconds: u32,
    /// In seat order.
    pub players: Vec<Player>,
}

impl Card {
    pub fn roster(&self) -> Result<Roster> {
        let keys = self.players.iter().map(|player| Bytes(*player.address.id.as_bytes()));
        let lives: Vec<_> = self.players.iter().map(|player| player.life).collect();
        Ok(Roster::new(&self.race, &keys.collect::<Vec<_>>())?.with_first_lives(&lives)?)
    }

    pub fn names(&self) -> PerSeat<String> {
        PerSeat::from_fn(|seat| match self.players.get(seat.index()) {
            Some(player) if !player.bot => player.label(),
            _ => format!("{} (bot)", BOT_NAMES[seat.index()]),
        })
    }

    /// Call it only for a card that has a [`roster`](Card::roster).
    pub fn game(&self) -> Skidline {
        let hash = Hash::of(self.race.as_bytes());
        let seed = u64::from_le_bytes(std::array::from_fn(|at| hash.0[at]));
        Skidline::new(Rules {
            seats: self.players.len(),
            seconds: self.seconds,
            state_bytes: 0,
            stick_bits: 0,
            seed,
        })
    }
}
