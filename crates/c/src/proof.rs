//! Proof of cheating that came to light after the finish.

use std::ffi::c_char;

use skidline_net::Player;
use skidline_sync::{LateProof, Seats};

use crate::boundary::{Code, fill, path};
use crate::game::{Game, MAX_SEATS};
use crate::handles::{self, Peer};
use crate::race::{padded, read_roster};
use crate::result::copy_out;

/// What a late proof proves. It changes no result.
#[repr(C)]
pub struct Conviction {
    /// By seat, whether it signed two inputs for one frame.
    pub cheated: [bool; MAX_SEATS],
}

/// Gives the text of a proof of cheating that came after the finish, which is empty if there is none. Ask once the
/// peer is done, and send it with the result. The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_proof_json(
    peer: Peer,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let copy = |player: &mut Player<Game>| {
        let json = player.late_proof().map(|it| it.to_json()).unwrap_or_default();
        unsafe { copy_out(&json, text, size) }
    };
    unsafe { fill(needed, || handles::with(peer, copy)) }
}

/// Checks such a proof, such as proof.json in a data folder, trusting only the roster.
#[unsafe(export_name = "skidline_verify_proof_v3")]
pub unsafe extern "C" fn skidline_verify_proof(
    proof_path: *const c_char,
    roster_path: *const c_char,
    out: *mut Conviction,
) -> Code {
    let verify = || {
        let (file, roster) =
            unsafe { (path(proof_path, "proof_path")?, read_roster(roster_path)?) };
        let json = skidline_net::read_text(file)
            .map_err(|error| Code::Io.of(format_args!("proof {}: {error}", file.display())))?;
        let proof =
            LateProof::from_json(&json).map_err(|it| Code::unread(it.unreadable()).of(it))?;
        let cheaters = proof.verify(&roster.roster).map_err(|it| Code::Invalid.of(it))?;
        Ok(Conviction { cheated: padded(Seats::ALL.iter().map(|it| cheaters.contains(it)), false) })
    };
    unsafe { fill(out, verify) }
}
