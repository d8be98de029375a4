//! Lying in its own marks, without the session ever knowing.
//!
//! Just before the session would sign a frame, the liar signs it, and hands the claim in as if a
//! peer had relayed it. The session then goes by that cell, and sends it on as its own.

use std::iter::successors;
use std::time::Duration;

use skidline_sync::wire::{Cell, Chain, ChainLink, Claim, Insight, MIN_RUN, Mark, Terms, encode};
use skidline_sync::{Bytes, Frame, Seats, Time};

use super::claims;
use super::forger::Forger;

/// The frames that a run goes back, if it has room: enough to outlast most losses.
const REACH: usize = 24;
/// A session that is this far behind with its signing has stopped, and so does the pen.
const STOPPED: i32 = 3;
/// As for an honest session: the silence that makes a seat unheard, and the age of a stream in time.
const UNHEARD: Duration = Duration::from_millis(500);
const IN_TIME: i32 = 10;
/// The deadline that it gives itself, which nobody reads. No honest mark has it, so the session
/// never takes its own next cell for more of the same, which it would need this pen's chain for.
const WATERMARK: i32 = 3;

#[derive(Default)]
pub(super) struct Pen {
    /// The last claim that it wrote, and that claim's chain.
    last: Option<(Claim, Chain)>,
}

impl Pen {
    /// The next claim, if one is due `lead` frames early. `lie` may change each true cell.
    pub fn write(
        &mut self,
        (now, value, lead): (Time, u64, i32),
        insight: Insight,
        forger: &Forger,
        mut lie: impl FnMut(Frame, &mut Cell),
    ) -> Option<Claim> {
        let (me, term) = (forger.me, insight.streams.followed_term(forger.me));
        let stream = insight.streams.get(me, term).filter(|_| forger.owns(term))?;
        let (held, before) = (stream.held(), *stream.cell(stream.held())?);
        let last = (insight.due + lead + i32::from(now >= insight.next_beat)).min(held + MIN_RUN);
        if last <= held || insight.due - held > STOPPED {
            return None;
        }
        let mut previous = before.mark;
        let cell = |frame| {
            let mark = true_mark(previous, Frame(frame), now, insight, forger);
            let mut cell = Cell { value, mark };
            lie(Frame(frame), &mut cell);
            cell.mark.deadlines.set(me, WATERMARK);
            previous = cell.mark;
            cell
        };
        let cells = Vec::from_iter((held.0 + 1..=last.0).map(cell));
        if let Some((claim, chain)) = &mut self.last
            && stream.newest() == Some(claim)
            && cells.iter().all(|cell| *cell == before)
            && chain.link(last).is_some_and(|link| claim.prolong(last, link))
        {
            return Some(claim.clone());
        }
        let older = successors(Some(held), |&at| Some(at - 1)).map_while(|at| stream.cell(at));
        let newest_first = cells.iter().rev().chain(older).copied().take(REACH);
        let chain = Chain::new(me, last, ChainLink::of(&forger.sign_text(&last.0.to_string()).0));
        let claim = claims::sign(term, last, newest_first, chain.anchor(), forger);
        self.last = Some((claim.clone(), chain));
        Some(claim)
    }
}

/// Near enough what an honest seat would say at `frame`. The session can't be asked.
fn true_mark(before: Mark, frame: Frame, now: Time, insight: Insight, forger: &Forger) -> Mark {
    let (roll, signed) = (insight.history.roll(), insight.streams.signed());
    let others = roll.members().without(forger.me);
    let mut deadlines = forger.honest_mark.deadlines;
    for seat in others {
        // That mark may be from an unusual moment, such as the countdown.
        deadlines.set(seat, deadlines.of(seat).clamp(forger.budget - 2, forger.budget + 3));
    }
    let ready = |seat| {
        let term = insight.streams.followed_term(seat);
        let open = insight.log.lineup().term(seat, term).is_some();
        let away = (others & roll.suspended()).contains(seat);
        (away && open && insight.due - signed[seat] <= IN_TIME).then_some(term)
    };
    let state = forger.last_checkpoint().map(|checkpoint| Bytes::of(&encode(&checkpoint)));
    let judged = if frame.0 < 0 { Seats::NONE } else { others };
    Mark {
        deadlines,
        lacked: judged.filter(|seat| signed[seat] < frame - deadlines.of(seat)),
        blamed: before.blamed,
        unheard: others.filter(|seat| now - forger.heard[seat] > UNHEARD),
        expired: Seats::NONE,
        ready: Terms::from_fn(ready),
        stance: forger.honest_mark.stance,
        state: state.unwrap_or(before.state),
        extra_delay: 0,
    }
}

/// Whether the session signed `mark` itself.
pub(super) fn is_honest(mark: &Mark, forger: &Forger) -> bool {
    mark.deadlines.of(forger.me) != WATERMARK
}
