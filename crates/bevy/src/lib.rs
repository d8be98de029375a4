#![doc = include_str!("../README.md")]
#![deny(missing_docs)]

mod check;
mod constants;
mod effects;
mod game;
#[cfg(feature = "league")]
mod league;
mod observers;
mod party;
mod register;
mod scoreboard;
mod session;
mod simulation;
mod snapshot;
mod vacate;
mod watch;

use std::marker::PhantomData;

use bevy_app::{App, Last, MainScheduleOrder, Plugin, RunFixedMainLoop, RunFixedMainLoopSystems};
use bevy_ecs::prelude::*;

pub use check::DeterminismCheck;
pub use effects::Effect;
pub use game::{PlayerInputs, Players, RollbackGame, RollbackInput, SessionEvent};
#[cfg(feature = "league")]
pub use league::{InLeague, LeagueEvent};
pub use party::{InParty, PartyEvent};
pub use register::RollbackApp;
pub use scoreboard::{Order, Scoreboard};
pub use session::{Leavers, LocalInput, ReadInputs, Session};
pub use simulation::{RollbackFrame, RollbackSchedule, RollbackStartup};
pub use snapshot::{RollbackId, Saved, Snapshot};
pub use watch::Watching;

/// Refreshes the [`Session`] resource, if there is one, once in each update of the app, and leaves its race
/// politely before the app exits.
#[derive(Default)]
pub struct SkidlinePlugin<I>(PhantomData<I>);

impl<I: RollbackInput> Plugin for SkidlinePlugin<I> {
    fn build(&self, app: &mut App) {
        // Where Bevy's own fixed steps run: after all that reads devices, and before `Update`.
        let refresh = (
            party::poll,
            check::poll::<I>,
            watch::refresh::<I>,
            session::refresh::<I>,
            party::score::<I>,
        )
            .chain()
            .in_set(RunFixedMainLoopSystems::FixedMainLoop);
        app.init_schedule(ReadInputs)
            .init_resource::<LocalInput<I>>()
            .init_resource::<Leavers>()
            .add_observer(session::adopt::<I>)
            .add_message::<SessionEvent<I>>()
            .add_message::<PartyEvent>()
            .add_systems(RunFixedMainLoop, refresh)
            .add_systems(session::BeforeExit, session::hold_exit::<I>);
        #[cfg(feature = "league")]
        app.add_message::<LeagueEvent>()
            .add_systems(RunFixedMainLoop, league::poll::<I>.after(session::refresh::<I>))
            .add_systems(session::BeforeExit, league::hold_exit.after(session::hold_exit::<I>));
        app.world_mut().resource_mut::<MainScheduleOrder>().insert_after(Last, session::BeforeExit);
    }
}
