//! A game that is launched again with the same key.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skidline_net::SeatTaken;
use skidline_sync::{PublicKey, Time, Wake};

use super::*;

fn try_again(key: &SecretKey) -> Option<SeatTaken> {
    Launch::begin(key.clone(), b"party").err()
}

#[test]
fn a_second_launch_is_kept_out_between_races_though_the_game_is_busy() {
    let key = fresh_key();
    let party = Party::host(launch(&key), Options::default(), udp(&key)).unwrap();
    assert_eq!(try_again(&key), Some(SeatTaken));
    assert!(!party.is_replaced());
    drop(party);
    assert_eq!(try_again(&key), None);
}

#[test]
fn it_is_kept_out_of_a_race_in_which_the_game_only_refreshes() {
    let (key, folder) = (fresh_key(), tempfile::tempdir().unwrap());
    let mut party = Party::host(launch(&key), Options::default(), udp(&key)).unwrap();
    let mut player = to_the_start(&mut party, 1, i32::MAX, folder.path());
    let second = thread::spawn(move || try_again(&key));
    until(|| player.refresh(false).ok().filter(|_| second.is_finished()).map(drop));
    assert_eq!(second.join().unwrap(), Some(SeatTaken));
}

#[test]
fn a_player_that_outlives_its_party_keeps_nobody_out_of_the_next() {
    let (key, folder) = (fresh_key(), tempfile::tempdir().unwrap());
    let mut party = Party::host(launch(&key), Options::default(), udp(&key)).unwrap();
    let mut player = to_the_start(&mut party, 1, i32::MAX, folder.path());
    drop(party);
    let next = thread::spawn(move || try_again(&key));
    until(|| player.refresh(false).ok().filter(|_| next.is_finished()).map(drop));
    assert_eq!(next.join().unwrap(), None);
}

#[test]
fn one_beside_a_frozen_game_rejoins_from_another_port_and_the_first_is_told() {
    let (mut parties, key) = (gather(3, udp), fresh_key());
    let invitation = parties[0].invitation();
    let race = |party: &mut Party| {
        let folder = tempfile::tempdir().unwrap();
        let player = to_the_start(party, 4, 1200, folder.path());
        to_the_end(party, player);
    };
    let (_first, second) = thread::scope(|scope| {
        parties.iter_mut().for_each(|it| drop(scope.spawn(|| race(it))));
        let (socket, folder) = (socket(), tempfile::tempdir().unwrap());
        let (port, network) = (socket.local_addr().unwrap(), OverUdp::new(socket).unwrap());
        let mut first =
            Party::join(launch(&key), &invitation, Options::default(), network).unwrap();
        let mut frozen = to_the_start(&mut first, 4, 1200, folder.path());
        until(|| frozen.refresh(false).ok().filter(|it| it.frame.0 > 30).map(drop));

        let launch = launch(&key);
        let network = OverUdp::new(launch.bind(port).unwrap()).unwrap();
        let mut second =
            Party::join(launch, &first.way_back(), Options::default(), network).unwrap();
        until(|| first.is_replaced().then_some(()));
        race(&mut second);
        frozen.abandon();
        (first, second)
    });
    assert!(!second.is_replaced());
}

/// It counts what it is given to send.
struct Counter(Arc<AtomicUsize>);

impl Network for Counter {
    fn send(&mut self, _: &PublicKey, _: &[u8]) {
        self.0.fetch_add(1, Relaxed);
    }
    fn receive(&mut self, _: &mut dyn FnMut(&[u8], Time)) -> std::io::Result<bool> {
        Ok(false)
    }
    fn wait(&mut self, wake: Wake) -> std::io::Result<()> {
        thread::sleep(wake.at - skidline_net::now());
        Ok(())
    }
}

#[test]
fn a_party_that_was_passed_over_calls_nobody_until_the_later_launch_has_gone() {
    let (key, sent) = (fresh_key(), Arc::new(AtomicUsize::new(0)));
    let host = Contact { key: fresh_key().public(), address: Vec::new() };
    // Neither beats, so each is frozen.
    let (first, second) = (launch(&key), launch(&key));
    until(|| first.is_passed_over().then_some(()));
    let (invitation, network) = (Invitation::open([7; 16], host), Counter(sent.clone()));
    let party = Party::join(first, &invitation, Options::default(), network).unwrap();
    thread::sleep(Duration::from_secs(1));
    assert_eq!((party.is_replaced(), sent.load(Relaxed)), (true, 0));
    drop(second);
    until(|| (sent.load(Relaxed) > 0).then_some(()));
}
