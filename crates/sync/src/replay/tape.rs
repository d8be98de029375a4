//! Writes a replay from the claims that the streams keep anyway, and so stores none itself.

use std::collections::BTreeMap;

use super::{Conditions, Header, Line};
use crate::inputs::Streams;
use crate::inputs::stream::Stream;
use crate::protocol::log::Log;
use crate::protocol::mark::Term;
use crate::{FRAMES_PER_SECOND, Frame, Seat};

/// Frames between two writes. Streams keep their claims many times as long.
const STRIDE: i32 = 2 * FRAMES_PER_SECOND;

#[derive(Debug)]
pub struct Tape {
    conditions: Conditions,
    /// The settled frame at the last write. `None` before the header.
    wound: Option<Frame>,
    /// For each stream, the frame after its last claim on the tape.
    written: BTreeMap<(Seat, Term), Frame>,
}

impl Tape {
    pub fn new(conditions: Conditions) -> Tape {
        Tape { conditions, wound: None, written: BTreeMap::new() }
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
