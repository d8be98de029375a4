//! The keys whose leases this copy has, those of them who wait, and the races that it has called. It has no I/O.
//!
//! All of it may be lost at any time, which costs only a place in the queue.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use skidline_league_client::{Board, Signed, unix_ms};
use skidline_sync::{Bytes, Life, PublicKey, Seat, Seats};
use tokio::sync::oneshot;

use super::Taken;
use super::claims::LEASE_MS;
use crate::http::NONCES_KEPT_MS;
use crate::queue::{CALL_KEPT_MS, Made, START_WITHIN_MS, Ticket};
use crate::tables::{Face, Handout, Player, Race, Stub, TermId, face};

/// How often each guest and race is looked at, and for how long it is kept once nothing needs it.
const KEPT: Duration = Duration::from_secs(60);
/// A ticket that has lapsed keeps its place in the queue for this long.
const PLACE_KEPT_MS: i64 = 2000;

#[derive(Default)]
pub struct Room(Mutex<State>);

#[derive(Default)]
struct State {
    term: Option<TermId>,
    guests: HashMap<PublicKey, Box<Guest>>,
    waiting: HashMap<PublicKey, Arc<Ticket>>,
    /// These are no guests, and may not be made so, nor be given up.
    pinned: HashSet<PublicKey>,
    races: HashMap<String, Known>,
    /// The calls that may still be fetched, oldest first.
    calls: VecDeque<(Instant, Arc<Signed>)>,
    /// The races whose calls may still be fetched in time for the start, oldest first.
    starting: VecDeque<String>,
    /// By their race and kind, those that the database has yet to be told.
    handouts: BTreeMap<(String, u8), Seats>,
    /// What is to be looked at, and since when.
    rounds: VecDeque<(Instant, Kept)>,
    /// The number of the last batch of the backlog that the database has.
    saved: u64,
}

enum Kept {
    /// With its [`Guest::since`].
    Guest(PublicKey, i64),
    Race(String),
}

struct Guest {
    stub: Stub,
    board: Board,
    rating: f64,
    met: Vec<Face>,
    /// When its lease was taken. This copy knows of every call since.
    since: i64,
    asked_at: i64,
    call: Weak<Signed>,
    /// While a call is being made of it.
    calling: Option<Arc<Ticket>>,
    /// The batch of the backlog that has its last call, or 0.
    owed: u64,
    /// Its open requests.
    bells: Vec<oneshot::Sender<()>>,
}

/// A race that this copy has called.
#[derive(Clone)]
pub struct Known {
    /// As it was called.
    pub race: Arc<Race>,
    pub keys: Arc<[PublicKey]>,
    /// As a guest's.
    pub owed: u64,
    pub has_result: bool,
    /// The seats that were given the call here, in time for the start.
    pub told: Seats,
    /// And those that may have fetched it elsewhere.
    pub may_know: Seats,
}

/// What a room knew of a key that the database does not.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Parting {
    signed_at: i64,
    /// The life that was waiting, and since when.
    place: Option<(Life, i64)>,
}

impl Parting {
    pub fn or(self, later: Parting) -> Parting {
        Parting {
            signed_at: self.signed_at.max(later.signed_at),
            place: later.place.or(self.place),
        }
    }
}

/// Keeps a key out of the room, and its lease from any other copy.
pub struct Pin {
    room: Arc<Room>,
    pub key: PublicKey,
    pub term: TermId,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.room.lock().pinned.remove(&self.key);
    }
}

/// It is rung when the key's request should look again. It is dropped if the key has gone to another copy.
pub type Bell = oneshot::Receiver<()>;

pub enum Entered {
    /// Its lease must be taken first.
    Stranger,
    /// Its lease is being taken.
    Pinned,
    /// With its place in the queue.
    Waiting(i64, Bell),
    /// Its key is being called.
    Calling(Bell),
    Called(Arc<Signed>),
    /// Its life has been called too long ago, or may have been.
    Missed,
    /// Its key is in the race of this row, by another life.
    Held(Box<Stub>, Bell),
    /// Its key has made a later request.
    Overtaken,
}

