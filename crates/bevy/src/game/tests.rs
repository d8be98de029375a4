use bevy_app::App;
use bevy_ecs::entity_disabling::Disabled;

use super::*;
use crate::{RollbackApp, RollbackFrame, RollbackId, RollbackSchedule, RollbackStartup};

#[derive(Message, Clone, Debug, PartialEq)]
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
