//! C and C# programs, built against each library, as real processes on loopback.
//!
//! They need a C compiler and Mono, so `.ci/run` runs them with `--ignored`.

#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines};
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use skidline_net::{DataFolder, Player, RosterFile, Threads, Udp, create_key, fresh_life};
use skidline_protocol::fixture;
use skidline_sync::{
    Config, Details, Frame, Game, Life, Outcome, Roster, Seat, Seats, SecretKey, Setup, Statement,
};

/// How hard a rower in Rust pulls.
const PULL: u32 = 400;
/// A thread that is held up for no longer makes no input late.
const INPUT_DELAY: Duration = Duration::from_millis(100);
/// A seat that is less late in all is not suspended: that takes 30 late inputs, or a silence of 375 ms.
const CALM: Duration = Duration::from_millis(250);

/// The game of `examples/race.c`, written again in Rust.
struct Rowing;

thread_local! {
    /// A frame in which this thread's game goes wrong.
    static WRONG_AT: std::cell::Cell<Option<Frame>> = const { std::cell::Cell::new(None) };
}

impl Game for Rowing {
    type State = [u32; 4];
    type Input = u64;

    fn build(&self) -> String {
        "rowing 1".into()
    }

    fn start(&mut self) -> [u32; 4] {
        [0; 4]
    }

    fn step(&mut self, river: &mut [u32; 4], frame: Frame, pulls: &[Option<u64>]) {
        river[2] += u32::from(WRONG_AT.get() == Some(frame));
        for (distance, pull) in river.iter_mut().zip(pulls) {
            *distance += pull.unwrap_or(0).min(2000) as u32;
        }
    }

    fn save(&self, river: &[u32; 4], out: &mut Vec<u8>) {
        out.extend(river.iter().flat_map(|distance| distance.to_ne_bytes()));
    }

    fn load(&self, bytes: &[u8]) -> Option<[u32; 4]> {
        Some(<[_; 4]>::try_from(bytes.as_chunks().0).ok()?.map(u32::from_ne_bytes))
    }

    fn standings(&self, river: &[u32; 4]) -> Vec<Seat> {
        let mut seats = Vec::from_iter(Seats::first(4));
        seats.sort_by_key(|seat| !river[seat.index()]);
        seats
    }

    fn details(&self, river: &[u32; 4]) -> Details {
        let (seats, mut payload) = (self.standings(river), Vec::new());
        let draws =
            seats.windows(2).filter(|it| river[it[0].index()] - river[it[1].index()] < 10_000);
        self.save(river, &mut payload);
        Details { tied: draws.map(|it| it[1]).collect(), teams: vec![0, 1, 0, 1], payload }
    }

    fn ranking(&self, river: &[u32; 4]) -> Option<Vec<Seat>> {
        river.iter().any(|&distance| distance >= 400_000).then(|| self.standings(river))
    }
}

fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Builds the libraries, and gives their folder. Cargo builds only Rust libraries for a test.
fn libraries() -> PathBuf {
    let mut cargo = Command::new(env!("CARGO"));
    // Ring's build script watches what cargo tells a test of its package, so all above it would be compiled again, beside the races.
    let is_told =
        |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for name in std::env::vars_os().filter_map(|it| it.0.into_string().ok()).filter(is_told) {
        cargo.env_remove(name);
    }
    run(cargo.args(["build", "--quiet", "-p", "skidline-c"]));
    Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("debug")
}

/// Compiles `source` against `library`, into `folder`.
fn compile(source: &str, library: &str, folder: &Path) -> PathBuf {
    let program = folder.join(format!("{library}.out"));
    let mut cc = Command::new("cc");
    cc.args(["-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-Iinclude", source]);
    run(cc.arg(libraries().join(library)).args(["-lpthread", "-ldl", "-lm", "-o"]).arg(&program));
    program
}

