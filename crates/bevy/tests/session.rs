//! Two apps race over a link so slow that they guess, and are rolled back.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bevy_app::{App, AppExit, Last};
use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_net::{Arrival, DataFolder, Player, Threads, Transport, fresh_key, fresh_life, now};
use skidline_sync::{Config, Ending, Racer, Roster, Seat, SecretKey, Setup, Stage, Time, Wake};
use tempfile::TempDir;

thread_local! {
    static DELAY: Cell<Duration> = const { Cell::new(Duration::from_millis(60)) };
}

type Queue = Arc<Mutex<VecDeque<(Time, Vec<u8>)>>>;

struct Slow {
    from: Queue,
    to: Queue,
}

impl Transport for Slow {
    type Source = ();

    fn send(&mut self, _: Seat, datagram: &[u8]) {
        self.to.lock().unwrap().push_back((now() + DELAY.get(), datagram.into()));
    }

    fn receive(&mut self, mut deliver: impl FnMut(Arrival<()>)) -> io::Result<bool> {
        let due = self.from.lock().unwrap().pop_front_if(|(at, _)| *at <= now());
        Ok(due.map(|(at, bytes)| deliver(Arrival { bytes: &bytes, at, source: () })).is_some())
    }

    fn flush(&mut self) {}

    fn follow(&mut self, _: Seat, (): ()) {}

    fn wait(&mut self, _: Wake) -> io::Result<()> {
        unreachable!("there is only one thread")
    }
}

/// A held button spawns one in each frame, and it lives for ten.
#[derive(Component, Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Spark(u8);

#[derive(Message, Clone, Debug, PartialEq, Hash)]
struct Lit(i32, Seat);

#[derive(Resource, Default)]
struct Heard(Vec<Lit>);

fn burn(
    mut commands: Commands,
    (frame, players, inputs): (Res<RollbackFrame>, Res<Players>, Res<PlayerInputs<bool>>),
    (mut lit, mut scoreboard): (MessageWriter<Lit>, ResMut<Scoreboard>),
    sparks: Query<(Entity, &mut Spark)>,
) {
    for (entity, mut spark) in sparks {
        spark.0 += 1;
        if spark.0 == 10 {
            commands.entity(entity).despawn();
        }
    }
    for seat in players.0.iter().filter(|&seat| inputs[seat] == Some(true)) {
        commands.spawn(Spark(0));
        lit.write(Lit(frame.0.0, seat));
    }
    (scoreboard.standings, scoreboard.over) = (players.0.iter().collect(), frame.0.0 == 150);
    scoreboard.details.tied = players.0.iter().skip(1).collect();
    scoreboard.details.payload = vec![frame.0.0 as u8];
}

/// A bot wins, and a guest is last.
fn place_all(mut commands: Commands, players: Res<Players>) {
    let guest = players.0.iter().last().map(|it| Racer::Guest(it, 1));
    let all = [Racer::Bot(0)].into_iter().chain(players.0.iter().map(Racer::Seat)).chain(guest);
    commands.insert_resource(Order(all.collect()));
}

fn pick_teams(mut scoreboard: ResMut<Scoreboard>) {
    scoreboard.details.teams = vec![4, 5];
}

fn press(session: Res<Session<bool>>, mut input: ResMut<LocalInput<bool>>) {
    input.0 = session.view().frame.0 % 14 < 7;
}

/// The app's world shows the view, in the same entities as before.
fn watch(
    session: If<Res<Session<bool>>>,
    sparks: Query<(&RollbackId, Entity, &Spark)>,
    mut before: Local<BTreeMap<RollbackId, Entity>>,
    (mut lit, mut heard): (MessageReader<Lit>, ResMut<Heard>),
) {
    let view = session.view();
    for (&id, entity, spark) in sparks {
        assert_eq!(view.state.component(id), Some(spark));
        assert_eq!(*before.get(&id).unwrap_or(&entity), entity);
        assert!(spark.0 == 0 || view.previous.component(id) == Some(&Spark(spark.0 - 1)));
    }
    *before = sparks.iter().map(|(&id, entity, _)| (id, entity)).collect();
    heard.0.extend(lit.read().cloned());
}

