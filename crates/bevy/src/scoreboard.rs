//! The part of the state that is the plugin's own.

use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_sync::{Details, Frame, MAX_SEATS, Racer, Seat};

/// How the race stands, as the rollback schedule writes it. It is always part of the state.
// Its encoding is in every hash that a race signs, so a change of it needs a case in `save_for`.
#[derive(Resource, Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scoreboard {
    /// Every seat once, leader first. It may be empty until the race is over. Anything else is never
    /// signed: the plugin's system fails with a [`BadRanking`](skidline_sync::BadRanking).
    pub standings: Vec<Seat>,
    /// By seat, the frame in which it crossed the line. It keeps its place if it drops out later.
    pub finished_at: [Option<Frame>; MAX_SEATS],
    /// Draws, teams and a payload for the result. They are read once the race is over.
    /// Set the teams in [`RollbackStartup`](crate::RollbackStartup), and never change them.
    pub details: Details,
    /// Ends the race, with the standings as its result.
    pub over: bool,
}

/// Gives guests and bots a place: every racer, winner first, with the seats in the order of the [standings](Scoreboard::standings).
///
/// It is read once the race is over, and must have them all from [`RollbackStartup`](crate::RollbackStartup) on.
/// Register it with [`rollback_resource`](crate::RollbackApp::rollback_resource), as any other part of the state.
// It is no field of the scoreboard, so that the states of games without it keep their hashes.
#[derive(Resource, Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order(pub Vec<Racer>);

impl Scoreboard {
    /// As protocols 3 and 4 encoded it. They had eight seats, and a set of them was one byte.
    pub(crate) fn of_eight_seats(&self) -> impl Serialize {
        let Details { tied, teams, payload } = &self.details;
        let tied = tied.iter().fold(0u16, |bits, seat| bits | 1 << seat.index()) as u8;
        let finished_at: [_; 8] = std::array::from_fn(|seat| self.finished_at[seat]);
        (&self.standings, finished_at, (tied, teams, payload), self.over)
    }
}
