//! When verdicts can't decide a frame: which streams to complain of, and where to seal them.

use super::Facts;
use crate::protocol::agreement::LEADERLESS;
use crate::protocol::mark::{Deadlines, Term};
use crate::protocol::roll::SeatState;
use crate::protocol::ruling::Cut;
use crate::protocol::seals::{Complaint, Holding, Seal, View};
use crate::protocol::stream::Stream;
use crate::tuning::{CLOCK_LEAD, STALLED};
use crate::{Config, Frame, Seat, Seats};

/// The age beyond the allowance at which a stream is overdue.
/// Verdicts decide an input within a crossing of the first, if they are going to.
const OVERDUE: i32 = 16;

/// Complaints of the streams that keep a frame undecided.
pub fn of_lost_streams(facts: &Facts) -> Vec<Complaint> {
    let history = facts.history();
    // Others may be stuck at an input that this peer has taken on trust, and need its complaint.
    let mut frame = history.confirmed();
    if facts.pacer.due() - frame < allowance(facts) + OVERDUE {
        return Vec::new();
    }
    let mut streams = lost(facts, frame, history.doubts(&facts.evidence()));
    if streams.is_empty() {
        frame = history.frame();
        streams = lost(facts, frame, followed(facts, history.waiting().streams & facts.racing()));
    }
    if !streams.is_empty() {
        // Seats that have fallen silent too would be next, and one ruling can cut them all.
        let overdue = facts.older_than(allowance(facts) + OVERDUE);
        streams.extend(followed(facts, overdue - facts.in_touch()));
    }
    let (checkpoint, docket) = (checkpoint_before(facts, frame), facts.lineup().docket());
    streams.into_iter().map(|(seat, term)| Complaint { seat, term, checkpoint, docket }).collect()
}

/// The checkpoint that the race has gone on to, if that has left complaints behind which liars could
/// make a quorum.
pub fn to_dismiss(facts: &Facts) -> Option<Frame> {
    let (lineup, passed) = (facts.lineup(), checkpoint_before(facts, facts.history().confirmed()));
    // The signatures of removed liars still count, so fewer members need no more honest complaints.
    let enough = (lineup.quorum() - lineup.liars()).min(2);
    let are_left = |seat| {
        let is_left = |it: &&Complaint| it.checkpoint < passed && lineup.is_open(seat, it.term);
        facts.seals().complaints_of(seat).filter(is_left).count() >= enough
    };
    (may_dismiss(facts, passed) && lineup.members().iter().any(are_left)).then_some(passed)
}

/// A dismissal starts every case afresh, so it must not come often, nor when a cut is under way.
pub fn may_dismiss(facts: &Facts, frame: Frame) -> bool {
    facts.history().rules().is_checkpoint(frame)
        && frame <= facts.history().confirmed()
        && Some(frame) > facts.lineup().docket()
        && facts.seals().condemned_seats().is_empty()
}

/// Whether a complaint of this peer's would add anything.
pub fn is_worth_signing(facts: &Facts, complaint: &Complaint) -> bool {
    facts.is_open(complaint.seat, complaint.term) && facts.seals().is_news(facts.me, complaint)
}

/// The seals that this peer has yet to put on condemned streams.
pub fn seals_due(facts: &Facts) -> Vec<Seal> {
    let seal = |(seat, term)| {
        let holds = usable(facts, seat, term, 0);
        // A new process may hold nothing of the frames that its snapshot stands for.
        let loaded = Some(facts.recovery.loaded()).filter(|&frame| frame > Frame::START);
        let holds = holds.max(loaded.unwrap_or(Stream::NOTHING));
        Seal { seat, term, holds, docket: facts.lineup().docket() }
    };
    let unsealed =
        |&(seat, term): &(Seat, Term)| facts.seals().seal(facts.me, seat, term).is_none();
    facts.seals().condemned().filter(unsealed).map(seal).collect()
}

/// How much of a stream a peer whose clock is `lead` frames ahead can have used, as far as this one holds it.
///
/// A seal counts for no more. A liar can sign any amount for a few, which the rest can't fetch in good time.
fn usable(facts: &Facts, seat: Seat, term: Term, lead: i32) -> Frame {
    let (roll, signed) = (facts.history().roll(), signed(facts, seat, term));
    match roll.state(seat) {
        // Nobody fetches what came before a return, so seals that differ there would never agree.
        SeatState::Active { term: racing, since } if racing == term => {
            let needed = facts.pacer.due().max(roll.frame() + Deadlines::LONGEST);
            signed.min(needed + lead).max(since - 1)
        }
        // What a seat signs while it is away has gaps. Only its last verdicts were used.
        _ => {
            let counted = roll.last_counted(seat).0;
            let is_gap = |&frame: &Frame| facts.streams().cell(seat, term, frame).is_none();
            let used = signed.min(counted + Deadlines::LONGEST + 1);
            let gap = (counted.0..=used.0).map(Frame).find(is_gap);
            gap.filter(|&gap| gap > counted).map_or(used, |gap| gap - 1)
        }
    }
}

