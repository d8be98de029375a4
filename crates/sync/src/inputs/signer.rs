//! This peer's own controls, on their way into its stream.

// A run has no chain after three changes of the input in a row.

use crate::protocol::chain::{Chain, ChainLink};
use crate::protocol::mark::{Cell, Term};
use crate::protocol::run::{Claim, MAX_RUN, MIN_RUN, Run, Span, append};
use crate::protocol::signing::{SigningContext, encode};
use crate::protocol::stream::Stream;
use crate::{Frame, Life, Seat, SecretKey};

/// A run goes back beyond what is unacknowledged while it has one mark and no more spans than
/// this, so that a backlog takes few signature checks.
const CHEAP_SPANS: usize = 6;

/// Adds this peer's cells to its stream: with a link while they stay the same, or else a new run.
#[derive(Clone)]
pub struct Signer {
    seat: Seat,
    /// What every chain of this life is derived from.
    secret: [u8; 32],
    chain: Option<Chain>,
}

impl Signer {
    pub fn new(seat: Seat, key: &SecretKey, life: Life, context: &SigningContext) -> Signer {
        let material = encode(&(key.expose_seed(), life, context.race()));
        Signer { seat, secret: blake3::derive_key("skidline/1 chains", &material), chain: None }
    }

    /// Adds `cells`, at most [`MIN_RUN`] of them, to the end of `stream`, which some peer lacks from `unacknowledged` on.
    ///
    /// A seat that `is_out` goes back that far at any price: the others skip its stream, so nothing else closes a gap.
    pub fn add(
        &mut self,
        stream: &mut Stream,
        cells: &[Cell],
        term: Term,
        (unacknowledged, is_out): (Frame, bool),
        context: &SigningContext,
        key: &SecretKey,
    ) {
        let last = stream.held() + cells.len() as i32;
        let goes_on = cells.iter().all(|cell| Some(cell) == stream.cell(stream.held()));
        let link = self.chain.as_ref().filter(|_| goes_on).and_then(|chain| chain.link(last));
        if link.is_some_and(|link| stream.prolong(last, link)) {
            return;
        }
        let mut run = Run { term, last, ..Run::default() };
        let older = (0..).map_while(|back| stream.cell(stream.held() - back));
        let needed = unacknowledged.min(last - (MIN_RUN - 1));
        fill(&mut run, cells.iter().rev().chain(older), needed, is_out);
        // A stick that is moving will most likely go on, and have no use for a chain.
        let is_moving = run.spans.iter().take_while(|span| span.frames == 1).count() >= 3;
        self.chain = (!is_moving).then(|| {
            let secret = blake3::keyed_hash(&self.secret, &encode(&(term, last)));
            Chain::new(self.seat, last, secret.into())
        });
        run.anchor = self.chain.as_ref().map_or(ChainLink::default(), Chain::anchor);
        stream.extend(Claim { run: context.sign(key, self.seat, run), same: None });
    }
}

/// Fills `run` with cells, newest first: back to `needed` if that takes few spans, and further if it is cheap.
fn fill<'a>(run: &mut Run, cells: impl Iterator<Item = &'a Cell>, needed: Frame, is_out: bool) {
    let last = run.last;
    for (frame, cell) in (0..MAX_RUN).map(|back| last - back).zip(cells) {
        let (spans, marks) =
            (count_with(&run.spans, &cell.value), count_with(&run.marks, &cell.mark));
        let free = (spans, marks) == (run.spans.len(), run.marks.len());
        let cheap = spans <= CHEAP_SPANS && marks == run.marks.len();
        // A stick changes in every frame. Longer runs would then take the room of their own copies.
        let is_wanted = frame >= needed && (is_out || spans <= MIN_RUN as usize);
        if !Run::has_room_for(spans, marks) || !(is_wanted || free || cheap) {
            return;
        }
        append(&mut run.spans, cell.value);
        append(&mut run.marks, cell.mark);
    }
}

fn count_with<T: PartialEq>(spans: &[Span<T>], value: &T) -> usize {
    spans.len() + usize::from(spans.last().is_none_or(|span| span.value != *value))
}
