//! From being ready to racing: the call, the vouches, and the wait for those who load. `start.rs` has the argument.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_protocol::wire::quorum;
use skidline_sync::{Config, Hash, Life, PublicKey, Setup, Time};

use super::post::SILENCE;
use super::{Core, Event};
use crate::status::{Stage, Status, Step};
use crate::{Call, Entry, Error, Start, Ticket, Vouch};

/// How long a call waits for round trips that have not been measured yet. The input delay is then left as it is.
const MEASURING: Duration = Duration::from_secs(4);
/// How long the seats have to vouch. A host that has called it off is heard before a member gives up by itself.
const VOUCHING: [Duration; 2] = [SILENCE, Duration::from_secs(15)];
/// How many of the races that it has been in it remembers, so as not to be drawn back into one.
const REMEMBERED: usize = 64;

#[derive(Default)]
pub struct Starting {
    wants_to_race: bool,
    /// When the game, as the host, asked for a race.
    asked: Option<Time>,
    left_out: Vec<PublicKey>,
    state: State,
    /// The last call that it vouched for, with the life for that, until a race takes the life.
    unused: Option<(Hash, Life)>,
    last: Option<Start>,
    /// The last that the game has run. This member can be led back to another before the game has seen its result.
    raced: Option<Start>,
    past: VecDeque<Hash>,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Ready(Ticket),
    Vouched(Box<Ballot>),
    In(Race),
}

struct Ballot {
    call: Call,
    hash: Hash,
    caller: PublicKey,
    since: Time,
    own: Vouch,
    /// Each seat's last, and whether it holds.
    vouches: Vec<Option<(Vouch, bool)>>,
}

struct Race {
    hash: Hash,
    since: Time,
    step: Step,
    is_first: bool,
}

impl Starting {
    /// Those of the race that it is in.
    pub fn seats(&self) -> impl Iterator<Item = PublicKey> {
        let start = self.last.iter().filter(|_| matches!(self.state, State::In(_)));
        start.flat_map(|it| &it.call().seats).map(|it| it.key)
    }

    /// The races of which the game may bring a result.
    pub fn to_score(&self) -> impl Iterator<Item = &Start> {
        self.last.iter().chain(self.raced.iter().filter(|_| self.raced != self.last))
    }

    pub fn handle_finish(&mut self, hash: Hash) {
        if matches!(&self.state, State::In(race) if race.hash == hash) {
            self.step(Step::Racing, Step::Finished);
        }
    }

    fn step(&mut self, from: Step, to: Step) -> bool {
        let State::In(race) = &mut self.state else { return false };
        (race.step == from).then(|| race.step = to).is_some()
    }
}

impl Core {
    /// As [`Party::set_ready`](crate::Party::set_ready).
    pub fn set_ready(&mut self, is_ready: bool) {
        self.starting.wants_to_race = is_ready;
        self.settle();
    }

    /// As [`Party::start`](crate::Party::start).
    pub fn start(&mut self) -> Result<(), Error> {
        self.start_without(&[])
    }

    /// As [`Party::start_without`](crate::Party::start_without).
    pub fn start_without(&mut self, left_out: &[PublicKey]) -> Result<(), Error> {
        match self.starting.state {
            _ if !self.is_host() => return Err(Error::NotHost),
            State::Ready(_) => self.starting.asked.get_or_insert(self.now),
            _ => return Err(Error::NotReady),
        };
        self.starting.left_out = left_out.iter().copied().filter(|&it| it != self.me).collect();
        Ok(())
    }

    /// As [`Party::loaded`](crate::Party::loaded).
    pub fn loaded(&mut self) {
        // The game may have loaded for a race that was called off since, and not know of this one yet.
        if !self.events.iter().any(|it| matches!(it, Event::Load(_))) {
            self.starting.step(Step::Loading, Step::Loaded);
            self.settle();
        }
    }

