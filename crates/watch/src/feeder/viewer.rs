//! One spectator that has a place: its stream, and what it has yet to acknowledge.

use std::collections::VecDeque;

use skidline_sync::Time;

use crate::Address;
use crate::tape::{Cursor, Tape};
use crate::wire::{
    Answer, Ask, DATA_HEADER, Datagram, LONGEST_DATAGRAM, LONGEST_LIST, PULSE, SILENCE, Visit,
    WINDOW,
};

/// Less room than this is not worth a datagram's headers.
const LEAST_ROOM: usize = 32;

#[derive(Debug)]
pub struct Viewer {
    pub address: Address,
    pub visit: Visit,
    pub feeds: bool,
    cursor: Cursor,
    /// The stream from `acknowledged` on, which has gone out as far as `sent`.
    stream: VecDeque<u8>,
    acknowledged: u64,
    sent: u64,
    /// What it last said that it lacks, less what has been sent again since.
    gaps: VecDeque<(u64, u64)>,
    heard: Time,
    spoken: Option<Time>,
}

impl Viewer {
    pub fn new(address: Address, visit: Visit, ask: &Ask, heard: Time) -> Viewer {
        let (stream, acknowledged, sent, gaps, spoken) = Default::default();
        let (feeds, cursor) = (ask.feeds, Cursor::new(ask.after));
        Viewer { address, visit, feeds, cursor, stream, acknowledged, sent, gaps, heard, spoken }
    }

    pub fn is(&self, address: Address, visit: Visit) -> bool {
        (self.address, self.visit) == (address, visit)
    }

    pub fn is_over(&self, tape: &Tape, now: Time) -> bool {
        now - self.heard > SILENCE || tape.has_lost(&self.cursor)
    }

    pub fn has_all(&self) -> bool {
        self.cursor.has_result() && self.stream.is_empty()
    }

    pub fn handle_ask(&mut self, Ask { have, gaps, .. }: Ask, now: Time) {
        if !(self.acknowledged..=self.sent).contains(&have) {
            return;
        }
        self.stream.drain(..(have - self.acknowledged) as usize);
        (self.acknowledged, self.heard) = (have, now);
        let was_sent = |&(from, to): &(u64, u64)| have <= from && from < to && to <= self.sent;
        self.gaps = gaps.into_iter().filter(was_sent).take(LONGEST_LIST).collect();
    }

    /// The next datagram, if one is due and takes at most `allowance` bytes on the wire.
    pub fn poll(&mut self, tape: &Tape, allowance: usize, now: Time) -> Option<Datagram> {
        let room = allowance.saturating_sub(self.address.overhead()).min(LONGEST_DATAGRAM);
        let room = room.checked_sub(DATA_HEADER).filter(|&room| room >= LEAST_ROOM)? as u64;
        let (from, to) = match self.gaps.pop_front() {
            Some((from, to)) if to - from > room => {
                self.gaps.push_front((from + room, to));
                (from, from + room)
            }
            Some(gap) => gap,
            None => {
                let wanted = (self.sent + room).min(self.acknowledged + WINDOW);
                while self.end() < wanted
                    && let Some(bytes) = tape.read(&mut self.cursor, now)
                {
                    self.stream.extend(bytes);
                }
                let to = wanted.min(self.end());
                (std::mem::replace(&mut self.sent, to), to)
            }
        };
        if from == to && self.spoken.is_some_and(|spoken| now - spoken < PULSE) {
            return None;
        }
        self.spoken = Some(now);
        let [first, end] = [from, to].map(|offset| (offset - self.acknowledged) as usize);
        let bytes = self.stream.range(first..end).copied().collect();
        Some(Datagram::Answer(self.visit, Answer::Data(from, bytes)))
    }

    fn end(&self) -> u64 {
        self.acknowledged + self.stream.len() as u64
    }
}
