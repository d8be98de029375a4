//! One ranked race of a game in which the most presses win: `ranked FOLDER URL`. After a crash, the same command rejoins it.

use std::time::Duration;

use bevy_app::{App, AppExit, ScheduleRunnerPlugin, Update};
use bevy_ecs::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_bevy::*;
use skidline_net::JoinError;
use skidline_ranked::{Entry, Event, Member, Options};
use skidline_sync::MAX_SEATS;

#[derive(Resource)]
struct Seconds(u32);

#[derive(Resource, Clone, Default, Serialize, Deserialize)]
struct Presses([u32; MAX_SEATS]);

fn press(
    (frame, seconds): (Res<RollbackFrame>, Res<Seconds>),
    (players, inputs): (Res<Players>, Res<PlayerInputs<bool>>),
    mut presses: ResMut<Presses>,
    mut board: ResMut<Scoreboard>,
) {
    for seat in players.0.iter().filter(|&seat| inputs[seat] == Some(true)) {
        presses.0[seat.index()] += 1;
    }
    board.standings = players.0.iter().collect();
    board.standings.sort_by_key(|seat| !presses.0[seat.index()]);
    board.over = frame.0.0 >= 60 * seconds.0 as i32;
}

fn hear(mut events: MessageReader<LeagueEvent>, mut commands: Commands) {
    for LeagueEvent(event) in events.read() {
        println!("{event}");
        match event {
            Event::Ready | Event::CalledOff => commands.queue(queue),
            Event::Called => commands.queue(race),
            Event::Failed(_) => _ = commands.write_message(AppExit::error()),
            _ => {}
        }
    }
}

fn queue(world: &mut World) {
    world
        .remove_resource::<Session<bool>>()
        .into_iter()
        .for_each(|called_off| called_off.0.abandon());
    world.resource_mut::<InLeague>().queue(Entry { choice: "thumbs".into(), ..Entry::default() });
}

fn race(world: &mut World) -> Result {
    world.resource_scope(|world, mut league: Mut<InLeague>| {
        let race = league.race().ok_or("there is no race")?;
        let drawn = usize::from(race.call.seed()[0]) % race.call.entrants.len();
        println!("The seed draws the choice {:?}", race.call.entrants[drawn].choice);
        let game = RollbackGame::<bool>::new(world, race.call.entrants.len());
        match race.start(game.with_constant(Seconds(race.call.seconds)), race.config()) {
            Err(JoinError::AlreadyOver(_)) => _ = world.write_message(AppExit::Success),
            started => world.insert_resource(Session(started?)),
        }
        Ok(())
    })
}

/// The plugin hands in the result before the app exits.
fn finish(session: If<Res<Session<bool>>>, mut exits: MessageWriter<AppExit>) {
    if session.is_done() {
        exits.write(AppExit::Success);
    }
}

fn main() -> Result<AppExit> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [data, url] = &args[..] else { return Err("usage: ranked FOLDER URL".into()) };
    let member = Member::open(Options {
        url: url.clone(),
        data: data.into(),
        trace: true,
        ..Options::default()
    })?;
    let display = ScheduleRunnerPlugin::run_loop(Duration::from_secs(1) / 60);
    let mut app = App::new();
    app.add_plugins((display, SkidlinePlugin::<bool>::default())).insert_resource(InLeague(member));
    app.rollback_resource::<Presses>().add_systems(RollbackSchedule, press);
    app.add_systems(RollbackStartup, |mut commands: Commands| commands.init_resource::<Presses>());
    app.add_systems(ReadInputs, |mut input: ResMut<LocalInput<bool>>| input.0 ^= true);
    Ok(app.add_systems(Update, (hear, finish)).run())
}
