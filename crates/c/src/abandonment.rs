//! The record of a race that broke off.

use std::ffi::c_char;

use skidline_net::Player;
use skidline_sync::{self as sync, Abandonment, Seat, Seats};

use crate::boundary::{Code, fill, path};
use crate::game::{Game, MAX_SEATS, NO_FRAME};
use crate::handles::{self, Peer};
use crate::race::{padded, read_roster};
use crate::result::copy_out;

/// What a record of abandonment shows. It is no result, and any result of the race overrides it.
#[repr(C)]
pub struct Abandoned {
    /// The checkpoint of the standings, or SKIDLINE_NO_FRAME. Among one race's records, go by the latest.
    pub frame: i32,
    /// How many seats `ranking` has: none if no standings were certified.
    pub seats: u8,
    /// The standings that a quorum certified there, leader first.
    pub ranking: [u8; MAX_SEATS],
    /// By seat, whether a quorum had removed it.
    pub removed: [bool; MAX_SEATS],
    /// Who signed the record. What follows is only its word.
    pub seat: u8,
    /// Its player left, and did not wait to see whether the race would resume.
    pub left: bool,
    /// By seat, whether it still heard it, directly or through another.
    pub in_touch: [bool; MAX_SEATS],
    /// By seat, how long ago it last heard it directly, or -1.
    pub silent_ms: [i64; MAX_SEATS],
}

impl From<sync::Abandoned> for Abandoned {
    fn from(sync::Abandoned { standings, removed, account, .. }: sync::Abandoned) -> Abandoned {
        let by_seat = |seats: Seats| padded(Seats::ALL.iter().map(|it| seats.contains(it)), false);
        let (frame, ranking) =
            standings.map_or((NO_FRAME, Vec::new()), |it| (it.frame.0, it.ranking));
        let silent = |ms: Option<u64>| ms.map_or(-1, |ms| ms.try_into().unwrap_or(i64::MAX));
        Abandoned {
            frame,
            seats: ranking.len() as u8,
            ranking: padded(ranking.into_iter().map(Seat::into), 0),
            removed: by_seat(removed.into_iter().collect()),
            seat: account.seat.into(),
            left: account.left,
            in_touch: by_seat(account.in_touch),
            silent_ms: padded(account.silent_ms.into_iter().map(silent), -1),
        }
    }
}

/// Gives the text of this peer's record of abandonment once a refresh says `abandoned`, to send to
/// whoever counts results. The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_abandonment_json(
    peer: Peer,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let copy = |player: &mut Player<Game>| {
        let record =
            player.abandonment().ok_or_else(|| Code::Invalid.of("this peer has no record"))?;
        unsafe { copy_out(&record.to_json(), text, size) }
    };
    unsafe { fill(needed, || handles::with(peer, copy)) }
}

/// Checks a record of abandonment, such as abandonment.json in a data folder, trusting only the roster.
#[unsafe(export_name = "skidline_verify_abandonment_v3")]
pub unsafe extern "C" fn skidline_verify_abandonment(
    record_path: *const c_char,
    roster_path: *const c_char,
    out: *mut Abandoned,
) -> Code {
    let verify = || {
        let (file, roster) =
            unsafe { (path(record_path, "record_path")?, read_roster(roster_path)?) };
        let json = skidline_net::read_text(file)
            .map_err(|error| Code::Io.of(format_args!("record {}: {error}", file.display())))?;
        let record =
            Abandonment::from_json(&json).map_err(|it| Code::unread(it.unreadable()).of(it))?;
        Ok(record.verify(&roster.roster).map_err(|it| Code::Invalid.of(it))?.into())
    };
    unsafe { fill(out, verify) }
}
