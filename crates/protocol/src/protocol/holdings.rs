//! Holdings: the cells that a peer has beyond a frame. A report acknowledges them, and a halt states them.
//!
//! No strike leaves out a cell that a voter's halt holds. So a frame is final once each of its cells has enough holders.

use crate::protocol::mark::Term;
use crate::protocol::roll::verdict::Evidence;
use crate::protocol::roll::{Digest, Roll};
use crate::{Frame, PerSeat, Seat};

/// Holdings reach no further beyond their frame.
pub const MOST_HELD: u8 = 30;
/// More bytes than a seat, a count of frames and a cell take.
const LONGEST_SPAN: usize = 96;

/// How many cells in a row of each seat.
pub type Holdings = PerSeat<u8>;

/// The term of `seat` that holdings beyond `roll` are about. It has been active since that frame or earlier, and still is.
#[inline]
pub fn held_term(roll: &Roll, seat: Seat) -> Option<Term> {
    roll.term(seat).filter(|_| roll.since(seat) <= Some(roll.frame()))
}

/// What `evidence` has of those streams beyond the frame `after`, with no gap.
pub fn holdings(roll: &Roll, after: Frame, evidence: &impl Evidence) -> Holdings {
    PerSeat::from_fn(|seat| {
        let Some(term) = held_term(roll, seat) else { return 0 };
        let (mut next, last) = (after + 1, after + i32::from(MOST_HELD));
        while next <= last && evidence.cell(seat, term, next).is_some() {
            next = evidence.same_before(seat, term, next);
        }
        ((next - 1).min(last) - after).max(0) as u8
    })
}

/// The hash of the cells of those streams that are `held` beyond `roll`, if `evidence` has them all.
pub fn sum(roll: &Roll, held: &Holdings, evidence: &impl Evidence) -> Option<Digest> {
    let (mut hasher, mut batch, mut used) = (blake3::Hasher::new(), [0; 512], 0);
    // A stick makes a new cell in each frame, nearly always with the same mark.
    let (mut mark, mut mark_bytes, mut mark_len) = (None, [0; 80], 0);
    for seat in roll.active() {
        let Some(term) = held_term(roll, seat) else { continue };
        let (mut at, end) = (roll.frame() + 1, roll.frame() + 1 + i32::from(held[seat]));
        let mut spans = evidence.spans(seat, term, at);
        while at < end {
            let (cell, next) = spans.next().map(|(cell, next)| (cell, next.min(end)))?;
            if mark.replace(&cell.mark) != Some(&cell.mark) {
                mark_len = write(&cell.mark, &mut mark_bytes);
            }
            used += write(&(seat, (next - at) as u8, cell.value), &mut batch[used..]);
            batch[used..][..mark_len].copy_from_slice(&mark_bytes[..mark_len]);
            used += mark_len;
            if batch.len() - used < LONGEST_SPAN {
                hasher.update(&batch[..std::mem::take(&mut used)]);
            }
            at = next;
        }
    }
    Some(hasher.update(&batch[..used]).finalize().into())
}

/// Gives how much of `room` it took.
fn write(value: &impl serde::Serialize, room: &mut [u8]) -> usize {
    postcard::to_slice(value, room).expect("a cell is short").len()
}
