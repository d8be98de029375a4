//! A party as a resource, whose news comes as messages.

use std::ops::{Deref, DerefMut};

use bevy_ecs::prelude::*;
use skidline_sync::Ending;

use crate::{RollbackInput, Session};

/// Insert it to be in a party, and remove it to leave. The plugin polls it, and scores each [`Session`] that it has started.
#[derive(Resource)]
pub struct InParty(pub skidline_party::Party);

/// News of the party, as a message for the app's systems.
#[derive(Message, Clone, Debug)]
pub struct PartyEvent(pub skidline_party::Event);

impl Deref for InParty {
    type Target = skidline_party::Party;
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for InParty {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

pub fn poll(mut party: If<ResMut<InParty>>, mut events: MessageWriter<PartyEvent>) {
    events.write_batch(std::iter::from_fn(|| party.poll()).map(PartyEvent));
}

pub fn score<I: RollbackInput>(
    mut party: If<ResMut<InParty>>,
    session: If<Res<Session<I>>>,
    mut scored: Local<String>,
) -> Result {
    let race = session.roster().race();
    if let Some(result) = session.ending().and_then(Ending::result)
        && *scored != race
    {
        *scored = race.into();
        if party.last_start().is_some_and(|it| it.roster().race() == race) {
            party.score(result)?;
        }
    }
    Ok(())
}
