//! The players whose requests are open at this copy.
//!
//! For its first moments a ticket is only here, and is matched by this copy alone. So copies share no lock, and most tickets
//! are never written. Only the table says who may be called: all of this may be lost or out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use skidline_sync::{Life, PublicKey};
use tokio::sync::oneshot;

use crate::tables::Ticket;

/// How long a ticket is left to its own copy, at least.
pub const OWN_MS: i64 = 500;
/// How long one that could not be had is left out. Or one that a hung copy holds would go on spoiling a race of others.
const AVOIDED_MS: u64 = 200;

#[derive(Default)]
pub struct Room {
    guests: Mutex<BTreeMap<PublicKey, Guest>>,
    /// The keys that could not be had for a race, and when.
    avoided: Mutex<BTreeMap<PublicKey, i64>>,
}

struct Guest {
    life: Life,
    /// Until it is left to the table.
    ticket: Option<Ticket>,
    call: oneshot::Sender<()>,
    /// Until this copy has found it no rivals.
    hope: Option<oneshot::Sender<()>>,
}

/// A player is in the room until `call` is dropped.
pub struct Stay {
    /// Says that this copy has called it.
    pub call: oneshot::Receiver<()>,
    /// Ends once the ticket should go to the table. If time alone decided that, a copy that fell behind would send all
    /// there, where every copy would make the same races of them, and fall further behind.
    pub hope: oneshot::Receiver<()>,
}

impl Room {
    pub fn enter(&self, ticket: Ticket) -> Stay {
        let ((call, called), (hope, hoping)) = (oneshot::channel(), oneshot::channel());
        let (key, life) = (ticket.key, ticket.life);
        self.guests().insert(key, Guest { life, ticket: Some(ticket), call, hope: Some(hope) });
        Stay { call: called, hope: hoping }
    }

    /// Who is in, and the tickets that are still this copy's alone.
    pub fn look(&self) -> (BTreeSet<PublicKey>, Vec<Ticket>) {
        let mut guests = self.guests();
        guests.retain(|_, it| !it.call.is_closed());
        let tickets = guests.values().filter_map(|it| it.ticket.clone());
        (guests.keys().copied().collect(), tickets.collect())
    }

    pub fn call(&self, ticket: &Ticket) {
        let mut guests = self.guests();
        if guests.get(&ticket.key).is_some_and(|it| it.life == ticket.life) {
            let guest = guests.remove(&ticket.key);
            guest.into_iter().for_each(|it| _ = it.call.send(()));
        }
    }

    /// From now on this key is matched only as the table has it.
    pub fn leave_to_the_table(&self, key: &PublicKey) {
        self.guests().get_mut(key).into_iter().for_each(|it| (it.ticket, it.hope) = (None, None));
    }

    /// The matcher has looked at these at `now`, and put them in no race.
    pub fn pass_over<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>, now: i64) {
        let mut guests = self.guests();
        for ticket in tickets.filter(|it| it.since + OWN_MS <= now) {
            guests.get_mut(&ticket.key).into_iter().for_each(|it| it.hope = None);
        }
    }

    pub fn avoid(&self, keys: BTreeSet<PublicKey>, now: i64) {
        let mut avoided = self.avoided.lock().expect("nothing panics while it is held");
        avoided.retain(|_, since| since.abs_diff(now) < AVOIDED_MS);
        avoided.extend(keys.into_iter().map(|key| (key, now)));
    }

    /// Each is given at least once, however slow the matcher is.
    pub fn avoided(&self, now: i64) -> BTreeSet<PublicKey> {
        let mut avoided = self.avoided.lock().expect("nothing panics while it is held");
        let keys = avoided.keys().copied().collect();
        avoided.retain(|_, since| since.abs_diff(now) < AVOIDED_MS);
        keys
    }

    fn guests(&self) -> MutexGuard<'_, BTreeMap<PublicKey, Guest>> {
        self.guests.lock().expect("nothing panics while it is held")
    }
}

#[cfg(test)]
mod tests;
