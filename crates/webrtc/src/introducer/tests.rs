//! A room's name is no secret, so anyone may come in and write to a seat.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};

use skidline_sync::SecretKey;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{self, WebSocket, client};

use super::*;
use crate::letter::{Body, Description, Letter};

struct Visitor {
    key: SecretKey,
    socket: WebSocket<TcpStream>,
}

impl Visitor {
    fn enter(server: SocketAddr, number: u8) -> Visitor {
        let stream = TcpStream::connect(server).unwrap();
        let socket = client(format!("ws://{server}/meet/room"), stream).unwrap().0;
        let mut visitor = Visitor { key: SecretKey::from_seed([number; 32]), socket };
        let Down::Challenge { nonce, .. } = visitor.read() else { panic!("no challenge") };
        let signature = visitor.key.sign(&hello_bytes("room", &nonce));
        visitor.say(&Up::Hello { key: visitor.key.public(), signature });
        visitor.see_through();
        visitor
    }

    fn say(&mut self, message: &Up) {
        self.socket.send(tungstenite::Message::binary(encode(message))).unwrap();
    }

    fn read(&mut self) -> Down {
        let mut messages = std::iter::repeat_with(|| self.socket.read().unwrap()).take(5);
        let message = messages.find_map(|it| postcard::from_bytes(&it.into_data()).ok());
        message.expect("nothing but pings has come for a minute")
    }

    fn write(&mut self, to: &Visitor, body: Body, times: usize) {
        let letter = Up::Letter(Letter::sign(&self.key, "room", to.key.public(), body));
        (0..times).for_each(|_| self.say(&letter));
        self.see_through();
    }

    /// Waits until the introducer has dealt with all that it has said.
    fn see_through(&mut self) {
        let me = self.key.public();
        self.say(&Up::Letter(Letter::sign(&self.key, "room", me, Body::Mail(Vec::new()))));
        while self.next_writer() != me {}
    }

    fn next_writer(&mut self) -> PublicKey {
        loop {
            if let Down::Letter(letter) = self.read() {
                return letter.from;
            }
        }
    }
}

fn room_of<const N: usize>() -> [Visitor; N] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    std::thread::spawn(|| Introducer::default().serve(listener));
    std::array::from_fn(|number| Visitor::enter(server, number as u8 + 1))
}

/// Or a seat that has reloaded gets no link, and is removed.
#[test]
fn no_flood_keeps_a_peer_from_the_answer_of_one_that_it_dials() {
    let [mut seat, mut friend, mut rival, mut stranger] = room_of();
    let description = || Description { attempt: random(), sdp: String::new() };
    for other in [&friend, &rival] {
        seat.write(other, Body::Offer(description()), 1);
    }
    for flooder in [&mut rival, &mut stranger] {
        flooder.write(&seat, Body::Mail(vec![0; 30_000]), 300);
    }
    friend.write(&seat, Body::Answer(description()), 1);
    while seat.next_writer() != friend.key.public() {}
}

/// A slow machine can only make it take longer.
#[test]
fn letters_are_paced_on_their_readers_line() {
    let [mut seat, mut stranger] = room_of();
    let began = Instant::now();
    for _ in 0..2 {
        stranger.write(&seat, Body::Mail(vec![0; 25_000]), 1);
        seat.next_writer();
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "it took {:?}", began.elapsed());
}

/// Or one stranger could fill a relay, by calling again for each new quota.
#[test]
fn all_logins_of_one_network_share_a_quota() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    let relay =
        IceServer { url: "turn:127.0.0.1".into(), username: "".into(), password: "".into() };
    let (ice_servers, relay_secret) = (vec![relay], Some("hush".into()));
    std::thread::spawn(|| {
        Introducer { ice_servers, relay_secret, ..Default::default() }.serve(listener)
    });
    let user = |forwarded: &str| {
        let mut request = format!("ws://{server}/meet/room").into_client_request().unwrap();
        request.headers_mut().insert("x-forwarded-for", forwarded.parse().unwrap());
        let mut socket = client(request, TcpStream::connect(server).unwrap()).unwrap().0;
        let first = postcard::from_bytes(&socket.read().unwrap().into_data()).unwrap();
        let Down::Challenge { ice_servers, .. } = first else { panic!("no challenge") };
        ice_servers[0].username.split_once(':').unwrap().1.to_owned()
    };
    for same in ["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.9, 192.0.2.1"] {
        assert_eq!(user("192.0.2.1"), user(same));
    }
    assert_eq!(user("2001:db8:0:1::1"), user("2001:db8:0:2::2"));
    assert_ne!(user("2001:db8::1"), user("2001:db8:0:100::1"));
    assert_ne!(user("192.0.2.1"), user("192.0.2.2"));
    assert_ne!(user("unknown"), user("unknown"));

    let mut forged = HeaderMap::new();
    forged.insert("x-forwarded-for", HeaderValue::from_static("192.0.2.2"));
    assert_eq!(user_at(HOME, &forged), user("192.0.2.1"));
    assert_eq!(user_at([10, 0, 0, 1].into(), &forged), user("192.0.2.2"));
}

