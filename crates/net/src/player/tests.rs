use std::net::UdpSocket;

use skidline_sync::{PerSeat, SecretKey};
use tempfile::TempDir;

use super::*;
use crate::{Udp, fresh_key, fresh_life};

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
