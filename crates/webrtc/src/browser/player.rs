//! A race inside a page: one call at each animation frame.
//!
//! The node doesn't wait for those. It also runs between them, when its alarm rings or a datagram
//! that it is waiting for comes, as it would on a thread of its own.

use std::cell::RefCell;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use skidline_sync::{
    Abandonment, Ending, Feed, Frame, Game, Holdup, Node, NotOverdue, Obstacle, Roster, Schedule,
    Seat, Seats, Session, Setup, SetupError, Simulation, Stats, Status, Summarizer, Summary, View,
    Wake,
};
use skidline_trace::{Refresh, Settings, Tracer, Witness};

use super::events::Alarm;
use super::{line_record, now, refresh_time, window};
use crate::Endpoint;
use crate::endpoint::Claim;

/// How long one refresh may go on catching up, beyond the physics that any refresh may need.
const CATCH_UP: Duration = Duration::from_millis(4);
/// How long one turn may spend reading datagrams.
const DRAIN_BUDGET: Duration = Duration::from_millis(2);

/// Why [`Player::start`] gave no player.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// A page has no disk that could keep a race from being started twice.
    #[error("a race with a browser in it needs a roster that names first lives")]
    NoFirstLives,
    /// The key or the settings are wrong.
    #[error(transparent)]
    Setup(#[from] SetupError),
}

/// One player's end of a race, in a browser. It has the methods of `skidline-net`'s `Player` that don't block.
///
/// While its tab is hidden it does nothing, as if its process were paused, unless it has left. Dropping it is a crash: to go politely,
/// [`leave`](Player::leave) and refresh until it [is done](Player::is_done). It saves nothing but the records of its
/// [line](skidline_sync::LineFlaw), in the local storage.
pub struct Player<G: Game> {
    simulation: Simulation<Witness<G>>,
    settings: Settings,
    roster: Roster,
    ending: Option<Ending>,
    summarizer: Summarizer,
    talker: Rc<RefCell<Talker>>,
}

type Listener = Box<dyn FnMut(&Feed)>;

struct Talker {
    node: Node,
    links: Claim,
    feeds: Vec<Feed>,
    listeners: Vec<Listener>,
    /// `None` once it is done.
    wake: Option<Wake>,
    has_left: bool,
    alarm: Alarm,
}

impl<G: Game> Player<G> {
    /// Joins a race, or after a reload rejoins it with the same key and a fresh life.
    pub fn start(game: G, setup: Setup, endpoint: &Endpoint) -> Result<Player<G>, StartError> {
        let (config, game) = (setup.config.clone(), Witness { game, tracer: None });
        let (mut node, simulation) = Session::new(game, setup, now())?.split(Schedule::TwoThreads);
        line_record::recall(&mut node);
        let (settings, roster) = (Settings::new(node.seat(), &config), node.roster().clone());
        roster.first_life(node.seat()).ok_or(StartError::NoFirstLives)?;
        let talker = Rc::new_cyclic(|talker: &Weak<RefCell<Talker>>| {
            let call = |method: fn(&mut Talker)| {
                let talker = talker.clone();
                move || talker.upgrade().iter().for_each(|it| method(&mut it.borrow_mut()))
            };
            endpoint.0.0.bell.replace(Some(Rc::new(call(Talker::handle_datagram))));
            RefCell::new(Talker {
                node,
                links: Claim::new(endpoint, &roster, roster.seats()),
                feeds: Vec::new(),
                listeners: Vec::new(),
                wake: Some(Wake { at: now(), on_datagram: true }),
                has_left: false,
                alarm: Alarm::new(call(Talker::turn)),
            })
        });
        Ok(Player {
            simulation,
            settings,
            roster,
            ending: None,
            summarizer: Summarizer::default(),
            talker,
        })
    }