fn mark(life: Life) -> Bytes<4> {
    Bytes::of(&life.0)
}

impl Guest {
    fn bell(&mut self) -> Bell {
        let (bell, heard) = oneshot::channel();
        self.bells.retain(|it| !it.is_closed());
        self.bells.push(bell);
        heard
    }

    fn ring(&mut self) {
        self.bells.drain(..).for_each(|it| _ = it.send(()));
    }

    /// Whether the database has all its calls.
    fn is_settled(&self, saved: u64) -> bool {
        self.calling.is_none() && self.owed <= saved
    }
}

impl State {
    /// None while the database lacks a call of it.
    fn let_go(&mut self, key: &PublicKey, rings: bool) -> Option<Parting> {
        if self.guests.get(key).is_some_and(|it| !it.is_settled(self.saved)) {
            return None;
        }
        let place = self.waiting.remove(key).map(|it| (it.life, it.since));
        let Some(mut guest) = self.guests.remove(key) else { return Some(Parting::default()) };
        if let Some(race) =
            self.races.get_mut(&guest.stub.race).filter(|_| guest.call.strong_count() > 0)
        {
            race.may_know = race.may_know | Seat::new(guest.stub.seat).into_iter().collect();
        }
        if rings {
            guest.ring();
        }
        Some(Parting { signed_at: guest.stub.signed_at, place })
    }

    /// Of each race from before `too_late`. Any copy can then tell that too few came, though this one has died.
    fn note_the_untold(&mut self, too_late: &str) {
        while let Some(id) = self.starting.pop_front_if(|it| it.as_str() < too_late) {
            let Some(race) = self.races.get(&id) else { continue };
            let untold = Seats::first(race.keys.len()) - race.told - race.may_know;
            self.handouts.extend((!untold.is_empty()).then_some(((id, Handout::UNTOLD), untold)));
        }
    }

    /// Gives it back its ticket, unless that was `doubted`. It must then take its lease anew.
    fn call_off(&mut self, key: &PublicKey, is_doubted: bool) {
        let Some(guest) = self.guests.get_mut(key) else { return };
        self.waiting.extend(guest.calling.take().filter(|_| !is_doubted).map(|it| (*key, it)));
        guest.ring();
        if is_doubted {
            self.let_go(key, true);
        }
    }
}

impl Room {
    /// No lease outlasts its term.
    pub fn begin_term(&self, term: Option<TermId>) {
        let mut state = self.lock();
        state.guests.values_mut().for_each(|it| it.ring());
        let (pinned, handouts) =
            (std::mem::take(&mut state.pinned), std::mem::take(&mut state.handouts));
        let new = State { term, pinned, handouts, saved: state.saved, ..State::default() };
        let old = std::mem::replace(&mut *state, new);
        drop((state, old));
    }

    pub fn has(&self, key: &PublicKey) -> bool {
        self.lock().guests.contains_key(key)
    }

    /// Whether it waits, or has a call that may still be fetched.
    pub fn is_queueing(&self, key: &PublicKey) -> bool {
        let state = self.lock();
        let guest = state.guests.get(key);
        state.waiting.contains_key(key)
            || guest.is_some_and(|it| {
                it.calling.is_some() || it.call.strong_count() > 0 && it.stub.held_until > 0
            })
    }

    /// None while the key is pinned or unsettled, or this copy has no term.
    pub fn pin(self: &Arc<Self>, key: PublicKey) -> Option<(Pin, Parting)> {
        let mut state = self.lock();
        let term = state.term.filter(|_| !state.pinned.contains(&key))?;
        let parting = state.let_go(&key, false)?;
        state.pinned.insert(key);
        Some((Pin { room: self.clone(), key, term }, parting))
    }

    /// For another copy. It calls the key no more, unless it takes the lease anew.
    pub fn release(&self, term: TermId, key: &PublicKey) -> Option<Parting> {
        let mut state = self.lock();
        (state.term == Some(term) && !state.pinned.contains(key))
            .then(|| state.let_go(key, false))?
    }

