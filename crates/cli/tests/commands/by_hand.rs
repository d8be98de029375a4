//! `peer`, started as an outside program would start it.

use std::cell::RefCell;
use std::io::Read;
use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;

use nix::sys::signal::Signal;

use crate::{Bench, Running, wait_until};

/// A loopback address that no other run of these tests has, so that fixed ports are safe.
pub fn host() -> Ipv4Addr {
    Ipv4Addr::from(127 << 24 | 1 << 23 | std::process::id())
}

/// The roster that is being made: the flags for that, and each seat.
#[derive(Default)]
pub struct Lobby(RefCell<(String, Vec<Entrant>)>);

struct Entrant {
    key: String,
    port: u16,
    life: Option<String>,
}

/// Keys for seats that listen on `ports`. Their roster is made when the last of them [enters](enter).
pub fn enrol(ports: &[u16]) -> Bench {
    enrol_with(ports, "")
}

pub fn enrol_with(ports: &[u16], flags: &str) -> Bench {
    let bench = Bench::new();
    let entrant = |(seat, &port)| Entrant {
        key: bench.ok(&format!("keygen {seat}.key")).trim().into(),
        port,
        life: None,
    };
    bench.1.0.replace((flags.into(), ports.iter().enumerate().map(entrant).collect()));
    bench
}

/// The same keys are to race again, from this port on.
pub fn enrol_again(bench: &Bench, first_port: u16, flags: &str) {
    let (its_flags, entrants) = &mut *bench.1.0.borrow_mut();
    *its_flags = flags.into();
    entrants.iter_mut().zip(first_port..).for_each(|(it, port)| (it.port, it.life) = (port, None));
}

/// Launches a `peer` with --announce. If it is its seat's first, its entry is taken from its output.
pub fn enter(bench: &Bench, seat: usize, peer: &mut Command) -> Running {
    let mut running = Running::spawn(peer.arg("--announce"));
    if bench.1.0.borrow().1[seat].life.is_none() {
        let said = running.0.as_mut().unwrap().stdout.as_mut().unwrap();
        #[expect(clippy::unbuffered_bytes, reason = "the rest is for the test to read")]
        let line = said.bytes().map(|it| char::from(it.unwrap())).take_while(|&it| it != '\n');
        announce(bench, seat, &String::from_iter(line));
    }
    running
}

/// Takes the line that a seat has printed, and makes the roster if it was the last.
pub fn announce(bench: &Bench, seat: usize, line: &str) {
    let (flags, entrants) = &mut *bench.1.0.borrow_mut();
    entrants[seat].life = Some(line.trim().split(['+', '@']).nth(1).expect("an entry").into());
    let entry =
        |it: &Entrant| Some(format!("{}+{}@{}:{} ", it.key, it.life.as_ref()?, host(), it.port));
    if let Some(entries) = entrants.iter().map(entry).collect::<Option<String>>() {
        bench.ok(&format!("roster {flags} {entries}"));
    }
}

/// Makes the roster with lives that no process has, for a race that is not to start.
pub fn make_up_roster(bench: &Bench) {
    let seats = bench.1.0.borrow().1.len();
    (0..seats).for_each(|seat| announce(bench, seat, "+0011223344556677"));
}

pub fn peer(bench: &Bench, seat: usize, more: &str) -> Running {
    let files = format!("--key {seat}.key --data data-{seat} --trace seat-{seat}.jsonl");
    enter(bench, seat, &mut bench.command(&format!("peer --roster roster.json {files} {more}")))
}

