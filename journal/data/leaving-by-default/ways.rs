//! What each way to drop a duellist costs it and its rival. An example of crates/guide, with the game of crates/net/tests/leaving.rs.
#![allow(unused_imports)]
use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use skidline_net::{DataFolder, Player, RosterFile, Threads, Udp, fresh_key, fresh_life};
use skidline_sync::{
    Config, Ending, Frame, Game, Outcome, Roster, Seat, Seats, Setup, Statement, Status,
};
use tempfile::TempDir;

/// The lowest seat wins after five seconds. It keeps the last frame that it was told is final.
struct Stroll {
    seats: usize,
    heard: Frame,
}

impl Game for Stroll {
    type State = i32;
    type Input = bool;

    fn start(&mut self) -> i32 {
        0
    }
    fn step(&mut self, frames: &mut i32, _: Frame, _: &[Option<bool>]) {
        *frames += 1;
    }
    fn save(&self, frames: &i32, out: &mut Vec<u8>) {
        out.extend(frames.to_le_bytes());
    }
    fn load(&self, bytes: &[u8]) -> Option<i32> {
        bytes.try_into().ok().map(i32::from_le_bytes)
    }
    fn ranking(&self, frames: &i32) -> Option<Vec<Seat>> {
        (*frames >= 300).then(|| Seats::first(self.seats).iter().collect())
    }
    fn settled(&mut self, frame: Frame, _: &[Option<bool>], _: &i32) {
        self.heard = frame;
    }
}

fn players<const N: usize>(folder: &TempDir, threads: Threads) -> [Player<Stroll>; N] {
    let seats = [(); N].map(|()| (fresh_key(), UdpSocket::bind("127.0.0.1:0").unwrap()));
    let lives = [(); N].map(|()| fresh_life());
    let roster = RosterFile {
        roster: Roster::new("stroll", &seats.each_ref().map(|it| it.0.public()), &lives).unwrap(),
        addresses: seats.iter().map(|it| it.1.local_addr().ok()).collect(),
    };
    PORT.set(roster.addresses[0]);
    seats.map(|(key, socket)| {
        let data = DataFolder::open(&folder.path().join(key.public().to_string())).unwrap();
        let udp = Udp::new(socket, roster.routes(&BTreeMap::new())).unwrap();
        let config = Config { rejoin_window: Duration::from_secs(2), ..Config::default() };
        let life = lives[roster.roster.seat_of(&key.public()).unwrap().index()];
        let setup = Setup { config, ..Setup::new(roster.roster.clone(), key, life) };
        Player::start(Stroll { seats: N, heard: Frame::START }, setup, udp, data, threads).unwrap()
    })
}

fn play(mut player: Player<Stroll>, until: impl Fn(&Player<Stroll>) -> bool) -> Player<Stroll> {
    while !until(&player) {
        assert!(!player.is_done(), "it ended too soon: {:?}", player.ending());
        player.refresh(true).unwrap();
        thread::sleep(Duration::from_millis(8));
    }
    player
}

fn play_to(player: Player<Stroll>, frame: i32) -> Player<Stroll> {
    play(player, |it| it.view().frame >= Frame(frame))
}

fn case(way: &str, at: i32) {
    let (folder, leavers) = (tempfile::tempdir().unwrap(), skidline_net::Leavers::default());
    let [leaver, other] = players(&folder, Threads::Two);
    let port = PORT.get().unwrap();
    thread::scope(|scope| {
        let rival = scope.spawn(|| { let began = std::time::Instant::now(); let it = play(other, |it| it.ending().is_some()); format!("{} after {:.1?}", it.ending().unwrap(), began.elapsed()) });
        let mut leaver = play_to(leaver, at);
        let began = std::time::Instant::now();
        let mut kept = None;
        match way {
            "dropped" => drop(leaver),
            "node without its game" => kept.insert(leaver).leave(),
            _ => { leavers.adopt(&mut leaver); drop(leaver) }
        }
        let took = began.elapsed();
        let bound = UdpSocket::bind(port).map(drop).map_err(|it| it.kind());
        if way == "moved, then the process ends" { leavers.abandon() }
        println!("{way} at {at}: blocked {took:.1?}; its port {bound:?}; rival: {}", rival.join().unwrap());
        kept.map(Player::abandon);
    });
}
thread_local!(static PORT: std::cell::Cell<Option<std::net::SocketAddr>> = const { std::cell::Cell::new(None) });
fn main() {
    thread::scope(|scope| for way in ["dropped", "node without its game", "moved, then the process ends", "moved"].repeat(3) {
        for at in [-1, 150, 285] { scope.spawn(move || case(way, at)); }
    });
}
