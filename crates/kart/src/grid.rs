//! Who is on the grid besides the seats' own players, and what each has picked.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skidline_sync::{MAX_GUESTS, MAX_SEATS, Racer, Seat, Seats, Statement};

/// A kart's place in [`Race::karts`](crate::Race::karts). Each seat's own is at its number, and then come the guests and the bots.
///
/// It has a seat's type since a race has room for as many karts as seats.
pub type Slot = Seat;

/// A kind of kart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Model {
    /// That of one who picks none.
    #[default]
    Standard,
    /// It has a stronger boost, and is slower without.
    Sprinter,
    /// The reverse.
    Cruiser,
}

impl Model {
    const NAMES: [(Model, &str); 3] =
        [(Model::Standard, "standard"), (Model::Sprinter, "sprinter"), (Model::Cruiser, "cruiser")];

    /// What it adds to its speed, in percent.
    pub(crate) fn edge(self, is_boosted: bool) -> i64 {
        match (self, is_boosted) {
            (Model::Standard, _) => 0,
            (Model::Sprinter, true) => 4,
            (Model::Sprinter, false) => -3,
            (Model::Cruiser, true) => -4,
            (Model::Cruiser, false) => 3,
        }
    }
}

impl FromStr for Model {
    type Err = &'static str;
    fn from_str(name: &str) -> Result<Model, &'static str> {
        let known = Model::NAMES.iter().find(|it| it.1 == name);
        known.map(|it| it.0).ok_or("the karts are standard, sprinter and cruiser")
    }
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(Model::NAMES[*self as usize].1)
    }
}

/// What one seat brings to a race.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pick {
    /// Its player's kart, and its guests'.
    pub model: Model,
    /// How many more play at its keyboard.
    pub guests: u8,
}

/// What a player asks of a league's race.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Choice {
    /// Its kart.
    pub model: Model,
    /// The track that it votes for.
    pub track: Option<u16>,
}

impl Choice {
    /// As in an entry, such as `sprinter 7`.
    pub fn to_text(self) -> String {
        match self.track {
            Some(track) => format!("{} {track}", self.model),
            None if self.model == Model::Standard => String::new(),
            None => self.model.to_string(),
        }
    }

    /// What makes no sense is no choice.
    pub fn from_text(text: &str) -> Choice {
        let (model, track) = text.split_once(' ').unwrap_or((text, ""));
        Choice { model: model.parse().unwrap_or_default(), track: track.parse().ok() }
    }
}

/// What every peer must agree on beside the [`Rules`](crate::Rules). By default each seat has one standard kart, and that is all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// The game's own bots fill it up to so many karts.
    pub karts: u8,
    /// In seat order.
    pub picks: Vec<Pick>,
    /// The number of the track, if that is not the seed's.
    pub track: Option<u16>,
}

impl Grid {
    /// Of a league's race. The `seed` draws one of the votes for a track.
    pub fn of_choices<'a>(texts: impl IntoIterator<Item = &'a str>, seed: [u8; 32]) -> Grid {
        let choices = Vec::from_iter(texts.into_iter().map(Choice::from_text));
        let votes = Vec::from_iter(choices.iter().filter_map(|it| it.track));
        let lot = u32::from_le_bytes(std::array::from_fn(|at| seed[at])) as usize;
        let picks = choices.iter().map(|it| Pick { model: it.model, guests: 0 }).collect();
        Grid { karts: 0, picks, track: lot.checked_rem(votes.len()).map(|at| votes[at]) }
    }

    /// That of `seat`.
    pub fn pick(&self, seat: Seat) -> Pick {
        self.picks.get(seat.index()).copied().unwrap_or_default()
    }

    /// Who has each [`Slot`] of a race of so many `seats`. The last seats' guests go without if there is no room.
    pub fn racers(&self, seats: usize) -> Vec<Racer> {
        let seats = Seats::first(seats.min(MAX_SEATS));
        let guests = |seat| {
            (1..=self.pick(seat).guests.min(MAX_GUESTS)).map(move |it| Racer::Guest(seat, it))
        };
        let mut racers = Vec::from_iter(seats.iter().map(Racer::Seat));
        racers.extend(seats.iter().flat_map(guests));
        racers.extend((0..self.karts.saturating_sub(racers.len() as u8)).map(Racer::Bot));
        racers.truncate(MAX_SEATS);
        racers
    }

    /// Whether it adds nothing to the rules.
    pub fn is_plain(&self) -> bool {
        (self.karts, self.track) == (0, None) && self.picks.iter().all(|it| *it == Pick::default())
    }
}

/// The slot of every kart of a finished race, winner first. Slots are in the order in which racers sort.
pub fn finishing_order(statement: &Statement) -> Vec<Slot> {
    let order = Vec::from_iter(statement.placings().into_iter().map(|it| it.0));
    let slot = |racer| Slot::new(order.iter().filter(|&it| it < racer).count());
    order.iter().filter_map(slot).collect()
}
