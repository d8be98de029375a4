//! The player of `docs/guide.md` as processes, and the `Member` that it is made of.

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use skidline_league::{League, Settings};
use skidline_net::Player;
use skidline_ranked::client::{Link, LinkKind};
use skidline_ranked::{Entry, Error, Event, Member, Options};
use skidline_sync::{Config, Ending, Finality, Frame, Game, Obstacle, Seat, Seats, Status};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// A league with the page's settings.
struct Venue {
    runtime: Option<Runtime>,
    options: Options,
    folder: TempDir,
    /// It never answers.
    _relay: UdpSocket,
    /// Keeps the port from others once the league has stopped.
    _door: std::net::TcpListener,
}

impl Venue {
    fn open() -> Venue {
        let (folder, relay) =
            (tempfile::tempdir().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let page = include_str!("../../../docs/guide.md")
            .replace("127.0.0.1:3478", &relay.local_addr().unwrap().to_string());
        let flags = page.lines().find_map(|it| it.split_once("-p skidline-league -")).unwrap().1;
        let mut settings = Settings::parse_from(flags.split(' '));
        (settings.data, settings.database) = (folder.path().join("league"), None);
        let door = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        door.set_nonblocking(true).unwrap();
        let runtime = Runtime::new().unwrap();
        let options = runtime.block_on(async {
            let league = League::open(settings).await.unwrap();
            let listener = TcpListener::from_std(door.try_clone().unwrap()).unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let league_key = Some(league.public_key());
            tokio::spawn(league.serve(listener));
            Options { url, league_key, ..Options::default() }
        });
        Venue { runtime: Some(runtime), options, folder, _relay: relay, _door: door }
    }

    fn player(&self, name: &str) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_coins-member"));
        command.args([name, &self.options.url, &self.options.league_key.unwrap().to_string()]);
        command.current_dir(&self.folder).stdout(Stdio::piped()).spawn().unwrap()
    }

    /// One that has asked for a race.
    fn member(&self, name: &str) -> Member {
        let options = Options { data: self.folder.path().join(name), ..self.options.clone() };
        let mut member = Member::open(options).unwrap();
        member.queue(Entry::default());
        member
    }
}

/// The limit only turns a hang into a failure.
fn until(mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never came");
        std::thread::sleep(Duration::from_millis(5));
    }
}

macro_rules! hear {
    ($member:expr, $event:pat) => {
        until(|| matches!($member.poll().inspect(|it| println!("{it}")), Some($event)))
    };
}

#[test]
fn three_players_race_twice_and_each_result_is_counted() {
    let venue = Venue::open();
    for _ in 0..2 {
        for child in ["Ann", "Bob", "Cy"].map(|name| venue.player(name)) {
            let output = child.wait_with_output().unwrap();
            let said = String::from_utf8(output.stdout).unwrap();
            assert!(output.status.success(), "{said}");
            assert_eq!(said.matches("The league has counted the result").count(), 1, "{said}");
        }
    }

    // As if Ann had crashed just after the last result.
    let within = |it: PathBuf| it.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    let last = within(venue.folder.path().join("Ann")).flat_map(within).max().unwrap();
    std::fs::remove_file(last.join("over")).unwrap();
    let said = String::from_utf8(venue.player("Ann").wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(said, format!("{}\n{}\n", Event::Called, Event::Closed));
    assert!(last.join("over").exists(), "her next launch would be called to it again");
}

/// That of `docs/grid.md`.
#[test]
fn choices_fill_a_grid_of_eight_and_one_who_waits_alone_is_told() {
    let venue = Venue::open();
    let start = |who: [&str; 2]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_regatta"));
        command.args(who).arg(&venue.options.url).current_dir(&venue.folder);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        (BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap), child)
    };
    let mut ann = start(["Ann", "pair"]);
    assert!(ann.0.any(|line| line == "Race against bots instead?"));
    let placed = [ann, start(["Bob", "scull"]), start(["Cy", "punt"])].map(|(said, mut child)| {
        let said = Vec::from_iter(said);
        assert!(child.wait().unwrap().success(), "{said:?}");
        assert!(said.iter().any(|it| it.contains("The league has counted the result")), "{said:?}");
        said.into_iter().find(|it| it.starts_with("placed ")).unwrap()
    });
    assert_eq!([". seat", ". guest 1", ". bot"].map(|it| placed[0].matches(it).count()), [3, 1, 4]);
    assert!(placed.iter().all(|it| *it == placed[0]), "{placed:?}");
}

