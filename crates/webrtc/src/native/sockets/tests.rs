use skidline_sync::SecretKey;
use stun_types::attribute::XorMappedAddress;
use stun_types::message::{Message, MessageClass, MessageWriteVec};
use stun_types::prelude::*;
use turn_types::attribute::Lifetime;

use super::*;
use crate::letter::{Down, encode};
use crate::native::clock::feigned;
use crate::native::{Board, now};
use crate::switchboard::Role;
use crate::{Meeting, random};

/// Runs the board until it asks `server`, which then says that it is at `public`.
fn answer(board: &mut Board, server: &UdpSocket, public: SocketAddr) {
    let (began, mut buffer) = (Instant::now(), [0; 2048]);
    let (length, local) = loop {
        assert!(
            began.elapsed() < RENEWAL.1 - Duration::from_secs(1),
            "it does not ask before that is due anyway"
        );
        board.handle_time(Instant::now());
        if let Ok(request) = server.recv_from(&mut buffer) {
            break request;
        }
    };
    let request = Message::from_bytes(&buffer[..length]).unwrap();
    let mut answer = Message::builder_success(&request, MessageWriteVec::new());
    answer.add_attribute(&XorMappedAddress::new(public, request.transaction_id())).unwrap();
    board.handle_datagram(now(), server.local_addr().unwrap(), local, &answer.finish());
}

#[test]
fn one_who_dials_learns_its_routers_new_address_and_offers_the_old_no_more() {
    let server = UdpSocket::bind("127.0.0.1:0").unwrap();
    server.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let mut sockets = Sockets::bind(Some([127, 0, 0, 1].into())).unwrap();
    sockets.add_server(vec![server.local_addr().unwrap()], &"stun:test".parse().unwrap());
    let mut board = Board::new(sockets, SecretKey::from_seed([1; 32]), &Meeting::new("", "room"));
    let public =
        |board: &Board| Vec::from_iter(board.context.candidates()[1..].iter().map(Candidate::addr));
    let [old, new] = [1, 2].map(|it| SocketAddr::from(([198, 51, 100, it], 9)));
    answer(&mut board, &server, old);
    assert_eq!(public(&board), [old]);

    board.handle_message(
        now(),
        &encode(&Down::Challenge { nonce: random(), ice_servers: Vec::new() }),
    );
    board.connect(now(), SecretKey::from_seed([2; 32]).public(), Role::Seat);
    answer(&mut board, &server, new);
    assert_eq!(public(&board), [new]);
}

/// A TURN server that gives a relay to `ann`, and answers nothing else. Says whether a permission for `peer` was asked for.
fn attend(sockets: &mut Sockets, server: &UdpSocket, relayed: SocketAddr, peer: IpAddr) -> bool {
    use stun_types::attribute::{ErrorCode, Nonce, Realm};
    use stun_types::message::{IntegrityAlgorithm, LongTermKeyCredentials};
    use turn_types::attribute::{XorPeerAddress, XorRelayedAddress};
    use turn_types::message::{ALLOCATE, CREATE_PERMISSION};

    let (mut buffer, mut is_asked) = ([0; 2048], false);
    sockets.tick();
    while let Ok((length, local)) = server.recv_from(&mut buffer) {
        let request = Message::from_bytes(&buffer[..length]).unwrap();
        if !request.has_class(MessageClass::Request) {
            continue;
        }
        let (id, mut answer) =
            (request.transaction_id(), Message::builder_success(&request, MessageWriteVec::new()));
        is_asked |= request.has_method(CREATE_PERMISSION)
            && request.attribute::<XorPeerAddress>().unwrap().addr(id).ip() == peer;
        if !request.has_method(ALLOCATE) {
            continue;
        }
        if request.attribute::<Nonce>().is_err() {
            answer = Message::builder_error(&request, MessageWriteVec::new());
            answer.add_attribute(&ErrorCode::builder(401).build().unwrap()).unwrap();
            answer.add_attribute(&Realm::new("test").unwrap()).unwrap();
            answer.add_attribute(&Nonce::new("nonce").unwrap()).unwrap();
        } else {
            answer.add_attribute(&XorRelayedAddress::new(relayed, id)).unwrap();
            answer.add_attribute(&XorMappedAddress::new(local, id)).unwrap();
            answer.add_attribute(&Lifetime::new(3600)).unwrap();
            let login = LongTermKeyCredentials::new("ann".into(), "secret".into(), "test".into());
            answer.add_message_integrity(&login.into(), IntegrityAlgorithm::Sha1).unwrap();
        }
        sockets.unwrap((local, server.local_addr().unwrap()), &answer.finish());
    }
    is_asked
}