    /// The race that it is in, or was last in.
    pub fn last_start(&self) -> Option<&Start> {
        self.starting.last.as_ref()
    }

    /// What to make the race's session from, after [`Event::Go`]. Only the first has the life that can start it.
    pub fn take_setup(&mut self) -> Result<Setup, Error> {
        let fresh = self.draw();
        let Starting { state: State::In(race), last: Some(start), unused, raced, .. } =
            &mut self.starting
        else {
            return Err(Error::NoRace);
        };
        if race.step != Step::Racing {
            return Err(Error::NoRace);
        }
        let life = unused.take_if(|it| it.0 == race.hash).map_or(fresh, |it| it.1);
        let config = start.config(self.options.config.clone());
        *raced = Some(start.clone());
        Ok(Setup { config, ..Setup::new(start.roster(), self.key.clone(), life) })
    }

    /// The race needs this member no more, or the game will not race it after all.
    pub fn end_race(&mut self) {
        if let State::In(_) = self.starting.state {
            self.settle();
            self.starting.state = State::Idle;
            self.settle();
        }
    }

    /// The round trip from each of these members to each, by its own word as it was last ready, once all are known.
    pub fn round_trips(&self, among: &[PublicKey]) -> Option<Vec<Vec<Duration>>> {
        let trip = |from: &PublicKey, to: &PublicKey| match from == to {
            true => Some(Duration::ZERO),
            false => Some(self.status(from)?.trips.iter().find(|it| it.0 == *to)?.1),
        };
        among.iter().map(|from| among.iter().map(|to| trip(from, to)).collect()).collect()
    }

    pub(super) fn is_calling(&self) -> bool {
        self.starting.asked.is_some()
    }

    pub(super) fn advance(&mut self) {
        let state = match std::mem::take(&mut self.starting.state) {
            State::Vouched(ballot) => self.count(ballot),
            State::In(race) => self.await_loaders(race),
            waiting => match (self.race_under_way(), waiting) {
                (Some(start), _) => self.enter(start),
                _ if !self.starting.wants_to_race => State::Idle,
                (_, State::Ready(ticket)) => self.await_call(ticket),
                _ => State::Ready(Ticket::new(self.draw().0)),
            },
        };
        let may_call = self.is_host() && matches!(state, State::Ready(_));
        self.starting.asked.take_if(|_| !may_call);
        self.publish(&state);
        self.starting.state = state;
    }

    fn publish(&mut self, state: &State) {
        self.own.stage = match state {
            State::Idle => Stage::Idle,
            State::Ready(ticket) => Stage::Ready(ticket.pledge()),
            State::Vouched(ballot) => Stage::Vouched(ballot.hash, ballot.own),
            &State::In(Race { hash, step, is_first, .. }) => {
                Stage::In { call: hash, step, is_first }
            }
        };
        self.own.call.take_if(|_| !matches!(state, State::Vouched(_)));
        self.own.start.take_if(|_| !matches!(state, State::In(_)));
        if let State::Ready(_) = state {
            // In whole milliseconds, so that they seldom change.
            let rounded =
                |it: Duration| Duration::from_millis(it.as_micros().div_ceil(1000) as u64);
            let trip = |key| Some((key, rounded(self.peers.get(&key)?.link.round_trip()?)));
            self.own.trips = self.own.table.keys().filter_map(trip).collect();
        }
    }

    /// How a member asks to be seated, by its own word, if it is ready.
    fn entry(&self, key: PublicKey) -> Option<Entry> {
        let Status { stage: Stage::Ready(pledge), profile, .. } = self.status(&key)? else {
            return None;
        };
        let (name, choice) = (profile.name.clone(), profile.choice.clone());
        Some(Entry { key, place: self.own.table.place_of(&key)?, name, choice, pledge: *pledge })
    }