fn duel(folder: &TempDir) -> [App; 2] {
    let keys = [fresh_key(), fresh_key()];
    let lives = [fresh_life(), fresh_life()];
    let roster = Roster::new("sparks", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
    let roster = roster.with_build("sparks 1");
    let queues = [Queue::default(), Queue::default()];
    [0, 1].map(|seat| {
        let mut app = App::new();
        app.add_plugins(SkidlinePlugin::<bool>::default()).init_resource::<Heard>();
        app.rollback_component::<Spark>().rollback_message::<Lit>();
        app.rollback_effect::<Lit>();
        app.rollback_resource::<Order>().add_systems(RollbackStartup, place_all);
        app.add_systems(RollbackSchedule, burn).add_systems(ReadInputs, press);
        app.add_systems(RollbackStartup, pick_teams).add_systems(bevy_app::Update, watch);
        let game = RollbackGame::<bool>::new(app.world_mut(), 2).with_build("sparks 1");
        let config = Config { input_delay: 1, max_rollback: 8, ..Config::default() };
        let setup = Setup { config, ..Setup::new(roster.clone(), keys[seat].clone(), lives[seat]) };
        let link = Slow { from: queues[seat].clone(), to: queues[1 - seat].clone() };
        let data = DataFolder::open(&folder.path().join(seat.to_string())).unwrap();
        app.insert_resource(Session(Player::start(game, setup, link, data, Threads::One).unwrap()));
        app
    })
}

fn session(app: &App) -> &Session<bool> {
    app.world().resource()
}

#[test]
fn an_app_that_exits_leaves_the_race_first_and_shows_nothing_more() {
    let folder = tempfile::tempdir().unwrap();
    let [mut leaver, mut other] = duel(&folder);
    leaver.add_systems(Last, |session: Res<Session<bool>>, mut exit: MessageWriter<AppExit>| {
        if session.view().frame.0 >= 20 && !session.has_left() {
            exit.write(AppExit::from_code(7));
        }
    });
    while !session(&other).is_done() {
        if leaver.should_exit().is_none() {
            let had_left = session(&leaver).has_left();
            leaver.update();
            let sparks = leaver.world_mut().query::<&Spark>().iter(leaver.world()).count();
            assert!(!had_left || sparks == 0);
        }
        other.update();
        std::thread::sleep(Duration::from_millis(7));
    }
    assert_eq!(leaver.should_exit(), Some(AppExit::from_code(7)));
    assert_eq!(session(&leaver).ending(), Some(&Ending::Left));
    let result = session(&other).ending().unwrap().result().unwrap();
    assert_eq!(result.verify(session(&other).roster()).unwrap().removed, [session(&leaver).seat()]);
}

#[test]
fn a_session_that_is_removed_blocks_nothing_and_still_votes() {
    let folder = tempfile::tempdir().unwrap();
    let [mut leaver, mut other] = duel(&folder);
    leaver.world_mut().remove_resource::<Session<bool>>();
    let _the_next_race = RollbackGame::<bool>::new(leaver.world_mut(), 3);
    leaver.world_mut().write_message(AppExit::Success);
    leaver.update();
    assert_eq!(leaver.should_exit(), None);
    while !session(&other).is_done() || leaver.should_exit().is_none() {
        if leaver.should_exit().is_none() {
            leaver.update();
        }
        other.update();
        std::thread::sleep(Duration::from_millis(7));
    }
    assert!(session(&other).ending().unwrap().result().is_some());
}

#[test]
fn the_apps_world_follows_rollbacks_and_hears_only_of_final_frames() {
    let folder = tempfile::tempdir().unwrap();
    let mut apps = duel(&folder);
    while !apps.iter().all(|app| session(app).is_done()) {
        // A screen may wait 200 ms for a link that is slow from the start, and never guess. So it gets slower than that.
        if apps.iter().all(|app| session(app).view().frame.0 >= 30) {
            DELAY.set(Duration::from_millis(260));
        }
        apps.iter_mut().for_each(App::update);
        std::thread::sleep(Duration::from_millis(7));
    }

    // An app that is a trip behind the other need not guess. The other then guesses all the further.
    let rollbacks = apps.each_ref().map(|app| session(app).stats().rollbacks);
    assert!(rollbacks[0] + rollbacks[1] >= 2, "{rollbacks:?}");

    let sparks = |app: &mut App| app.world_mut().query::<&Spark>().iter(app.world()).count();
    let [first, second] = apps.map(|mut app| {
        let session = app.world_mut().remove_resource::<Session<bool>>().unwrap();
        let proved = session.ending().unwrap().result().unwrap().verify(session.roster()).unwrap();
        assert_eq!(Vec::from_iter(proved.placings().iter().map(|it| it.1)), [1, 2, 2, 4]);
        assert_eq!([proved.places, proved.teams, proved.payload], [&[1, 1][..], &[4, 5], &[150]]);
        let Heard(heard) = app.world_mut().remove_resource().unwrap();
        assert_eq!(sparks(&mut app), heard.iter().filter(|lit| lit.0 > 140).count());
        app.update();
        assert_eq!(sparks(&mut app), 0);
        heard
    });
    assert!(first.len() > 10 && first == second);
}

#[test]
fn a_session_that_replaces_another_gets_none_of_its_entities() {
    let (folder, mut app) = (tempfile::tempdir().unwrap(), App::new());
    app.add_plugins(SkidlinePlugin::<bool>::default()).rollback_component::<Spark>();
    app.add_systems(RollbackStartup, |mut commands: Commands| _ = commands.spawn(Spark(0)));
    let [first, second] = ["first", "second"].map(|race| {
        let (keys, lives) = ([fresh_key(), fresh_key()], [fresh_life(), fresh_life()]);
        let roster = Roster::new(race, &keys.each_ref().map(SecretKey::public), &lives).unwrap();
        let game = RollbackGame::<bool>::new(app.world_mut(), 2);
        let setup = Setup::new(roster, keys[0].clone(), lives[0]);
        let link = Slow { from: Queue::default(), to: Queue::default() };
        let data = DataFolder::new(folder.path().join(race));
        app.insert_resource(Session(Player::start(game, setup, link, data, Threads::One).unwrap()));
        app.update();
        let world = app.world_mut();
        world.remove_resource::<Session<bool>>().unwrap().0.abandon();
        world.query_filtered::<Entity, With<Spark>>().single(world).unwrap()
    });
    assert_ne!(first, second);
}

#[test]
fn effects_are_predicted_and_then_confirmed_or_cancelled() {
    let folder = tempfile::tempdir().unwrap();
    let (mut apps, mut corrections) = (duel(&folder), 0);
    let (mut open, mut confirmed, mut cancelled) = (Vec::new(), [Vec::new(), Vec::new()], 0);
    while !apps.iter().all(|app| session(app).is_done()) {
        if apps.iter().all(|app| session(app).view().frame.0 >= 30) {
            DELAY.set(Duration::from_millis(260));
        }
        for (at, app) in apps.iter_mut().enumerate() {
            app.update();
            corrections += u64::from(session(app).view().correction.is_some());
            for it in app.world_mut().resource_mut::<Messages<Effect<Lit>>>().drain() {
                let known = open.extract_if(.., |known| *known == (at, it.message.clone())).count();
                assert_eq!(known, usize::from(it.stage != Stage::Predicted));
                match it.stage {
                    Stage::Predicted => open.push((at, it.message)),
                    Stage::Confirmed => confirmed[at].push(it.message),
                    Stage::Cancelled => cancelled += 1,
                }
            }
        }
        std::thread::sleep(Duration::from_millis(7));
    }
    assert!(open.is_empty() && cancelled > 0 && corrections > 0, "{cancelled} {corrections}");
    assert_eq!(apps.each_ref().map(|app| app.world().resource::<Heard>().0.clone()), confirmed);
}

#[test]
fn an_app_whose_rival_is_gone_is_told_and_leaves_with_a_record() {
    let folder = tempfile::tempdir().unwrap();
    let [mut stayer, mut quitter] = duel(&folder);
    while session(&stayer).abandonment().is_none() {
        if session(&quitter).view().frame.0 < 20 {
            quitter.update();
        }
        stayer.update();
        if session(&stayer).obstacle().is_some() && session(&stayer).view().frame.0 > 0 {
            stayer.world_mut().resource_mut::<Session<bool>>().leave();
        }
        std::thread::sleep(Duration::from_millis(7));
    }
    let proved = session(&stayer).abandonment().unwrap().verify(session(&stayer).roster()).unwrap();
    assert!(
        proved.account.left && proved.starters.len() == 2 && proved.account.in_touch.is_empty()
    );
    assert!(DataFolder::new(folder.path().join("0")).read_abandonment().is_some());
    for mut app in [stayer, quitter] {
        app.world_mut().remove_resource::<Session<bool>>().unwrap().0.abandon();
    }
}

#[test]
#[should_panic = "seat 1 is missing from the game's ranking"]
fn a_scoreboard_that_leaves_out_a_seat_fails_the_plugins_system() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), [fresh_key(), fresh_key()]);
    let lives = [fresh_life(), fresh_life()];
    let roster = Roster::new("sparks", &keys.each_ref().map(SecretKey::public), &lives).unwrap();
    let queues = [Queue::default(), Queue::default()];
    let end = |players: Res<Players>, mut board: ResMut<Scoreboard>| {
        (board.standings, board.over) = (players.0.iter().take(1).collect(), true);
    };
    let mut apps = [0, 1].map(|seat| {
        let mut app = App::new();
        app.add_plugins(SkidlinePlugin::<bool>::default()).add_systems(RollbackSchedule, end);
        let game = RollbackGame::<bool>::new(app.world_mut(), 2);
        let setup = Setup::new(roster.clone(), keys[seat].clone(), lives[seat]);
        let link = Slow { from: queues[seat].clone(), to: queues[1 - seat].clone() };
        let data = DataFolder::new(folder.path().join(seat.to_string()));
        app.insert_resource(Session(Player::start(game, setup, link, data, Threads::One).unwrap()));
        app
    });
    while apps.iter().all(|app| app.world().resource::<Session<bool>>().ending().is_none()) {
        apps.iter_mut().for_each(App::update);
        std::thread::sleep(Duration::from_millis(7));
    }
}
