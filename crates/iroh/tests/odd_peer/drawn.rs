//! Connections whose parameters and frames are drawn from a seed.

use std::net::Ipv4Addr;

use super::*;
use crate::peer::{HANDSHAKE, INITIAL};

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % limit
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among[self.below(among.len())].clone()
    }

    fn number(&mut self) -> u64 {
        match self.below(8) {
            0 => self.pick(&[1000, 25_000, u32::MAX.into(), 1 << 60, LARGEST]),
            1 => 1 << self.below(62),
            2..5 => self.below(2) as u64,
            _ => self.below(8) as u64,
        }
    }

    /// Any address in it is one of `ports`, on loopback.
    fn frame(&mut self, peer: &Peer, level: usize, ports: &[u16]) -> Vec<u8> {
        let (kind, shape) = self.pick(if level == DATA { SHAPES } else { &SHAPES[..7] });
        let (mut frame, port) = (numbers(&[kind]), self.pick(ports).to_be_bytes());
        let path = self.below(3) as u64;
        for field in shape.chars() {
            frame.extend(match field {
                'n' => numbers(&[self.number()]),
                'p' => numbers(&[if self.below(8) == 0 { self.number() } else { path }]),
                'r' => numbers(self.pick(&[&[0, 0][..], &[0, 1], &[1, 0, 0, 0]])),
                's' => sized(&vec![7; self.pick(&[0, 1, 200])]),
                'i' => peer.id(path, self.below(8) as u64),
                'e' => vec![7; 8],
                '4' => [&Ipv4Addr::LOCALHOST.octets()[..], &port].concat(),
                _ => [&Ipv4Addr::LOCALHOST.to_ipv6_mapped().octets()[..], &port].concat(),
            });
        }
        frame
    }
}

fn converse(player: &Player, seed: u64) {
    let (mut dice, moment) =
        (Dice(seed.wrapping_mul(0x9e3779b97f4a7c15)), Duration::from_millis(2));
    let odd = Vec::from_iter((0..seed % 3).map(|_| dice.pick(&LIMITS)));
    let odd = Vec::from_iter(odd.into_iter().map(|(name, all)| (name, dice.pick(&all))));
    let is_called = dice.below(2) == 0;
    let mut peer =
        (if is_called { Player::callee } else { Player::caller })(player, usual_but(&odd));
    let mut spare = UdpSocket::bind("127.0.0.1:0").unwrap();
    let ports = [&peer.socket, &spare].map(|it| it.local_addr().unwrap().port());
    if dice.below(4) > 0 && connect(&mut peer, 200 * moment) {
        if is_called && dice.below(4) > 0 {
            peer.send(DATA, 0, &numbers(&[HANDSHAKE_DONE]));
        }
        (1..dice.below(4) as u64).for_each(|path| peer.give_id(path));
        peer.listen(20 * moment, |it| it.ids.len() > 2);
    }
    for _ in 0..60 {
        let level = match dice.below(10) {
            0 => dice.pick(&[INITIAL, HANDSHAKE]).min(peer.keys.len() - 1),
            _ => peer.keys.len() - 1,
        };
        let path = dice.pick(&Vec::from_iter(peer.ids.keys().copied().take(3)));
        match dice.below(12) {
            0 => std::mem::swap(&mut peer.socket, &mut spare),
            1 => peer.shake_hands(),
            2 => drop(peer.listen(dice.pick(&[5, 60]) * moment, Peer::is_closed)),
            3..6 if level == DATA => peer.acknowledge(path),
            _ => {
                let frames = (0..=dice.below(2)).flat_map(|_| dice.frame(&peer, level, &ports));
                let frames = Vec::from_iter(frames);
                peer.send(level, path, &frames);
            }
        }
        if dice.below(2) == 0 && peer.listen(moment, Peer::is_closed) {
            break;
        }
    }
}

/// `SEEDS=0..5000`. What a seed does depends on timing too, so this is for finding cases, which then get a test each.
#[test]
#[ignore = "a search, run by hand"]
fn no_drawn_connection_makes_a_node_panic() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..500".into());
    let [first, end] =
        <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    let player = Player::new();
    for seed in first..end {
        eprintln!("seed {seed}");
        converse(&player, seed);
        assert!(!player.has_panicked());
    }
    player.assert_unharmed();
}