/// Compiles the binding, and then `source` without leave to be unsafe. Gives what runs it.
fn compile_sharp(source: &str, folder: &Path) -> impl Fn() -> Command {
    let (binding, program) = (folder.join("Skidline.dll"), folder.join("program.exe"));
    let mcs = |out: &Path, args: &[&str]| {
        run(Command::new("mcs")
            .arg("-warnaserror")
            .arg(format!("-out:{}", out.display()))
            .args(args));
    };
    mcs(&binding, &["-unsafe", "-target:library", "csharp/Skidline/*.cs"]);
    mcs(&program, &[&format!("-r:{}", binding.display()), source]);
    let libraries = libraries();
    move || {
        let mut mono = Command::new("mono");
        mono.arg(&program).env("LD_LIBRARY_PATH", &libraries);
        mono
    }
}

/// At an address of these tests' own, nobody can take the port of a process that is down.
fn address(port: u16) -> SocketAddr {
    let [_, a, b, c] = std::process::id().to_be_bytes();
    ([127, a + 1, b, c], port).into()
}

/// Sends for how long its thread has waited for a core since the last call. To block or to spin adds nothing to that.
fn starvation(holds: Sender<Duration>) -> impl FnMut() {
    let mut last = 0;
    move || {
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let waited = counts.split(' ').nth(1).map_or(last, |it| it.parse().unwrap());
        holds.send(Duration::from_nanos(waited - std::mem::replace(&mut last, waited))).unwrap();
    }
}

/// For how long the host of a virtual machine has kept each core from it.
fn stolen() -> Vec<Duration> {
    let counts = std::fs::read_to_string("/proc/stat").unwrap();
    let cores = counts.lines().skip(1).take_while(|it| it.starts_with("cpu"));
    let ticks = cores.map(|it| it.split(' ').nth(8).unwrap().parse::<u64>().unwrap());
    ticks.map(|it| Duration::from_millis(10 * it)).collect()
}

/// Also gives for how long in all the machine held it up beyond the input delay. No time in the library counts as that.
fn row_in_rust(
    key: SecretKey,
    life: Life,
    roster: &RosterFile,
    data: &Path,
) -> (Statement, Duration) {
    let address = roster.address(roster.roster.seat_of(&key.public()).unwrap()).unwrap();
    let udp = Udp::new(UdpSocket::bind(address).unwrap(), roster.routes(&BTreeMap::new())).unwrap();
    let config = Config { lobby_wait: Duration::from_secs(20), ..Config::default() };
    let setup = Setup { config, ..Setup::new(roster.roster.clone(), key, life) };
    let data = DataFolder::open(data).unwrap();
    let ((hold, holds), stolen_before) = (channel(), stolen());
    let (mut refreshed, mut ticked) = (starvation(hold.clone()), starvation(hold.clone()));
    let mut player = Player::start(Rowing, setup, udp, data.clone(), Threads::Two).unwrap();
    player.observe(move |_| ticked());
    while !player.is_done() {
        player.refresh(PULL.into()).unwrap();
        refreshed();
        let asleep = Instant::now();
        std::thread::sleep(Duration::from_secs(1) / 60);
        hold.send(asleep.elapsed()).unwrap();
    }
    let stolen = stolen().into_iter().zip(stolen_before).map(|(now, before)| now - before).max();
    let held_up = holds.try_iter().chain(stolen).map(|it| it.saturating_sub(INPUT_DELAY)).sum();
    (data.saved_result(&roster.roster).unwrap(), held_up)
}