    /// The database has news of it. Its requests take the lease anew.
    pub fn forget(&self, key: &PublicKey) {
        self.lock().let_go(key, true);
    }

    pub fn welcome(&self, Taken { pin, lease, parting }: Taken, now: i64) {
        // The pin is dropped after the lock, which it takes.
        let (state, key) = (&mut *self.lock(), pin.key);
        if state.term != Some(pin.term) {
            return;
        }
        let call = lease.call.map(Arc::new);
        let guest = Guest {
            stub: Stub { signed_at: lease.stub.signed_at.max(parting.signed_at), ..lease.stub },
            board: lease.board,
            rating: lease.rating,
            met: lease.met,
            since: now,
            asked_at: now,
            call: call.as_ref().map_or_else(Weak::new, Arc::downgrade),
            calling: None,
            owed: 0,
            bells: Vec::new(),
        };
        state.calls.extend(call.map(|it| (Instant::now(), it)));
        let lapsed = |(life, since)| Ticket { key, life, since, expires: now, ..Ticket::default() };
        let place = parting.place.filter(|_| guest.stub.signed_at == parting.signed_at);
        state.waiting.extend(place.map(|it| (key, Arc::new(lapsed(it)))));
        state.guests.insert(key, guest.into());
        state.rounds.push_back((Instant::now(), Kept::Guest(key, now)));
    }

    /// `doubted` is when the ticket's life first asked, if the database may have lost a call since.
    /// While that `is_away`, a guest goes on with the rating that it has.
    pub fn enter(
        &self,
        ticket: &Ticket,
        board: &Board,
        (doubted, is_away): (Option<i64>, bool),
        now: i64,
    ) -> Entered {
        let (state, &Ticket { key, life, .. }) = (&mut *self.lock(), ticket);
        let Some(guest) = state.guests.get_mut(&key) else {
            return if state.pinned.contains(&key) { Entered::Pinned } else { Entered::Stranger };
        };
        let lasts = |ms| guest.stub.expires > now + ms;
        let could_renew = !is_away && guest.is_settled(state.saved);
        if !lasts(LEASE_MS / 8) || could_renew && (guest.board != *board || !lasts(LEASE_MS / 2)) {
            return Entered::Stranger;
        }
        guest.asked_at = now;
        let (stub, kept) = (&guest.stub, state.waiting.get(&key).filter(|it| it.life == life));
        // A paused copy may hold an old request, so only a later one takes the place of another.
        let clock_was_set_back = stub.signed_at > now + NONCES_KEPT_MS;
        let is_later = stub.signed_at < ticket.signed_at || clock_was_set_back;
        if guest.calling.is_some() {
            return Entered::Calling(guest.bell());
        } else if stub.life == life && !stub.race.is_empty() {
            let call =
                guest.call.upgrade().filter(|_| stub.race >= Race::id_at(now - CALL_KEPT_MS));
            return call.map_or(Entered::Missed, Entered::Called);
        } else if stub.lives.contains(&mark(life))
            || kept.is_none() && doubted.is_some_and(|it| it < guest.since)
        {
            return Entered::Missed;
        } else if stub.held_until > now {
            return Entered::Held(stub.clone().into(), guest.bell());
        } else if kept.is_none() && !is_later {
            return Entered::Overtaken;
        }
        // If the clock has been set back since, its wait begins anew.
        let since = kept.map(|it| it.since).filter(|&it| it <= now + NONCES_KEPT_MS).unwrap_or(now);
        if is_later {
            guest.stub.signed_at = ticket.signed_at;
        }
        let (rating, met) = (guest.rating, guest.met.clone());
        state.waiting.insert(key, Arc::new(Ticket { rating, met, since, ..ticket.clone() }));
        Entered::Waiting(since, guest.bell())
    }

    /// The player is being given the call to its last race. It counts against a no-show if that race is from `lately`.
    pub fn hand_out(&self, key: &PublicKey, lately: &str) {
        let State { guests, races, handouts, .. } = &mut *self.lock();
        let Some(Stub { race, seat, .. }) = guests.get(key).map(|it| &it.stub) else { return };
        if let Some(seat) = Seat::new(*seat).filter(|_| race.as_str() > lately) {
            races.get_mut(race).into_iter().for_each(|it| it.told.insert(seat));
            handouts.entry((race.clone(), Handout::TOLD)).or_default().insert(seat);
        }
    }

