//! Datagrams: a short header, any number of encrypted parts, and a tag that only the two ends can make.

mod bits;
mod packed;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::seat::WIRE_SEATS;
use crate::protocol::chain::ChainLink;
use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::cipher::{Cipher, TAG};
use crate::protocol::holdings::{Holdings, MOST_HELD};
use crate::protocol::log::Entry;
use crate::protocol::mark::{Term, Terms};
use crate::protocol::message::Message;
use crate::protocol::ruling::Height;
use crate::protocol::run::{Claim, Sequel, Span};
use crate::protocol::signing::{SigningContext, encode};
use crate::protocol::snapshot::{PIECE, PieceId};
use crate::{Bytes, Frame, Hash, PROTOCOL_VERSION, PerSeat, Seat, Seats, SecretKey};

/// No datagram is longer.
pub const MAX_DATAGRAM: usize = 1200;
/// None that this library sends is: every path takes 576 bytes with their headers.
pub const SAFE_DATAGRAM: usize = 548;
/// A part that is too long for one of those goes in at most so many fragments.
pub const MOST_FRAGMENTS: usize = 4;
/// No part is longer, however many seats the race has.
pub const LONGEST_PART: usize = MOST_FRAGMENTS * PIECE;

/// The bits of a seat's number.
const SEAT_BITS: u32 = WIRE_SEATS.ilog2();
/// Those of the stamp that a short header has room for, beside the seat and the bit that says that it is short.
const STAMP_BITS: u32 = 24 - 1 - SEAT_BITS;

/// Sixty-four microseconds, the unit of [`Header::stamp`].
pub const STAMP_US: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub from: Seat,
    /// The beginning of the sender's life.
    pub life: Bytes<4>,
    /// The sender's own clock, from any origin. It rises with every datagram on a link.
    #[serde(with = "postcard::fixint::le")]
    pub stamp: u32,
}

impl Header {
    /// The header of `datagram`, which nothing vouches for yet. A short one has only the low 19 bits of
    /// its stamp, and takes the rest from the `last` on its link.
    pub fn of(datagram: &[u8], last: Option<Header>) -> Option<Header> {
        let &[first @ 0x80..=0xff, middle, low, ..] = datagram else {
            return postcard::from_bytes(datagram).ok();
        };
        let (last, stamp) = (last?, u32::from_be_bytes([0, first >> SEAT_BITS, middle, low]));
        let unsent = u32::BITS - STAMP_BITS;
        let lead = (stamp.wrapping_sub(last.stamp) << unsent) as i32 >> unsent;
        let stamp = last.stamp.wrapping_add_signed(lead);
        Some(Header { from: claimed_sender(datagram)?, stamp, ..last })
    }

    pub(super) fn long(&self) -> [u8; Packet::HEADER] {
        let ([a, b, c, d], [e, f, g, h]) = (self.life.0, self.stamp.to_le_bytes());
        [self.from.into(), a, b, c, d, e, f, g, h]
    }

