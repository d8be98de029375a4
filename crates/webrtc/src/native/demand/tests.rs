use std::net::UdpSocket;

use super::*;
use crate::native::bare;
use crate::native::clock::feigned;
use crate::native::relay::Relay;
use crate::native::turn::{Client, Grant};

/// Two relays with two ways each, of which the first has given an address. Nothing is sent anywhere but to one socket of its own.
fn two_relays() -> (Demand, Vec<Server>) {
    feigned::pass(Duration::ZERO);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let socket = (socket.local_addr().unwrap(), socket.into());
    let named =
        ["turn:u:p@a", "turns:u:p@a", "turn:u:p@b", "turns:u:p@b"].map(|it| it.parse().unwrap());
    let mut demand = Demand::default();
    demand.handle_list(&named);
    let mut servers = Vec::from(named.map(|it| Server::new(it, socket.0, Clone::clone(&socket))));
    servers.iter_mut().for_each(|it| it.turn = Some(0));
    let grant = Grant { address: None, lifetime: None, limit_kbit: None };
    servers[0].relay = Some(Relay::new(Client::new(&servers[0].named), socket.0, grant));
    (demand, servers)
}

#[test]
fn a_spare_is_needed_only_while_a_link_depends_on_a_relay_or_has_no_path() {
    let (mut demand, mut servers) = two_relays();
    assert_eq!(demand.needed(&servers, false), [0]);
    assert_eq!(demand.needed(&servers, true), [0, 2]);

    for (datagrams, needed) in [(10, &[0][..]), (30, &[0, 2])] {
        let relay = servers[0].relay.as_mut().unwrap();
        (0..datagrams)
            .for_each(|_| relay.send(([192, 0, 2, 1], 9).into(), &bare::mark(&[], false)));
        assert_eq!(demand.needed(&servers, false), needed);
        feigned::pass(Duration::from_secs(3));
    }
    demand.handle_links(true);
    assert_eq!(demand.needed(&servers, false), [0]);
    feigned::pass(STUCK);
    assert_eq!(demand.needed(&servers, false), [0, 2]);
}

#[test]
fn an_address_that_is_not_needed_goes_back_once_no_link_uses_it() {
    let server = &mut two_relays().1[0];
    for is_used in [true, false] {
        for _ in 0..70 {
            feigned::pass(Duration::from_secs(1));
            is_used
                .then(|| server.send_through(([192, 0, 2, 1], 9).into(), &bare::mark(&[], false)));
            server.tick(false);
        }
        assert_eq!(server.relay.is_some(), is_used);
    }
}
