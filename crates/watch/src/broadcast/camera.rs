//! The camera: copies what is new in a node on to a tape.

use std::collections::BTreeSet;
use std::time::Duration;

use skidline_protocol::wire::{Deadlines, Term};
use skidline_sync::{Ending, Frame, Insight, Node, Seat, Time};

use crate::tape::Tape;

/// Runs overlap, so one claim for each seat usually covers all this time. Half of it would double the feed.
const STRIDE: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct Camera {
    filmed: Option<Time>,
    /// All that the node used for the frames before this one is on the tape.
    from: Option<Frame>,
    /// The cells from there on that are. A node may skip some of a suspended seat's, and come back for them.
    taped: BTreeSet<(Frame, Seat, Term)>,
    /// The frames of the newest certificate and snapshot that are.
    certified: Option<Frame>,
    snapshot: Option<Frame>,
}

impl Camera {
    pub fn film(&mut self, node: &Node, tape: &mut Tape, now: Time) {
        let result = node.ending().and_then(Ending::result);
        let is_due = result.is_some() || self.filmed.is_none_or(|filmed| now - filmed >= STRIDE);
        if tape.has_result() || !is_due {
            return;
        }
        if self.filmed.replace(now).is_none() {
            tape.handle_race(node.roster(), node.conditions());
        }
        let insight = node.insight();
        tape.handle_log(insight.log.entries(), now);
        self.film_claims(&insight, tape, now);
        if let Some(certificate) = insight.certificate {
            let frame = Some(certificate.body.frame);
            if std::mem::replace(&mut self.certified, frame) != frame {
                tape.handle_certificate(certificate.clone(), now);
            }
            if let Some(snapshot) = node.certified_snapshot().filter(|_| self.snapshot != frame) {
                self.snapshot = frame;
                tape.handle_snapshot(certificate.clone(), snapshot.clone(), now);
            }
        }
        result.inspect(|result| tape.handle_result(result));
    }

    fn film_claims(
        &mut self,
        Insight { streams, history, .. }: &Insight,
        tape: &mut Tape,
        now: Time,
    ) {
        let kept = streams.needed_from();
        // A node that goes on from a snapshot never had the inputs before it.
        let from = self.from.filter(|&from| from >= kept).unwrap_or_else(|| {
            tape.splice(Some(kept - 1));
            (self.taped, self.certified, self.snapshot) = Default::default();
            kept
        });
        for (seat, term, stream) in streams.iter() {
            for frame in (from.0..=stream.held().0).map(Frame) {
                if !self.taped.contains(&(frame, seat, term))
                    && stream.cell(frame).is_some()
                    && let Some(claim) = stream.claim_for(frame)
                {
                    self.taped.extend((frame.0..=claim.last().0).map(|at| (Frame(at), seat, term)));
                    tape.handle_claim(claim.clone(), now);
                }
            }
        }
        let from = from.max(history.frame() - Deadlines::LONGEST);
        self.taped.retain(|&(frame, ..)| frame >= from);
        self.from = Some(from);
    }
}
