//! The race card: all that the lobby settles, and all that a peer needs to race or to rejoin.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_kart::{Rules, Skidline};
use skidline_sync::{
    Hash, Life, PROTOCOL_VERSION, PerSeat, PublicKey, Roster, RosterError, Seat, Seats,
};
use skidline_window::{BOT_NAMES, seal_of};
use unicode_normalization::char::is_combining_mark;

const LONGEST_NAME: usize = 10;
const SECONDS: RangeInclusive<u32> = 1..=3600;
/// The last version of the protocol whose races' names did not say so.
const LAST_UNNAMED_PROTOCOL: u32 = 3;
/// It follows the address of one who hides. Decoding that ignores it, so the card's format is as it was.
const HIDDEN: &[u8] = b"\0hidden";
/// Longer than usual, because connections are still being made.
pub const LOBBY_WAIT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Player {
    pub name: String,
    pub bot: bool,
    pub key: PublicKey,
    /// Its address on iroh, encoded. One that came by a link has none, and is reached by WebRTC.
    pub address: Option<Vec<u8>>,
    /// Of the process that was in the lobby, which alone can start the race in this seat.
    pub life: Life,
}

impl Player {
    /// Says that it races through the relay alone.
    pub fn hide(&mut self) {
        self.address.iter_mut().for_each(|address| address.extend(HIDDEN));
    }

    /// Whether there can be no link between the two. One who hides has no WebRTC, and one who came by a link has nothing else.
    pub fn is_cut_off_from(&self, other: &Player) -> bool {
        let hides = |it: &Player| it.address.as_ref().is_some_and(|it| it.ends_with(HIDDEN));
        hides(self) && other.address.is_none() || hides(other) && self.address.is_none()
    }

    /// The name, made safe for a terminal and short enough for the standings.
    pub fn label(&self) -> String {
        Player::label_of(&self.name)
    }

    /// The [`label`](Player::label) of anyone with this name.
    pub fn label_of(name: &str) -> String {
        // A mark that follows no letter would be invisible, as what is left of an emoji is.
        let mut follows_a_letter = false;
        let fit = |&it: &char| {
            follows_a_letter = it.is_alphanumeric() || follows_a_letter && is_combining_mark(it);
            follows_a_letter || " -_.'’".contains(it)
        };
        let name: String = name.trim().chars().filter(fit).take(LONGEST_NAME).collect();
        if name.trim().is_empty() { "Player".into() } else { name.trim().into() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// `ROOM-HEAT.PROTOCOL.SEAL`. Racers sign it, so a result vouches for the names that the seal is made from.
    pub race: String,
    /// Which race of the ticket it is, from 1.
    pub heat: u32,
    pub seconds: u32,
    pub build: String,
    /// Where seats are introduced for WebRTC, if the host gave out a link.
    pub introducer: Option<String>,
    /// In seat order.
    pub players: Vec<Player>,
}

impl Card {
    /// Names the race after its room, its heat and its players.
    pub fn sealed(self, room: &str) -> Card {
        Card { race: self.name_in(room), ..self }
    }

    /// Whether `me` may race on a card that a host has sent. Guests who were shown other names are then in another race.
    pub fn is_true_to(&self, me: &Player) -> bool {
        let is_me = |it: &Player| it.key == me.key && it.bot == me.bot && it.label() == me.label();
        self.roster().is_ok()
            && self.race == self.name_in(self.room())
            && self.players.iter().any(is_me)
            && SECONDS.contains(&self.seconds)
    }

    /// The version of the protocol that it was made for. A card may have been stored before an upgrade.
    pub fn protocol(&self) -> u32 {
        let named = self.race.rsplit('.').nth(1).and_then(|it| it.parse().ok());
        named.unwrap_or(LAST_UNNAMED_PROTOCOL)
    }

    fn name_in(&self, room: &str) -> String {
        let seal = seal_of(self.players.iter().map(|it| it.key), &self.names());
        format!("{room}-{}.{PROTOCOL_VERSION}.{seal}", self.heat)
    }

    pub fn roster(&self) -> Result<Roster, RosterError> {
        let keys = self.players.iter().map(|player| player.key);
        let lives: Vec<_> = self.players.iter().map(|player| player.life).collect();
        Ok(Roster::new(&self.race, &keys.collect::<Vec<_>>(), &lives)?.with_build(&self.build))
    }

    /// The seats that `seat` reaches by WebRTC, because it or they came by a link.
    pub fn by_webrtc(&self, seat: Seat) -> Seats {
        let by_link =
            |seat: Seat| self.players.get(seat.index()).is_some_and(|it| it.address.is_none());
        Seats::first(self.players.len()).without(seat).filter(|it| by_link(seat) || by_link(it))
    }

    /// Where its players are introduced: the [name](crate::Secret::name) of the ticket or the link.
    pub fn room(&self) -> &str {
        self.race.rsplit_once('-').map_or(&self.race, |(room, _heat)| room)
    }

    /// People whose names are alike are told apart by their seats.
    pub fn names(&self) -> PerSeat<String> {
        let letters =
            |it: &Player| it.label().to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let is_taken = |player: &Player| {
            self.players.iter().filter(|it| !it.bot && letters(it) == letters(player)).count() > 1
        };
        PerSeat::from_fn(|seat| match self.players.get(seat.index()) {
            Some(player) if !player.bot && is_taken(player) => {
                format!("{} ({seat})", player.label())
            }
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
