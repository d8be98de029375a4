//! The race card: all that the lobby settles, and all that a peer needs to race or to rejoin.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use skidline_kart::{BOT_NAMES, Grid, Rules, Skidline, name_the_rest, seal_of};
use skidline_party::{Call, Entry, Pledge, Start};
use skidline_sync::{
    Bytes, Config, Hash, Life, PROTOCOL_VERSION, PerSeat, PublicKey, Roster, RosterError, Seat,
    Seats,
};
use unicode_normalization::char::is_combining_mark;

const LONGEST_NAME: usize = 10;
const SECONDS: RangeInclusive<u32> = 1..=3600;
/// The last version of the protocol whose races' names did not say so.
const LAST_UNNAMED_PROTOCOL: u32 = 3;
/// It follows the address of one who hides. Decoding that ignores it, so the card's format is as it was.
const HIDDEN: &[u8] = b"\0hidden";
/// Longer than usual, because connections may still have to be made.
const LOBBY_WAIT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Player {
    pub name: String,
    pub bot: bool,
    pub key: PublicKey,
    /// Its address on iroh, encoded. One that came by a link has none, and is reached by WebRTC.
    pub address: Option<Vec<u8>>,
    /// On a card: that of the [`Lot`](crate::Lot) that vouched for it, which alone can start the race in this seat.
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

    /// Its seat in a call. What it chooses is how it is reached, and whether it is a bot.
    pub(crate) fn entry(&self, seat: usize, pledge: Pledge) -> Entry {
        let choice = digest(&(self.bot, &self.address));
        Entry { key: self.key, place: seat as u8, name: self.label(), choice, pledge }
    }

    pub fn label(&self) -> String {
        label(&self.name)
    }
}

/// The name, made safe for a terminal and short enough for the standings.
pub fn label(name: &str) -> String {
    // A mark that follows no letter would be invisible, as what is left of an emoji is.
    let mut follows_a_letter = false;
    let fit = |&it: &char| {
        follows_a_letter = it.is_alphanumeric() || follows_a_letter && is_combining_mark(it);
        follows_a_letter || " -_.'’".contains(it)
    };
    let name: String = name.trim().chars().filter(fit).take(LONGEST_NAME).collect();
    if name.trim().is_empty() { "Player".into() } else { name.trim().into() }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// `ROOM-HEAT.SEED.PROTOCOL.SEAL`. Racers sign it, so a result vouches for the names that the seal is made from.
    pub race: String,
    /// Which race of the ticket it is, from 1.
    pub heat: u32,
    pub seconds: u32,
    pub build: String,
    /// Where seats are introduced for WebRTC, if the host gave out a link.
    pub introducer: Option<String>,
    /// In seat order.
    pub players: Vec<Player>,
    /// What shows that every seat has vouched for all of this. A league's card has none, nor has one of an earlier version.
    #[serde(default, deserialize_with = "if_any")]
    pub start: Option<Box<Start>>,
    /// The guests, the game's own bots, and what the players have picked. A card of an earlier version has none of those.
    #[serde(default, deserialize_with = "if_any")]
    pub grid: Grid,
}

pub(crate) fn if_any<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(Deserialize::deserialize(rest).unwrap_or_default())
}

fn digest(value: &impl Serialize) -> Vec<u8> {
    Hash::of(&postcard::to_stdvec(value).expect("plain values, written to memory")).0.into()
}

impl Card {
    /// Of a race that a league has made, with the players' `names` in seat order. Race with that roster, which says more than the card's.
    pub fn of_roster(roster: &Roster, seconds: u32, names: impl Iterator<Item = String>) -> Card {
        let player = |(seat, name)| {
            let (key, life) = (roster.key(seat)?, roster.first_life(seat).unwrap_or_default());
            Some(Player { name, bot: false, key, address: None, life })
        };
        let names = names.chain(std::iter::repeat(String::new()));
        let players = roster.seats().iter().zip(names).filter_map(player).collect();
        let (race, build) = (roster.race().into(), roster.build().unwrap_or_default().into());
        Card {
            race,
            heat: 1,
            seconds,
            build,
            introducer: None,
            players,
            start: None,
            grid: Grid::default(),
        }
    }