    fn short(&self) -> [u8; 3] {
        let [_, high, middle, low] = self.stamp.to_be_bytes();
        [0x80 | high << SEAT_BITS | u8::from(self.from), middle, low]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Report(Report),
    Inputs(Claim),
    /// A link of the chain of the seat's newest run, in the term that the receiver follows: its
    /// cell is still the same at that frame.
    Same(Seat, Frame, ChainLink),
    /// The sender's digest of all inputs up to a frame.
    Digest(Frame, Bytes<8>),
    Gossip(Box<Message>),
    /// Receipts for gossip.
    Have(Vec<Bytes<4>>),
    /// The next ruling, for a peer whose log is shorter.
    Ruled(Box<Entry>),
    /// The sender's newest certificate, for a peer that needs a snapshot. `None` is the start.
    Offer(Option<Box<CheckpointCertificate>>),
    Ask(Frame, Vec<PieceId>),
    Piece(Frame, PieceId, Vec<u8>),
    /// Begins a datagram that is not its beat's first, and so says nothing of the link's margin.
    Extra,
    /// Some of a part that is too long for a safe datagram: the hash of all of it, and which this is.
    Fragment(Bytes<4>, u8, Vec<u8>),
    /// Where the sender hears a seat that the receiver doesn't.
    Address(Seat, SocketAddr),
    /// Begins a datagram once for each beat that its sender left out, so that those don't pass for loss.
    Skipped,
    /// The prints of the sender's digests, from a frame on, for a peer whose digest it doesn't share.
    Trail(Frame, Vec<Print>),
    /// The prints of the cells that the sender holds of some streams, from a frame on.
    Prints(Frame, Vec<StreamPrints>),
    Sequel(Sequel),
    Sheet(Sheet),
}

/// The prints of some cells in a row that the sender holds, and that no digest of its covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub seat: Seat,
    pub term: Term,
    pub first: Frame,
    /// Oldest first.
    pub prints: Vec<Span<Print>>,
}

/// Stands for a digest or a cell on one link. It is keyed, so no third seat can make two alike.
pub type Print = Bytes<2>;
/// Those of some cells in a row of one stream.
pub type StreamPrints = (Seat, Term, Vec<Print>);

impl Part {
    /// As it goes on the wire. It is empty if it is too long, or has a value that the wire has no room for.
    pub fn packed(&self) -> Vec<u8> {
        let mut room = [0; LONGEST_PART];
        self.write(None, &mut room).map_or(Vec::new(), |used| room[..used].to_vec())
    }

    /// Whether it is of a kind that goes in every beat. Those have no plain form.
    fn is_packed(&self) -> bool {
        matches!(self, Part::Report(_) | Part::Inputs(_) | Part::Same(..) | Part::Sequel(_))
    }

    fn write(&self, held: Option<&Held>, room: &mut [u8]) -> Option<usize> {
        match self.is_packed() {
            true => packed::write(self, held, room),
            false => Some(postcard::to_slice(self, room).ok()?.len()),
        }
    }

    /// The part that `bytes` begin with, packed or plain, and what follows it.
    pub fn unpack(bytes: &[u8]) -> Option<(Part, &[u8])> {
        Part::unpack_after(None, bytes)
    }

    fn unpack_after<'a>(held: Option<&Held>, bytes: &'a [u8]) -> Option<(Part, &'a [u8])> {
        match bytes.first()? {
            0x40.. => packed::read(bytes, held).map(|(part, used)| (part, &bytes[used..])),
            _ => postcard::take_from_bytes::<Part>(bytes).ok().filter(|it| !it.0.is_packed()),
        }
    }

    /// The `whole` of a claim, or else only its newest link, if it has one.
    pub fn of(claim: &Claim, whole: bool) -> Part {
        match claim.same.filter(|_| !whole) {
            Some((_, link)) => Part::Same(claim.seat(), claim.last(), link),
            None => Part::Inputs(claim.clone()),
        }
    }

    /// The newest frame of `seat`'s stream that it carries.
    pub fn input_of(&self, seat: Seat) -> Option<Frame> {
        match self {
            Part::Inputs(claim) | Part::Sequel(Sequel { rest: claim, .. }) => {
                (claim.seat() == seat).then(|| claim.last())
            }
            Part::Same(of, frame, _) if *of == seat => Some(*frame),
            _ => None,
        }
    }
}

