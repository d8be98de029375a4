//! Working out the roll from the streams and the log, and showing the witness how they arrive.

use super::Node;
use crate::attendance::witness::View;
use crate::inputs::Streams;
use crate::network::link::Link;
use crate::protocol::FIRST_FRAME;
use crate::protocol::lineup::Lineup;
use crate::protocol::mark::{Stance, Term, Terms};
use crate::protocol::roll::verdict::{Evidence, Known};
use crate::protocol::roll::{Roll, Standing};
use crate::protocol::seals::Seals;
use crate::{Frame, PerSeat, Seat, Seats, Signature};

/// The history runs at most this far ahead of the physics, since it keeps every frame between.
const MOST_UNPLAYED: i32 = 1024;

/// The stream that this process signs, and how far each juror has acknowledged it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Own {
    pub term: Term,
    pub acknowledged: PerSeat<Option<Frame>>,
}

/// All that this peer has to decide a frame by.
pub(super) struct AtHand<'a> {
    me: Seat,
    own: &'a Option<Own>,
    streams: &'a Streams,
    lineup: &'a Lineup,
    seals: &'a Seals<Signature>,
}

impl<'a> AtHand<'a> {
    pub fn new(
        (me, own): (Seat, &'a Option<Own>),
        streams: &'a Streams,
        lineup: &'a Lineup,
        seals: &'a Seals<Signature>,
    ) -> Self {
        AtHand { me, own, streams, lineup, seals }
    }
}

impl Evidence for AtHand<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Known<'_> {
        let sealed = self.seals.seal(self.me, seat, term);
        self.lineup.known((seat, term), frame, sealed, self.streams.cell(seat, term, frame))
    }

    fn resumed(&self, frame: Frame) -> Option<&Terms> {
        self.lineup.resumed(frame)
    }

    fn own(&self) -> Option<(Seat, Term)> {
        self.own.map(|own| (self.me, own.term))
    }

    fn is_acknowledged(&self, juror: Seat, frame: Frame) -> bool {
        self.own.is_some_and(|own| own.acknowledged[juror] >= Some(frame))
    }
}

impl Node {
    /// Decides every frame that the streams and the log allow.
    pub(super) fn attend(&mut self) {
        if !self.log.started() || self.has_failed_closed() {
            return;
        }
        let limit = self.follower.settled() + MOST_UNPLAYED;
        let limit = if self.follower.is_over() { Frame::NEVER } else { limit };
        let at_hand =
            AtHand::new((self.me, &self.own), &self.streams, self.log.lineup(), &self.seals);
        let undone = self.history.advance(&at_hand, limit);
        self.undo(undone);
        self.witness.handle_roll(self.history.roll());
        self.follow_streams();
    }

    /// Gives up what was settled from `frame` on, if anything was.
    pub(super) fn undo(&mut self, frame: Option<Frame>) {
        let frame = frame.map(|frame| frame.max(Frame(0)));
        if let Some(frame) = frame.filter(|&frame| frame <= self.follower.released()) {
            self.recovery.rejoin();
            // No quorum can have voted on what is undone, and one may need this peer's vote on what replaces it.
            self.voted = self.voted.min(frame - 1);
        }
    }

