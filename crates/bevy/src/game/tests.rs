use bevy_app::App;
use bevy_ecs::entity_disabling::Disabled;

use super::*;
use crate::{RollbackApp, RollbackFrame, RollbackId, RollbackSchedule, RollbackStartup};

#[derive(Message, Clone, Debug, PartialEq, Hash)]
struct Bang(i32);

#[test]
fn a_message_reaches_the_app_once_and_only_from_a_final_frame() {
    let bang = |frame: Res<RollbackFrame>, mut bangs: MessageWriter<Bang>| {
        bangs.write(Bang(frame.0.0));
    };
    let mut app = App::new();
    app.rollback_message::<Bang>().add_systems(RollbackSchedule, bang);
    let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
    let mut state = game.start();
    game.step(&mut state.clone(), Frame(7), &[None; 2]);
    // Frame 1 comes twice, as it may after a load.
    for frame in [0, 1, 1, 2].map(Frame) {
        game.step(&mut state, frame, &[None; 2]);
        game.settled(frame, &[None; 2], &state);
    }
    game.take_news().into_iter().for_each(|news| news.announce(app.world_mut()));
    let heard = Vec::from_iter(app.world_mut().resource_mut::<Messages<Bang>>().drain());
    assert_eq!(heard, [Bang(0), Bang(1), Bang(2)]);
}

#[derive(Component, Clone, serde::Serialize, serde::Deserialize)]
struct Coin;

#[test]
fn a_copy_that_the_app_disables_stays_one_and_goes_with_the_race() {
    let mut app = App::new();
    app.rollback_component::<Coin>();
    app.add_systems(RollbackStartup, |mut commands: Commands| _ = commands.spawn(Coin));
    let state = RollbackGame::<bool>::new(app.world_mut(), 2).start();
    let world = app.world_mut();
    let mut copies = world.query_filtered::<Entity, (With<RollbackId>, Allow<Disabled>)>();
    for _ in 0..3 {
        state.restore(world);
        let copy = copies.single(world).unwrap();
        world.entity_mut(copy).insert(Disabled);
    }
    crate::snapshot::despawn_all_but(&[], world);
    assert_eq!(copies.iter(world).count(), 0);
}

#[test]
fn neither_a_clone_of_a_copy_nor_its_id_takes_its_place() {
    let mut app = App::new();
    app.rollback_component::<Coin>();
    app.add_systems(RollbackStartup, |mut commands: Commands| _ = commands.spawn(Coin));
    let state = RollbackGame::<bool>::new(app.world_mut(), 2).start();
    let world = app.world_mut();
    state.restore(world);
    let (copy, &id) = world.query::<(Entity, &RollbackId)>().single(world).unwrap();
    let others = [world.entity_mut(copy).clone_and_spawn(), world.spawn((id, Disabled)).id()];
    [copy, others[0]].iter().for_each(|&it| _ = world.entity_mut(it).remove::<Coin>());
    state.restore(world);
    assert!(world.entity(copy).contains::<Coin>());
    crate::snapshot::despawn_all_but(&[], world);
    assert_eq!(others.map(|it| world.entity(it).contains::<Coin>()), [false; 2]);
}

#[derive(Component, Clone, serde::Serialize, serde::Deserialize)]
#[component(on_add = whistle)]
struct Ball;

fn whistle(mut world: bevy_ecs::world::DeferredWorld, _: bevy_ecs::lifecycle::HookContext) {
    world.write_message(Bang(0));
}

#[test]
fn a_rollback_or_a_new_race_sets_off_no_observer_and_sends_no_message_or_effect() {
    let throw = |mut commands: Commands, balls: Query<Entity, With<Ball>>| {
        balls.iter().for_each(|it| commands.entity(it).despawn());
        commands.spawn(Ball);
    };
    let pay = |_: On<Remove, Ball>, mut commands: Commands| _ = commands.spawn(Coin);
    let mut app = App::new();
    app.rollback_component::<Ball>().rollback_component::<Coin>().rollback_effect::<Bang>();
    app.rollback_observer(|_: On<Add, Ball>, mut out: MessageWriter<Bang>| _ = out.write(Bang(1)));
    app.add_systems(RollbackStartup, move |mut commands: Commands| _ = commands.add_observer(pay));
    app.add_systems(RollbackSchedule, throw);
    for _ in 0..2 {
        let mut game = RollbackGame::<bool>::new(app.world_mut(), 2);
        let mut state = game.start();
        for frame in (0..3).map(Frame) {
            game.step(&mut state.clone(), frame, &[None; 2]);
            game.step(&mut state, frame, &[None; 2]);
            assert_eq!(state.effects.len(), 2);
            game.settled(frame, &[None; 2], &state);
        }
        game.take_news().into_iter().for_each(|news| news.announce(app.world_mut()));
        let mut heard = app.world_mut().resource_mut::<Messages<Bang>>();
        assert_eq!(Vec::from_iter(heard.drain().map(|it| it.0)), [0, 1].repeat(3));
        skidline_sync::check_determinism(&mut game, 2, 20, |_, _| None).unwrap();
    }
}
