//! A C game's state: one block of bytes, which may own more.

use std::cell::Cell;
use std::ffi::c_void;

use crate::game::{Game, list};

#[repr(C, align(16))]
#[derive(Clone, Copy)]
struct Block([u8; 16]);

/// It has `state_size` bytes or more.
pub struct State {
    blocks: Vec<Block>,
    /// Its game, once that has filled it in, if it has `copy` and the other three.
    owner: Option<Game>,
}

thread_local! {
    /// The size of the last state that a game saved, so that most need be saved only once.
    static LAST_SAVED: Cell<usize> = const { Cell::new(0) };
}

impl State {
    /// What `fill` makes of a zeroed block. If it says that it has failed, the block owns nothing.
    pub fn filled(game: &Game, fill: impl FnOnce(*mut c_void) -> bool) -> Option<State> {
        let mut blocks = vec![Block([0; _]); game.state_size.div_ceil(size_of::<Block>())];
        fill(blocks.as_mut_ptr().cast()).then(|| State { blocks, owner: game.copy.map(|_| *game) })
    }

    pub fn load(game: &Game, bytes: &[u8]) -> Option<State> {
        State::filled(game, |state| match game.load {
            Some(load) => unsafe { load(game.user, state, bytes.as_ptr(), bytes.len()) },
            None if bytes.len() != game.state_size => false,
            None => {
                unsafe { state.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
                true
            }
        })
    }

    pub fn save(&self, game: &Game, out: &mut Vec<u8>) {
        let Some(save) = game.save else {
            let bytes = self.as_ptr().cast::<u8>();
            return out.extend(unsafe { std::slice::from_raw_parts(bytes, game.state_size) });
        };
        let (first, room) = (out.len(), LAST_SAVED.get() / 8 * 9 + 1024);
        list(out, room, |bytes, room| unsafe { save(game.user, self.as_ptr(), bytes, room) });
        LAST_SAVED.set(out.len() - first);
    }

    /// Copies the block alone, unless `to` is null. `size` is the game's `state_size`.
    pub unsafe fn show(&self, to: *mut c_void, size: usize) {
        if !to.is_null() {
            unsafe { to.cast::<u8>().copy_from_nonoverlapping(self.as_ptr().cast(), size) };
        }
    }

    pub fn as_ptr(&self) -> *const c_void {
        self.blocks.as_ptr().cast()
    }

    pub fn as_mut_ptr(&mut self) -> *mut c_void {
        self.blocks.as_mut_ptr().cast()
    }
}

impl Clone for State {
    fn clone(&self) -> State {
        let Some(game) = &self.owner else {
            return State { blocks: self.blocks.clone(), owner: None };
        };
        let copy = |to| {
            unsafe { game.copy.expect("checked")(game.user, to, self.as_ptr()) };
            true
        };
        State::filled(game, copy).expect("a copy can't fail")
    }

    fn clone_from(&mut self, other: &State) {
        match (&self.owner, &other.owner) {
            (None, None) => self.blocks.clone_from(&other.blocks),
            _ => *self = other.clone(),
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        if let Some(game) = self.owner {
            unsafe { game.discard.expect("checked")(game.user, self.as_mut_ptr()) };
        }
    }
}
