//! Recorded races.

use skidline_kart::Skidline;
use skidline_lab::game::Playable;
use skidline_lab::sim::Sim;
use skidline_lab::trace::Entry;
use skidline_sync::{Frame, Game, Hash, InvalidReplay};
use skidline_watch::{BadRecording, Rerun};

use crate::stadium::{plan, seat};

#[test]
fn a_rerun_has_the_racers_state_wherever_it_seeks_and_refuses_changed_files() {
    let plan = plan(3, 10, "");
    let record = Sim::new(&plan).with_replays().finish().record;
    let roster = serde_json::to_vec_pretty(&plan.roster).unwrap();
    let result = record.results[seat(0)].clone().unwrap().into_bytes();
    let replay = record.replays.as_ref().unwrap()[seat(1)].clone();
    let open = |files: &[&[u8]]| Rerun::open(files, Skidline::from_rules);
    let settled = |wanted: Frame| {
        record.traces[seat(2)].iter().find_map(|line| match line.entry {
            Entry::Settle { frame, hash, .. } if frame == wanted => Some(hash),
            _ => None,
        })
    };

    open(&[&replay, &result, &roster]).unwrap();
    let mut rerun = open(&[&[&roster[..], &result, &replay].concat()]).unwrap();
    let last = rerun.race.last;
    for frame in [400, 1, 2, 399, 9, 10, 11, 9999, 300, 500, 20].map(Frame) {
        rerun.seek(frame);
        let hashes = rerun.states().each_ref().map(|state| {
            let mut saved = Vec::new();
            rerun.race.game.save(state, &mut saved);
            Some(Hash::of(&saved))
        });
        assert_eq!(rerun.frame(), frame.min(last));
        assert_eq!(hashes, [rerun.frame() - 1, rerun.frame()].map(settled));
    }

    assert!(matches!(open(&[&roster, &replay]), Err(BadRecording::NoResult)));
    assert!(matches!(open(&[&result, &replay]), Err(BadRecording::NoRoster)));
    let changed = String::from_utf8(replay).unwrap().replacen("\"value\":1,", "\"value\":0,", 1);
    let refusal = open(&[&roster, &result, changed.as_bytes()]);
    assert!(matches!(refusal, Err(BadRecording::Invalid(InvalidReplay::Forged { .. }))));
}
