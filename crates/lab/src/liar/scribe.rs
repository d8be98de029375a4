//! `link_fork`, `private_chains`, `fat_runs` and `false_term`: a stream written out by hand, to play
//! with the fields of a run that the honest session always fills in truly.

use std::ops::Range;

use skidline_sync::wire::{CHAIN, Cell, Chain, ChainLink, Claim, MAX_RUN, MIN_RUN, Part, encode};
use skidline_sync::{Frame, Seat};

use super::{Cheat, Letter, Turn, claims};
use crate::network::Lane;

/// The frames that share one chain.
const STRETCH: i32 = CHAIN as i32 / 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hand {
    /// The victims get links that go on past a press. The rest get the press in a run that is
    /// anchored in the same chain, and then the very same links.
    LinkFork,
    /// The same values for all, but each seat gets a chain that is of no use to any other.
    PrivateChains,
    /// Every frame has a value of its own, as long as can be, in runs as long as can be.
    Fat,
    /// Every run comes with others for the same frames, with other values, in the terms around it.
    FalseTerm,
}

pub(super) struct Scribe {
    hand: Hand,
    /// The last claim of the true stream in this term.
    parting: Option<Claim>,
}

impl Scribe {
    pub fn new(hand: Hand) -> Scribe {
        Scribe { hand, parting: None }
    }
}

/// The stream as one seat is shown it.
struct Version<'a> {
    hand: Hand,
    parting: &'a Claim,
    to: Seat,
    turn: &'a Turn<'a>,
}

impl Version<'_> {
    fn is_for_victim(&self) -> bool {
        self.turn.victims.contains(self.to)
    }

    /// The frames of the press that the victims are denied. No run that they get comes near these.
    ///
    /// Nobody settles the countdown, so the fork waits for the first stretch after it.
    fn fork(&self) -> Range<Frame> {
        let first = self.parting.last() + 1;
        let begins = first.max(Frame(first.0.rem_euclid(STRETCH)));
        begins + 7..begins + 15
    }

    fn cell(&self, frame: Frame) -> Option<Cell> {
        if self.hand != Hand::LinkFork || frame <= self.parting.last() {
            return self.turn.forger.sent.cell(frame);
        }
        let pressed = self.fork().contains(&frame) && !self.is_for_victim();
        Some(Cell { value: pressed.into(), ..self.parting.cell(self.parting.last())? })
    }

    /// What it would send when `frame` is its newest.
    fn claim(&self, frame: Frame) -> Claim {
        let forger = self.turn.forger;
        let begins = frame - (frame - self.parting.last() - 1).rem_euclid(STRETCH);
        let changes = |at: &Frame| self.cell(*at) != self.cell(*at - 1);
        let last = (begins.0..=frame.0).rev().map(Frame).find(changes).unwrap_or(begins);
        let owner = (self.hand == Hand::PrivateChains).then_some(self.to);
        // If two runs share a chain, the links of the later extend the earlier too, which is a fork.
        let run = (self.hand != Hand::LinkFork).then_some(last);
        let chain = Chain::new(forger.me, begins, ChainLink::of(&encode(&(begins, owner, run))));
        let link = |at| chain.link(at).expect("a stretch is shorter than a chain");
        let length = if self.hand == Hand::Fat { MAX_RUN } else { MIN_RUN };
        let cells = (0..length).map_while(|back| self.cell(last - back));
        let same = (frame > last).then(|| ((frame - last) as u8, link(frame)));
        Claim { same, ..claims::sign(self.parting.term(), last, cells, link(last), forger) }
    }

    /// What takes a seat that holds everything up to `held` toward `newest`.
    fn parts(&self, held: Frame, newest: Frame) -> Vec<Part> {
        let left_at = self.parting.last();
        let mut claims = Vec::from_iter((held < left_at).then(|| self.parting.clone()));
        if newest > left_at.max(held) {
            let latest = self.claim(newest);
            let next = held.max(left_at) + 1;
            let older = (next.0..latest.first().0).step_by(MIN_RUN as usize - 1).take(3);
            claims.extend(older.map(|frame| self.claim(Frame(frame) + (MIN_RUN - 2))));
            claims.push(latest);
        }
        let decoys = claims.last().filter(|_| self.hand == Hand::FalseTerm);
        let decoys = decoys.map(|claim| [-1, 1].map(|by| self.in_other_term(claim, by)));
        let part = |claim: Claim| match claim.same {
            Some((_, link)) if held >= claim.run.body.last && self.hand == Hand::LinkFork => {
                Part::Same(claim.seat(), claim.last(), link)
            }
            _ => Part::Inputs(claim),
        };
        decoys.into_iter().flatten().chain(claims).map(part).collect()
    }

    /// An earlier term's frames are over, and it names none of a later one's: neither is a proof.
    fn in_other_term(&self, claim: &Claim, by: i8) -> Claim {
        let (term, last) = (claim.run.body.term.wrapping_add_signed(by), claim.last());
        let cells = std::iter::repeat_n(Cell { value: 1, ..Cell::default() }, MIN_RUN as usize);
        claims::sign(term, last, cells, claim.run.body.anchor, self.turn.forger)
    }
}

impl Cheat for Scribe {
    fn keeps_up_pretence(&self) -> bool {
        self.parting.is_some()
    }

    fn lead(&self, _: &Turn) -> Option<i32> {
        (self.hand == Hand::Fat).then_some(0)
    }

    fn write(&mut self, _: &mut Turn, frame: Frame, cell: &mut Cell) {
        if self.hand == Hand::Fat {
            cell.value = u64::MAX - u64::from(frame.0.unsigned_abs());
        }
    }

    /// Shown the other stream, its session would turn itself in.
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        if self.hand == Hand::LinkFork {
            parts.retain(|part| claims::stream_of(part) != Some(turn.forger.me));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let forger = turn.forger;
        let Some(newest) = forger.sent.claim() else { return };
        self.parting.take_if(|parting| parting.term() != newest.term());
        let parting = self.parting.get_or_insert_with(|| newest.clone());
        letter.parts.retain(|part| self.hand != Hand::LinkFork || !claims::is_search(part));
        if let Some(held) = forger.acknowledged(letter.to)
            && claims::remove(letter, forger.me)
        {
            let version = Version { hand: self.hand, parting, to: letter.to, turn };
            letter.parts.extend(version.parts(held, newest.last()));
            letter.lane = Lane::Bypass;
            if self.hand != Hand::LinkFork || newest.last() >= version.fork().start {
                turn.attempt();
            }
        }
    }
}