/// Where the sender stands. Only the newest counts, and it affects little but what it is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The least recent (arrival − stamp) of the receiver's datagrams, in stamp units, modulo 2^16.
    /// The two directions add up to the round trip. All zero if there have been none.
    pub transit: [u8; 2],
    /// How much more that is over the last half of the time, in 16 stamps. It shows a queue sooner.
    pub rise: u8,
    /// How far apart the receiver's datagrams with successive stamps came, in stamp units for each beat.
    pub spread: u8,
    pub height: Height,
    pub need: Need,
    /// What it asks the receiver to spend on this link.
    pub redundancy: Redundancy,
    /// One more than the frames by which its history is behind all that it holds, or 0 if it has halted or has no state.
    pub decided: u32,
    pub pledge: Pledge,
    pub legacy: Legacy,
    pub relays: Relays,
    /// The seats whose links from the receiver fit no run that it holds.
    pub unanchored: Seats,
    /// The members whose admitted process the sender hears directly, and the sender itself if it may vote.
    pub heard: Seats,
    pub held: Held,
    /// The term of each seat that `held` is about, where that is not the first.
    pub terms: Terms,
}

/// What the sender of a report has decided, and what it holds beyond that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The receipt, on this link, of the roll's digest at the last frame that it has decided.
    pub digest: Bytes<4>,
    /// The print, on this link, of the cells that it [acknowledges](Report::holdings).
    pub print: Print,
    /// Which those are, if `held` doesn't say so: a seat may be out since that frame, and its stream skipped.
    pub acknowledged: Option<Holdings>,
    /// The sender knows a naming and may have halted, so what it acknowledges serves only a new process.
    pub is_stopped: bool,
}

/// What has come of the sender's past, which others can't know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Legacy {
    /// How many seconds more than in a calm race some peer may have waited for progress.
    pub waited: u8,
    /// The sender is itself new, and may hold less than its last life gave its word on.
    pub is_partial: bool,
    /// The whole seconds of its own patience that the sender has used up.
    pub spent: u8,
}

impl Report {
    /// The term of `seat` that the sender follows.
    pub fn term(&self, seat: Seat) -> Term {
        self.terms.of(seat).unwrap_or(0)
    }

    /// The last frame that the sender has decided, unless it has stopped for a strike.
    pub fn decided(&self) -> Option<Frame> {
        let behind = self.decided.checked_sub(1)?;
        Some(Frame(self.held.0.0.saturating_sub_unsigned(behind)))
    }

    /// The cells that the sender acknowledges beyond that frame, of the seats that [it can](super::holdings::held_term).
    pub fn holdings(&self) -> Holdings {
        let decided = self.decided().unwrap_or(Frame::NEVER);
        PerSeat::from_fn(|seat| {
            let stated = self.pledge.acknowledged.map(|it| it[seat].into());
            stated.unwrap_or(self.held.of(seat) - decided).clamp(0, MOST_HELD.into()) as u8
        })
    }

    /// How much of this stream the sender holds, if it follows it.
    pub fn holds(&self, seat: Seat, term: Term) -> Option<Frame> {
        (self.term(seat) == term).then(|| self.held.of(seat))
    }
}

/// What the receiver asks the sender to spend on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Redundancy {
    /// The receiver's queue is full: send in every other beat only.
    Sparse,
    /// There is time to spare: gossip may ride along, and a cell may wait a beat.
    Light,
    #[default]
    Plain,
    /// Send a changed cell twice, and an unchanged one in every other beat.
    Sometimes,
}

/// The seats whose inputs the receiver is asked to pass on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relays {
    /// They aren't coming any other way.
    pub needed: Seats,
    /// They come over a link with little margin: pass them on if there is room.
    pub standby: Seats,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    #[default]
    Inputs,
    Snapshot,
    /// It has ended.
    Nothing,
    /// Its player has left, and it stays only while the rest need it.
    Leave,
    /// Its game does not answer, so it can vote on no later frame.
    Game,
}

/// The last frame held of each stream, as the highest and how far each is behind that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held(Frame, PerSeat<u32>);

impl Held {
    pub fn new(held: &PerSeat<Frame>) -> Held {
        let highest = held.0.into_iter().max().unwrap_or_default();
        Held(highest, PerSeat(held.0.map(|frame| (highest - frame) as u32)))
    }

