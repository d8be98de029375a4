//! With the app's own updates running: the paced check, and a spectator.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bevy_app::{App, Update};
use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_net::{DataFolder, Player, Threads, Udp, fresh_key, fresh_life, now};
use skidline_sync::{Detour, Frame, Nondeterminism, PerSeat, Roster, Setup, check_determinism};
use skidline_watch::{Address, Broadcast, Carrier, Link, Options, Spectator, Status};

#[derive(Component, Clone, Serialize, Deserialize)]
struct Height(u32);

/// Where the app has last drawn the climber. A rollback system that is given it reads it.
#[derive(Resource, Clone, Default)]
struct Drawn(Arc<AtomicU32>);

fn climb(
    (frame, players, drawn): (Res<RollbackFrame>, Res<Players>, Option<Res<Drawn>>),
    mut height: Single<&mut Height>,
    mut board: ResMut<Scoreboard>,
) {
    height.0 += 1 + drawn.filter(|_| frame.0 == Frame(30)).map_or(0, |it| it.0.load(Relaxed));
    (board.standings, board.over) = (players.0.iter().collect(), height.0 >= 150);
}

fn app() -> App {
    let mut app = App::new();
    app.add_plugins(SkidlinePlugin::<bool>::default()).init_resource::<Drawn>();
    app.rollback_component::<Height>().add_systems(RollbackSchedule, climb);
    app.add_systems(RollbackStartup, |mut commands: Commands| _ = commands.spawn(Height(0)));
    app.add_systems(Update, |height: Single<&Height>, drawn: Res<Drawn>| {
        drawn.0.store(height.0, Relaxed)
    });
    app
}

fn heights(app: &mut App) -> Vec<u32> {
    app.world_mut().query::<&Height>().iter(app.world()).map(|it| it.0).collect()
}

fn check(reads_the_screen: bool) -> Result<Frame, Nondeterminism> {
    let mut app = app();
    let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
    if reads_the_screen {
        game = game.with_constant(app.world().resource::<Drawn>().clone());
    }
    assert_eq!(check_determinism(&mut game, 2, 600, |_, _| Some(true)), Ok(Frame(149)));
    app.insert_resource(DeterminismCheck::new(game, 2, 600, |_, _| Some(true)));
    while app.world().resource::<DeterminismCheck<bool>>().verdict().is_none() {
        app.update();
    }
    let check = app.world_mut().remove_resource::<DeterminismCheck<bool>>().unwrap();
    app.update();
    assert!(heights(&mut app).is_empty(), "its entities go with it");
    check.verdict().unwrap().clone()
}

#[test]
fn only_the_paced_check_finds_a_system_that_reads_what_the_app_has_drawn() {
    assert_eq!(check(false), Ok(Frame(149)));
    let found = check(true).unwrap_err();
    assert_eq!((found.frame, found.detour), (Frame(30), Detour::Pause));
    assert!(found.fields[0].field.contains("Height"), "{found}");
}

#[test]
fn an_app_watches_another_to_its_result() {
    let (mut racer, mut watcher, folder) = (app(), app(), tempfile::tempdir().unwrap());
    let (key, life, here) = (fresh_key(), fresh_life(), "127.0.0.1:0".parse().unwrap());
    let roster = Roster::alone("climb", key.public(), life).unwrap();
    let feed = skidline_watch::Udp::bind(here).unwrap();
    let link = Link::new(&roster, vec![Address::Udp(feed.address().unwrap())]);
    let feed =
        Arc::new(std::sync::Mutex::new(Broadcast::new(&roster, feed, Duration::ZERO, [1; 32])));

    let game = RollbackGame::<bool>::new(racer.world_mut(), 1).with_rules("1");
    let udp = Udp::new(UdpSocket::bind(here).unwrap(), PerSeat::default()).unwrap();
    let (setup, data) = (Setup::new(roster, key, life), DataFolder::new(folder.path()));
    let (mut player, its) =
        (Player::start(game, setup, udp, data, Threads::Two).unwrap(), feed.clone());
    player.observe(move |node| _ = its.lock().unwrap().tick(node, now()));
    racer.insert_resource(Session(player));

    let mut game = Some(RollbackGame::<bool>::new(watcher.world_mut(), 12));
    let make = move |rules: &str| Some(game.take()?.with_seats(rules.parse().ok()?));
    let carrier: Box<dyn Carrier + Send> = Box::new(skidline_watch::Udp::bind(here).unwrap());
    let spectator =
        Spectator::new(&link, Box::new(make), carrier, &Options::default(), [2; 32], now());
    watcher.insert_resource(Watching::new(spectator));

    let began = Instant::now();
    while watcher.world().resource::<Watching<bool>>().lock().result().is_none() {
        let status = watcher.world().resource::<Watching<bool>>().lock().status();
        assert!(
            began.elapsed() < Duration::from_secs(120)
                && !matches!(status, Status::Lost | Status::OtherGame),
            "{status:?}"
        );
        racer.update();
        watcher.update();
        if racer.world().resource::<Session<bool>>().is_done() {
            feed.lock().unwrap().linger(now());
        }
        std::thread::sleep(Duration::from_millis(7));
    }
    assert!(watcher.world().resource::<Watching<bool>>().lock().has_confirmed());
    assert_eq!(heights(&mut watcher), [150]);
}
