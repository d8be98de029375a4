//! Real physics through rollbacks and saves, and over real sockets with one machine wrong.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use rapier_karts::race::{ITEM, Pad, Race};
use rapier_karts::{Karts, thumb};
use rapier3d::math::Vector;
use skidline_net::{DataFolder, Player, RosterFile, draw_first_life, find_desync, fresh_key};
use skidline_sync::{Config, Frame, Game, Roster, Seat, SecretKey, check_determinism};

#[test]
fn rollbacks_and_saves_change_nothing() {
    let pad = |frame: Frame, seat: Seat| {
        let steer = (frame.0 / 20 * 7 + seat.index() as i32 * 13) % 60 - 50;
        Some(Pad { steer: steer as i8, throttle: 255, buttons: ITEM })
    };
    let mut karts = Karts { seats: 8, frames: 600, seed: 1 };
    assert_eq!(check_determinism(&mut karts, 8, 600, pad), Ok(Frame(599)));
}

/// The karts, on a machine that may nudge the last one in frame 200.
struct Machine(Karts, bool);

impl Game for Machine {
    type State = Race;
    type Input = Pad;

    fn start(&mut self) -> Race {
        self.0.start()
    }

    fn step(&mut self, race: &mut Race, frame: Frame, pads: &[Option<Pad>]) {
        if self.1 && frame == Frame(200) {
            race.body(3).apply_impulse(Vector::X, true);
        }
        race.step(pads);
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        self.0.save(race, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        self.0.load(bytes)
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        self.0.ranking(race)
    }
}

#[test]
fn a_nudge_on_one_machine_is_repaired_and_found_to_the_frame_and_the_kart() {
    let (root, karts) = (tempfile::tempdir().unwrap(), Karts { seats: 4, frames: 720, seed: 1 });
    let (keys, lives) = ([(); 4].map(|()| fresh_key()), [(); 4].map(|()| draw_first_life()));
    let sockets = [(); 4].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let roster = RosterFile {
        roster: Roster::new("nudge", &keys.each_ref().map(SecretKey::public), &lives).unwrap(),
        addresses: sockets.iter().map(|it| it.local_addr().ok()).collect(),
    };
    thread::scope(|scope| {
        for (seat, (key, socket)) in keys.into_iter().zip(sockets).enumerate() {
            let data = DataFolder::new(root.path().join(seat.to_string()));
            let (game, config) = (Machine(karts, seat == 0), Config::responsive());
            let mut player = Player::join(game, config, key, &roster, socket, data).unwrap();
            scope.spawn(move || {
                while !player.is_done() {
                    let view = player.view();
                    let pad = thumb(view.state, player.seat(), view.frame.0 as f32 / 60.0);
                    player.refresh(pad).unwrap();
                    thread::sleep(Duration::from_millis(8));
                }
                let ending = player.ending().unwrap();
                let result = ending.result().unwrap_or_else(|| panic!("seat {seat}: {ending}"));
                assert_eq!(result.verify(player.roster()).unwrap().removed, []);
            });
        }
    });
    let found = find_desync(&[root.path().join("0")], |_| Some(karts)).unwrap();
    println!("{found}");
    let first = &found.findings[0];
    assert_eq!((first.alike, first.differs), (Some(Frame(199)), Some(Frame(200))));
    // A kart that it is touching may come first.
    assert!(first.fields.iter().take(12).any(|it| it.field.starts_with("positions[3]")));
}
