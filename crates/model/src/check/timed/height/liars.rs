//! The adversary of one height. It has the liars' keys, and chooses what each honest voter wishes for.
//!
//! Lies at random seldom fall into the order that a fork needs, so most runs follow a script.

use super::*;

#[derive(Debug)]
pub struct Plan {
    script: Script,
    /// How long to look for a fork. A plan to stall has no end.
    pub ticks: Option<Tick>,
    /// Whether voters give up when the library says so, and not only at will.
    pub has_timers: bool,
    /// In percent of the steps: how often liars do each thing, and voters give up or change their wish.
    odds: Odds,
    /// The odds are drawn again so often.
    epoch: Tick,
    wishes: Wishes,
    accepts_all: bool,
    /// When each voter first has a wish.
    starts: PerSeat<Tick>,
}

#[derive(Clone, Copy, Debug)]
#[expect(clippy::large_enum_variant, reason = "a run has only one")]
enum Script {
    /// Any vote, and any polka that can be made, to anyone.
    Random,
    Silent,
    /// Prevote against whatever each voter has.
    Dissent,
    /// Keep polkas hidden. Once a leader has spoken, show one for another value to a voter that has yet to follow.
    Spoil,
    /// Help each voter to a polka of its own in this round, and then do nothing but give up.
    Pair(Round),
    /// All wish for one value in round 0 and another after. Show one side the polka, and hurry the other on.
    Hurry,
    Plot(Plot),
}

/// In one round, show each voter each polka and the give-ups after drawn delays. Then push a value that was not precommitted.
#[derive(Clone, Copy, Debug)]
struct Plot {
    round: Round,
    /// Whether all voters wish for the same in that round.
    is_alike: bool,
    /// When a polka could first be made.
    armed: Option<Tick>,
    shows: PerSeat<[Tick; 2]>,
    pushes: PerSeat<Tick>,
    /// Those who are shown the liars' own prevotes, and those who give up every round at once.
    flattered: Seats,
    eager: Seats,
}

#[derive(Clone, Copy, Debug, Default)]
struct Odds {
    prevote: u32,
    polka: u32,
    precommit: u32,
    give_up: u32,
    haste: u32,
    whim: u32,
}

#[derive(Clone, Copy, Debug)]
struct Wishes {
    /// How many values anyone wishes for.
    values: Value,
    first: PerSeat<Value>,
    /// From this tick on they are all the same.
    alike_from: Tick,
}

const NEVER: Tick = Tick::MAX / 2;

impl Plan {
    pub fn to_fork(cast: Cast, rng: &mut Rng) -> Plan {
        let script = match rng.u32(..10) {
            0..=2 => Script::Random,
            3..=4 => Script::Hurry,
            _ => Script::Plot(Plot::draw(cast, rng)),
        };
        let (ticks, has_timers) = (Some(pick(rng, &[40, 60, 120])), chance(rng, 30));
        Plan { ticks, has_timers, accepts_all: chance(rng, 90), ..Plan::new(script, NEVER, rng) }
    }

    /// Wishes may differ for ever only if voters go along with each other's.
    pub fn to_stall(_: Cast, rng: &mut Rng) -> Plan {
        use Script::*;
        let pair = Pair(rng.u32(..3));
        let script = pick(rng, &[Random, Random, Silent, Dissent, Spoil, Spoil, pair, pair]);
        let alike_from = pick(rng, &[0, CROSSING, 4 * CROSSING, NEVER]);
        Plan {
            accepts_all: alike_from == NEVER || rng.bool(),
            ..Plan::new(script, alike_from, rng)
        }
    }

    fn new(script: Script, alike_from: Tick, rng: &mut Rng) -> Plan {
        let (values, late) = (pick(rng, &[1, 2, 2, 2, VALUES]), pick(rng, &[0, 30]));
        Plan {
            script,
            ticks: None,
            has_timers: true,
            odds: Odds::default(),
            epoch: pick(rng, &[3, 7, 20, NEVER]),
            wishes: Wishes { values, first: PerSeat::usual(|_| rng.usize(..values)), alike_from },
            accepts_all: true,
            starts: PerSeat::usual(|_| if chance(rng, late) { rng.usize(..8) } else { 0 }),
        }
    }

    /// A plot mostly has a liar lead the round after its own.
    pub fn rotation(&self, cast: Cast, rng: &mut Rng) -> u32 {
        match (self.script, one(rng, cast.liars)) {
            (Script::Plot(plot), Some(liar)) if chance(rng, 80) => {
                let round = (plot.round + rng.u32(0..4).min(1)).max(2);
                (liar.index() + 4 * cast.seats.len()) as u32 - (round - 1)
            }
            _ => rng.u32(..cast.seats.len() as u32),
        }
    }
}

