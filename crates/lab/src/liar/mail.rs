//! Steaming datagrams open and sealing them again, with the link keys that the seat really has.
//!
//! Cheats deal in whole claims, so sequels are completed from the streams of the liar's `own` session.

use skidline_sync::wire::{
    Header, LinkKey, Packet, Part, STAMP_US, SigningContext, Streams, claimed_sender,
};
use skidline_sync::{PerSeat, Seat, SecretKey, Time};

use super::Wire;
use crate::network::Lane;

/// Something on its way to one seat.
pub(super) struct Letter {
    pub to: Seat,
    pub parts: Vec<Part>,
    /// A datagram to send just as it is.
    pub raw: Option<Vec<u8>>,
    /// Sends the last datagram to this seat again.
    pub replay: bool,
    pub lane: Lane,
    pub hold_until: Option<Time>,
    /// It has been through the cheats once, and is not rewritten again.
    pub is_final: bool,
}

impl Letter {
    pub fn new(to: Seat, parts: Vec<Part>) -> Letter {
        Letter {
            to,
            parts,
            raw: None,
            replay: false,
            lane: Lane::Uplink,
            hold_until: None,
            is_final: false,
        }
    }
}

struct Link {
    outgoing: LinkKey,
    incoming: LinkKey,
    /// That of the last datagram sent, whose stamp the next must pass.
    header: Option<Header>,
    last_sent: Vec<u8>,
    /// Those of the last datagrams from the seat and from the liar's session, which short headers follow.
    heard: Option<Header>,
    overheard: Option<Header>,
}

pub(super) struct Mail {
    links: PerSeat<Option<Link>>,
    held: Vec<(Time, Lane, Seat, Vec<u8>)>,
    /// That of the last datagram heard, and how many the liar has slipped in beside such ones.
    incoming: Option<Header>,
    slipped: u32,
    copied: u32,
}

impl Mail {
    pub fn new(context: &SigningContext, key: &SecretKey, me: Seat) -> Mail {
        let link = |seat| {
            let [outgoing, incoming] = LinkKey::pair(context, key, me, seat)?;
            Some(Link {
                outgoing,
                incoming,
                header: None,
                last_sent: Vec::new(),
                heard: None,
                overheard: None,
            })
        };
        Mail {
            links: PerSeat::from_fn(link),
            held: Vec::new(),
            incoming: None,
            slipped: 0,
            copied: 0,
        }
    }

    pub fn open_incoming(&mut self, datagram: &[u8], own: &Streams) -> Option<(Header, Vec<Part>)> {
        let link = self.links[claimed_sender(datagram)?].as_mut()?;
        let (header, parts) = link.incoming.open(datagram, link.heard)?;
        Some((*link.heard.insert(header), parts.map(|part| own.in_full(part)).collect()))
    }

    pub fn reseal_incoming(&self, header: &Header, parts: &[Part]) -> Option<Vec<u8>> {
        let mut packet = Packet::default();
        parts.iter().for_each(|part| _ = packet.push(part));
        Some(packet.authenticate(header, &self.links[header.from].as_ref()?.incoming).to_vec())
    }

    pub fn note_incoming(&mut self, header: Header) {
        self.incoming = Some(header);
    }

    /// A datagram for the liar's own session, which seems to be one that the last had overtaken.
    /// Its stamp falls between two of that peer's beats.
    pub fn slip_in(&mut self, part: &Part) -> Option<Vec<u8>> {
        self.slipped += 1;
        self.overtaken_by(16 + self.slipped % 64, part)
    }

    /// The same for a twin, which may hear nobody for long. It has more stamps than a link remembers.
    pub fn slip_in_copy(&mut self, part: &Part) -> Option<Vec<u8>> {
        self.copied += 1;
        self.overtaken_by(80 + self.copied % 160, part)
    }

    fn overtaken_by(&self, stamps: u32, part: &Part) -> Option<Vec<u8>> {
        let last = self.incoming?;
        let header = Header { stamp: last.stamp.wrapping_sub(stamps), ..last };
        self.reseal_incoming(&header, std::slice::from_ref(part))
    }

    pub fn open_outgoing(&mut self, to: Seat, datagram: &[u8], own: &Streams) -> Option<Vec<Part>> {
        let link = self.links[to].as_mut()?;
        let (header, parts) = link.outgoing.open(datagram, link.overheard)?;
        link.overheard = Some(header);
        link.header.get_or_insert(Header { stamp: header.stamp.wrapping_sub(1), ..header });
        Some(parts.map(|part| own.in_full(part)).collect())
    }

    /// Seals a letter into as many datagrams as it takes, and sends or holds them.
    pub fn send(&mut self, now: Time, letter: Letter, wire: &mut Wire) {
        let Letter { to, parts, raw, replay, lane, hold_until, .. } = letter;
        let Some(link) = &mut self.links[to] else { return };
        let mut datagrams = Vec::from_iter(raw);
        datagrams.extend(replay.then(|| link.last_sent.clone()));
        let mut packet = Packet::default();
        for part in &parts {
            if !packet.push(part) {
                datagrams.extend(link.authenticate(now, &mut packet));
                packet.push(part);
            }
        }
        datagrams.extend(link.authenticate(now, &mut packet));
        for datagram in datagrams {
            match hold_until {
                Some(until) => self.held.push((until, lane, to, datagram)),
                None => wire(lane, to, &datagram),
            }
        }
    }

    pub fn release(&mut self, now: Time, wire: &mut Wire) {
        for (_, lane, to, datagram) in self.held.extract_if(.., |held| held.0 <= now) {
            wire(lane, to, &datagram);
        }
    }

    pub fn next_release(&self) -> Option<Time> {
        self.held.iter().map(|held| held.0).min()
    }
}

impl Link {
    /// Stamps as the session does, so that made-up datagrams and its own form one sequence.
    fn authenticate(&mut self, now: Time, packet: &mut Packet) -> Option<Vec<u8>> {
        let header = self.header.as_mut().filter(|_| !packet.is_empty())?;
        let lead = ((now.0 / STAMP_US) as u32).wrapping_sub(header.stamp) as i32;
        header.stamp = header.stamp.wrapping_add_signed(lead.max(1));
        self.last_sent = packet.authenticate(header, &self.outgoing).to_vec();
        Some(self.last_sent.clone())
    }
}
