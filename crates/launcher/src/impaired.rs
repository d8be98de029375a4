//! The scenario's bad network on top of real UDP.
//!
//! The sender decides a datagram's fate and sends it at once, in an envelope that says when it is
//! due. The receiver holds it until then, so the delay costs neither of them a wake-up. The receiver
//! also puts it through its downlink, which all senders share.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::net::SocketAddr;

use skidline_lab::network::{Lane, Network, Queue};
use skidline_lab::plan::Plan;
use skidline_lab::record::FaultLine;
use skidline_net::{Arrival, Transport, Udp, now};
use skidline_sync::{Seat, Time, Wake};

use crate::orders::{Orders, Who};
use crate::shared_line;

/// The bit of an envelope's time which says that it has stayed in the house.
const LOCAL: u64 = 1 << 63;
/// The most datagrams held at once, as any network has its limits. Three floods stay below it.
const MOST_HELD: usize = 4096;
/// The most that one call delivers.
const BATCH: usize = 32;

/// Both halves of the line of the process that has these `orders`.
pub fn line(plan: &Plan, orders: &Orders, udp: Udp) -> io::Result<(Stamper, Holder)> {
    let (Who { seat, restarts, .. }, launched) = (orders.who, Time(orders.launched_us));
    let (mut network, mut downlink) =
        (Network::new(plan, seat, restarts), Queue::downlink(plan, seat));
    if plan.scenario.sharers(seat).len() > 1 {
        let [up, down] = shared_line::tails(&orders.folder, plan.scenario.line(seat).seat)?;
        network.share_uplink(up);
        downlink.iter_mut().for_each(|it| it.share(down));
    }
    Ok((Stamper::new(network, launched), Holder::new(udp, downlink, launched)))
}

/// The sending half.
pub struct Stamper {
    network: Network,
    /// Time 0 of the network model.
    launched: Time,
    envelope: Vec<u8>,
}

impl Stamper {
    fn new(network: Network, launched: Time) -> Stamper {
        Stamper { network, launched, envelope: Vec::new() }
    }

    pub fn apply(&mut self, line: &FaultLine) {
        self.network.set_fault(Time(0) + (Time(line.t) - self.launched), line.fault, line.on);
    }

    /// As [`Network::send_aside`].
    pub fn send_aside(&mut self, bytes: usize) {
        self.network.send_aside(Time(0) + (now() - self.launched), bytes);
    }

    /// Gives `send` an envelope for each time that the datagram is to arrive.
    pub fn stamp(&mut self, lane: Lane, to: Seat, datagram: &[u8], mut send: impl FnMut(&[u8])) {
        let sent = Time(0) + (now() - self.launched);
        for delivery in self.network.send(sent, to, datagram.len(), lane) {
            let local = if delivery.is_local { LOCAL } else { 0 };
            let due = ((self.launched.0 + delivery.due.0) | local).to_le_bytes();
            self.envelope.clear();
            self.envelope.extend_from_slice(&due);
            self.envelope.extend_from_slice(datagram);
            delivery.damage(&mut self.envelope[due.len()..]);
            send(&self.envelope);
        }
    }
}

/// The receiving half.
pub struct Holder {
    udp: Udp,
    downlink: Option<Queue>,
    /// Time 0 of the network model.
    launched: Time,
    held: BinaryHeap<Reverse<Held>>,
    /// Keeps datagrams that are due together in the order they came.
    count: u64,
    /// The buffers of delivered datagrams, to be used again.
    spare: Vec<Vec<u8>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    due: Time,
    count: u64,
    /// Whether `due` is when it leaves the downlink, and not when it gets there.
    queued: bool,
    source: SocketAddr,
    bytes: Vec<u8>,
}

impl Holder {
    fn new(udp: Udp, downlink: Option<Queue>, launched: Time) -> Holder {
        Holder { udp, downlink, launched, held: BinaryHeap::new(), count: 0, spare: Vec::new() }
    }

    pub fn apply(&mut self, line: &FaultLine) {
        if let Some(queue) = &mut self.downlink {
            queue.set_fault(Time(0) + (Time(line.t) - self.launched), line.fault, line.on);
        }
    }
}

impl Transport for Holder {
    type Source = SocketAddr;

    fn introduce(&mut self, roster: &skidline_sync::Roster) {
        self.udp.introduce(roster);
    }

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        self.udp.send(to, datagram);
    }

    fn flush(&mut self) {
        self.udp.flush();
    }

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<SocketAddr>)) -> io::Result<bool> {
        let more = self.udp.receive(|Arrival { bytes, at, source }| {
            if let Some((due, bytes)) = bytes.split_first_chunk()
                && self.held.len() < MOST_HELD
            {
                let written = u64::from_le_bytes(*due);
                let due = Time(written & !LOCAL).max(at);
                self.count += 1;
                let mut kept = self.spare.pop().unwrap_or_default();
                bytes.clone_into(&mut kept);
                self.held.push(Reverse(Held {
                    due,
                    count: self.count,
                    queued: written & LOCAL != 0,
                    source,
                    bytes: kept,
                }));
            }
        })?;
        let now = now();
        for _ in 0..BATCH {
            let Some(held) = self.held.peek_mut().filter(|held| held.0.due <= now) else {
                return Ok(more);
            };
            let Reverse(held) = PeekMut::pop(held);
            if let Some(queue) = self.downlink.as_mut().filter(|_| !held.queued) {
                if let Some(out) =
                    queue.pass(Time(0) + (held.due - self.launched), held.bytes.len())
                {
                    let due = Time(self.launched.0 + out.0);
                    self.held.push(Reverse(Held { due, queued: true, ..held }));
                    continue;
                }
            } else {
                deliver(Arrival { bytes: &held.bytes, at: held.due, source: held.source });
            }
            self.spare.push(held.bytes);
        }
        Ok(true)
    }

    fn follow(&mut self, seat: Seat, source: SocketAddr) {
        self.udp.follow(seat, source);
    }

    fn relocate(&mut self, locate: impl FnMut(Seat, Option<SocketAddr>) -> Option<SocketAddr>) {
        self.udp.relocate(locate);
    }

    fn wait(&mut self, mut wake: Wake) -> io::Result<()> {
        if let Some(Reverse(next)) = self.held.peek().filter(|_| wake.on_datagram) {
            wake.at = wake.at.min(next.due);
        }
        self.udp.wait(wake)
    }
}
