//! The fuzz targets on fixed inputs, and attacks that once worked.

use std::time::Duration;

use arbitrary::Unstructured;
use skidline_fuzz::forger::{Draw, Kind, Liar};
use skidline_fuzz::results::Genuine;
use skidline_fuzz::{Phase, Table, archive, hostile, stranger};
use skidline_sync::wire::{Cell, Insight, MAX_RUN, Mark, Part, Report, Stance, append};
use skidline_sync::{Bytes, Ending, Frame, Seat, Seats};

fn result(table: &mut Table) -> String {
    table.finish();
    table.sessions[0].ending().and_then(Ending::result).unwrap().to_json()
}

#[test]
fn a_stranger_changes_nothing_in_any_phase() {
    for phase in Phase::ALL {
        let mut table = Table::at(phase);
        for step in 0..100 {
            stranger::intrude(&mut table, &Bytes::<32>::of(&[step]).0[..usize::from(step % 32)]);
            table.step();
        }
        assert_eq!(result(&mut table), result(&mut Table::at(phase)));
    }
}

#[test]
fn genuine_results_verify_and_none_with_another_ranking_or_cheater() {
    let genuine = Genuine::race();
    for file in genuine.files() {
        assert!(genuine.judge(file.as_bytes()));
        let forged = file.replace("cheater\\\":2", "cheater\\\":1");
        let forged = forged.replace("[0,1,2,3]", "[1,0,2,3]").replace("\":3", "\":2");
        assert!(!genuine.judge(forged.as_bytes()));
    }
}

#[test]
fn a_forged_race_of_version_3_reaches_its_roll_and_breaks_nothing() {
    assert_eq!(archive::play(&[]), Ok(Frame(400)));
    let (mut noise, mut bytes) = (blake3::Hasher::new().finalize_xof(), [0; 1400]);
    let ends = (0..100).filter_map(|_| {
        noise.fill(&mut bytes);
        archive::play(&bytes).ok()
    });
    assert!(ends.filter(|last| last.0 > 0).count() >= 10);
}

#[test]
fn a_seat_that_does_nothing_hostile_leaves_a_result_in_every_phase() {
    (0..Phase::ALL.len()).for_each(|phase| hostile::play(&[phase as u8]));
}

#[test]
fn a_cheater_cannot_stop_one_peer_with_a_proof_too_long_to_pass_on() {
    let mut table = Table::at(Phase::Racing);
    let mut liar = Liar::new(&table);
    table.dead.insert(liar.seat);
    let last =
        table.sessions[liar.seat.index()].node().insight().streams.held()[liar.seat] + MAX_RUN;
    table.step();
    for value in [u64::MAX, u64::MAX - 1] {
        let claim = Part::Inputs(liar.claim(0, last, &[(value, 1); MAX_RUN as usize], 0));
        match value {
            u64::MAX => liar.tell_everyone(&mut table, &claim),
            _ => liar.send(&mut table, Seat::new(2).unwrap(), &claim.packed()),
        }
    }
    table.finish();
    hostile::judge(&table, Phase::Racing);
}

#[test]
fn a_seat_whose_marks_stand_for_another_state_is_removed_by_the_third_checkpoint() {
    let mut table = Table::new("divergent", 4, Frame(400));
    table.run_to(Frame(50));
    let mut liar = Liar::new(&table);
    liar.take_over(&mut table);
    let cell = Cell { value: 0, mark: Mark { state: Bytes([9; _]), ..Mark::default() } };
    // It stays heard, or it would be timed out first.
    for nth in 1..=8 {
        table.run_to(Frame(50 * nth - 10));
        let sequel = Part::Inputs(liar.continuation(&table, cell, 50));
        liar.tell_everyone(&mut table, &sequel);
    }
    table.finish();
    hostile::judge(&table, Phase::Racing);
    assert_eq!(
        table.sessions[0].node().insight().log.lineup().removals(),
        [(Frame(360), liar.seat)]
    );
}

#[test]
fn scripts_of_noise_leave_a_result_in_every_phase() {
    for seed in 0..120u8 {
        let mut script = [0; 1500];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut script);
        script[0] = seed;
        hostile::play(&script);
    }
}

#[test]
fn a_seat_that_signs_any_marks_in_good_time_costs_no_honest_seat_an_input() {
    for seed in 0..24u8 {
        let mut noise = blake3::Hasher::new().update(&[seed]).finalize_xof();
        let mut table = Table::at(Phase::Racing);
        let mut liar = Liar::new(&table);
        liar.take_over(&mut table);
        while table.sessions[0].ending().is_none() {
            let Insight { streams, due, history, .. } = table.sessions[0].node().insight();
            let (held, roll) = (streams.held(), history.roll());
            assert_eq!(roll.dropped().without(liar.seat), Seats::NONE);
            assert_eq!(roll.active().with(liar.seat), table.roster.seats());
            if held[liar.seat] <= due {
                let mut bytes = [0; 64];
                noise.fill(&mut bytes);
                let part =
                    Draw { bytes: &mut Unstructured::new(&bytes), table: &table, liar: &liar }
                        .part(Kind::Continuation);
                Seats::first(3).iter().for_each(|to| liar.send(&mut table, to, &part));
            }
            table.step();
        }
        table.finish();
        hostile::judge(&table, Phase::Racing);
    }
}