/// A process that has announced its life.
struct Rower {
    child: Child,
    life: Life,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Rower {
    fn start(command: &mut Command) -> Rower {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let life = lines.next().unwrap().unwrap().strip_prefix("life ").unwrap().parse().unwrap();
        Rower { child, life, lines }
    }

    fn said(mut self) -> String {
        let said = String::from_iter(self.lines.map(|line| line.unwrap() + "\n"));
        println!("{said}");
        assert!(self.child.wait().unwrap().success());
        said
    }
}

/// Seats 0 and 1 are in Rust, and 2 and 3 are `program`, given its files. Seat 2 is killed.
///
/// The roster names first lives, so the two in Rust can't start unless the program uses its own.
fn regatta(
    folder: &Path,
    addresses: [SocketAddr; 4],
    program: impl Fn(usize, [String; 3]) -> Command,
) {
    let row = |seat: usize| {
        let files = [format!("{seat}.key"), "roster.json".into(), seat.to_string()];
        Rower::start(program(seat, files).current_dir(folder))
    };
    let keys = [0, 1, 2, 3].map(|seat| create_key(&folder.join(format!("{seat}.key"))).unwrap());
    let (mut doomed, steady) = (row(2), row(3));
    let lives = [fresh_life(), fresh_life(), doomed.life, steady.life];
    let roster = Roster::new("regatta", &keys.each_ref().map(SecretKey::public), &lives);
    let roster = roster.unwrap().with_build("rowing 1");
    let roster = &RosterFile { roster, addresses: addresses.map(Some).into() };
    roster.write(&folder.join("draft")).unwrap();
    std::fs::rename(folder.join("draft"), folder.join("roster.json")).unwrap();

    let (in_rust, printed) = std::thread::scope(|scope| {
        let in_rust = [0, 1].map(|seat| {
            let (key, data) = (keys[seat].clone(), folder.join(seat.to_string()));
            scope.spawn(move || row_in_rust(key, lives[seat], roster, &data))
        });
        assert!(doomed.lines.any(|line| line.unwrap() == "frame 180 is final"));
        doomed.child.kill().and_then(|()| doomed.child.wait()).unwrap();
        let printed = [row(2).said(), steady.said()];
        (in_rust.map(|peer| peer.join().unwrap()), printed)
    });

    let proved = in_rust.each_ref().map(|it| &it.0);
    assert_eq!(proved[0], proved[1]);
    assert_eq!(proved[0].removed, []);
    let Outcome::Finished { frame, hash, ranking } = &proved[0].outcome else { panic!() };
    assert_eq!(ranking[0].index(), 3, "the strongest rower is not in Rust");
    let ranking = String::from_iter(ranking.iter().map(|seat| format!(" {seat}")));
    let Statement { places, teams, payload, .. } = proved[0];
    let rowed = Rowing.load(payload).unwrap();
    for (rowed, (_, held_up)) in rowed.into_iter().zip(&in_rust) {
        println!("a seat in Rust rowed {rowed}, and was held up for {held_up:?}");
        assert!(rowed == PULL * (frame.0 as u32 + 1) || *held_up > CALM, "a calm seat lost frames");
    }
    let drew = rowed[0].abs_diff(rowed[1]) < 10_000;
    assert_eq!((places[0] == places[1], &teams[..]), (drew, &[0, 1, 0, 1][..]));
    let details =
        |at: usize| format!("; place {} team {} rowed {}", places[at], teams[at], rowed[at]);
    let details = String::from_iter((0..4).map(details));
    let id = DataFolder::new(folder.join("0")).read_result().unwrap().id();
    let verified =
        format!("verified: frame {frame}, hash {hash}, ranking{ranking}{details}; id {id}\n");
    for printed in &printed {
        assert!(printed.ends_with(&verified) && printed.contains("seat 0 is here"));
        assert!(!printed.contains("diverged"));
    }
    assert!(printed[0].contains("rejoined from frame"));
    let drawn = printed[1].split_once("rowed ").and_then(|(_, rest)| rest.split(',').next());
    assert!(drawn.unwrap().parse::<u32>().unwrap().abs_diff(400_000) <= 2000, "it drew the finish");
    assert_eq!(row(3).said(), verified, "a finished race is not run again");
    std::fs::create_dir(folder.join("3/earlier-1")).unwrap();
    std::fs::rename(folder.join("3/result.json"), folder.join("3/earlier-1/result.json")).unwrap();
    assert_eq!(row(3).said(), verified, "nor once a later race has moved its result aside");
}

#[test]
#[ignore = "needs a C compiler"]
fn c_peers_race_against_rust_peers_and_one_is_killed_and_rejoins() {
    let folder = tempfile::tempdir().unwrap();
    let programs = ["libskidline_c.a", "libskidline_c.so"];
    let programs = programs.map(|it| compile("examples/race.c", it, folder.path()));
    regatta(folder.path(), [7000, 7001, 7002, 7003].map(address), |seat, files| {
        let mut command = Command::new(&programs[seat - 2]);
        command.args(files);
        command
    });
}

#[test]
#[ignore = "needs Mono"]
fn so_do_c_sharp_peers_over_their_own_transport_on_two_threads_or_one() {
    let folder = tempfile::tempdir().unwrap();
    let mono = compile_sharp("csharp/Rowing.cs", folder.path());
    let addresses = [7010, 7011, 7012, 7013].map(address);
    regatta(folder.path(), addresses, |seat, files| {
        let mut command = mono();
        command.args(files).arg(addresses[seat].to_string());
        command
            .args(addresses.map(|it| it.to_string()))
            .args((seat == 3).then_some("--one-thread"));
        command
    });
}

/// All four seats are `program`, and the last has a data folder that can't be made.
fn row_without_a_disk(
    folder: &Path,
    addresses: [SocketAddr; 4],
    program: impl Fn(usize, [String; 3]) -> Command,
) {
    let keys = [0, 1, 2, 3].map(|seat| create_key(&folder.join(format!("{seat}.key"))).unwrap());
    let rowers = [0, 1, 2, 3].map(|seat| {
        let data = if seat == 3 { "3.key/data".into() } else { seat.to_string() };
        let files = [format!("{seat}.key"), "roster.json".into(), data];
        Rower::start(program(seat, files).current_dir(folder))
    });
    let lives = rowers.each_ref().map(|it| it.life);
    let roster = Roster::new("regatta", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
    let roster = RosterFile { roster, addresses: addresses.map(Some).into() };
    roster.write(&folder.join("draft")).unwrap();
    std::fs::rename(folder.join("draft"), folder.join("roster.json")).unwrap();

    let [first, .., last] = rowers.map(Rower::said);
    assert_eq!(first.lines().last(), last.lines().last());
    assert!(last.contains("verified: ") && last.contains("the result is not saved: 3.key/data"));
    assert_eq!(last.matches("is not saved").count(), 2);
}

#[test]
#[ignore = "needs a C compiler"]
fn a_c_peer_with_no_disk_is_warned_and_has_the_result() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("examples/race.c", "libskidline_c.a", folder.path());
    row_without_a_disk(folder.path(), [7100, 7101, 7102, 7103].map(address), |_, files| {
        let mut command = Command::new(&program);
        command.args(files);
        command
    });
}

#[test]
#[ignore = "needs Mono"]
fn so_is_a_c_sharp_peer() {
    let folder = tempfile::tempdir().unwrap();
    let mono = compile_sharp("csharp/Rowing.cs", folder.path());
    let addresses = [7110, 7111, 7112, 7113].map(address);
    row_without_a_disk(folder.path(), addresses, |seat, files| {
        let mut command = mono();
        command.args(files).arg(addresses[seat].to_string());
        command.args(addresses.map(|it| it.to_string()));
        command
    });
}

/// All four seats are `program`. One is first given a roster for another build, and two pull the plug.
fn desert(
    folder: &Path,
    addresses: [SocketAddr; 4],
    program: impl Fn(usize, [String; 3]) -> Command,
) {
    let keys = [0, 1, 2, 3].map(|seat| create_key(&folder.join(format!("{seat}.key"))).unwrap());
    let files =
        |seat: usize, roster: &str| [format!("{seat}.key"), roster.into(), seat.to_string()];
    let roster = |lives: [Life; 4]| {
        Roster::new("regatta", &keys.each_ref().map(SecretKey::public), &lives).unwrap()
    };
    let newer = roster(Default::default()).with_build("rowing 2");
    let mut file = RosterFile { roster: newer, addresses: addresses.map(Some).into() };
    file.write(&folder.join("newer.json")).unwrap();
    let refused = program(0, files(0, "newer.json")).current_dir(folder).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(
        said.contains(r#"for build "rowing 2" of the game, and this is build "rowing 1""#),
        "{said}"
    );

    let mut rowers = [0, 1, 2, 3]
        .map(|seat| Rower::start(program(seat, files(seat, "roster.json")).current_dir(folder)));
    file.roster = roster(rowers.each_ref().map(|it| it.life)).with_build("rowing 1");
    file.write(&folder.join("draft")).unwrap();
    std::fs::rename(folder.join("draft"), folder.join("roster.json")).unwrap();
    assert!(rowers[0].lines.any(|line| line.unwrap() == "frame 240 is final"));
    let [mut first, mut second, stayers @ ..] = rowers;
    for quitter in [&mut first.child, &mut second.child] {
        quitter.kill().and_then(|()| quitter.wait()).unwrap();
    }
    for (said, data) in stayers.map(Rower::said).iter().zip(["2", "3"]) {
        let record = DataFolder::new(folder.join(data)).read_abandonment().unwrap();
        let stood = record.verify(&file.roster).unwrap().standings.unwrap();
        let (leader, frame) = (stood.ranking[0], stood.frame);
        assert!(
            said.ends_with(&format!(
                "abandoned: seat {leader} led at frame {frame}, and lost 0 1\n"
            ))
        );
    }
}

#[test]
#[ignore = "needs a C compiler"]
fn c_peers_are_refused_by_build_and_get_a_record_of_abandonment() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("examples/race.c", "libskidline_c.a", folder.path());
    desert(folder.path(), [7200, 7201, 7202, 7203].map(address), |_, files| {
        let mut command = Command::new(&program);
        command.args(files);
        command
    });
}

#[test]
#[ignore = "needs Mono"]
fn so_are_and_so_do_c_sharp_peers() {
    let folder = tempfile::tempdir().unwrap();
    let mono = compile_sharp("csharp/Rowing.cs", folder.path());
    let addresses = [7210, 7211, 7212, 7213].map(address);
    desert(folder.path(), addresses, |seat, files| {
        let mut command = mono();
        command.args(files).arg(addresses[seat].to_string());
        command.args(addresses.map(|it| it.to_string()));
        command
    });
}

#[test]
#[ignore = "needs a C compiler"]
fn misuse_and_panics_come_back_as_errors() {
    let folder = tempfile::tempdir().unwrap();
    let mut misuse = Command::new(compile("tests/misuse.c", "libskidline_c.a", folder.path()));
    run(misuse.arg(address(7020).to_string()).current_dir(&folder));
}

#[test]
#[ignore = "needs a C compiler"]
fn a_program_of_an_earlier_release_gets_an_error_and_keeps_its_memory() {
    let folder = tempfile::tempdir().unwrap();
    for source in ["tests/outdated.c", "tests/v2/program.c"] {
        let mut program = Command::new(compile(source, "libskidline_c.so", folder.path()));
        let race = "../../fixtures/saved-by-96d1da74/clean";
        run(program.args(["data/result.json", "roster.json"]).current_dir(race));
    }
}

#[test]
#[ignore = "needs a C compiler"]
fn a_transport_can_not_free_its_peer_and_impossible_details_are_broken() {
    let folder = tempfile::tempdir().unwrap();
    let mut program = Command::new(compile("tests/callbacks.c", "libskidline_c.a", folder.path()));
    run(program.args([7030, 7031].map(|port| address(port).to_string())).current_dir(&folder));
}

#[test]
#[ignore = "needs Mono"]
fn no_exception_crosses_the_library_and_no_callback_needs_code_made_at_run_time() {
    let folder = tempfile::tempdir().unwrap();
    let mut misuse = compile_sharp("tests/Misuse.cs", folder.path())();
    let field = fixture::Field::after(&[]);
    let proof = skidline_sync::LateProof::new(&field.log, vec![field.equivocation(2)]);
    std::fs::write(folder.path().join("proof.json"), proof.to_json()).unwrap();
    let roster = RosterFile { roster: fixture::roster("field"), addresses: Vec::new() };
    roster.write(&folder.path().join("field.json")).unwrap();
    // Like IL2CPP, Mono's full AOT refuses a callback that is not static and marked.
    std::fs::copy("/usr/lib/mono/4.5/mscorlib.dll", folder.path().join("mscorlib.dll")).unwrap();
    for assembly in ["mscorlib.dll", "Skidline.dll", "program.exe"] {
        let mut mono = Command::new("mono");
        run(mono
            .args(["--aot=full", assembly])
            .env("MONO_PATH", folder.path())
            .current_dir(&folder));
    }
    misuse.env("MONO_ENV_OPTIONS", "--full-aot").env("MONO_PATH", folder.path());
    run(misuse.current_dir(&folder));
}

#[test]
#[ignore = "needs a C compiler and Mono"]
fn ten_c_peers_and_two_in_c_sharp_come_to_one_result() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, addresses) = (folder.path(), Vec::from_iter((7120..7132).map(address)));
    let program = compile("tests/twelve.c", "libskidline_c.a", folder);
    let mono = compile_sharp("csharp/Rowing.cs", folder);
    let key = |seat| create_key(&folder.join(format!("{seat}.key"))).unwrap().public();
    let keys = Vec::from_iter((0..12).map(key));
    let rowers = Vec::from_iter((0..12).map(|seat| {
        let mut command = if seat < 10 { Command::new(&program) } else { mono() };
        command.args([format!("{seat}.key"), "roster.json".into(), seat.to_string()]);
        if seat >= 10 {
            command.args([addresses[seat]].iter().chain(&addresses).map(|it| it.to_string()));
        }
        Rower::start(command.current_dir(folder))
    }));
    let roster = Roster::new("armada", &keys, &Vec::from_iter(rowers.iter().map(|it| it.life)));
    let file = RosterFile {
        roster: roster.unwrap(),
        addresses: addresses.into_iter().map(Some).collect(),
    };
    file.write(&folder.join("draft")).unwrap();
    std::fs::rename(folder.join("draft"), folder.join("roster.json")).unwrap();

    let said = Vec::from_iter(rowers.into_iter().map(Rower::said));
    let verified = said[0].lines().last().unwrap();
    assert!(verified.starts_with("verified: ") && verified.matches("; place ").count() == 12);
    assert!(said.iter().all(|it| it.lines().last() == Some(verified)));
}

