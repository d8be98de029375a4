//! This peer's own controls, on their way into its stream.

use super::chain::{Chain, ChainLink};
use super::run::{Claim, MAX_RUN, MAX_SPANS, MIN_RUN, Run, Span};
use super::stream::Stream;
use crate::rulings::Height;
use crate::rulings::lineup::Term;
use crate::signing::{Notary, encode};
use crate::{Frame, Life, Seat, SecretKey};

/// A run goes back beyond what is unacknowledged while it has fewer spans than this, so that a
/// backlog takes few signature checks.
const CHEAP_SPANS: usize = 6;

/// The controls between two frames. A tap that begins and ends before the next is signed, as it
/// can during a stall, still gets one frame.
#[derive(Debug, Default)]
pub struct Controls {
    now: u64,
    signed: u64,
    tap: Option<u64>,
}

impl Controls {
    pub fn read(&mut self, value: u64) {
        self.now = value;
        if value != self.signed {
            self.tap.get_or_insert(value);
        }
    }

    /// The value for the next frame.
    pub fn take(&mut self) -> u64 {
        let tap = self.tap.take();
        self.signed = if self.now == self.signed { tap.unwrap_or(self.now) } else { self.now };
        self.signed
    }
}

/// Where new inputs stand in their stream.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub index: u16,
    pub term: Term,
    pub news: Height,
    /// The oldest frame that some peer still lacks.
    pub unacknowledged: Frame,
}

/// Adds this peer's inputs to its stream: with a link while they stay the same, or else a new run.
#[derive(Clone)]
pub struct Signer {
    seat: Seat,
    /// What every chain of this life is derived from.
    secret: [u8; 32],
    chain: Option<Chain>,
}

impl Signer {
    pub fn new(seat: Seat, key: &SecretKey, life: Life, notary: &Notary) -> Signer {
        let material = encode(&(key.expose_seed(), life, notary.race()));
        Signer { seat, secret: blake3::derive_key("skidline/1 chains", &material), chain: None }
    }

    /// Adds `values`, at most [`MAX_RUN`] of them, to the end of `stream`.
    pub fn add(
        &mut self,
        stream: &mut Stream,
        values: &[u64],
        place: Place,
        notary: &Notary,
        key: &SecretKey,
    ) {
        let last = stream.held() + values.len() as i32;
        let goes_on = stream.newest().is_some_and(|newest| {
            (newest.run.body.term, newest.run.body.news) == (place.index, place.news)
                && values.iter().all(|&value| Some(value) == newest.value(stream.held()))
        });
        if let Some(link) =
            self.chain.as_ref().filter(|_| goes_on).and_then(|chain| chain.link(last))
        {
            stream.prolong(last, link, &place.term);
            return;
        }
        let secret: ChainLink =
            blake3::keyed_hash(&self.secret, &encode(&(place.index, last))).into();
        let anchor = self.chain.insert(Chain::new(self.seat, last, secret)).anchor();
        let run = Run {
            term: place.index,
            news: place.news,
            last,
            spans: spans(stream, values, place),
            anchor,
        };
        stream.extend(Claim { run: notary.sign(key, self.seat, run), same: None }, &place.term);
    }
}

/// `values`, and what came before them in `stream`, newest first.
fn spans(stream: &Stream, values: &[u64], place: Place) -> Vec<Span> {
    let last = stream.held() + values.len() as i32;
    let older = (0..).map_while(|back| stream.value(stream.held() - back));
    let newest_first = values.iter().rev().copied().chain(older);
    let needed = place.unacknowledged.min(stream.held() + 1).min(last - (MIN_RUN - 1));
    let mut spans: Vec<Span> = Vec::new();
    for (frame, value) in (0..MAX_RUN).map(|back| last - back).zip(newest_first) {
        let wanted = spans.len() < if frame >= needed { MAX_SPANS } else { CHEAP_SPANS };
        match spans.last_mut() {
            _ if frame < place.term.from => break,
            Some(span) if span.value == value => span.frames += 1,
            _ if wanted => spans.push(Span { value, frames: 1 }),
            _ => break,
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tap_between_two_frames_gets_one() {
        let mut controls = Controls::default();
        controls.read(1);
        controls.read(0);
        assert_eq!([controls.take(), controls.take()], [1, 0]);
    }

    #[test]
    fn a_release_is_not_held_over() {
        let mut controls = Controls::default();
        controls.read(1);
        assert_eq!(controls.take(), 1);
        controls.read(1);
        controls.read(0);
        assert_eq!(controls.take(), 0);
    }
}
