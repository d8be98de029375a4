//! A native endpoint with one honest link, and a rival or a stranger who dials it or answers it.
//!
//! The rival changes its descriptions, its STUN and DTLS datagrams, and the SCTP packets inside those.
//! The clock is feigned, and nothing is sent on a socket.

mod rival;
mod sctp;

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use skidline_sync::{Bytes, MAX_DATAGRAM, SecretKey};
use skidline_webrtc::Meeting;
use skidline_webrtc::internals::*;

use crate::damage;
use rival::Rival;

const ROOM: &str = "room";
const BEAT: Duration = Duration::from_millis(20);
const GREETING: &[u8] = b"from the friend";
const LINES: [&str; 16] = [
    "m=video 9 UDP/TLS/RTP/SAVPF 96",
    "m=application 0 UDP/DTLS/SCTP webrtc-datachannel",
    "a=ice-lite",
    "a=ice-ufrag:",
    "a=ice-pwd:x",
    "a=setup:active",
    "a=setup:holdconn",
    "a=fingerprint:sha-1 00",
    "a=mid:other",
    "a=group:BUNDLE a b",
    "a=max-message-size:0",
    "a=sctp-port:0",
    "a=sctp-init:AQAAFAAAAAEAAAAAAAAAAAAAAAA=",
    "a=candidate:1 1 udp 4294967295 192.0.2.9 9 typ host",
    "a=candidate:1 1 tcp 0 2001:db8::1 0 typ relay raddr :: rport 0 tcptype so",
    "a=candidate:1 2 udp 1 192.0.2.9 9 typ srflx raddr 0.0.0.0 rport 0 ufrag x",
];

const VICTIM: usize = 0;
const FRIEND: usize = 1;
const RIVAL: usize = 2;

fn key(of: usize) -> SecretKey {
    SecretKey::from_seed([of as u8; 32])
}

struct World {
    /// The victim's and its friend's.
    boards: [Board; 2],
    rival: Rival,
    /// The victim's last offer to the rival.
    offer: Option<Description>,
    /// The rival's last datagram, and what is to be done to each of its next ones, the last first.
    last: Vec<u8>,
    damages: Vec<Vec<u8>>,
    /// Whether the friend's greeting has come, and anything of the rival's.
    has_heard: [bool; 2],
}

/// No panic may get past a connection, and the honest link must outlast it all. Says whether the rival was ever heard.
pub fn play(script: &[u8]) -> bool {
    let mut script = Unstructured::new(script);
    let role = *script.choose(&[Role::Stranger, Role::Wanted, Role::Seat]).expect("there are some");
    let mut world = World::new(role);
    let _out_of_script = world.meet(&mut script);
    while !script.is_empty() && world.step(&mut script).is_ok() {}
    world.run(5);
    world.has_heard[0] = false;
    let poll_bare = world.boards[VICTIM].add_race();
    world.boards[FRIEND].send(now(), &key(VICTIM).public(), GREETING);
    world.boards[FRIEND].send_for_race(now(), &key(VICTIM).public(), GREETING);
    world.run(2);
    let mut bare = std::iter::from_fn(|| poll_bare(&mut world.boards[VICTIM]));
    assert!(bare.any(|it| it == GREETING), "the honest link carries no race");
    assert!(world.has_heard[0], "the honest link carries no more");
    world.has_heard[1]
}

impl World {
    fn new(role: Role) -> World {
        pass(BEAT);
        sctp::stop_tampering();
        let boards = [VICTIM, FRIEND].map(|own| {
            let sockets = Sockets::bind(Some([127, 0, 0, 1].into())).expect("loopback is there");
            let mut board = Board::new(sockets, key(own), &Meeting::new("", ROOM));
            let challenge = Down::Challenge { nonce: Bytes([0; 16]), ice_servers: Vec::new() };
            board.handle_message(now(), &encode(&challenge));
            board.connect(now(), key(1 - own).public(), Role::Seat);
            board
        });
        let (offer, last, damages, has_heard) = Default::default();
        let mut world = World { boards, rival: Rival::default(), offer, last, damages, has_heard };
        match role {
            Role::Stranger => world.boards[VICTIM].admit_strangers(1),
            role => world.boards[VICTIM].connect(now(), key(RIVAL).public(), role),
        }
        world.run(20);
        world
    }