#[test]
#[ignore = "needs a C compiler"]
fn a_second_launch_is_told_of_the_first_and_not_of_its_port() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, addresses) = (folder.path(), [7440, 7441, 7442, 7443].map(address));
    let program = compile("examples/race.c", "libskidline_c.a", folder);
    let keys =
        [0, 1, 2, 3].map(|it| create_key(&folder.join(format!("{it}.key"))).unwrap().public());
    let lives = [(); 4].map(|()| fresh_life());
    let roster = Roster::new("twice", &keys, &lives).unwrap().with_build("rowing 1");
    let mut lock = skidline_net::SeatLock::take(&roster, Seat::new(0).unwrap(), lives[0]).unwrap();
    let _port = UdpSocket::bind(addresses[0]).unwrap();
    RosterFile { roster, addresses: addresses.map(Some).into() }
        .write(&folder.join("roster.json"))
        .unwrap();
    let mut launch = Command::new(program);
    launch.args(["0.key", "roster.json", "data"]).current_dir(folder);
    let mut second = launch.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    while second.try_wait().unwrap().is_none() {
        lock.beat();
        std::thread::sleep(Duration::from_millis(10));
    }
    let said = String::from_utf8(second.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("is racing in this seat"), "{said}");

    // The first is frozen from here on.
    let rival = UdpSocket::bind(addresses[1]).unwrap();
    rival.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut third = launch.spawn().unwrap();
    let greeting = std::iter::repeat_with(|| rival.recv(&mut [0; 2048]).map_err(|it| it.kind()))
        .find(|it| *it != Err(std::io::ErrorKind::Interrupted))
        .unwrap();
    third.kill().unwrap();
    let said = third.wait_with_output().unwrap().stderr;
    assert!(greeting.is_ok(), "{}", String::from_utf8_lossy(&said));
}

