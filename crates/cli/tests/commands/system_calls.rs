//! What the program asks of the system, and what it does about odd answers. `shim.c` stands in between.

use std::process::Command;

use nix::libc::{ENETRESET, ENOBUFS};

use crate::by_hand::{announce, enrol, enter, host, peer};
use crate::{Bench, Running, wait_until};

const SEAT_0: &str = "peer --roster roster.json --key 0.key --data data-0 --trace seat-0.jsonl";

fn shimmed(bench: &Bench, arguments: &str) -> Command {
    let shim = bench.path("shim.so");
    if !shim.exists() {
        let mut cc = Command::new("cc");
        cc.args([
            "-shared",
            "-fPIC",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/shim.c"),
            "-o",
        ]);
        assert!(cc.arg(&shim).status().unwrap().success());
    }
    let mut command = bench.command(arguments);
    command.env("LD_PRELOAD", shim);
    command
}

/// Whether a file whose name begins so was synced, and after it `folder`.
fn is_synced(bench: &Bench, file: &str, folder: &str) -> bool {
    let root = bench.0.path().canonicalize().unwrap();
    let (synced, file) = (bench.read("synced"), root.join(file).display().to_string());
    let mut later = synced.lines().skip_while(|it| !it.starts_with(&file));
    later.any(|it| root.join(folder) == std::path::Path::new(it))
}

#[test]
#[ignore = "needs a C compiler"]
fn a_key_is_synced_with_its_name() {
    let bench = Bench::new();
    Running::spawn(&mut shimmed(&bench, "keygen a.key")).ok();
    assert!(is_synced(&bench, "a.key", ""), "{}", bench.read("synced"));
}

#[test]
#[ignore = "needs a C compiler"]
fn so_is_a_result_whose_writer_was_killed_before_it_could() {
    let bench = enrol(&[7900, 7901]);
    let mut first = shimmed(&bench, &format!("{SEAT_0} --seconds 3"));
    let _rival = peer(&bench, 1, "--seconds 3");
    assert!(!enter(&bench, 0, first.env("DIE_BEFORE_SYNC", "1")).finish().status.success());
    bench.write("synced", "");
    let said = Running::spawn(&mut shimmed(&bench, &format!("{SEAT_0} --seconds 3"))).ok();
    assert!(said.starts_with("finished") && is_synced(&bench, "data-0/result.json", "data-0"));
    assert!(is_synced(&bench, "data-0/inputs.replay", "data-0"), "and so is its replay");
}

#[test]
#[ignore = "needs a C compiler"]
fn so_is_a_spectators_result() {
    let bench = enrol(&[7910, 7911]);
    let mut feeder = bench.command(&format!("{SEAT_0} --announce --seconds 8 --feed {}:0", host()));
    let _feeder = Running::spawn(feeder.stdout(std::fs::File::create(bench.path("said")).unwrap()));
    wait_until("it has announced", || bench.read("said").ends_with('\n'));
    announce(&bench, 0, &bench.read("said"));
    let _rival = peer(&bench, 1, "--seconds 8");
    let link =
        || Some(bench.read("said").split_once("skidline watch ")?.1.split_once('\n')?.0.to_owned());
    wait_until("it prints a link", || link().is_some());
    let mut watch =
        shimmed(&bench, &format!("watch --headless {} --result seen.json", link().unwrap()));
    let watch = Running::spawn(&mut watch);
    assert!(watch.ok().contains("Result verified") && is_synced(&bench, "seen.json", ""));
}

/// Windows gives the first after ICMP's "time exceeded", which anyone can send.
#[test]
#[ignore = "needs a C compiler"]
fn one_bad_read_does_not_end_a_race() {
    for (port, error) in [(7920, ENETRESET), (7922, ENOBUFS)] {
        let bench = enrol(&[port, port + 1]);
        let mut first = shimmed(&bench, &format!("{SEAT_0} --seconds 3"));
        let _rival = peer(&bench, 1, "--seconds 3");
        let said = enter(&bench, 0, first.env("BAD_READ", error.to_string())).ok();
        assert!(said.starts_with("finished") && bench.path("refused").exists(), "{said}");
    }
}

/// The session takes any gap in its clock for a pause. Linux's monotonic clock has none after a suspend.
#[test]
#[ignore = "needs a C compiler"]
fn a_peers_clock_counts_the_suspends_that_it_lives_through_and_no_earlier_one() {
    assert!(longest_gap_after("asleep", 7930) >= 65.0);
}

/// In a paused virtual machine the boot clock stands still too, and the date is set afterwards.
#[test]
#[ignore = "needs a C compiler"]
fn a_peers_clock_counts_a_pause_that_only_the_date_shows() {
    assert!(longest_gap_after("paused", 7932) >= 60.0);
}

/// The longest gap in the trace of a racer whose shim finds the file `sign`, in seconds.
fn longest_gap_after(sign: &str, port: u16) -> f64 {
    let bench = enrol(&[port, port + 1]);
    let mut sleeper = shimmed(&bench, &format!("{SEAT_0} --seconds 600"));
    let (sleeper, _rival) = (enter(&bench, 0, &mut sleeper), peer(&bench, 1, "--seconds 600"));
    let times =
        |trace| Vec::from_iter(bench.lines(trace).iter().map(|it| it["t"].as_f64().unwrap() / 1e6));
    wait_until("both race", || {
        ["seat-0.jsonl", "seat-1.jsonl"].iter().all(|it| !bench.events(it, "show").is_empty())
    });
    assert!(
        (times("seat-0.jsonl")[0] - times("seat-1.jsonl")[0]).abs() < 500.0,
        "the traces line up"
    );
    bench.write(sign, "");
    sleeper.signal(nix::sys::signal::Signal::SIGINT);
    sleeper.finish();
    times("seat-0.jsonl").windows(2).map(|it| it[1] - it[0]).fold(0.0, f64::max)
}
