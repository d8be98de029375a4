//! Three apps in a party race a cup, and so does one alone.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use bevy_app::{App, Update};
use bevy_ecs::prelude::*;
use skidline_bevy::*;
use skidline_net::{DataFolder, Launch, Threads, fresh_key};
use skidline_party::{Event, Options, OverUdp, Party};

/// The seed decides who wins.
#[derive(Resource)]
struct Seed(u8);

#[derive(Resource)]
struct Folder(tempfile::TempDir);

#[derive(Resource, Default)]
struct Finished(u8);

fn roll(
    frame: Res<RollbackFrame>,
    players: Res<Players>,
    seed: Res<Seed>,
    mut board: ResMut<Scoreboard>,
) {
    (board.standings, board.over) = (players.0.iter().collect(), frame.0.0 == 30);
    board.standings.rotate_left(usize::from(seed.0) % players.0.len());
}

fn lobby(
    mut events: MessageReader<PartyEvent>,
    mut party: ResMut<InParty>,
    mut commands: Commands,
) {
    for PartyEvent(event) in events.read() {
        match event {
            Event::Load(_) => party.loaded(),
            Event::Go => commands.queue(race),
            _ => {}
        }
    }
}

fn race(world: &mut World) -> Result {
    let start = world.resource::<InParty>().last_start().ok_or("no race was called")?;
    let game = RollbackGame::<bool>::new(world, start.call().seats.len());
    let game = game.with_constant(Seed(start.seed()[0]));
    let data = DataFolder::new(world.resource::<Folder>().0.path());
    let player = world.resource_mut::<InParty>().race(game, data, Threads::Two)?;
    world.insert_resource(Session(player));
    Ok(())
}

fn finish(
    session: If<Res<Session<bool>>>,
    (mut party, mut finished): (ResMut<InParty>, ResMut<Finished>),
    mut commands: Commands,
) {
    if session.is_done() {
        commands.remove_resource::<Session<bool>>();
        finished.0 += 1;
        party.set_ready(finished.0 < 4);
    }
}

fn app(mut party: Party) -> App {
    party.set_ready(true);
    let mut app = App::new();
    app.add_plugins(SkidlinePlugin::<bool>::default()).init_resource::<Finished>();
    app.insert_resource(InParty(party)).insert_resource(Folder(tempfile::tempdir().unwrap()));
    app.add_systems(RollbackSchedule, roll).add_systems(Update, (lobby, finish));
    app
}

fn cup(players: u32) {
    let udp = || OverUdp::new(UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
    let launch = || Launch::begin(fresh_key(), b"party").unwrap();
    let host = Party::host(launch(), Options::default(), udp()).unwrap();
    let join = |_| Party::join(launch(), &host.invitation(), Options::default(), udp()).unwrap();
    let mut apps = Vec::from_iter((1..players).map(join).map(app));
    apps.insert(0, app(host));
    let began = Instant::now();
    while apps.iter().any(|app| app.world().resource::<Finished>().0 < 4) {
        assert!(began.elapsed() < Duration::from_secs(120), "the cup never ended");
        let mut host = apps[0].world_mut().resource_mut::<InParty>();
        if host.members().len() == players as usize && host.can_start_with_all() {
            host.start().unwrap();
        }
        apps.iter_mut().for_each(App::update);
        std::thread::sleep(Duration::from_millis(7));
    }
    let cups = Vec::from_iter(apps.iter().map(|app| app.world().resource::<InParty>().cup()));
    assert!(cups.iter().all(|cup| *cup == cups[0]), "{cups:?}");
    let points: u32 = cups[0].scores.iter().map(|it| it.points).sum();
    assert_eq!((cups[0].raced, points), (4, 4 * (1..=players).sum::<u32>()));
}

#[test]
fn three_apps_race_a_cup() {
    cup(3);
}

#[test]
fn so_does_one_alone() {
    cup(1);
}