#[test]
#[ignore = "needs a C compiler"]
fn so_is_a_second_launch_in_a_party_and_a_frozen_one_gives_way() {
    let folder = tempfile::tempdir().unwrap();
    let mut program = Command::new(compile("tests/launches.c", "libskidline_c.a", folder.path()));
    run(program.arg(address(7450).to_string()).current_dir(&folder));
}

#[test]
#[ignore = "needs a C compiler and Mono"]
fn c_and_c_sharp_name_the_frame_and_the_field_of_a_desync() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, lives) = (folder.path(), [(); 4].map(|()| fresh_life()));
    let keys = [(); 4].map(|()| skidline_net::fresh_key());
    let roster = &RosterFile {
        roster: Roster::new("leak", &keys.each_ref().map(SecretKey::public), &lives).unwrap(),
        addresses: (7300..7304).map(|port| Some(address(port))).collect(),
    };
    std::thread::scope(|scope| {
        for (seat, key) in keys.into_iter().enumerate() {
            scope.spawn(move || {
                WRONG_AT.set((seat == 1).then_some(Frame(200)));
                row_in_rust(key, lives[seat], roster, &folder.join(seat.to_string()))
            });
        }
    });
    let mut c = Command::new(compile("examples/race.c", "libskidline_c.a", folder));
    let mut sharp = compile_sharp("csharp/Rowing.cs", folder)();
    for command in [c.arg("--desync"), sharp.args(["--desync", "4"])] {
        let said = command.args(["0", "1"]).current_dir(folder).output().unwrap();
        let found = "1: first differs from this machine in frame 200\n  distance[2] is ";
        assert!(String::from_utf8_lossy(&said.stdout).contains(found), "{said:?}");
    }
}

