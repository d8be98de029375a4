//! A launch whose port a frozen process has.

#![cfg(target_os = "linux")]

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use skidline_net::{SeatLock, Transport, Udp, bind_seat, fresh_key, fresh_life};
use skidline_sync::{PerSeat, Roster, Seat};

/// A seat and its address, with the socket and the lock of a process that has just frozen.
fn held(port: u16) -> (Roster, Seat, SocketAddr, (UdpSocket, SeatLock)) {
    let (keys, lives) = ([(); 2].map(|()| fresh_key().public()), [(); 2].map(|()| fresh_life()));
    let (roster, seat) = (Roster::new("frozen", &keys, &lives).unwrap(), Seat::new(0).unwrap());
    // At an address of this process's own, nobody else takes the port.
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let address = ([127, a + 1, b, c], port).into();
    let lock = SeatLock::take(&roster, seat, lives[0]).unwrap();
    (roster, seat, address, (UdpSocket::bind(address).unwrap(), lock))
}

/// Whether it gets what is sent to the roster's port.
fn takes_the_port_over(port: u16, hears_a_rival: bool, frozen_ends: bool) -> bool {
    let (roster, seat, address, frozen) = held(port);
    let mut udp = Udp::new(bind_seat(&roster, seat, address).unwrap(), PerSeat::default()).unwrap();
    let rival = UdpSocket::bind("127.0.0.1:0").unwrap();
    if hears_a_rival {
        udp.follow(Seat::new(1).unwrap(), rival.local_addr().unwrap());
    }
    udp.receive(|_| ()).unwrap();
    let _still_frozen = (!frozen_ends).then_some(frozen);
    let mut has_heard = false;
    for _ in 0..100 {
        rival.send_to(b"anybody there?", address).unwrap();
        udp.receive(|_| has_heard = true).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    has_heard
}

#[test]
fn one_that_hears_nobody_moves_to_the_port_once_it_is_free() {
    assert!(takes_the_port_over(7500, false, true));
}

#[test]
fn one_that_is_reached_where_it_is_stays_there() {
    assert!(!takes_the_port_over(7501, true, true));
}

#[test]
#[should_panic = "known issue R666"]
fn one_that_hears_nobody_has_the_port_though_the_frozen_one_is_never_ended() {
    assert!(takes_the_port_over(7502, false, false), "known issue R666");
}

#[test]
fn a_holder_that_ends_while_it_is_watched_leaves_the_port_free() {
    let (roster, seat, address, holder) = held(7503);
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(500));
        drop(holder);
    });
    assert!(bind_seat(&roster, seat, address).is_ok());
}
