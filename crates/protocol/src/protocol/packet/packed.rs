//! The parts that go in every beat, in bits and without what the receiver can work out.
//!
//! A packed part begins with three bits that say its kind. A plain one begins with two zeros.

use super::bits::{Bits, Coder};
use super::{Held, Legacy, Need, Part, Pledge, Redundancy, Relays, Report, SEAT_BITS};
use crate::base::seat::{USUAL_SEATS, WIRE_SEATS};
use crate::protocol::chain::{CHAIN, ChainLink, walk_back};
use crate::protocol::mark::{Deadlines, Mark, Stance, Terms};
use crate::protocol::run::{Claim, MAX_RUN, MIN_RUN, Run, Sequel, Span};
use crate::protocol::signing::Signed;
use crate::{Bytes, Frame, Seat, Seats};

/// How much of `room` the part takes, if it can be packed there. `held` is of a report before it in its datagram.
pub fn write(part: &Part, held: Option<&Held>, room: &mut [u8]) -> Option<usize> {
    let mut bits = Bits::from(room);
    let to = &mut bits;
    let implied = |seat, last| held.filter(|it| it.of(seat) == last);
    match part {
        Part::Report(it) => _ = (to.raw(3, 4)?, report(to, *it)?),
        &Part::Same(of, at, link) => {
            let held = implied(of, at);
            _ = (to.raw(3, held.map_or(5, |_| 2))?, same(to, (of, at, link), held)?)
        }
        Part::Inputs(it) => _ = (to.raw(3, 6)?, claim(to, it, 0, None)?),
        Part::Sequel(it) => {
            let held = implied(it.rest.seat(), it.rest.run.body.last);
            _ = (to.raw(3, held.map_or(7, |_| 3))?, sequel(to, it, held)?)
        }
        _ => return None,
    }
    bits.finish()
}

/// The packed part that `bytes` begin with, and its length.
pub fn read(bytes: &[u8], held: Option<&Held>) -> Option<(Part, usize)> {
    let mut bits = Bits::from(bytes);
    let (from, seat) = (&mut bits, Seat::new(0)?);
    let blank = || {
        let run = Signed { seat, body: Run::default(), signature: Bytes::default() };
        Sequel { rest: Claim { run, same: None }, frames: 0, unknown: 0 }
    };
    let kind = from.raw(3, 0)?;
    let held = if kind < 4 { Some(held?) } else { None };
    let part = match kind {
        4 => Part::Report(report(from, Report::default())?),
        2 | 5 => same(from, (seat, Frame(0), Bytes::default()), held)
            .map(|it| Part::Same(it.0, it.1, it.2))?,
        6 => Part::Inputs(anchored(claim(from, &blank().rest, 0, None)?)),
        3 | 7 => sequel(from, &blank(), held)
            .map(|it| Part::Sequel(Sequel { rest: anchored(it.rest), ..it }))?,
        _ => return None,
    };
    Some((part, bits.used()))
}

fn seat(coder: &mut impl Coder, seat: Seat) -> Option<Seat> {
    coder.bits(SEAT_BITS, u8::from(seat))?.try_into().ok()
}

fn seats(coder: &mut impl Coder, seats: Seats) -> Option<Seats> {
    let width = USUAL_SEATS as u32;
    let usual = coder.bits(width, seats.0 % (1 << width))?;
    let more =
        coder.unless(0, seats.0 >> width, |to, it| to.bits(WIRE_SEATS as u32 - width, it))?;
    (more << width | usual).try_into().ok()
}

/// It counts from just before the countdown.
fn frame(coder: &mut impl Coder, frame: Frame) -> Option<Frame> {
    Some(Frame((coder.number(12, frame.0.wrapping_add(128) as u32)? as i32).wrapping_sub(128)))
}

/// A frame of `seat`'s, which takes no room if it is the last that is `held`.
fn frame_of(coder: &mut impl Coder, seat: Seat, at: Frame, held: Option<&Held>) -> Option<Frame> {
    held.map(|it| it.of(seat)).or_else(|| frame(coder, at))
}

fn terms(coder: &mut impl Coder, terms: Terms) -> Option<Terms> {
    let mut coded = Terms::default();
    for seat in seats(coder, terms.seats())? {
        coded.set(seat, Some(coder.number(1, terms.of(seat).unwrap_or(0))?));
    }
    Some(coded)
}

