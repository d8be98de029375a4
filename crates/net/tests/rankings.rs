//! A game that ranks impossibly is told its mistake, and its peers sign nothing.

use std::net::UdpSocket;
use std::time::Duration;

use skidline_net::{DataFolder, Player, RosterFile, draw_first_life, fresh_key};
use skidline_sync::{BadRanking, Config, Event, Frame, Game, Roster, Seat, SecretKey};

/// It ends just after the first checkpoint, and ranks as it is told.
struct Careless {
    ranking: &'static [usize],
    standings: &'static [usize],
    certified: Vec<Frame>,
}

fn seats(numbers: &[usize]) -> Vec<Seat> {
    numbers.iter().map(|&number| Seat::new(number).unwrap()).collect()
}

impl Game for Careless {
    type State = u8;
    type Input = bool;

    fn start(&mut self) -> u8 {
        0
    }
    fn step(&mut self, frames: &mut u8, _: Frame, _: &[Option<bool>]) {
        *frames += 1;
    }
    fn save(&self, frames: &u8, out: &mut Vec<u8>) {
        out.push(*frames);
    }
    fn load(&self, bytes: &[u8]) -> Option<u8> {
        bytes.first().copied()
    }
    fn ranking(&self, frames: &u8) -> Option<Vec<Seat>> {
        (*frames > 130).then(|| seats(self.ranking))
    }
    fn standings(&self, _: &u8) -> Vec<Seat> {
        seats(self.standings)
    }
    fn notice(&mut self, event: Event<bool>) {
        if let Event::Certified(it) = event {
            self.certified.push(it.frame);
        }
    }
}

/// Both players of a duel must be told `mistake`, and have no certificate from `frame` on.
fn duel(ranking: &'static [usize], standings: &'static [usize], frame: i32, mistake: &str) {
    let folder = tempfile::tempdir().unwrap();
    let keys = [fresh_key(), fresh_key()];
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let roster = RosterFile {
        roster: Roster::new(
            "careless",
            &keys.each_ref().map(SecretKey::public),
            &[draw_first_life(), draw_first_life()],
        )
        .unwrap(),
        addresses: sockets.iter().map(|socket| socket.local_addr().ok()).collect(),
    };
    std::thread::scope(|scope| {
        for (key, socket) in keys.into_iter().zip(sockets) {
            let game = Careless { ranking, standings, certified: Vec::new() };
            let data = DataFolder::new(folder.path().join(key.public().to_string()));
            let mut player =
                Player::join(game, Config::default(), key, &roster, socket, data.clone()).unwrap();
            scope.spawn(move || {
                let mut errors = Vec::new();
                // Long enough for a result, if one were on its way.
                while errors.len() < 200 {
                    assert_eq!(player.ending(), None);
                    errors.extend(player.refresh(false).err());
                    std::thread::sleep(Duration::from_millis(8));
                }
                assert!(errors.iter().all(|it| it.to_string().starts_with(mistake)), "{errors:?}");
                assert!(errors[0].get_ref().unwrap().is::<BadRanking>());
                assert!(player.game().certified.iter().all(|it| it.0 < frame));
                assert!(!data.result_path().exists());
            });
        }
    });
}

#[test]
fn a_seat_that_is_left_out() {
    duel(&[1], &[], 130, "seat 0 is missing from the game's ranking");
}

#[test]
fn an_empty_ranking() {
    duel(&[], &[], 130, "seat 0 is missing from the game's ranking");
}

#[test]
fn a_seat_that_is_repeated() {
    duel(&[1, 0, 1], &[0, 1], 130, "seat 1 is repeated in the game's ranking");
}

#[test]
fn a_seat_that_is_not_in_the_race() {
    duel(&[0, 1, 5], &[], 130, "seat 5 is not in this race, but is in the game's ranking");
}

#[test]
fn standings_at_a_checkpoint() {
    duel(&[0, 1], &[0], 120, "seat 1 is missing from the game's standings");
}
