//! The seats' files of one result differ in whose signatures they carry. Each of those may convict the signer of a second result.
//!
//! They may differ in their votes too: a ruling can be decided in two rounds, and liars can give one statement two logs.

use skidline_sync::{Bytes, RaceResult, Seat, Seats, Signature};

use crate::database::json;

/// The same for two copies if all the signatures of one can join the other.
pub fn votes(result: &RaceResult) -> Bytes<16> {
    Bytes::of(json(&Vec::from_iter(result.log.iter().map(|it| &it.body))).as_bytes())
}

pub fn have_one_log(one: &RaceResult, other: &RaceResult) -> bool {
    one.log.iter().map(|it| &it.body.ballot).eq(other.log.iter().map(|it| &it.body.ballot))
}

/// Who has signed the statement, and then each ruling.
pub fn signers(result: &RaceResult) -> Vec<Seats> {
    [result.signers()].into_iter().chain(result.log.iter().map(|it| it.signers())).collect()
}

/// Gives `kept` the signatures that only `copy` has, and says whether there were any. It verifies none.
pub fn merge(kept: &mut RaceResult, copy: &RaceResult) -> bool {
    let before = signers(kept);
    let add = |all: &mut Vec<(Seat, Signature)>, more: &[_]| {
        all.extend_from_slice(more);
        all.sort_by_key(|it| it.0);
        all.dedup_by_key(|it| it.0);
    };
    add(&mut kept.signatures, &copy.signatures);
    // A vote is bound to its round, and to the rulings before it.
    let shared =
        kept.log.iter_mut().zip(&copy.log).take_while(|(a, b)| a.body.ballot == b.body.ballot);
    shared
        .filter(|(a, b)| a.body == b.body)
        .for_each(|(a, b)| add(&mut a.signatures, &b.signatures));
    signers(kept) != before
}
