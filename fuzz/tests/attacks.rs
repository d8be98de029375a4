//! The fuzz targets on fixed inputs, and attacks that once worked.

use std::time::Duration;

use skidline_fuzz::forger::{Liar, gossip};
use skidline_fuzz::results::Genuine;
use skidline_fuzz::{Phase, Table, hostile, stranger};
use skidline_sync::wire::{
    CheckpointVote, Farewell, MAX_RUN, Message, Part, Report, Snapshot, encode,
};
use skidline_sync::{Bytes, Ending, Frame, Seat};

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
        let forged = file.replace("[0,1,2,3]", "[1,0,2,3]").replace("\":3", "\":2");
        assert!(!genuine.judge(forged.as_bytes()));
    }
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
    let last = table.sessions[liar.seat.index()].insight().held[liar.seat] + MAX_RUN;
    table.step();
    for value in [u64::MAX, u64::MAX - 1] {
        let claim = Part::Inputs(liar.claim(0, last, &[(value, 1); MAX_RUN as usize], 0));
        match value {
            u64::MAX => liar.tell_everyone(&mut table, &claim),
            _ => liar.send(&mut table, Seat::new(2).unwrap(), &encode(&claim)),
        }
    }
    table.finish();
    hostile::judge(&table, Phase::Racing);
}

#[test]
fn a_distant_farewell_does_not_shield_a_divergent_seat() {
    let mut table = Table::at(Phase::Racing);
    let mut liar = Liar::new(&table);
    let farewell = liar.sign(Farewell { frame: Frame(1_000_000) });
    liar.tell_everyone(&mut table, &gossip(Message::Farewell(farewell)));
    for frame in [Frame(60), Frame(120)] {
        // A vote is not taken in before its frame has been signed.
        while table.sessions[0].insight().held[liar.seat] < frame + 3 {
            table.step();
        }
        let checkpoint = Snapshot::new(frame, Bytes::default(), Vec::new()).checkpoint;
        let vote = liar.sign(CheckpointVote { checkpoint, height: 1 });
        liar.tell_everyone(&mut table, &gossip(Message::Checkpoint(vote)));
    }
    table.finish();
    hostile::judge(&table, Phase::Racing);
    assert!(!table.sessions[0].insight().log.lineup().members().contains(liar.seat));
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
fn a_distant_farewell_in_its_own_name_does_not_keep_a_session_signing() {
    let mut table = Table::at(Phase::Racing);
    let mut liar = Liar::new(&table);
    let farewell = liar.sign(Farewell { frame: Frame(100_000) });
    // Coming from another life, it is passed on to the seat's own session.
    liar.life = Bytes([9; _]);
    liar.tell_everyone(&mut table, &gossip(Message::Farewell(farewell)));
    table.run_to(Frame(100));
    let signed = table.sessions[liar.seat.index()].insight().held[liar.seat];
    assert!((Frame(200)..Frame(2000)).contains(&signed), "it signed up to {signed}");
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
fn a_farewell_in_the_countdown_does_not_deadlock_the_race() {
    for steps in 0..40 {
        let mut table = Table::at(Phase::Countdown);
        (0..steps).for_each(|_| table.step());
        let mut liar = Liar::new(&table);
        let farewell = gossip(Message::Farewell(liar.sign(Farewell { frame: Frame(-90) })));
        // The others hear of it later, and so name another frame.
        liar.send(&mut table, Seat::new(0).unwrap(), &encode(&farewell));
        table.finish();
        hostile::judge(&table, Phase::Countdown);
    }
}
