//! Two processes of the last of four seats. The others write to whichever they heard last, as over UDP.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::{
    Bytes, Ending, Frame, Obstacle, Roster, Seat, SecretKey, Session, Setup, Status, Time,
};

use crate::tally::Tally;

const FIRST: usize = 3;
const SECOND: usize = 4;

struct Rivals {
    roster: Roster,
    sessions: Vec<Session<Tally>>,
    /// The process to which each sends for the last seat.
    addresses: [usize; 5],
    now: Time,
    in_flight: VecDeque<(Time, usize, usize, Vec<u8>)>,
    /// Whether the second process gets no datagram as long as a piece of a snapshot.
    starves: bool,
    delay_ms: u64,
}

impl Rivals {
    /// The first has raced and been stopped, and the second has run for so many milliseconds.
    fn after(second_ran: u64, starves: bool) -> Rivals {
        let key = |index: u8| SecretKey::from_seed([index; 32]);
        let (keys, lives) = ([0, 1, 2, 3].map(|it| key(it).public()), [0, 1, 2, 3]);
        let roster = Roster::new("rivals", &keys, &lives.map(|it| Bytes([it; _]))).unwrap();
        let session = |life: u8| {
            let game = Tally { seats: 4, overtime: 1500, padding: 4000, ..Tally::default() };
            let setup = Setup::new(roster.clone(), key(life.min(3)), Bytes([life; _]));
            Session::new(game, setup, Time(0)).unwrap()
        };
        let (sessions, in_flight) = ((0..5).map(session).collect(), VecDeque::new());
        let mut rivals = Rivals {
            roster,
            sessions,
            addresses: [FIRST; _],
            now: Time(0),
            in_flight,
            starves,
            delay_ms: 20,
        };
        rivals.run(&[FIRST], 5000).run(&[], 1000).run(&[SECOND], second_ran);
        rivals
    }

    /// Runs the other seats and these processes for so many milliseconds.
    fn run(&mut self, awake: &[usize], span: u64) -> &mut Rivals {
        let runs = |index: &usize| *index < FIRST || awake.contains(index);
        for _ in 0..span / 4 {
            self.now += Duration::from_millis(4);
            let now = self.now;
            while let Some((_, from, to, bytes)) = self.in_flight.pop_front_if(|it| it.0 <= now) {
                let is_lost = !runs(&to) || self.starves && to == SECOND && bytes.len() > 512;
                let newest = (!is_lost).then(|| self.sessions[to].receive(now, now, &bytes));
                if newest.flatten().is_some() && from >= FIRST {
                    self.addresses[to] = from;
                }
            }
            for from in (0..=SECOND).filter(runs) {
                _ = self.sessions[from].tick(now, 0, |to: Seat, bytes: &[u8]| {
                    let to = if to.index() == FIRST { self.addresses[from] } else { to.index() };
                    let due = now + Duration::from_millis(self.delay_ms);
                    self.in_flight.push_back((due, from, to, bytes.to_vec()));
                });
            }
        }
        self
    }

    /// Has this process alone see the race out. It must keep its place, and drive in the last frame.
    fn finish_with(&mut self, process: usize) {
        let ending = self.run(&[process], 30_000).sessions[process].ending().unwrap().clone();
        let result = ending.result().unwrap_or_else(|| panic!("{ending:?}"));
        let statement = result.verify(&self.roster).unwrap();
        assert_eq!(statement.removed, []);
        assert!(self.sessions[0].game().settled[&Frame(1900)][FIRST].is_some());
    }

    fn admissions(&self) -> usize {
        self.sessions[0].ending().unwrap().result().unwrap().to_json().matches("\"admit\"").count()
    }

    fn is_replaced(&self, process: usize) -> bool {
        self.sessions[process].ending() == Some(&Ending::NoQuorum(Obstacle::Replaced))
    }
}

#[test]
fn a_process_gets_its_seat_back_from_a_second_launch_that_has_died() {
    for second_ran in [200, 400, 3000] {
        let mut rivals = Rivals::after(second_ran, false);
        rivals.finish_with(FIRST);
        assert_eq!(rivals.admissions(), 2);
    }
}

#[test]
fn it_ousts_no_successor_that_races_or_has_a_blip() {
    for blip in [0, 4000] {
        let mut rivals = Rivals::after(3000, false);
        assert!(rivals.run(&[FIRST], blip).run(&[FIRST, SECOND], 1000).is_replaced(FIRST));
        rivals.finish_with(SECOND);
        assert_eq!(rivals.admissions(), 1);
    }
}

#[test]
fn nor_one_that_has_signed_nothing_for_want_of_a_snapshot() {
    let mut rivals = Rivals::after(9000, true);
    assert!(rivals.run(&[FIRST, SECOND], 1000).is_replaced(FIRST));
    assert_eq!(rivals.sessions[SECOND].node().status(), Status::Rejoining);
    assert!(rivals.sessions[SECOND].game().settled.is_empty());
    rivals.starves = false;
    rivals.finish_with(SECOND);
    assert_eq!(rivals.admissions(), 1);
}

#[test]
fn one_of_them_races_on_if_the_successor_is_back_just_as_the_first_asks() {
    for stall in (5000..5200).step_by(20) {
        let mut rivals = Rivals::after(1500, false);
        rivals.run(&[FIRST], stall).run(&[FIRST, SECOND], 6000);
        let statuses = [FIRST, SECOND].map(|it| rivals.sessions[it].node().status());
        let is_settled = statuses.contains(&Status::Racing) && statuses.contains(&Status::Ended);
        assert!(is_settled, "{statuses:?} after {stall} ms");
    }
}

/// The first is admitted and never hears of it, so the successor is replaced too, and listens before it asks.
#[test]
#[should_panic(expected = "known issue W19")]
fn the_seat_then_races_again_within_five_seconds() {
    for stall in (4400..6400).step_by(20) {
        let mut rivals = Rivals::after(1500, false);
        rivals.delay_ms = 120;
        rivals.run(&[FIRST], stall).run(&[FIRST, SECOND], 5000);
        let statuses = [FIRST, SECOND].map(|it| rivals.sessions[it].node().status());
        assert!(statuses.contains(&Status::Racing), "known issue W19: {statuses:?}");
    }
}