/// The first of the `programs` hosts. Says how many corrections each has smoothed.
fn cup(folder: &Path, name: &str, programs: &mut [Command]) -> Vec<u32> {
    let (players, mut invitation) = (programs.len(), None);
    let members = Vec::from_iter(programs.iter_mut().enumerate().map(|(at, program)| {
        program.args([format!("{name}-{at}"), players.to_string()]).args(&invitation);
        let mut child = program.current_dir(folder).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        invitation.get_or_insert_with(|| lines.next().unwrap().unwrap());
        Rower { child, life: Life::default(), lines }
    }));
    let said = Vec::from_iter(members.into_iter().map(Rower::said));
    let agreed = |said: &str| {
        let lines =
            said.lines().filter(|it| it.contains(" on the Thames") || it.starts_with("cup: "));
        Vec::from_iter(lines.map(String::from))
    };
    assert_eq!(agreed(&said[0]).len(), 4 + players);
    let with_guests = |said: &str| {
        let lines =
            said.lines().filter(|it| it.starts_with("order: ") || it.starts_with("table: "));
        Vec::from_iter(lines.map(String::from))
    };
    let (all, count) = (2 * players + 1, |text| said[0].matches(text).count());
    assert_eq!(
        (count("table: "), count("table: the guest of "), count("table: the bot")),
        (all, players, 1)
    );
    assert_eq!((count(". 100"), count(". 20"), count(&format!(" {all}. "))), (4, 4, 4));
    Vec::from_iter(said.iter().map(|its| {
        assert_eq!(agreed(its), agreed(&said[0]));
        assert_eq!(with_guests(its), with_guests(&said[0]));
        assert_eq!(its.matches("says good luck").count(), 4 * (players - 1));
        let counts = its.lines().last().unwrap().split(' ').filter_map(|it| it.parse().ok());
        let [predicted, confirmed, cancelled, corrections] = Vec::<u32>::from_iter(counts)[..]
        else {
            panic!()
        };
        assert!(confirmed > 0 && predicted == confirmed + cancelled && !its.contains("cheated"));
        corrections
    }))
}

