//! One height of the log, among three values.

mod liars;

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use skidline_sync::wire::{GRACE, Round};
use skidline_sync::{PerSeat, Seat, Seats, Time};

use super::code::{Ballot, Opinion};
use super::lines::Lines;
use super::voter::{Say, Voter};
use super::{CROSSING, Cast, Claim, Field, Findings, Run, Sight, Tick};
use super::{chance, one, pick, sample, some, time};
use liars::Plan;

type Value = usize;
const VALUES: Value = 3;

/// A tick has this many steps, a microsecond apart, so that no wait is longer than the library makes it.
const STEPS: u64 = 2;
/// Three minutes. The rounds that are promising run out long before.
const FOR_EVER: Tick = 1440;

/// Looks for two entries that could be assembled. Voters also give up at will, as nothing may rest on that.
pub fn agree(field: Field, seeds: Range<u64>) -> Findings {
    sample(field.only, seeds, |rng, run| Height::new(field, rng, run, Plan::to_fork).play())
}

/// Looks for a timely voter that doesn't decide while its rounds are promising.
pub fn decide(field: Field, seeds: Range<u64>) -> Findings {
    sample(field.only, seeds, |rng, run| Height::new(field, rng, run, Plan::to_stall).play())
}

#[derive(Clone, Debug)]
enum Word {
    Say(Say<Value>),
    Entry,
}

#[derive(Clone, Copy)]
struct View {
    wish: Option<Value>,
    accepts_all: bool,
    in_touch: Seats,
    round_trip: Duration,
}

impl Opinion<Value> for View {
    fn proposal(&self) -> Option<Value> {
        self.wish
    }

    fn accepts(&self, value: &Value) -> bool {
        self.accepts_all || self.wish == Some(*value)
    }

    fn in_touch(&self) -> Seats {
        self.in_touch
    }

    fn round_trip(&self) -> Duration {
        self.round_trip
    }
}

/// The honest seats that have cast one kind of ballot, by round and value.
#[derive(Default)]
struct Ballots(Vec<[Seats; VALUES]>);

impl Ballots {
    fn of(&self, round: Round, value: Value) -> Seats {
        self.0.get(round as usize).map_or(Seats::NONE, |values| values[value])
    }

    fn add(&mut self, by: Seat, round: Round, value: Value) {
        self.0.resize(self.0.len().max(round as usize + 1), [Seats::NONE; VALUES]);
        self.0[round as usize][value].insert(by);
    }
}

struct Height {
    cast: Cast,
    rng: Rng,
    run: Run,
    plan: Plan,
    tick: Tick,
    now: Time,
    lines: Lines<Word>,
    /// How long a polka is held back. The lines are quicker by as much.
    hold: Tick,
    rotation: u32,
    voters: PerSeat<Voter<Value>>,
    views: PerSeat<View>,
    /// The honest seats that have neither decided nor crashed.
    voting: Seats,
    prevotes: Ballots,
    precommits: Ballots,
    /// The values that some honest voter would have gone along with by itself.
    accepted: [bool; VALUES],
    /// The value of an entry that could be assembled.
    ruled: Option<Value>,
}

impl Height {
    fn new(field: Field, mut rng: Rng, mut run: Run, plan: fn(Cast, &mut Rng) -> Plan) -> Height {
        let cast = field.draw(&mut rng);
        let (plan, hold) = (plan(cast, &mut rng), usize::from(chance(&mut rng, 25)));
        let rotation = plan.rotation(cast, &mut rng);
        run.tell(|| format!("{cast:?}, rotation {rotation}, {plan:?}"));
        // Liars can make a quorum seem as near as they like.
        let round_trip = pick(&mut rng, &[Duration::ZERO, GRACE / 3, GRACE]);
        let view = View { wish: None, accepts_all: true, in_touch: cast.seats, round_trip };
        Height {
            lines: Lines::new(cast, CROSSING - hold, &mut rng),
            voters: PerSeat::from_fn(|me| Voter::new(me, cast, rotation)),
            views: PerSeat::from_fn(|_| view),
            voting: cast.honest(),
            prevotes: Ballots::default(),
            precommits: Ballots::default(),
            accepted: [false; VALUES],
            ruled: None,
            tick: 0,
            now: time(0),
            cast,
            rng,
            run,
            plan,
            hold,
            rotation,
        }
    }

