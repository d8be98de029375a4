//! Loose cells: those that no digest of this peer's covers, so that the search for forks would pass them by.
//!
//! They did not count, or came after their stream had skipped them, or an earlier process held them. Every member
//! is sent their prints on *sheets*, and answers with a claim that differs. They serve nothing else: in a stream
//! they would pass for signs of life, and be waited for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::repeat_n;
use std::sync::Arc;

use super::forks::Holdings;
use crate::base::time::Beat;
use crate::protocol::mark::Term;
use crate::protocol::packet::Sheet;
use crate::protocol::roll::history::History;
use crate::protocol::run::{Claim, MAX_RUN, Span, append};
use crate::protocol::streams::Streams;
use crate::tuning::{INPUTS_KEPT, ROLLS_KEPT};
use crate::{Frame, PerSeat, Seat, Seats};

/// The beats from one batch of sheets to the next. Each cell is in two batches, for loss.
const BATCH: usize = 30;
/// The beats from one sheet to the next on a link.
const SPACING: usize = 3;
/// The most sheets of one peer's that wait to be read.
const MOST_UNREAD: usize = 8;

type Place = (Seat, Term, Frame);

/// A sheet of so many frames from `first`, which these seats have yet to be sent.
#[derive(Debug)]
struct Due {
    first: Place,
    frames: i32,
    to: Seats,
}

#[derive(Debug, Default)]
pub struct Loose {
    /// For each cell, the checked claim that it came in. One that a stream has too is shared with it.
    claims: BTreeMap<Place, Arc<Claim>>,
    /// Those that came since the last batch, and in the one before.
    news: [BTreeSet<Place>; 2],
    due: VecDeque<Due>,
    /// How far each seat's followed stream has been searched for cells that did not count.
    swept: PerSeat<Option<(Term, Frame)>>,
    unread: PerSeat<VecDeque<Sheet>>,
    /// Each seat gets one answer in a batch's time (*Bounded*).
    answered: Seats,
}

impl Loose {
    pub fn has(&self, place: Place) -> bool {
        self.claims.contains_key(&place)
    }

    /// One that gives another cell to a frame of `claim`.
    pub fn contradicting(&self, claim: &Claim) -> Option<&Claim> {
        let place = |frame| (claim.seat(), claim.term(), frame);
        let mut kept = self.claims.range(place(claim.first())..=place(claim.last()));
        kept.find(|&(&(.., at), kept)| kept.cell(at) != claim.cell(at)).map(|it| &**it.1)
    }

    /// Takes a checked claim.
    pub fn handle_claim(&mut self, claim: &Arc<Claim>) {
        for frame in (claim.first().0..=claim.last().0).map(Frame) {
            self.claims.entry((claim.seat(), claim.term(), frame)).or_insert_with_key(|&place| {
                self.news[0].insert(place);
                claim.clone()
            });
        }
    }

    pub fn handle_sheet(&mut self, from: Seat, sheet: Sheet) {
        self.unread[from].truncate(MOST_UNREAD - 1);
        self.unread[from].push_back(sheet);
    }

    /// Gathers the cells of `others` that have not counted in the frames that were decided since the last beat.
    pub fn handle_beat(&mut self, beat: Beat, others: Seats, history: &History, streams: &Streams) {
        others.iter().for_each(|seat| self.sweep(seat, history, streams));
        if beat.turn(BATCH, 1) == 0 {
            let oldest = history.frame() - INPUTS_KEPT;
            self.claims.retain(|place, _| place.2 >= oldest);
            self.begin_batch(others);
            self.due.retain(|it| it.first.2 >= oldest);
        }
    }

    /// Reads one sheet of `to`'s, and gives a claim that differs from it.
    pub fn poll_answer(&mut self, to: Seat, own: &Holdings) -> Option<Claim> {
        let theirs = self.unread[to].pop_front_if(|_| !self.answered.contains(to))?;
        let answer = self.claim_that_differs(&theirs, own)?.clone();
        self.answered.insert(to);
        Some(answer)
    }

    /// The next sheet for `to`, if this is its beat.
    pub fn poll_sheet(&mut self, to: Seat, own: &Holdings, beat: Beat) -> Option<Sheet> {
        if beat.turn(SPACING, 1) != to.index() % SPACING {
            return None;
        }
        let due = self.due.iter_mut().find(|it| it.to.contains(to))?;
        due.to.remove(to);
        let ((seat, term, first), mut cells) = (due.first, Vec::new());
        for (place, claim) in self.claims.range(due.first..(seat, term, first + due.frames)) {
            append(&mut cells, claim.cell(place.2)?);
        }
        let print = |Span { value, frames }| Span { value: own.print_of(&value), frames };
        Some(Sheet { seat, term, first, prints: cells.into_iter().map(print).collect() })
    }

    fn sweep(&mut self, seat: Seat, history: &History, streams: &Streams) {
        let (term, Some(stream)) = (streams.followed_term(seat), streams.followed(seat)) else {
            return;
        };
        let last = stream.held().min(history.frame());
        let swept = self.swept[seat].replace((term, last)).filter(|it| it.0 == term);
        let swept = swept.map_or(last - ROLLS_KEPT, |it| it.1.max(last - INPUTS_KEPT));
        for frame in ((swept + 1).0..=last.0).map(Frame) {
            if history.at(frame).is_some_and(|roll| roll.last_counted(seat).0 < frame)
                && !self.has((seat, term, frame))
                && let Some(claim) = stream.shared_source(frame)
            {
                self.handle_claim(claim);
            }
        }
    }

    fn begin_batch(&mut self, others: Seats) {
        let places = Vec::from_iter(self.news[0].union(&self.news[1]).filter(|&&it| self.has(it)));
        let rows = places.chunk_by(|a, b| (a.0, a.1, a.2 + 1) == **b);
        let due = |row: &[&Place]| Due {
            first: *row[0],
            frames: row.len() as i32,
            to: others.without(row[0].0),
        };
        let batch = Vec::from_iter(rows.flat_map(|row| row.chunks(MAX_RUN as usize)).map(due));
        self.due.extend(batch);
        self.news = [BTreeSet::new(), std::mem::take(&mut self.news[0])];
        self.answered = Seats::NONE;
    }

    fn claim_that_differs<'a>(&'a self, theirs: &Sheet, own: &Holdings<'a>) -> Option<&'a Claim> {
        let stream = own.streams.get(theirs.seat, theirs.term)?;
        let prints = theirs.prints.iter().flat_map(|it| repeat_n(it.value, it.frames.into()));
        (0..MAX_RUN).map(|ahead| theirs.first + ahead).zip(prints).find_map(|(frame, print)| {
            let kept = self.claims.get(&(theirs.seat, theirs.term, frame));
            let claim = kept.map(Arc::as_ref).or_else(|| stream.source(frame))?;
            (own.print_of(&claim.cell(frame)?) != print).then_some(claim)
        })
    }
}