impl Plot {
    fn draw(cast: Cast, rng: &mut Rng) -> Plot {
        let (span, never) = (pick(rng, &[1, 4, 8, 16, 24]), pick(rng, &[30, 60, 90]));
        let late = pick(rng, &[0, 0, 6, 12]);
        let delay = |rng: &mut Rng, late: Tick| match chance(rng, never) {
            true => NEVER,
            false => rng.usize(..span) + pick(rng, &[0, late, late]),
        };
        Plot {
            round: pick(rng, &[0, 1, 1, 2]),
            is_alike: chance(rng, 35),
            armed: None,
            shows: PerSeat::usual(|_| [delay(rng, 0), delay(rng, late)]),
            pushes: PerSeat::usual(|_| delay(rng, late)),
            flattered: some(rng, cast.seats, 50),
            eager: some(rng, cast.seats, 60),
        }
    }
}

impl Height {
    /// Draws what each voter makes of the world in this tick, and who crashes.
    pub(super) fn change_minds(&mut self) {
        if self.tick.is_multiple_of(self.plan.epoch) {
            let mut rate = || pick(&mut self.rng, &[0, 3, 10, 30, 100]);
            let (prevote, polka, give_up, precommit) = (rate(), rate(), rate(), rate() / 10);
            let (haste, whim) =
                (pick(&mut self.rng, &[2, 10, 30, 100]), pick(&mut self.rng, &[0, 2, 10, 30]));
            self.plan.odds = Odds { prevote, polka, precommit, give_up, haste, whim };
        }
        self.voting = self.voting - some(&mut self.rng, self.cast.mortal, 15);
        for me in self.voting {
            if self.tick == 0 || self.cast.heals == Some(self.tick) || chance(&mut self.rng, 5) {
                self.views[me].in_touch = self.cast.in_touch(me, self.tick, &mut self.rng);
            }
            if matches!(self.plan.script, Script::Random)
                && chance(&mut self.rng, self.plan.odds.whim)
            {
                self.plan.wishes.first[me] = self.rng.usize(..self.plan.wishes.values);
            }
            self.views[me].accepts_all = self.plan.accepts_all;
        }
    }

    pub(super) fn is_hasty(&mut self, me: Seat) -> bool {
        let percent = match self.plan.script {
            _ if self.plan.ticks.is_none() => 0,
            Script::Plot(plot) if plot.eager.contains(me) => 100,
            Script::Plot(_) => 2,
            _ => self.plan.odds.haste,
        };
        chance(&mut self.rng, percent)
    }

    pub(super) fn lie_to(&mut self, me: Seat) {
        let (round, liars) = (self.round(me), self.cast.liars);
        let own = self.last_prevote(me).unwrap_or(self.plan.wishes.first[me]);
        match self.plan.script {
            Script::Random => self.lie_at_random(me, own),
            Script::Silent => {}
            Script::Dissent => {
                let highest = self.voters[me].agreement.highest_polkas().next();
                let against = (highest.map_or(own, |it| it.1.body) + 1) % VALUES;
                self.say(me, liars, round, Ballot::Prevote(against));
            }
            Script::Spoil => self.spoil(me),
            Script::Pair(paired) if round == paired => {
                self.say(me, liars, round, Ballot::Prevote(own))
            }
            Script::Pair(_) => {}
            Script::Hurry if round == 0 && !self.lines.side.contains(me) => {
                self.say(me, liars, round, Ballot::GiveUp);
            }
            Script::Hurry if round == 0 => self.show(me, 0, 0),
            Script::Hurry => self.lie_at_random(me, own),
            Script::Plot(plot) => self.plot(me, plot, own),
        }
        if matches!(self.plan.script, Script::Dissent | Script::Spoil | Script::Pair(_)) {
            self.say(me, liars, round, Ballot::GiveUp);
        }
        self.views[me].wish = (self.tick >= self.plan.starts[me]).then(|| self.wish(me));
    }

    fn wish(&self, me: Seat) -> Value {
        let (round, wishes) = (self.round(me), self.plan.wishes);
        match self.plan.script {
            _ if self.tick >= wishes.alike_from => 0,
            Script::Hurry => round.min(1) as Value,
            Script::Plot(plot) if round > plot.round => self.goal(plot),
            Script::Plot(plot) if round == plot.round && plot.is_alike => 0,
            Script::Plot(plot) => {
                let nth = self.cast.honest().iter().position(|it| it == me).unwrap_or(0);
                nth % if round == plot.round { 2 } else { VALUES }
            }
            _ => wishes.first[me],
        }
    }