#[test]
#[ignore = "needs a C compiler and Mono"]
fn c_and_c_sharp_race_a_cup_together_and_alone() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let program = compile("examples/cup.c", "libskidline_c.a", folder);
    let (c, sharp) = (|| Command::new(&program), compile_sharp("csharp/Cup.cs", folder));
    let corrections = cup(folder, "crew", &mut [c(), sharp(), c(), sharp()]);
    assert!(corrections.iter().sum::<u32>() > 0);
    cup(folder, "alone", &mut [sharp()]);
}

#[test]
#[ignore = "needs a C compiler and Mono"]
fn in_c_and_c_sharp_only_the_paced_check_finds_what_an_engine_puts_off() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("examples/snakes.c", "libskidline_c.a", folder.path());
    let (c, sharp) = (|| Command::new(&program), compile_sharp("csharp/Snakes.cs", folder.path()));
    for (mut sound, mut lagging) in [(c(), c()), (sharp(), sharp())] {
        run(sound.arg("check"));
        let output = lagging.args(["check", "lag"]).current_dir(&folder).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), "it passes in one call\n");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("frame 30 differs after a frame of the engine's own"), "{said}");
    }
}

#[test]
#[ignore = "needs a C compiler and Mono"]
fn each_watches_the_others_state_grow_over_udp_and_through_an_introducer() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("examples/snakes.c", "libskidline_c.a", folder.path());
    let (c, sharp) = (|| Command::new(&program), compile_sharp("csharp/Snakes.cs", folder.path()));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let introducer = ("INTRODUCER", format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(|| skidline_webrtc::Introducer::default().serve(listener));
    let start = |command: &mut Command| {
        let mut child = command.current_dir(&folder).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Rower { child, life: Life::default(), lines }
    };
    let pairs = [(c(), sharp()), (sharp(), c()), (c(), sharp()), (sharp(), c())];
    let pairs = pairs.into_iter().enumerate().map(|(at, (mut racer, mut spectator))| {
        racer.args(["race", &at.to_string()]).envs((at >= 2).then(|| introducer.clone()));
        let mut racer = start(&mut racer);
        let link = racer.lines.next().unwrap().unwrap();
        assert_eq!(link.contains("room="), at >= 2, "{link}");
        [racer, start(spectator.args(["watch", &link]))]
    });
    for pair in Vec::from_iter(pairs) {
        let [raced, watched] = pair.map(Rower::said);
        assert!(raced.starts_with("verified: ") && raced.ends_with(", 240 joints\n"), "{raced}");
        assert_eq!(watched, raced);
    }
}

