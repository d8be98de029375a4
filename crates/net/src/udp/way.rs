//! Where one player's datagrams are sent. No address is added to that until the player has answered a probe there.

use std::net::SocketAddr;

use super::Route;
use super::port::Port;
use super::probe::{Allowance, Candidate, Name, Probe};
use crate::now;

#[derive(Debug, Default)]
pub struct Way {
    pub route: Route,
    /// Where its datagrams seem to come from, if that is not its route.
    moves: Candidate,
    /// Where others say that it is.
    leads: Candidate,
    /// For the answers to its own probes.
    pub allowance: Allowance,
}

impl Way {
    pub fn new(route: Route) -> Way {
        Way { route, ..Way::default() }
    }

    pub fn send(&self, port: &mut Port, datagram: &[u8]) {
        let addresses = self.route.address().into_iter().chain(self.leads.proved());
        addresses.for_each(|address| port.queue(address, datagram));
    }

    /// Its newest datagram seems to come from `source`.
    pub fn follow(&mut self, port: &mut Port, name: Name, source: SocketAddr) {
        port.settle();
        if !matches!(self.route, Route::Pinned(_))
            && self.route != Route::Roaming(source)
            && let Some(probe) = self.moves.poll_probe(source, name, now())
        {
            port.send_probe(source, probe);
        }
    }

    /// Tries `lead` beside the route, until the next call.
    pub fn try_lead(&mut self, port: &mut Port, name: Name, lead: Option<SocketAddr>) {
        let Some(lead) = lead else {
            self.leads.take_proved();
            return;
        };
        if let Some(probe) = self.leads.poll_probe(lead, name, now()) {
            port.send_probe(lead, probe);
        }
    }

    pub fn handle_answer(&mut self, answer: Probe) {
        self.leads.handle_answer(answer);
        self.moves.handle_answer(answer);
        if let Some(address) = self.moves.take_proved() {
            self.route = Route::Roaming(address);
        }
    }

    pub fn may_be_at(&self, address: SocketAddr) -> bool {
        self.route.address() == Some(address) || self.moves.has_asked(address)
    }
}
