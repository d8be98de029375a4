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
