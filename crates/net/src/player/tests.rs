use std::net::UdpSocket;

use skidline_sync::{PerSeat, SecretKey};
use tempfile::TempDir;

use super::*;
use crate::{Leavers, Route, Udp, fresh_key, fresh_life};

struct Idle;

impl Game for Idle {
    type State = ();
    type Input = bool;

    fn start(&mut self) {}
    fn step(&mut self, _: &mut (), _: Frame, _: &[Option<bool>]) {}
    fn save(&self, _: &(), _: &mut Vec<u8>) {}
    fn load(&self, _: &[u8]) -> Option<()> {
        Some(())
    }
    fn ranking(&self, _: &()) -> Option<Vec<Seat>> {
        None
    }
}

fn player(folder: &TempDir) -> Player<Idle> {
    let keys = [fresh_key(), fresh_key()];
    let lives = [fresh_life(), fresh_life()];
    let roster = Roster::new("idle", &keys.each_ref().map(SecretKey::public), &lives);
    let [key, _] = keys;
    let setup = Setup::new(roster.unwrap(), key, lives[0]);
    let udp = Udp::new(UdpSocket::bind("127.0.0.1:0").unwrap(), PerSeat::default()).unwrap();
    let data = DataFolder::new(folder.path());
    Player::start(Idle, setup, udp, data, Threads::One).unwrap()
}

/// Both have just begun to race, and run only as they are refreshed.
fn duel(folder: &TempDir) -> [Player<Idle>; 2] {
    let (keys, lives) = ([fresh_key(), fresh_key()], [fresh_life(), fresh_life()]);
    let roster = Roster::new("idle", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let route = |it: &UdpSocket| Route::Roaming(it.local_addr().unwrap());
    let routes = PerSeat::from_fn(|seat| sockets.get(seat.index()).map(route).unwrap_or_default());
    let mut players = [0, 1].map(|seat| {
        let setup = Setup::new(roster.clone(), keys[seat].clone(), lives[seat]);
        let udp = Udp::new(sockets[seat].try_clone().unwrap(), routes).unwrap();
        let data = DataFolder::new(folder.path().join(seat.to_string()));
        Player::start(Idle, setup, udp, data, Threads::One).unwrap()
    });
    while players.iter_mut().map(|it| it.refresh(false).unwrap().frame).min() < Some(Frame(10)) {
        thread::sleep(UNSEEN_REFRESH);
    }
    players
}

fn take_turns(line: &mut Line, turns: usize) {
    let Some(Place::Here(turn)) = &mut line.node else { panic!("it has one thread") };
    for _ in 0..turns {
        turn().unwrap();
    }
}

/// Every datagram wakes the node for a turn, even a stranger's junk.
#[test]
fn turns_that_the_game_misses_leave_one_bulletin() {
    let folder = tempfile::tempdir().unwrap();
    let mut player = player(&folder);
    let line = player.line.get_mut();
    take_turns(line, 1_000);
    let waiting = std::iter::from_fn(|| line.receive().unwrap()).count();
    player.abandon();
    assert_eq!(waiting, 1);
}

#[test]
fn an_ending_that_is_told_once_outlasts_later_turns() {
    let folder = tempfile::tempdir().unwrap();
    let mut player = player(&folder);
    let line = player.line.get_mut();
    take_turns(line, 1);
    let (feed, standing) = line.receive().unwrap().unwrap();
    line.bulletin.post(feed, Standing { ending: Some(Ending::Left), ..standing });
    take_turns(line, 2);
    let (_, standing) = line.receive().unwrap().unwrap();
    player.abandon();
    assert_eq!(standing.ending, Some(Ending::Left));
}

#[test]
fn an_adopted_leaver_keeps_a_second_launch_out() {
    let (folder, leavers) = (tempfile::tempdir().unwrap(), Leavers::default());
    let [mut leaver, paused] = duel(&folder);
    let (roster, seat) = (leaver.roster().clone(), leaver.seat());
    leavers.adopt(&mut leaver);
    drop(leaver);
    let second = SeatLock::take(&roster, seat, fresh_life());
    leavers.abandon();
    paused.abandon();
    assert!(second.is_err());
}

#[test]
fn one_that_nobody_hears_gives_way_to_a_launch_that_has_raced_in_its_seat() {
    let (folder, leavers) = (tempfile::tempdir().unwrap(), Leavers::default());
    let [mut frozen, paused] = duel(&folder);
    let mut second = SeatLock::take(frozen.roster(), frozen.seat(), fresh_life()).unwrap();
    second.note_racing();
    leavers.adopt(&mut frozen);
    drop(frozen);
    // It would otherwise wait for its rival for longer than a window.
    let window_closes = now() + skidline_sync::Config::default().rejoin_window;
    while !leavers.is_done() && now() < window_closes {
        second.beat();
        thread::sleep(UNSEEN_REFRESH);
    }
    let has_given_way = leavers.is_done();
    leavers.abandon();
    paused.abandon();
    assert!(has_given_way);
}

/// Loses everything, and says that a relay carries two seats.
struct ByRelay;

impl Transport for ByRelay {
    type Source = ();

    fn send(&mut self, _: Seat, _: &[u8]) {}
    fn flush(&mut self) {}
    fn receive(&mut self, _: impl FnMut(crate::Arrival<()>)) -> io::Result<bool> {
        Ok(false)
    }
    fn follow(&mut self, _: Seat, (): ()) {}
    fn relayed(&self) -> Seats {
        Seats::first(2)
    }
    fn wait(&mut self, _: Wake) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn the_summary_counts_the_links_that_a_relay_carries() {
    let (folder, key, life) = (tempfile::tempdir().unwrap(), fresh_key(), fresh_life());
    let setup = Setup::new(Roster::alone("idle", key.public(), life).unwrap(), key, life);
    let data = DataFolder::new(folder.path());
    let mut player = Player::start(Idle, setup, ByRelay, data, Threads::One).unwrap();
    while player.refresh(false).unwrap().frame < Frame(10) {
        thread::sleep(UNSEEN_REFRESH);
    }
    let summary = player.summary();
    player.abandon();
    assert_eq!(summary.relayed_links, 2);
}