    /// The same for a race of these `seats`. It lacks nothing of any other, which takes no room to say.
    pub fn among(self, seats: Seats) -> Held {
        Held(self.0, PerSeat::from_fn(|seat| if seats.contains(seat) { self.1[seat] } else { 0 }))
    }

    /// What to put in [`Report::decided`].
    pub fn decided(&self, decided: Option<Frame>) -> u32 {
        decided.map_or(0, |frame| (self.0 - frame).max(0) as u32 + 1)
    }

    pub fn of(&self, seat: Seat) -> Frame {
        Frame(self.0.0.saturating_sub_unsigned(self.1[seat]))
    }
}

/// The secret of one direction of one link. Each version has its own, so no peer reads another's datagrams.
#[derive(Clone)]
pub struct LinkKey(Cipher);

impl LinkKey {
    /// The keys for what `me` sends to `peer`, and for what it receives from it.
    pub fn pair(
        context: &SigningContext,
        key: &SecretKey,
        me: Seat,
        peer: Seat,
    ) -> Option<[LinkKey; 2]> {
        let shared = key.shared_with(&context.roster().key(peer)?);
        let derive = |ends| LinkKey::of_version(PROTOCOL_VERSION, shared, context.race(), ends);
        Some([(me, peer), (peer, me)].map(derive))
    }

    pub(super) fn of_version(
        protocol: u32,
        shared: [u8; 32],
        race: Hash,
        (from, to): (Seat, Seat),
    ) -> LinkKey {
        LinkKey(Cipher::new(&encode(&(protocol, shared, race, from, to))))
    }

    /// The receipt for the gossip with this id. It differs by link, so that nobody can make two
    /// messages whose receipts match everywhere.
    pub fn receipt(&self, id: &Bytes<16>) -> Bytes<4> {
        self.0.print(&id.0).into()
    }

    /// The header and parts of `datagram`, if this key made its tag. `last` is as for [`Header::of`].
    pub fn open(&self, datagram: &[u8], last: Option<Header>) -> Option<(Header, Parts)> {
        let header = Header::of(datagram, last).filter(|_| datagram.len() <= MAX_DATAGRAM)?;
        let rest = datagram.get(Packet::header_len(*datagram.first()? >= 0x80)..)?;
        let (sealed, tag) = rest.split_last_chunk()?;
        let mut parts = Parts::new(sealed);
        self.0.open(&header.long(), &mut parts.bytes, tag).then_some((header, parts))
    }
}

/// The seat that a datagram says it is from, and so the key to open it with.
pub fn claimed_sender(datagram: &[u8]) -> Option<Seat> {
    Seat::new(
        datagram.first().map(|&it| if it < 0x80 { it } else { it % (1 << SEAT_BITS) })?.into(),
    )
}

/// The parts of a datagram, up to the first that doesn't parse.
#[derive(Clone, Debug)]
pub struct Parts {
    bytes: SmallVec<[u8; SAFE_DATAGRAM]>,
    read: usize,
    /// Of the last report that was read.
    held: Option<Held>,
}

impl Parts {
    fn new(bytes: &[u8]) -> Parts {
        Parts { bytes: SmallVec::from_slice(bytes), read: 0, held: None }
    }
}

impl Iterator for Parts {
    type Item = Part;
    fn next(&mut self) -> Option<Part> {
        let (part, rest) = Part::unpack_after(self.held.as_ref(), &self.bytes[self.read..])?;
        if let Part::Report(report) = &part {
            self.held = Some(report.held);
        }
        self.read = self.bytes.len() - rest.len();
        Some(part)
    }
}

/// An encoded part as it is, or in fragments if it is too long for a safe datagram.
fn fragments(part: Vec<u8>) -> Vec<Vec<u8>> {
    if Packet::HEADER + part.len() + TAG <= SAFE_DATAGRAM {
        return vec![part];
    }
    let fragment =
        |(index, bytes): (u8, &[u8])| Part::Fragment(Bytes::of(&part), index, bytes.into());
    (0..).zip(part.chunks(PIECE)).map(|it| encode(&fragment(it))).collect()
}

