//! What is in a data folder outlasts other races, other processes and other versions.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;

use crate::by_hand::{enrol, enrol_again, enter, host, peer};
use crate::one_start::assert_no_start;
use crate::orphans::{children, status};
use crate::{Bench, Running, fleet, wait_until};

/// A duel of the same keys, in the same data folders.
fn race_again(bench: &Bench, port: u16) {
    enrol_again(bench, port, "--out next.json");
    let start = |seat| {
        let peer =
            format!("peer --roster next.json --key {seat}.key --data data-{seat} --seconds 3");
        enter(bench, seat, &mut bench.command(&peer))
    };
    for output in [0, 1].map(start).map(Running::finish) {
        assert!(output.stdout.starts_with(b"finished"));
        assert!(!String::from_utf8(output.stderr).unwrap().contains("not saved"));
    }
}

#[test]
fn a_stopped_race_does_not_keep_the_next_from_the_disk_and_both_have_their_files() {
    let bench = enrol(&[7800, 7801]);
    let stopped = [0, 1].map(|seat| peer(&bench, seat, "--seconds 8"));
    wait_until("both have a replay", || {
        (0..2).all(|seat| !bench.read(&format!("data-{seat}/inputs.replay")).is_empty())
    });
    stopped.iter().for_each(|peer| peer.signal(Signal::SIGSTOP));
    race_again(&bench, 7802);
    stopped.iter().for_each(|peer| peer.signal(Signal::SIGCONT));
    let [said, _] = stopped.map(Running::ok);
    bench.ok("replay data-0 --roster next.json");
    bench.ok("replay data-0/earlier-1 --roster roster.json");
    assert_eq!(peer(&bench, 0, "--seconds 8").ok(), said, "the first race is known to be over");
    bench.ok("verify data-0/result.json --roster next.json");
}

#[test]
fn a_folder_of_the_last_release_is_moved_aside() {
    let bench = enrol(&[7810, 7811]);
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures/protocol-3/clean/data");
    let names = ["result.json", "inputs.replay"];
    fs::create_dir(bench.path("data-0")).unwrap();
    for name in names {
        fs::copy(old.join(name), bench.path("data-0").join(name)).unwrap();
    }
    race_again(&bench, 7812);
    for name in names {
        let kept = bench.read(&format!("data-0/earlier-1/{name}"));
        assert_eq!(kept, fs::read_to_string(old.join(name)).unwrap());
    }
}

#[test]
fn a_result_of_a_later_version_is_neither_taken_for_absent_nor_overwritten() {
    let bench = enrol(&[7830, 7831]);
    [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).into_iter().for_each(|it| drop(it.ok()));
    let own = format!(r#"\"protocol\":{}"#, skidline_sync::PROTOCOL_VERSION);
    let later = bench.read("data-0/result.json").replace(&own, r#"\"protocol\":99"#);
    bench.write("data-0/result.json", &later);
    bench.fails("peer --roster roster.json --key 0.key --data data-0", 2, "version 99");
    race_again(&bench, 7832);
    assert_eq!(bench.read("data-0/earlier-1/result.json"), later);
}

#[test]
fn a_race_on_full_disks_is_not_run_again_once_there_is_room() {
    let bench = enrol(&[7840, 7841]);
    // Files can be made, but take no bytes.
    let on_a_full_disk = |seat| {
        let mut shell = Command::new("sh");
        let flags = format!("--roster roster.json --key {seat}.key --data data-{seat} --seconds 3");
        shell.args(["-c", &format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" peer {flags} \"$@\"")]);
        shell.arg(env!("CARGO_BIN_EXE_skidline")).current_dir(&bench.0);
        enter(&bench, seat, shell.stdout(Stdio::piped()).stderr(Stdio::piped()))
    };
    assert!(
        [0, 1].map(on_a_full_disk).map(Running::ok).iter().all(|it| it.starts_with("finished"))
    );
    assert!(!bench.path("data-0/result.json").exists());
    assert_no_start(&bench, ["seat-0.jsonl", "seat-1.jsonl"], |seat| peer(&bench, seat, ""));
}

#[test]
fn a_key_that_a_full_disk_refuses_can_be_made_later() {
    let bench = Bench::new();
    let mut shell = Command::new("sh");
    shell.args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$0\" keygen a.key"]);
    let refused = shell.arg(env!("CARGO_BIN_EXE_skidline")).current_dir(&bench.0).output().unwrap();
    assert!(!refused.status.success() && refused.stdout.is_empty());
    assert_eq!(fs::read_dir(&bench.0).unwrap().count(), 0);
    bench.ok("keygen a.key");
}

