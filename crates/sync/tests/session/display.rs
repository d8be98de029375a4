//! Three games that each run at the refreshes of a display, with nodes that run when they ask.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::{Bytes, Frame, Node, Roster, Schedule, Seat, SecretKey, Session, Setup};
use skidline_sync::{Simulation, Status, Time, Wake};

use crate::SECOND;
use crate::table::Table;
use crate::tally::Tally;

const FRAME_US: u64 = 16_667;
const DELAY: Duration = Duration::from_millis(20);

/// The microseconds from one refresh to the next, given how many there have been.
type Rate = fn(u64) -> u64;

const STEADY: Rate = |_| FRAME_US;
const FAST: Rate = |_| 6_944;
/// A 60 Hz display whose game comes up to 2 ms late.
const SHAKY: Rate = |n| FRAME_US + n * 7_919 % 2_000 - (n + 1) * 7_919 % 2_000;
/// Anything from 40 to 200 Hz.
const VARIABLE: Rate = |n| 5_000 + n * 7_919 % 20_000;

struct Player {
    node: Node,
    simulation: Simulation<Tally>,
    wake: Option<Wake>,
    refreshes: u64,
    next_refresh: Time,
}

/// What seat 0 drew at one refresh.
struct Drawn {
    at: Time,
    frame: Frame,
    fraction: f32,
    status: Status,
}

struct Room {
    players: Vec<Player>,
    schedule: Schedule,
    rate: Rate,
    /// Seat 0's controls, given how many refreshes there have been.
    controls: Box<dyn Fn(u64) -> u64>,
    is_cut: bool,
    delay: Duration,
    /// How often seat 0's node has woken.
    wakes: u32,
    now: Time,
    in_flight: VecDeque<(Time, Seat, Vec<u8>)>,
    drawn: Vec<Drawn>,
}

