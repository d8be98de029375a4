//! Whole races, on real sockets and threads.

mod addresses;
mod launches;

use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use skidline_iroh::{Node, Relay};
use skidline_net::{DataFolder, Launch, Player, Route, Threads, Udp, fresh_key};
use skidline_party::{
    Contact, Cup, Event, Invitation, Network, Options, OverIroh, OverTransport, OverUdp,
    OverWebRtc, Party, Start, To,
};
use skidline_sync::{Frame, Game, PerSeat, Seat, Seats, SecretKey};
use skidline_webrtc::{Endpoint, Introducer, Meeting};

/// The seed says who wins.
struct Lottery {
    seats: usize,
    seed: [u8; 32],
    frames: i32,
}

impl Game for Lottery {
    type State = i32;
    type Input = bool;
    fn start(&mut self) -> i32 {
        0
    }
    fn step(&mut self, frames: &mut i32, _: Frame, _: &[Option<bool>]) {
        *frames += 1;
    }
    fn save(&self, frames: &i32, out: &mut Vec<u8>) {
        out.extend(frames.to_le_bytes());
    }
    fn load(&self, bytes: &[u8]) -> Option<i32> {
        bytes.try_into().map(i32::from_le_bytes).ok()
    }
    fn ranking(&self, frames: &i32) -> Option<Vec<Seat>> {
        let mut seats = Vec::from_iter(Seats::first(self.seats));
        seats.sort_by_key(|it| self.seed[it.index()]);
        (*frames >= self.frames).then_some(seats)
    }
}

/// The limit only turns a hang into a failure.
fn until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(it) = poll() {
            return it;
        }
        assert!(began.elapsed() < Duration::from_secs(90), "it never came about");
        thread::sleep(Duration::from_millis(8));
    }
}

fn to_the_start(party: &mut Party, count: usize, frames: i32, folder: &Path) -> Player<Lottery> {
    party.set_ready(true);
    until(|| {
        if party.can_start_with_all() && party.members().len() == count {
            party.start().unwrap();
        }
        std::iter::from_fn(|| party.poll()).find(|it| matches!(it, Event::Load(_)))
    });
    party.loaded();
    until(|| std::iter::from_fn(|| party.poll()).find(|it| *it == Event::Go));
    let start: Start = party.last_start().unwrap();
    let game = Lottery { seats: start.call().seats.len(), seed: start.seed(), frames };
    party.race(game, DataFolder::new(folder), Threads::Two).unwrap()
}

fn to_the_end(party: &mut Party, mut player: Player<Lottery>) {
    until(|| player.refresh(false).map(drop).ok().filter(|()| player.is_done()));
    let result = player.ending().and_then(|it| it.result()).expect("a result");
    assert_eq!(result.verify(player.roster()).unwrap().removed, []);
    party.score(result).unwrap();
}

/// Two races. Every member chats in the first, and all end with the same cup.
fn cup(parties: Vec<Party>) -> (Cup, Vec<Party>) {
    let count = parties.len();
    let play = move |mut party: Party| {
        let folder = tempfile::tempdir().unwrap();
        for race in 0..2 {
            let mut player = to_the_start(&mut party, count, 60, folder.path());
            if race == 0 {
                until(|| player.refresh(false).ok().filter(|it| it.frame.0 > 10).map(drop));
                party.send(To::All, b"gl").unwrap();
            }
            to_the_end(&mut party, player);
            for _ in (1..count).filter(|_| race == 0) {
                until(|| party.poll().filter(|it| matches!(it, Event::Message { .. })));
            }
        }
        party
    };
    let threads = Vec::from_iter(parties.into_iter().map(|it| thread::spawn(move || play(it))));
    let parties = Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()));
    let cup = parties[0].cup();
    assert!(parties.iter().all(|it| it.cup() == cup));
    let points: u32 = cup.scores.iter().map(|it| it.points).sum();
    assert_eq!((cup.raced, cup.races, points as usize), (2, 4, count * (count + 1)));
    (cup, parties)
}

