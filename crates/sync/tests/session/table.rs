//! A few sessions in one thread, joined by links that take 20 ms.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use skidline_sync::{
    Bytes, Config, Frame, Roster, Seat, SecretKey, Session, Setup, Statement, Status, Time, Wake,
};

use crate::tally::Tally;

const DELAY: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_micros(500);
const GIVE_UP: Time = Time(90_000_000);

pub struct Peer {
    pub session: Session<Tally>,
    pub status: Status,
    /// It neither runs nor receives.
    pub paused: bool,
    /// The controls, if they are not to change at random all the time.
    pub holding: Option<u64>,
    wake: Option<Wake>,
}

impl Peer {
    /// Has the session read these controls in the next step.
    pub fn press(&mut self, controls: u64) {
        self.holding = Some(controls);
        self.wake = Some(Wake { at: Time(0), on_datagram: false });
    }

    pub fn is_done(&self) -> bool {
        self.wake.is_none()
    }
}

pub struct Table {
    pub peers: Vec<Peer>,
    /// Says whether to lose a datagram, given its sender, its receiver and some noise.
    pub loses: fn(usize, usize, u64) -> bool,
    roster: Roster,
    pub now: Time,
    /// When a wait fails the test.
    pub give_up: Time,
    pub in_flight: VecDeque<(Time, Seat, Vec<u8>)>,
}

impl Table {
    pub fn new(seats: usize, config: &Config) -> Table {
        Table::with(seats, |_| config.clone())
    }

    pub fn with(seats: usize, config: impl Fn(usize) -> Config) -> Table {
        Table::of(seats, |index| (config(index), Tally { seats, ..Tally::default() }))
    }

    pub fn of(seats: usize, player: impl Fn(usize) -> (Config, Tally)) -> Table {
        let keys: Vec<_> =
            (0..seats).map(|index| SecretKey::from_seed([index as u8; 32])).collect();
        let lives = Vec::from_iter((0..seats).map(|index| Bytes([index as u8; _])));
        let public = Vec::from_iter(keys.iter().map(SecretKey::public));
        let roster = Roster::new("table", &public, &lives).unwrap();
        let peer = |(index, key)| {
            let (roster, life) = (roster.clone(), Bytes([index as u8; _]));
            let (config, game) = player(index);
            let setup = Setup { roster, key, life, config };
            let session = Session::new(game, setup, Time(0)).unwrap();
            let wake = Some(Wake { at: Time(0), on_datagram: false });
            Peer { session, status: Status::Lobby, paused: false, holding: None, wake }
        };
        let peers = keys.into_iter().enumerate().map(peer).collect();
        Table {
            peers,
            loses: |_, _, _| false,
            roster,
            now: Time(0),
            give_up: GIVE_UP,
            in_flight: VecDeque::new(),
        }
    }

    pub fn seat(&self, index: usize) -> Seat {
        self.peers[index].session.seat()
    }

    pub fn game(&self, index: usize) -> &Tally {
        self.peers[index].session.game()
    }

    pub fn settled(&self, index: usize) -> Frame {
        self.game(index).settled.keys().next_back().copied().unwrap_or(Frame::START)
    }

    pub fn run_until(&mut self, done: impl Fn(&Table) -> bool) {
        while !done(self) {
            assert!(self.now < self.give_up, "it never happened");
            self.step();
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let until = self.now + span;
        self.run_until(|table| table.now >= until);
    }

    pub fn pause(&mut self, index: usize, span: Duration) {
        self.peers[index].paused = true;
        self.run_for(span);
        self.peers[index].paused = false;
    }

    /// Runs until these peers have ended.
    pub fn finish(&mut self, peers: Range<usize>) {
        self.run_until(|table| peers.clone().all(|at| table.peers[at].session.ending().is_some()));
    }

    /// What the results of these peers prove. They must all have one, and the same.
    pub fn statement(&self, peers: Range<usize>) -> Statement {
        let proved = |peer: &Peer| {
            let ending = peer.session.ending().unwrap();
            ending.result().unwrap_or_else(|| panic!("{ending:?}")).verify(&self.roster).unwrap()
        };
        let mut statements: Vec<_> = self.peers[peers].iter().map(proved).collect();
        statements.dedup();
        assert_eq!(statements.len(), 1);
        statements.remove(0)
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((due, to, datagram)) = self.in_flight.pop_front_if(|next| next.0 <= now) {
            let peer = &mut self.peers[to.index()];
            if let Some(wake) = peer.wake.as_mut().filter(|_| !peer.paused) {
                peer.session.receive(now, due, &datagram);
                wake.at = if wake.on_datagram { now } else { wake.at };
            }
        }
        let due = |peer: &&mut Peer| !peer.paused && peer.wake.is_some_and(|wake| wake.at <= now);
        for peer in self.peers.iter_mut().filter(due) {
            let noise =
                (now.0 + peer.session.seat().index() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let from = peer.session.seat().index();
            let send = |to: Seat, datagram: &[u8]| {
                if !(self.loses)(from, to.index(), noise >> 32) {
                    self.in_flight.push_back((now + DELAY, to, datagram.to_vec()));
                }
            };
            let tick = peer.session.tick(now, peer.holding.unwrap_or(noise), send);
            (peer.status, peer.wake) = (tick.status, tick.wake);
            let game = peer.session.game_mut();
            if let Some((shown, &settled)) = tick.show.zip(game.settled.keys().next_back()) {
                game.most_guessed = game.most_guessed.max(shown - settled);
            }
        }
    }
}