#[test]
fn a_crash_keeps_the_call_but_not_its_life_and_the_one_who_came_has_it_called_off() {
    let mut venue = Venue::open();
    let mut ann = venue.player("Ann");
    let mut said = BufReader::new(ann.stdout.take().unwrap()).lines().map(Result::unwrap);
    let [mut bob, mut cy] = ["Bob", "Cy"].map(|name| venue.member(name));
    hear!(bob, Event::Called);
    hear!(cy, Event::Called);
    assert!(said.any(|line| line == Event::Called.to_string()));
    let has_first_life = |member: &mut Member| {
        let race = member.race().unwrap();
        race.roster.first_life(race.seat()) == Some(race.setup(race.config()).unwrap().life)
    };
    let eager = Config { finality: Finality::Eager, ..Config::default() };
    assert!(bob.race().unwrap().setup(eager).is_err_and(|it| it.to_string().contains("eager")));
    assert!(has_first_life(&mut bob) && !has_first_life(&mut bob));

    venue.runtime = None;
    bob.end_race();
    for mut member in [bob, cy] {
        member.close();
        hear!(member, Event::Closed);
    }
    let [mut bob, mut cy] = ["Bob", "Cy"].map(|name| venue.member(name));
    hear!(bob, Event::Ready);
    hear!(bob, Event::HeldUp(_));
    hear!(cy, Event::Called);
    assert!(!has_first_life(&mut cy));

    assert!(said.any(|line| line == Event::CalledOff.to_string()));
    assert!(cy.poll().is_none(), "it has queued besides rejoining");
    ann.kill().and_then(|()| ann.wait()).unwrap();
}

#[test]
fn a_member_may_leave_the_queue_and_has_its_folder_and_its_league_to_itself() {
    let mut venue = Venue::open();
    let mut ann = venue.member("Ann");
    hear!(ann, Event::Waiting);
    let mut again = venue.member("Ann");
    hear!(again, Event::Failed(Error::InUse));
    hear!(again, Event::Closed);
    ann.leave_queue();
    hear!(ann, Event::LeftQueue);
    venue.options.league_key = Some(skidline_net::fresh_key().public());
    let mut misled = venue.member("Bob");
    hear!(misled, Event::Failed(Error::League(skidline_ranked::client::Error::NotTheLeague)));
}

#[test]
fn a_second_launch_is_kept_out_though_it_has_a_folder_of_its_own() {
    let venue = Venue::open();
    let mut ann = venue.member("Ann");
    hear!(ann, Event::Waiting);
    let [folder, copy] = ["Ann", "copy"].map(|it| venue.folder.path().join(it));
    std::fs::create_dir(&copy).unwrap();
    std::fs::copy(folder.join("player.key"), copy.join("player.key")).unwrap();
    let (mut again, mut first) = (venue.member("copy"), None);
    until(|| {
        ann.poll();
        first = again.poll();
        first.is_some()
    });
    assert!(matches!(first, Some(Event::Failed(Error::SeatTaken(_)))), "{first:?}");
}

/// A race that never ends.
struct Idling;

impl Game for Idling {
    type State = ();
    type Input = u64;

    fn start(&mut self) {}

    fn step(&mut self, (): &mut (), _: Frame, _: &[Option<u64>]) {}

    fn save(&self, (): &(), _: &mut Vec<u8>) {}

    fn load(&self, _: &[u8]) -> Option<()> {
        Some(())
    }

    fn standings(&self, (): &()) -> Vec<Seat> {
        Seats::first(3).into_iter().collect()
    }

    fn ranking(&self, (): &()) -> Option<Vec<Seat>> {
        None
    }
}

fn start(member: &mut Member) -> Player<Idling> {
    let race = member.race().unwrap();
    race.start(Idling, race.config()).unwrap()
}

