//! The part of a seat's trace that one process wrote.

use skidline_sync::{Frame, Seat, Seats};

use crate::trace::{End, Entry, Line, Outcome, Ruling};

pub struct Life<'a> {
    pub seat: Seat,
    /// Whether another process had this seat before.
    pub restarted: bool,
    pub clock: Option<&'a str>,
    pub lines: &'a [Line],
    /// `None` if it was killed, or hung.
    pub end: Option<(u64, &'a End)>,
}

impl<'a> Life<'a> {
    /// Cuts a trace at each `start`.
    pub fn split(seat: Seat, trace: &'a [Line]) -> Vec<Life<'a>> {
        let parts = trace.chunk_by(|_, next| !matches!(next.entry, Entry::Start { .. }));
        let life = |(number, lines): (usize, &'a [Line])| {
            let clock = match &lines[0].entry {
                Entry::Start { clock } => clock.as_deref(),
                _ => None,
            };
            let end = lines.iter().rev().find_map(|line| match &line.entry {
                Entry::End(end) => Some((line.t, end)),
                _ => None,
            });
            Life { seat, restarted: number > 0, clock, lines, end }
        };
        parts.enumerate().map(life).collect()
    }

    /// The process as it was before it signed anything.
    pub fn before_first_input(&self) -> Life<'a> {
        let signs = self.entries().position(|entry| matches!(entry, Entry::Input { .. }));
        Life { lines: &self.lines[..signs.unwrap_or(self.lines.len())], end: None, ..*self }
    }

    /// When it ended for want of a quorum, if it did.
    pub fn gave_up(&self) -> Option<u64> {
        self.end.filter(|(_, end)| end.outcome == Outcome::NoQuorum).map(|(t, _)| t)
    }

    /// Since when its player had been told at `t`, without a break, that the race was held up.
    pub fn blocked_since(&self, t: u64) -> Option<u64> {
        self.lines.iter().take_while(|it| it.t <= t).fold(None, |since, line| match &line.entry {
            Entry::Blocked { why } => why.as_ref().map(|_| since.unwrap_or(line.t)),
            _ => since,
        })
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &'a Entry> + use<'a> {
        self.lines.iter().map(|line| &line.entry)
    }

    /// Each entry, and with a `settle` the seats that earlier `drop` lines leave out of its frame.
    ///
    /// A frame that is settled again after a `load` needs its `drop` lines again.
    pub fn entries_with_drops(&self) -> impl Iterator<Item = (&'a Entry, Seats)> + use<'a> {
        let mut pending = Vec::new();
        self.entries().map(move |entry| {
            let mut dropped = Seats::NONE;
            match *entry {
                Entry::Drop { seat, frame, frames } => {
                    pending.push((seat, frame.0..frame.0.saturating_add_unsigned(frames)));
                }
                Entry::Settle { frame, .. } => pending.retain_mut(|(seat, frames)| {
                    if frames.contains(&frame.0) {
                        dropped.insert(*seat);
                    }
                    frames.start = frames.start.max(frame.0.saturating_add(1));
                    frames.start < frames.end
                }),
                _ => {}
            }
            (entry, dropped)
        })
    }

    pub fn rulings(&self) -> impl Iterator<Item = Ruling> + use<'a> {
        self.entries().filter_map(|entry| match entry {
            Entry::Ruling(ruling) => Some(*ruling),
            _ => None,
        })
    }

    /// The time, frame and value of each `input`.
    pub fn inputs(&self) -> impl Iterator<Item = (u64, Frame, bool)> + use<'a> {
        self.lines.iter().filter_map(|line| match line.entry {
            Entry::Input { frame, value } => Some((line.t, frame, value)),
            _ => None,
        })
    }

    pub fn last_settled(&self) -> Option<Frame> {
        self.entries().rev().find_map(|entry| match *entry {
            Entry::Settle { frame, .. } => Some(frame),
            _ => None,
        })
    }

    /// In microseconds, for each input of the `wanted` frames, from the first `show` on, that was ever shown.
    pub fn sorted_lags(&self, wanted: impl Fn(Frame) -> bool) -> Vec<u64> {
        let shows: Vec<_> = self.shows().collect();
        let lag = |(t, frame, _): (u64, Frame, bool)| {
            let (shown_t, _) = shows.get(shows.partition_point(|&(_, shown)| shown < frame))?;
            (t >= shows[0].0 && wanted(frame)).then(|| shown_t.saturating_sub(t))
        };
        let mut lags: Vec<_> = self.inputs().filter_map(lag).collect();
        lags.sort_unstable();
        lags
    }

    /// The time and frame of each `show`.
    pub fn shows(&self) -> impl Iterator<Item = (u64, Frame)> + use<'a> {
        self.lines.iter().filter_map(|line| match line.entry {
            Entry::Show { frame, .. } => Some((line.t, frame)),
            _ => None,
        })
    }
}
