//! A process that finds the result stays for stragglers, as the one that saved it would have if it had lived.

use std::io;

use skidline_sync::{Config, Game, Node, Schedule, Session, Setup};

use crate::{Saved, Transport, fresh_life, now};

impl Saved {
    /// Offers it to the other seats, if it is under a [`rejoin_window`](Config::rejoin_window) old. It writes nothing.
    ///
    /// That blocks until they all have it, for a second more than the window at most, or until `gives_up`.
    /// [`Player::start`](crate::Player::start) does it by itself.
    pub fn pass_on<G: Game>(
        &self,
        game: G,
        setup: Setup,
        transport: impl Transport,
        gives_up: impl Fn() -> bool,
    ) -> io::Result<()> {
        self.pass_on_observed(game, setup, transport, gives_up, |_| {})
    }

    /// The same, for a seat that feeds spectators. `observer` is as in [`Player::observe`](crate::Player::observe).
    pub fn pass_on_observed<G: Game>(
        &self,
        game: G,
        setup: Setup,
        transport: impl Transport,
        gives_up: impl Fn() -> bool,
        observer: impl FnMut(&Node),
    ) -> io::Result<()> {
        if !self.is_fresh(&setup.config) {
            return Ok(());
        }
        offer(self.recalled(game, setup)?, transport, gives_up, observer)
    }

    /// As [`pass_on`](Saved::pass_on), on a thread that nobody waits for. The game is not called there.
    pub fn pass_on_in_background<G: Game>(
        &self,
        game: G,
        setup: Setup,
        transport: impl Transport + Send + 'static,
    ) -> io::Result<()> {
        if !self.is_fresh(&setup.config) {
            return Ok(());
        }
        let node = self.recalled(game, setup)?;
        let thread = std::thread::Builder::new().name("skidline".into());
        thread.spawn(|| offer(node, transport, || false, |_| {})).map(drop)
    }

    fn recalled<G: Game>(&self, game: G, setup: Setup) -> io::Result<Node> {
        let session = Session::new(game, Setup { life: fresh_life(), ..setup }, now());
        let (mut node, _) = session.map_err(io::Error::other)?.split(Schedule::TwoThreads);
        node.recall_result(self.result.clone()).map_err(io::Error::other)?;
        Ok(node)
    }

    /// Whether a straggler may still come for it.
    pub fn is_fresh(&self, config: &Config) -> bool {
        self.age.is_some_and(|age| age <= config.rejoin_window)
    }
}

fn offer(
    mut node: Node,
    mut transport: impl Transport,
    gives_up: impl Fn() -> bool,
    mut observer: impl FnMut(&Node),
) -> io::Result<()> {
    transport.introduce(node.roster());
    while !gives_up() {
        let mut homes = Vec::new();
        transport.receive(|it| {
            homes.extend(node.receive(now(), it.at, it.bytes).zip(Some(it.source)))
        })?;
        homes.into_iter().for_each(|(seat, source)| transport.follow(seat, source));
        node.tick(now(), |to, bytes| transport.send(to, bytes));
        transport.flush();
        observer(&node);
        let Some(wake) = node.wake() else { break };
        transport.wait(wake)?;
    }
    Ok(())
}
