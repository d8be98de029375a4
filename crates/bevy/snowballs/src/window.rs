//! The window: the keyboard, and sprites for whatever the plugin puts in the app's world.

use bevy::prelude::*;
use skidline_bevy::{LocalInput, ReadInputs, RollbackId, Session};
use skidline_sync::{MAX_SEATS, Seat};

use crate::game::{Controls, FIELD, FRAMES, Hit, Hits, Player, Position, RADIUS, Snowball};

const NAMES: [&str; MAX_SEATS] = [
    "red",
    "green",
    "violet",
    "amber",
    "cyan",
    "pink",
    "lime",
    "blue",
    "dark red",
    "dark green",
    "dark violet",
    "brown",
];

pub fn plugin(app: &mut App) {
    let window = Window { title: "Snowballs".into(), resolution: (840, 640).into(), ..default() };
    let window = WindowPlugin { primary_window: Some(window), ..default() };
    app.add_plugins(DefaultPlugins.set(window))
        .add_systems(Startup, scenery)
        .add_systems(ReadInputs, read_keys)
        .add_systems(Update, ((dress, place).chain(), splash, fade, caption));
}

fn colour(seat: Seat) -> Color {
    // The hues repeat after eight.
    Color::hsl(135.0 * seat.index() as f32 % 360.0, 0.8, if seat.index() < 8 { 0.45 } else { 0.22 })
}

fn square(colour: Color, side: i32) -> Sprite {
    Sprite::from_color(colour, Vec2::splat(side as f32))
}

fn scenery(mut commands: Commands) {
    commands.spawn(Camera2d);
    commands.spawn(Sprite::from_color(Color::srgb(0.85, 0.9, 0.95), 2.0 * FIELD.as_vec2()));
    commands.spawn((Text2d::default(), Transform::from_xyz(0.0, 290.0, 0.0)));
}

fn read_keys(keys: Res<ButtonInput<KeyCode>>, mut input: ResMut<LocalInput<Controls>>) {
    use KeyCode::*;
    // A tap may begin and end between two refreshes.
    let held = |key| i32::from(keys.pressed(key) || keys.just_pressed(key));
    let run = IVec2::new(held(ArrowRight) - held(ArrowLeft), held(ArrowUp) - held(ArrowDown));
    input.0 = Controls { run, throw: held(Space) == 1 };
}

/// On every change, because after a rollback the same entity may be someone else's snowball.
fn dress(
    mut commands: Commands,
    players: Query<(Entity, &Player), Changed<Player>>,
    balls: Query<(Entity, &Snowball), Changed<Snowball>>,
) {
    let players =
        players.iter().map(|(entity, it)| (entity, square(colour(it.seat), RADIUS * 3 / 2)));
    let balls = balls.iter().map(|(entity, it)| (entity, square(colour(it.by), 10)));
    commands.insert_batch(Vec::from_iter(players.chain(balls)));
}

fn place(
    session: Res<Session<Controls>>,
    mut all: Query<(&RollbackId, &Position, &mut Transform)>,
) {
    let view = session.view();
    for (&id, now, mut transform) in &mut all {
        let before: &Position = view.previous.component(id).unwrap_or(now);
        transform.translation = before.0.as_vec2().lerp(now.0.as_vec2(), view.fraction).extend(2.0);
    }
}

#[derive(Component)]
struct Splash;

fn splash(mut commands: Commands, mut hits: MessageReader<Hit>) {
    for hit in hits.read() {
        let at = Transform::from_translation(hit.at.as_vec2().extend(1.0));
        commands.spawn((Splash, square(colour(hit.by).with_alpha(0.5), 3 * RADIUS), at));
    }
}

fn fade(mut commands: Commands, time: Res<Time>, all: Query<(Entity, &mut Sprite), With<Splash>>) {
    for (entity, mut sprite) in all {
        match sprite.color.alpha() - time.delta_secs() {
            ..=0.0 => commands.entity(entity).despawn(),
            alpha => sprite.color.set_alpha(alpha),
        }
    }
}

fn caption(session: Res<Session<Controls>>, hits: Res<Hits>, mut text: Single<&mut Text2d>) {
    let score = |seat: Seat| format!("   {} {}", NAMES[seat.index()], hits.0[seat.index()]);
    let scores = String::from_iter(session.roster().seats().iter().map(score));
    let left = (FRAMES - session.view().frame.0) / 60;
    let (me, status) = (NAMES[session.seat().index()], session.view().status);
    text.0 = format!("You are {me}: arrows run, space throws.\n{status:?}   {left} s{scores}");
}
