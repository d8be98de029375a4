//! Output that nobody reads, as after `| head`, costs nothing: no panic, no file and no result.

use std::fs::File;
use std::io::{self, BufRead, BufReader, PipeWriter};

use crate::fleet::{make_rosters, plan};
use crate::{Bench, Running};

fn closed_pipe() -> PipeWriter {
    io::pipe().unwrap().1
}

fn unread(bench: &Bench, arguments: &str) -> Running {
    Running::spawn(bench.command(arguments).stdout(closed_pipe()))
}

#[track_caller]
fn ends_quietly(command: Running, status: i32) {
    let output = command.finish();
    assert_eq!(String::from_utf8(output.stderr).unwrap(), "");
    assert_eq!(output.status.code(), Some(status));
}

#[test]
fn commands_end_quietly_with_their_files_and_their_own_status() {
    let bench = Bench::new();
    bench.write("short.toml", "seconds = 3");
    for arguments in [
        "sim short.toml --out out",
        "check out",
        "report out",
        "replay out",
        "verify out/race-0000/seat-0.result.json --roster out/race-0000/roster.json",
        "search --races 1",
        "keygen a.key",
        "--help",
    ] {
        ends_quietly(unread(&bench, arguments), 0);
    }
    assert!(bench.path("out/summary.json").exists());

    let trace = "out/race-0000/seat-2.jsonl";
    bench.write(trace, &bench.read(trace).replacen(r#""rollback":0"#, r#""rollback":3"#, 1));
    ends_quietly(unread(&bench, "check out"), 1);
}

#[test]
fn a_race_outlives_the_reader_of_its_progress() {
    let bench = Bench::new();
    bench.write("short.toml", "seconds = 3");
    let mut race = bench.command("race short.toml --out out");
    Running::spawn(race.stdout(closed_pipe()).stderr(closed_pipe())).ok();
    bench.ok("verify out/race-0000/seat-0.result.json --roster out/race-0000/roster.json");
}

#[test]
fn peers_keep_their_results() {
    let bench = Bench::new();
    let settings = "--seconds 3 --lobby-seconds 25";
    plan(&bench, 7300, 2, &format!("{settings} --out plan"));
    let roster = "--roster plan/seat-1/race-0000/roster.json";
    let host = unread(&bench, "fleet run plan/seat-0 --data data-0 --out host-0");
    // Its reader goes once it has the entry.
    let (said, pipe) = io::pipe().unwrap();
    let peer = format!("peer --announce --key plan/seat-1/key {roster} --data data-1 {settings}");
    let peer = Running::spawn(bench.command(&peer).stdout(pipe));
    let entry = BufReader::new(said).lines().next().unwrap().unwrap();
    std::fs::create_dir_all(bench.path("host-1/race-0000")).unwrap();
    bench.write("host-1/race-0000/entry.txt", &entry);
    make_rosters(&bench, 2, 1);
    [host, peer].into_iter().for_each(|it| ends_quietly(it, 0));
    bench.ok(&format!("verify host-0/race-0000/seat-0.result.json {roster}"));
    bench.ok(&format!("verify data-1/result.json {roster}"));
    assert!(bench.path("host-0/race-0000/seat-0.replay").exists());
}

#[test]
fn output_lost_to_a_full_disk_is_an_error() {
    let bench = Bench::new();
    let full = File::options().write(true).open("/dev/full").unwrap();
    let output = Running::spawn(bench.command("keygen a.key").stdout(full)).finish();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8(output.stderr).unwrap().starts_with("skidline: standard output"));
}
