//! Messages that the app gets as soon as they are guessed. The session knows each by a hash.

use std::any::TypeId;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bevy_ecs::prelude::*;
use skidline_sync::{Frame, Stage};

/// No effect stays unconfirmed for so many frames, even through a repair.
const FORGOTTEN_AFTER: i32 = 2000;

/// News of a [`rollback_effect`](crate::RollbackApp::rollback_effect), for the app's systems.
#[derive(Message, Clone, Debug, PartialEq)]
pub struct Effect<M: Message> {
    /// What the rollback system wrote.
    pub message: M,
    /// The frame that it was first predicted in.
    pub frame: Frame,
    /// What has become of it.
    pub stage: Stage,
}

/// Writes the [`Effect`] of one message to the app's world.
pub type Teller = Arc<dyn Fn(&mut World, Frame, Stage) + Send + Sync>;

/// The messages of one type that the last frame wrote.
pub fn written<M: Message + Clone + Hash>(world: &World) -> Vec<(u64, Teller)> {
    let messages = world.resource::<Messages<M>>().iter_current_update_messages().cloned();
    Vec::from_iter(messages.map(|message| {
        let mut hasher = DefaultHasher::new();
        (TypeId::of::<M>(), &message).hash(&mut hasher);
        let tell = move |app: &mut World, frame, stage| {
            app.write_message(Effect { message: message.clone(), frame, stage });
        };
        (hasher.finish(), Arc::new(tell) as Teller)
    }))
}

/// Each recent effect, and the frame that last had it.
#[derive(Default)]
pub struct Tellers(HashMap<u64, (Frame, Teller)>);

impl Tellers {
    pub fn remember(&mut self, frame: Frame, effects: &[(u64, Teller)]) {
        self.0.extend(effects.iter().map(|(id, tell)| (*id, (frame, tell.clone()))));
    }

    pub fn get(&self, id: u64) -> Option<Teller> {
        Some(self.0.get(&id)?.1.clone())
    }

    pub fn handle_settled(&mut self, frame: Frame) {
        if frame.0 % 256 == 0 {
            self.0.retain(|_, (last, _)| frame - *last < FORGOTTEN_AFTER);
        }
    }
}
