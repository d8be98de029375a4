//! Joining a race, and the ways that is refused.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::UdpSocket;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use skidline_net::{
    DataFolder, JoinError, Player, RosterFile, Seating, Threads, Udp, draw_first_life, fresh_key,
    fresh_life,
};
use skidline_sync::{Config, Frame, Game, Roster, Seat, Seats, SecretKey, Setup, SetupError};

/// Over after one frame.
struct Blink;

impl Game for Blink {
    type State = bool;
    type Input = bool;

    fn start(&mut self) -> bool {
        false
    }
    fn step(&mut self, over: &mut bool, _: Frame, _: &[Option<bool>]) {
        *over = true;
    }
    fn save(&self, over: &bool, out: &mut Vec<u8>) {
        out.push((*over).into());
    }
    fn load(&self, bytes: &[u8]) -> Option<bool> {
        Some(bytes == [1])
    }
    fn ranking(&self, over: &bool) -> Option<Vec<Seat>> {
        over.then(|| Seats::first(2).iter().collect())
    }
}

fn socket() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

/// Of the result in `data`. Only a fresh one is passed on.
fn set_age(data: &Path, age: Duration) {
    let result = File::options().append(true).open(DataFolder::new(data).result_path()).unwrap();
    result.set_modified(SystemTime::now() - age).unwrap();
}

fn race(mut player: Player<Blink>) {
    while !player.is_done() {
        player.refresh(false).unwrap();
        std::thread::sleep(Duration::from_millis(8));
    }
    assert!(player.ending().unwrap().result().is_some() && *player.view().state);
}

#[test]
fn a_stranger_is_refused_and_a_finished_race_is_not_run_again() {
    let folder = tempfile::tempdir().unwrap();
    let (keys, sockets) = ([fresh_key(), fresh_key()], [socket(), socket()]);
    let lives = [draw_first_life(), draw_first_life()];
    let roster = RosterFile {
        roster: Roster::new("blink", &keys.each_ref().map(SecretKey::public), &lives).unwrap(),
        addresses: sockets.iter().map(|socket| socket.local_addr().ok()).collect(),
    };
    let join = |key: &SecretKey, socket| -> Result<Player<Blink>, JoinError> {
        let data = DataFolder::open(&folder.path().join(key.public().to_string())).unwrap();
        Player::join(Blink, Config::default(), key.clone(), &roster, socket, data)
    };
    let stranger = join(&fresh_key(), socket());
    assert!(matches!(stranger, Err(JoinError::Setup(SetupError::NotInRoster))));

    std::thread::scope(|scope| {
        for (key, socket) in keys.iter().zip(sockets) {
            let player = join(key, socket).unwrap();
            scope.spawn(|| race(player));
        }
    });
    set_age(&folder.path().join(keys[0].public().to_string()), Duration::from_secs(60));
    let again = join(&keys[0], socket());
    assert!(matches!(again, Err(JoinError::AlreadyOver(statement)) if statement.race == "blink"));

    // Nor does a port that is taken hide that.
    let (taken, key) = (socket(), keys[0].clone());
    let data = DataFolder::new(folder.path().join(key.public().to_string()));
    let seating =
        Seating::take(Setup::new(roster.roster.clone(), key, fresh_life()), data).unwrap();
    let connect = |it: &Seating| Udp::new(it.bind(taken.local_addr()?)?, Default::default());
    assert!(matches!(seating.start(Blink, connect, Threads::Two), Err(JoinError::AlreadyOver(_))));
}

#[test]
fn players_race_with_the_lives_that_they_announced_on_one_thread_or_two() {
    let folder = tempfile::tempdir().unwrap();
    let players = [(); 2].map(|()| (fresh_key(), fresh_life(), socket()));
    let keys = players.each_ref().map(|it| it.0.public());
    let roster = RosterFile {
        roster: Roster::new("blink", &keys, &players.each_ref().map(|it| it.1)).unwrap(),
        addresses: players.iter().map(|it| it.2.local_addr().ok()).collect(),
    };
    std::thread::scope(|scope| {
        for ((key, life, socket), threads) in players.into_iter().zip([Threads::One, Threads::Two])
        {
            let data = DataFolder::open(&folder.path().join(life.to_string())).unwrap();
            let udp = Udp::new(socket, roster.routes(&BTreeMap::new())).unwrap();
            let setup = Setup::new(roster.roster.clone(), key, life);
            let player = Player::start(Blink, setup, udp, data, threads).unwrap();
            scope.spawn(|| race(player));
        }
    });
}