fn gather<N: Network + Send + 'static>(
    count: usize,
    network: impl Fn(&SecretKey) -> N,
) -> Vec<Party> {
    let key = fresh_key();
    let host = Party::host(launch(&key), Options::default(), network(&key)).unwrap();
    let invitation = host.invitation().to_string().parse().unwrap();
    let join =
        |key: SecretKey| Party::join(launch(&key), &invitation, Options::default(), network(&key));
    [host].into_iter().chain((1..count).map(|_| join(fresh_key()).unwrap())).collect()
}

fn launch(key: &SecretKey) -> Launch {
    Launch::begin(key.clone(), b"party").unwrap()
}

fn socket() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

fn udp(_: &SecretKey) -> OverUdp {
    OverUdp::new(socket()).unwrap()
}

#[test]
fn a_party_of_one_races_alone() {
    cup(gather(1, udp));
}

#[test]
fn twelve_race_over_udp() {
    cup(gather(12, udp));
}

#[test]
fn a_newcomer_learns_how_the_cup_stands_though_the_host_has_left() {
    let (stood, mut parties) = cup(gather(3, udp));
    parties.remove(0);
    let key = fresh_key();
    let late = Party::join(launch(&key), &parties[1].invitation(), Options::default(), udp(&key));
    let late = late.unwrap();
    until(|| (late.cup() == stood && parties.iter().any(Party::is_host)).then_some(()));
}

#[test]
fn three_race_over_iroh() {
    cup(gather(3, |key| OverIroh::new(Node::bind(key, &Relay::None).unwrap()).unwrap()));
}

#[test]
fn three_race_over_webrtc() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut meeting = Meeting::new(format!("http://{}", listener.local_addr().unwrap()), "cup");
    meeting.bind = Some([127, 0, 0, 1].into());
    thread::spawn(|| Introducer::default().serve(listener));
    cup(gather(3, |key| OverWebRtc::new(&Endpoint::open(key.clone(), &meeting).unwrap())));
}

#[test]
fn a_closed_party_races_over_a_transport_without_one_of_its_list() {
    let (keys, sockets) = ([(); 3].map(|()| fresh_key()), [(); 3].map(|()| socket()));
    let listed = keys.iter().map(|it| Contact { key: it.public(), address: Vec::new() });
    let invitation = Invitation::closed("match", listed.collect()).unwrap();
    let route = |it: &UdpSocket| Route::Roaming(it.local_addr().unwrap());
    let routes = PerSeat::from_fn(|seat| sockets.get(seat.index()).map(route).unwrap_or_default());
    let join = |(key, socket)| {
        let network = OverTransport::new(Udp::new(socket, routes).unwrap(), &invitation);
        Party::join(launch(&key), &invitation, Options::default(), network).unwrap()
    };
    cup(keys.into_iter().zip(sockets).skip(1).map(join).collect());
}

#[test]
fn a_member_with_no_disk_and_a_new_port_rejoins_its_race() {
    let (mut parties, key) = (gather(3, udp), fresh_key());
    let invitation = parties[0].invitation();
    let join = |invitation: &_| {
        Party::join(launch(&key), invitation, Options::default(), udp(&key)).unwrap()
    };
    let race = |party: &mut Party| {
        let folder = tempfile::tempdir().unwrap();
        let player = to_the_start(party, 4, 900, folder.path());
        to_the_end(party, player);
    };
    thread::scope(|scope| {
        parties.iter_mut().for_each(|it| drop(scope.spawn(|| race(it))));
        let (mut first, folder) = (join(&invitation), tempfile::tempdir().unwrap());
        let mut player = to_the_start(&mut first, 4, 900, folder.path());
        until(|| player.refresh(false).ok().filter(|it| it.frame.0 > 30).map(drop));
        player.abandon();
        let way_back = first.way_back();
        assert_eq!(way_back.contacts().len(), 4);
        drop(first);
        race(&mut join(&way_back));
    });
}

#[test]
fn an_engine_can_keep_it_as_a_resource() {
    fn is_shareable<T: Send + Sync + 'static>() {}
    is_shareable::<Party>();
}
