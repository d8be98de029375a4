//! The checks of a game's determinism: in one call, and paced.

use std::ffi::c_void;

use skidline_sync::{self as sync, Frame, PacedCheck, Seat};

use crate::boundary::{Code, Failure, fill, guard};
use crate::game::Game;
use crate::handles::Table;

/// A check of determinism that lets the engine's own frames come between its steps. Never 0, and never reused.
pub type Check = u64;

type Inputs = Box<dyn FnMut(Frame, Seat) -> Option<u64> + Send>;

static CHECKS: Table<PacedCheck<Game, Inputs>> = Table::new("check");

fn inputs(
    game: Game,
    input: Option<unsafe extern "C" fn(*mut c_void, i32, u8) -> u64>,
) -> Result<Inputs, Failure> {
    let input = input.ok_or_else(|| Code::BadArgument.of("input is null"))?;
    Ok(Box::new(move |frame, seat| {
        let game = &game;
        Some(unsafe { input(game.user, frame.0, seat.into()) })
    }))
}

/// Plays the game alone, rolling it back on every frame, with inputs that `input` makes up.
///
/// If a frame comes out differently, the code is INVALID and the error names the frame, and the field or byte.
/// It is one call, so a game that asks anything of an engine needs skidline_check_start.
#[unsafe(export_name = "skidline_check_determinism_v3")]
pub unsafe extern "C" fn skidline_check_determinism(
    game: *const Game,
    frames: u32,
    input: Option<unsafe extern "C" fn(user: *mut c_void, frame: i32, seat: u8) -> u64>,
) -> Code {
    guard(|| {
        let mut game = unsafe { Game::checked(game) }?;
        let (seats, input) = (game.seats, inputs(game, input)?);
        let checked = sync::check_determinism(&mut game, seats, frames, input);
        checked.map(drop).map_err(|found| Code::Invalid.of(found))
    })
}

/// Begins the same check, which then also plays each frame again after a frame of the engine's own. Nothing is played yet.
///
/// The game's `user` must outlive it, and `release` is not called.
#[unsafe(export_name = "skidline_check_start_v3")]
pub unsafe extern "C" fn skidline_check_start(
    game: *const Game,
    frames: u32,
    input: Option<unsafe extern "C" fn(user: *mut c_void, frame: i32, seat: u8) -> u64>,
    out: *mut Check,
) -> Code {
    let start = || {
        let game = unsafe { Game::checked(game) }?;
        Ok(CHECKS.insert(PacedCheck::new(game, game.seats, frames, inputs(game, input)?)))
    };
    unsafe { fill(out, start) }
}

/// Call it once in each of the engine's frames, until it has `passed`, or gives INVALID as skidline_check_determinism does.
///
/// `state` is optional, and gets the state to draw as in a race. With it, `size` must be the game's state_size.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_check_poll(
    check: Check,
    state: *mut c_void,
    size: usize,
    passed: *mut bool,
) -> Code {
    let poll = |check: &mut PacedCheck<Game, Inputs>| {
        if !state.is_null() {
            check.game().has_size(size)?;
        }
        let verdict = check.poll().transpose().map_err(|found| Code::Invalid.of(found))?;
        check.state().inspect(|it| unsafe { it.show(state, size) });
        Ok(verdict.is_some())
    };
    unsafe { fill(passed, || CHECKS.with(check, poll)) }
}

/// Frees it, at any time.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_check_free(check: Check) -> Code {
    guard(|| CHECKS.free(check, |it, _| drop(it)))
}
