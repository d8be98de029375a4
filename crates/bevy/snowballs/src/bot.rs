//! A player with no window. It sees the app's world, as a person would.

use std::time::Duration;

use bevy::app::ScheduleRunnerPlugin;
use bevy::prelude::*;
use skidline_bevy::{LocalInput, ReadInputs, Session};

use crate::game::{Controls, Player, Position};

pub fn plugin(app: &mut App) {
    let runner = ScheduleRunnerPlugin::run_loop(Duration::from_secs(1) / 60);
    app.add_plugins(MinimalPlugins.set(runner)).add_systems(ReadInputs, chase);
}

/// Goes for another player every two seconds, and backs off to aim.
fn chase(
    session: Res<Session<Controls>>,
    players: Query<(&Player, &Position)>,
    mut input: ResMut<LocalInput<Controls>>,
) {
    let (me, seats) = (session.seat().index(), session.roster().seats().len());
    let frame = session.view().frame.0.max(0) as usize;
    let target = (me + 1 + (frame / 120 + me) % (seats - 1)) % seats;
    let at = |seat| players.iter().find(|it| it.0.seat.index() == seat).map(|it| it.1.0);
    let gap = at(target).unwrap_or_default() - at(me).unwrap_or_default();
    let towards = (gap / 30).signum();
    let retreats = (frame + 25 * me) % 100 < 40;
    let run = if retreats { (-gap).signum() } else { towards };
    input.0 = Controls { run, throw: !retreats };
}