    /// Lets a ticket lapse, unless a later request has renewed it.
    pub fn hang_up(&self, ticket: &Ticket, now: i64) {
        let is_its = |it: &&mut Arc<Ticket>| (it.life, it.expires) == (ticket.life, ticket.expires);
        if let Some(kept) = self.lock().waiting.get_mut(&ticket.key).filter(is_its) {
            Arc::make_mut(kept).expires = now;
        }
    }

    /// Takes a guest out of the queue, unless it is being called. Gives its last race, and whether it is settled.
    pub fn leave(&self, key: &PublicKey, signed_at: i64) -> Option<(String, bool)> {
        let state = &mut *self.lock();
        let guest = state.guests.get_mut(key).filter(|it| it.calling.is_none())?;
        guest.stub.signed_at = guest.stub.signed_at.max(signed_at);
        state.waiting.remove(key);
        Some((guest.stub.race.clone(), guest.is_settled(state.saved)))
    }

    /// Those who wait.
    pub fn look(&self, now: i64) -> Vec<Arc<Ticket>> {
        let waiting = &mut self.lock().waiting;
        waiting.retain(|_, it| it.expires + PLACE_KEPT_MS > now);
        waiting.values().filter(|it| it.expires > now).cloned().collect()
    }

    /// If they all still wait, it gives each one's latest ticket and its row. They are then neither called nor given up, until
    /// [`publish`](Room::publish) or [`call_off`](Room::call_off).
    pub fn begin_call(&self, group: &[&Ticket], now: i64) -> Option<Vec<(Arc<Ticket>, Stub)>> {
        let State { guests, waiting, .. } = &mut *self.lock();
        let waits = |it: &&Ticket| {
            guests.contains_key(&it.key)
                && waiting
                    .get(&it.key)
                    .is_some_and(|kept| kept.is_matched_as(it) && kept.expires > now)
        };
        if !group.iter().all(waits) {
            return None;
        }
        let take = |it: &&Ticket| {
            let (guest, ticket) = (guests.get_mut(&it.key)?, waiting.remove(&it.key)?);
            guest.calling = Some(ticket.clone());
            let mut stub = Stub { life: ticket.life, ..guest.stub.clone() };
            stub.lives.insert(0, mark(ticket.life));
            Some((ticket, stub))
        };
        group.iter().map(take).collect()
    }

