//! The system that advances a race at each refresh, and shows its state in the app's world.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use bevy_app::AppExit;
use bevy_ecs::prelude::*;
use bevy_ecs::schedule::ScheduleLabel;
use skidline_net::Player;

use crate::constants::Constants;
use crate::snapshot::despawn_all_but;
use crate::{RollbackGame, RollbackInput, Snapshot};

/// Runs before each refresh of the session, to set [`LocalInput`].
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadInputs;

/// This player's controls as they are now.
#[derive(Resource, Default)]
pub struct LocalInput<I: RollbackInput>(pub I);

/// Insert it to race. Remove it once it [is done](Player::is_done), and its entities go too.
///
/// To quit the race call [`leave`](Player::leave). Its entities go at once, and the plugin refreshes it
/// unseen while the rest need its vote. An [`AppExit`] does that too, and is held back until it is done.
/// Removing it sooner is as polite, but blocks the app for up to 80 s.
#[derive(Resource)]
pub struct Session<I: RollbackInput>(pub Player<RollbackGame<I>>);

impl<I: RollbackInput> Deref for Session<I> {
    type Target = Player<RollbackGame<I>>;
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<I: RollbackInput> DerefMut for Session<I> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

pub fn refresh<I: RollbackInput>(
    world: &mut World,
    mut shown: Local<Option<Arc<Snapshot>>>,
    mut shown_game: Local<Weak<Constants>>,
) -> Result {
    if world.contains_resource::<Session<I>>() {
        world.run_schedule(ReadInputs);
    }
    let input = world.resource::<LocalInput<I>>().0;
    let session = world.get_resource::<Session<I>>();
    let game = session.map_or_else(Weak::new, |it| Arc::downgrade(&it.game().constants));
    if !game.ptr_eq(&shown_game) && shown.take().is_some() {
        despawn_all_but(&[], world);
    }
    *shown_game = game;
    let Some(mut session) = world.get_resource_mut::<Session<I>>() else { return Ok(()) };
    let state = session.refresh(input)?.state.clone();
    if session.has_left() {
        if shown.take().is_some() {
            despawn_all_but(&[], world);
        }
        return Ok(());
    }
    let news = session.game_mut().take_news();
    if !shown.replace(state.clone()).is_some_and(|shown| Arc::ptr_eq(&shown, &state)) {
        state.restore(world);
    }
    news.into_iter().for_each(|news| news.announce(world));
    Ok(())
}

/// Runs after all else in an update, so that it sees every [`AppExit`] before the runner does.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct BeforeExit;

/// Leaves the race when the app wants to exit, and lets it do so once nobody needs this seat.
pub fn hold_exit<I: RollbackInput>(
    session: Option<ResMut<Session<I>>>,
    mut exits: ResMut<Messages<AppExit>>,
    mut held: Local<Option<AppExit>>,
) {
    match session.filter(|session| !session.is_done()) {
        Some(mut session) if !exits.is_empty() => {
            session.leave();
            *held = exits.drain().chain(held.take()).max_by_key(AppExit::is_error);
        }
        Some(_) => {}
        None => exits.extend(held.take()),
    }
}
