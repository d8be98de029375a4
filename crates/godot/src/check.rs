//! The paced check of determinism, and the search for a desync.

use godot::prelude::*;
use skidline_sync::{Frame, MAX_SEATS, PacedCheck, Seat, check_determinism};

use crate::convert::{path, text};
use crate::script::Script;
use crate::{Failure, noted};

type Inputs = Box<dyn FnMut(Frame, Seat) -> Option<u64>>;

/// Finds what a rollback, saving and loading, or a frame of the engine's own would change in a game. Add it to the tree, and `run` it.
#[derive(GodotClass)]
#[class(init, base = Node)]
pub struct SkidlineCheck {
    base: Base<Node>,
    #[var]
    last_error: GString,
    check: Option<PacedCheck<Script, Inputs>>,
    /// Why it could not begin. That too is told by the signal, so that nobody awaits it for ever.
    refusal: Option<GString>,
}

#[godot_api]
impl INode for SkidlineCheck {
    fn physics_process(&mut self, _delta: f64) {
        let verdict = self.check.as_mut().and_then(|check| {
            let found = check.poll()?.err().map(text);
            Some(check.game().mistake().map(text).or(found).unwrap_or_default())
        });
        if let Some(problem) = verdict.or(self.refusal.take()) {
            self.check = None;
            self.base_mut().emit_signal("finished", &[problem.to_variant()]);
        }
    }
}

fn prepare(
    game: Gd<Object>,
    seats: i64,
    input: Callable,
) -> Result<(Script, usize, Inputs), Failure> {
    let seats = usize::try_from(seats).ok().filter(|it| (1..=MAX_SEATS).contains(it));
    if !input.is_valid() {
        return Err("the check's input is no function".into());
    }
    let script = Script::new(game, &GString::new())?;
    let blame = script.blamer();
    let input = move |frame: Frame, seat: Seat| {
        let given = input.callv(&varray![frame.0, u8::from(seat)]);
        let bits = (!given.is_nil()).then(|| given.try_to().map(i64::cast_unsigned))?;
        bits.map_err(|_| blame(format!("the check's input is {given}, and not an int or null")))
            .ok()
    };
    Ok((script, seats.ok_or("seats is not between 1 and 12")?, Box::new(input)))
}

#[godot_api]
impl SkidlineCheck {
    #[signal]
    fn finished(problem: GString);

    #[func]
    fn run(&mut self, game: Gd<Object>, seats: i64, frames: u32, input: Callable) {
        let prepared = noted(&mut self.last_error, prepare(game, seats, input));
        self.check =
            prepared.map(|(game, seats, input)| PacedCheck::new(game, seats, frames, input));
        self.refusal = self.check.is_none().then(|| self.last_error.clone());
    }

    #[func]
    fn state(&self) -> VarDictionary {
        self.check.as_ref().and_then(|it| Some(it.state()?.copy())).unwrap_or_default()
    }

    /// In one call, and so blind to all that the engine keeps.
    #[func]
    fn at_once(game: Gd<Object>, seats: i64, frames: u32, input: Callable) -> GString {
        let check = |(mut game, seats, input): (Script, _, _)| {
            let found = check_determinism(&mut game, seats, frames, input).err().map(text);
            game.mistake().map(text).or(found).unwrap_or_default()
        };
        prepare(game, seats, input).map_or_else(text, check)
    }

    #[func]
    fn find_desync(game: Gd<Object>, folders: PackedStringArray) -> GString {
        let folders = Vec::from_iter(folders.as_slice().iter().map(path));
        let find = || -> Result<GString, Failure> {
            Script::new(game.clone(), &GString::new())?;
            Ok(text(skidline_net::find_desync(&folders, |rules| {
                Script::of_rules(game.clone(), rules)
            })?))
        };
        find().unwrap_or_else(text)
    }
}
