//! How much time a model's client allows for one way: the usual peak of its delay, and half a frame.
//!
//! It follows any rise that has lasted for half a second, once it can know of it.

use super::ways::percentile;
use crate::figures::T;

const SPARE: f64 = 8_000.0;
const MOST: f64 = 1e6;
/// The frames that have one peak, and how many peaks it needs and keeps.
const SPELL: usize = 30;
const FEWEST_PEAKS: usize = 3;
const MOST_PEAKS: usize = 40;
/// It thinks again after so many frames.
const EVERY: usize = 5;
/// Delays that are further apart in one spell are a backlog that came at once, and no queue.
const BACKLOG: f64 = 150_000.0;
/// What a margin shrinks by in each frame: if it is far too long, and otherwise.
const SHRINKING: [f64; 2] = [2_000.0, 250.0];

/// The margin at each of the `beats`, given the delay of each and when that was `known`.
pub(super) fn margins(beats: &[f64], delays: &[f64], known: &[f64]) -> Vec<f64> {
    // It begins as one who has measured its line in a lobby.
    let mut wanted = percentile(delays.iter().copied().take(FEWEST_PEAKS * SPELL).collect(), 60)
        .min(MOST)
        + SPARE;
    let (mut margin, mut peaks, mut learned) = (wanted, Vec::new(), 0);
    let at = |&now: &f64| {
        while known.get(learned).is_some_and(|&it| it <= now) {
            learned += 1;
            let newest = delays[learned.saturating_sub(SPELL)..learned].iter().copied();
            let (least, most) =
                (newest.clone().fold(f64::MAX, f64::min), newest.fold(0.0, f64::max));
            if learned % SPELL == 0 {
                peaks.push(most.min(MOST));
            }
            if learned % EVERY == 0 && peaks.len() >= FEWEST_PEAKS {
                let recent = peaks[peaks.len().saturating_sub(MOST_PEAKS)..].to_vec();
                // A queue that has gone is forgotten.
                let usual = percentile(recent, 50).min(most + 4.0 * T);
                let lasting = if most - least < BACKLOG { least.min(MOST) } else { 0.0 };
                wanted = usual.max(lasting) + SPARE;
            }
        }
        margin = wanted.max(margin - SHRINKING[usize::from(margin <= wanted + 2.0 * T)]);
        margin
    };
    beats.iter().map(at).collect()
}
