//! What the players of every platform have in common.

use std::io;

use crate::{
    Abandonment, Ending, Frame, Game, Holdup, LateProof, NotOverdue, Obstacle, Roster, Seat, Seats,
    Stats, Summary, View,
};

/// One player's end of a race, for a game loop that is written once: `skidline-net`'s `Player` natively, and
/// `skidline-webrtc`'s in a browser. No method waits for another peer.
pub trait Play<G: Game> {
    /// Takes the controls as they are now, runs the physics that is due, and says what to draw.
    /// Call it at each refresh of the display until it [is done](Play::is_done).
    fn refresh(&mut self, input: G::Input) -> io::Result<View<'_, G::State>>;
    /// Takes the controls between two refreshes, so that a press that is over by the next is not lost.
    fn read_controls(&mut self, input: G::Input);
    /// What the last refresh gave.
    fn view(&self) -> View<'_, G::State>;
    /// Leaves the race. The rest may need this seat's vote, so go on refreshing until it is done.
    fn leave(&mut self);
    /// Whether it has been told to leave.
    fn has_left(&self) -> bool;
    /// How the race ended.
    fn ending(&self) -> Option<&Ending>;
    /// This seat's signed record that the race broke off.
    fn abandonment(&self) -> Option<Abandonment>;
    /// Proof of cheating that came to light after the finish.
    fn late_proof(&self) -> Option<LateProof>;
    /// Whether nothing is left to do.
    fn is_done(&self) -> bool;
    /// The state of each link, and totals so far.
    fn stats(&self) -> Stats;
    /// How the race has gone so far, as a league collects it.
    fn summary(&self) -> Summary;
    /// What is holding up the race.
    fn obstacle(&self) -> Option<Obstacle>;
    /// Who is missing from a race that can't go on, and how long they have left.
    fn holdup(&self) -> Option<Holdup>;
    /// As [`Session::finish_unranked`](crate::Session::finish_unranked).
    fn finish_unranked(&mut self) -> Result<(), NotOverdue>;
    /// As [`Node::waiting_for`](crate::Node::waiting_for).
    fn waiting_for(&self) -> (Frame, Seats);
    /// This player's seat.
    fn seat(&self) -> Seat;
    /// Who is racing.
    fn roster(&self) -> &Roster;
    /// The game.
    fn game(&self) -> &G;
    /// The same, to change. Nothing that affects its physics may change.
    fn game_mut(&mut self) -> &mut G;
}

/// Implements [`Play`] by a player's own methods of the same names.
#[doc(hidden)]
#[macro_export]
macro_rules! impl_play {
    ($player:ident) => {
        #[deny(unconditional_recursion)]
        impl<G: $crate::Game> $crate::Play<G> for $player<G> {
            fn refresh(&mut self, input: G::Input) -> std::io::Result<$crate::View<'_, G::State>> {
                $player::refresh(self, input)
            }
            fn read_controls(&mut self, input: G::Input) {
                $player::read_controls(self, input)
            }
            fn view(&self) -> $crate::View<'_, G::State> {
                $player::view(self)
            }
            fn leave(&mut self) {
                $player::leave(self)
            }
            fn has_left(&self) -> bool {
                $player::has_left(self)
            }
            fn ending(&self) -> Option<&$crate::Ending> {
                $player::ending(self)
            }
            fn abandonment(&self) -> Option<$crate::Abandonment> {
                $player::abandonment(self).map(|it| it.to_owned())
            }
            fn late_proof(&self) -> Option<$crate::LateProof> {
                $player::late_proof(self)
            }
            fn is_done(&self) -> bool {
                $player::is_done(self)
            }
            fn stats(&self) -> $crate::Stats {
                $player::stats(self)
            }
            fn summary(&self) -> $crate::Summary {
                $player::summary(self)
            }
            fn obstacle(&self) -> Option<$crate::Obstacle> {
                $player::obstacle(self)
            }
            fn holdup(&self) -> Option<$crate::Holdup> {
                $player::holdup(self)
            }
            fn finish_unranked(&mut self) -> Result<(), $crate::NotOverdue> {
                $player::finish_unranked(self)
            }
            fn waiting_for(&self) -> ($crate::Frame, $crate::Seats) {
                $player::waiting_for(self)
            }
            fn seat(&self) -> $crate::Seat {
                $player::seat(self)
            }
            fn roster(&self) -> &$crate::Roster {
                $player::roster(self)
            }
            fn game(&self) -> &G {
                $player::game(self)
            }
            fn game_mut(&mut self) -> &mut G {
                $player::game_mut(self)
            }
        }
    };
}