    fn make_call(&self) -> Option<Call> {
        let asked = self.starting.asked?;
        let follows = |key: &_| {
            !self.starting.left_out.contains(key)
                && self.status(key).is_some_and(|it| it.host == Some(self.me))
        };
        let seats =
            Vec::from_iter(self.own.table.keys().filter(follows).filter_map(|it| self.entry(it)));
        let config = &self.options.config;
        let input_delay = match self.round_trips(&Vec::from_iter(seats.iter().map(|it| it.key))) {
            _ if !self.options.fits_input_delay => config.input_delay,
            Some(trips) => config.input_delay_for(&trips),
            None if self.now - asked < MEASURING => return None,
            None => config.input_delay,
        };
        let (config, number) =
            (Config { input_delay, ..config.clone() }, self.own.table.races.checked_add(1));
        let mut call = Call::new(self.invitation.name(), number.unwrap_or(1), seats, &config);
        (call.build, call.settings) = (self.options.build.clone(), self.settings().into());
        Some(call)
    }

    fn await_call(&mut self, ticket: Ticket) -> State {
        self.own.call = self.make_call();
        let Some(caller) = self.own.host else { return State::Ready(ticket) };
        let is_true = |call: &&Call| {
            self.entry(self.me)
                .is_some_and(|own| call.seats.contains(&own) && call.is_true_to(&own))
                && self.is_of_this_party(call)
        };
        let Some(call) =
            self.status(&caller).and_then(|it| it.call.as_ref()).filter(is_true).cloned()
        else {
            return State::Ready(ticket);
        };
        let (hash, since, vouches) = (call.hash(), self.now, vec![None; call.seats.len()]);
        self.starting.unused = Some((hash, ticket.pledge().life));
        let own = ticket.vouch(&call, &self.key);
        State::Vouched(Box::new(Ballot { call, hash, caller, since, own, vouches }))
    }

    pub(super) fn is_of_this_party(&self, call: &Call) -> bool {
        call.party == self.invitation.name()
            && call.build == self.options.build
            && call.seats.iter().all(|it| self.invitation.admits(&it.key))
    }

    fn count(&mut self, mut ballot: Box<Ballot>) -> State {
        let Ballot { call, hash, caller, since, vouches, .. } = &mut *ballot;
        for (entry, known) in call.seats.iter().zip(&mut *vouches) {
            if let Some(Stage::Vouched(its, vouch)) = self.status(&entry.key).map(|it| it.stage)
                && its == *hash
                && known.is_none_or(|(last, holds)| !holds && last != vouch)
            {
                *known = Some((vouch, call.is_vouched_by(&entry.key, &vouch)));
            }
        }
        let held = || vouches.iter().map(|it| it.filter(|it| it.1).map(|it| it.0));
        let all = held().collect::<Option<_>>().and_then(|it| Start::new(call.clone(), it).ok());
        if let Some(start) = all.or_else(|| self.take_start(*hash)) {
            return self.enter(start);
        }
        let late = call.seats.iter().zip(held()).filter(|it| it.1.is_none()).map(|it| it.0);
        let late = Vec::from_iter(late);
        let is_own = *caller == self.me;
        let stands = self.status(caller).is_some_and(|it| it.call.as_ref() == Some(call))
            && self.now - *since < VOUCHING[usize::from(!is_own)]
            && !(is_own && late.iter().any(|&it| self.entry(it.key).as_ref() != Some(it)));
        if stands {
            return State::Vouched(ballot);
        }
        // A host can show its call to one seat after another, so that each finds only the others late.
        let caller = Some(*caller).filter(|key| !is_own && late.iter().all(|it| it.key != *key));
        let waited_for = late.iter().map(|it| it.key).chain(caller).collect();
        self.tell(Event::CalledOff { waited_for });
        State::Idle
    }

