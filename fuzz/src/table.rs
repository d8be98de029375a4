//! A short race of real sessions in one thread. Time moves a frame at a step, and so do datagrams.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use skidline_sync::wire::{CheckedSignatures, Message, Part};
use skidline_sync::{
    Bytes, Config, Frame, Life, Roster, Seat, Seats, SecretKey, Session, Setup, Time,
};

use crate::forger::Liar;
use crate::game::Stir;

const STEP: Duration = Duration::from_micros(16_667);
/// Long enough for every timeout that one liar can cause, and for a race to give up.
const MOST_STEPS: usize = 90 * 60;
const OVERHEARD: usize = 64;
pub const INTERVAL: u16 = 120;
/// Late enough for a second checkpoint.
const FINISH: Frame = Frame(260);

/// Every race makes much the same signatures, and checking them would be most of the work.
static CHECKED: LazyLock<CheckedSignatures> = LazyLock::new(CheckedSignatures::default);

/// The moment at which an attack begins. In two of them honest seats are in trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Lobby,
    Countdown,
    Racing,
    /// Seats 1 and 2 have died at once, and the rest have begun to halt.
    Halted,
    /// Seat 1 has restarted, and needs a snapshot.
    Rejoining,
    Finishing,
}

impl Phase {
    pub const ALL: [Phase; 6] = {
        use Phase::*;
        [Lobby, Countdown, Racing, Halted, Rejoining, Finishing]
    };
}

pub struct Table {
    pub roster: Roster,
    pub sessions: Vec<Session<Stir>>,
    pub now: Time,
    /// These sessions don't run.
    pub dead: Seats,
    /// The latest datagrams, and whom they were for.
    pub overheard: VecDeque<(Seat, Vec<u8>)>,
    in_flight: Vec<(Seat, Vec<u8>)>,
}

pub fn seat(index: usize) -> Seat {
    Seat::new(index).expect("a seat of the table")
}

pub fn key(seat: Seat) -> SecretKey {
    SecretKey::from_seed([seat.into(); 32])
}

/// Of the seat that restarts.
pub const SECOND_LIFE: Life = Bytes([0xee; _]);

pub fn first_life(seat: Seat) -> Life {
    Bytes([seat.into(); _])
}

fn session(roster: &Roster, seat: Seat, life: Life, last: Frame, now: Time) -> Session<Stir> {
    let (lobby_wait, rejoin_window) = (Duration::from_millis(500), Duration::from_secs(2));
    let mut config =
        Config { checkpoint_interval: INTERVAL, lobby_wait, rejoin_window, ..Config::default() };
    // The eighth seat then says that it has no room, so three silent seats take a strike.
    if seat.index() == 7 {
        config.max_extra_delay = 0;
    }
    let setup = Setup { config, ..Setup::new(roster.clone(), key(seat), life) };
    let mut session =
        Session::new(Stir { seats: roster.seats().len(), last }, setup, now).expect("a good setup");
    session.node_mut().share_checks(CHECKED.clone());
    session
}

impl Table {
    pub fn new(race: &str, seats: usize, last: Frame) -> Table {
        let keys: Vec<_> = Seats::first(seats).iter().map(|seat| key(seat).public()).collect();
        let lives: Vec<_> = Seats::first(seats).iter().map(first_life).collect();
        let (roster, now) = (Roster::new(race, &keys, &lives).expect("good keys"), Time(1_000_000));
        let start = |seat| session(&roster, seat, first_life(seat), last, now);
        let sessions = roster.seats().iter().map(start).collect();
        let (dead, overheard, in_flight) = Default::default();
        Table { roster, sessions, now, dead, overheard, in_flight }
    }

    /// A race in `phase`, with the fewest seats that have a quorum without the last.
    pub fn at(phase: Phase) -> Table {
        let seats = match phase {
            Phase::Halted => 8,
            Phase::Lobby | Phase::Rejoining => 6,
            _ => 4,
        };
        let mut table = Table::new("fuzz", seats, FINISH);
        match phase {
            Phase::Lobby => table.run_until(|table| !table.overheard.is_empty()),
            Phase::Countdown => {
                table.run_until(|table| table.sessions[0].node().insight().log.started())
            }
            Phase::Finishing => table.run_to(FINISH - 2),
            Phase::Racing | Phase::Halted | Phase::Rejoining => table.run_to(Frame(110)),
        }
        if phase == Phase::Halted {
            // Verdicts would drop two. The third is back as soon as the rest have halted.
            let dead = Seats::NONE.with(seat(1)).with(seat(2));
            table.dead = dead.with(seat(3));
            let ear = Liar::new(&table);
            let is_halt =
                |part: &Part| matches!(part, Part::Gossip(it) if matches!(**it, Message::Halt(_)));
            table.run_until(|table| ear.overheard(table).iter().any(is_halt));
            table.dead = dead;
        }
        if phase == Phase::Rejoining {
            table.dead.insert(seat(1));
            table.run_to(Frame(165));
            table.sessions[1] = session(&table.roster, seat(1), SECOND_LIFE, FINISH, table.now);
            table.dead = Seats::NONE;
            table.step();
        }
        table
    }

    /// The last seat, whose key the attacks use.
    pub fn liar(&self) -> Seat {
        seat(self.sessions.len() - 1)
    }

    pub fn step(&mut self) {
        self.now += STEP;
        for (to, datagram) in std::mem::take(&mut self.in_flight) {
            self.deliver(to, &datagram);
        }
        for session in self.sessions.iter_mut().filter(|it| !self.dead.contains(it.seat())) {
            let send = |to, datagram: &[u8]| self.in_flight.push((to, datagram.to_vec()));
            _ = session.tick(self.now, 0, send);
        }
        self.overheard.extend(self.in_flight.iter().cloned());
        self.overheard.drain(..self.overheard.len().saturating_sub(OVERHEARD));
    }

    pub fn deliver(&mut self, to: Seat, datagram: &[u8]) -> Option<Seat> {
        let session = self.sessions.get_mut(to.index()).filter(|_| !self.dead.contains(to))?;
        session.receive(self.now, self.now, datagram)
    }

    pub fn run_until(&mut self, done: impl Fn(&Table) -> bool) {
        for _ in 0..MOST_STEPS {
            if done(self) {
                return;
            }
            self.step();
        }
        panic!("the race is stuck: {:?}", self.sessions[0].node().insight().log.entries());
    }

    /// Runs until seat 0 shows `frame`.
    pub fn run_to(&mut self, frame: Frame) {
        self.run_until(|table| table.sessions[0].screen().is_some_and(|(at, _)| at >= frame));
    }

    /// The sessions that are running, other than the liar's.
    pub fn honest(&self) -> impl Iterator<Item = &Session<Stir>> {
        let others = self.dead.with(self.liar());
        self.sessions.iter().filter(move |session| !others.contains(session.seat()))
    }

    pub fn finish(&mut self) {
        self.run_until(|table| table.honest().all(|session| session.ending().is_some()));
    }
}
