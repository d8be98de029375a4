//! A session: both halves of one peer, on one thread.

use crate::base::game::saved;
use crate::simulation::Grid;
use crate::{Abandonment, Ending, Frame, Game, Node, NotOverdue, Roster, Seat, Setup, SetupError};
use crate::{Schedule, Simulation, Stats, Tick, Time};

/// One peer's part in one race: a [`Node`] that talks and a [`Simulation`] that runs the game.
///
/// Hand it every datagram with [`receive`](Session::receive), and call [`tick`](Session::tick)
/// when the last tick said to. Or [`split`](Session::split) it, and run the halves on two threads.
pub struct Session<G: Game> {
    node: Node,
    simulation: Simulation<G>,
}

impl<G: Game> Session<G> {
    /// Starts waiting for the other players.
    pub fn new(mut game: G, setup: Setup, now: Time) -> Result<Self, SetupError> {
        setup.roster.check_build(&game.build())?;
        let (state, config) = (game.start(), setup.config.clone());
        if game.ranking(&state).is_some() {
            return Err(SetupError::AlreadyOver);
        }
        let details = game.details(&state);
        details.check_teams(setup.roster.seats().len()).map_err(SetupError::Teams)?;
        let extras = crate::protocol::extras::count(&game.order(&state));
        let of_game = (game.buttons(), details.teams.clone(), extras);
        let node = Node::new(setup, game.rules(), of_game, saved(&game, &state), now)?;
        let grid = Grid { seats: node.roster().seats(), teams: details.teams, extras };
        let simulation = Simulation::new(game, state, grid, config);
        Ok(Session { node, simulation })
    }

    /// The two halves, before the first tick. They share nothing: pass each one's messages to the other.
    pub fn split(self, schedule: Schedule) -> (Node, Simulation<G>) {
        (self.node.on(schedule), self.simulation.on(schedule))
    }

    /// As [`Node::receive`].
    pub fn receive(&mut self, now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        self.node.receive(now, arrived, datagram)
    }

    /// Does whatever is due. `input` is the state of the controls right now.
    ///
    /// Datagrams go to `send` in the order they should be sent, and it is dropped before any physics
    /// is run. One call simulates at most one frame more than the deepest rollback.
    /// It panics if the game gives a [`BadRanking`](crate::BadRanking).
    pub fn tick(&mut self, now: Time, input: G::Input, send: impl FnMut(Seat, &[u8])) -> Tick {
        let Session { node, simulation } = self;
        simulation.handle_input(now, input);
        node.handle_feedback(simulation.poll_feedback());
        node.tick(now, send);
        simulation.handle_feed(node.poll_feed());
        let show = simulation.tick(now, || false);
        simulation.mistake().inspect(|mistake| panic!("{mistake}"));
        node.handle_feedback(simulation.poll_feedback());
        let wake = node.wake().map(|wake| simulation.wake(now).map_or(wake, |own| wake.or(own)));
        let wake =
            wake.or_else(|| simulation.wake(now).filter(|_| simulation.is_racing_unranked()));
        Tick { show, status: simulation.view().status, wake }
    }

    /// The frame to draw, and its state, once the race has begun.
    pub fn screen(&self) -> Option<(Frame, &G::State)> {
        let view = self.simulation.view();
        (view.frame > Frame::START).then_some((view.frame, view.state))
    }

    /// As [`Node::leave`] and [`Simulation::mute`].
    pub fn leave(&mut self) {
        self.simulation.mute();
        self.node.leave();
    }

    /// Leaves, and lets the player drive on from the last settled state, with all in touch who do so too. The other seats have no inputs.
    ///
    /// Offer it once the [holdup](Node::holdup) is overdue, and say that it counts as quitting if the others raced on.
    /// It is no result: nothing of it is signed or saved, and [`Game::settled`] is not called. Leaving stops it.
    pub fn finish_unranked(&mut self) -> Result<(), NotOverdue> {
        self.simulation.finish_unranked(self.seat(), self.node.holdup())?;
        self.node.leave();
        Ok(())
    }

    /// Whether the view is of an [unranked finish](Session::finish_unranked).
    pub fn is_unranked(&self) -> bool {
        self.simulation.is_unranked()
    }

    /// As [`Node::ending`].
    pub fn ending(&self) -> Option<&Ending> {
        self.node.ending()
    }

    /// As [`Node::abandonment`].
    pub fn abandonment(&self) -> Option<&Abandonment> {
        self.node.abandonment()
    }

    /// The state of each link, and totals since the session began. Cheap enough for every frame.
    pub fn stats(&self) -> Stats {
        self.simulation.stats(self.node.stats())
    }

    /// This player's seat.
    pub fn seat(&self) -> Seat {
        self.node.seat()
    }

    /// Who is racing.
    pub fn roster(&self) -> &Roster {
        self.node.roster()
    }

    /// The half that talks, which knows whom a stall is waiting for and what is holding up the race.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// The same, to call [`recall_start`](Node::recall_start), [`locate`](Node::locate) or
    /// [`take_replay`](Node::take_replay). Leave its ticks, feeds and feedback to the session.
    pub fn node_mut(&mut self) -> &mut Node {
        &mut self.node
    }

    /// The game that was given to [`new`](Session::new).
    pub fn game(&self) -> &G {
        self.simulation.game()
    }

    /// The same, to change. Nothing that affects its physics may change.
    pub fn game_mut(&mut self) -> &mut G {
        self.simulation.game_mut()
    }
}