impl Room {
    /// Seat 0's display is `phase_us` behind the others'. It has just shown frame 10.
    fn new(schedule: Schedule, rate: Rate, phase_us: u64) -> Room {
        let keys = [0, 1, 2].map(|index| SecretKey::from_seed([index; 32]));
        let lives = [0, 1, 2].map(|index| Bytes([index; _]));
        let roster = Roster::new("room", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
        let player = |(index, key)| {
            let setup = Setup::new(roster.clone(), key, Bytes([index as u8; _]));
            let game = Tally { seats: 3, stick: !1, ..Tally::default() };
            let (node, simulation) = Session::new(game, setup, Time(0)).unwrap().split(schedule);
            let wake = Some(Wake { at: Time(0), on_datagram: false });
            let next_refresh = Time(if index == 0 { phase_us } else { 0 });
            Player { node, simulation, wake, refreshes: 0, next_refresh }
        };
        let players = keys.into_iter().enumerate().map(player).collect();
        let (now, in_flight, drawn) = Default::default();
        let controls = Box::new(|_| 0);
        let mut room = Room {
            players,
            schedule,
            rate,
            controls,
            is_cut: false,
            delay: DELAY,
            wakes: 0,
            now,
            in_flight,
            drawn,
        };
        while room.drawn.pop().is_none_or(|drawn| drawn.frame < Frame(10)) {
            room.step();
        }
        room
    }

    fn run_for(&mut self, span: Duration) {
        let until = self.now + span;
        while self.now < until {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now += Duration::from_micros(100);
        let (now, two_threads) = (self.now, self.schedule == Schedule::TwoThreads);
        while let Some((due, to, datagram)) = self.in_flight.pop_front_if(|next| next.0 <= now) {
            let player = &mut self.players[to.index()];
            player.node.receive(now, due, &datagram);
            player.wake.iter_mut().filter(|wake| wake.on_datagram).for_each(|wake| wake.at = now);
        }
        for (index, player) in self.players.iter_mut().enumerate() {
            let Player { node, simulation, .. } = player;
            let is_refresh = player.next_refresh <= now;
            if is_refresh {
                let controls = if index == 0 { (self.controls)(player.refreshes) } else { 0 };
                simulation.handle_refresh(now, controls);
                node.handle_feedback(simulation.poll_feedback());
                player.next_refresh += Duration::from_micros((self.rate)(player.refreshes));
                player.refreshes += 1;
            }
            if player.wake.is_some_and(|wake| if two_threads { wake.at <= now } else { is_refresh })
            {
                node.tick(now, |to, datagram: &[u8]| {
                    self.in_flight
                        .extend((!self.is_cut).then(|| (now + self.delay, to, datagram.to_vec())))
                });
                simulation.handle_feed(node.poll_feed());
                player.wake = node.wake();
                self.wakes += u32::from(index == 0);
            }
            if is_refresh {
                simulation.tick(now, || true);
                node.handle_feedback(simulation.poll_feedback());
                let view = simulation.view();
                assert_eq!(view.previous.0, (view.state.0 - 1).max(-1));
                let (frame, fraction, status) = (view.frame, view.fraction, view.status);
                self.drawn.extend((index == 0).then_some(Drawn {
                    at: now,
                    frame,
                    fraction,
                    status,
                }));
            }
        }
    }

    /// Seat 0's inputs, as seat 1 settled them.
    fn settled(&self) -> Vec<u64> {
        self.players[1].simulation.game().settled.values().map(|it| it[0].unwrap()).collect()
    }
}

const SCHEDULES: [Schedule; 2] = [Schedule::TwoThreads, Schedule::OneThread];

fn presses(inputs: &[u64]) -> usize {
    inputs.windows(2).filter(|pair| pair[0] & 1 < pair[1] & 1).count()
}

#[test]
fn a_shaky_display_gets_one_frame_at_each_refresh_whatever_its_phase() {
    for schedule in SCHEDULES {
        for phase in (0..FRAME_US).step_by(1_500) {
            let mut room = Room::new(schedule, SHAKY, phase);
            room.run_for(3 * SECOND);
            let steps = room.drawn.windows(2).map(|pair| pair[1].frame - pair[0].frame);
            assert!(steps.filter(|&step| step != 1).count() <= 1, "{schedule:?}, {phase}");
        }
    }
}

#[test]
fn the_blended_picture_moves_at_the_speed_of_time_at_any_rate() {
    for schedule in SCHEDULES {
        for rate in [STEADY, FAST, VARIABLE, |_| 13_333, |_| 33_333] {
            let mut room = Room::new(schedule, rate, 5_000);
            room.run_for(4 * SECOND);
            let position = |drawn: &Drawn| f64::from(drawn.frame.0) + f64::from(drawn.fraction);
            for pair in room.drawn.windows(2) {
                let elapsed = (pair[1].at - pair[0].at).as_micros() as f64 / FRAME_US as f64;
                let jolt = position(&pair[1]) - position(&pair[0]) - elapsed;
                assert!(jolt.abs() < 0.15, "{schedule:?}, {}: {jolt}", rate(0));
                assert_eq!(pair[1].status, Status::Racing, "{schedule:?}, {}", rate(0));
            }
            assert_eq!(room.players[0].simulation.stats(Default::default()).stalls, 0);
        }
    }
}

#[test]
fn a_far_node_sleeps_through_datagrams_on_any_display_and_its_screen_does_not_stall() {
    for rate in [STEADY, SHAKY, FAST, VARIABLE, |_| 8_333, |_| 13_333, |_| 33_333] {
        let mut room = Room::new(Schedule::TwoThreads, rate, 5_000);
        room.delay = Duration::from_millis(90);
        room.run_for(4 * SECOND);
        let stalls = |room: &Room| room.players[0].simulation.stats(Default::default()).stalls;
        let before = (stalls(&room), room.wakes);
        let mut listening = 0;
        for _ in 0..20_000 {
            room.step();
            listening += u32::from(room.players[0].wake.unwrap().on_datagram);
        }
        assert_eq!((stalls(&room), listening), (before.0, 0), "{}", rate(0));
        assert!(room.wakes - before.1 <= 2 * 120, "{}: {}", rate(0), room.wakes - before.1);
    }
}

#[test]
fn a_press_of_one_refresh_arrives_while_a_stick_moves() {
    for schedule in SCHEDULES {
        for rate in [STEADY, SHAKY, FAST, VARIABLE] {
            let mut room = Room::new(schedule, rate, 0);
            let first = room.players[0].refreshes;
            let taps = first..first + 20 * 7;
            room.controls = Box::new(move |n| n << 1 | u64::from(taps.contains(&n) && n % 7 == 0));
            room.run_for(4 * SECOND);
            let settled = room.settled();
            assert_eq!(presses(&settled), 20, "{schedule:?}, {}", rate(0));
            assert!(settled.is_sorted_by_key(|bits| bits >> 1), "the stick is never set back");
        }
    }
}

#[test]
fn a_long_freeze_is_reported_to_its_end_and_loses_no_press() {
    for schedule in SCHEDULES {
        for rate in [STEADY, FAST] {
            let mut room = Room::new(schedule, rate, 0);
            let (first, gap) = (room.players[0].refreshes, 300_000 / rate(0));
            let taps = first..first + 10 * gap;
            room.controls =
                Box::new(move |n| n << 1 | u64::from(taps.contains(&n) && n % gap == 0));
            room.is_cut = true;
            room.run_for(4 * SECOND);
            let frozen = room.drawn.iter().filter(|drawn| room.now - drawn.at < 3 * SECOND);
            assert!(frozen.into_iter().all(|drawn| drawn.status == Status::Stalled));
            let stats = room.players[0].simulation.stats(Default::default());
            assert!(stats.stalls == 1 && (228..240).contains(&stats.stalled_frames), "{stats:?}");
            room.is_cut = false;
            room.run_for(3 * SECOND);
            assert_eq!(presses(&room.settled()), 10, "{schedule:?}, {}", rate(0));
        }
    }
}

#[test]
fn a_session_that_is_ticked_once_a_frame_instead_of_when_it_asks_reports_a_freeze_too() {
    let mut table = Table::new(3, &Default::default());
    table.run_until(|table| table.settled(0) >= Frame(30));
    let (session, mut now) = (&mut table.peers[0].session, table.now);
    let statuses: Vec<_> = std::iter::repeat_with(|| {
        now += Duration::from_micros(FRAME_US);
        session.tick(now, 0, |_, _| {}).status
    })
    .take(300)
    .collect();
    assert!(statuses[15..].iter().all(|&status| status == Status::Stalled));
    assert!((285..300).contains(&session.stats().stalled_frames));
}
