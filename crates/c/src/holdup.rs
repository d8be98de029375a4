//! A race that can't go on, and the player's choices then.

use skidline_net::Player;
use skidline_sync::Seats;

use crate::boundary::{Code, fill, guard};
use crate::game::{Game, MAX_SEATS};
use crate::handles::{self, Peer};
use crate::race::padded;

/// Whom a race that can't go on is waiting for.
#[repr(C)]
pub struct Holdup {
    /// How long they have left to come back, or -1 if the race is not held up. At 0 the player may
    /// wait on, leave at once, or finish unranked.
    pub left_ms: i32,
    /// By seat, whether it is missing.
    pub missing: [bool; MAX_SEATS],
}

/// Says who is missing and for how long yet, within 2 s of a race's losing its quorum.
#[unsafe(export_name = "skidline_peer_holdup_v3")]
pub unsafe extern "C" fn skidline_peer_holdup(peer: Peer, out: *mut Holdup) -> Code {
    let holdup = |player: &mut Player<Game>| {
        let (left_ms, missing) = player.holdup().map_or((-1, Seats::NONE), |it| {
            (it.time_left.as_micros().div_ceil(1000) as i32, it.missing)
        });
        let missing = padded(Seats::ALL.iter().map(|it| missing.contains(it)), false);
        Ok(Holdup { left_ms, missing })
    };
    unsafe { fill(out, || handles::with(peer, holdup)) }
}

/// Leaves, and lets the player drive on alone from the last settled state. Keep refreshing and drawing until done.
///
/// That gives no result, and counts as quitting if the others raced on: say so first. It fails unless `left_ms` is 0.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_peer_finish_unranked(peer: Peer) -> Code {
    let finish = |it: &mut Player<Game>| it.finish_unranked().map_err(|why| Code::Invalid.of(why));
    guard(|| handles::with(peer, finish))
}