/// A datagram being written.
pub struct Packet {
    bytes: [u8; Packet::HEADER + LONGEST_PART + TAG],
    len: usize,
    /// Of the last report in it.
    held: Option<Held>,
}

impl Default for Packet {
    fn default() -> Packet {
        Packet::EMPTY
    }
}

impl Packet {
    const HEADER: usize = 9;
    pub const EMPTY: Packet = Packet { bytes: [0; _], len: Packet::HEADER, held: None };

    fn header_len(is_short: bool) -> usize {
        if is_short { 3 } else { Self::HEADER }
    }

    pub fn is_empty(&self) -> bool {
        self.len == Self::HEADER
    }

    /// Its length so far, with a long header and the tag.
    pub fn len(&self) -> usize {
        self.len_with(false)
    }

    pub fn len_with(&self, short_header: bool) -> usize {
        Self::header_len(short_header) + self.len - Self::HEADER + TAG
    }

    /// Adds `part` if it fits.
    pub fn push(&mut self, part: &Part) -> bool {
        let (held, room) = (self.held, self.room());
        let used = part.write(held.as_ref(), room);
        if let (Part::Report(report), Some(_)) = (part, used) {
            self.held = Some(report.held);
        }
        used.map(|used| self.len += used).is_some()
    }

    /// Adds an encoded part if it fits.
    pub fn push_encoded(&mut self, part: &[u8]) -> bool {
        // It may be a report.
        self.held = None;
        let room = self.room().get_mut(..part.len());
        room.map(|room| room.copy_from_slice(part)).map(|()| self.len += part.len()).is_some()
    }

    /// Any part fits by itself. The packet may then be longer than a datagram, and has to be [split](Self::split).
    fn room(&mut self) -> &mut [u8] {
        let end = if self.is_empty() { Self::HEADER + LONGEST_PART } else { MAX_DATAGRAM - TAG };
        &mut self.bytes[self.len..end.max(self.len)]
    }

    /// Gives the length that it had.
    fn clear(&mut self) -> usize {
        self.held = None;
        std::mem::replace(&mut self.len, Self::HEADER)
    }

    /// Its parts in packets of `SAFE_DATAGRAM` bytes at most. It is empty again afterwards.
    pub fn split(&mut self) -> Vec<Packet> {
        let len = self.clear();
        let mut packets: Vec<Packet> = Vec::new();
        for part in Parts::new(&self.bytes[Self::HEADER..len]).flat_map(|it| fragments(it.packed()))
        {
            if packets.last().is_none_or(|last| last.len() + part.len() > SAFE_DATAGRAM) {
                packets.push(Packet::default());
            }
            packets.last_mut().map(|last| last.push_encoded(&part));
        }
        packets
    }

    /// The finished datagram. The packet is empty again afterwards.
    pub fn authenticate(&mut self, header: &Header, key: &LinkKey) -> &[u8] {
        self.authenticate_with(header, false, key)
    }

    /// The same, with a header that may be short if the receiver has lately had another of this life.
    pub fn authenticate_with(&mut self, header: &Header, is_short: bool, key: &LinkKey) -> &[u8] {
        let len = self.clear();
        // The tag is over the long header, whichever is sent.
        let tag = key.0.seal(&header.long(), &mut self.bytes[Self::HEADER..len]);
        let start = Self::HEADER - Self::header_len(is_short);
        let written: &[u8] = if is_short { &header.short() } else { &header.long() };
        self.bytes[start..Self::HEADER].copy_from_slice(written);
        self.bytes[len..len + TAG].copy_from_slice(&tag);
        &self.bytes[start..len + TAG]
    }
}

#[cfg(test)]
mod tests;
