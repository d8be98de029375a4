use skidline_sync::SecretKey;
use stun_types::attribute::XorMappedAddress;
use stun_types::message::{Message, MessageWriteVec};
use stun_types::prelude::*;

use super::*;
use crate::letter::{Down, encode};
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

/// A TURN server that gives a relay to `ann`, and answers nothing else. Says whether a permission was asked for.
fn attend(sockets: &mut Sockets, server: &UdpSocket, relayed: SocketAddr) -> bool {
    use turn_client_proto::stun::types::attribute::{ErrorCode, Nonce, Realm};
    use turn_client_proto::stun::types::message::{IntegrityAlgorithm, LongTermKeyCredentials};
    use turn_client_proto::types::attribute::{Lifetime, XorRelayedAddress};
    use turn_client_proto::types::message::CREATE_PERMISSION;

    let (mut buffer, mut is_asked) = ([0; 2048], false);
    sockets.tick();
    while let Ok((length, local)) = server.recv_from(&mut buffer) {
        let request = Message::from_bytes(&buffer[..length]).unwrap();
        is_asked |= request.has_method(CREATE_PERMISSION);
        if !request.has_method(ALLOCATE) {
            continue;
        }
        let (id, mut answer);
        if request.attribute::<Nonce>().is_err() {
            answer = Message::builder_error(&request, MessageWriteVec::new());
            answer.add_attribute(&ErrorCode::builder(401).build().unwrap()).unwrap();
            answer.add_attribute(&Realm::new("test").unwrap()).unwrap();
            answer.add_attribute(&Nonce::new("nonce").unwrap()).unwrap();
        } else {
            id = request.transaction_id();
            answer = Message::builder_success(&request, MessageWriteVec::new());
            answer.add_attribute(&XorRelayedAddress::new(relayed, id)).unwrap();
            answer.add_attribute(&XorMappedAddress::new(local, id)).unwrap();
            answer.add_attribute(&Lifetime::new(3600)).unwrap();
            let login = LongTermKeyCredentials::new("ann".into(), "secret".into(), "test".into());
            answer.add_message_integrity(&login.into(), IntegrityAlgorithm::Sha1).unwrap();
        }
        sockets.unwrap(server.local_addr().unwrap(), local, &answer.finish(), |_, _, _| ());
    }
    is_asked
}

/// With a relay at `relayed`, from the server that it also gives.
fn relayed_at(relayed: SocketAddr) -> (Sockets, UdpSocket) {
    let server = UdpSocket::bind("127.0.0.1:0").unwrap();
    server.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let mut sockets = Sockets::bind(Some([127, 0, 0, 1].into())).unwrap();
    sockets.add_server(server.local_addr().unwrap(), &"turn:ann:secret@test".parse().unwrap());
    assert!(sockets.servers[0].applicant.is_none(), "it asks for a relay before it dials");
    sockets.renew();
    assert!((0..10_000).any(|_| {
        attend(&mut sockets, &server, relayed);
        sockets.candidates().iter().any(|it| it.addr() == relayed)
    }));
    (sockets, server)
}

#[test]
fn an_endpoint_that_is_dropped_gives_its_relay_back() {
    use turn_client_proto::types::attribute::Lifetime;
    let (sockets, server) = relayed_at(([198, 51, 100, 1], 9).into());
    let endpoint = crate::Endpoint::open(SecretKey::from_seed([1; 32]), &Meeting::new("", "room"));
    endpoint.unwrap().0.peek(|board| board.context = sockets);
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
    for time in ["at first", "after the outage"] {
        sockets.send(&check);
        assert!((0..1000).any(|_| attend(&mut sockets, &server, source)), "it does not ask {time}");
        for _ in 0..2 * REPEATS.1 {
            sockets.began -= REPEATS.0;
            attend(&mut sockets, &server, source);
        }
    }
}

#[test]
fn a_vpn_that_comes_up_after_many_bridges_is_offered() {
    let [home, vpn] = [[192, 168, 1, 7], [100, 64, 0, 2]].map(IpAddr::from);
    let bridges = (17..30).map(|it| IpAddr::from([172, it, 0, 1]));
    let best = best_of(bridges.chain([vpn, home]).collect(), &[Some(home)]);
    assert_eq!(best[..2], [home, vpn]);
}