/// Whether no cell beyond one of this peer's seals has counted in a frame after `before`.
pub fn keeps_its_seals(facts: &Facts, before: Frame) -> bool {
    let roll = facts.history().roll();
    facts.seals().condemned().all(|(seat, condemned)| {
        let SeatState::Active { term, since } = roll.state(seat) else { return true };
        let (counted, sealed) =
            (roll.last_counted(seat).0, facts.seals().seal(facts.me, seat, term));
        term != condemned
            || counted < since
            || sealed.is_none_or(|holds| counted <= holds.max(before))
    })
}

/// What this peer weighs a cut by.
pub fn cut_view(facts: &Facts) -> View<impl Fn(Seat, Term) -> Holding> {
    let round_trip = facts.network.quorum_round_trip(facts.log().quorum());
    let overdue = facts.consensus.standstill().are_seals_overdue(facts.now, round_trip);
    let awaited = if overdue { Seats::NONE } else { facts.racing() & facts.in_touch() };
    View {
        awaited,
        // Condemned liars could show their seals one by one, and spoil a round with each.
        unheeded: facts.seals().condemned_seats(),
        held: |seat, term| Holding {
            signed: signed(facts, seat, term),
            usable: usable(facts, seat, term, 2 * CLOCK_LEAD),
        },
        passed: facts.history().frame(),
    }
}

/// The condemned streams that this peer follows, and so can fetch. The seat of any other races
/// in another term, and that cut must hold up nothing: it may have to wait for the race to go on.
pub fn pressing<'a>(facts: &'a Facts) -> impl Iterator<Item = (Seat, Term)> + 'a {
    facts.seals().condemned().filter(|&(seat, term)| facts.streams().followed_term(seat) == term)
}

/// The cuts that it would propose. A condemned seat votes for none below its own seal, and its vote may be needed.
pub fn cuts(facts: &Facts, streams: impl Iterator<Item = (Seat, Term)>) -> Option<Vec<Cut>> {
    let mut streams: Vec<_> = streams.collect();
    if streams.is_empty() {
        return None;
    }
    let (view, round) = (cut_view(facts), facts.consensus.instance().agreement().round());
    let is_short = (facts.in_touch() - view.unheeded).len() < facts.log().quorum();
    let unheeded =
        if is_short || round >= 3 && round % 2 == 1 { Seats::NONE } else { view.unheeded };
    // A peer that one seal has stopped may be unable to reach the others' cut of a second stream, until
    // the first is cut. So leaders take the streams one at a time, whichever seats lead.
    if round >= LEADERLESS {
        streams = vec![streams[(round + round / 8) as usize % streams.len()]];
    }
    facts.seals().cuts(streams.into_iter(), &View { unheeded, ..view })
}

/// Whether a quorum's streams are in good time. If not, the fault may well be on this peer's own line.
pub fn has_company(facts: &Facts) -> bool {
    let punctual = facts.in_touch() - facts.older_than(allowance(facts) + STALLED);
    punctual.len() >= facts.log().quorum()
}

fn checkpoint_before(facts: &Facts, frame: Frame) -> Frame {
    frame - frame.0.rem_euclid(facts.history().rules().interval)
}

fn signed(facts: &Facts, seat: Seat, term: Term) -> Frame {
    facts.streams().get(seat, term).map_or(Stream::NOTHING, Stream::signed)
}

/// A smaller allowance than usual doesn't make links any shorter.
fn allowance(facts: &Facts) -> i32 {
    facts.pacer.allowance().max(Config::default().allowance())
}

fn followed(facts: &Facts, seats: Seats) -> Vec<(Seat, Term)> {
    seats.iter().map(|seat| (seat, facts.streams().followed_term(seat))).collect()
}

/// Those of `streams` that have kept the frame after `frame` undecided for too long.
fn lost(facts: &Facts, frame: Frame, mut streams: Vec<(Seat, Term)>) -> Vec<(Seat, Term)> {
    let (due, allowance) = (facts.pacer.due(), allowance(facts));
    let standstill = facts.consensus.standstill();
    let held = |seat, term| facts.streams().get(seat, term).map(Stream::held);
    streams.retain(|&(seat, term)| held(seat, term) <= Some(due - (allowance + OVERDUE)));
    let heard = facts.network.heard(facts.log()) | facts.network.flowing();
    streams.retain(|&(seat, _)| !(standstill.is_aftermath() && heard.contains(seat)));
    if streams.is_empty() || !standstill.is_informed() {
        return Vec::new();
    }
    let crossing = facts.attendance.witness().farthest(facts.history().roll()).min(allowance);
    let ripe = due - frame >= allowance + OVERDUE + crossing;
    // After an outage on this side, far streams come back later than near ones, and later still with a gap.
    let sure = has_company(facts) && standstill.has_had_company(OVERDUE);
    if ripe && (sure || standstill.is_hopeless()) { streams } else { Vec::new() }
}
