//! Writes a replay from the claims that the streams keep anyway, and so stores none itself.

use super::{Conditions, Header, Line};
use crate::inputs::Streams;
use crate::inputs::stream::Stream;
use crate::rulings::lineup::Lineup;
use crate::rulings::log::Log;
use crate::{FRAMES_PER_SECOND, Frame, PerSeat, Seat};

/// Frames between two writes. Streams keep their claims many times as long.
const STRIDE: i32 = 2 * FRAMES_PER_SECOND;

#[derive(Debug)]
pub struct Tape {
    conditions: Conditions,
    /// The settled frame at the last write. `None` before the header.
    wound: Option<Frame>,
    /// The term of each seat's last claim on the tape, and the frame after that claim.
    marks: PerSeat<(usize, Frame)>,
}

impl Tape {
    pub fn new(conditions: Conditions) -> Tape {
        Tape { conditions, wound: None, marks: PerSeat::default() }
    }

    /// The lines that take the file up to `settled`, if it is time. [`Frame::NEVER`] ends the tape.
    pub fn wind(&mut self, settled: Frame, streams: &Streams, log: &Log) -> Vec<u8> {
        let mut out = Vec::new();
        if settled - self.wound.unwrap_or(Frame::START) < STRIDE {
            return out;
        }
        if self.wound.is_none() {
            let Some(header) = Header::of(log, &self.conditions) else { return out };
            // This ends any line that an earlier process left torn.
            out.push(b'\n');
            write(&Line::Race(header), &mut out);
        }
        self.wound = Some(settled);
        for (seat, stream) in streams.0.iter() {
            self.cover(seat, stream, settled, log.lineup(), &mut out);
        }
        out
    }

    /// Runs overlap, so taking the one that reaches furthest each time leaves most of them out.
    fn cover(
        &mut self,
        seat: Seat,
        stream: &Stream,
        to: Frame,
        lineup: &Lineup,
        out: &mut Vec<u8>,
    ) {
        let (marked_term, marked) = self.marks[seat];
        for (index, term) in lineup.terms(seat).iter().enumerate().skip(marked_term) {
            let unwritten = if index == marked_term { marked } else { Frame(0) };
            let mut next = unwritten.max(term.from).max(stream.oldest());
            while next <= to.min(term.until - 1)
                && let Some(claim) = stream.claim_for(next, lineup)
            {
                next = claim.last() + 1;
                self.marks[seat] = (index, next);
                write(&Line::Claim(claim.clone()), out);
            }
        }
    }
}

fn write(line: &Line, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, line).expect("plain values, written to memory");
    out.push(b'\n');
}
