//! A league as a resource, whose news comes as messages.

use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use bevy_app::AppExit;
use bevy_ecs::prelude::*;
use skidline_ranked::{Event, Member};
use skidline_sync::Summary;

use crate::{RollbackInput, Session};

/// How long an exit waits for the league. What is not handed in by then goes at the next launch.
const LAST_TRY: Duration = Duration::from_secs(5);

/// Insert it to be in a league. The plugin polls it, has it follow the [`Session`], and closes it before the app exits.
#[derive(Resource)]
pub struct InLeague(pub Member);

/// News of the league, as a message for the app's systems.
#[derive(Message, Debug)]
pub struct LeagueEvent(pub Event);

impl Deref for InLeague {
    type Target = Member;
    fn deref(&self) -> &Member {
        &self.0
    }
}

impl DerefMut for InLeague {
    fn deref_mut(&mut self) -> &mut Member {
        &mut self.0
    }
}

pub fn poll<I: RollbackInput>(
    mut member: If<ResMut<InLeague>>,
    session: Option<Res<Session<I>>>,
    mut events: MessageWriter<LeagueEvent>,
    mut last: Local<Option<(String, Summary)>>,
) {
    if let Some(session) = session {
        member.follow(&session.0);
        *last = Some((session.roster().race().into(), session.summary()));
    } else if let Some((race, summary)) = last.take()
        && member.race().is_some_and(|it| it.roster.race() == race)
    {
        // A session that is removed has left, so no later launch is to rejoin its race.
        member.report(summary);
        member.end_race();
    }
    events.write_batch(std::iter::from_fn(|| member.poll()).map(LeagueEvent));
}

/// It sees an exit only once no race needs this seat, and so once every paper is on the disk.
pub fn hold_exit(
    member: Option<Res<InLeague>>,
    mut exits: ResMut<Messages<AppExit>>,
    mut held: Local<Option<AppExit>>,
    mut since: Local<Option<Instant>>,
) {
    let has_time = since.is_none_or(|it| it.elapsed() < LAST_TRY);
    let Some(member) = member.filter(|it| has_time && !it.is_closed()) else {
        return exits.extend(held.take());
    };
    *held = exits.drain().chain(held.take()).max_by_key(AppExit::is_error);
    if held.is_some() {
        since.get_or_insert_with(Instant::now);
        member.close();
    }
}
