//! `flood`: 5,000 datagrams a second at each victim, past the uplink's cap.
//!
//! A third are junk, a third are replays, and a third are authentic and full of bad signatures on
//! things that would be news.

use std::time::Duration;

use rand::RngExt;
use skidline_sync::wire::{
    Ballot, Certificate, JoinRequest, Message, Part, Ruling, Signed, Strike, Vote,
};
use skidline_sync::{Bytes, Frame, MAX_DATAGRAM, Seat, Seats, Time, Wake};

use super::{Cheat, Letter, Turn, claims, gossip};
use crate::network::Lane;
use crate::seed::Dice;

const GAP: Duration = Duration::from_micros(200);
const BURST: Duration = Duration::from_millis(2);
/// What a pause made it miss beyond this is not made up for.
const BACKLOG: Duration = Duration::from_millis(20);
const SIGNATURES_EACH: usize = 3;

pub(super) struct Flood {
    dice: Dice,
    next: Option<Time>,
}

impl Flood {
    pub fn new(dice: Dice) -> Flood {
        Flood { dice, next: None }
    }

    fn bytes<const N: usize>(&mut self) -> Bytes<N> {
        let mut bytes = [0; N];
        self.dice.fill(&mut bytes[..]);
        Bytes(bytes)
    }

    /// It begins like a datagram of some seat, so that its tag has to be checked.
    fn junk(&mut self, seats: Seats) -> Vec<u8> {
        let mut junk = vec![0; self.dice.random_range(1..=MAX_DATAGRAM)];
        self.dice.fill(&mut junk[..]);
        junk[0] %= seats.len() as u8;
        junk
    }

    fn bad_signature(&mut self, turn: &Turn) -> Part {
        let seat =
            Seat::new(self.dice.random_range(0..turn.forger.all().len())).unwrap_or(turn.forger.me);
        let mut signature = self.bytes::<64>();
        // A scalar in range, or the check would be over before it cost anything.
        signature.0[63] &= 0x0f;
        let ballot = Ballot::Precommit(Ruling::Strike(Strike::bare(Frame(0), seat.into())));
        let body = Vote { height: turn.forger.log.height(), round: self.dice.random(), ballot };
        match self.dice.random_range(0..4) {
            0 => claims::counterfeit(seat, signature, turn.forger),
            1 => gossip(Message::Vote(Signed { seat, body, signature })),
            2 => {
                let (life, setup) = (self.bytes(), self.bytes());
                let body = JoinRequest { life, term: 1, setup };
                gossip(Message::JoinRequest(Signed { seat, body, signature }))
            }
            _ => {
                let signers = Seats::ALL.iter().take(turn.forger.log.quorum());
                let signatures = signers.map(|seat| (seat, signature)).collect();
                Part::Ruled(Box::new(Certificate { body, signatures }))
            }
        }
    }

    fn letter(&mut self, turn: &Turn, to: Seat) -> Letter {
        let mut letter = Letter { lane: Lane::Bypass, ..Letter::new(to, Vec::new()) };
        match self.dice.random_range(0..3) {
            0 => letter.raw = Some(self.junk(turn.forger.all())),
            1 => letter.replay = true,
            _ => letter.parts = (0..SIGNATURES_EACH).map(|_| self.bad_signature(turn)).collect(),
        }
        letter
    }
}

impl Cheat for Flood {
    fn act(&mut self, turn: &mut Turn) {
        let mut next = self.next.unwrap_or(turn.now).max(turn.now - BACKLOG);
        while next <= turn.now {
            for to in turn.victims {
                let letter = self.letter(turn, to);
                turn.attempt();
                turn.outbox.push(letter);
            }
            next += GAP;
        }
        self.next = Some(next);
    }

    fn wake(&self, now: Time) -> Option<Wake> {
        Some(Wake { at: now + BURST, on_datagram: false })
    }
}
