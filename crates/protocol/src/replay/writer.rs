//! Writes a replay from the claims that the streams keep anyway, and so stores none itself.

use std::collections::BTreeMap;

use super::{Conditions, Header, Line};
use crate::protocol::log::Log;
use crate::protocol::mark::Term;
use crate::protocol::proof::Proof;
use crate::protocol::stream::Stream;
use crate::protocol::streams::Streams;
use crate::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

/// Frames between two writes.
pub const STRIDE: i32 = 2 * FRAMES_PER_SECOND;

/// For each stream, the frame after its last claim in the file.
type Written = BTreeMap<(Seat, Term), Frame>;

#[derive(Debug)]
pub struct ReplayWriter {
    pub conditions: Conditions,
    has_header: bool,
    /// The settled frame at the last write.
    last_write: Frame,
    written: Written,
    /// What went ahead of the settled frames is written again with them, since a stream can go back to fill a gap.
    ahead: Written,
    proved: Seats,
}

impl ReplayWriter {
    pub fn new(conditions: Conditions) -> ReplayWriter {
        let (has_header, written, ahead, proved) = Default::default();
        ReplayWriter { conditions, has_header, last_write: Frame::START, written, ahead, proved }
    }

    /// The lines that take the file up to `settled`, if it is time. [`Frame::NEVER`] ends it.
    pub fn write(&mut self, settled: Frame, streams: &Streams, log: &Log) -> Vec<u8> {
        let mut out = Vec::new();
        if settled - self.last_write >= STRIDE && self.begin(log, &mut out) {
            self.last_write = settled;
            write_claims(&mut self.written, settled, streams, &mut out);
        }
        out
    }

    /// Adds all that is held and not yet in the file. A peer that can't settle it may have the only copy of a second input.
    pub fn write_ahead(&mut self, streams: &Streams, log: &Log, out: &mut Vec<u8>) {
        if self.begin(log, out) {
            for (&stream, &next) in &self.written {
                self.ahead.entry(stream).and_modify(|it| *it = next.max(*it)).or_insert(next);
            }
            write_claims(&mut self.ahead, Frame::NEVER, streams, out);
        }
    }

    /// Adds those that the file lacks.
    pub fn write_proofs(&mut self, proofs: &PerSeat<Option<Proof>>, log: &Log, out: &mut Vec<u8>) {
        for proof in proofs.0.iter().flatten() {
            if !self.proved.contains(proof.cheater()) && self.begin(log, out) {
                self.proved.insert(proof.cheater());
                write(&Line::Proof(proof.clone().into()), out);
            }
        }
    }

    /// Adds the header, unless the file has it. Says whether it does now.
    fn begin(&mut self, log: &Log, out: &mut Vec<u8>) -> bool {
        if !self.has_header
            && let Some(header) = Header::of(log, &self.conditions)
        {
            // This ends any line that an earlier process left torn.
            out.push(b'\n');
            write(&Line::Race(header), out);
            self.has_header = true;
        }
        self.has_header
    }
}

/// Runs overlap, so taking the one that reaches furthest each time leaves most of them out.
fn write_claims(written: &mut Written, last: Frame, streams: &Streams, out: &mut Vec<u8>) {
    for (seat, term, stream) in streams.iter() {
        let next = written.entry((seat, term)).or_insert(Stream::NOTHING);
        for claim in stream.claims_from(*next) {
            if *next > last {
                break;
            }
            *next = claim.last() + 1;
            write(&Line::Claim(claim.clone()), out);
        }
    }
}

fn write(line: &Line, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, line).expect("plain values, written to memory");
    out.push(b'\n');
}
