//! The game of the Bevy races in `fixtures`. Never change it.

use bevy_app::App;
use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_sync::Seat;

#[derive(Component, Clone, Serialize, Deserialize)]
struct Climber {
    seat: Seat,
    height: i32,
}

fn line_up(mut commands: Commands, players: Res<Players>) {
    commands.spawn_batch(players.0.iter().map(|seat| Climber { seat, height: 0 }));
}

/// The last seat draws with the one before it, so that every field of the scoreboard is in use.
fn climb(
    (frame, inputs): (Res<RollbackFrame>, Res<PlayerInputs<bool>>),
    players: Res<Players>,
    all: Query<&mut Climber>,
    mut board: ResMut<Scoreboard>,
) {
    for mut climber in all {
        climber.height += i32::from(inputs[climber.seat] == Some(true));
        if climber.height >= 60 + climber.seat.index() as i32 {
            board.finished_at[climber.seat.index()].get_or_insert(frame.0);
        }
    }
    board.standings = players.0.iter().collect();
    board.details.tied = players.0.iter().last().into_iter().collect();
    board.details.payload = vec![200];
    board.over = frame.0.0 == 180;
}

pub fn app() -> App {
    let mut app = App::new();
    app.add_plugins(SkidlinePlugin::<bool>::default())
        .rollback_component::<Climber>()
        .add_systems(RollbackStartup, line_up)
        .add_systems(RollbackSchedule, climb);
    app
}
