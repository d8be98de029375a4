//! Four processes race on real sockets, and one is killed and comes back with an empty disk.

// With a window the program would wait for a player. Only Linux has a whole range of loopback addresses.
#![cfg(all(not(feature = "window"), target_os = "linux"))]

use std::io::{BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use skidline_net::{DataFolder, RosterFile, create_key};
use skidline_sync::{Outcome, Roster};

fn play(folder: &Path, seat: usize, data: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_snowballs"));
    command.args([&format!("{seat}.key"), "roster.json", data]);
    command.current_dir(folder).stdout(Stdio::piped()).spawn().unwrap()
}

fn said(mut child: Child) -> String {
    let mut said = String::new();
    child.stdout.take().unwrap().read_to_string(&mut said).unwrap();
    println!("{said}");
    assert!(child.wait().unwrap().success());
    said
}

#[test]
fn a_player_who_is_killed_rejoins_and_all_verify_one_result() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let keys =
        [0, 1, 2, 3].map(|it| create_key(&folder.join(format!("{it}.key"))).unwrap().public());
    // At an address of this test's own, nobody can take the port of a process that is down.
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let addresses = (7000..7004).map(|port| Some(SocketAddr::from(([127, a + 1, b, c], port))));
    let mut players = [0, 1, 2, 3].map(|it| play(folder, it, &it.to_string()));
    let lives = players.each_mut().map(|player| {
        let line = BufReader::new(player.stdout.as_mut().unwrap()).lines().next();
        line.unwrap().unwrap().strip_prefix("life ").unwrap().parse().unwrap()
    });
    let roster = Roster::new("snowballs", &keys, &lives).unwrap();
    let roster = RosterFile { roster, addresses: addresses.collect() };
    roster.write(&folder.join("roster.json")).unwrap();

    let [first, second, third, mut doomed] = players;
    let mut lines = BufReader::new(doomed.stdout.as_mut().unwrap()).lines();
    let certified = |line: String| line.strip_prefix("certified: frame ")?.parse().ok();
    assert!(lines.any(|line| certified(line.unwrap()) >= Some(240)));
    doomed.kill().and_then(|()| doomed.wait()).unwrap();
    let said = [first, second, third, play(folder, 3, "3-again")].map(said);

    let proved = |data| DataFolder::open(&folder.join(data)).unwrap().saved_result(&roster.roster);
    let [result, others @ ..] = ["0", "1", "2", "3-again"].map(|data| proved(data).unwrap());
    assert!(others.iter().all(|other| *other == result));
    assert!(matches!(result.outcome, Outcome::Finished { .. }) && result.removed.is_empty());
    assert!(said[3].contains("rejoined from frame"));

    // Its inputs count again, in its own world and in another's. A button that stayed down would throw every 30 frames.
    let frames = |said: &str, what: &str| {
        Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix(what)?.parse::<i32>().ok()))
    };
    let back = frames(&said[0], "seat 3: Readmit at frame ")[0];
    for said in [&said[0], &said[3]] {
        let throws = frames(said, "seat 3: throw at frame ");
        assert!(throws.windows(2).any(|it| it[0] >= back && it[1] - it[0] > 30));
    }

    // Whoever never loaded has heard of each hit once, and every app's world ends with their sum.
    let hits = |said: &String| {
        Vec::from_iter(said.lines().filter(|it| it.starts_with("hit")).map(String::from))
    };
    let all = said.iter().map(hits).max_by_key(Vec::len).unwrap();
    let count = |seat| all.iter().filter(|hit| hit.contains(&format!("seat {seat}"))).count();
    let scores = format!(
        "scores {:?}, verified Some",
        std::array::from_fn::<_, { skidline_sync::MAX_SEATS }, _>(count)
    );
    assert!(all.len() > 5);
    for said in &said {
        assert!(said.contains(&scores) && !said.contains("diverged"));
        assert!(said.contains("rejoined") || hits(said) == all);
    }
}