/// A board that has been told of the TURN server that it also gives.
fn told_of_a_relay() -> (Board, UdpSocket) {
    feigned::pass(Duration::ZERO);
    let server = UdpSocket::bind("127.0.0.1:0").unwrap();
    server.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let mut sockets = Sockets::bind(Some([127, 0, 0, 1].into())).unwrap();
    sockets
        .add_server(vec![server.local_addr().unwrap()], &"turn:ann:secret@test".parse().unwrap());
    (Board::new(sockets, SecretKey::from_seed([1; 32]), &Meeting::new("", "room")), server)
}

/// Whether it comes to offer a relay at `relayed` within so many turns, of which it needs about three.
fn gets_relay(board: &mut Board, server: &UdpSocket, relayed: SocketAddr, turns: usize) -> bool {
    (0..turns).any(|_| {
        feigned::pass(Duration::from_millis(100));
        board.handle_time(Instant::now());
        attend(&mut board.context, server, relayed, relayed.ip());
        board.context.candidates().iter().any(|it| it.addr() == relayed)
    })
}

fn relayed_at(relayed: SocketAddr) -> (Sockets, UdpSocket) {
    let (mut board, server) = told_of_a_relay();
    board.awaits_newcomers = true;
    assert!(gets_relay(&mut board, &server, relayed, 20));
    (board.switchboard.context, server)
}

#[test]
fn an_endpoint_takes_no_relay_until_it_has_a_peer() {
    let ((mut board, server), relayed) = (told_of_a_relay(), ([198, 51, 100, 1], 9).into());
    assert!(!gets_relay(&mut board, &server, relayed, 20), "it asks for a relay before it dials");
    board.connect(now(), SecretKey::from_seed([2; 32]).public(), Role::Wanted);
    assert!(gets_relay(&mut board, &server, relayed, 20));
}

/// By the time that `drop` returns, since the process may end then.
#[test]
fn an_endpoint_that_is_dropped_gives_its_relay_back() {
    let (sockets, server) = relayed_at(([198, 51, 100, 1], 9).into());
    let endpoint = crate::Endpoint::open(SecretKey::from_seed([1; 32]), &Meeting::new("", "room"));
    let endpoint = endpoint.unwrap();
    endpoint.0.peek(|board| board.context = sockets);
    let _as_its_thread_does = endpoint.0.shared.clone();
    drop(endpoint);
    let mut buffer = [0; 2048];
    let mut lifetimes = std::iter::from_fn(|| {
        let length = server.recv(&mut buffer).ok()?;
        let lifetime = Message::from_bytes(&buffer[..length]).unwrap().attribute::<Lifetime>();
        Some(lifetime.ok().map(|it| it.seconds()))
    });
    assert!(lifetimes.any(|it| it == Some(0)));
}

#[test]
fn a_permission_that_an_outage_has_cost_is_asked_for_again() {
    let [source, destination] = [1, 2].map(|it| SocketAddr::from(([198, 51, 100, it], 9)));
    let (mut sockets, server) = relayed_at(source);
    let (proto, contents) = (str0m::net::Protocol::Udp, vec![7].into());
    let check = Transmit { proto, source, destination, contents };
    let half_a_second = |sockets: &mut Sockets| {
        feigned::pass(Duration::from_millis(500));
        attend(sockets, &server, source, destination.ip())
    };
    for time in ["at first", "after the outage"] {
        sockets.send(&check);
        assert!((0..2).any(|_| half_a_second(&mut sockets)), "it does not ask {time}");
        (0..160).for_each(|_| _ = half_a_second(&mut sockets));
    }
}

#[test]
fn a_vpn_that_comes_up_after_many_bridges_is_offered() {
    let [home, vpn] = [[192, 168, 1, 7], [100, 64, 0, 2]].map(IpAddr::from);
    let bridges = (17..30).map(|it| IpAddr::from([172, it, 0, 1]));
    let best = best_of(bridges.chain([vpn, home]).collect(), &[home]);
    assert_eq!(best[..2], [home, vpn]);
}
