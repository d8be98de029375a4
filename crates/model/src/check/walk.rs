//! The sampled model, for cases too large to search.
//!
//! Nothing is abstracted here: each peer keeps its court from step to step, hears single messages in
//! any order, and enters a round only when a quorum has given up the last.

use fastrand::Rng;
use itertools::Itertools;
use skidline_sync::wire::Ruling;
use skidline_sync::{Frame, PerSeat, Seat, Seats};
use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

use super::calm::{self, Bench};
use super::claims::Subject;
use super::code::{Ballot, Court, Patience, Say, View};
use super::history::{Deed, History};
use super::senses::{dockets, next_say, show_polka, views};
use super::{Case, Findings};

/// The most turns that a run gives each seat, for each round of the case.
const TURNS: usize = 6;

/// Checks runs of `case` drawn from `seed`, until one breaks a claim or `states` have been seen.
pub fn walk(case: Case, seed: u64, states: usize) -> Findings {
    let (rulings, beginnings) = (case.rulings(), History::beginnings(&case).collect());
    let checker = Walk { case, rulings, beginnings }.checker().target_state_count(states);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures);
    Findings::of(checker.spawn_simulation(seed, UniformChooser).join())
}

struct Walk {
    case: Case,
    rulings: Vec<Ruling>,
    beginnings: Vec<History>,
}

/// The odds for one run. Runs with odds of their own reach corners that even odds never would.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Weather {
    /// Percentages, for each turn.
    delivery: u8,
    lying: u8,
    expiry: u8,
    trouble: u8,
    whim: u8,
    motion: u8,
    haste: u8,
    catching_up: u8,
    /// What most peers lose, unless a whim takes them.
    lost: Seats,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Run {
    history: History,
    bench: Bench,
    weather: Weather,
    held: PerSeat<PerSeat<Frame>>,
    /// `None` until the run has been drawn.
    turns_left: Option<usize>,
    /// All choices so far, which seed the next.
    dice: u64,
}

fn chance(rng: &mut Rng, percent: u8) -> bool {
    rng.u8(..100) < percent
}

impl Walk {
    fn begin(&self, rng: &mut Rng) -> Run {
        let case = &self.case;
        let mut odds = |options: [u8; 3]| options[rng.usize(..3)];
        let weather = Weather {
            delivery: odds([25, 60, 95]),
            lying: odds([10, 50, 90]),
            expiry: odds([5, 30, 70]),
            trouble: odds([20, 100, 100]),
            whim: odds([0, 10, 50]),
            motion: odds([0, 0, 70]),
            haste: odds([0, 20, 80]),
            catching_up: odds([0, 30, 90]),
            lost: rng.choice(&case.suspects).copied().unwrap_or_default(),
        };
        let holdings = case.holdings(case.last_frame);
        Run {
            history: self.beginnings[rng.usize(..self.beginnings.len())].clone(),
            bench: case.speakers().iter().map(|seat| (seat, case.court(seat))).collect(),
            weather,
            held: PerSeat::from_fn(|_| holdings[rng.usize(..holdings.len())]),
            turns_left: Some(rng.usize(1..=TURNS * case.members.len() * case.rounds as usize)),
            dice: 0,
        }
    }

    /// One peer crashes, restarts, or hears some news and acts on it.
    fn turn(&self, run: &mut Run, rng: &mut Rng) {
        let (case, place) = (&self.case, rng.usize(..run.bench.len()));
        let (me, mut court) = run.bench.swap_remove(place);
        if run.bench.len() >= case.quorum && chance(rng, 2) {
            return;
        }
        if run.history.may_restart(case, me) && chance(rng, 30) {
            run.history.apply(case, me, Deed::Restart);
            court = case.court(me);
        }
        self.hear_honest(run, &mut court, rng);
        self.hear_liar(run, &mut court, rng);
        self.act(run, me, &mut court, rng);
        run.bench.push((me, court));
    }

    fn hear_honest(&self, run: &Run, court: &mut Court<()>, rng: &mut Rng) {
        // Its own are among them, for an earlier life's ballots may be relayed back.
        let sent = self
            .case
            .members
            .iter()
            .flat_map(|seat| run.history.said_by(seat).map(move |say| (seat, say)));
        let mut arriving = sent.filter(|_| chance(rng, run.weather.delivery)).collect_vec();
        rng.shuffle(&mut arriving);
        arriving.into_iter().for_each(|(seat, say)| court.record(seat, say.clone(), ()));
    }

