use skidline_sync::Seat;

use super::*;
use crate::scenario::Scenario;
use crate::seed::Seed;

/// Five seats, each 40 ms from any other, and so 20 from a server.
fn study(faults: &str) -> Study {
    let text = format!(
        "seconds = 6\nplayers = 5\ngame.display_hz = 60\nnetwork.delay_ms = [[40]]\nfault = [{faults}]"
    );
    Study::of(0, &Plan::new(Scenario::parse(&text).unwrap(), Seed(1))).unwrap()
}

fn felt(study: &Study, model: Model, seat: usize) -> Felt {
    study.felt(model)[Seat::new(seat).unwrap()].unwrap()
}

#[test]
fn on_a_calm_network_a_model_lags_by_its_ways_and_hardly_stalls() {
    let study = study("");
    for seat in 0..5 {
        let [server, quick, _, oracle, least] = Model::ALL.map(|it| felt(&study, it, seat));
        let ours = study.report.figures.felt[Seat::new(seat).unwrap()].unwrap().lag_frames;
        assert!([server, oracle].iter().all(|it| (it.lag_frames - ours).abs() < 0.1), "{server:?}");
        // There and back, with the margins, is 3.5 frames. One way from a peer is 2.9. Rollback hides two.
        assert!((1.9..3.1).contains(&quick.lag_frames), "{quick:?}");
        assert!((0.9..2.1).contains(&least.lag_frames), "{least:?}");
        for it in Model::ALL.map(|it| felt(&study, it, seat)) {
            assert!(it.freeze_ms < 35.0 && it.stall_percent < 0.3 && it.lost_inputs == 0, "{it:?}");
        }
    }
}

#[test]
fn a_cut_freezes_its_owner_in_every_model_but_the_deep_one_and_only_with_us_anyone_else() {
    let study = study("{ kind = 'cut', seats = [2], at_s = 3, for_s = 0.8 }");
    let [server, _, deep, oracle, _] = Model::ALL.map(|it| felt(&study, it, 2));
    assert!([server, oracle].iter().all(|it| (600.0..850.0).contains(&it.freeze_ms)), "{server:?}");
    assert!(deep.freeze_ms < 35.0, "{deep:?}");
    assert!((40..=50).contains(&server.lost_inputs) && oracle.lost_inputs == 0, "{server:?}");
    assert!(Model::ALL.iter().all(|&it| felt(&study, it, 0).freeze_ms < 35.0));

    for (seat, cause) in [(2, Cause::Own(Trouble::Cut)), (0, Cause::Anothers(Trouble::Cut))] {
        let stalls = &study.stalls[Seat::new(seat).unwrap()];
        let longest = stalls.iter().max_by(|a, b| a.freeze.total_cmp(&b.freeze)).unwrap();
        let ours = study.report.figures.felt[Seat::new(seat).unwrap()].unwrap();
        assert_eq!((longest.cause, longest.freeze / 1e3), (cause, ours.freeze_ms));
        assert_eq!(longest.unavoidable > longest.missed() / 2.0, seat == 2, "{longest:?}");
        assert!(longest.waits[Wait::Screen as usize] < longest.missed() / 2.0, "{longest:?}");
    }
}

#[test]
fn a_race_of_twelve_has_a_report_and_no_models() {
    let scenario = Scenario::parse("seconds = 1\nplayers = 12\ngame.display_hz = 60").unwrap();
    let study = Study::of(0, &Plan::new(scenario, Seed(1))).unwrap();
    assert!(study.report.statement.is_some() && study.felt(Model::Server).present().is_empty());
}