fn same(
    coder: &mut impl Coder,
    (of, at, link): (Seat, Frame, ChainLink),
    held: Option<&Held>,
) -> Option<(Seat, Frame, ChainLink)> {
    let of = seat(coder, of)?;
    Some((of, frame_of(coder, of, at, held)?, Bytes(coder.bytes(link.0)?)))
}

fn report<C: Coder>(coder: &mut C, it: Report) -> Option<Report> {
    use Redundancy::*;
    let mut held = Held(frame(coder, it.held.0)?, it.held.1);
    // The seats that it has anything to say of, which are nearly always those of the race.
    let named = Seats::ALL.filter(|seat| it.held.1[seat] > 0) | it.heard;
    let count = (u16::BITS - named.0.leading_zeros()).max(1);
    let count =
        coder.unless(USUAL_SEATS as u32, count, |to, it| Some(to.bits(SEAT_BITS, it - 1)? + 1))?;
    let width = u32::BITS - it.held.1.0.into_iter().max()?.leading_zeros();
    let width = coder.number(2, width.max(1) - 1).filter(|&it| it < u32::BITS)? + 1;
    for behind in held.1.0.get_mut(..count as usize)? {
        *behind = coder.bits(width, *behind)?;
    }
    let usual = Report {
        held,
        transit: coder.bits(16, u16::from_le_bytes(it.transit))?.to_le_bytes(),
        rise: coder.number(0, it.rise)?,
        spread: coder.number(0, it.spread)?,
        height: coder.number(1, it.height)?,
        redundancy: coder.one_of(&[Sparse, Light, Plain, Sometimes], it.redundancy)?,
        decided: coder.number(3, it.decided)?,
        pledge: Pledge {
            digest: Bytes(coder.bytes(it.pledge.digest.0)?),
            print: Bytes(coder.bits(16, u16::from_be_bytes(it.pledge.print.0))?.to_be_bytes()),
            ..Pledge::default()
        },
        heard: Seats::first(count as usize),
        ..Report::default()
    };
    let needs = [Need::Inputs, Need::Snapshot, Need::Nothing, Need::Leave, Need::Game];
    coder.unless(usual, it, |coder, it| {
        Some(Report {
            need: coder.one_of(&needs, it.need)?,
            pledge: Pledge {
                acknowledged: coder.unless(None, it.pledge.acknowledged, |coder, held| {
                    let mut held = held.unwrap_or_default();
                    for seat in seats(coder, Seats::ALL.filter(|seat| held[seat] > 0))? {
                        held[seat] = coder.number(2, held[seat])?;
                    }
                    Some(Some(held))
                })?,
                is_stopped: coder.bits(1, u8::from(it.pledge.is_stopped))? == 1,
                ..usual.pledge
            },
            legacy: legacy(coder, it.legacy)?,
            relays: Relays {
                needed: coder.unless(Seats::NONE, it.relays.needed, seats)?,
                standby: coder.unless(Seats::NONE, it.relays.standby, seats)?,
            },
            unanchored: coder.unless(Seats::NONE, it.unanchored, seats)?,
            heard: coder.unless(usual.heard, it.heard, seats)?,
            terms: coder.unless(Terms::default(), it.terms, terms)?,
            ..usual
        })
    })
}

fn legacy(coder: &mut impl Coder, it: Legacy) -> Option<Legacy> {
    let [waited, spent] =
        coder.unless([0; 2], [it.waited, it.spent], |coder, [waited, spent]| {
            Some([coder.bits(8, waited)?, coder.bits(8, spent)?])
        })?;
    Some(Legacy { waited, spent, is_partial: coder.bits(1, u8::from(it.is_partial))? == 1 })
}

fn sequel(coder: &mut impl Coder, it: &Sequel, held: Option<&Held>) -> Option<Sequel> {
    let frames = coder.unless(MIN_RUN as u8, it.frames, |coder, it| coder.number(5, it))?;
    let unknown = coder.number(3, it.unknown)?;
    Some(Sequel { rest: claim(coder, &it.rest, unknown.min(frames), held)?, frames, unknown })
}

