use std::sync::atomic::{AtomicU32, Ordering};

use skidline_sync::{Frame, Seats};

use super::*;
use crate::scenario::Scenario;
use crate::seed::Seed;
use crate::sim::run_one;

/// Adds up its inputs, and if it is `LEAKY` something from outside its state too.
struct Sum<const LEAKY: bool>(usize, i32);

impl<const LEAKY: bool> Game for Sum<LEAKY> {
    type State = [u32; 2];
    type Input = u16;

    fn start(&mut self) -> [u32; 2] {
        [0; 2]
    }

    fn step(&mut self, [frames, sum]: &mut [u32; 2], _: Frame, inputs: &[Option<u16>]) {
        static OUTSIDE: AtomicU32 = AtomicU32::new(0);
        let leak = if LEAKY { OUTSIDE.fetch_add(1, Ordering::Relaxed) } else { 0 };
        *frames += 1;
        *sum += leak + inputs.iter().flatten().map(|&input| u32::from(input)).sum::<u32>();
    }

    fn save(&self, state: &[u32; 2], out: &mut Vec<u8>) {
        out.extend(state.iter().flat_map(|number| number.to_le_bytes()));
    }

    fn load(&self, bytes: &[u8]) -> Option<[u32; 2]> {
        Some(<[_; 2]>::try_from(bytes.as_chunks().0).ok()?.map(u32::from_le_bytes))
    }

    fn ranking(&self, state: &[u32; 2]) -> Option<Vec<Seat>> {
        (state[0] as i32 >= self.1).then(|| Seats::first(self.0).iter().collect())
    }
}

impl<const LEAKY: bool> Playable for Sum<LEAKY> {
    fn for_plan(plan: &Plan) -> Self {
        Sum(plan.seats(), plan.frames())
    }

    fn from_rules(_: &str) -> Option<Self> {
        None
    }
}

#[test]
fn a_game_breaks_a_promise_only_if_it_is_not_deterministic() {
    for players in [2, 8] {
        let plan = Plan::new(Scenario { players, seconds: 5.0, ..Scenario::default() }, Seed(1));
        let holds = |plan: Plan| run_one(0, &plan, None).unwrap().verdict.all_held();
        assert!(holds(plan.clone().playing::<Sum<false>>()));
        assert!(!holds(plan.playing::<Sum<true>>()));
    }
}
