//! Real physics through rollbacks and saves, and with one machine wrong: on a virtual clock, and over real sockets.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use rapier_karts::race::{ITEM, Pad, Race};
use rapier_karts::{Karts, thumb};
use rapier3d::math::Vector;
use skidline_net::{DataFolder, Player, RosterFile, draw_first_life, find_desync};
use skidline_sync::{
    Bytes, Config, Ending, Event, Frame, Game, Life, Roster, Seat, SecretKey, Session, Setup, Time,
    Why, check_determinism,
};

#[test]
fn rollbacks_and_saves_change_nothing() {
    let pad = |frame: Frame, seat: Seat| {
        let steer = (frame.0 / 20 * 7 + seat.index() as i32 * 13) % 60 - 50;
        Some(Pad { steer: steer as i8, throttle: 255, buttons: ITEM })
    };
    let mut karts = Karts { seats: 8, frames: 600, seed: 1 };
    assert_eq!(check_determinism(&mut karts, 8, 600, pad), Ok(Frame(599)));
}

const KARTS: Karts = Karts { seats: 4, frames: 720, seed: 1 };

/// The karts, on a machine that may nudge the last one in frame 200.
struct Machine {
    nudges: bool,
    loaded: Vec<Frame>,
}

impl Machine {
    fn new(seat: usize) -> Machine {
        Machine { nudges: seat == 0, loaded: Vec::new() }
    }
}

impl Game for Machine {
    type State = Race;
    type Input = Pad;

    fn start(&mut self) -> Race {
        Karts { ..KARTS }.start()
    }

    fn step(&mut self, race: &mut Race, frame: Frame, pads: &[Option<Pad>]) {
        if self.nudges && frame == Frame(200) {
            race.body(3).apply_impulse(Vector::X, true);
        }
        race.step(pads);
    }

    fn save(&self, race: &Race, out: &mut Vec<u8>) {
        KARTS.save(race, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<Race> {
        KARTS.load(bytes)
    }

    fn ranking(&self, race: &Race) -> Option<Vec<Seat>> {
        KARTS.ranking(race)
    }

    fn notice(&mut self, event: Event<Pad>) {
        if let Event::Loaded { snapshot, .. } = event {
            self.loaded.push(snapshot.frame);
        }
    }
}

fn keys_and_roster(lives: &[Life; 4]) -> ([SecretKey; 4], Roster) {
    let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
    let roster = Roster::new("nudge", &keys.each_ref().map(SecretKey::public), lives).unwrap();
    (keys, roster)
}

fn removed(seat: usize, ending: &Ending, roster: &Roster) -> Vec<Seat> {
    let result = ending.result().unwrap_or_else(|| panic!("seat {seat}: {ending}"));
    result.verify(roster).unwrap().removed
}

/// For how long this thread has waited for a core. To sleep or to compute adds nothing to that.
fn starvation() -> Duration {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(counts.split(' ').nth(1).map_or(0, |it| it.parse().unwrap()))
}

/// It has until its next checkpoint, 2 s later, to play the frames again, go wrong again, and fetch 200 kB.
#[test]
fn a_machine_that_nudges_whenever_it_runs_that_frame_fetches_the_state_in_time() {
    let lives = [1, 2, 3, 4].map(|it| Bytes([it; 8]));
    let (keys, roster) = keys_and_roster(&lives);
    let mut sessions = [0, 1, 2, 3].map(|seat| {
        let setup = Setup::new(roster.clone(), keys[seat].clone(), lives[seat]);
        let setup = Setup { config: Config::responsive(), ..setup };
        Session::new(Machine::new(seat), setup, Time(0)).unwrap()
    });
    let mut now = Time(0);
    while sessions.iter().any(|it| it.ending().is_none()) {
        now += Duration::from_millis(2);
        let mut sent = Vec::new();
        for session in &mut sessions {
            let pad =
                |(frame, race): (Frame, _)| thumb(race, session.seat(), frame.0 as f32 / 60.0);
            let pad = session.screen().map(pad).unwrap_or_default();
            let _ = session.tick(now, pad, |to, datagram| sent.push((to, datagram.to_vec())));
        }
        for (to, datagram) in sent {
            sessions[to.index()].receive(now, now, &datagram);
        }
    }
    for (seat, session) in sessions.iter().enumerate() {
        assert_eq!(removed(seat, session.ending().unwrap(), &roster), []);
    }
    let loaded = &sessions[0].game().loaded;
    assert!(loaded.last() > Some(&Frame(200)), "{loaded:?}");
}

#[test]
fn a_nudge_on_one_machine_is_repaired_and_found_to_the_frame_and_the_kart() {
    let root = tempfile::tempdir().unwrap();
    let (keys, roster) = keys_and_roster(&[(); 4].map(|()| draw_first_life()));
    let sockets = [(); 4].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let roster =
        RosterFile { roster, addresses: sockets.iter().map(|it| it.local_addr().ok()).collect() };
    let ends = thread::scope(|scope| {
        let players = keys.into_iter().zip(sockets).enumerate().map(|(seat, (key, socket))| {
            let data = DataFolder::new(root.path().join(seat.to_string()));
            let (game, config) = (Machine::new(seat), Config::responsive());
            let mut player = Player::join(game, config, key, &roster, socket, data).unwrap();
            scope.spawn(move || {
                while !player.is_done() {
                    let view = player.view();
                    let pad = thumb(view.state, player.seat(), view.frame.0 as f32 / 60.0);
                    player.refresh(pad).unwrap();
                    thread::sleep(Duration::from_millis(8));
                }
                (player.ending().unwrap().clone(), starvation())
            })
        });
        Vec::from_iter(Vec::from_iter(players).into_iter().map(|it| it.join().unwrap()))
    });
    // One that is kept from its core for those 2 s is rightly removed. The test above has that deadline on any machine.
    let is_out = ends[0].0 == Ending::Removed(Why::Divergent);
    println!("seat 0 waited {:?} for a core, and is out: {is_out}", ends[0].1);
    assert!(!is_out || ends[0].1 > Duration::from_secs(2), "a calm machine was not repaired");
    for (seat, (ending, _)) in ends.iter().enumerate().skip(is_out.into()) {
        assert_eq!(
            removed(seat, ending, &roster.roster),
            Vec::from_iter(Seat::new(0).filter(|_| is_out))
        );
    }
    let found = find_desync(&[root.path().join("0")], |_| Some(KARTS)).unwrap();
    println!("{found}");
    let first = &found.findings[0];
    assert_eq!((first.alike, first.differs), (Some(Frame(199)), Some(Frame(200))));
    // A kart that it is touching may come first.
    assert!(first.fields.iter().take(12).any(|it| it.field.starts_with("positions[3]")));
}
