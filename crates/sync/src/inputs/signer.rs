//! This peer's own controls, on their way into its stream.

use super::run::{MAX_RUN, Run, Span};
use super::stream::Stream;
use crate::Frame;
use crate::rulings::Height;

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

/// Where a new run stands in its stream.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub term: u16,
    pub news: Height,
    /// The term's first frame.
    pub from: Frame,
    /// The oldest frame that some peer still lacks.
    pub unacknowledged: Frame,
}

/// The run that adds `values` to the end of `stream`, and repeats what came before.
pub fn next_run(stream: &Stream, values: &[u64], place: Place) -> Run {
    let last = stream.held() + values.len() as i32;
    let older = (0..).map_while(|back| stream.value(stream.held() - back));
    let newest_first = values.iter().rev().copied().chain(older);
    let needed = place.unacknowledged.min(stream.held() + 1);
    let mut spans: Vec<Span> = Vec::new();
    for (frame, value) in (0..MAX_RUN).map(|back| last - back).zip(newest_first) {
        let wanted = frame >= needed || spans.len() < CHEAP_SPANS;
        match spans.last_mut() {
            _ if frame < place.from => break,
            Some(span) if span.value == value => span.frames += 1,
            _ if wanted => spans.push(Span { value, frames: 1 }),
            _ => break,
        }
    }
    Run { term: place.term, news: place.news, last, spans }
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
