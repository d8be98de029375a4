//! Which of a seat's twins a datagram reaches, and whose datagrams leave.

use skidline_sync::{Seat, Seats};

use crate::scenario::{Fault, Scenario};

/// One machine. A seat with no twins has only number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Host {
    pub seat: Seat,
    pub twin: usize,
}

#[derive(Default)]
pub(super) struct Views {
    twinned: Seats,
    /// The faults with `views` that are on, with their indexes, in the order that they began.
    shown: Vec<(usize, Fault)>,
}

impl Views {
    pub fn new(scenario: &Scenario) -> Views {
        Views { twinned: scenario.twinned(), shown: Vec::new() }
    }

    pub fn set_fault(&mut self, index: usize, fault: &Fault, on: bool) {
        self.shown.retain(|(other, _)| *other != index);
        if on && !fault.views.is_empty() {
            self.shown.push((index, fault.clone()));
        }
    }

    /// Whether what `from` sends to the seat `to` leaves. Unless a fault says otherwise, the first
    /// twin speaks for them all.
    pub fn tells(&self, from: Host, to: Seat) -> bool {
        match self.latest(from.seat) {
            _ if self.twinned.contains(to) => true,
            Some(fault) => fault.views.get(from.twin).is_some_and(|view| view.contains(&to)),
            None => from.twin == 0,
        }
    }

    /// Whether it then reaches `to`. The twins of two seats talk in pairs, by their numbers.
    pub fn hears(&self, to: Host, from: Host) -> bool {
        if !self.twinned.contains(to.seat) {
            return to.twin == 0;
        } else if self.twinned.contains(from.seat) {
            return to.twin == from.twin;
        }
        let fault = self.latest(to.seat);
        let heard = fault.and_then(|it| it.hears.get(to.twin).or(it.views.get(to.twin)));
        heard.is_none_or(|seats| seats.contains(&from.seat))
    }

    fn latest(&self, seat: Seat) -> Option<&Fault> {
        self.shown.iter().map(|(_, fault)| fault).rfind(|fault| fault.seats.contains(seat))
    }
}
