//! timed rust|bevy|entities SEATS BYTES FRAMES: every seat in one process, on loopback. An example of crates/bevy.
#![allow(unsafe_code)]
use bevy_app::App;
use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_net::{DataFolder, Player, RosterFile, draw_first_life, fresh_key, fresh_life};
use skidline_sync::{Config, Frame, Game, RaceResult, Roster, Seat, Seats, check_determinism};
use std::{net::UdpSocket, thread, time::{Duration, Instant}};

unsafe extern "C" { fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32; }
/// Microseconds of CPU: 2 is the process, 3 this thread.
fn cpu(clock: i32) -> f64 { let mut t = [0; 2]; unsafe { clock_gettime(clock, &mut t) }; t[0] as f64 * 1e6 + t[1] as f64 / 1e3 }

#[derive(Resource, Clone, Copy)]
struct Flat { seats: usize, bytes: usize, frames: i32 }
fn touch(state: &mut [u8], frame: Frame, sum: u64) {
    state[..4].copy_from_slice(&frame.0.to_le_bytes());
    state[4 + frame.0 as usize * 4099 % (state.len() - 4)] ^= sum as u8 | 16;
}
impl Game for Flat {
    type State = Vec<u8>;
    type Input = u64;
    fn buttons(&self) -> u64 { 1 }
    fn start(&mut self) -> Vec<u8> { vec![0; self.bytes] }
    fn step(&mut self, state: &mut Vec<u8>, frame: Frame, inputs: &[Option<u64>]) { touch(state, frame, inputs.iter().flatten().sum()) }
    fn save(&self, state: &Vec<u8>, out: &mut Vec<u8>) { out.extend(state) }
    fn load(&self, bytes: &[u8]) -> Option<Vec<u8>> { Some(bytes.into()) }
    fn ranking(&self, state: &Vec<u8>) -> Option<Vec<Seat>> {
        (i32::from_le_bytes(state[..4].try_into().unwrap()) >= self.frames).then(|| Seats::first(self.seats).iter().collect())
    }
}

#[derive(Resource, Clone, Serialize, Deserialize)]
struct Block(Vec<u8>);
#[derive(Component, Clone, Serialize, Deserialize)]
struct Body([f32; 16]);
fn app(flat: Flat, entities: bool) -> App {
    let mut app = App::new();
    app.add_plugins(SkidlinePlugin::<u64>::default()).rollback_resource::<Block>().rollback_component::<Body>();
    app.add_systems(RollbackStartup, move |mut commands: Commands| {
        commands.insert_resource(Block(vec![0; if entities { 8 } else { flat.bytes }]));
        if entities { commands.spawn_batch(vec![Body([0.0; 16]); flat.bytes / 64]) }
    });
    app.add_systems(RollbackSchedule, move |frame: Res<RollbackFrame>, inputs: Res<PlayerInputs<u64>>, mut block: ResMut<Block>, mut board: ResMut<Scoreboard>| {
        let seats = Seats::first(flat.seats);
        touch(&mut block.0, frame.0, seats.iter().filter_map(|it| inputs[it]).sum());
        (board.standings, board.over) = (seats.iter().collect(), frame.0.0 >= flat.frames);
    });
    app
}

fn time<G: Game<Input = u64>, S>(flat: Flat, make: impl Fn() -> (G, Option<App>), seat: impl Fn(Player<G>, Option<App>) -> S, refresh: impl Fn(&mut S, u64) -> (Frame, bool)) {
    let began = cpu(3);
    check_determinism(&mut make().0, flat.seats, 120, |frame: Frame, _| Some(frame.0 as u64 & 1)).unwrap();
    let checked = (cpu(3) - began) / 120.0;
    let all = Vec::from_iter((0..flat.seats).map(|_| (fresh_key(), draw_first_life(), UdpSocket::bind("127.0.0.1:0").unwrap())));
    let roster = RosterFile {
        roster: Roster::new(fresh_life().to_string(), &Vec::from_iter(all.iter().map(|it| it.0.public())), &Vec::from_iter(all.iter().map(|it| it.1))).unwrap(),
        addresses: all.iter().map(|it| it.2.local_addr().ok()).collect(),
    };
    let began = cpu(3);
    let mut seats = Vec::from_iter(all.into_iter().enumerate().map(|(at, (key, _, socket))| {
        let (game, app) = make();
        seat(Player::join(game, Config::default(), key, &roster, socket, DataFolder::new(at.to_string())).unwrap(), app)
    }));
    let (joined, from, clock, mut to) = ((cpu(3) - began) / flat.seats as f64, [cpu(3), cpu(2)], Instant::now(), None);
    for turn in 1u32.. {
        let now = Vec::from_iter(seats.iter_mut().enumerate().map(|(at, it)| refresh(it, (turn as u64 + 3 * at as u64) / 10 % 2)));
        if to.is_none() && now[0].0.0 >= flat.frames { to = Some(([cpu(3), cpu(2)], clock.elapsed())) }
        if now.iter().all(|it| it.1) { break }
        thread::sleep((clock + turn * Duration::from_secs(1) / 60).saturating_duration_since(Instant::now()));
    }
    let began = cpu(3);
    RaceResult::from_json(&std::fs::read_to_string("0/result.json").unwrap()).unwrap().verify(&roster.roster).unwrap();
    let ((to, took), each) = (to.unwrap(), flat.seats as f64 * flat.frames as f64);
    println!("{checked:.0}\t{joined:.0}\t{:.0}\t{:.0}\t{:.0}\t{:.1}", (to[0] - from[0]) / each, (to[1] - from[1]) / each, cpu(3) - began, took.as_secs_f64());
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let flat = Flat { seats: args[2].parse().unwrap(), bytes: args[3].parse().unwrap(), frames: args[4].parse().unwrap() };
    if args[1] == "rust" {
        return time(flat, || (flat, None), |it, _| it, |it, input| (it.refresh(input).unwrap().frame, it.is_done()));
    }
    let make = || { let mut app = app(flat, args[1] == "entities"); (RollbackGame::<u64>::new(app.world_mut(), flat.seats), Some(app)) };
    time(flat, make, |it, app| { let mut app = app.unwrap(); app.insert_resource(Session(it)); app }, |app, input| {
        app.insert_resource(LocalInput(input)).update();
        let session = app.world().resource::<Session<u64>>();
        (session.view().frame, session.is_done())
    });
}
