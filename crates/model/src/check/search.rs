//! The exhaustive model. It goes breadth first, so the run that it tells of is about the shortest.
//!
//! To stay small, it gives a peer only streams that it is waiting for, has everyone learn of a
//! ruling at once, keeps to the shortest deadline, and leaves a second strike to the calm.

use std::collections::BTreeSet;
use std::sync::Mutex;

use itertools::Itertools;
use skidline_sync::wire::Mark;
use skidline_sync::{Frame, Seats};
use stateright::{Checker, Model, Property};

use super::calm::Calm;
use super::case::{OPENING, SOON};
use super::stream::NOTHING;
use super::world::{Action, World, plain_mark};
use super::{Case, Claim, Findings, Sight, THREADS, tell};

/// It follows every state, so it has to be short.
const CALM: Calm = Calm { frames: 2, lead: 6 };

/// Checks every run of `case`, or stops at the first that breaks a claim.
pub fn search(case: Case) -> Findings {
    let checker =
        Search { case, seen: Mutex::default() }.checker().threads(THREADS).spawn_bfs().join();
    let search = checker.model();
    let broken = checker.discoveries().into_values().next().map(|run| {
        let claim = search.broken(run.last_state()).expect("the run ends in a broken claim");
        (claim, tell(run.into_actions()))
    });
    let seen = search.seen.lock().expect("no thread has panicked").clone();
    Findings { extent: format!("{} states", checker.unique_state_count()), broken, seen }
}

struct Search {
    case: Case,
    seen: Mutex<BTreeSet<Sight>>,
}

impl Search {
    fn broken(&self, world: &World) -> Option<Claim> {
        self.seen.lock().expect("no thread has panicked").extend(world.sights());
        let mut world = world.clone();
        CALM.run(&self.case, &mut world);
        world.broken
    }
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(&self.case)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let case = &self.case;
        let frames = |first: Frame, id| (first.0..=world.signed(id).0).map(Frame);
        for peer in world.peers.values() {
            let (me, history) = (peer.me, &peer.history);
            for seat in if peer.halts.is_stopped() { case.seats } else { history.waiting().streams }
            {
                let id = peer.followed(seat);
                actions.extend(frames(OPENING + (SOON - 1), id).map(|to| Action::Hear(me, id, to)));
            }
            if world.lineup.turn() == 0 {
                actions.extend(case.suspects.iter().map(|seat| Action::Halt(me, seat)));
            }
            actions.extend([Action::Crash(me), Action::Restart(me)]);
            actions.extend((peer.term == 0).then(|| plain_mark(case, me)));
        }
        for lacked in (case.late - case.liars).iter().powerset().map(Seats::from_iter) {
            actions.push(Action::Lie(Mark { lacked, ..Mark::default() }));
        }
        for out in world.named.iter().powerset().map(Seats::from_iter) {
            actions.extend((NOTHING.0..=case.last.0).map(|it| Action::Strike(Frame(it), out)));
        }
        actions.retain(|&action| world.allows(case, action));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        world.apply(&self.case, action);
        for me in world.alive() {
            if world.allows(&self.case, Action::Enact(me)) {
                world.apply(&self.case, Action::Enact(me));
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("the claims", |search: &Search, world| {
            search.broken(world).is_none()
        })]
    }
}