#[test]
fn a_new_life_in_every_datagram_does_not_fill_the_uplink() {
    let mut table = Table::at(Phase::Racing);
    table.run_to(Frame(130));
    let (mut liar, mut bytes) = (Liar::new(&table), 0);
    // A stalled peer is woken by each datagram. These take 200 ms.
    for life in 0..1000u32 {
        table.now += Duration::from_micros(200);
        liar.life = Bytes(life.to_le_bytes());
        liar.send(&mut table, Seat::new(0).unwrap(), &[]);
        _ = table.sessions[0].tick(table.now, 0, |_, datagram| bytes += datagram.len() + 28);
    }
    assert!(bytes * 8 * 5 < 950_000, "{bytes} bytes");
}

#[test]
fn a_report_of_the_highest_height_does_not_panic_a_rejoining_peer() {
    let mut table = Table::at(Phase::Rejoining);
    let mut liar = Liar::new(&table);
    let report = liar.overheard(&table).into_iter().find_map(|part| match part {
        Part::Report(report) => Some(Report { height: u32::MAX, ..report }),
        _ => None,
    });
    // Later than its own session's reports, so that this is the one that counts.
    liar.stamp_shift = 5000;
    liar.tell_everyone(&mut table, &Part::Report(report.unwrap()));
    table.finish();
    hostile::judge(&table, Phase::Rejoining);
}

#[test]
fn a_seat_that_leaves_in_the_countdown_does_not_deadlock_the_race() {
    for steps in 0..40 {
        let mut table = Table::at(Phase::Countdown);
        (0..steps).for_each(|_| table.step());
        let mut liar = Liar::new(&table);
        liar.take_over(&mut table);
        let cell = Cell { value: 0, mark: Mark { stance: Stance::Leaving, ..Mark::default() } };
        let farewell = Part::Inputs(liar.continuation(&table, cell, 16));
        // The others hear of it only by relay.
        liar.send(&mut table, Seat::new(0).unwrap(), &farewell.packed());
        table.finish();
        hostile::judge(&table, Phase::Countdown);
    }
}

/// Three of eight lie, and then fall silent. Two send one frame's inputs late, and sit on the verdicts that would decide it.
/// The third completes the drop of one of those for the seats that are `shown` so, and tells the rest that it had it.
fn after_a_verdict_on_an_undecided_frame(shown: Seats) -> Table {
    // Past the first seconds, in which each stream has a second path.
    let mut table = Table::new("undecided", 8, Frame(1400));
    table.run_to(Frame(1000));
    let gang = [5, 6, 7].map(|it| Seat::new(it).unwrap());
    let ([forker, open, late], honest) = (gang, Seats::first(5));
    let mut liars = gang.map(|it| Liar::in_seat(&table, it));
    table.dead = Seats::from_iter(gang);
    table.step();
    let signed = liars.each_ref().map(|it| it.newest(&table));
    let stuck = signed[0].1 + 10;
    for ahead in -9..=24 {
        for (liar, (term, held, older)) in liars.iter_mut().zip(&signed) {
            let is_late = liar.seat != forker && (0..16).contains(&ahead);
            let (last, frames) = match () {
                () if is_late => (stuck - 1, 8),
                () => (stuck + ahead, if liar.seat == forker || ahead < 0 { 8 } else { 30 }),
            };
            for to in honest {
                let (mut spans, mut marks) = (Vec::new(), Vec::new());
                for frame in (0..frames).map(|back| last - back) {
                    let Cell { value, mut mark } = older[(*held - frame).max(0) as usize];
                    if frame >= stuck {
                        mark.deadlines.set(open, 30);
                        mark.deadlines.set(late, if liar.seat == forker { 2 } else { 30 });
                    }
                    if liar.seat == forker && frame == stuck + 2 && shown.contains(to) {
                        mark.lacked.insert(late);
                    }
                    append(&mut spans, value);
                    append(&mut marks, mark);
                }
                let claim = Part::Inputs(liar.run(*term, last, spans, marks, 0));
                liar.send(&mut table, to, &claim.packed());
            }
        }
        table.step();
    }
    table.finish();
    table
}

/// No digest covers such a verdict, and it decides whether a strike may keep the frame.
#[test]
fn a_forked_verdict_on_a_frame_that_nobody_can_decide_leaves_a_result() {
    let has_result = |shown| {
        let table = after_a_verdict_on_an_undecided_frame(Seats::first(shown));
        table.honest().all(|it| it.ending().and_then(Ending::result).is_some())
    };
    assert_eq!([0, 5, 2].map(has_result), [true; 3]);
}
