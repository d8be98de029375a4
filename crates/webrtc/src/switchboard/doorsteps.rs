//! Letters with no introducer, so that a seat which restarts gets back in while that is down.
//!
//! A seat's *doorsteps* are its addresses at its relays. Each takes datagrams from any other address at the same relay.
//! They are learnt only from what the seat has signed, and never from where a datagram came from.

use std::net::SocketAddr;

use skidline_sync::{MAX_DATAGRAM, PublicKey, Time};

use super::{Connection, LETTERS, MOST_WAITING, Role, Switchboard, sdp};
use crate::allowance::Allowance;
use crate::letter::{Body, Description, Letter, encode};
use crate::meeting::Doorsteps;

/// The first byte of such a letter.
const MARK: u8 = 0xfb;
const MOST_DOORSTEPS: usize = 4;
/// So that a letter fits in one datagram.
const CANDIDATES_IN_A_LETTER: usize = 3;

pub struct Courier {
    pub doorsteps: Doorsteps,
    pub outbox: Vec<(SocketAddr, Vec<u8>)>,
    /// Anyone with a login can send one in any name, so these don't count against their seeming senders.
    letters: Allowance,
}

pub fn is_letter(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

impl Courier {
    pub fn new(doorsteps: Doorsteps) -> Courier {
        Courier { doorsteps, outbox: Vec::new(), letters: LETTERS }
    }
}

impl<C: Connection> Switchboard<C> {
    fn is_a_seat(&self, key: &PublicKey) -> bool {
        self.peers.get(key).is_some_and(|it| it.role() == Role::Seat)
    }

    /// Takes note of the relayed addresses in a seat's description. The oldest give way.
    pub(super) fn learn_doorsteps(&mut self, key: PublicKey, its: &str) {
        let is_of_use = C::HAS_DOORSTEPS && self.is_a_seat(&key);
        for new in sdp::relayed(its).take(MOST_DOORSTEPS).filter(|_| is_of_use) {
            let known = self.courier.doorsteps.entry(key).or_default();
            if !known.contains(&new) {
                known.insert(0, new);
                known.truncate(MOST_DOORSTEPS);
            }
        }
    }

    pub(super) fn leave_at_doorsteps(&mut self, to: PublicKey, body: Body) {
        let (Description { attempt, sdp }, kind): (_, fn(_) -> _) = match body {
            Body::Offer(it) => (it, Body::Offer),
            Body::Answer(it) => (it, Body::Answer),
            Body::Mail(_) | Body::Datagram(_) => return,
        };
        let Courier { doorsteps, outbox, .. } = &mut self.courier;
        let Some((doorsteps, plain)) = doorsteps.get(&to).zip(sdp::without_candidates(&sdp)) else {
            return;
        };
        let lines = Vec::from_iter(sdp::candidates(&sdp).map(|it| format!("a={it}\r\n")));
        for lines in lines.chunks(CANDIDATES_IN_A_LETTER) {
            let body = kind(Description { attempt, sdp: plain.clone() + &lines.concat() });
            let letter = encode(&(MARK, Letter::sign(&self.key, &self.room, to, body)));
            if letter.len() <= MAX_DATAGRAM && outbox.len() < MOST_WAITING {
                outbox.extend(doorsteps.iter().map(|&it| (it, letter.clone())));
            }
        }
    }

    /// Takes a datagram that [`is_letter`].
    pub fn handle_doorstep(&mut self, now: Time, datagram: &[u8]) {
        let Ok((MARK, letter)) = postcard::from_bytes::<(u8, Letter)>(datagram) else { return };
        if self.is_a_seat(&letter.from) && self.courier.letters.take(now) {
            match (letter.from, letter.open(&self.room, &self.key())) {
                (from, Some(Body::Offer(offer))) => self.handle_offer(now, from, offer),
                (from, Some(Body::Answer(answer))) => self.handle_answer(now, from, answer),
                _ => {}
            }
        }
    }
}