    fn lie_at_random(&mut self, me: Seat, own: Value) {
        let (round, odds, liars) = (self.round(me), self.plan.odds, self.cast.liars);
        let values = [own, own, self.plan.wishes.first[me], self.rng.usize(..VALUES)];
        if chance(&mut self.rng, odds.prevote) {
            let percent = pick(&mut self.rng, &[50, 100, 100, 100]);
            let (by, value) = (some(&mut self.rng, liars, percent), pick(&mut self.rng, &values));
            let round = round + u32::from(chance(&mut self.rng, 3));
            self.say(me, by, round, Ballot::Prevote(value));
        }
        if chance(&mut self.rng, odds.polka) {
            let round = (round + 1).saturating_sub(pick(&mut self.rng, &[0, 1, 1, 1, 2, 2, 3]));
            let value = pick(&mut self.rng, &values);
            self.show(me, round, value);
        }
        if chance(&mut self.rng, odds.precommit) {
            self.say(me, liars, round, Ballot::Precommit(own));
        }
        if chance(&mut self.rng, odds.give_up) {
            self.say(me, liars, round, Ballot::GiveUp);
        }
    }

    fn spoil(&mut self, me: Seat) {
        let (round, liars) = (self.round(me), self.cast.liars);
        let Some(leader) = self.voters[me].agreement.leader() else {
            return self.say(me, liars, round, Ballot::Prevote(VALUES - 1));
        };
        if liars.contains(leader) {
            let value = (round as Value + usize::from(self.lines.side.contains(me))) % VALUES;
            return self.say(me, leader.into(), round, Ballot::Prevote(value));
        }
        let Some(proposed) = (0..VALUES).find(|&it| self.prevotes.of(round, it).contains(leader))
        else {
            return;
        };
        // One voter is enough, and the others' prevotes make the next hidden polka.
        let victims = self.cast.lasting().without(leader);
        if victims.iter().nth(self.rotation as usize % victims.len().max(1)) == Some(me) {
            let earlier = (0..round).rev().flat_map(|round| (0..VALUES).map(move |it| (round, it)));
            let mut hidden =
                earlier.filter(|&(round, it)| it != proposed && self.can_show(round, it));
            if let Some((round, value)) = hidden.next() {
                self.show(me, round, value);
            }
        }
    }

    fn plot(&mut self, me: Seat, mut plot: Plot, own: Value) {
        let (round, liars, goal) = (self.round(me), self.cast.liars, self.goal(plot));
        if plot.armed.is_none() && (0..2).any(|value| self.can_show(plot.round, value)) {
            plot.armed = Some(self.tick);
            self.plan.script = Script::Plot(plot);
        }
        let tick = self.tick;
        let is_due = |delay: Tick| plot.armed.is_some_and(|armed| tick >= armed + delay);
        let (is_after, is_flattered) = (round > plot.round, plot.flattered.contains(me));
        let leader = self.voters[me].agreement.leader().filter(|&it| liars.contains(it));
        if let Some(leader) = leader.filter(|_| round >= plot.round) {
            self.say(me, leader.into(), round, Ballot::Prevote(self.wish(me)));
        }
        for value in 0..2 {
            if is_due(plot.shows[me][value]) || is_after && is_flattered && value == goal {
                self.show(me, plot.round, value);
            }
        }
        if is_after || round == plot.round && is_flattered && is_due(plot.shows[me][own % 2]) {
            self.say(me, liars, round, Ballot::Prevote(if is_after { goal } else { own }));
        }
        let stays = match is_after {
            true => leader.is_some() || self.can_show(round, goal),
            false => round == plot.round && !is_due(plot.pushes[me]),
        };
        if !stays {
            self.say(me, liars, round, Ballot::GiveUp);
        }
    }

    fn goal(&self, plot: Plot) -> Value {
        usize::from(self.precommits.of(plot.round, 1).is_empty())
    }

    fn round(&self, me: Seat) -> Round {
        self.voters[me].agreement.round()
    }

    fn last_prevote(&self, me: Seat) -> Option<Value> {
        let mut rounds = self.prevotes.0.iter().rev();
        rounds.find_map(|values| values.iter().position(|voters| voters.contains(me)))
    }

    fn say(&mut self, me: Seat, liars: Seats, round: Round, ballot: Ballot<Value>) {
        for by in liars {
            if self.voters[me].agreement.is_news(by, round, &ballot) {
                self.hear(me, Say::Ballot(by, round, ballot.clone()));
            }
        }
    }

    fn can_show(&self, round: Round, value: Value) -> bool {
        self.cast.carries(self.prevotes.of(round, value))
    }

    /// Shows `me` a polka, if the liars can make it.
    fn show(&mut self, me: Seat, round: Round, value: Value) {
        if self.can_show(round, value) && self.voters[me].agreement.is_new_polka(round, &value) {
            self.hear(
                me,
                Say::Polka(round, value, self.prevotes.of(round, value) | self.cast.liars),
            );
        }
    }
}
