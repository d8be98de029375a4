//! C programs, built against the header and each library, as real processes on loopback.
//!
//! They need a C compiler, so `.ci/run` runs them with `--ignored`.

#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use skidline_net::{DataFolder, Peer, RosterFile, create_key};
use skidline_sync::{Config, Frame, Game, Outcome, Roster, Seat, Seats, SecretKey, Statement};

/// The game of `examples/race.c`, written again in Rust.
struct Rowing;

impl Game for Rowing {
    type State = [u32; 4];
    type Input = u64;

    fn start(&mut self) -> [u32; 4] {
        [0; 4]
    }

    fn step(&mut self, river: &mut [u32; 4], _: Frame, pulls: &[Option<u64>]) {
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

    fn ranking(&self, river: &[u32; 4]) -> Option<Vec<Seat>> {
        let mut seats = Vec::from_iter(Seats::first(4));
        seats.sort_by_key(|seat| !river[seat.index()]);
        (river[seats[0].index()] >= 400_000).then_some(seats)
    }
}

/// Compiles `source` against `library`, into `folder`.
fn compile(source: &str, library: &str, folder: &Path) -> PathBuf {
    // Cargo builds only Rust libraries for a test.
    let built = Command::new(env!("CARGO")).args(["build", "--quiet", "-p", "skidline-c"]).status();
    assert!(built.unwrap().success());
    let libraries = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("debug");
    let program = folder.join(format!("{library}.out"));
    let mut cc = Command::new("cc");
    cc.args(["-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-Iinclude", source]);
    cc.arg(libraries.join(library)).args(["-lpthread", "-ldl", "-lm", "-o"]).arg(&program);
    assert!(cc.status().unwrap().success());
    program
}

fn socket() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

fn row_in_rust(key: SecretKey, roster: &RosterFile, socket: UdpSocket, data: &Path) -> Statement {
    let config = Config { lobby_wait: Duration::from_secs(20), ..Config::default() };
    let data = DataFolder::open(data).unwrap();
    let mut peer = Peer::join(Rowing, config, key, roster, socket, data.clone()).unwrap();
    while let Some(wake) = peer.tick(400).unwrap().wake {
        peer.wait(wake).unwrap();
    }
    data.saved_result(&roster.roster).unwrap()
}

fn row_in_c(program: &Path, seat: usize) -> Child {
    let mut command = Command::new(program);
    command.args([format!("{seat}.key"), "roster.json".into(), seat.to_string()]);
    command.current_dir(program.parent().unwrap()).stdout(Stdio::piped()).spawn().unwrap()
}

fn said(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs a C compiler"]
fn c_peers_race_against_rust_peers_and_one_is_killed_and_rejoins() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let [linked, shared] =
        ["libskidline_c.a", "libskidline_c.so"].map(|it| compile("examples/race.c", it, folder));
    let keys = [0, 1, 2, 3].map(|seat| create_key(&folder.join(format!("{seat}.key"))).unwrap());
    let mut sockets = Vec::from([(); 4].map(|()| socket()));
    let roster = &RosterFile {
        roster: Roster::new("regatta", &keys.each_ref().map(SecretKey::public)).unwrap(),
        addresses: sockets.iter().map(|socket| socket.local_addr().ok()).collect(),
    };
    roster.write(&folder.join("roster.json")).unwrap();
    sockets.truncate(2);

    let (proved, printed) = std::thread::scope(|scope| {
        let in_rust = keys.into_iter().zip(sockets).enumerate().map(|(seat, (key, socket))| {
            scope.spawn(move || row_in_rust(key, roster, socket, &folder.join(seat.to_string())))
        });
        let in_rust = Vec::from_iter(in_rust);
        let (mut doomed, steady) = (row_in_c(&linked, 2), row_in_c(&shared, 3));
        let mut lines = BufReader::new(doomed.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap() == "frame 180 is final"));
        doomed.kill().and_then(|()| doomed.wait()).unwrap();
        let printed = [said(row_in_c(&linked, 2)), said(steady)];
        (Vec::from_iter(in_rust.into_iter().map(|peer| peer.join().unwrap())), printed)
    });

    assert_eq!(proved[0], proved[1]);
    assert_eq!(proved[0].removed, []);
    let Outcome::Finished { frame, hash, ranking } = &proved[0].outcome else { panic!() };
    assert_eq!(ranking[0].index(), 3, "the strongest rower is in C");
    let ranking = String::from_iter(ranking.iter().map(|seat| format!(" {seat}")));
    let verified = format!("verified: frame {frame}, hash {hash}, ranking{ranking}\n");
    for printed in &printed {
        println!("{printed}");
        assert!(printed.ends_with(&verified) && printed.contains("seat 0 is here"));
        assert!(!printed.contains("diverged"));
    }
    assert!(printed[0].contains("rejoined from frame"));
    assert_eq!(said(row_in_c(&shared, 3)), verified, "a finished race is not run again");
}

#[test]
#[ignore = "needs a C compiler"]
fn misuse_and_panics_come_back_as_errors() {
    let folder = tempfile::tempdir().unwrap();
    let mut misuse = Command::new(compile("tests/misuse.c", "libskidline_c.a", folder.path()));
    let address = socket().local_addr().unwrap();
    let output = misuse.arg(address.to_string()).current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