#[test]
fn peers_race_to_one_result_which_a_later_process_reports() {
    let bench = enrol(&[7001, 7002, 7003]);
    let said = [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::ok);
    assert!(said[0].contains("finished") && said.iter().all(|text| *text == said[0]), "{said:?}");
    bench.ok("verify data-1/result.json --roster roster.json");
    let id = |seat| {
        let said = bench.ok(&format!("verify data-{seat}/result.json --roster roster.json"));
        assert!(said.contains("\npayload: "), "{said}");
        said.lines().find_map(|line| Some(line.strip_prefix("id: ")?.to_owned())).unwrap()
    };
    assert!(id(0) == id(1) && id(1) == id(2));
    assert!(!bench.path("data-0/abandonment.json").exists());
    assert!(bench.ok("replay data-1 --roster roster.json").contains(said[0].trim()));
    assert!(!bench.read("seat-0.jsonl").contains(bench.read("0.key").trim()));

    assert_eq!(peer(&bench, 0, "--seconds 3").ok(), said[0]);
    assert_eq!(bench.events("seat-0.jsonl", "start").len(), 2);
    assert_eq!(bench.events("seat-0.jsonl", "end")[1]["outcome"], "finished");
}

#[test]
#[ignore = "waits out the 30 s without a quorum"]
fn a_race_that_has_begun_is_not_run_again_from_the_same_disks() {
    let bench = enrol(&[7031, 7032]);
    let peers = [0, 1].map(|seat| peer(&bench, seat, "--seconds 60"));
    let checkpoints = |seat| bench.events(&format!("seat-{seat}.jsonl"), "checkpoint").len();
    wait_until("both race", || (0..2).all(|seat| checkpoints(seat) > 0));
    drop(peers);
    let said = [0, 1].map(|seat| peer(&bench, seat, "--seconds 60")).map(Running::ok);
    assert!(said.iter().all(|text| text.starts_with("no_quorum; no result")), "{said:?}");
}

#[test]
fn a_peer_of_a_race_of_nine_traces_every_seats_input() {
    let bench = enrol(&Vec::from_iter(7621..7630));
    let peers = Vec::from_iter((0..9).map(|seat| peer(&bench, seat, "--seconds 2")));
    peers.into_iter().for_each(|it| drop(it.ok()));
    let settled = bench.events("seat-8.jsonl", "settle");
    assert_eq!(settled[0]["inputs"].as_array().unwrap().len(), 9);
}

#[test]
fn peers_that_are_set_up_differently_say_how_and_who() {
    let bench = enrol(&[7051, 7052]);
    let said = [0, 1].map(|seat| peer(&bench, seat, &format!("--seconds {}", 3 + seat)));
    let why = "no_quorum; no result: the text of the game's rules differs from that of seat";
    assert_eq!(said.map(Running::ok), [1, 0].map(|other| format!("{why} {other}\n")));
    assert_eq!(bench.events("seat-0.jsonl", "end")[0]["outcome"], "no_quorum");
}

