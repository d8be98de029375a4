//! The other end of a connection is no iroh, and says what iroh never would.

mod drawn;
mod peer;
mod tls;
mod wire;

use std::cell::Cell;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Once;
use std::time::Duration;

use peer::{DATA, Parameters, Peer};
use skidline_iroh::iroh::endpoint::Connection;
use skidline_iroh::iroh::{EndpointAddr, EndpointId};
use skidline_iroh::{Node, Relay};
use skidline_net::fresh_key;
use skidline_sync::SecretKey;
use wire::*;

/// Only a test that fails waits for this long.
const LONG: Duration = Duration::from_secs(60);

const MAX_ACK_DELAY: u64 = 0x0b;
const MIN_ACK_DELAY: u64 = 0xff04de1b;
const MOST_ADDRESSES: u64 = 0x3d7f91120401;

/// The parameters that are numbers: each one's name, and its least, usual and greatest value.
const LIMITS: [(u64, [u64; 3]); 14] = [
    (0x03, [1200, 1472, LARGEST]),
    (0x04, [0, 1 << 20, LARGEST]),
    (0x05, [0, 1 << 20, LARGEST]),
    (0x06, [0, 1 << 20, LARGEST]),
    (0x07, [0, 1 << 20, LARGEST]),
    (0x08, [0, 100, 1 << 60]),
    (0x09, [0, 100, 1 << 60]),
    (0x0a, [0, 3, 20]),
    (MAX_ACK_DELAY, [1, 25, (1 << 14) - 1]),
    (0x0e, [2, 5, LARGEST]),
    (0x20, [0, 65535, LARGEST]),
    (0x3e, [0, 7, u32::MAX as u64]),
    (0x9f81a176, [0, 0, 2]),
    (MIN_ACK_DELAY, [0, 1000, 25_000]),
];

fn usual_but(changes: &[(u64, u64)]) -> Parameters {
    let all = LIMITS.iter().map(|&(name, [_, usual, _])| (name, usual)).chain(changes.to_vec());
    all.map(|(name, value)| (name, numbers(&[value]))).chain([(MOST_ADDRESSES, vec![32])]).collect()
}

thread_local! {
    /// tokio hides a panic that ends only one of a node's tasks.
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// A node that talks on every connection, as a racer and a lobby would.
struct Player(Node);

impl Player {
    fn new() -> Player {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let usual = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                HAS_PANICKED.set(true);
                usual(panic);
            }));
        });
        let mut node = Node::bind(&fresh_key(), &Relay::None).unwrap();
        let mut guests = node.guests().unwrap();
        node.runtime().spawn(async move {
            while let Some(guest) = guests.recv().await {
                tokio::spawn(talk(guest));
            }
        });
        Player(node)
    }

    fn address(&self) -> SocketAddr {
        ([127, 0, 0, 1], self.0.address().ip_addrs().find(|it| it.is_ipv4()).unwrap().port()).into()
    }

    /// A peer that has yet to say hello.
    fn caller(&self, parameters: Parameters) -> Peer {
        Peer::client(self.address(), &fresh_key(), parameters)
    }

    /// A peer that this player has begun to dial.
    fn callee(&self, parameters: Parameters) -> Peer {
        self.dial(UdpSocket::bind("127.0.0.1:0").unwrap(), &fresh_key(), parameters)
    }

    fn dial(&self, socket: UdpSocket, key: &SecretKey, parameters: Parameters) -> Peer {
        let address = EndpointAddr::new(EndpointId::from_bytes(&key.public().0).unwrap());
        let visit = self.0.visit(address.with_ip_addr(socket.local_addr().unwrap()));
        self.0.runtime().spawn(async { visit.await.map(|it| tokio::spawn(talk(it))) });
        Peer::server(socket, key, parameters)
    }

    fn assert_unharmed(&self) {
        self.assert_alive();
        assert!(!self.has_panicked());
    }

    fn has_panicked(&self) -> bool {
        self.0.runtime().block_on(self.0.runtime().spawn(async { HAS_PANICKED.get() })).unwrap()
    }

    fn assert_alive(&self) {
        let mut peer = self.caller(usual_but(&[]));
        assert!(connect(&mut peer, LONG) && peer.listen(LONG, |it| it.has_heard(HANDSHAKE_DONE)));
    }
}

