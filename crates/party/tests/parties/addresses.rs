//! Where a party on UDP sends.

use std::net::SocketAddr;
use std::sync::mpsc::{Sender, channel};

use skidline_net::{Arrival, Transport};
use skidline_party::is_partys;
use skidline_sync::{Roster, Wake};

use super::*;

fn listener() -> (UdpSocket, SocketAddr) {
    let socket = socket();
    socket.set_nonblocking(true).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn read(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut bytes = [0; 1500];
    socket.recv_from(&mut bytes).ok().map(|(size, from)| (bytes[..size].into(), from))
}

/// Waits for ten datagrams at `victim`, which must be probes.
fn gets_only_probes(victim: &UdpSocket, mut meanwhile: impl FnMut()) {
    for _ in 0..10 {
        let (datagram, _) = until(|| {
            meanwhile();
            read(victim)
        });
        assert!(datagram.starts_with(b"\x7fprobe"), "it is sent {datagram:?}");
    }
}

#[test]
fn an_address_that_a_member_is_said_to_have_gets_only_probes() {
    let ((victim, address), key) = (listener(), fresh_key());
    let invitation = Invitation::open([7; 16], Contact::at(fresh_key().public(), address));
    let _guest = Party::join(launch(&key), &invitation, Options::default(), udp(&key)).unwrap();
    gets_only_probes(&victim, || ());
}

#[test]
fn so_does_one_that_its_datagrams_seem_to_come_from() {
    let ((victim, _), (door, address), socket) = (listener(), listener(), socket());
    let (home, keys) = (socket.local_addr().unwrap(), [(); 2].map(|()| fresh_key()));
    let network = OverUdp::new(socket).unwrap().reached_at(address);
    let host = Party::host(launch(&keys[0]), Options::default(), network).unwrap();
    let _guest =
        Party::join(launch(&keys[1]), &host.invitation(), Options::default(), udp(&keys[1]));
    // The guest's own probes get through. All else of its has the victim's address for a source.
    let mut guest = None;
    gets_only_probes(&victim, || {
        while let Some((datagram, from)) = read(&door) {
            let to = if from == home { guest.unwrap() } else { home };
            guest = guest.or(Some(from));
            let source = if is_partys(&datagram) { &victim } else { &door };
            source.send_to(&datagram, to).unwrap();
        }
    });
}

struct Unplugged(Sender<Roster>);

impl Transport for Unplugged {
    type Source = ();
    fn introduce(&mut self, roster: &Roster) {
        self.0.send(roster.clone()).unwrap();
    }
    fn send(&mut self, _: Seat, _: &[u8]) {}
    fn flush(&mut self) {}
    fn receive(&mut self, _: impl FnMut(Arrival<()>)) -> std::io::Result<bool> {
        Ok(false)
    }
    fn follow(&mut self, _: Seat, (): ()) {}
    fn wait(&mut self, wake: Wake) -> std::io::Result<()> {
        thread::sleep(wake.at - skidline_net::now());
        Ok(())
    }
}

/// Or a `Udp` would answer the probes of any other party or race.
#[test]
fn a_transport_is_told_which_party_it_carries() {
    let (keys, (tell, told)) = ([(); 2].map(|()| fresh_key()), channel());
    let listed = keys.iter().map(|it| Contact { key: it.public(), address: Vec::new() });
    let invitation = Invitation::closed("match", listed.collect()).unwrap();
    let network = OverTransport::new(Unplugged(tell), &invitation);
    let _party = Party::join(launch(&keys[1]), &invitation, Options::default(), network).unwrap();
    let roster = told.try_recv().unwrap();
    assert_eq!(roster.race(), invitation.name());
    assert_eq!(roster.seat_of(&keys[1].public()), Seat::new(1));
}