    /// What its players, whose `pledges` these are, are asked to vouch for.
    pub(crate) fn call(
        &self,
        room: &str,
        pledges: impl IntoIterator<Item = Pledge>,
        input_delay: u8,
    ) -> Call {
        let seats = self.players.iter().zip(pledges).enumerate();
        let seats = seats.map(|(seat, (player, pledge))| player.entry(seat, pledge)).collect();
        let mut call =
            Call::new(room.into(), self.heat, seats, &Config { input_delay, ..Config::default() });
        (call.build, call.settings) =
            (self.build.clone(), digest(&(self.seconds, &self.introducer, &self.grid)));
        call
    }

    /// With the lives and the seed of its call's start.
    pub(crate) fn dealt(mut self, start: Start) -> Card {
        self.players
            .iter_mut()
            .zip(&start.call().seats)
            .for_each(|(it, seat)| it.life = seat.pledge.life);
        let room = start.call().party.clone();
        Card { start: Some(Box::new(start)), ..self }.sealed(&room)
    }

    /// Names the race after its room, its heat, its seed and its players.
    pub fn sealed(self, room: &str) -> Card {
        Card { race: self.name_in(room), ..self }
    }

    /// Whether `me` may race on a card that a host has sent. Guests who were shown other names are then in another race.
    pub fn is_true_to(&self, me: &Player) -> bool {
        let is_me = |it: &Player| it.key == me.key && it.bot == me.bot && it.label() == me.label();
        let is_vouched_for = |start: &Start| {
            let pledges = start.call().seats.iter().map(|it| it.pledge);
            pledges.len() == self.players.len()
                && self.call(self.room(), pledges, self.config().input_delay) == *start.call()
                && self.clone().dealt(start.clone()) == *self
        };
        self.roster().is_ok()
            && self.start.as_deref().is_some_and(is_vouched_for)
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
        let seed = Bytes::<16>::of(&self.start.as_ref().map(|it| it.seed()).unwrap_or_default());
        format!("{room}-{}.{seed}.{PROTOCOL_VERSION}.{seal}", self.heat)
    }

    pub fn roster(&self) -> Result<Roster, RosterError> {
        let keys = self.players.iter().map(|player| player.key);
        let lives: Vec<_> = self.players.iter().map(|player| player.life).collect();
        Ok(Roster::new(&self.race, &keys.collect::<Vec<_>>(), &lives)?.with_build(&self.build))
    }

    pub fn config(&self) -> Config {
        let usual = Config { lobby_wait: LOBBY_WAIT, ..Config::default() };
        self.start.iter().fold(usual, |usual, start| start.config(usual))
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

    /// By slot. People whose names are alike are told apart by their seats.
    pub fn names(&self) -> PerSeat<String> {
        let letters =
            |it: &Player| it.label().to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let is_taken = |player: &Player| {
            self.players.iter().filter(|it| !it.bot && letters(it) == letters(player)).count() > 1
        };
        let mut names = PerSeat::from_fn(|seat| match self.players.get(seat.index()) {
            Some(player) if !player.bot && is_taken(player) => {
                format!("{} ({seat})", player.label())
            }
            Some(player) if !player.bot => player.label(),
            _ => format!("{} (bot)", BOT_NAMES[seat.index()]),
        });
        name_the_rest(&mut names, &self.grid.racers(self.players.len()));
        names
    }

    /// Call it only for a card that has a [`roster`](Card::roster).
    pub fn game(&self) -> Skidline {
        let hash = Hash::of(self.race.as_bytes());
        let seed = u64::from_le_bytes(std::array::from_fn(|at| hash.0[at]));
        let (seats, seconds) = (self.players.len(), self.seconds);
        let rules = Rules { seats, seconds, state_bytes: 0, stick_bits: 0, seed };
        Skidline::with_grid(rules, self.grid.clone())
    }
}
