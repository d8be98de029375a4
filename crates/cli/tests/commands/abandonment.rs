//! Half of the seats pull the plug, and the rest are left with a record.

use nix::sys::signal::Signal;

use crate::by_hand::{enrol, peer};
use crate::{Bench, Running, wait_until};

/// Two peers of four that have been told of the others' crash, after a checkpoint.
fn deserted(ports: [u16; 4]) -> (Bench, [Running; 2]) {
    let bench = enrol(&ports);
    let [first, second, quitters @ ..] =
        [0, 1, 2, 3].map(|seat| peer(&bench, seat, "--seconds 600"));
    let last = |seat, ev| bench.events(&format!("seat-{seat}.jsonl"), ev).pop();
    wait_until("there are standings", || (0..4).all(|seat| last(seat, "checkpoint").is_some()));
    drop(quitters);
    let is_told =
        |seat| last(seat, "blocked").is_some_and(|it| it["why"] == "no quorum without seats 2, 3");
    wait_until("both are told", || (0..2).all(is_told));
    (bench, [first, second])
}

fn verified(bench: &Bench, seat: usize) -> String {
    let said = bench
        .ok(&format!("verify data-{seat}/abandonment.json --roster roster.json --abandonment"));
    assert!(said.contains("begun by 0 1 2 3") && said.contains("as certified at frame"), "{said}");
    assert!(said.contains("it last heard seat 3"), "{said}");
    said
}

#[test]
fn a_player_who_is_told_leaves_with_a_record_at_once_which_is_never_taken_for_a_result() {
    let (bench, [leaver, _waiter]) = deserted([7201, 7202, 7203, 7204]);
    leaver.signal(Signal::SIGINT);
    wait_until("there is a record", || bench.path("data-0/abandonment.json").exists());
    drop(leaver);
    assert!(verified(&bench, 0).contains("it left at frame"));
    assert!(!bench.path("data-0/result.json").exists());

    let verify = "verify data-0/abandonment.json --roster roster.json";
    bench.fails(verify, 1, "is a record of abandonment, not a result");
    let record = bench.read("data-0/abandonment.json");
    bench.write("data-0/abandonment.json", &record.replace(r#"\"seat\":0"#, r#"\"seat\":2"#));
    bench.fails(&format!("{verify} --abandonment"), 1, "the signature of seat 2 is not good");
    bench.write("result.json", r#"{"statement": "", "signatures": {}}"#);
    bench.fails(
        "verify result.json --roster roster.json --abandonment",
        2,
        "not a record of abandonment",
    );
}

#[test]
#[ignore = "waits out the 30 s without a quorum"]
fn one_who_waits_gets_it_in_the_end_and_a_restart_that_knows_less_does_not_replace_it() {
    let (bench, [leaver, waiter]) = deserted([7211, 7212, 7213, 7214]);
    leaver.signal(Signal::SIGINT);
    wait_until("there is a record", || bench.path("data-0/abandonment.json").exists());
    drop(leaver);
    let (saved, restarted) = (verified(&bench, 0), peer(&bench, 0, "--seconds 600"));
    assert!([waiter, restarted].map(Running::ok).iter().all(|said| said.starts_with("no_quorum")));
    assert_eq!(bench.events("seat-1.jsonl", "end")[0]["outcome"], "no_quorum");
    assert!(verified(&bench, 1).contains("it gave up waiting at frame"));
    assert_eq!(verified(&bench, 0).lines().nth(1), saved.lines().nth(1));
}