/// A link stands in for the anchor that it leads to, until the claim is [`anchored`].
fn claim<C: Coder>(
    coder: &mut C,
    it: &Claim,
    usual_spans: u8,
    held: Option<&Held>,
) -> Option<Claim> {
    let (Signed { seat: by, body: run, signature }, (steps, link)) = (&it.run, it.newest_link());
    let (by, term) = (seat(coder, *by)?, coder.number(0, run.term)?);
    let last = frame_of(coder, by, run.last, held)?;
    let (steps, link) =
        coder.unless(Default::default(), (steps, link), |coder, (steps, link)| {
            Some((coder.number(1, steps).filter(|&it| it <= CHAIN)?, Bytes(coder.bytes(link.0)?)))
        })?;
    let width = run.spans.iter().map(|it| u64::BITS - it.value.leading_zeros()).max();
    let width = coder.number(2, width.unwrap_or(0)).filter(|&it| it <= u64::BITS)?;
    let inputs = spans(coder, &run.spans, usual_spans, |coder, _, value| coder.raw(width, value))?;
    let marks = spans(coder, &run.marks, 0, mark)?;
    let body = Run { term, last, spans: inputs, marks, anchor: link };
    let run = Signed { seat: by, body, signature: Bytes(coder.bytes(signature.0)?) };
    Some(Claim { run, same: (steps > 0).then_some((steps, link)) })
}

fn anchored(mut claim: Claim) -> Claim {
    let (steps, link) = claim.newest_link();
    claim.run.body.anchor = walk_back(claim.seat(), claim.last(), link, steps);
    claim
}

/// `code` is given each value after the one before it.
fn spans<C: Coder, T: Copy + Default>(
    coder: &mut C,
    spans: &[Span<T>],
    usual_count: u8,
    code: impl Fn(&mut C, T, T) -> Option<T>,
) -> Option<Vec<Span<T>>> {
    let count =
        coder.unless(usual_count, spans.len().try_into().ok()?, |to, it| to.number(1, it))?;
    if count == 0 || i32::from(count) > MAX_RUN {
        return (count == 0).then(Vec::new);
    }
    let longest = spans.iter().map(|it| it.frames.wrapping_sub(1)).max().unwrap_or(0);
    let width = coder.number(0, u8::BITS - longest.leading_zeros()).filter(|&it| it <= 8)?;
    let (mut coded, mut value) = (Vec::new(), T::default());
    for at in 0..usize::from(count) {
        let span = spans.get(at).copied().unwrap_or(Span { value, frames: 1 });
        value = code(coder, value, span.value)?;
        let frames = coder.bits(width, span.frames.wrapping_sub(1))?.wrapping_add(1);
        C::keep(&mut coded, count.into(), Span { value, frames });
    }
    Some(coded)
}

/// Only its changes, since a stall changes one field in nearly every frame.
fn mark<C: Coder>(coder: &mut C, before: Mark, it: Mark) -> Option<Mark> {
    let stances = [Stance::Racing, Stance::Leaving, Stance::Needed];
    Some(Mark {
        deadlines: coder.unless(before.deadlines, it.deadlines, |coder, it| {
            deadlines(coder, before.deadlines, it)
        })?,
        lacked: coder.unless(before.lacked, it.lacked, seats)?,
        blamed: coder.unless(before.blamed, it.blamed, seats)?,
        unheard: coder.unless(before.unheard, it.unheard, seats)?,
        expired: coder.unless(before.expired, it.expired, seats)?,
        ready: coder.unless(before.ready, it.ready, terms)?,
        stance: coder.unless(before.stance, it.stance, |coder, it| coder.one_of(&stances, it))?,
        state: Bytes(coder.unless(before.state.0, it.state.0, C::bytes)?),
        extra_delay: coder.unless(before.extra_delay, it.extra_delay, |to, it| to.number(2, it))?,
    })
}

/// Seats mostly have the same deadline, and it mostly changes for one of them or for all.
fn deadlines(coder: &mut impl Coder, before: Deadlines, it: Deadlines) -> Option<Deadlines> {
    let [before, it] = [before, it].map(|it| u64::from_le_bytes(it.0.0));
    let (changes, width) = (before ^ it, 4 * USUAL_SEATS as u32);
    let usual = changed_deadlines(coder, changes as u32)?;
    let more = coder.unless(0, (changes >> width) as u32, changed_deadlines)?;
    Some(Deadlines(Bytes((before ^ (u64::from(more) << width | u64::from(usual))).to_le_bytes())))
}

/// Those of the usual seats, or of the rest.
fn changed_deadlines(coder: &mut impl Coder, changes: u32) -> Option<u32> {
    const { assert!(4 * USUAL_SEATS == u32::BITS as usize) };
    let (mut coded, mut change) = (0, 0);
    for shift in (0..u32::BITS).step_by(4) {
        change = coder.unless(change, changes >> shift & 15, |to, it| to.bits(4, it))?;
        coded |= change << shift;
    }
    Some(coded)
}
