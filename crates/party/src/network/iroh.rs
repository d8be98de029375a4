//! A party on iroh.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use skidline_iroh::Node;
use skidline_iroh::iroh::EndpointAddr;
use skidline_iroh::iroh::endpoint::Connection;
use skidline_net::now;
use skidline_sync::{Bytes, PublicKey, Time, Wake};
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinHandle;

use crate::platform::lock;
use crate::{Contact, Network, encode};

/// The pause between dials. The higher key of a pair begins with one, so usually only one dials.
const REDIAL: Duration = Duration::from_millis(200);
/// A fresh dial is quicker than QUIC's ever longer waits for an answer.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a caller has to show that it has the invitation.
const PROBATION: Duration = Duration::from_secs(5);
/// Members and callers together.
const MOST_LINES: usize = 64;
/// Two members may dial each other at the same moment, and both connections then stay open.
const MOST_CONNECTIONS: usize = 2;
/// For each key apart, so that a flood loses only its own datagrams.
const MOST_WAITING: usize = 256;
/// How many of one key's datagrams a batch takes.
const TURN: usize = 4;

/// A [`Network`] over an iroh [`Node`], which must have been bound with the member's key.
pub struct OverIroh {
    node: Arc<Node>,
    me: PublicKey,
    exchange: Arc<Exchange>,
    dials: BTreeMap<PublicKey, Dial>,
}

struct Dial {
    address: Option<EndpointAddr>,
    due: Time,
    task: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Exchange {
    lines: Mutex<BTreeMap<PublicKey, Line>>,
    arrived: Condvar,
}

#[derive(Default)]
struct Line {
    /// The one to send on is last, since the other end may have restarted.
    connections: Vec<Connection>,
    waiting: VecDeque<(Time, Vec<u8>)>,
    /// When it was last wanted, or else first heard.
    kept: Time,
}

impl OverIroh {
    /// Takes over the node. With a public relay, let it [reach](Node::reach_relay) that first.
    pub fn new(mut node: Node) -> io::Result<OverIroh> {
        let taken = || io::Error::other("the node's guests go to another lobby");
        let guests = node.guests().ok_or_else(taken)?;
        Ok(OverIroh::sharing(node.into(), guests))
    }

    /// On a node that has other uses too. Send it those of the node's [`guests`](Node::guests) that are the party's.
    pub fn sharing(node: Arc<Node>, mut guests: Receiver<Connection>) -> OverIroh {
        let exchange = Arc::<Exchange>::default();
        let its = exchange.clone();
        node.runtime().spawn(async move {
            while let Some(connection) = guests.recv().await {
                its.clone().take_up(connection);
            }
        });
        let me = Bytes(*node.address().id.as_bytes());
        OverIroh { node, me, exchange, dials: BTreeMap::new() }
    }
}

impl Exchange {
    fn take_up(self: Arc<Self>, connection: Connection) {
        let (key, mut lines) = (Bytes(*connection.remote_id().as_bytes()), lock(&self.lines));
        if lines.len() >= MOST_LINES && !lines.contains_key(&key) {
            return;
        }
        let line = lines.entry(key).or_insert_with(|| Line { kept: now(), ..Line::default() });
        line.connections.push(connection.clone());
        if line.connections.len() > MOST_CONNECTIONS {
            line.connections.remove(0).close(0u8.into(), b"replaced");
        }
        drop(lines);
        tokio::spawn(async move {
            while let Ok(datagram) = connection.read_datagram().await {
                if let Some(Line { waiting, .. }) = lock(&self.lines).get_mut(&key) {
                    waiting.drain(..(waiting.len() + 1).saturating_sub(MOST_WAITING));
                    waiting.push_back((now(), datagram.into()));
                }
                self.arrived.notify_one();
            }
        });
    }
}

fn any_waiting(lines: &BTreeMap<PublicKey, Line>) -> bool {
    lines.values().any(|it| !it.waiting.is_empty())
}

impl Network for OverIroh {
    fn address(&self) -> Vec<u8> {
        encode(&self.node.address())
    }

    fn keep(&mut self, contacts: &[Contact]) {
        let (now, mut lines) = (now(), lock(&self.exchange.lines));
        let is_wanted = |key: &PublicKey| contacts.iter().any(|it| it.key == *key);
        self.dials.retain(|key, _| is_wanted(key));
        lines.retain(|key, line| {
            if is_wanted(key) {
                line.kept = now;
            } else if now - line.kept > PROBATION {
                line.connections.iter().for_each(|it| it.close(0u8.into(), b"no member"));
            }
            line.connections.retain(|it| it.close_reason().is_none());
            !line.connections.is_empty() || !line.waiting.is_empty()
        });
        for Contact { key, address } in contacts {
            let due = if self.me < *key { now } else { now + REDIAL };
            let dial = self.dials.entry(*key).or_insert(Dial { address: None, due, task: None });
            if lines.contains_key(key) && dial.address.is_some()
                || dial.task.as_ref().is_some_and(|it| !it.is_finished())
            {
                dial.due = now + REDIAL;
                continue;
            }
            let told = postcard::from_bytes::<EndpointAddr>(address).ok();
            dial.address = told.filter(|it| *it.id.as_bytes() == key.0).or(dial.address.take());
            let is_due = dial.due <= now && !lines.contains_key(key);
            if let Some(address) = dial.address.clone().filter(|_| is_due) {
                let (visit, exchange) = (self.node.visit(address), self.exchange.clone());
                dial.due = now + REDIAL;
                dial.task = Some(self.node.runtime().spawn(async move {
                    if let Ok(Ok(connection)) = tokio::time::timeout(DIAL_TIMEOUT, visit).await {
                        exchange.take_up(connection);
                    }
                }));
            }
        }
    }

    fn hang_up(&mut self) {
        std::mem::take(&mut self.dials)
            .into_values()
            .filter_map(|it| it.task)
            .for_each(|it| it.abort());
        let lines = std::mem::take(&mut *lock(&self.exchange.lines));
        lines.values().flat_map(|it| &it.connections).for_each(|it| it.close(0u8.into(), b"later"));
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        let newest =
            lock(&self.exchange.lines).get(to).and_then(|it| it.connections.last().cloned());
        let _lost = newest.map(|it| it.send_datagram(datagram.to_vec().into()));
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        let (mut lines, mut batch) = (lock(&self.exchange.lines), Vec::new());
        for Line { waiting, .. } in lines.values_mut() {
            batch.extend(waiting.drain(..TURN.min(waiting.len())));
        }
        let more = any_waiting(&lines);
        drop(lines);
        batch.iter().for_each(|(at, bytes)| deliver(bytes, *at));
        Ok(more)
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        let Exchange { lines, arrived } = &*self.exchange;
        if wake.on_datagram {
            drop(arrived.wait_timeout_while(lock(lines), wake.at - now(), |it| !any_waiting(it)));
        } else {
            std::thread::sleep(wake.at - now());
        }
        Ok(())
    }
}
