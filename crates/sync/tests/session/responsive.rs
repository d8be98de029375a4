//! With no input delay, a display may show a frame before the node's thread has signed the controls for it.

use skidline_sync::{Bytes, Config, Frame, Roster, Schedule, SecretKey, Session, Setup, Time};

use crate::tally::Tally;

#[test]
fn a_players_own_controls_are_never_corrected_in_any_phase_of_the_display() {
    let counts = Vec::from_iter((0..20).map(race_alone));
    assert!(counts.iter().all(|it| it.1 == 0) && counts.contains(&(300, 0)), "{counts:?}");
}

/// Of 300 frames, how many showed the controls of that very refresh, and how many came with a correction.
fn race_alone(phase: u64) -> (u32, u32) {
    let (key, life) = (SecretKey::from_seed([1; 32]), Bytes([1; _]));
    let roster = Roster::alone("alone", key.public(), life).unwrap();
    let setup = Setup { roster, key, life, config: Config::responsive() };
    let session =
        Session::new(Tally { seats: 1, stick: u64::MAX, ..Tally::default() }, setup, Time(0));
    let (mut node, mut simulation) = session.unwrap().split(Schedule::TwoThreads);
    let (mut at_once, mut corrections) = (0, 0);
    for twentieth in 0..20 * 700 {
        let now = Time(twentieth * 1_000_000 / 1200);
        if twentieth % 20 == phase {
            simulation.handle_refresh(now, twentieth);
            simulation.tick(now, || false);
            let view = simulation.view();
            if view.is_new && (Frame(100)..Frame(400)).contains(&view.frame) {
                let input = view.state.1[0] ^ view.previous.1[0].rotate_left(5);
                at_once += u32::from(input == twentieth);
                corrections += u32::from(view.correction.is_some());
            }
            node.handle_feedback(simulation.poll_feedback());
        }
        node.tick(now, |_, _| ());
        simulation.handle_feed(node.poll_feed());
    }
    (at_once, corrections)
}
