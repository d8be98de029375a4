//! What a guest and a host say to each other, and what the guest makes of it.

use serde::{Deserialize, Serialize};
use skidline_kart::{BUILD, Pick};
use skidline_party::{Call, Pledge, Vouch};
use skidline_sync::PROTOCOL_VERSION;

use crate::{Card, Lot, Player, Secret};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// First, so that any later version can read it.
    pub(crate) version: String,
    pub(crate) pass: [u8; 32],
    pub player: Player,
    /// The last heat that this player was in, or 0.
    pub after: u32,
    /// For the next call.
    pub(crate) pledge: Pledge,
    /// For the last.
    pub(crate) vouch: Option<Vouch>,
    #[serde(default, deserialize_with = "crate::card::if_any")]
    pub(crate) pick: Pick,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// First, so that any later version can read it.
    Refused(Refusal),
    /// These people are in, the host first.
    Gathering(Vec<Player>),
    /// The race is about to start, and this machine is to run so many bots.
    Filling(u8),
    Start(Card),
    /// The host has not left the last race yet.
    Closed,
    /// The race is called, and waits for every seat to vouch for it.
    Calling(Call),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the host runs {}, and you {}", .0.escape_debug(), version())]
    OtherVersion(String),
    #[error("the ticket is for another race")]
    WrongTicket,
    #[error("the race is full")]
    Full,
    #[error("the race has started without you")]
    Started,
    #[error("your key or your address is of no use in a race")]
    Unusable,
    /// The guest's own, of the host.
    #[error("the host's card is not true to who is in the race")]
    FalseCard,
    #[error(
        "a player who hides its address can't race with one who comes by the link: all must use the ticket"
    )]
    NoWay,
}

/// A guest who asks for a seat in one race.
#[derive(Clone)]
pub struct Applicant {
    secret: Secret,
    player: Player,
    pub(crate) after: u32,
    lot: Lot,
    pick: Pick,
}

pub(crate) fn version() -> String {
    format!("{BUILD} with protocol {PROTOCOL_VERSION}")
}

impl Notice {
    /// Whether it says that this player is in the lobby.
    pub fn is_welcome(&self) -> bool {
        matches!(self, Notice::Gathering(_) | Notice::Filling(_) | Notice::Calling(_))
    }
}

impl Refusal {
    /// The answer to a hello that can't be read.
    pub fn of_version() -> Refusal {
        Refusal::OtherVersion(version())
    }
}

impl Applicant {
    /// `after` is the last heat that this player was in, or 0.
    pub fn new(secret: Secret, player: Player, after: u32, lot: &Lot) -> Applicant {
        Applicant { secret, player, after, lot: lot.clone(), pick: Pick::default() }
    }

    /// With its kart, and those who share its keyboard.
    pub fn bringing(self, pick: Pick) -> Applicant {
        Applicant { pick, ..self }
    }

    /// An earlier process may have picked otherwise.
    fn has_its_pick(&self, card: &Card) -> bool {
        let seat = card.roster().ok().and_then(|it| it.seat_of(&self.player.key));
        seat.is_some_and(|it| card.grid.pick(it) == self.pick) || !self.lot.has_vouched_for(card)
    }

    /// What to say. It changes once a call has been [heard](Applicant::hear), and must then be said again.
    pub fn hello(&self) -> Hello {
        let (pass, (pledge, vouch)) = (self.secret.pass(&self.player.key), self.lot.words());
        Hello {
            version: version(),
            pass,
            player: self.player.clone(),
            after: self.after,
            pledge,
            vouch,
            pick: self.pick,
        }
    }

    /// Vouches for a call that is true, and gives what to make of the host's answer.
    pub fn hear(&self, notice: Notice) -> Notice {
        let room = self.secret.name();
        match &notice {
            Notice::Start(card)
                if card.room() != room
                    || !card.is_true_to(&self.player)
                    || !self.has_its_pick(card) =>
            {
                return Notice::Refused(Refusal::FalseCard);
            }
            Notice::Calling(call) if call.party == room && call.number > self.after => {
                self.lot.vouch(call, &self.player);
            }
            _ => {}
        }
        notice
    }
}
