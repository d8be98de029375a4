//! The UDP transport, on loopback.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use skidline_net::{Route, Transport, Udp, now};
use skidline_sync::{Bytes, PerSeat, Roster, Seat, SecretKey, Time, Wake};

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

/// A transport with these routes to seats 0, 1 and so on, and its own address.
fn udp(routes: &[Route]) -> (Udp, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let routes = PerSeat::from_fn(|seat| routes.get(seat.index()).copied().unwrap_or_default());
    (Udp::new(socket, routes).unwrap(), address)
}

fn send(udp: &mut Udp, to: usize, datagram: &[u8]) {
    udp.send(seat(to), datagram);
    udp.flush();
}

/// Waits for `count` datagrams.
fn receive(udp: &mut Udp, count: usize) -> Vec<(Vec<u8>, Time, SocketAddr)> {
    let give_up = now() + Duration::from_secs(20);
    let mut got = Vec::new();
    while got.len() < count {
        assert!(now() < give_up, "only {} of {count} datagrams came", got.len());
        udp.wait(Wake { at: give_up, on_datagram: true }).unwrap();
        udp.receive(|arrival| got.push((arrival.bytes.to_vec(), arrival.at, arrival.source)))
            .unwrap();
    }
    got
}

/// Waits for a datagram, and takes in all that have come. They must be probes or their answers.
fn take_probes(udp: &mut Udp) {
    udp.wait(Wake { at: now() + Duration::from_secs(20), on_datagram: true }).unwrap();
    while udp.receive(|it| panic!("{:?} is no probe", it.bytes)).unwrap() {}
}

fn roster(race: &str) -> Roster {
    let keys = [0, 1, 2].map(|it| SecretKey::from_seed([it; 32]).public());
    Roster::new(race, &keys, &[Bytes::default(); 3]).unwrap()
}

#[test]
fn more_than_a_batch_arrives_whole_past_bad_routes() {
    let (mut listener, address) = udp(&[]);
    let wrong_family = Route::Roaming("[::1]:9".parse().unwrap());
    let closed = Route::Roaming("127.0.0.1:1".parse().unwrap());
    let (mut sender, from) = udp(&[wrong_family, closed, Route::Unknown, Route::Roaming(address)]);
    let datagrams: Vec<_> = (0..50).map(|n| vec![n; usize::from(n) * 24]).collect();
    for datagram in &datagrams {
        (0..4).for_each(|to| sender.send(seat(to), datagram));
    }
    sender.flush();
    let mut got = receive(&mut listener, datagrams.len());
    got.sort();
    assert!(got.iter().map(|(bytes, ..)| bytes).eq(&datagrams));
    assert!(got.iter().all(|&(.., source)| source == from));
    sender.receive(|_| panic!("nothing was sent to it")).unwrap();
}

#[test]
fn an_overlong_datagram_is_dropped_not_cut() {
    let (mut listener, address) = udp(&[]);
    let (mut sender, _) = udp(&[Route::Roaming(address)]);
    send(&mut sender, 0, &[1; 4000]);
    send(&mut sender, 0, b"short");
    assert_eq!(receive(&mut listener, 1)[0].0, b"short");
}

