//! A set of stretches of time.

use std::ops::Range;

use super::{FOREVER, Us};

/// In order, and with a gap between any two.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spans(Vec<Range<Us>>);

impl FromIterator<Range<Us>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<Us>>>(ranges: I) -> Spans {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
        ranges.sort_by_key(|it| it.start);
        Spans(ranges).joined_if(|_, gap| gap <= 0)
    }
}

impl Spans {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<Us>> {
        self.0.iter().cloned()
    }

    /// Closes each gap for which `closes` holds, given the length of the stretch before it and its own.
    pub fn joined_if(self, closes: impl Fn(Us, Us) -> bool) -> Spans {
        let (mut joined, mut before) = (Vec::<Range<Us>>::new(), 0);
        for next in self.0 {
            let length = next.end - next.start;
            match joined.last_mut().filter(|last| closes(before, next.start - last.end)) {
                Some(last) => last.end = last.end.max(next.end),
                None => joined.push(next),
            }
            before = length;
        }
        Spans(joined)
    }

    pub fn within(&self, bounds: Range<Us>) -> Spans {
        self.iter().map(|it| it.start.max(bounds.start)..it.end.min(bounds.end)).collect()
    }

    /// All other time.
    pub fn gaps(&self) -> Spans {
        let starts = [-FOREVER].into_iter().chain(self.iter().map(|it| it.end));
        let ends = self.iter().map(|it| it.start).chain([FOREVER]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }

    pub fn cover(&self, all: Range<Us>) -> bool {
        self.iter().any(|it| it.start <= all.start && all.end <= it.end)
    }

    pub fn longest(&self) -> Us {
        self.iter().map(|it| it.end - it.start).max().unwrap_or(0)
    }

    pub fn total(&self) -> Us {
        self.iter().map(|it| it.end - it.start).sum()
    }
}