const HOME: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const AWAY: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));

fn key(number: u8) -> PublicKey {
    skidline_sync::Bytes([number; 32])
}

/// The letters that come in a minute, if `write` is called in each millisecond.
fn minute_of(pigeonhole: &Pigeonhole, mut write: impl FnMut(u64)) -> Vec<Bytes> {
    let turn = |ms| {
        write(ms);
        assert!(pigeonhole.bytes() < 100_000);
        pigeonhole.poll(skidline_sync::Time(ms * 1000))
    };
    (0..60_000).filter_map(turn).collect()
}

#[test]
fn no_flood_takes_much_of_a_readers_line_or_of_the_servers_memory() {
    for (expected, most_kbit) in [(0, 50), (16, 220)] {
        let (pigeonhole, letter) = (Pigeonhole::new(), Bytes::from(vec![0; 32_000]));
        (0..expected).for_each(|number| pigeonhole.expect(key(number)));
        let read =
            minute_of(&pigeonhole, |ms| pigeonhole.put(key(ms as u8 % 32), HOME, letter.clone()));
        assert!(read.concat().len() * 8 / 60_000 <= most_kbit);
    }
}

#[test]
fn no_stranger_drowns_a_guests_hello() {
    // One key at the guest's own address, as behind a proxy, or many at another.
    for (keys, address) in [(1, HOME), (200, AWAY)] {
        // The shortest is the word that a key has gone.
        for size in [33, 140, 1_000, 32_000] {
            let (pigeonhole, junk) = (Pigeonhole::new(), Bytes::from(vec![0; size]));
            let read = minute_of(&pigeonhole, |ms| {
                pigeonhole.put(key((ms % keys) as u8), address, junk.clone());
                if ms % 1000 == 0 {
                    pigeonhole.put(key(255), HOME, vec![1; 250].into());
                }
            });
            let hellos = read.iter().filter(|letter| letter[0] == 1).count();
            assert!(hellos >= 55, "{hellos} among letters of {size} bytes from {keys} keys");
        }
    }
}

#[test]
fn one_that_is_full_says_so_and_still_lets_a_room_fill() {
    let (hall, routes) = Hall::open(Introducer::default()).unwrap();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let server = listener.local_addr().unwrap();
    listener.set_nonblocking(true).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let serve = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).await };
    std::thread::spawn(move || runtime.block_on(serve));
    let _first = Visitor::enter(server, 1);
    hall.seated.fetch_add(MOST_SEATED - 1, Relaxed);

    let meeting = crate::Meeting::new(format!("http://{server}"), "new");
    let meeting = crate::Meeting { bind: Some(server.ip()), ..meeting };
    let late = crate::Endpoint::open(SecretKey::from_seed([3; 32]), &meeting).unwrap();
    let until = |is_so: &dyn Fn() -> bool| {
        assert!((0..6000).any(|_| (std::thread::sleep(Duration::from_millis(10)), is_so()).1));
    };
    until(&|| late.troubles() == [crate::Trouble::IntroducerFull]);
    let mut probe = std::net::TcpStream::connect(server).unwrap();
    io::Write::write_all(&mut probe, b"HEAD /meet/probe HTTP/1.0\r\n\r\n").unwrap();
    assert!(io::read_to_string(probe).unwrap().contains("skidline-free-seats: 0\r\n"));
    let _second = Visitor::enter(server, 2);
    hall.seated.fetch_sub(2, Relaxed);
    until(&|| late.is_introduced() && late.troubles().is_empty());
}
