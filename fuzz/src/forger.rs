//! A seat that signs and sends whatever it is told to, beside its own honest session.

mod draw;

use skidline_sync::wire::{
    Answer, Chain, Claim, Header, LinkKey, Message, Notary, Packet, Part, Run, STAMP_US, Signable,
    Signed, Span, Stance, claimed_sender, encode,
};
use skidline_sync::{Bytes, Frame, Seat, SecretKey};

use crate::Table;
use crate::table::{first_life, key};
pub use draw::{Draw, Kind};

pub struct Liar {
    pub seat: Seat,
    /// What its datagrams' headers say.
    pub life: Bytes<4>,
    pub stamp_shift: u32,
    key: SecretKey,
    notary: Notary,
    /// To and from each seat.
    links: Vec<[LinkKey; 2]>,
    sent: u32,
}

pub fn gossip(message: Message) -> Part {
    Part::Gossip(Box::new(message))
}

impl Liar {
    pub fn new(table: &Table) -> Liar {
        let seat = table.liar();
        let (key, notary) = (key(seat), table.sessions[0].insight().notary.clone());
        let pair = |peer| LinkKey::pair(&notary, &key, seat, peer);
        let links = table.roster.seats().iter().filter_map(pair).collect();
        let life = Bytes(*first_life(seat).0.first_chunk().expect("a life is longer"));
        Liar { seat, life, stamp_shift: 0, key, notary, links, sent: 0 }
    }

    /// Learns what signatures are bound to, which changes at the start.
    pub fn catch_up(&mut self, table: &Table) {
        self.notary = table.sessions[0].insight().notary.clone();
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        self.notary.sign(&self.key, self.seat, body)
    }

    pub fn stance(&self, height: u32, answer: Answer) -> Part {
        gossip(Message::Stance(self.sign(Stance { height, answer })))
    }

    /// `spans` are (value, frames), newest first, and the first value goes on for `same` frames.
    pub fn claim(&self, term: u16, last: Frame, spans: &[(u64, u8)], same: u8) -> Claim {
        let chain = Chain::new(self.seat, last, Bytes([7; _]));
        let spans = spans.iter().map(|&(value, frames)| Span { value, frames }).collect();
        let run = self.sign(Run { term, news: 0, last, spans, anchor: chain.anchor() });
        let link = chain.link(last + i32::from(same)).unwrap_or_default();
        Claim { run, same: (same > 0).then_some((same, link)) }
    }

    /// Sends these bytes in place of parts, under a good tag.
    pub fn send(&mut self, table: &mut Table, to: Seat, parts: &[u8]) {
        let mut packet = Packet::default();
        packet.push_encoded(parts);
        // These stamps fall between those of its session's datagrams.
        self.sent += 1;
        let stamp = (table.now.0 / STAMP_US) as u32 - 230 + self.sent % 220;
        let stamp = stamp.wrapping_add(self.stamp_shift);
        let header = Header { from: self.seat, life: self.life, stamp };
        table.deliver(to, packet.seal(&header, &self.links[to.index()][0]));
    }

    pub fn tell_everyone(&mut self, table: &mut Table, part: &Part) {
        for to in table.roster.seats().without(self.seat) {
            self.send(table, to, &encode(part));
        }
    }

    /// The parts that honest peers have lately sent to this seat.
    pub fn overheard(&self, table: &Table) -> Vec<Part> {
        let own = table.overheard.iter().filter(|(to, _)| *to == self.seat);
        own.filter_map(|(_, it)| self.links[claimed_sender(it)?.index()][1].open(it))
            .flat_map(|(_, parts)| parts)
            .collect()
    }
}