    fn play(mut self) -> Run {
        let stalls = self.plan.ticks.is_none();
        let awaited = if stalls { self.cast.lasting() } else { self.cast.honest() };
        for tick in 0..self.plan.ticks.unwrap_or(FOR_EVER) {
            if self.run.broken.is_some() || (self.voting & awaited).is_empty() {
                break;
            }
            self.tick = tick;
            self.change_minds();
            for step in 0..STEPS {
                self.now = Time(time(tick).0 + step);
                self.lines.poll_arrived().into_iter().for_each(|(to, word)| self.deliver(to, word));
                for me in self.voting {
                    self.lie_to(me);
                    self.act(me);
                }
            }
            self.lines.handle_tick();
            if stalls {
                (self.voting & awaited).iter().for_each(|me| self.check_promise(me));
            }
        }
        self.run.require(Claim::Decides, !stalls || (self.voting & awaited).is_empty());
        self.run
    }

    fn check_promise(&mut self, me: Seat) {
        let agreement = &self.voters[me].agreement;
        // An honest quorum needs no more rounds than let the voters lead twice each.
        let most = 2 * (2 + self.cast.seats.len() as u32);
        let is_hopeful = !agreement.is_under_way() || agreement.round() <= most;
        self.run.worst = (self.tick + 1, self.run.worst.1.max(agreement.round()));
        // Once there is an entry, what is left is to pass it on. An outage can use up any number of rounds.
        let is_out = !(self.cast.lasting() - self.voting).is_empty();
        self.run.require(Claim::Decides, is_hopeful || is_out || self.cast.heals.is_some());
    }

    fn deliver(&mut self, me: Seat, word: Word) {
        if !self.voting.contains(me) {
            return;
        }
        match word {
            Word::Say(say) => self.hear(me, say),
            Word::Entry => self.finish(me),
        }
    }

    fn hear(&mut self, me: Seat, say: Say<Value>) {
        let voter = &mut self.voters[me];
        let known = |voter: &Voter<Value>| {
            let highest = voter.agreement.highest_polkas();
            (voter.agreement.round(), highest.map(|it| (it.0, it.1.body)).collect::<Vec<_>>())
        };
        let before = self.run.story.is_some().then(|| known(voter));
        voter.hear(say, self.now);
        if let Some((round, polkas)) =
            before.and_then(|it| Some(known(voter)).filter(|now| *now != it))
        {
            let tick = self.tick;
            self.run.tell(|| format!("{tick}: {me} is in round {round}, with polkas {polkas:?}"));
        }
    }

    fn finish(&mut self, me: Seat) {
        self.voting.remove(me);
        self.lines.send(me, Word::Entry, &mut self.rng);
    }

    fn act(&mut self, me: Seat) {
        (0..VALUES).for_each(|value| self.accepted[value] |= self.views[me].accepts(&value));
        while let Some(ballot) = self.voters[me].next(&self.views[me], self.now) {
            if ballot == Ballot::GiveUp && !self.plan.has_timers {
                break;
            }
            self.vote(me, ballot);
        }
        let round = self.voters[me].agreement.round();
        if self.voters[me].agreement.is_news(me, round, &Ballot::GiveUp) && self.is_hasty(me) {
            self.vote(me, Ballot::GiveUp);
        }
        self.run.note(Sight::Rival, self.voters[me].agreement.highest_polkas().count() > 1);
        let seen_by = Time(time(self.tick.saturating_sub(self.hold)).0 + STEPS);
        for say in self.voters[me].poll_relays(seen_by) {
            self.lines.send(me, Word::Say(say), &mut self.rng);
        }
        if self.voters[me].agreement.decision().is_some() {
            self.run.note(Sight::Decision, true);
            self.finish(me);
        }
    }

    fn vote(&mut self, me: Seat, ballot: Ballot<Value>) {
        let (tick, round) = (self.tick, self.voters[me].agreement.round());
        self.run.tell(|| format!("{tick}: {me} says {ballot:?} in round {round}"));
        match ballot {
            Ballot::Prevote(value) => {
                self.prevotes.add(me, round, value);
                self.run.require(Claim::GoodReason, self.accepted[value]);
            }
            Ballot::Precommit(value) => {
                self.precommits.add(me, round, value);
                if self.cast.carries(self.precommits.of(round, value)) {
                    self.run.require(Claim::OneRuling, *self.ruled.get_or_insert(value) == value);
                }
            }
            Ballot::GiveUp => {}
        }
        let say = self.voters[me].cast(ballot, self.now);
        self.lines.send(me, Word::Say(say), &mut self.rng);
    }
}