    fn hear_liar(&self, run: &Run, court: &mut Court<()>, rng: &mut Rng) {
        let (round, history) = (court.agreement.round(), &run.history);
        let prevote = Ballot::Prevote(self.rulings[rng.usize(..self.rulings.len())].clone());
        let ballots = [prevote, Ballot::GiveUp].map(|ballot| Say::Ballot(round, ballot));
        let stance = rng.choice(&history.lies).copied().map(Say::Answer);
        for (say, liar) in ballots.into_iter().chain(stance).cartesian_product(self.case.liars) {
            if chance(rng, run.weather.lying) {
                court.record(liar, say, ());
            }
        }
        if let Some((round, ruling)) = rng.choice(&history.polkas)
            && chance(rng, run.weather.lying / 2)
        {
            show_polka(court, *round, ruling);
        }
    }

    fn act(&self, run: &mut Run, me: Seat, court: &mut Court<()>, rng: &mut Rng) {
        let (case, mut view) = (&self.case, self.view(run, me, court, rng));
        run.held[me] = view.held;
        let peer = &run.history.peers[me];
        let reach = view.held.0.into_iter().fold(peer.reach(case, me), Ord::min);
        if peer.settled < reach && chance(rng, run.weather.whim) {
            run.history.apply(case, me, Deed::Settle);
        }
        let mut dockets = dockets(case, run.history.peers[me].settled);
        let choice = if chance(rng, run.weather.whim) { rng.usize(..dockets.len()) } else { 0 };
        let idle = dockets.len() - 1;
        let docket =
            dockets.swap_remove(if chance(rng, run.weather.motion) { choice } else { idle });
        while let Some(say) = next_say(court, &view, &docket) {
            run.history.apply(case, me, Deed::saying(say.clone(), case, court, &view));
            court.record(me, say, ());
            view.round_expired = false;
        }
        if let Some(cuts) = court.foregone(&view).filter(|_| case.shortcuts) {
            run.history.apply(case, me, Deed::Foresee(cuts));
        }
    }

    fn view(&self, run: &Run, me: Seat, court: &Court<()>, rng: &mut Rng) -> View {
        let (case, weather) = (&self.case, &run.weather);
        let views = views(case, me, court, &run.held[me]);
        let mut view = views[rng.usize(..views.len())];
        if !chance(rng, weather.catching_up) {
            view.held = run.held[me];
        }
        if !chance(rng, weather.haste) {
            view.patience = Patience::Waiting;
        }
        if !chance(rng, weather.whim) {
            let troubled = chance(rng, weather.trouble);
            view.lost = if troubled { weather.lost.without(me) } else { Seats::NONE };
            view.doubted = view.lost;
        }
        let rounds_left = court.agreement.round() + 1 < case.rounds;
        View { round_expired: rounds_left && chance(rng, weather.expiry), ..view }
    }
}

impl Model for Walk {
    type State = Run;
    /// A throw of the dice. The choices of a turn are too many to list.
    type Action = u8;

    fn init_states(&self) -> Vec<Run> {
        vec![Run::default()]
    }

    fn actions(&self, run: &Run, throws: &mut Vec<u8>) {
        if run.turns_left != Some(0) {
            throws.extend(0..=u8::MAX);
        }
    }

    fn next_state(&self, run: &Run, throw: u8) -> Option<Run> {
        let mut rng = Rng::with_seed(run.dice ^ u64::from(throw));
        let mut next = run.clone();
        match run.turns_left {
            // It takes several throws to draw a run, or there would be only 256 kinds.
            None if chance(&mut rng, 20) => next = self.begin(&mut rng),
            None => {}
            Some(turns) => {
                self.turn(&mut next, &mut rng);
                next.turns_left = Some(turns - 1);
            }
        }
        Some(Run { dice: rng.u64(..), ..next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.case.claims.iter().map(|claim| claim.property()).collect()
    }
}

impl Subject for Walk {
    fn case(&self) -> &Case {
        &self.case
    }

    fn history(run: &Run) -> &History {
        &run.history
    }

    fn deadlocks(&self, run: &Run) -> bool {
        run.turns_left == Some(0) && calm::deadlocks(&self.case, &run.history, run.bench.clone())
    }
}
