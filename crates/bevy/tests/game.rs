//! An app as a `Game`, with no network: its state comes back whole, and the usual mistakes are found.

use bevy_app::App;
use bevy_ecs::entity_disabling::Disabled;
use bevy_ecs::prelude::*;
use bevy_time::Time;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_sync::{Frame, Game, Nondeterminism, Seat, check_determinism};

#[derive(Component, Clone, Serialize, Deserialize)]
struct Age(u32);
#[derive(Component, Clone, Serialize, Deserialize)]
struct Follows(RollbackId);
#[derive(Resource, Clone, Default, Serialize, Deserialize)]
struct Sum(u32);
#[derive(Resource, Clone, Serialize, Deserialize)]
struct Pressed;

fn app() -> App {
    let mut app = App::new();
    app.rollback_component::<Age>().rollback_resource::<Sum>();
    app.add_systems(RollbackStartup, |mut commands: Commands| {
        commands.init_resource::<Sum>();
        commands.spawn_batch([Age(1), Age(2), Age(3)]);
    });
    app
}

fn check(app: &mut App) -> Result<Frame, Nondeterminism> {
    let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
    check_determinism(&mut game, 2, 100, |frame, _| Some(frame.0 % 3 == 0))
}

/// Spawns, despawns, inserts and removes, as the first seat's button says.
fn churn(
    mut commands: Commands,
    (inputs, time, pressed): (Res<PlayerInputs<bool>>, Res<Time>, Option<Res<Pressed>>),
    mut all: Query<(&RollbackId, Entity, &mut Age, Has<Follows>)>,
    mut sum: ResMut<Sum>,
) {
    let pressing = inputs[Seat::new(0).unwrap()] == Some(true);
    sum.0 += time.elapsed().as_millis() as u32 + u32::from(pressed.is_some());
    for (&id, entity, mut age, follows) in all.iter_mut().sort::<&RollbackId>() {
        age.0 += 1 + u32::from(follows);
        sum.0 = (sum.0 * 31 + age.0) % 1009;
        match (age.0 > 12, pressing) {
            (true, _) => commands.entity(entity).despawn(),
            (false, true) => drop(commands.entity(entity).insert(Follows(id))),
            (false, false) => drop(commands.entity(entity).remove::<Follows>()),
        }
    }
    if pressing {
        commands.insert_resource(Pressed);
        commands.spawn_batch([Age(0), Age(5)]);
    } else {
        commands.remove_resource::<Pressed>();
    }
}

#[test]
fn spawning_and_removing_are_rolled_back_and_loaded_in_one_race_after_another() {
    let mut app = app();
    app.rollback_component::<Follows>().rollback_resource::<Pressed>();
    app.add_systems(RollbackSchedule, churn);
    let mut ends = Vec::new();
    for _ in 0..2 {
        assert_eq!(check(&mut app), Ok(Frame(99)));
        let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
        let (mut state, mut saved) = (game.start(), Vec::new());
        game.step(&mut state, Frame(0), &[Some(true), None]);
        assert!(state.resource::<Pressed>().is_some());
        game.save(&state, &mut saved);
        assert!(game.load(&saved[1..]).is_none());
        ends.push(saved);
    }
    assert_eq!(ends[0], ends[1]);
}

#[test]
fn a_component_that_is_not_registered_is_found() {
    assert!(
        check(app().rollback_resource::<Pressed>().add_systems(RollbackSchedule, churn)).is_err()
    );
}

#[test]
fn a_resource_that_is_not_registered_is_found() {
    assert!(
        check(app().rollback_component::<Follows>().add_systems(RollbackSchedule, churn)).is_err()
    );
}

#[test]
fn a_query_whose_order_matters_is_found() {
    let first = |all: Query<&Age>, mut sum: ResMut<Sum>| sum.0 = all.iter().next().unwrap().0;
    assert!(check(app().add_systems(RollbackSchedule, first)).is_err());
}

#[test]
fn a_local_is_found() {
    let count = |mut runs: Local<u32>, mut sum: ResMut<Sum>| (*runs, sum.0) = (*runs + 1, *runs);
    assert!(check(app().add_systems(RollbackSchedule, count)).is_err());
}

#[test]
#[should_panic = "indeterminate execution order"]
fn systems_that_conflict_need_an_order() {
    let (add, double) = (|mut sum: ResMut<Sum>| sum.0 += 1, |mut sum: ResMut<Sum>| sum.0 *= 2);
    let _ = check(app().add_systems(RollbackSchedule, (add, double)));
}

#[test]
#[should_panic = "after the first game"]
fn a_system_that_comes_late_does_not_replace_the_others() {
    let mut app = app();
    check(&mut app).unwrap();
    let _ = check(app.add_systems(RollbackStartup, || {}));
}

#[derive(Event)]
struct Scored;

fn score(mut commands: Commands) {
    commands.trigger(Scored);
}