#[test]
fn players_that_have_lost_their_disks_do_not_start_the_race_again() {
    let (keys, lives) = ([fresh_key(), fresh_key()], [draw_first_life(), draw_first_life()]);
    let roster = Roster::new("blink", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
    let run_on_new_disks = |patience| {
        let (folder, sockets) = (tempfile::tempdir().unwrap(), [socket(), socket()]);
        let addresses = sockets.iter().map(|socket| socket.local_addr().ok()).collect();
        let roster = RosterFile { roster: roster.clone(), addresses };
        let mut players = Vec::from_iter(keys.iter().zip(sockets).map(|(key, socket)| {
            let data = DataFolder::new(folder.path().join(key.public().to_string()));
            Player::join(Blink, Config::default(), key.clone(), &roster, socket, data).unwrap()
        }));
        let began = Instant::now();
        while !players.iter().all(Player::is_done) && began.elapsed() < patience {
            for player in &mut players {
                player.refresh(false).unwrap();
            }
            std::thread::sleep(Duration::from_millis(8));
        }
        let started = players.iter().filter(|it| it.view().frame > Frame::START).count();
        players.into_iter().for_each(Player::abandon);
        started
    };
    assert_eq!(run_on_new_disks(Duration::MAX), 2);
    assert_eq!(run_on_new_disks(Duration::from_secs(6)), 0);
}

#[test]
fn a_roster_file_with_no_first_lives_is_refused_whatever_it_asks_for() {
    let (folder, key) = (tempfile::tempdir().unwrap(), fresh_key());
    let mut json =
        serde_json::json!({"race": "blink", "keys": [key.public(), fresh_key().public()]});
    let join = |json: &serde_json::Value| {
        let (roster, data) = (serde_json::from_value(json.clone()), DataFolder::new(folder.path()));
        Player::join(Blink, Config::default(), key.clone(), &roster.unwrap(), socket(), data)
    };
    for asks in [false, true] {
        json["can_run_twice"] = asks.into();
        let refusal = join(&json).err().unwrap();
        assert!(matches!(refusal, JoinError::Setup(skidline_sync::SetupError::NoFirstLives)));
        assert!(refusal.to_string().contains("draw_first_life"), "{refusal}");
    }
    json["first_lives"] = serde_json::json!([draw_first_life(), draw_first_life()]);
    join(&json).unwrap().abandon();
}

#[test]
fn a_restarted_player_passes_on_the_result_that_it_saved() {
    let (folder, sockets) = (tempfile::tempdir().unwrap(), [socket(), socket()]);
    let (keys, lives) = ([fresh_key(), fresh_key()], [draw_first_life(), draw_first_life()]);
    let roster = RosterFile {
        roster: Roster::new("blink", &keys.each_ref().map(SecretKey::public), &lives).unwrap(),
        addresses: sockets.iter().map(|socket| socket.local_addr().ok()).collect(),
    };
    let join = |seat: usize, data: &str| {
        let (key, socket) = (keys[seat].clone(), sockets[seat].try_clone().unwrap());
        let data = DataFolder::new(folder.path().join(data));
        Player::join(Blink, Config::default(), key, &roster, socket, data)
    };
    std::thread::scope(|scope| {
        for player in [join(0, "0"), join(1, "1")] {
            scope.spawn(|| race(player.unwrap()));
        }
    });
    // Or the straggler would find the result in what was sent to its first process.
    for socket in &sockets {
        socket.set_nonblocking(true).unwrap();
        while socket.recv(&mut [0; 2048]).is_ok() {}
    }
    let mut straggler = join(1, "empty").unwrap();
    std::thread::scope(|scope| {
        set_age(&folder.path().join("0"), Duration::ZERO);
        scope.spawn(|| assert!(matches!(join(0, "0"), Err(JoinError::AlreadyOver(_)))));
        while !straggler.is_done() {
            straggler.refresh(false).unwrap();
            std::thread::sleep(Duration::from_millis(8));
        }
    });
    assert!(straggler.ending().unwrap().result().is_some());
}

#[test]
fn a_second_launch_gives_way_to_a_game_that_runs_and_not_to_one_that_is_frozen() {
    let (folder, key) = (tempfile::tempdir().unwrap(), fresh_key());
    let (keys, lives) =
        ([key.public(), fresh_key().public()], [draw_first_life(), draw_first_life()]);
    let roster =
        RosterFile { roster: Roster::new("blink", &keys, &lives).unwrap(), addresses: vec![] };
    let join = |data: &str| {
        let data = DataFolder::new(folder.path().join(data));
        Player::join(Blink, Config::default(), key.clone(), &roster, socket(), data)
    };
    let mut first = join("first").unwrap();
    std::thread::scope(|scope| {
        let second = scope.spawn(|| join("second").map(Player::abandon));
        while !second.is_finished() {
            first.refresh(false).unwrap();
            std::thread::sleep(Duration::from_millis(8));
        }
        assert!(matches!(second.join().unwrap(), Err(JoinError::SeatTaken(_))));
    });
    // Its thread that talks runs on.
    join("third").unwrap().abandon();
    first.abandon();
}
