//! `hide_fork`, and its parts `pad_terms`, `siphon`, `quiet_fork` and `abstain`: one key equivocates, and
//! does all that it can to keep the two claims from meeting.
//!
//! It drops out, takes spare terms, fills each with fat claims around the fork, and returns in one more.
//! Then it has everyone relay a padded term back to it, which takes the room that a search would have.

use std::time::Duration;

use skidline_sync::wire::{
    Cell, Claim, Held, JoinRequest, Mark, Message, Need, Part, Redundancy, Term,
};
use skidline_sync::{Bytes, FRAMES_PER_SECOND, Frame, PerSeat, Seat, Time};

use super::beg::Beg;
use super::{Cheat, Letter, Timer, Turn, claims, gossip};
use crate::network::Lane;
use crate::scenario::Fault;

/// The frames of padding before the fork.
const BEFORE: i32 = 54;
/// The frames of padding after the fork, for a long attack of six terms or more, and for a short one.
const AFTER: (i32, i32) = (1800, 900);
/// In a gang: how long it goes on deceiving enough seats to be timed out, how long it then stops so that its window
/// begins afresh, and how long a deceit takes to reach them.
const DARING: Duration = Duration::from_secs(3);
const BREATHER: Duration = Duration::from_millis(600);
const REACHING: Duration = Duration::from_millis(200);

/// `pad_terms`: so many spare terms, filled around one frame.
pub(super) struct Pad {
    at: Frame,
    terms: Term,
    stock: Vec<Claim>,
    repeat: Timer,
    /// In a gang, its latest spare term, and from when it deceives the last of those seats.
    dare: Option<(Term, Time)>,
}

impl Pad {
    pub fn new(at: Frame, terms: Term) -> Pad {
        Pad { at, terms, stock: Vec::new(), repeat: Timer::default(), dare: None }
    }

    /// With several seats out, as many must be deceived as can time it out. So it takes its breather in a new term,
    /// which nobody can vouch for yet. Says whether that term may be padded now.
    fn may_pad(&mut self, term: Term, turn: &Turn) -> bool {
        if turn.gang.len() == 1 || term == 0 {
            return true;
        }
        let from = match self.dare {
            None => turn.now,
            Some((last, from)) if last < term && turn.now - from > DARING => turn.now + BREATHER,
            Some((_, from)) => from,
        };
        self.dare = Some((term, from));
        turn.now >= from + REACHING
    }

    fn cell(&self, frame: Frame, turn: &Turn) -> Cell {
        let mut mark = Mark::default();
        if frame < self.at - BEFORE {
            return Cell { value: 0, mark };
        }
        let some = if frame.0 % 2 == 0 {
            turn.forger.all()
        } else {
            turn.forger.all().without(turn.forger.me)
        };
        (mark.lacked, mark.blamed, mark.unheard, mark.expired) = (some, some, some, some);
        (mark.state, mark.deadlines.0) =
            (Bytes::of(&frame.0.to_le_bytes()), Bytes::of(&frame.0.to_be_bytes()));
        some.iter().for_each(|seat| mark.ready.set(seat, Some(0)));
        Cell { value: u64::MAX - frame.0 as u64, mark }
    }

    fn fill(&mut self, term: Term, turn: &Turn) {
        let (fat, now) = (self.at - BEFORE, turn.forger.front().min(self.at - 200));
        let thin = (0..).map(|back| fat - 1 - 56 * back).take_while(|&last| last > now - 120);
        let mut ends: Vec<_> = thin.map(|last| (last, 64)).collect();
        ends.reverse();
        // Two claims for nine frames, neither of which can be left out.
        let after = if self.terms >= 6 { AFTER.0 } else { AFTER.1 };
        let starts = (0..BEFORE + after).step_by(9).map(|ahead| fat + ahead);
        ends.extend(starts.flat_map(|first| [(first + 7, 8), (first + 8, 8)]));
        let sign = |(last, frames): (Frame, i32)| {
            let cells = (0..frames).map(|back| self.cell(last - back, turn));
            claims::sign(term, last, cells, Bytes::default(), turn.forger)
        };
        self.stock = ends.into_iter().map(sign).collect();
    }
}