#[test]
fn a_launch_beside_a_frozen_game_has_its_race_and_that_game_does_not_end_it_as_it_wakes() {
    let venue = Venue::open();
    let [mut ann, mut bob, mut cy] = ["Ann", "Bob", "Cy"].map(|name| venue.member(name));
    hear!(ann, Event::Called);
    let (folder, mut frozen) = (ann.race().unwrap().folder.clone(), start(&mut ann));
    assert_eq!(frozen.refresh(0).unwrap().status, Status::Lobby);
    hear!(bob, Event::Called);
    hear!(cy, Event::Called);

    let mut second = venue.member("Ann");
    hear!(second, Event::Called);
    assert_eq!(second.race().unwrap().folder, folder);
    until(|| ann.launch().unwrap().is_passed_over());

    // Its player closes it, with nobody to tell it that it is replaced.
    frozen.leave();
    ann.follow(&frozen);
    hear!(ann, Event::Failed(Error::Replaced));
    frozen.abandon();
    assert!(!folder.join("over").exists());

    // It is still open, and keeps no launch out when the second has crashed.
    drop(second);
    let mut third = venue.member("Ann");
    hear!(third, Event::Called);
    assert_eq!(third.race().unwrap().folder, folder);
}

#[test]
fn a_game_whose_race_ends_as_replaced_gives_way_though_no_lock_tells_of_it() {
    let venue = Venue::open();
    let mut members = ["Ann", "Bob", "Cy"].map(|name| venue.member(name));
    members.iter_mut().for_each(|it| hear!(it, Event::Called));
    let mut players = members.each_mut().map(start);
    let all_race = |players: &mut [Player<Idling>]| {
        let is_racing = |it: &mut Player<_>| it.refresh(0).unwrap().status == Status::Racing;
        players.iter_mut().map(is_racing).filter(|it| !it).count() == 0
    };
    until(|| all_race(&mut players));

    let mut second = venue.member("Ann");
    until(|| {
        all_race(&mut players[1..]);
        matches!(second.poll(), Some(Event::Called))
    });
    let mut frozen = std::mem::replace(&mut players[0], start(&mut second));
    until(|| all_race(&mut players));
    frozen.leave();
    until(|| {
        all_race(&mut players);
        frozen.refresh(0).is_ok() && frozen.ending().is_some()
    });
    assert_eq!(frozen.ending(), Some(&Ending::NoQuorum(Obstacle::Replaced)));

    // As if that launch were on another machine.
    let (ann, folder) = (&mut members[0], second.race().unwrap().folder.clone());
    players.into_iter().for_each(Player::abandon);
    drop(second);
    until(|| !ann.launch().unwrap().is_passed_over());
    ann.launch().unwrap().take_was_passed_over();
    ann.follow(&frozen);
    hear!(ann, Event::Failed(Error::Replaced));
    assert!(!folder.join("over").exists());
}

#[test]
fn a_link_is_saved_with_its_race() {
    let venue = Venue::open();
    let mut members = ["Ann", "Bob", "Cy"].map(|name| venue.member(name));
    let ann = &mut members[0];
    hear!(ann, Event::Called);
    ann.offer(Link { kind: LinkKind::Live, url: "https://watch.example/ann".into() });
    let path = ann.race().unwrap().folder.join("live-link.json");
    until(|| std::fs::read_to_string(&path).is_ok_and(|it| it.contains("watch.example/ann")));
}

#[test]
fn a_first_launch_with_no_key_of_the_league_waits_through_an_outage() {
    let mut venue = Venue::open();
    let league = venue.options.url.replace("http://", "");
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    venue.options.url = format!("http://{}", proxy.local_addr().unwrap());
    venue.options.league_key = None;
    let (end_outage, outage) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        let is_up = |_: &_| outage.try_recv() == Err(std::sync::mpsc::TryRecvError::Disconnected);
        for player in proxy.incoming().flatten().filter(is_up) {
            let league = std::net::TcpStream::connect(&league).unwrap();
            let back = (league.try_clone().unwrap(), player.try_clone().unwrap());
            for (mut from, mut to) in [(player, league), back] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    let [mut ann, mut bob] = ["Ann", "Bob"].map(|name| venue.member(name));
    hear!(ann, Event::HeldUp(_));
    hear!(bob, Event::HeldUp(_));
    bob.close();
    hear!(bob, Event::Closed);
    drop(end_outage);
    hear!(ann, Event::Waiting);
}