#[test]
fn a_rollback_observer_runs_in_one_race_after_another() {
    let mut app = app();
    app.rollback_observer(|_: On<Scored>, mut sum: ResMut<Sum>| sum.0 += 1);
    app.add_observer(|_: On<Scored>| {}).add_observer(|_: On<Add, Age>| {});
    app.add_systems(RollbackSchedule, score);
    assert_eq!(check(&mut app), Ok(Frame(99)));
    let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
    let mut state = game.start();
    (0..60).for_each(|frame| game.step(&mut state, Frame(frame), &[None; 2]));
    assert_eq!(state.resource::<Sum>().unwrap().0, 60);
}

#[test]
#[should_panic = "an event that only the app observes"]
fn an_observer_in_the_wrong_world_is_refused() {
    let _ = check(app().add_observer(|_: On<Scored>| {}).add_systems(RollbackSchedule, score));
}

#[test]
#[should_panic = "disabled an entity of the state"]
fn a_rollback_system_may_not_disable_an_entity() {
    let disable = |mut commands: Commands, all: Query<Entity, With<Age>>| {
        all.iter().for_each(|entity| _ = commands.entity(entity).insert(Disabled));
    };
    let _ = check(app().add_systems(RollbackSchedule, disable));
}

#[derive(Resource)]
struct Level;

#[test]
fn a_level_that_is_made_after_the_start_is_found() {
    let build = |world: &mut World| match world.resource::<RollbackFrame>().0 {
        Frame(0) => world.insert_resource(Level),
        _ => world.resource_mut::<Sum>().0 = world.contains_resource::<Level>().into(),
    };
    assert!(check(app().add_systems(RollbackSchedule, build)).is_err());
}

#[derive(Resource, Default)]
struct Runs(u32);

#[test]
fn a_count_that_is_not_registered_is_found_though_it_seldom_matters() {
    let count = |world: &mut World| {
        world.get_resource_or_init::<Runs>().0 += 1;
        world.resource_mut::<Sum>().0 = world.resource::<Runs>().0 / 200;
    };
    assert!(check(app().add_systems(RollbackSchedule, count)).is_err());
}

#[derive(Message, Clone)]
struct Born;

#[test]
fn a_message_that_a_rollback_would_make_up_is_found() {
    let greet = |new: Query<(), Added<Age>>, mut born: MessageWriter<Born>| {
        born.write_batch(new.iter().map(|()| Born));
    };
    assert!(check(app().rollback_message::<Born>().add_systems(RollbackSchedule, greet)).is_err());
}

#[test]
fn a_rollback_system_may_clone_an_entity() {
    let clone = |mut commands: Commands, all: Query<(&RollbackId, Entity)>| {
        commands.entity(all.iter().min().unwrap().1).clone_and_spawn();
    };
    assert_eq!(check(app().add_systems(RollbackSchedule, clone)), Ok(Frame(99)));
}

#[test]
fn what_differs_is_named_by_entity_and_type() {
    let count = |mut runs: Local<u32>, mut all: Query<(&RollbackId, &mut Age)>| {
        *runs += 1;
        all.iter_mut().max_by_key(|it| it.0).unwrap().1.0 = *runs;
    };
    let found = check(app().add_systems(RollbackSchedule, count)).unwrap_err();
    assert_eq!(
        found.to_string(),
        "frame 0 differs after a rollback: entity(-1, 2).Age is 4, not 1"
    );
    let mut game = RollbackGame::<bool>::new(app().world_mut(), 2);
    let state = game.start();
    let fields = skidline_sync::Fields::of(&game, &state).to_string();
    assert!(fields.contains("\nScoreboard.over = false\n") && fields.ends_with("\nSum = 0\n"));
}

#[test]
fn two_games_that_take_turns_each_keep_their_own_constants_level_and_seats() {
    #[derive(Resource)]
    struct Track(u32);
    #[derive(Component)]
    struct Slope(u32);
    let build = |track: Res<Track>, mut commands: Commands| _ = commands.spawn(Slope(track.0));
    let roll = |slope: Single<&Slope>,
                (track, players): (Res<Track>, Res<Players>),
                mut sum: ResMut<Sum>| {
        sum.0 += 100 * slope.0 + 10 * track.0 + players.0.len() as u32;
    };
    let mut app = app();
    app.add_systems(RollbackStartup, build).add_systems(RollbackSchedule, roll);
    let mut races = [2, 3].map(|n| {
        let mut game = RollbackGame::<bool>::new(app.world_mut(), n).with_constant(Track(n as u32));
        (game.start(), game, vec![None; n])
    });
    for frame in [0, 1, 2].map(Frame) {
        races.iter_mut().for_each(|(state, game, inputs)| game.step(state, frame, inputs));
    }
    assert_eq!(races.map(|it| it.0.resource::<Sum>().unwrap().0), [666, 999]);
}
