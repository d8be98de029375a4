//! One end of a QUIC connection on loopback, which answers challenges, and otherwise says what a test tells it to.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rustls::Side;
use rustls::quic::{Connection, KeyChange, Keys, Space};
use skidline_net::fresh_life;
use skidline_sync::SecretKey;

use crate::tls;
use crate::wire::*;

/// A packet's keys are the first, the second or the third that TLS gives.
pub const INITIAL: usize = 0;
pub const HANDSHAKE: usize = 1;
pub const DATA: usize = 2;

pub type Parameters = BTreeMap<u64, Vec<u8>>;

pub struct Peer {
    pub socket: UdpSocket,
    node: SocketAddr,
    tls: Connection,
    pub keys: Vec<Keys>,
    /// Its first byte is left for the path, and its second for the sequence number.
    own_id: [u8; 8],
    /// The node's, for each path.
    pub ids: BTreeMap<u64, Vec<u8>>,
    pub next_packet: u64,
    /// How much of the node's TLS has been read at each level.
    read: [u64; 3],
    /// Its own, for each level, until it is sent.
    pub unsent: [Vec<u8>; 3],
    /// Every frame, with its path and the number of its packet.
    pub heard: Vec<(u64, u64, Frame)>,
}

impl Peer {
    pub fn client(node: SocketAddr, key: &SecretKey, parameters: Parameters) -> Peer {
        let (socket, id) = (UdpSocket::bind("127.0.0.1:0").unwrap(), fresh_life().0);
        Peer::new(Side::Client, socket, node, key, parameters, [&id, &id])
    }