impl Cheat for Pad {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| claims::stream_of(part) != Some(turn.forger.me));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (me, terms) = (turn.forger.me, self.terms);
        let is_back = turn.forger.sent.claim().is_some_and(|it| it.term() > terms);
        letter.parts.retain(|part| match part {
            Part::Inputs(claim) if claim.seat() == me => claim.term() > terms,
            _ => is_back || claims::stream_of(part) != Some(me),
        });
        // Those who think that it has ended don't vouch for a padded term. Too few do to time it out, or not for long enough.
        let holds_back = turn.gang.len() > 1 && self.dare.is_none_or(|it| turn.now < it.1);
        let count = turn.forger.log.quorum().saturating_sub(1 + usize::from(holds_back));
        let mut deceived = turn.outsiders().iter().take(count);
        // That must have reached them before the first padding does.
        let has_term = turn.forger.log.lineup().latest(me).is_some_and(|it| it > 0);
        let is_padding = (has_term || turn.forger.is_suspended()) && !is_back;
        let is_deceived = deceived.any(|seat| seat == letter.to);
        for part in letter.parts.iter_mut().filter(|_| is_padding && is_deceived) {
            if let Part::Report(report) = part {
                report.need = Need::Nothing;
            }
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let (forger, me) = (turn.forger, turn.forger.me);
        let Some((term, request)) = forger.log.lineup().latest(me).zip(forger.request) else {
            return;
        };
        if term > self.terms
            || !forger.is_suspended()
            || !self.may_pad(term, turn)
            || !self.repeat.fires(turn.now, Duration::from_millis(100))
        {
            return;
        }
        if term > 0 && self.stock.first().is_none_or(|it| it.term() != term) {
            self.fill(term, turn);
        }
        // It must be back in time, however little it has padded, and is given no term while its stream flows.
        let is_late = forger.held[turn.outsiders().iter().next().unwrap_or(me)] > self.at - 180;
        // Terms that it has no time to pad would only use up its window.
        if is_late && self.stock.first().is_some_and(|it| it.term() == term) {
            self.terms = term;
        }
        // It needs a new term for its breather, however full this one is.
        let is_winded = self.dare.is_some_and(|it| turn.now - it.1 > DARING * 3 / 2);
        let mut is_full = true;
        for to in turn.outsiders().filter(|_| term > 0 && !is_late && !is_winded) {
            let held =
                forger.reports[to].and_then(|its| its.holds(me, term)).unwrap_or(Frame(-100));
            let lacked = self.stock.iter().filter(|it| it.last() > held).take(120);
            let parts: Vec<_> = lacked.cloned().map(Part::Inputs).collect();
            is_full &= parts.is_empty();
            turn.attempt();
            // A claim that overtakes another is of no use, so they are spaced out.
            for (turn_index, parts) in (0..).zip(parts.chunks(3)) {
                let hold_until = Some(turn.now + Duration::from_millis(4) * turn_index);
                let letter = Letter::new(to, parts.to_vec());
                turn.outbox.push(Letter {
                    lane: Lane::Bypass,
                    is_final: true,
                    hold_until,
                    ..letter
                });
            }
        }
        if is_full {
            let request = forger.sign(JoinRequest { term: term + 1, ..request });
            turn.outsiders()
                .iter()
                .for_each(|to| turn.send(to, vec![gossip(Message::JoinRequest(request.clone()))]));
        }
    }
}

/// `siphon`: asks for its first spare term from before this frame, and for every other stream twice.
pub(super) struct Siphon(pub Frame);

impl Cheat for Siphon {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let me = turn.forger.me;
        for part in &mut letter.parts {
            if let Part::Report(report) = part {
                let mut held = PerSeat::from_fn(|seat| report.held.of(seat));
                held[me] = self.0 - BEFORE;
                report.held = Held::new(&held);
                report.terms.set(me, Some(1));
                (report.relays.needed, report.unanchored) = (turn.forger.all(), turn.forger.all());
                report.redundancy = Redundancy::Sometimes;
                turn.attempt();
            }
        }
    }
}

/// `quiet_fork`: a fork in a claim that is never anyone's newest, so that no standby relay carries it.
#[derive(Default)]
pub(super) struct QuietFork(Option<Frame>);

impl Cheat for QuietFork {
    fn lead(&self, turn: &Turn) -> Option<i32> {
        let signed = turn.forger.sent.last();
        self.0.is_none_or(|fork| signed < Some(fork + FRAMES_PER_SECOND)).then_some(9)
    }

