//! The queue before a seat's uplink or downlink: first in, first out, and shared with transfers.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use skidline_sync::{Seat, Time};

use super::HEADER_BYTES;
use super::line::Line;
use crate::plan::Plan;
use crate::scenario::Direction;

/// The room that a transfer leaves to the race, which sends a frame's datagrams all at once.
const LEFT_TO_THE_RACE: Duration = Duration::from_micros(16_667);
const NEVER: Time = Time(u64::MAX);

/// One direction of one seat's line. Amounts are in the unit of the `Line`.
pub struct Queue {
    line: Line,
    holds: u64,
    /// How full a transfer keeps it.
    filled: u64,
    /// How much the line will have carried once all that waits is out.
    tail: AtomicU64,
    /// In place of that, if other processes use the line too.
    shared_tail: Option<&'static AtomicU64>,
    /// When the last datagram came.
    latest: Time,
    /// The scenario's transfers through it, by index, and when each was on.
    transfers: Vec<(usize, Range<Time>)>,
}

impl Queue {
    pub(crate) fn uplink(plan: &Plan, seat: Seat) -> Queue {
        let line = match &plan.scenario.line(seat).uplink_trace {
            Some(recording) => Line::recorded(recording, plan.seed.dice("recording", seat.index())),
            None => Line::steady(plan.scenario.uplink_kbit(seat)),
        };
        Queue::new(plan, seat, Direction::Out, line)
    }

    /// The queue that all datagrams to `seat` pass last, unless its download has no limit.
    ///
    /// No sender knows what the others send, so this one is the receiver's to evaluate.
    pub fn downlink(plan: &Plan, seat: Seat) -> Option<Queue> {
        let line = match &plan.scenario.line(seat).downlink_trace {
            Some(recording) => Line::recorded(recording, plan.seed.dice("recording", seat.index())),
            None => Line::steady(plan.scenario.downlink_kbit(seat)?),
        };
        Some(Queue::new(plan, seat, Direction::In, line))
    }

    fn new(plan: &Plan, seat: Seat, way: Direction, line: Line) -> Queue {
        let depth = plan.scenario.queue(seat);
        let faults = plan.scenario.faults.iter().enumerate();
        let transfers = faults.filter(|(_, fault)| fault.fills(seat, way));
        Queue {
            holds: line.carries_in(depth),
            filled: line.carries_in(depth - LEFT_TO_THE_RACE.min(depth / 2)),
            line,
            tail: AtomicU64::new(0),
            shared_tail: None,
            latest: Time(0),
            transfers: transfers.map(|(index, _)| (index, NEVER..NEVER)).collect(),
        }
    }

    /// Makes it one queue with all that are given this `tail`, which begins at 0.
    pub fn share(&mut self, tail: &'static AtomicU64) {
        self.shared_tail = Some(tail);
    }

    /// The scenario's fault at `index` switched `at` this time.
    pub fn set_fault(&mut self, at: Time, index: usize, on: bool) {
        for (_, span) in self.transfers.iter_mut().filter(|(own, _)| *own == index) {
            *span = if on { at..NEVER } else { span.start..at };
        }
    }

    /// When the last bit of a datagram that comes `at` this time is out, unless the queue is full.
    pub fn pass(&mut self, at: Time, len: usize) -> Option<Time> {
        // A real receiver can learn of datagrams a little out of order.
        self.latest = self.latest.max(at);
        let now = self.latest;
        let tail = self.shared_tail.unwrap_or(&self.tail);
        for (_, span) in self.transfers.iter().filter(|(_, span)| span.start <= now) {
            tail.fetch_max(self.line.carried_before(now.min(span.end)) + self.filled, Relaxed);
        }
        let (head, cost) = (self.line.carried_before(now), self.line.cost(len + HEADER_BYTES));
        let behind = |tail: u64| (tail <= head + self.holds).then(|| tail.max(head) + cost);
        let before = tail.fetch_update(Relaxed, Relaxed, behind).ok()?;
        behind(before).map(|tail| self.line.time_of(tail))
    }
}
