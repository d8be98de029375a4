//! The ways to the other seats: iroh between those who have a ticket, and ICE in a league with relays, and to or from one who came by a link.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use skidline_iroh::iroh::endpoint::Connection;
use skidline_iroh::{Links, Node, Path};
use skidline_lobby::{Card, Networks};
use skidline_net::{Arrival, Closing, Transport};
use skidline_party::OverIroh;
use skidline_sync::{Roster, Seat, Seats, SecretKey, Wake};
use skidline_webrtc::{Endpoint, Meeting};
use tokio::sync::mpsc::Receiver;

use crate::feed::Feed;
use crate::reel::Reel;

/// What a player has before there is a race. One who came by a link has only the endpoint.
#[derive(Default)]
pub struct Ways {
    pub node: Option<Arc<Node>>,
    /// The connections of those who visit the node, until the lobby takes them.
    pub callers: Option<Receiver<Connection>>,
    pub endpoint: Option<Endpoint>,
    /// Whether the player keeps its address from its rivals.
    pub hides: bool,
    /// The way to spectators, for a player who lets them watch.
    pub feed: Option<Feed>,
    /// The way to tabs that have missed part of the latest race.
    pub reel: Option<Reel>,
    /// The seats of races that are over, which stay on for stragglers. Dropping these waits for them.
    pub lingerers: Vec<Closing>,
    /// Where what its races show of this machine's line is kept. A bot has none, as its player's races show the same.
    pub line_records: Option<std::path::PathBuf>,
    /// Whether its lobby has seen spikes on that line.
    pub has_seen_spikes: bool,
}

/// Both, as one race's transport.
pub struct Meshes {
    iroh: Option<skidline_iroh::Mesh>,
    webrtc: Option<(skidline_webrtc::Mesh, Seats)>,
    /// What is to be sent at the next wait, if datagrams are held at all.
    held: Option<Vec<(Seat, Vec<u8>)>>,
}

/// How a race's links stand.
pub struct Survey {
    links: Option<Arc<Links>>,
    endpoint: Option<Endpoint>,
    hides: bool,
    roster: Roster,
}

impl Ways {
    pub fn set_node(&mut self, mut node: Node) {
        (self.callers, self.node) = (node.guests(), Some(node.into()));
    }

    /// For the party. Only the first call has a way by the ticket.
    pub fn networks(&mut self) -> Networks {
        let over = |(node, callers)| Box::new(OverIroh::sharing(node, callers)) as _;
        let by_ticket = self.node.clone().zip(self.callers.take()).map(over);
        Networks { by_ticket, by_link: self.endpoint.as_ref().map(Networks::over) }
    }

    pub fn mesh(
        &mut self,
        card: &Card,
        roster: &Roster,
        key: &SecretKey,
        seat: Seat,
    ) -> Result<(Meshes, Survey)> {
        // WebRTC would give a hidden address away. If a lobby let in seats that need it, the other peers pass on what they send.
        let is_hidden = self.node.as_ref().is_some_and(|it| it.is_relay_only());
        let (roster, by_webrtc) = (roster.clone(), card.by_webrtc(seat).filter(|_| !is_hidden));
        let has_ticket = card.players[seat.index()].address.is_some();
        ensure!(
            self.node.is_some() || !has_ticket,
            "you joined this race with the ticket, so rejoin with that"
        );
        if self.endpoint.is_none() && !by_webrtc.is_empty() {
            let introducer = card.introducer.as_ref().context("the host names no introducer")?;
            self.endpoint =
                Some(Endpoint::open(key.clone(), &Meeting::new(introducer, card.room()))?);
        }
        let addresses = card.players.iter().filter_map(|player| player.address.as_ref());
        let addresses = Vec::from_iter(addresses.filter_map(|it| postcard::from_bytes(it).ok()));
        let iroh =
            self.node.as_ref().map(|node| skidline_iroh::Mesh::new(node, &roster, &addresses));
        let iroh = iroh.transpose()?;
        let links = iroh.as_ref().map(skidline_iroh::Mesh::links);
        let endpoint = self.endpoint.clone().filter(|_| !by_webrtc.is_empty());
        let webrtc =
            endpoint.as_ref().map(|it| skidline_webrtc::Mesh::among(it, &roster, by_webrtc));
        if let (Some(webrtc), Some(links)) = (&webrtc, links.clone()) {
            webrtc.on_datagram(move || links.interrupt());
        }
        let webrtc = webrtc.map(|mesh| (mesh, by_webrtc));
        Ok((
            Meshes { iroh, webrtc, held: None },
            Survey { links, endpoint, hides: self.hides, roster },
        ))
    }
}

