//! timed rust|bevy BYTES: as timed.c. It needs skidline-{bevy,net,sync}, skidline-watch with `webrtc`, bevy_app, bevy_ecs and serde.
use bevy_app::App;
use bevy_ecs::prelude::*;
use skidline_bevy::*;
use skidline_net::{DataFolder, Player, Threads, Udp, fresh_key, fresh_life, now};
use skidline_sync::{Frame, Game, PacedCheck, Roster, Seat, Seats, Setup};
use skidline_watch::{Carrier, OnAir, Spectator};
use std::{net::UdpSocket, thread::sleep, time::Duration};

unsafe extern "C" { fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32; }
fn timed<T>(sum: &mut f64, call: impl FnOnce() -> T) -> T {
    let us = || { let mut t = [0; 2]; unsafe { clock_gettime(3, &mut t) }; t[0] as f64 * 1e6 + t[1] as f64 / 1e3 };
    let (began, answer) = (us(), call());
    *sum += (us() - began) / 240.0;
    answer
}
fn touch(state: &mut [u8], frame: Frame, input: Option<u64>) {
    state[..4].copy_from_slice(&frame.0.to_le_bytes());
    state[4 + frame.0 as usize * 4099 % (state.len() - 4)] ^= input.unwrap_or(0) as u8 | 16;
}
struct Flat(usize);
impl Game for Flat {
    type State = Vec<u8>;
    type Input = u64;
    fn start(&mut self) -> Vec<u8> { vec![0; self.0] }
    fn step(&mut self, state: &mut Vec<u8>, frame: Frame, inputs: &[Option<u64>]) { touch(state, frame, inputs[0]) }
    fn save(&self, state: &Vec<u8>, out: &mut Vec<u8>) { out.extend(state) }
    fn load(&self, bytes: &[u8]) -> Option<Vec<u8>> { Some(bytes.into()) }
    fn ranking(&self, state: &Vec<u8>) -> Option<Vec<Seat>> { (state[0] >= 239).then(|| Seats::first(1).iter().collect()) }
}
#[derive(Resource, Clone, serde::Serialize, serde::Deserialize)]
struct Block(Vec<u8>);
fn app(bytes: usize) -> (RollbackGame<u64>, App) {
    let mut app = App::new();
    app.add_plugins(SkidlinePlugin::<u64>::default()).rollback_resource::<Block>();
    app.add_systems(RollbackStartup, move |mut commands: Commands| commands.insert_resource(Block(vec![0; bytes])));
    app.add_systems(RollbackSchedule, |frame: Res<RollbackFrame>, inputs: Res<PlayerInputs<u64>>, mut block: ResMut<Block>, mut board: ResMut<Scoreboard>| {
        touch(&mut block.0, frame.0, inputs[Seat::new(0).unwrap()]);
        (board.standings, board.over) = (Seats::first(1).iter().collect(), frame.0.0 >= 239);
    });
    (RollbackGame::new(app.world_mut(), 1), app)
}
fn race<G: Game + Send + 'static>(raced: G, watched: G) -> (Player<G>, OnAir, Spectator<G, Box<dyn Carrier + Send>>) {
    let (key, life, here, mut watched) = (fresh_key(), fresh_life(), "127.0.0.1:0".parse().unwrap(), Some(watched));
    let roster = Roster::alone("timed", key.public(), life).unwrap();
    let (on_air, observer) = OnAir::at(here, &roster, Duration::ZERO).unwrap();
    let udp = Udp::new(UdpSocket::bind(here).unwrap(), Default::default()).unwrap();
    let mut player = Player::start(raced, Setup::new(roster, key, life), udp, DataFolder::new("data"), Threads::Two).unwrap();
    player.observe(observer);
    let spectator = Spectator::open(&on_air.link().unwrap(), Box::new(move |_| watched.take()), &Default::default()).unwrap();
    (player, on_air, spectator)
}
fn main() {
    let args = Vec::from_iter(std::env::args());
    let (bytes, input, refresh) = (args[2].parse().unwrap(), |frame: Frame, _| Some(frame.0 as u64 & 1), Duration::from_secs(1) / 60);
    let [mut checked, mut raced, mut watched] = [0.0; 3];
    if args[1] == "rust" {
        timed(&mut checked, || { let mut check = PacedCheck::new(Flat(bytes), 1, 240, input); while check.poll().transpose().unwrap().is_none() {} });
        let (mut player, _on_air, mut spectator) = race(Flat(bytes), Flat(bytes));
        while !spectator.is_done(now()) {
            timed(&mut raced, || player.is_done() || player.refresh(1).unwrap().is_new);
            timed(&mut watched, || spectator.tick(now()));
            sleep(refresh);
        }
        spectator.result().unwrap();
    } else {
        let [(game, mut checker), (racers, mut racer), (watchers, mut watcher)] = [bytes; 3].map(app);
        checker.insert_resource(DeterminismCheck::new(game, 1, 240, input));
        timed(&mut checked, || while checker.world().resource::<DeterminismCheck<u64>>().verdict().cloned().transpose().unwrap().is_none() { checker.update() });
        let (player, _on_air, spectator) = race(racers, watchers);
        racer.insert_resource(Session(player));
        watcher.insert_resource(Watching::new(spectator));
        while !watcher.world().resource::<Watching<u64>>().lock().is_done(now()) {
            if !racer.world().resource::<Session<u64>>().is_done() { timed(&mut raced, || racer.update()) }
            timed(&mut watched, || watcher.update());
            sleep(refresh);
        }
        watcher.world().resource::<Watching<u64>>().lock().result().unwrap();
    }
    println!("{checked:.0}\t{raced:.0}\t{watched:.0}");
}