    /// Waits for a node's hello.
    pub fn server(socket: UdpSocket, key: &SecretKey, mut parameters: Parameters) -> Peer {
        let mut buffer = [0; 2048];
        socket.set_read_timeout(Some(crate::LONG)).unwrap();
        let (length, node) = loop {
            let came = match socket.peek_from(&mut buffer) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                came => came.unwrap(),
            };
            if buffer[0] >= 0x80 {
                break came;
            }
            let _of_an_older_connection = socket.recv(&mut buffer);
        };
        let mut header = &buffer[5..length];
        let ids = [(); 2].map(|()| take_sized(&mut header).unwrap());
        parameters.insert(0x00, ids[0].into());
        Peer::new(Side::Server, socket, node, key, parameters, ids)
    }

    fn new(
        side: Side,
        socket: UdpSocket,
        node: SocketAddr,
        key: &SecretKey,
        mut parameters: Parameters,
        [first_id, nodes_id]: [&[u8]; 2],
    ) -> Peer {
        let mut own_id = fresh_life().0;
        own_id[..2].fill(0);
        parameters.insert(0x0f, own_id.into());
        let parameters = parameters.iter().flat_map(|(&name, it)| [numbers(&[name]), sized(it)]);
        let mut peer = Peer {
            socket,
            node,
            tls: tls::start(side, key, parameters.flatten().collect()),
            keys: vec![tls::public_keys(side, first_id)],
            own_id,
            ids: [(0, nodes_id.into())].into(),
            next_packet: 0,
            read: [0; 3],
            unsent: Default::default(),
            heard: Vec::new(),
        };
        peer.run_tls();
        peer
    }

    /// Sends what TLS has to say so far.
    pub fn shake_hands(&mut self) {
        for level in [INITIAL, HANDSHAKE] {
            let said = std::mem::take(&mut self.unsent[level]);
            if !said.is_empty() {
                self.send(level, 0, &[numbers(&[CRYPTO, 0]), sized(&said)].concat());
            }
        }
    }

    /// The fields of a frame that gives the node an id to write to.
    pub fn id(&self, path: u64, sequence: u64) -> Vec<u8> {
        let id = [&[path as u8, sequence as u8], &self.own_id[2..]].concat();
        [sized(&id), id.repeat(2)].concat()
    }

    pub fn give_id(&mut self, path: u64) {
        let frame = [numbers(&[PATH_NEW_CONNECTION_ID, path, 0, 0]), self.id(path, 0)];
        self.send(DATA, 0, &frame.concat());
    }

    /// The last packet that came on `path`.
    pub fn acknowledge(&mut self, path: u64) {
        if let Some(&(_, last, _)) = self.heard.iter().rfind(|it| it.0 == path) {
            self.send(DATA, path, &numbers(&[PING, PATH_ACK, path, last, 0, 0, 0]));
        }
    }

    pub fn send(&mut self, level: usize, path: u64, frames: &[u8]) {
        let packet = self.seal(level, path, frames);
        self.send_raw(&packet);
    }

    pub fn send_raw(&self, datagram: &[u8]) {
        self.socket.send_to(datagram, self.node).unwrap();
    }

    pub fn seal(&mut self, level: usize, path: u64, frames: &[u8]) -> Vec<u8> {
        let (keys, to, number) = (&self.keys[level].local, &self.ids[&path], self.next_packet);
        self.next_packet += 1;
        let mut body = frames.to_vec();
        body.resize(body.len().max(if level == INITIAL { 1170 } else { 0 }), 0);
        let mut head = if level == DATA {
            [&[0x43], &to[..]].concat()
        } else {
            let (first, token) = if level == INITIAL { (0xc3, vec![0]) } else { (0xe3, vec![]) };
            let length = numbers(&[body.len() as u64 + 20]);
            [vec![first, 0, 0, 0, 1], sized(to), sized(&self.own_id), token, length].concat()
        };
        let at = head.len();
        head.extend((number as u32).to_be_bytes());
        let tag = keys.packet.encrypt_in_place_for_path(path as u32, number, &head, &mut body);
        body.extend(tag.unwrap().as_ref());
        let (start, number) = head.split_at_mut(at);
        keys.header.encrypt_in_place(&body[..16], &mut start[0], number).unwrap();
        [head, body].concat()
    }

    /// Reads until `is_done`, and says whether that came about in time.
    pub fn listen(&mut self, patience: Duration, is_done: impl Fn(&Peer) -> bool) -> bool {
        let (began, mut buffer) = (Instant::now(), [0; 2048]);
        self.socket.set_read_timeout(Some(patience.min(Duration::from_millis(20)))).unwrap();
        while !is_done(self) && began.elapsed() < patience {
            let length = self.socket.recv(&mut buffer).unwrap_or(0);
            let mut datagram = &buffer[..length];
            while self.take_packet(&mut datagram).is_some() {}
        }
        is_done(self)
    }

    pub fn has_heard(&self, kind: u64) -> bool {
        self.heard.iter().any(|(_, _, frame)| frame.kind == kind)
    }

    pub fn is_closed(&self) -> bool {
        self.has_heard(0x1c) || self.has_heard(0x1d)
    }

    fn take_packet(&mut self, datagram: &mut &[u8]) -> Option<()> {
        let (first, mut rest) = (*datagram.first()?, *datagram);
        let (level, path, length) = if first < 0x80 {
            (DATA, rest.split_off(..9)?[1], rest.len())
        } else {
            let level = if first & 0x30 == 0 { INITIAL } else { HANDSHAKE };
            rest.split_off(..5)?;
            take_sized(&mut rest)?;
            self.ids.insert(0, take_sized(&mut rest)?.into());
            if level == INITIAL {
                let _token = take_sized(&mut rest)?;
            }
            (level, 0, take_number(&mut rest)? as usize)
        };
        let at = datagram.len() - rest.len();
        let mut packet = datagram.split_off(..at + length)?.to_vec();
        let (keys, (start, number)) = (&self.keys.get(level)?.remote, packet.split_at_mut(at));
        keys.header.decrypt_in_place(rest.get(4..20)?, &mut start[0], &mut number[..4]).ok()?;
        let end = at + 1 + usize::from(packet[0] & 3);
        let (head, body) = packet.split_at_mut(end);
        let number = head[at..].iter().fold(0, |sum, &it| sum << 8 | u64::from(it));
        let mut body =
            keys.packet.decrypt_in_place_for_path(path.into(), number, head, body).ok()?;
        while let Some(frame) = take_frame(&mut body) {
            if frame.kind == CRYPTO && frame.numbers[0] == self.read[level] {
                self.read[level] += frame.bytes.len() as u64;
                let space = [Space::Initial, Space::Handshake, Space::ApplicationData][level];
                self.tls.read_hs_in_space(&frame.bytes, space).unwrap();
                self.run_tls();
            } else if frame.kind == PATH_CHALLENGE && self.ids.contains_key(&path.into()) {
                self.send(DATA, path.into(), &[&[PATH_RESPONSE as u8], &frame.bytes[..]].concat());
            } else if frame.kind == PATH_NEW_CONNECTION_ID {
                self.ids.entry(frame.numbers[0]).or_insert(frame.bytes.clone());
            }
            if frame.kind != 0 {
                self.heard.push((path.into(), number, frame));
            }
        }
        Some(())
    }

    fn run_tls(&mut self) {
        while let Some(KeyChange::Handshake { keys } | KeyChange::OneRtt { keys, .. }) =
            self.tls.write_hs(&mut self.unsent[self.keys.len() - 1])
        {
            self.keys.push(keys);
        }
    }
}
