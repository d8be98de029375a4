//! Opens the datagrams that a [tap](super::Sim::tap) is shown, with the keys of every seat.

use skidline_sync::wire::{Header, LinkKey, Parts, SigningContext};
use skidline_sync::{PerSeat, Seat};

use crate::plan::Plan;

pub(super) struct Wiretap {
    /// By sender and then receiver.
    links: PerSeat<PerSeat<Option<Link>>>,
}

struct Link {
    key: LinkKey,
    /// The last header of each life, which a short one follows. Twins send on one link at once.
    last: Vec<Header>,
}

impl Wiretap {
    pub fn new(plan: &Plan) -> Wiretap {
        let context = SigningContext::new(plan.roster.clone());
        let link = |from, to| {
            let [key, _] = LinkKey::pair(&context, &plan.keys[from], from, to)?;
            Some(Link { key, last: Vec::new() })
        };
        Wiretap { links: PerSeat::from_fn(|from| PerSeat::from_fn(|to| link(from, to))) }
    }

    pub fn open(&mut self, from: Seat, to: Seat, datagram: &[u8]) -> Option<Parts> {
        let Link { key, last } = self.links[from][to].as_mut()?;
        let mut guesses = last.iter().rev().copied().map(Some).chain([None]);
        let (header, parts) = guesses.find_map(|it| key.open(datagram, it))?;
        last.retain(|it| it.life != header.life);
        last.push(header);
        Some(parts)
    }
}