    /// Takes the controls as they are now, runs the physics that is due, and says what to draw.
    ///
    /// Call it in each `requestAnimationFrame` until it [is done](Player::is_done). It fails only if the game
    /// gives a [`BadRanking`](skidline_sync::BadRanking), and the player is then out of the race.
    pub fn refresh(&mut self, input: G::Input) -> io::Result<View<'_, G::State>> {
        // A hidden tab's display has no refreshes.
        let began = if is_hidden() { now() } else { refresh_time() };
        let (called, mut talker) = (now(), self.talker.borrow_mut());
        self.simulation.handle_refresh(began, input);
        talker.node.handle_feedback(self.simulation.poll_feedback());
        talker.turn();
        let seat = talker.node.seat();
        for feed in talker.feeds.drain(..) {
            self.summarizer.handle_feed(seat, &feed);
            self.simulation.handle_feed(feed);
        }
        let deadline = now() + CATCH_UP;
        let shown = self.simulation.tick(began, || now() < deadline);
        if let Some(mistake) = self.simulation.mistake() {
            talker.wake = None;
            return Err(io::Error::new(io::ErrorKind::InvalidData, mistake));
        }
        talker.node.handle_feedback(self.simulation.poll_feedback());
        let news = || talker.node.ending().cloned().inspect(|_| line_record::note(&talker.node));
        self.ending = self.ending.take().or_else(news);
        let (stats, waiting_for) = (talker.node.stats(), talker.node.waiting_for());
        let (status, has_left) = (self.simulation.status(), self.simulation.is_muted());
        if !has_left {
            self.summarizer.handle_refresh(began, status, shown, &stats);
        }
        let shown = shown.filter(|_| !has_left).map(|it| (began, it));
        let refresh = Refresh { began: called, shown, status, waiting_for, stats: &stats };
        self.simulation.game_mut().handle_refresh(refresh, self.ending.as_ref());
        Ok(self.simulation.view())
    }

    /// Takes the controls between two refreshes, so that a press that is over by the next is not lost.
    pub fn read_controls(&mut self, input: G::Input) {
        self.simulation.handle_input(now(), input);
        self.talker.borrow_mut().node.handle_feedback(self.simulation.poll_feedback());
    }

    /// What the last [`refresh`](Player::refresh) gave.
    pub fn view(&self) -> View<'_, G::State> {
        self.simulation.view()
    }

    /// Leaves the race. The rest may need this seat's vote, so go on refreshing until it [is done](Player::is_done).
    pub fn leave(&mut self) {
        self.simulation.mute();
        self.talker.borrow_mut().leave();
    }

    /// Leaves, and lets the player drive on from the last settled state, with all in touch who do so too. The other seats have no inputs.
    ///
    /// Offer it once the [holdup](Player::holdup) is overdue, and say that it counts as quitting if the others raced on.
    /// It is no result: nothing of it is signed or saved, and [`Game::settled`] is not called. Leaving stops it.
    pub fn finish_unranked(&mut self) -> Result<(), NotOverdue> {
        let (seat, holdup) = (self.seat(), self.holdup());
        self.simulation.finish_unranked(seat, holdup)?;
        self.talker.borrow_mut().leave();
        Ok(())
    }

    /// Whether the view is of an [unranked finish](Player::finish_unranked).
    pub fn is_unranked(&self) -> bool {
        self.simulation.is_unranked()
    }

    /// Whether it has been told to [`leave`](Player::leave).
    pub fn has_left(&self) -> bool {
        self.simulation.is_muted()
    }

    /// How the race ended. Its result is only in memory.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }

    /// As [`Node::abandonment`]: the signed record of a race that broke off.
    pub fn abandonment(&self) -> Option<Abandonment> {
        self.with_node(|node| node.abandonment().cloned())
    }

    /// As [`Node::late_proof`].
    pub fn late_proof(&self) -> Option<skidline_sync::LateProof> {
        self.with_node(|node| node.late_proof())
    }

    /// Whether nothing is left to do. That is a little after the ending, as a peer stays for stragglers.
    pub fn is_done(&self) -> bool {
        let talker = self.talker.borrow();
        talker.wake.is_none()
            && self.ending.is_some() == talker.node.ending().is_some()
            && !self.simulation.is_racing_unranked()
    }

    /// How the race has gone so far, as a league collects it.
    pub fn summary(&self) -> Summary {
        self.summarizer.summary(&self.stats(), self.ending())
    }

    /// As [`Session::stats`].
    pub fn stats(&self) -> Stats {
        self.simulation.stats(self.with_node(|node| node.stats()))
    }

    /// As [`Node::obstacle`].
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.with_node(|node| node.obstacle())
    }

    /// As [`Node::holdup`]: who is missing, and how long they have left.
    pub fn holdup(&self) -> Option<Holdup> {
        self.with_node(|node| node.holdup())
    }

    /// As [`Node::waiting_for`].
    pub fn waiting_for(&self) -> (Frame, Seats) {
        self.with_node(|node| node.waiting_for())
    }

    /// This player's seat.
    pub fn seat(&self) -> Seat {
        self.with_node(|node| node.seat())
    }

    /// Who is racing.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The game.
    pub fn game(&self) -> &G {
        &self.simulation.game().game
    }

    /// The same, to change. Nothing that affects its physics may change.
    pub fn game_mut(&mut self) -> &mut G {
        &mut self.simulation.game_mut().game
    }

    /// Hands the race's trace to `write`, some whole lines at a time. Call it before the first refresh.
    ///
    /// The commands `check` and `report` read it.
    pub fn trace(&mut self, write: impl Fn(&[u8]) + Send + Sync + 'static) {
        let wall = Duration::from_micros(now().0);
        let tracer = Tracer::start(
            self.settings,
            self.roster.seats().len(),
            (now, wall),
            move |lines, _| write(lines),
        );
        self.overhear(tracer.listener::<G::Input>());
        self.simulation.game_mut().tracer = Some(tracer);
    }

    /// Shows `listener` each feed as the node gives it up, which may be between two refreshes.
    pub fn overhear(&mut self, listener: impl FnMut(&Feed) + 'static) {
        self.talker.borrow_mut().listeners.push(Box::new(listener));
    }

    /// As [`Node::recall_spikes`], for a game whose lobby has seen some. Those of earlier races it remembers by itself.
    pub fn recall_spikes(&mut self) {
        self.with_node(Node::recall_spikes);
    }

    /// Lends the half that talks, for example to [take the replay](Node::take_replay). Don't tick or feed it.
    pub fn with_node<T>(&self, borrow: impl FnOnce(&mut Node) -> T) -> T {
        borrow(&mut self.talker.borrow_mut().node)
    }
}