impl Survey {
    /// Where this seat meets those that it reaches by WebRTC, if there are any.
    pub fn meeting(&self, card: &Card) -> Option<Meeting> {
        let introducer = card.introducer.as_ref().filter(|_| self.endpoint.is_some())?;
        Some(Meeting { hide_address: self.hides, ..Meeting::new(introducer, card.room()) })
    }

    pub fn to_text(&self) -> String {
        let paths = Seats::ALL.iter().filter_map(|seat| self.links.as_ref()?.path(seat));
        let (direct, relayed): (Vec<_>, Vec<_>) = paths.partition(|&path| path == Path::Direct);
        let text = format!("{} links direct, {} relayed", direct.len(), relayed.len());
        let Some(endpoint) = &self.endpoint else { return text };
        let keys = self.roster.seats().iter().filter_map(|seat| self.roster.key(seat));
        let paths = keys.filter(|key| endpoint.is_linked(key)).map(|key| endpoint.path(&key));
        let paths = Vec::from_iter(paths);
        let relayed = paths.iter().filter(|&&it| it == Some(skidline_webrtc::Path::Relayed));
        let (linked, relayed) = (paths.len(), relayed.count());
        let unusable = endpoint.unusable_servers().into_iter();
        let unusable = String::from_iter(unusable.map(|it| format!(". This seat {it}")));
        if self.links.is_some() {
            format!("{text}, {linked} by WebRTC ({relayed} relayed){unusable}")
        } else {
            format!("{linked} links by WebRTC ({relayed} relayed){unusable}")
        }
    }
}

impl Meshes {
    /// Sends a tick's datagrams only when the node goes to sleep. By then what it signed is in the
    /// trace, so whatever another seat saw of this one is there even after SIGKILL.
    pub fn hold_until_idle(&mut self) {
        self.held = Some(Vec::new());
    }

    fn release(&mut self) {
        for (to, datagram) in self.held.as_mut().map(std::mem::take).unwrap_or_default() {
            self.dispatch(to, &datagram);
        }
    }

    fn dispatch(&mut self, to: Seat, datagram: &[u8]) {
        match &mut self.webrtc {
            Some((webrtc, seats)) if seats.contains(to) => webrtc.send(to, datagram),
            _ => self.iroh.iter_mut().for_each(|iroh| iroh.send(to, datagram)),
        }
    }
}

impl Drop for Meshes {
    fn drop(&mut self) {
        self.release();
    }
}

#[derive(Clone, Copy)]
pub enum Source {
    Iroh(usize),
    Webrtc(skidline_webrtc::Source),
}

impl Transport for Meshes {
    type Source = Source;

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        match &mut self.held {
            Some(held) => held.push((to, datagram.into())),
            None => self.dispatch(to, datagram),
        }
    }

    fn flush(&mut self) {}

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<Source>)) -> io::Result<bool> {
        let mut more = false;
        if let Some(iroh) = &mut self.iroh {
            more |= iroh.receive(|Arrival { bytes, at, source }| {
                deliver(Arrival { bytes, at, source: Source::Iroh(source) })
            })?;
        }
        if let Some((webrtc, _)) = &mut self.webrtc {
            more |= webrtc.receive(|Arrival { bytes, at, source }| {
                deliver(Arrival { bytes, at, source: Source::Webrtc(source) })
            })?;
        }
        Ok(more)
    }

    fn follow(&mut self, seat: Seat, source: Source) {
        match (source, &mut self.iroh, &mut self.webrtc) {
            (Source::Iroh(source), Some(iroh), _) => iroh.follow(seat, source),
            (Source::Webrtc(source), _, Some((webrtc, _))) => webrtc.follow(seat, source),
            _ => {}
        }
    }

    fn relayed(&self) -> Seats {
        self.webrtc.as_ref().map(|it| it.0.relayed()).unwrap_or_default()
    }

    fn metered(&self) -> Option<(Seats, u32)> {
        self.webrtc.as_ref()?.0.metered()
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.release();
        match (&mut self.iroh, &mut self.webrtc) {
            (Some(iroh), _) => iroh.wait(wake),
            (None, Some((webrtc, _))) => webrtc.wait(wake),
            (None, None) => Err(io::Error::other("there is no way to any other seat")),
        }
    }
}
