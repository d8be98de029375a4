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
/// Removing it sooner is as polite: it then stays on among the [`Leavers`].
#[derive(Resource)]
pub struct Session<I: RollbackInput>(pub Player<RollbackGame<I>>);

/// The sessions that were removed while their races still needed them, each on a thread of its own.
///
/// An app has one rollback world, so a new race takes turns with them. If your level is slow to make, wait for `is_done`.
#[derive(Resource, Default)]
pub struct Leavers(pub skidline_net::Leavers);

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
    let has_left = session.has_left() && !session.is_unranked();
    let news = session.game_mut().take_news();
    let tell = |it: &skidline_sync::Effect| Some((session.game().tellers.get(it.id)?, *it));
    for (tell, effect) in Vec::from_iter(session.view().effects.iter().filter_map(tell)) {
        tell(world, effect.frame, effect.stage);
    }
    if has_left {
        if shown.take().is_some() {
            despawn_all_but(&[], world);
        }
        return Ok(());
    }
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
    mut session: Option<ResMut<Session<I>>>,
    leavers: Res<Leavers>,
    mut exits: ResMut<Messages<AppExit>>,
    mut held: Local<Option<AppExit>>,
) {
    let racing = session.as_mut().filter(|session| !session.is_done());
    if racing.is_none() && leavers.0.is_done() {
        return exits.extend(held.take());
    }
    *held = exits.drain().chain(held.take()).max_by_key(AppExit::is_error);
    racing.filter(|_| held.is_some()).into_iter().for_each(|session| session.leave());
}

pub fn adopt<I: RollbackInput>(
    _: On<Insert, Session<I>>,
    mut session: ResMut<Session<I>>,
    leavers: Res<Leavers>,
) {
    leavers.0.adopt(&mut session.0);
}
