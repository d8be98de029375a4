//! The games of one app share nothing: each plays as it would in a process of its own.

use bevy_app::App;
use bevy_ecs::entity_disabling::Disabled;
use bevy_ecs::lifecycle::HookContext;
use bevy_ecs::prelude::*;
use bevy_ecs::world::DeferredWorld;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_sync::{Frame, Game, check_determinism};

#[derive(Resource)]
struct Track(u32);
#[derive(Resource)]
struct Rain;
#[derive(Resource)]
struct Level(u32);

impl FromWorld for Level {
    fn from_world(world: &mut World) -> Level {
        Level(world.resource::<Track>().0)
    }
}

#[derive(Component)]
struct Wall(u32);

#[derive(Component)]
#[component(on_remove = leave_rubble)]
struct Tower;

fn leave_rubble(mut world: DeferredWorld, _: HookContext) {
    world.commands().spawn(Wall(100));
}

/// All that a frame could see of its race.
#[derive(Resource, Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Seen {
    level: u32,
    walls: u32,
    seats: usize,
    rain: bool,
}

fn app() -> App {
    let build = |mut commands: Commands, track: Res<Track>| {
        commands.init_resource::<Level>();
        commands.spawn((Wall(track.0), Disabled));
        commands.spawn(Tower);
    };
    let look = |mut commands: Commands,
                (level, players, rain): (Res<Level>, Res<Players>, Option<Res<Rain>>),
                walls: Query<&Wall, Allow<Disabled>>| {
        let (walls, seats) = (walls.iter().map(|it| it.0).sum(), players.0.len());
        commands.insert_resource(Seen { level: level.0, walls, seats, rain: rain.is_some() });
    };
    let mut app = App::new();
    app.rollback_resource::<Seen>();
    app.add_systems(RollbackStartup, build).add_systems(RollbackSchedule, look);
    app
}

const WET: Seen = Seen { level: 1, walls: 1, seats: 2, rain: true };
const DRY: Seen = Seen { level: 2, walls: 2, seats: 3, rain: false };

fn game(app: &mut App, race: &Seen) -> RollbackGame<bool> {
    let game = RollbackGame::new(app.world_mut(), race.seats).with_constant(Track(race.level));
    if race.rain { game.with_constant(Rain) } else { game }
}

#[test]
fn a_race_has_nothing_of_the_last() {
    let mut app = app();
    for race in [WET, DRY, WET] {
        let mut game = game(&mut app, &race);
        let mut state = game.start();
        game.step(&mut state, Frame(0), &vec![None; race.seats]);
        assert_eq!(state.resource(), Some(&race));
        check_determinism(&mut game, race.seats, 20, |_, _| None).unwrap();
    }
}

#[test]
fn a_leaver_keeps_its_race_while_the_next_one_runs() {
    let mut app = app();
    let mut games = [WET, DRY].map(|race| {
        let mut game = game(&mut app, &race);
        (game.start(), game, race)
    });
    for frame in (0..3).map(Frame) {
        for (state, game, race) in &mut games {
            game.step(state, frame, &vec![None; race.seats]);
            assert_eq!(state.resource(), Some(&*race));
        }
    }
}

#[test]
fn no_rejoin_builds_the_level_again() {
    let (built, builds) = std::sync::mpsc::channel();
    let mut app = App::new();
    app.add_systems(RollbackStartup, move || built.send(()).unwrap());
    let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
    let (start, mut saved) = (game.start(), Vec::new());
    game.save(&start, &mut saved);
    for frame in [0, 121, 241].map(Frame) {
        game.step(&mut game.load(&saved).unwrap(), frame, &[None; 2]);
    }
    assert_eq!(builds.try_iter().count(), 1);
}
