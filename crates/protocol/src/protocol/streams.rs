//! Each seat's signed streams, of one value and one mark for every frame.

use crate::protocol::FIRST_FRAME;
use crate::protocol::mark::{Cell, Term};
use crate::protocol::packet::Part;
use crate::protocol::run::MIN_RUN;
use crate::protocol::stream::Stream;
use crate::{Config, Frame, PerSeat, Seat, Seats};

/// The stream of every term that the log has, this peer's own included.
#[derive(Debug)]
pub struct Streams {
    terms: PerSeat<Vec<Stream>>,
    /// The term of each seat that this peer asks for.
    followed: PerSeat<Term>,
    /// No frame before this one is needed.
    needed_from: Frame,
}

impl Default for Streams {
    fn default() -> Streams {
        let (terms, followed) = Default::default();
        Streams { terms, followed, needed_from: FIRST_FRAME }
    }
}

impl Streams {
    /// Makes room for the next term of `seat`.
    pub fn open(&mut self, seat: Seat) {
        self.terms[seat].push(Stream::from(self.needed_from - MIN_RUN));
    }

    #[inline]
    pub fn get(&self, seat: Seat, term: Term) -> Option<&Stream> {
        self.terms[seat].get(usize::from(term))
    }

    pub fn get_mut(&mut self, seat: Seat, term: Term) -> Option<&mut Stream> {
        self.terms[seat].get_mut(usize::from(term))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seat, Term, &Stream)> {
        self.terms.iter().flat_map(|(seat, streams)| {
            streams.iter().zip(0..=Term::MAX).map(move |(stream, term)| (seat, term, stream))
        })
    }

    #[inline]
    pub fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        self.get(seat, term)?.cell(frame)
    }

    /// A sequel as its whole claim, if the cells that it leaves out are here. Any other part stays as it is.
    pub fn in_full(&self, part: Part) -> Part {
        let Part::Sequel(sequel) = part else { return part };
        let (seat, term) = (sequel.rest.seat(), sequel.rest.term());
        sequel
            .complete(|frame| self.cell(seat, term, frame))
            .map_or_else(|it| Part::Sequel(*it), Part::Inputs)
    }

    /// Asks for `term` of `seat`, which is needed from `frame` on.
    pub fn follow(&mut self, seat: Seat, term: Term, frame: Frame) {
        self.followed[seat] = term;
        if let Some(stream) = self.get_mut(seat, term) {
            stream.need_from(frame);
        }
    }

    pub fn followed_term(&self, seat: Seat) -> Term {
        self.followed[seat]
    }

    #[inline]
    pub fn followed(&self, seat: Seat) -> Option<&Stream> {
        self.get(seat, self.followed[seat])
    }

    /// The frame of each followed stream after which the next claim must begin.
    pub fn held(&self) -> PerSeat<Frame> {
        let nothing = self.needed_from - (MIN_RUN + 1);
        PerSeat::from_fn(|seat| self.followed(seat).map_or(nothing, Stream::held))
    }

    /// The newest frame that each seat is known to have signed, in its followed stream.
    pub fn signed(&self) -> PerSeat<Frame> {
        PerSeat::from_fn(|seat| self.followed(seat).map_or(Stream::NOTHING, Stream::signed))
    }

    /// The extra delay of the newest cell of the seat's followed stream.
    pub fn extra_delay(&self, seat: Seat) -> i32 {
        let newest = self.followed(seat).and_then(Stream::newest_cell);
        newest.map_or(0, |cell| cell.mark.extra_delay.min(Config::MOST_EXTRA_DELAY).into())
    }

    /// No longer waits for what only frames before `frame` need.
    pub fn skip_to(&mut self, frame: Frame) {
        let is_short = |stream: &Stream| stream.held() < frame - (MIN_RUN + 1);
        if Seats::ALL.iter().filter_map(|seat| self.followed(seat)).any(is_short) {
            self.forget_before(frame);
        }
    }

    /// Forgets what only frames before `frame` need, and no longer waits for it.
    pub fn forget_before(&mut self, frame: Frame) {
        self.needed_from = self.needed_from.max(frame);
        self.terms.0.iter_mut().flatten().for_each(|stream| stream.forget_before(frame - MIN_RUN));
    }

    /// The first frame that can still be settled from these streams.
    pub fn needed_from(&self) -> Frame {
        self.needed_from
    }
}
