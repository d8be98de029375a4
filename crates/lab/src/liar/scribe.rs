//! `link_fork`, `private_chains`, `fat_runs`, `false_news` and `false_term`: a stream written by
//! hand, to play with the fields of a run that the honest session always fills in truly.
//!
//! The liar's session goes on with inputs that nobody sees, and so with a state of its own. To keep
//! its seat, the liar copies the others' checkpoint votes.

use std::ops::Range;

use skidline_sync::wire::{CHAIN, Chain, ChainLink, CheckpointVote, Claim, MAX_SPANS, MIN_RUN};
use skidline_sync::wire::{Message, Part, Run, Span, encode};
use skidline_sync::{Frame, Seat, Seats};

use super::{Cheat, Letter, Turn, Versions, claims, gossip, show};
use crate::network::Lane;

/// The frames that share one chain.
const STRETCH: i32 = CHAIN as i32 / 2;
/// Its session sees a certificate often enough not to give up, and never two in a row.
const SHOWN_EVERY: i32 = 600;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hand {
    /// The victims get links that go on past a press. The rest get the press in a run that is
    /// anchored in the same chain, and then the very same links.
    LinkFork,
    /// The same values for all, but each seat gets a chain that is of no use to any other.
    PrivateChains,
    /// Every frame has a value of its own, as long as can be, in runs as long as can be.
    Fat,
    /// The victims' runs wait for a ruling that is yet to be made. The others' know of none.
    FalseNews,
    /// Every run comes with others for the same frames, with other values, in the terms around it.
    FalseTerm,
}

pub(super) struct Scribe {
    hand: Hand,
    /// The last claim of the true stream in this term.
    parting: Option<Claim>,
    copied: Frame,
}

impl Scribe {
    pub fn new(hand: Hand) -> Scribe {
        Scribe { hand, parting: None, copied: Frame::START }
    }

    fn copy(&mut self, vote: CheckpointVote, turn: &mut Turn) {
        if vote.checkpoint.frame > self.copied {
            self.copied = vote.checkpoint.frame;
            let parts = vec![gossip(Message::Checkpoint(turn.forger.sign(vote)))];
            turn.outbox.extend(turn.outsiders().iter().map(|to| Letter::new(to, parts.clone())));
        }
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

    fn value(&self, frame: Frame) -> Option<u64> {
        let since = frame - self.parting.last();
        match self.hand {
            _ if since <= 0 => self.parting.value(frame),
            Hand::LinkFork if self.fork().contains(&frame) => Some((!self.is_for_victim()).into()),
            Hand::Fat => Some(u64::MAX - u64::from(frame.0.unsigned_abs())),
            _ => Some(0),
        }
    }

    /// What it would send when `frame` is its newest.
    fn claim(&self, frame: Frame) -> Claim {
        let forger = self.turn.forger;
        let begins = frame - (frame - self.parting.last() - 1).rem_euclid(STRETCH);
        let changes = |at: &Frame| self.value(*at) != self.value(*at - 1);
        let last = (begins.0..=frame.0).rev().map(Frame).find(changes).unwrap_or(begins);
        let owner = (self.hand == Hand::PrivateChains).then_some(self.to);
        let chain = Chain::new(forger.me, begins, ChainLink::of(&encode(&(begins, owner))));
        let link = |at| chain.link(at).expect("a stretch is shorter than a chain");
        let length = if self.hand == Hand::Fat { MAX_SPANS as i32 } else { MIN_RUN };
        let values = (0..length).map_while(|back| self.value(last - back));
        let news = match self.hand {
            Hand::FalseNews if self.is_for_victim() => forger.log.height() + 1,
            _ => 0,
        };
        let spans = values.map(|value| Span { value, frames: 1 }).collect();
        let run = Run { news, last, spans, anchor: link(last), ..self.parting.run.body };
        let same = (frame > last).then(|| ((frame - last) as u8, link(frame)));
        Claim { run: forger.sign(run), same }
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
    fn in_other_term(&self, claim: &Claim, by: i16) -> Claim {
        let (term, last) = (claim.run.body.term.wrapping_add_signed(by), claim.last());
        let spans = vec![Span { value: 1, frames: MIN_RUN as u8 }];
        let run = Run { term, last, spans, ..claim.run.body };
        Claim { run: self.turn.forger.sign(run), same: None }
    }
}

impl Cheat for Scribe {
    fn keeps_up_pretence(&self) -> bool {
        self.parting.is_some()
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Checkpoint(_)) {
            show(versions, Seats::ALL, None);
        }
    }

    /// Shown the other stream, or all the others' votes, its session would turn itself in.
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| match part {
            Part::Gossip(message) => match &**message {
                Message::Checkpoint(vote) => {
                    self.copy(vote.body, turn);
                    vote.body.checkpoint.frame.0 % SHOWN_EVERY == 0
                }
                _ => true,
            },
            Part::Digest(..) => false,
            _ => claims::stream_of(part) != Some(turn.forger.me),
        });
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let forger = turn.forger;
        let Some(newest) = forger.sent.claim() else { return };
        self.parting.take_if(|parting| parting.term() != newest.term());
        let parting = self.parting.get_or_insert_with(|| newest.clone());
        letter.parts.retain(|part| !matches!(part, Part::Digest(..)));
        let had_inputs = claims::remove(letter, forger.me);
        if let Some(theirs) = forger.reports[letter.to].filter(|_| had_inputs) {
            let version = Version { hand: self.hand, parting, to: letter.to, turn };
            letter.parts.extend(version.parts(theirs.held.of(forger.me), newest.last()));
            letter.lane = Lane::Bypass;
            if self.hand != Hand::LinkFork || newest.last() >= version.fork().start {
                turn.attempt();
            }
        }
    }
}
