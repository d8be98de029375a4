//! First lives, which `skidline_net` keeps until they are used.

use std::ffi::c_char;

use skidline_net::draw_first_life;

use crate::boundary::{Code, c_string, fill};

/// A life as a roster has it: 16 hex digits, and a zero.
#[repr(C)]
pub struct Life {
    pub hex: [c_char; 17],
}

/// Draws a life for the next race, to announce with the public key before the roster is made.
///
/// A roster with "first_lives": ["HEX", ...] can be started only once, and only by the processes
/// that drew them. This process's first join uses the life. Any other join can only rejoin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_draw_life(out: *mut Life) -> Code {
    unsafe { fill(out, || Ok(Life { hex: c_string(draw_first_life()) })) }
}