#[test]
fn a_seat_is_followed_unless_pinned() {
    let (mut first, old) = udp(&[]);
    let (mut second, new) = udp(&[]);
    let (mut sender, _) = udp(&[Route::Roaming(old), Route::Pinned(old), Route::Unknown]);
    for to in 0..3 {
        sender.follow(seat(to), new);
        if to != 1 {
            take_probes(&mut second);
            take_probes(&mut sender);
        }
    }
    (0..3).for_each(|to| send(&mut sender, to, &[to as u8]));
    assert_eq!(receive(&mut first, 1)[0].0, [1]);
    let mut followed: Vec<_> = receive(&mut second, 2).iter().map(|got| got.0[0]).collect();
    followed.sort();
    assert_eq!(followed, [0, 2]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_sleeper_is_not_woken_and_still_learns_when_datagrams_came() {
    let (mut listener, address) = udp(&[]);
    let (mut sender, _) = udp(&[Route::Roaming(address)]);
    // The kernel turns timestamps on in the background, so the first few may be taken on reading.
    let timed = (0..100).any(|_| {
        send(&mut sender, 0, b"early");
        let at = now() + Duration::from_millis(30);
        listener.wait(Wake { at, on_datagram: false }).unwrap();
        assert!(now() >= at);
        receive(&mut listener, 1)[0].1 < at
    });
    assert!(timed);
}

/// A network card may join the datagrams of one sender. On loopback the sender has to.
#[test]
#[cfg(target_os = "linux")]
fn datagrams_that_were_joined_on_the_way_arrive_apart() {
    use nix::sys::socket::{setsockopt, sockopt};
    let (mut listener, address) = udp(&[]);
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    // A kernel that can't do this joins none either.
    if setsockopt(&sender, sockopt::UdpGsoSegment, &1000).is_ok() {
        sender.send_to(&[7; 3000], address).unwrap();
        assert!(receive(&mut listener, 3).iter().all(|(bytes, ..)| *bytes == [7; 1000]));
    }
}

/// A listener with a caller in its queue is always readable, and refuses every read.
#[test]
#[cfg(target_os = "linux")]
fn a_socket_that_fails_at_every_read_lets_its_peer_sleep() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut udp =
        Udp::new(std::os::fd::OwnedFd::from(listener).into(), PerSeat::default()).unwrap();
    let (at, mut wakes) = (now() + Duration::from_millis(300), 0);
    while now() < at {
        let is_drained = (0..100).any(|_| !udp.receive(|_| panic!("it has no datagram")).unwrap());
        assert!(is_drained, "it always says that more may be waiting");
        udp.wait(Wake { at, on_datagram: true }).unwrap();
        wakes += 1;
    }
    assert!(wakes <= 150, "it woke {wakes} times");
}

/// A rival's datagram is authentic whatever source it is given on the way out.
#[test]
fn a_seat_is_not_followed_to_an_address_that_has_never_answered() {
    let ((mut rival, home), (mut victim, forged)) = (udp(&[]), udp(&[]));
    let (mut sender, _) = udp(&[Route::Roaming(home), Route::Pinned(forged)]);
    sender.follow(seat(0), forged);
    send(&mut sender, 0, b"race");
    send(&mut sender, 1, b"last");
    assert_eq!(receive(&mut victim, 1)[0].0, b"last");
    assert_eq!(receive(&mut rival, 1)[0].0, b"race");
}

/// Whether seat 0's datagrams go to a peer of `race` that sends to `its_rival`, once `claim` has put seat 0 there.
fn is_aimed(claim: fn(&mut Udp, SocketAddr), race: &str, its_rival: usize) -> bool {
    let (mut target, address) = udp(&[]);
    let (mut sender, home) = udp(&[Route::Unknown, Route::Pinned(address)]);
    let (mut marker, _) = udp(&[Route::Pinned(home)]);
    sender.introduce(&roster("ours"));
    target.introduce(&roster(race));
    send(&mut target, its_rival, b"");
    claim(&mut sender, address);
    take_probes(&mut target);
    send(&mut marker, 0, b"after any answer");
    receive(&mut sender, 1);
    send(&mut sender, 0, b"race");
    send(&mut sender, 1, b"last");
    receive(&mut target, 1)[0].0 == b"race"
}

#[test]
fn no_other_seat_and_no_peer_of_another_race_answers_for_a_seat() {
    let source: fn(&mut Udp, SocketAddr) = |udp, at| udp.follow(seat(0), at);
    let lead: fn(&mut Udp, SocketAddr) =
        |udp, at| udp.relocate(|it, _| (it == seat(0)).then_some(at));
    for claim in [source, lead] {
        assert!(is_aimed(claim, "ours", 2));
        assert!(!is_aimed(claim, "ours", 0) && !is_aimed(claim, "another", 2));
    }
}

#[test]
fn a_flood_of_probes_gets_few_answers_and_takes_none_of_a_rivals() {
    let [stranger, rival] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let (mut racer, address) = udp(&[Route::Unknown, Route::Roaming(rival.local_addr().unwrap())]);
    let (probe, began) = ([&b"\x7fprobe"[..], &[0; 26]].concat(), now());
    for asker in std::iter::repeat_n(&stranger, 200).chain([&rival]) {
        asker.send_to(&probe, address).unwrap();
        take_probes(&mut racer);
    }
    let most = 13 + (now() - began).as_millis() as usize / 50;
    rival.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    assert_eq!(rival.recv(&mut [0; 64]).unwrap(), probe.len());
    stranger.set_nonblocking(true).unwrap();
    let answers = std::iter::from_fn(|| stranger.recv(&mut [0; 64]).ok()).count();
    assert!((1..=most).contains(&answers), "{answers} answers");
}