#[test]
fn a_peer_of_another_build_or_protocol_is_told_so_before_the_start() {
    let bench = enrol_with(&[7061, 7062], "--build next-week");
    make_up_roster(&bench);
    let command = "peer --roster roster.json --key 0.key --data data";
    let own = skidline_kart::BUILD;
    bench.fails(
        command,
        2,
        &format!(r#"for build "next-week" of the game, and this is build "{own}""#),
    );
    let mut roster: serde_json::Value = serde_json::from_str(&bench.read("roster.json")).unwrap();
    roster["protocol"] = 99.into();
    bench.write("roster.json", &roster.to_string());
    bench.fails(command, 2, "this race is for version 99 of the protocol, and this program speaks");
}

#[test]
fn a_race_starts_before_its_deadline_and_not_after() {
    let late = enrol_with(&[7041, 7042], "--start-by 1000");
    let timely = enrol_with(&[7043, 7044], "--start-within 600");
    let waiting = [0, 1].map(|seat| peer(&late, seat, "--seconds 3"));
    wait_until("both run", || {
        (0..2).all(|seat| !late.events(&format!("seat-{seat}.jsonl"), "start").is_empty())
    });
    let said = [0, 1].map(|seat| peer(&timely, seat, "--seconds 3")).map(Running::ok);
    assert!(said.iter().all(|text| text.contains("finished")), "{said:?}");
    waiting.iter().for_each(|peer| peer.signal(Signal::SIGINT));
    assert!(waiting.map(Running::ok).iter().all(|text| text.contains("no result")));
    assert!(late.events("seat-0.jsonl", "input").is_empty());
}

#[test]
fn ctrl_c_leaves_politely_and_the_rest_finish() {
    let bench = enrol(&[7011, 7012, 7013, 7014, 7015]);
    let peers = [0, 1, 2, 3, 4].map(|seat| peer(&bench, seat, "--seconds 8"));
    wait_until("seat 4 races", || !bench.events("seat-4.jsonl", "show").is_empty());
    peers[4].signal(Signal::SIGINT);
    let said = peers.map(Running::ok);
    assert!(said[0].contains("removed 4"), "{said:?}");
    assert_eq!(bench.events("seat-4.jsonl", "end")[0]["outcome"], "left");
}

#[test]
fn a_players_folder_is_replayed_by_itself_and_so_is_a_removed_ones() {
    let bench = enrol(&[7091, 7092, 7093]);
    let [stayer, _rival, away] = [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 25"));
    wait_until("seat 2 races", || bench.events("seat-2.jsonl", "checkpoint").len() > 1);
    away.signal(Signal::SIGSTOP);
    let is_removed =
        || bench.events("seat-0.jsonl", "ruling").iter().any(|it| it["kind"] == "remove");
    wait_until("it is removed", is_removed);
    away.signal(Signal::SIGCONT);
    assert!(away.ok().starts_with("removed; no result"));
    let result = stayer.ok();
    assert!(bench.ok("replay data-0").contains(result.trim()));
    bench.ok("verify data-0/result.json --roster data-0/race.json");

    let said = bench.ok("replay data-2");
    assert!(
        said.contains("\nseat 2 is removed from frame") && said.ends_with("timed_out\n"),
        "{said}"
    );
    let tells_of = |settled: &serde_json::Value| {
        said.contains(&format!(
            "frame {}, and lead to state {}",
            settled["frame"],
            settled["hash"].as_str().unwrap()
        ))
    };
    assert!(bench.events("seat-0.jsonl", "settle")[200..].iter().any(tells_of), "{said}");
    bench.write(
        "data-2/rulings.json",
        &bench.read("data-2/rulings.json").replace("timed_out", "left"),
    );
    bench.fails("replay data-2", 1, "rejected");
}

#[test]
fn a_leaver_stays_for_a_crashed_seats_window_unless_it_is_interrupted_again() {
    let stay = |ports: &[u16], interrupts_again: bool| {
        let bench = enrol(ports);
        let [stayer, leaver, crasher] = [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 14"));
        wait_until("seat 2 races", || !bench.events("seat-2.jsonl", "show").is_empty());
        crasher.signal(Signal::SIGKILL);
        leaver.signal(Signal::SIGINT);
        wait_until("seat 1 has voted on a checkpoint", || {
            !bench.events("seat-0.jsonl", "checkpoint").is_empty()
        });
        if interrupts_again {
            leaver.signal(Signal::SIGINT);
            assert_eq!(leaver.finish().status.code(), Some(130));
            assert!(bench.events("seat-1.jsonl", "end").is_empty());
        } else {
            assert!(leaver.ok().contains("left") && stayer.ok().contains("removed 2 1"));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| stay(&[7081, 7082, 7083], false));
        stay(&[7084, 7085, 7086], true);
    });
}

#[test]
fn a_proxy_stays_on_the_link_though_it_sends_from_another_port() {
    let bench = enrol(&[7021, 7022]);
    let peers = [0, 1].map(|seat| {
        let [front, back] = [(); 2].map(|()| UdpSocket::bind((host(), 0)).unwrap());
        let pin = format!("--seconds 3 --peer {}={}", 1 - seat, front.local_addr().unwrap());
        std::thread::spawn(move || {
            let mut buffer = [0; 2000];
            while let Ok(len) = front.recv(&mut buffer) {
                back.send_to(&buffer[..len], (host(), 7024 - seat as u16)).unwrap();
            }
        });
        // The roster's addresses lead nowhere, and nothing reads what is sent to `back`.
        peer(&bench, seat, &format!("{pin} --listen {}:{}", host(), 7023 + seat))
    });
    assert!(peers.map(Running::ok).iter().all(|said| said.contains("finished")));
}
