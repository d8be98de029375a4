//! The rules: everyone runs about and throws snowballs, and whoever has hit most wins.

use bevy::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::{
    PlayerInputs, Players, RollbackApp, RollbackFrame, RollbackId, RollbackSchedule,
    RollbackStartup, Scoreboard, SkidlinePlugin,
};
use skidline_sync::{Input, MAX_SEATS, Seat};

/// From the middle of the field to its corner.
pub const FIELD: IVec2 = IVec2::new(400, 260);
pub const RADIUS: i32 = 22;
pub const FRAMES: i32 = 15 * 60;
const RUN: i32 = 3;
const THROW: i32 = 9;
const RELOAD: u8 = 30;

/// Each axis of `run` is -1, 0 or 1.
#[derive(Clone, Copy, Default)]
pub struct Controls {
    pub run: IVec2,
    pub throw: bool,
}

impl Input for Controls {
    const BUTTONS: u64 = 0b11111;

    fn to_bits(self) -> u64 {
        let Controls { run, throw } = self;
        let buttons = [run.x > 0, run.x < 0, run.y > 0, run.y < 0, throw];
        buttons.iter().rfold(0, |bits, &held| bits << 1 | u64::from(held))
    }

    fn from_bits(bits: u64) -> Controls {
        let held = |button: u8| (bits >> button & 1) as i32;
        Controls { run: IVec2::new(held(0) - held(1), held(2) - held(3)), throw: held(4) == 1 }
    }
}

#[derive(Component, Clone, Copy, Serialize, Deserialize)]
pub struct Position(pub IVec2);

#[derive(Component, Clone, Serialize, Deserialize)]
pub struct Player {
    pub seat: Seat,
    facing: IVec2,
    reload: u8,
}

#[derive(Component, Clone, Serialize, Deserialize)]
pub struct Snowball {
    pub by: Seat,
    velocity: IVec2,
}

#[derive(Resource, Clone, Default, Serialize, Deserialize)]
pub struct Hits(pub [u32; MAX_SEATS]);

#[derive(Message, Clone, Debug)]
pub struct Throw {
    pub frame: i32,
    pub by: Seat,
}

#[derive(Message, Clone, Debug)]
pub struct Hit {
    pub frame: i32,
    pub by: Seat,
    pub at: IVec2,
}

pub fn plugin(app: &mut App) {
    app.add_plugins(SkidlinePlugin::<Controls>::default())
        .rollback_component::<Position>()
        .rollback_component::<Player>()
        .rollback_component::<Snowball>()
        .rollback_resource::<Hits>()
        .rollback_message::<Throw>()
        .rollback_message::<Hit>()
        .add_systems(RollbackStartup, line_up)
        .add_systems(RollbackSchedule, (run_and_throw, fly, score).chain());
}

fn line_up(mut commands: Commands, players: Res<Players>) {
    commands.init_resource::<Hits>();
    for seat in players.0 {
        let (side, row) = (seat.index() as i32 % 2 * 2 - 1, seat.index() as i32 / 2);
        let player = Player { seat, facing: IVec2::new(-side, 0), reload: RELOAD };
        commands.spawn((
            player,
            Position(IVec2::new(side * (300 - row / 4 * 120), row % 4 * 120 - 180)),
        ));
    }
}

fn run_and_throw(
    mut commands: Commands,
    (frame, inputs): (Res<RollbackFrame>, Res<PlayerInputs<Controls>>),
    mut players: Query<(&RollbackId, &mut Player, &mut Position)>,
    mut throws: MessageWriter<Throw>,
) {
    // Sorted, because the order of spawning is part of the state.
    for (_, mut player, mut at) in players.iter_mut().sort::<&RollbackId>() {
        let Controls { run, throw } = inputs[player.seat].unwrap_or_default();
        at.0 = (at.0 + run * RUN).clamp(RADIUS - FIELD, FIELD - RADIUS);
        player.reload = player.reload.saturating_sub(1);
        if run != IVec2::ZERO {
            player.facing = run;
        }
        if throw && player.reload == 0 {
            player.reload = RELOAD;
            commands.spawn((Snowball { by: player.seat, velocity: player.facing * THROW }, *at));
            throws.write(Throw { frame: frame.0.0, by: player.seat });
        }
    }
}

fn fly(
    mut commands: Commands,
    frame: Res<RollbackFrame>,
    mut balls: Query<(Entity, &Snowball, &mut Position), Without<Player>>,
    players: Query<(&Player, &Position)>,
    mut hits: MessageWriter<Hit>,
) {
    for (entity, ball, mut at) in &mut balls {
        at.0 += ball.velocity;
        let near = |target: &Position| target.0.distance_squared(at.0) < RADIUS * RADIUS;
        let hit = players.iter().any(|(player, target)| player.seat != ball.by && near(target));
        if hit {
            hits.write(Hit { frame: frame.0.0, by: ball.by, at: at.0 });
        }
        if hit || at.0.abs().cmpgt(FIELD).any() {
            commands.entity(entity).despawn();
        }
    }
}

fn score(
    (frame, players): (Res<RollbackFrame>, Res<Players>),
    mut new: MessageReader<Hit>,
    mut hits: ResMut<Hits>,
    mut scoreboard: ResMut<Scoreboard>,
) {
    new.read().for_each(|hit| hits.0[hit.by.index()] += 1);
    scoreboard.standings = Vec::from_iter(players.0);
    scoreboard.standings.sort_by_key(|seat| !hits.0[seat.index()]);
    scoreboard.over = frame.0.0 + 1 == FRAMES;
}

#[test]
fn the_game_is_deterministic() {
    let mut app = App::new();
    let mut game = skidline_bevy::RollbackGame::new(app.add_plugins(plugin).world_mut(), MAX_SEATS);
    let mash = |frame: skidline_sync::Frame, seat: Seat| {
        Some(Controls::from_bits((frame.0 as u64 / 20 + 1) * (seat.index() as u64 * 2 + 7)))
    };
    skidline_sync::check_determinism(&mut game, MAX_SEATS, FRAMES as u32, mash).unwrap();
}