async fn talk(connection: Connection) {
    let stream = async {
        let mut stream = connection.open_uni().await.ok()?;
        stream.write_all(&[7; 3000]).await.ok()
    };
    let datagrams = async {
        while connection.close_reason().is_none() {
            let _too_long = connection.send_datagram(vec![7; 300].into());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::join!(stream, datagrams);
}

/// Goes through the handshake, but for a server's confirmation.
fn connect(peer: &mut Peer, patience: Duration) -> bool {
    peer.shake_hands();
    peer.listen(patience, |it| it.keys.len() > DATA || it.is_closed());
    peer.shake_hands();
    peer.keys.len() > DATA
}

fn assert_talks_to(player: &Player, parameters: &[(u64, u64)]) {
    for meet in [Player::caller, Player::callee] {
        let mut peer = meet(player, usual_but(parameters));
        assert!(connect(&mut peer, LONG), "no handshake with {parameters:x?}");
        peer.send(DATA, 0, &[numbers(&[PATH_CHALLENGE]), vec![7; 8]].concat());
        assert!(peer.listen(LONG, |it| it.has_heard(PATH_RESPONSE)), "deaf to {parameters:x?}");
    }
}

#[test]
fn a_hello_with_a_long_delay_for_acknowledgements_is_answered() {
    let player = Player::new();
    assert_talks_to(&player, &[(MAX_ACK_DELAY, 2000), (MIN_ACK_DELAY, 1_000_000)]);
    player.assert_unharmed();
}

#[test]
fn every_parameter_may_be_at_its_least_or_its_greatest() {
    let player = Player::new();
    for (name, [least, _, greatest]) in LIMITS {
        assert_talks_to(&player, &[(name, least)]);
        assert_talks_to(&player, &[(name, greatest)]);
    }
    player.assert_unharmed();
}

#[test]
fn the_other_end_may_close_the_last_path() {
    let player = Player::new();
    for meet in [Player::caller, Player::callee] {
        let mut peer = meet(&player, usual_but(&[]));
        assert!(connect(&mut peer, LONG) && peer.listen(LONG, |it| it.ids.contains_key(&1)));
        peer.acknowledge(0);
        peer.send(DATA, 0, &numbers(&[PATH_ABANDON, 0, 0]));
        peer.listen(Duration::from_secs(2), |_| false);
    }
    player.assert_unharmed();
}

/// The frame that asks for them is written with no look at the room left, and without end if two paths differ in length.
#[test]
fn a_node_never_asks_for_fewer_acknowledgements() {
    let player = Player::new();
    let mut peer = player.caller(usual_but(&[]));
    assert!(connect(&mut peer, LONG) && peer.listen(LONG, |it| it.has_heard(HANDSHAKE_DONE)));
    assert!(peer.listen(LONG, |it| it.heard.iter().any(|&(_, packet, _)| packet > 10)));
    assert!(!peer.has_heard(0xaf));
}

/// It takes no ill will: the confirmation is lost, and iroh meanwhile moves to the path of an older connection.
#[test]
fn a_handshake_may_be_confirmed_after_its_path_is_gone() {
    let (player, key) = (Player::new(), fresh_key());
    let mut older = Peer::client(player.address(), &key, usual_but(&[]));
    assert!(connect(&mut older, LONG) && older.listen(LONG, |it| it.has_heard(DATAGRAM)));

    let mut peer = player.dial(older.socket, &key, usual_but(&[]));
    assert!(peer.listen(LONG, |it| it.keys.len() > DATA));
    let dialled = std::mem::replace(&mut peer.socket, UdpSocket::bind("127.0.0.1:0").unwrap());
    peer.shake_hands();
    assert!(peer.listen(LONG, |it| it.ids.contains_key(&1)));
    peer.give_id(1);
    let _first_path = std::mem::replace(&mut peer.socket, dialled);
    assert!(peer.listen(LONG, |it| it.has_heard(PATH_ABANDON) || it.is_closed()));
    peer.send(DATA, 1, &numbers(&[PATH_ABANDON, 0, 0]));
    // A path is forgotten after three probe timeouts, of a second at most.
    for _ in 0..40 {
        peer.acknowledge(1);
        peer.listen(Duration::from_millis(100), Peer::is_closed);
    }
    peer.send(DATA, 1, &numbers(&[HANDSHAKE_DONE]));
    player.assert_unharmed();
}

/// A sender may skip numbers. noq then lists every gap of every path in one packet, and panics when that is full.
#[test]
fn a_panic_in_one_connection_costs_no_other() {
    let player = Player::new();
    let friend = Node::bind(&fresh_key(), &Relay::None).unwrap();
    let address = EndpointAddr::new(player.0.address().id).with_ip_addr(player.address());
    let bystander = friend.runtime().block_on(friend.visit(address)).unwrap();
    for _time in 0..2 {
        let mut peer = player.caller(usual_but(&[]));
        assert!(connect(&mut peer, LONG) && peer.listen(LONG, |it| it.ids.len() > 7));
        (1..6).for_each(|path| peer.give_id(path));
        for _gap in 0..70 {
            peer.next_packet += 20_000;
            (0..6).for_each(|path| peer.send(DATA, path, &numbers(&[IMMEDIATE_ACK])));
            peer.listen(Duration::from_millis(2), Peer::is_closed);
        }
        player.assert_alive();
    }
    let heard = bystander.stats().frame_rx.datagram;
    while bystander.stats().frame_rx.datagram == heard {
        friend.runtime().block_on(bystander.read_datagram()).unwrap();
    }
}