    /// The database or the heir has these calls, so they may go out. If they are `too_late` for a start, they hold nobody.
    pub fn publish<'a>(&self, calls: impl Iterator<Item = &'a Made>, owed: u64, too_late: bool) {
        for made in calls {
            let keys: Arc<[_]> = made.stubs.iter().map(|it| it.key).collect();
            let (call, race) = (Arc::new(made.signed.clone()), Arc::new(made.race.clone()));
            let state = &mut *self.lock();
            if state.term != Some(made.term()) {
                return;
            }
            for stub in &made.stubs {
                let Some(guest) = state.guests.get_mut(&stub.key) else { continue };
                (guest.stub, guest.calling, guest.owed) = (stub.clone(), None, owed);
                (guest.call, guest.stub.held_until) = if too_late {
                    (Weak::new(), 0)
                } else {
                    (Arc::downgrade(&call), stub.held_until)
                };
                guest.met.extend(keys.iter().filter(|&&it| it != stub.key).map(face));
                guest.met.drain(..guest.met.len().saturating_sub(Player::RIVALS_KEPT));
                guest.ring();
            }
            let (has_result, told, may_know) = Default::default();
            state.calls.push_back((Instant::now(), call));
            state.starting.push_back(race.id.clone());
            state.rounds.push_back((Instant::now(), Kept::Race(race.id.clone())));
            state
                .races
                .insert(race.id.clone(), Known { race, keys, owed, has_result, told, may_know });
        }
    }

    /// That call does not go out. The keys that are `doubted` must take their leases anew, and the rest wait on.
    pub fn call_off(&self, stubs: &[Stub], is_doubted: impl Fn(&PublicKey) -> bool) {
        let state = &mut *self.lock();
        let term = state.term;
        for Stub { key, .. } in stubs.iter().filter(|it| Some(it.holder) == term) {
            state.call_off(key, is_doubted(key));
        }
    }

    pub fn handle_saved(&self, number: u64) {
        self.lock().saved = number;
    }

    pub fn is_settled(&self, key: &PublicKey) -> bool {
        let state = self.lock();
        state.guests.get(key).is_none_or(|it| it.is_settled(state.saved))
    }

    pub fn race(&self, id: &str) -> Option<Known> {
        self.lock().races.get(id).cloned()
    }

    /// Ends the wait of these `keys` for `race`.
    pub fn free<'a>(&self, race: &str, keys: impl IntoIterator<Item = &'a PublicKey>) {
        let guests = &mut self.lock().guests;
        for key in keys {
            if let Some(guest) =
                guests.get_mut(key).filter(|it| it.stub.race == race && it.stub.held_until > 0)
            {
                guest.stub.held_until = 0;
                guest.ring();
            }
        }
    }

    /// The database has a result of `race`.
    pub fn handle_result(&self, race: &str, keys: &[PublicKey]) {
        self.lock().races.get_mut(race).into_iter().for_each(|it| it.has_result = true);
        self.free(race, keys);
    }

    pub fn handle_ratings(&self, players: &[Player]) {
        for some in players.chunks(64) {
            let guests = &mut self.lock().guests;
            for player in some {
                let guest = guests.get_mut(&player.key).filter(|it| it.board == player.board);
                guest.into_iter().for_each(|it| it.rating = player.form.rating);
            }
        }
    }

    /// Up to so many races. Give them back if they can't be saved.
    pub fn take_handouts(&self, races: usize) -> Vec<Handout> {
        let handouts = &mut self.lock().handouts;
        let row = |((race, kind), seats)| Handout { race, kind, seats };
        std::iter::from_fn(|| handouts.pop_first()).take(races).map(row).collect()
    }

    pub fn return_handouts(&self, unsaved: Vec<Handout>) {
        let handouts = &mut self.lock().handouts;
        for Handout { race, kind, seats } in unsaved {
            let all = handouts.entry((race, kind)).or_default();
            *all = *all | seats;
        }
    }

    /// Lets go of some of what nothing needs, and gives the number of guests. While the database `is_away`, it keeps them all.
    pub fn sweep(&self, is_away: bool) -> usize {
        const AT_A_TIME: usize = 3000;
        let (state, now, kept_ms) = (&mut *self.lock(), unix_ms(), KEPT.as_millis() as i64);
        let fetched_for = Duration::from_millis(CALL_KEPT_MS as u64);
        while state.calls.pop_front_if(|it| it.0.elapsed() > fetched_for).is_some() {}
        state.note_the_untold(&Race::id_at(now - START_WITHIN_MS - 1000));
        for _ in 0..AT_A_TIME {
            let Some((_, kept)) = state.rounds.pop_front_if(|it| it.0.elapsed() > KEPT) else {
                break;
            };
            let is_gone = match &kept {
                Kept::Guest(key, since) => {
                    match state.guests.get(key).filter(|it| it.since == *since) {
                        Some(it)
                            if is_away
                                || it.asked_at.max(it.stub.held_until) + 3 * kept_ms > now =>
                        {
                            false
                        }
                        Some(_) => state.let_go(key, true).is_some(),
                        None => true,
                    }
                }
                Kept::Race(id) => {
                    let is_needed =
                        |it: &Known| it.race.due + kept_ms / 2 > now || it.owed > state.saved;
                    !state.races.get(id).is_some_and(is_needed) && {
                        state.races.remove(id);
                        true
                    }
                }
            };
            state.rounds.extend((!is_gone).then(|| (Instant::now(), kept)));
        }
        state.guests.len()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

#[cfg(test)]
mod tests;
