//! What players' folders say of a desync.

use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use skidline_net::{DataFolder, Player, RosterFile, draw_first_life, find_desync, fresh_key};
use skidline_sync::{Config, Fields, Frame, Game, Roster, Seat, Seats, SecretKey};

/// Two balls fall. On a wrong machine the second falls a last bit faster from frame 70.
struct Fall {
    is_wrong: bool,
}

impl Game for Fall {
    type State = (i32, [f32; 2]);
    type Input = bool;

    fn start(&mut self) -> Self::State {
        (0, [1.0; 2])
    }

    fn step(&mut self, (frames, speeds): &mut Self::State, frame: Frame, _: &[Option<bool>]) {
        (*frames, *speeds) = (frame.0 + 1, speeds.map(|it| it + 1.0));
        if self.is_wrong && frame.0 >= 70 {
            speeds[1] = speeds[1].next_up();
        }
    }

    fn save(&self, state: &Self::State, out: &mut Vec<u8>) {
        serde_json::to_writer(out, state).unwrap();
    }

    fn load(&self, bytes: &[u8]) -> Option<Self::State> {
        serde_json::from_slice(bytes).ok()
    }

    fn describe(&self, state: &Self::State, fields: &mut Fields) {
        fields.add("speeds", &state.1);
    }

    fn ranking(&self, state: &Self::State) -> Option<Vec<Seat>> {
        (state.0 >= 600).then(|| Seats::first(4).into_iter().collect())
    }
}

/// Races four seats, of which so many are wrong, until `enough` holds of their folders. Then all crash.
fn race(root: &Path, wrong: usize, enough: impl Fn(&[PathBuf]) -> bool) -> [PathBuf; 4] {
    let (keys, lives) = ([(); 4].map(|()| fresh_key()), [(); 4].map(|()| draw_first_life()));
    let sockets = [(); 4].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let roster = RosterFile {
        roster: Roster::new("fall", &keys.each_ref().map(SecretKey::public), &lives).unwrap(),
        addresses: sockets.iter().map(|it| it.local_addr().ok()).collect(),
    };
    let folders = [0, 1, 2, 3].map(|seat| root.join(seat.to_string()));
    let join = |(seat, (key, socket)): (usize, _)| {
        let (game, data) = (Fall { is_wrong: seat < wrong }, DataFolder::new(&folders[seat]));
        Player::join(game, Config::default(), key, &roster, socket, data).unwrap()
    };
    let mut players = Vec::from_iter(keys.into_iter().zip(sockets).enumerate().map(join));
    let began = Instant::now();
    while !enough(&folders) {
        assert!(began.elapsed() < Duration::from_secs(40), "the files never came");
        players.iter_mut().for_each(|it| _ = it.refresh(false).unwrap());
        thread::sleep(Duration::from_millis(8));
    }
    players.into_iter().for_each(Player::abandon);
    folders
}

fn report(root: &Path, folders: &[PathBuf]) -> String {
    let found = find_desync(folders, |_| Some(Fall { is_wrong: false }));
    let said = found.map_or_else(|it| it.to_string(), |it| it.to_string());
    said.replace(&format!("{}{}", root.display(), std::path::MAIN_SEPARATOR), "")
}

const FOUND: &str =
    "first differs from this machine in frame 70\n  speeds[1] is 72.00001, not 72.0\n";

#[test]
fn an_even_split_is_found_though_nobody_waits_for_the_ending() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let has_inputs = |it: &PathBuf| {
        let found = find_desync(&[it], |_| Some(Fall { is_wrong: false }));
        found.is_ok_and(|it| it.played >= Frame(120))
    };
    let folders = race(root, 2, |all| all.iter().all(has_inputs));
    let said = report(root, &folders);
    assert!(said.ends_with(&format!("\n0, 1: {FOUND}2, 3: the same as this machine\n")), "{said}");

    let footage = folders[0].join("diverged-120.footage");
    fs::write(&footage, &fs::read(&footage).unwrap()[..30]).unwrap();
    assert!(report(root, &folders).ends_with("diverged-120.footage: it is damaged"));
    let other = race(&root.join("other"), 0, |all| all[0].join("race.json").exists());
    assert!(report(root, &[&folders[1], &other[0]].map(Clone::clone)).ends_with("race than 1"));
    assert!(report(root, &[root.join("none")]).starts_with("folder none: "));
    assert_eq!(report(root, &[]), "no folder is named");
}

#[test]
fn the_folder_of_a_removed_player_is_enough() {
    let root = tempfile::tempdir().unwrap();
    let rulings = |folder: &Path| std::fs::read_to_string(folder.join("rulings.json"));
    let folders =
        race(root.path(), 1, |all| rulings(&all[0]).is_ok_and(|it| it.contains("divergent")));
    let said = report(root.path(), &folders[..1]);
    assert!(said.contains(&format!("\n0: {FOUND}")), "{said}");
}
