//! The result as a peer holds it, and what of the race is not on the disk.

use std::ffi::c_char;

use skidline_net::Player;
use skidline_sync::{Ending, RaceResult};

use crate::boundary::{Code, Failure, fill, usable};
use crate::game::Game;
use crate::handles::{self, Peer};
use crate::race::Statement;

pub fn result(player: &Player<Game>) -> Result<&RaceResult, Failure> {
    let result = player.ending().and_then(Ending::result);
    result.ok_or_else(|| Code::Invalid.of("this peer has no result"))
}

/// Writes as much of `whole` as fits, and a zero. Gives the size that it all takes.
pub unsafe fn copy_out(whole: &str, text: *mut c_char, size: usize) -> Result<usize, Failure> {
    if let Some(room) = size.checked_sub(1) {
        usable(text, "text")?;
        let part = &whole[..whole.floor_char_boundary(room)];
        for (at, byte) in part.bytes().chain([0]).enumerate() {
            unsafe { text.add(at).write(byte as c_char) };
        }
    }
    Ok(whole.len() + 1)
}

/// Checks the result that the peer holds once its status is FINISHED or VOID. It needs no disk.
#[unsafe(export_name = "skidline_peer_result_v3")]
pub unsafe extern "C" fn skidline_peer_result(peer: Peer, out: *mut Statement) -> Code {
    let verify = |player: &mut Player<Game>| Statement::of(result(player)?, player.roster());
    unsafe { fill(out, || handles::with(peer, verify)) }
}

/// Gives the text of that result's file, to send to whoever counts results.
///
/// `text` gets at most `size` bytes, with a zero at the end, and `needed` the size of it all.
/// To ask only for that, give a size of 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_result_json(
    peer: Peer,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let copy = |it: &mut Player<Game>| unsafe { copy_out(&result(it)?.to_json(), text, size) };
    unsafe { fill(needed, || handles::with(peer, copy)) }
}

/// Says what is not saved and why, a line for each file. Show it whenever a refresh says `unsaved`.
///
/// The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_unsaved(
    peer: Peer,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let copy = |player: &mut Player<Game>| {
        let lines = String::from_iter(player.unsaved().iter().map(|it| format!("{it}\n")));
        unsafe { copy_out(&lines, text, size) }
    };
    unsafe { fill(needed, || handles::with(peer, copy)) }
}