    fn act(&mut self, turn: &mut Turn) {
        self.0 = self.0.or(turn.forger.sent.last().map(|last| last + 1));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (forger, me) = (turn.forger, turn.forger.me);
        let Some((fork, newest)) = self.0.zip(forger.sent.claim()) else { return };
        if newest.last() > fork + 150 {
            return letter.parts.retain(
                |it| !matches!(it, Part::Inputs(it) if it.seat() == me && it.first() <= fork),
            );
        }
        if !claims::remove(letter, me) || newest.last() < fork + 8 {
            return;
        }
        let is_misled = turn.victims.contains(letter.to);
        let sign = |first: Frame, last: Frame| {
            let cells = (first.0..=last.0).rev().map(Frame).map_while(|at| {
                let cell = forger.sent.cell(at)?;
                Some(Cell { value: cell.value ^ u64::from(is_misled && at == fork), ..cell })
            });
            Part::Inputs(claims::sign(newest.term(), last, cells, Bytes::default(), forger))
        };
        let held = forger.acknowledged(letter.to).unwrap_or(fork - 1);
        let first = (newest.last() - 11).max(fork + 1);
        let mut own = Vec::from_iter((held < fork).then(|| sign(fork - 9, fork)));
        own.extend(
            (held + 1 < first && first > fork + 1)
                .then(|| sign(held.max(fork) + 1, (held.max(fork) + 10).min(newest.last()))),
        );
        own.push(sign(first, newest.last()));
        letter.parts.splice(0..0, own);
        letter.lane = Lane::Bypass;
        turn.attempt();
    }
}

/// `abstain`: it races on, and lets none of its votes out.
pub(super) struct Abstain;

impl Cheat for Abstain {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        turn.attempt();
        letter.parts.retain(|it| !matches!(it, Part::Gossip(_) | Part::Ruled(_) | Part::Offer(_)));
    }
}

/// `hide_fork`: all of those but `abstain` together, with `beg`, aimed at the first checkpoint that leaves time for them.
pub(super) struct HideFork {
    /// The frames that its fault lasts, and the earliest frame at which the race may end.
    lasts: i32,
    end: Frame,
    checkpoint: Option<Frame>,
    /// The cheats that have begun, and whether the links are being filled and the fork made.
    cheats: Vec<Box<dyn Cheat>>,
    is_filling: bool,
    is_forking: bool,
}

impl HideFork {
    /// The frames that it takes to pad three terms and return, and to fill the links.
    const PADDING: i32 = 720;
    const FILLING: i32 = 40;
    /// How long before the checkpoint it forks.
    const MARGIN: i32 = 8;

    pub fn new(fault: &Fault, seconds: f64) -> HideFork {
        let frames = |seconds: f64| (seconds * f64::from(FRAMES_PER_SECOND)) as i32;
        let lasts = frames(fault.for_s.unwrap_or(seconds));
        let (end, cheats) = (Frame(frames(seconds * 0.9)), Vec::new());
        HideFork { lasts, end, checkpoint: None, cheats, is_filling: false, is_forking: false }
    }

    /// With no checkpoint left in its time, it forks as soon as the links are full.
    fn aim(&mut self, signed: Frame, interval: i32) -> Frame {
        let after = |frames: i32| Frame(((signed.0 + frames).max(0) / interval + 1) * interval);
        let in_time = |at: &Frame| *at <= self.end.min(signed + self.lasts);
        if let Some(at) = Some(after(Self::PADDING)).filter(in_time) {
            self.cheats.push(Box::new(Pad::new(at, 3)));
            return at;
        }
        Some(after(Self::FILLING)).filter(in_time).unwrap_or(signed + 2 * Self::MARGIN)
    }
}

impl Cheat for HideFork {
    fn keeps_up_pretence(&self) -> bool {
        self.checkpoint.is_some()
    }

    fn lead(&self, turn: &Turn) -> Option<i32> {
        self.cheats.iter().filter_map(|cheat| cheat.lead(turn)).max()
    }

    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        self.cheats.iter_mut().for_each(|cheat| cheat.hear(turn, from, parts));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        self.cheats.iter_mut().for_each(|cheat| cheat.rewrite(turn, letter));
    }

    fn act(&mut self, turn: &mut Turn) {
        let Some(signed) = turn.forger.sent.last() else { return };
        let at = self.checkpoint.unwrap_or_else(|| self.aim(signed, turn.forger.interval));
        self.checkpoint = Some(at);
        if signed >= at - Self::FILLING && !std::mem::replace(&mut self.is_filling, true) {
            let is_padded = !self.cheats.is_empty();
            self.cheats.push(Box::new(Beg));
            self.cheats.extend(is_padded.then(|| Box::new(Siphon(at)) as Box<dyn Cheat>));
        }
        // A fork in a cell that doesn't count would mislead nobody.
        let is_due = signed >= at - Self::MARGIN && !turn.forger.is_suspended();
        if is_due && !std::mem::replace(&mut self.is_forking, true) {
            self.cheats.push(Box::<QuietFork>::default());
        }
        self.cheats.iter_mut().for_each(|cheat| cheat.act(turn));
    }
}
