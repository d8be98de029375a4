//! A room's name is no secret, so anyone may come in and write to a seat.

use std::net::{SocketAddr, TcpStream};

use skidline_sync::SecretKey;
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
fn letters_take_at_most_a_megabit_of_their_readers_line() {
    let [mut seat, mut stranger] = room_of();
    let began = Instant::now();
    stranger.write(&seat, Body::Mail(vec![0; 25_000]), 11);
    (0..11).for_each(|_| _ = seat.next_writer());
    assert!(began.elapsed() >= Duration::from_secs(2), "it took {:?}", began.elapsed());
}