    /// Anyone's copy of that start, if one holds. Each is checked only once.
    fn take_start(&mut self, hash: Hash) -> Option<Start> {
        self.peers.values_mut().find_map(|peer| {
            let is_in = matches!(peer.status.stage, Stage::In { call, .. } if call == hash);
            let start = Start::try_from(peer.status.start.take_if(|_| is_in)?).ok()?;
            (start.call().hash() == hash).then_some(start)
        })
    }

    /// A race that has a seat for this member and has begun without it, by the word of most of its seats that are here.
    fn race_under_way(&mut self) -> Option<Start> {
        let race_of = |its: &Status| match its.stage {
            Stage::In { call, step, .. } if step != Step::Finished => Some(call),
            _ => None,
        };
        let hash = self.others().find_map(|(_, its)| {
            let hash = race_of(its).filter(|it| !self.starting.past.contains(it))?;
            let (call, _) = its.start.as_ref()?;
            call.seats.iter().find(|it| it.key == self.me)?;
            let others = call.seats.iter().filter(|it| it.key != self.me);
            let here = Vec::from_iter(others.filter_map(|it| self.status(&it.key)));
            let racing = here.iter().filter(|it| race_of(it) == Some(hash)).count();
            (2 * racing > here.len() && self.is_of_this_party(call)).then_some(hash)
        })?;
        self.take_start(hash).filter(|it| {
            self.is_of_this_party(it.call()) && it.call().seats.iter().any(|it| it.key == self.me)
        })
    }

    fn enter(&mut self, start: Start) -> State {
        let (hash, starting) = (start.call().hash(), &mut self.starting);
        starting.past.truncate(REMEMBERED);
        starting.past.push_front(hash);
        let is_first = starting.unused.is_some_and(|it| it.0 == hash);
        (starting.wants_to_race, starting.last) = (false, Some(start.clone()));
        self.own.start = Some(start.clone().into());
        self.tell(Event::Load(Box::new(start)));
        State::In(Race { hash, since: self.now, step: Step::Loading, is_first })
    }

    fn await_loaders(&mut self, mut race: Race) -> State {
        if race.step != Step::Loaded {
            return State::In(race);
        }
        let seats = self.starting.last.iter().flat_map(|it| &it.call().seats);
        let progress = |key| match self.status(key).map(|it| it.stage) {
            _ if *key == self.me => Some((race.step, race.is_first)),
            Some(Stage::In { call, step, is_first }) if call == race.hash => Some((step, is_first)),
            Some(Stage::Vouched(call, _)) if call == race.hash => Some((Step::Loading, true)),
            // Its vouch came by another member, and its own word is still on the way.
            Some(Stage::Ready(its)) if seats.clone().any(|it| it.pledge == its) => {
                Some((Step::Loading, true))
            }
            None if self.now - self.began < SILENCE => Some((Step::Loading, true)),
            _ => None,
        };
        let seats = Vec::from_iter(seats.clone().map(|it| (it.key, progress(&it.key))));
        let count = |is: &dyn Fn(Step, bool) -> bool| {
            seats
                .iter()
                .filter(|it| it.1.is_some_and(|(step, is_first)| is(step, is_first)))
                .count()
        };
        let (loading, racing) = (
            count(&|step, is_first| is_first && step == Step::Loading),
            count(&|step, _| step >= Step::Racing),
        );
        // One liar can't make the rest leave a loader behind, but one who rejoins has no time to lose.
        let has_begun = 2 * racing >= seats.len() || racing > 0 && !race.is_first;
        if loading > 0 && !has_begun && self.now - race.since < self.options.loading_wait {
            return State::In(race);
        }
        if racing == 0 && count(&|_, is_first| is_first) - loading < quorum(seats.len()) {
            let late = seats.iter().filter(|it| it.1 != Some((Step::Loaded, true)));
            self.tell(Event::CalledOff { waited_for: late.map(|it| it.0).collect() });
            return State::Idle;
        }
        race.step = Step::Racing;
        self.tell(Event::Go);
        State::In(race)
    }
}