    fn step(&mut self, script: &mut Unstructured) -> Result<()> {
        match script.int_in_range(0..=31)? {
            0 => self.meet(script)?,
            1 => self.boards[VICTIM].handle_message(now(), &damage::bytes(script, 64).map(forged)?),
            2 => self.run(script.int_in_range(0..=150)?),
            3 => self.damages.push(damage::bytes(script, 24)?),
            4 | 5 => {
                let mut datagram = self.last.clone();
                damage::binary(script, &mut datagram)?;
                self.deliver(rival::ADDRESS, self.address(VICTIM), &datagram);
            }
            6 => self.rival.misuse(script)?,
            7 | 8 => self.rival.write(script.choose(&[1, 1200, 1201, 70_000]).copied()?),
            _ => {
                sctp::tamper_with_next(damage::bytes(script, 48)?);
                self.rival.write(8);
            }
        }
        self.run(1);
        Ok(())
    }

    /// The rival answers the victim's offer, if there is one, or else makes its own.
    fn meet(&mut self, script: &mut Unstructured) -> Result<()> {
        match script.int_in_range(0..=7)? {
            0 => {
                self.damages = vec![Vec::new(); script.int_in_range(1..=8)?];
                self.damages[0] = damage::bytes(script, 24)?;
            }
            1 => sctp::tamper_with_next(damage::bytes(script, 24)?),
            _ => {}
        }
        let offer = self.offer.take();
        let (is_native, has_dtls_13): (bool, bool) = script.arbitrary()?;
        let Some(mut sdp) = self.rival.begin(offer.as_ref().map(|it| &*it.sdp), has_dtls_13) else {
            return Ok(());
        };
        sdp += if is_native { "a=skidline-bare:1\r\n" } else { "" };
        let sdp = damage::text(script, &sdp, "\r\n", &LINES)?;
        let body = match offer {
            Some(Description { attempt, .. }) => Body::Answer(Description { attempt, sdp }),
            None => Body::Offer(Description { attempt: Bytes([script.arbitrary()?; 8]), sdp }),
        };
        let letter = Letter::sign(&key(RIVAL), ROOM, key(VICTIM).public(), body);
        self.boards[VICTIM].handle_message(now(), &encode(&Down::Letter(letter)));
        self.run(20);
        Ok(())
    }

    fn run(&mut self, beats: usize) {
        for _ in 0..beats {
            pass(BEAT);
            self.boards[VICTIM].send_for_race(now(), &key(RIVAL).public(), b"race");
            for own in [VICTIM, FRIEND] {
                self.boards[own].handle_time(instant());
                self.boards[own].poll_outbox().iter().for_each(|it| self.post(it));
                let connections = self.boards[own].connections().1;
                for it in Vec::from_iter(connections.flat_map(|it| it.poll_transmits())) {
                    self.deliver(it.source, it.destination, &it.contents);
                }
            }
            for (to, mut datagram) in self.rival.poll_transmits() {
                self.last.clone_from(&datagram);
                if let Some(script) = self.damages.pop().filter(|it| !it.is_empty()) {
                    let _ = damage::binary(&mut Unstructured::new(&script), &mut datagram);
                }
                self.deliver(rival::ADDRESS, to, &datagram);
            }
            let victim = &mut self.boards[VICTIM];
            while let Some(it) = victim.poll_datagram(true).or_else(|| victim.poll_datagram(false))
            {
                let is_rivals = it.from == key(RIVAL).public();
                assert!(if is_rivals {
                    it.bytes.len() <= MAX_DATAGRAM
                } else {
                    it.bytes == GREETING
                });
                self.has_heard[usize::from(is_rivals)] = true;
            }
        }
    }

    /// What an introducer does with a board's message.
    fn post(&mut self, message: &[u8]) {
        let Ok(Up::Letter(letter)) = postcard::from_bytes(message) else { return };
        if let Some(board) = self.boards.iter_mut().find(|it| it.key() == letter.to) {
            return board.handle_message(now(), &encode(&Down::Letter(letter)));
        }
        match letter.open(ROOM, &key(RIVAL).public()) {
            Some(Body::Offer(offer)) => self.offer = Some(offer),
            Some(Body::Answer(answer)) => self.rival.handle_answer(&answer.sdp),
            _ => {}
        }
    }

    fn address(&self, of: usize) -> SocketAddr {
        self.boards[of].context.candidates()[0].addr()
    }

    fn deliver(&mut self, from: SocketAddr, to: SocketAddr, datagram: &[u8]) {
        match [VICTIM, FRIEND].into_iter().find(|&it| self.address(it) == to) {
            Some(own) => self.boards[own].handle_datagram(now(), from, to, datagram),
            None if to == rival::ADDRESS => self.rival.handle_datagram(from, datagram),
            None => {}
        }
    }
}

/// A message of one of the introducer's kinds, or of none.
fn forged(mut message: Vec<u8>) -> Vec<u8> {
    message.iter_mut().take(1).for_each(|kind| *kind %= 4);
    message
}
