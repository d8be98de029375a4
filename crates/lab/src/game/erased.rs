//! A game behind one type, so that nothing else in the lab has to be generic.

use std::any::Any;

use skidline_sync::{Details, Frame, Game, Input, MAX_SEATS, Racer, Seat, Time};
use skidline_sync::{InvalidReplay, PerSeat, RaceResult, Replay, Replayed, Roster};

use super::{Playable, Spoilage};
use crate::evidence::Crossings;
use crate::plan::Plan;

/// Ends the saved bytes of a tainted state. Those of any other are just the game's.
const TAINTED: &[u8] = b"spoiled by the lab";

pub(crate) type AnyBot = Box<dyn FnMut(Time, &AnyState) -> u64 + Send>;

pub(crate) type Replayer = fn(&Roster, &RaceResult, &[Replay]) -> Result<Crossings, InvalidReplay>;

/// Makes the game and the bots of a plan.
#[derive(Clone, Copy, Debug)]
pub struct Maker {
    pub(crate) game: fn(&Plan) -> Box<dyn AnyGame>,
    pub(crate) bot: fn(&Plan, Seat) -> AnyBot,
    /// As [`Playable::traced`], of the input that the game takes these bits for.
    pub(crate) traced: fn(u64) -> bool,
    /// As [`Replayed::check`].
    pub(crate) replay: Replayer,
}

impl Maker {
    /// That of the game `G`.
    pub fn of<G: Playable>() -> Maker {
        Maker {
            game: |plan| Box::new(Erased(G::for_plan(plan))),
            bot: |plan, seat| {
                let mut bot = G::bot(plan, seat);
                Box::new(move |now, state| bot(now, state.of::<G>()).to_bits())
            },
            traced: |bits| G::traced(G::Input::from_bits(bits)),
            replay: |roster, result, files| {
                let mut race = Replayed::check(roster, result, files, G::from_rules)?;
                let mut state = race.game.start();
                for frame in (0..=race.last.0).map(Frame) {
                    let inputs = race.inputs(frame);
                    race.game.step(&mut state, frame, &inputs);
                }
                let crossed = |seat| race.game.finished_at(&state, seat);
                Ok(PerSeat::from_fn(|it| roster.seats().contains(it).then(|| crossed(it))?))
            },
        }
    }
}

/// A game whose inputs are their bits.
pub(crate) trait AnyGame: Game<State = AnyState, Input = u64> + Send {
    fn spoil(&self, state: &mut AnyState, how: Spoilage);
}

pub(crate) struct AnyState {
    own: Box<dyn State>,
    /// Not 0 if the state is wrong, and its game has no way to make it so.
    taint: u64,
}

trait State: Any + Send {
    fn boxed(&self) -> Box<dyn State>;
    fn copy_from(&mut self, other: &dyn Any);
}

impl<S: Any + Clone + Send> State for S {
    fn boxed(&self) -> Box<dyn State> {
        Box::new(self.clone())
    }

    fn copy_from(&mut self, other: &dyn Any) {
        self.clone_from(other.downcast_ref().expect("a race has one game"));
    }
}

impl Clone for AnyState {
    fn clone(&self) -> AnyState {
        AnyState { own: self.own.boxed(), taint: self.taint }
    }

    fn clone_from(&mut self, other: &AnyState) {
        self.own.copy_from(&*other.own);
        self.taint = other.taint;
    }
}

impl AnyState {
    fn of<G: Playable>(&self) -> &G::State {
        <dyn Any>::downcast_ref(&*self.own).expect("a race has one game")
    }

    fn of_mut<G: Playable>(&mut self) -> &mut G::State {
        <dyn Any>::downcast_mut(&mut *self.own).expect("a race has one game")
    }
}

struct Erased<G>(G);

impl<G: Playable> AnyGame for Erased<G> {
    fn spoil(&self, state: &mut AnyState, how: Spoilage) {
        if !G::spoil(state.of_mut::<G>(), how) {
            let change = if let Spoilage::Flip(bit) = how { bit | 1 } else { 1 };
            state.taint = state.taint.wrapping_add(change);
        }
    }
}

impl<G: Playable> Game for Erased<G> {
    type State = AnyState;
    type Input = u64;

    fn rules(&self) -> String {
        self.0.rules()
    }

    fn build(&self) -> String {
        self.0.build()
    }

    fn buttons(&self) -> u64 {
        self.0.buttons()
    }

    fn start(&mut self) -> AnyState {
        AnyState { own: Box::new(self.0.start()), taint: 0 }
    }

    fn step(&mut self, state: &mut AnyState, frame: Frame, inputs: &[Option<u64>]) {
        let read: [_; MAX_SEATS] =
            std::array::from_fn(|at| inputs.get(at).copied().flatten().map(G::Input::from_bits));
        self.0.step(state.of_mut::<G>(), frame, &read[..inputs.len()]);
    }

    fn save(&self, state: &AnyState, out: &mut Vec<u8>) {
        self.0.save(state.of::<G>(), out);
        if state.taint != 0 {
            out.extend(state.taint.to_le_bytes().iter().chain(TAINTED));
        }
    }

    fn load(&self, bytes: &[u8]) -> Option<AnyState> {
        let tainted = bytes.strip_suffix(TAINTED).and_then(<[u8]>::split_last_chunk);
        let (own, taint) = tainted.unwrap_or((bytes, &[0; 8]));
        Some(AnyState { own: Box::new(self.0.load(own)?), taint: u64::from_le_bytes(*taint) })
    }

    fn ranking(&self, state: &AnyState) -> Option<Vec<Seat>> {
        self.0.ranking(state.of::<G>())
    }

    fn details(&self, state: &AnyState) -> Details {
        self.0.details(state.of::<G>())
    }

    fn order(&self, state: &AnyState) -> Vec<Racer> {
        self.0.order(state.of::<G>())
    }

    fn standings(&self, state: &AnyState) -> Vec<Seat> {
        self.0.standings(state.of::<G>())
    }

    fn finished_at(&self, state: &AnyState, seat: Seat) -> Option<Frame> {
        self.0.finished_at(state.of::<G>(), seat)
    }
}
