// As time.c, in Rust, and with BEVY set through the plugin.
#![allow(unsafe_code)]
use std::{thread::sleep, time::Duration};

use bevy_ecs::prelude::*;
use skidline_bevy::*;
use skidline_net::{DataFolder, Launch, Threads, fresh_key};
use skidline_party::{Event, OverUdp, Party};
use skidline_sync::{Frame, Game, Racer, Seat};

unsafe extern "C" {
    fn clock_gettime(clock: i32, time: &mut [i64; 2]) -> i32;
}

fn spent<T>(call: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        let mut time = [0; 2];
        unsafe { clock_gettime(3, &mut time) };
        time[0] as f64 * 1e6 + time[1] as f64 / 1e3
    };
    let began = now();
    (call(), now() - began)
}

fn time<T>(name: &str, call: impl FnOnce() -> T) -> T {
    let (done, took) = spent(call);
    println!("{name} {took:.1}");
    done
}

fn nap() {
    sleep(Duration::from_secs(1) / 60)
}

fn order(bots: u8) -> Vec<Racer> {
    (0..bots).map(Racer::Bot).chain(Seat::new(0).map(Racer::Seat)).collect()
}

struct Solo(u8, usize);

impl Game for Solo {
    type State = Vec<u8>;
    type Input = bool;
    fn start(&mut self) -> Vec<u8> { vec![0; self.1] }
    fn step(&mut self, state: &mut Vec<u8>, frame: Frame, _: &[Option<bool>]) { state[0] = frame.0 as u8 }
    fn ranking(&self, state: &Vec<u8>) -> Option<Vec<Seat>> { (state[0] >= 60).then(|| Vec::from_iter(Seat::new(0))) }
    fn order(&self, _: &Vec<u8>) -> Vec<Racer> { order(self.0) }
    fn save(&self, state: &Vec<u8>, out: &mut Vec<u8>) { out.extend(state) }
    fn load(&self, bytes: &[u8]) -> Option<Vec<u8>> { Some(bytes.into()) }
}

#[derive(Resource, Clone, serde::Serialize, serde::Deserialize)]
struct Ballast(Vec<u8>);

fn race<G: Game<Input = bool>>(game: G, bots: u8) {
    let launch = Launch::begin(fresh_key(), b"party").unwrap();
    let udp = OverUdp::new(launch.bind("127.0.0.1:0".parse().unwrap()).unwrap()).unwrap();
    let mut party = Party::host(launch, Default::default(), udp).unwrap();
    party.set_ready(true);
    party.start().unwrap();
    loop {
        match party.poll() {
            Some(Event::Load(_)) => party.loaded(),
            Some(Event::Go) => break,
            _ => nap(),
        }
    }
    let (mut player, mut all) = (party.race(game, DataFolder::new("data"), Threads::Two).unwrap(), 0.0);
    while !player.is_done() {
        all += spent(|| player.refresh(false).unwrap().frame).1;
        nap();
    }
    println!("race {all:.1}");
    let result = player.ending().unwrap().result().unwrap();
    let placings = time("result", || result.verify(player.roster()).unwrap().placings());
    time("score", || party.score(result).unwrap());
    assert_eq!([time("table", || party.cup().table).len(), placings.len()], [usize::from(bots) + 1; 2]);
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    if let [_, _, url, name, choice] = &args[..] {
        use skidline_ranked::{Entry, Event, Member, Options};
        let mut member = Member::open(Options { url: url.clone(), data: name.into(), ..Options::default() }).unwrap();
        time("queue", || member.queue(Entry { choice: choice.clone(), ..Entry::default() }));
        while !matches!(member.poll(), Some(Event::Called)) {
            nap();
        }
        let call = &member.race().unwrap().call;
        std::hint::black_box(time("call", || (call.seed(), call.entrants.clone())));
        return;
    }
    let (bots, size): (u8, usize) = (args[0].parse().unwrap(), args[1].parse().unwrap());
    if std::env::var_os("BEVY").is_none() {
        return race(Solo(bots, size), bots);
    }
    let mut app = bevy_app::App::new();
    app.add_plugins(SkidlinePlugin::<bool>::default()).rollback_resource::<Ballast>();
    app.add_systems(RollbackStartup, move |mut commands: Commands| commands.insert_resource(Ballast(vec![0; size])));
    if bots > 0 {
        app.rollback_resource::<Order>();
        app.add_systems(RollbackStartup, move |mut commands: Commands| commands.insert_resource(Order(order(bots))));
    }
    app.add_systems(RollbackSchedule, |frame: Res<RollbackFrame>, mut board: ResMut<Scoreboard>| {
        (board.standings, board.over) = (Vec::from_iter(Seat::new(0)), frame.0.0 >= 60);
    });
    race(RollbackGame::<bool>::new(app.world_mut(), 1), bots);
}