    pub(super) fn at_hand(&self) -> AtHand<'_> {
        AtHand::new((self.me, &self.own), &self.streams, self.log.lineup(), &self.seals)
    }

    /// Follows the term that counts, or whose verdicts are still wanted, or else the one that may come to.
    fn follow_streams(&mut self) {
        let (roll, lineup) = (self.history.roll(), self.log.lineup());
        let confirmed = self.history.at(self.history.confirmed()).unwrap_or(roll);
        let lost = roll.frame() + 1 < self.streams.needed_from();
        for seat in self.roster().seats() {
            let latest = lineup.latest(seat).unwrap_or(0);
            let condemned = self.seals.condemned().find(|it| it.0 == seat).map(|it| it.1);
            let mut needed = roll.frame() + 1;
            match (roll.standing(seat), confirmed.standing(seat), condemned) {
                _ if lost => self.streams.follow(seat, latest, self.streams.needed_from()),
                (Standing::Active { term, since }, ..) => self.streams.follow(seat, term, since),
                (_, Standing::Active { term, since }, _) if seat != self.me => {
                    self.streams.follow(seat, term, since)
                }
                // To wish for the same cut as the others, it must hold what their seals name.
                (.., Some(term)) => {
                    needed = self.seals.seal(self.me, seat, term).map_or(needed, |holds| holds + 1);
                    self.streams.follow(seat, term, FIRST_FRAME)
                }
                _ => self.streams.follow(seat, latest, needed),
            }
            // It may have skipped that frame, before an undo or the condemnation.
            let term = self.streams.followed_term(seat);
            let signs = seat == self.me && self.own.is_some_and(|own| own.term == term);
            if let Some(stream) = self.streams.get_mut(seat, term).filter(|_| !signs && !lost) {
                stream.go_back_to(needed);
            }
        }
    }

    /// The seats whose inputs count. A peer that needs a snapshot has only the log to go by.
    pub(super) fn racing(&self) -> Seats {
        let rejoining = self.recovery.is_rejoining();
        if rejoining { self.log.lineup().racing() } else { self.history.roll().active() }
    }

    /// The frame that is due to be signed now.
    pub(super) fn due(&self) -> Frame {
        self.clock.frame() + self.input_delay()
    }

    /// The racing seats whose next cell was due to be signed at least this many frames ago.
    pub(super) fn older_than(&self, frames: i32) -> Seats {
        let (due, held) = (self.due(), self.streams.held());
        self.racing().filter(|seat| due - held[seat] >= frames)
    }

    /// Notes how far `juror` holds this peer's stream. It is as good as a verdict only once every
    /// mark that the juror had signed by then is here: its later ones will say "had".
    pub(super) fn note_acknowledgement(&mut self, juror: Seat) {
        let (Some(own), Some(link)) = (&mut self.own, self.links.get(juror)) else { return };
        let Some((report, term)) = link.report().zip(self.history.roll().term(juror)) else {
            return;
        };
        let held = self.streams.get(juror, term).map(|stream| stream.held());
        // Marks beyond this peer's seal are here, but may not be read.
        if !self.seals.is_condemned(juror, term)
            && self.log.lineup().term(juror, term).is_some_and(|tenure| link.is_life(tenure.life))
            && report.holds(juror, term).is_some_and(|signed| Some(signed) <= held)
        {
            own.acknowledged[juror] = own.acknowledged[juror].max(report.holds(self.me, own.term));
        }
    }

    /// What the witness goes by. `roll` is the history's, lent apart so that the witness can change.
    pub(super) fn view<'a>(&self, roll: &'a Roll) -> View<'a> {
        let (now, lineup) = (self.now.session, self.log.lineup());
        let newest = |seat| self.streams.followed(seat)?.newest_cell();
        let heard = self.links.seats(|link| link.in_touch(now)) | self.routes.flowing(now);
        // A suspended seat's marks don't count, so this is how it leaves.
        let left = |link: &Link| link.has_left();
        // One with other settings can never be given a term.
        let fits = |seat| lineup.latest(seat).is_some() || self.door.latest(seat).is_some();
        let heard = (heard - self.links.seats(left)).filter(fits);
        let acknowledged = roll.jurors().iter().filter_map(|juror| self.own?.acknowledged[juror]);
        View {
            roll,
            due: self.due(),
            signed: self.streams.signed(),
            firm: Seats::ALL
                .filter(|it| newest(it).is_some_and(|it| it.mark.stance == Stance::Firm)),
            returning: PerSeat::from_fn(|seat| self.returning_term(seat)),
            unheard: lineup.members().without(self.me) - heard,
            has_quorum: !self.finale.is_out_of_touch(),
            acknowledged: acknowledged.max().unwrap_or(Frame(i32::MIN)),
            busy: self.hearing.is_sitting() || self.uplink.is_a_beat_behind(),
        }
    }

    /// The term in which a suspended seat may come back.
    pub(super) fn returning_term(&self, seat: Seat) -> Option<Term> {
        let term = self.streams.followed_term(seat);
        let suspended = self.history.roll().suspended().contains(seat);
        (suspended && self.is_open(seat, term)).then_some(term)
    }

    /// Whether the stream exists, and is neither cut nor about to be.
    pub(super) fn is_open(&self, seat: Seat, term: Term) -> bool {
        self.log.lineup().is_open(seat, term) && !self.seals.is_condemned(seat, term)
    }
}
