//! A seat that signs and sends whatever it is told to, beside its own honest session.

mod draw;

use skidline_sync::wire::{
    Cell, Chain, Claim, Header, LinkKey, MIN_RUN, Mark, Message, Packet, Part, Run, STAMP_US,
    Sequel, Signable, Signed, SigningContext, Span, Term, append, claimed_sender,
};
use skidline_sync::{Bytes, Frame, Life, Seat, SecretKey};

use crate::Table;
use crate::table::{SECOND_LIFE, first_life, key};
pub use draw::{Draw, Kind};

pub struct Liar {
    pub seat: Seat,
    /// What its datagrams' headers say.
    pub life: Bytes<4>,
    pub stamp_shift: u32,
    pub has_short_headers: bool,
    key: SecretKey,
    context: SigningContext,
    /// To and from each seat.
    links: Vec<[LinkKey; 2]>,
    sent: u32,
}

pub fn gossip(message: Message) -> Part {
    Part::Gossip(Box::new(message))
}

impl Liar {
    pub fn new(table: &Table) -> Liar {
        Liar::in_seat(table, table.liar())
    }

    pub fn in_seat(table: &Table, seat: Seat) -> Liar {
        let (key, context) = (key(seat), table.sessions[0].node().insight().context.clone());
        let pair = |peer| LinkKey::pair(&context, &key, seat, peer);
        let links = table.roster.seats().iter().filter_map(pair).collect();
        let life = Bytes(*first_life(seat).0.first_chunk().expect("a life is longer"));
        Liar { seat, life, stamp_shift: 0, has_short_headers: false, key, context, links, sent: 0 }
    }

    /// Learns what signatures are bound to, which changes at the start.
    pub fn catch_up(&mut self, table: &Table) {
        self.context = table.sessions[0].node().insight().context.clone();
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        self.context.sign(&self.key, self.seat, body)
    }

    /// `spans` are (value, frames), newest first, and the first value goes on for `same` frames.
    pub fn claim(&self, term: Term, last: Frame, spans: &[(u64, u8)], same: u8) -> Claim {
        let frames = spans.iter().fold(0, |sum: u8, span| sum.saturating_add(span.1));
        let spans = spans.iter().map(|&(value, frames)| Span { value, frames }).collect();
        self.run(term, last, spans, vec![Span { value: Mark::default(), frames }], same)
    }

    pub fn run(
        &self,
        term: Term,
        last: Frame,
        spans: Vec<Span>,
        marks: Vec<Span<Mark>>,
        same: u8,
    ) -> Claim {
        let chain = Chain::new(self.seat, last, Bytes([7; _]));
        let run = self.sign(Run { term, last, spans, marks, anchor: chain.anchor() });
        let link = chain.link(last + i32::from(same)).unwrap_or_default();
        Claim { run, same: (same > 0).then_some((same, link)) }
    }

    /// The term that seat 0 follows of this seat, and the newest cells that it holds of it.
    pub fn newest(&self, table: &Table) -> (Term, Frame, Vec<Cell>) {
        let streams = table.sessions[0].node().insight().streams;
        let held = streams.held();
        let (term, held) = (streams.followed_term(self.seat), held[self.seat]);
        let cells = (0..MIN_RUN).map_while(|back| streams.cell(self.seat, term, held - back));
        (term, held, cells.copied().collect())
    }

    /// Its stream as seat 0 holds it, with `cell` for some frames more. That contradicts nothing if
    /// its own session has stopped.
    pub fn continuation(&self, table: &Table, cell: Cell, frames: u8) -> Claim {
        let (term, held, older) = self.newest(table);
        let cells = || [(cell, frames)].into_iter().chain(older.iter().map(|&cell| (cell, 1)));
        let spans = cells().map(|(cell, frames)| Span { value: cell.value, frames }).collect();
        let marks = cells().map(|(cell, frames)| Span { value: cell.mark, frames }).collect();
        self.run(term, held + i32::from(frames), spans, marks, 0)
    }

    /// The same as an honest signer has it, with no two spans alike, and then without the cells that seat 0 holds.
    pub fn sequel(&self, table: &Table, cell: Cell, frames: u8) -> Sequel {
        let (term, held, older) = self.newest(table);
        let (mut spans, mut marks) = (Vec::new(), Vec::new());
        for cell in std::iter::repeat_n(&cell, frames.into()).chain(&older) {
            append(&mut spans, cell.value);
            append(&mut marks, cell.mark);
        }
        let whole = self.run(term, held + i32::from(frames), spans, marks, 0);
        Sequel::new(whole, frames, older.first().unwrap_or(&cell))
    }

    /// Stops its session, once all that it has signed has arrived, so that it can sign for itself.
    pub fn take_over(&self, table: &mut Table) {
        table.dead.insert(self.seat);
        table.step();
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
        table.deliver(
            to,
            packet.authenticate_with(&header, self.has_short_headers, &self.links[to.index()][0]),
        );
    }

    pub fn tell_everyone(&mut self, table: &mut Table, part: &Part) {
        assert!(!part.packed().is_empty(), "the wire has no room for {part:?}");
        for to in table.roster.seats().without(self.seat) {
            self.send(table, to, &part.packed());
        }
    }

    /// The parts that honest peers have lately sent to this seat.
    pub fn overheard(&self, table: &Table) -> Vec<Part> {
        let own = table.overheard.iter().filter(|(to, _)| *to == self.seat);
        let open = |datagram: &[u8]| {
            let (from, stamp) = (claimed_sender(datagram)?, (table.now.0 / STAMP_US) as u32);
            let open = |life: Life| {
                let last = Header { from, life: life.prefix(), stamp };
                self.links[from.index()][1].open(datagram, Some(last))
            };
            open(first_life(from)).or_else(|| open(SECOND_LIFE))
        };
        own.filter_map(|(_, it)| open(it)).flat_map(|(_, parts)| parts).collect()
    }
}
