use skidline_sync::{Certified, LoadReason};

use super::*;
use crate::scenario::Scenario;
use crate::seed::Seed;
use crate::sim::VirtualMachine;

const INPUTS: [Option<u64>; 8] = [Some(0); 8];

fn recorder() -> Recorder<VirtualMachine> {
    let plan = Plan::new(Scenario::built_in(), Seed(1));
    Recorder::new(&plan, Seat::new(0).unwrap(), VirtualMachine::default())
}

fn stepped(recorder: &mut Recorder<VirtualMachine>, state: &AnyState, frames: &[i32]) -> AnyState {
    let mut state = state.clone();
    frames.iter().for_each(|&frame| recorder.step(&mut state, Frame(frame), &INPUTS));
    state
}

#[test]
fn rollback_is_the_deepest_rewind_since_the_last_show_and_a_load_is_none() {
    let mut recorder = recorder();
    let state = recorder.start();
    let depth = |recorder: &mut Recorder<_>, frames: &[i32]| {
        stepped(recorder, &state, frames);
        recorder.show(Time(0), Frame(0), Duration::ZERO);
        let Entry::Show { rollback, .. } = recorder.lines.pop().unwrap().entry else { panic!() };
        rollback
    };
    assert_eq!(depth(&mut recorder, &[0, 1, 2, 3]), 0);
    assert_eq!(depth(&mut recorder, &[1, 2, 3, 3, 4]), 3);
    assert_eq!(depth(&mut recorder, &[4, 5]), 1);
    let snapshot = Certified { frame: Frame(1), hash: Hash::default(), signers: Seats::ALL };
    recorder.notice(Event::Loaded { snapshot, why: LoadReason::Repair });
    assert_eq!(depth(&mut recorder, &[2, 3, 4, 5, 6]), 0);
}

#[test]
fn a_glitch_survives_a_rollback_and_is_over_once_settled() {
    let mut recorder = recorder();
    let start = recorder.start();
    let game = self::recorder();
    let bytes = |state: &AnyState| {
        let mut saved = Vec::new();
        game.save(state, &mut saved);
        saved
    };
    let sound = bytes(&stepped(&mut self::recorder(), &start, &[0, 1]));
    stepped(&mut recorder, &start, &[0]);
    recorder.glitch(false);
    let spoiled = stepped(&mut recorder, &start, &[0, 1]);
    assert_ne!(bytes(&spoiled), sound);
    assert_eq!(bytes(&stepped(&mut recorder, &start, &[0, 1])), bytes(&spoiled));
    recorder.settled(Frame(1), &INPUTS, &spoiled);
    assert_eq!(bytes(&stepped(&mut recorder, &start, &[0, 1])), sound);
}
