//! Writes a replay from the claims that the streams keep anyway, and so stores none itself.

use std::collections::BTreeMap;

use super::{Conditions, Header, Line};
use crate::protocol::log::Log;
use crate::protocol::mark::Term;
use crate::protocol::stream::Stream;
use crate::protocol::streams::Streams;
use crate::{FRAMES_PER_SECOND, Frame, Seat};

/// Frames between two writes.
pub const STRIDE: i32 = 2 * FRAMES_PER_SECOND;

#[derive(Debug)]
pub struct ReplayWriter {
    pub conditions: Conditions,
    /// The settled frame at the last write. `None` before the header.
    last_write: Option<Frame>,
    /// For each stream, the frame after its last claim in the file.
    written: BTreeMap<(Seat, Term), Frame>,
}

impl ReplayWriter {
    pub fn new(conditions: Conditions) -> ReplayWriter {
        ReplayWriter { conditions, last_write: None, written: BTreeMap::new() }
    }

    /// The lines that take the file up to `settled`, if it is time. [`Frame::NEVER`] ends it.
    pub fn write(&mut self, settled: Frame, streams: &Streams, log: &Log) -> Vec<u8> {
        let mut out = Vec::new();
        if settled - self.last_write.unwrap_or(Frame::START) < STRIDE {
            return out;
        }
        if self.last_write.is_none() {
            let Some(header) = Header::of(log, &self.conditions) else { return out };
            // This ends any line that an earlier process left torn.
            out.push(b'\n');
            write(&Line::Race(header), &mut out);
        }
        self.last_write = Some(settled);
        // Runs overlap, so taking the one that reaches furthest each time leaves most of them out.
        for (seat, term, stream) in streams.iter() {
            let next = self.written.entry((seat, term)).or_insert(Stream::NOTHING);
            for claim in stream.claims_from(*next) {
                if *next > settled {
                    break;
                }
                *next = claim.last() + 1;
                write(&Line::Claim(claim.clone()), &mut out);
            }
        }
        out
    }
}

fn write(line: &Line, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, line).expect("plain values, written to memory");
    out.push(b'\n');
}