#[test]
#[ignore = "needs a C compiler"]
fn the_misuse_of_a_check_a_feed_or_a_spectator_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let mut program = Command::new(compile("tests/watching.c", "libskidline_c.a", folder.path()));
    run(program.current_dir(&folder));
}

#[test]
#[ignore = "needs a C compiler"]
fn one_who_hid_from_its_rivals_gets_no_feed_though_it_rejoins_without_that_option() {
    let folder = tempfile::tempdir().unwrap();
    let program = compile("tests/hiding.c", "libskidline_c.a", folder.path());
    // Nobody races, so the relay need not be there.
    let relay = format!("--relay=home=turn:{}", address(7460));
    let flags = ["league", "--seats=2", "--seconds=600", "--relay-secret=any", &relay];
    let mut settings = <skidline_league::Settings as clap::Parser>::parse_from(flags);
    (settings.data, settings.database) = (folder.path().join("league"), None);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let league = runtime.block_on(skidline_league::League::open(settings)).unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(league.serve(listener));

    let within = |it: PathBuf| it.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    for (option, verb) in [(Some("hide"), " joins "), (None, " rejoins ")] {
        let players = [("Ann", option), ("Bob", None)].map(|(name, option)| {
            let mut command = Command::new(&program);
            command.args([name, &url]).args(option).current_dir(&folder);
            (name, command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
        });
        let feeds = players.map(|(name, mut child)| {
            let lines = BufReader::new(child.stdout.take().unwrap()).lines();
            let said = Vec::from_iter(lines.take(3).map(Result::unwrap));
            assert!(said[0].contains(verb), "{said:?}");
            // A slow disk is not waited for.
            let races = || within(folder.path().join(name)).flat_map(within);
            while !races().any(|it| it.join("call.json").exists()) {
                std::thread::sleep(Duration::from_millis(10));
            }
            child.kill().and_then(|()| child.wait()).unwrap();
            said[2].clone()
        });
        assert_eq!(feeds, ["feed: this peer hides its address", "feed: open"], "{verb}");
    }
}