#[test]
fn a_fleets_second_plan_keeps_the_firsts_results_and_is_not_credited_with_them() {
    let bench = Bench::new();
    let run = |plan: &str, seat| {
        bench.start(&format!(
            "fleet run {plan}/seat-{seat} --data data-{seat} --out out-{plan}-{seat}"
        ))
    };
    for plan in ["a", "b", "barred"] {
        fleet::plan(&bench, 7850, 2, &format!("--seconds 3 --out {plan}"));
    }
    let begin = |plan: &str| {
        let hosts = [0, 1].map(|seat| run(plan, seat));
        let entry = |seat| bench.path(&format!("out-{plan}-{seat}/race-0000/entry.txt"));
        wait_until("both wait", || (0..2).all(|seat| entry(seat).exists()));
        bench.ok(&format!("fleet roster {plan} out-{plan}-0 out-{plan}-1"));
        hosts
    };
    let [said, _] = begin("a").map(Running::ok);

    let in_the_way = std::net::UdpSocket::bind((host(), 7850)).unwrap();
    let [barred, rival] = begin("barred");
    assert!(!barred.finish().status.success());
    assert!(!bench.path("out-barred-0/race-0000/seat-0.result.json").exists());
    let peers = children(rival.pid());
    drop((in_the_way, rival));
    wait_until("its peer is gone", || peers.iter().all(|&pid| status(pid).is_none()));

    begin("b").into_iter().for_each(|it| drop(it.ok()));
    assert_eq!(Some(run("a", 0).ok().trim_end()), said.lines().last());
    for plan in ["a", "b"] {
        let race = format!("out-{plan}-0/race-0000");
        bench.ok(&format!("verify {race}/seat-0.result.json --roster {race}/roster.json"));
    }
}

#[test]
fn the_others_stay_for_a_seat_that_is_killed_while_it_saves() {
    let bench = enrol(&[7870, 7871, 7872]);
    fs::create_dir(bench.path("data-0")).unwrap();
    // Opening a pipe waits for a reader, and none comes.
    mkfifo(&bench.path("data-0/result.json.partial"), Mode::S_IRWXU).unwrap();
    let [doomed, others @ ..] =
        [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 3 --lobby-seconds 25"));
    wait_until("the others have it", || {
        (1..3).all(|it| bench.path(&format!("data-{it}/result.json")).exists())
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(doomed);
    fs::remove_file(bench.path("data-0/result.json.partial")).unwrap();
    let said = peer(&bench, 0, "--seconds 3").ok();
    assert_eq!(others.map(Running::ok), [said.clone(), said]);
    bench.ok("verify data-0/result.json --roster roster.json");
}

#[test]
fn a_restarted_peer_passes_on_the_result_that_it_saved() {
    let bench = enrol(&[7880, 7881]);
    let [said, _] = [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::ok);
    fs::remove_dir_all(bench.path("data-1")).unwrap();
    let straggler = peer(&bench, 1, "--seconds 3");
    wait_until("it runs", || bench.events("seat-1.jsonl", "start").len() == 2);
    // Only a fresh result is passed on, and this machine may be slow.
    let saved = fs::File::options().append(true).open(bench.path("data-0/result.json")).unwrap();
    saved.set_modified(std::time::SystemTime::now()).unwrap();
    let holder = peer(&bench, 0, "--seconds 3");
    assert_eq!([straggler.ok(), holder.ok()], [said.clone(), said]);
}
