//! Skidline's addon for Godot 4. `README.md` is its manual.
//!
//! Each class only converts, and turns news into signals. A signal is emitted only once its node can be called again.

mod check;
mod convert;
mod league;
mod party;
mod race;
mod script;
mod settings;
mod spectator;

use godot::prelude::*;

struct Skidline;

#[gdextension]
unsafe impl ExtensionLibrary for Skidline {}

type Failure = Box<dyn std::error::Error>;

/// A signal's name and arguments.
type Signal = (&'static str, Vec<Variant>);

/// Races are refreshed before any of the game's own nodes draws them, and go on while the tree is paused.
fn run_first(node: &mut Node) {
    node.set_process_priority(-100);
    node.set_process_mode(godot::classes::node::ProcessMode::ALWAYS);
}

/// Prints a failure, and keeps it for the node's `last_error`.
fn noted<T>(last_error: &mut GString, outcome: Result<T, Failure>) -> Option<T> {
    let note = |error: Failure| {
        godot_error!("Skidline: {error}");
        *last_error = GString::from(&error.to_string());
    };
    outcome.map_err(note).ok()
}