skidline_sync::impl_play!(Player);

impl Talker {
    fn leave(&mut self) {
        self.node.leave();
        self.has_left = true;
    }

    fn handle_datagram(&mut self) {
        // With the race over it may be hidden, and its alarm then comes too seldom for the stragglers.
        if self.wake.is_some_and(|wake| wake.on_datagram || wake.at <= now()) {
            self.turn();
        }
    }

    fn turn(&mut self) {
        // A hidden tab gets no frames and few timers. Half running would be worse for the others than a clean pause.
        let gives_inputs = !self.has_left && self.node.ending().is_none();
        if self.wake.is_none() || gives_inputs && is_hidden() {
            return;
        }
        self.mind_the_deadline();
        let deadline = now() + DRAIN_BUDGET;
        let mut is_behind = false;
        while !is_behind && let Some(datagram) = self.links.receive() {
            self.node.receive(now(), datagram.at, &datagram.bytes);
            is_behind = now() >= deadline;
        }
        self.node.tick(now(), |to, datagram| self.links.send(to, datagram));
        let feed = self.node.poll_feed();
        self.listeners.iter_mut().for_each(|listener| listener(&feed));
        self.feeds.push(feed);
        self.wake =
            self.node.wake().map(|wake| if is_behind { Wake { at: now(), ..wake } } else { wake });
        self.wake.inspect(|wake| self.alarm.set(wake.at - now()));
    }

    fn mind_the_deadline(&mut self) {
        let has_passed = |by: u64| js_sys::Date::now() / 1e3 > by as f64;
        if self.node.roster().start_by().is_some_and(has_passed)
            && self.node.status() == Status::Lobby
        {
            self.node.recall_start();
        }
    }
}

fn is_hidden() -> bool {
    window().document().is_some_and(|document| document.hidden())
}
