//! Each kind of bad input gets one line that names the problem, and the right exit status.

use std::net::UdpSocket;

use crate::Bench;
use crate::one_start::LIFE;

#[test]
fn bad_scenarios_and_folders() {
    let bench = Bench::new();
    bench.write("typo.toml", "seconds = 5\n[network]\njiter_ms = 3\n");
    bench.write("range.toml", "seconds = 5\n[network]\nloss = 7\n");
    bench.write("blank.toml", "\u{feff}\r\n");
    for command in ["race", "sim"] {
        bench.fails(&format!("{command} blank.toml"), 2, "blank.toml: seconds");
        bench.fails(&format!("{command} typo.toml"), 2, "jiter_ms");
        bench.fails(&format!("{command} range.toml"), 2, "loss");
        bench.fails(&format!("{command} missing.toml"), 2, "missing.toml");
        bench.fails(&format!("{command} --out typo.toml/below"), 2, "typo.toml/below");
    }
    bench.fails("check nowhere", 2, "nowhere");
    bench.fails("check .", 2, "race-0000");
}

#[test]
fn bad_keys_rosters_and_ports() {
    let bench = Bench::new();
    let entry = |name| bench.ok(&format!("keygen {name}.key")).trim().to_owned() + LIFE;
    let [a, b, _] = ["a", "b", "stranger"].map(entry);
    bench.fails("keygen a.key", 2, "a.key");
    bench.fails(&format!("roster {a}"), 2, "2 to 12 keys");
    bench.fails(&format!("roster {a} {a}"), 2, "seat 1");
    bench.fails(&format!("roster {a} beef"), 2, "seat 1");
    bench.fails(&format!("roster {a} {b}@nowhere"), 2, "address");
    bench.ok(&format!("roster {a} {b}"));

    let peer = |key: &str, roster: &str, listen: &str| {
        format!("peer --key {key} --roster {roster} --data data --listen {listen}")
    };
    let secret = &bench.read("a.key")[..62];
    bench.write("cut.key", secret);
    bench.write("bad.json", r#"{"race": "r"}"#);
    let any = "127.0.0.1:0";
    assert!(
        !bench.fails(&peer("cut.key", "roster.json", any), 2, "cut.key").contains(&secret[..8])
    );
    bench.fails(&peer("stranger.key", "roster.json", any), 2, "not in the roster");
    bench.fails(&peer("a.key", "bad.json", any), 2, "keys");
    bench.fails(&(peer("a.key", "roster.json", any) + " --peer 5=127.0.0.1:9"), 2, "seat 5");
    let taken = UdpSocket::bind(any).unwrap();
    bench.fails(
        &peer("a.key", "roster.json", &taken.local_addr().unwrap().to_string()),
        2,
        "in use",
    );
}

#[test]
fn a_malformed_result_is_a_bad_file_and_a_false_one_is_invalid() {
    let bench = Bench::new();
    bench.write("short.toml", "seconds = 3");
    bench.ok("sim short.toml --races 2 --seed 1 --out out");
    let (result, roster) = ("out/race-0000/seat-0.result.json", "out/race-0000/roster.json");
    bench.ok(&format!("verify {result} --roster {roster}"));
    bench.fails(&format!("verify {result} --roster out/race-0001/roster.json"), 1, "invalid");
    bench.fails(&format!("verify {result} --roster {result}"), 2, "roster");
    bench.fails(&format!("verify missing.json --roster {roster}"), 2, "missing.json");
    bench.write("cut.json", &bench.read(result)[..100]);
    bench.fails(&format!("verify cut.json --roster {roster}"), 2, "cut.json");

    let trace = "out/race-0001/seat-2.jsonl";
    bench.write(trace, &bench.read(trace).replacen(r#""rollback":0"#, r#""rollback":3"#, 1));
    assert_eq!(bench.start("check out").finish().status.code(), Some(1));
}
