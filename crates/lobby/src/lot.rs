//! One player's part in drawing a race: its tickets, and the life that comes of them.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use skidline_party::{Call, Pledge, Ticket, Vouch};
use skidline_sync::{Hash, Life, SecretKey};
use skidline_webrtc::random;

use crate::{Card, Player};

/// Draw one for each race. A clone is the same lot, so a guest can knock more than once with it.
#[derive(Clone)]
pub struct Lot(Arc<Mutex<Tickets>>);

struct Tickets {
    key: SecretKey,
    /// Drawn as the last is spent, so that a host can call again at once.
    next: Ticket,
    /// Of the last call: its hash, the vouch, and the life until a race takes that.
    spent: Option<(Hash, Vouch, Option<Life>)>,
    calls: u32,
}

impl Lot {
    pub fn draw(key: &SecretKey) -> Lot {
        let tickets =
            Tickets { key: key.clone(), next: Ticket::new(random().0), spent: None, calls: 0 };
        Lot(Arc::new(Mutex::new(tickets)))
    }

    /// The life to race `card` with. It can start the race only if this lot vouched for it, and only the first time.
    pub fn life_for(&self, card: &Card) -> Life {
        let (call, mut tickets) = (card.start.as_ref().map(|it| it.call().hash()), self.lock());
        let spent = tickets.spent.as_mut().filter(|it| Some(it.0) == call);
        spent.and_then(|it| it.2.take()).unwrap_or_else(random)
    }

    pub(crate) fn has_vouched_for(&self, card: &Card) -> bool {
        card.start
            .as_ref()
            .is_some_and(|start| self.lock().spent.is_some_and(|it| it.0 == start.call().hash()))
    }

    /// What to tell the player, if the host may have seen a track and then called the race anew.
    pub fn warning(&self) -> Option<String> {
        let calls = self.lock().calls;
        (calls > 1).then(|| format!("The host has drawn the track {calls} times. A player dropped out, or it disliked one."))
    }

    pub(crate) fn words(&self) -> (Pledge, Option<Vouch>) {
        let tickets = self.lock();
        (tickets.next.pledge(), tickets.spent.map(|it| it.1))
    }

    /// Vouches for `call`, if that seats `me` truly and with the ticket that is not spent.
    pub(crate) fn vouch(&self, call: &Call, me: &Player) {
        let mut tickets = self.lock();
        let (pledge, seat) =
            (tickets.next.pledge(), call.seats.iter().position(|it| it.key == me.key));
        if seat.is_some_and(|seat| call.is_true_to(&me.entry(seat, pledge))) {
            let ticket = std::mem::replace(&mut tickets.next, Ticket::new(random().0));
            tickets.spent =
                Some((call.hash(), ticket.vouch(call, &tickets.key), Some(pledge.life)));
            tickets.calls += 1;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Tickets> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
