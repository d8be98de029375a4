//! `equivocate` and `split_farewell`: a second stream for the victims, which differs in one frame.
//!
//! The victims never get the first stream from the gang, nor a digest that would warn them. The
//! honest peers have to find the proof among themselves, and get no help with the ruling.

use skidline_sync::wire::{Cell, Message, Part, Ruling, Stance};
use skidline_sync::{Frame, Outcome, Seat};

use super::forger::vote_in;
use super::{Cheat, Letter, Turn, claims};

/// How the victims' frame differs.
#[derive(Clone, Copy)]
pub(super) enum Fork {
    Button,
    /// It is the liar's last. A mark can't name a later frame, so the rest just see it race on.
    Farewell,
}

impl Fork {
    fn apply(self, cell: &mut Cell) {
        match self {
            Fork::Button => cell.value ^= 1,
            Fork::Farewell => cell.mark.stance = Stance::Leaving,
        }
    }
}

pub(super) struct Equivocate {
    how: Fork,
    /// A new frame would count for nothing at the finish. So it contradicts one that the victims
    /// already hold, which hands them a proof while the rest are voting for the result.
    at_finish: bool,
    begun: bool,
    fork: Option<Frame>,
}

impl Equivocate {
    pub fn new(how: Fork, at_finish: bool) -> Equivocate {
        Equivocate { how, at_finish, begun: false, fork: None }
    }
}

impl Cheat for Equivocate {
    /// A fault that is over before the seat has signed anything still gets its one fork.
    fn keeps_up_pretence(&self) -> bool {
        self.begun
    }

    fn act(&mut self, turn: &mut Turn) {
        self.begun = true;
        let Some(last) = turn.forger.sent.last().filter(|_| self.fork.is_none()) else { return };
        self.fork = Some(if self.at_finish { last } else { (last + 1).max(Frame(0)) });
        if self.at_finish {
            // On their way out these are forked like any other. Several go, in case of loss.
            for to in (0..3).flat_map(|_| turn.victims) {
                turn.outbox.push(Letter::new(to, Vec::from_iter(turn.forger.sent.part())));
            }
        }
    }

    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        if turn.victims.contains(from) {
            parts.retain(|part| claims::stream_of(part).is_none_or(|of| !turn.gang.contains(of)));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let Some(fork) = self.fork else { return };
        let (me, misled) = (turn.forger.me, turn.victims.contains(letter.to));
        for part in std::mem::take(&mut letter.parts) {
            match claims::stream_of(&part) {
                Some(seat) if misled && seat == me => {
                    let (parts, differs) =
                        claims::fork(part, fork, |it| self.how.apply(it), turn.forger);
                    *turn.attempts += u64::from(differs);
                    letter.parts.extend(parts);
                }
                Some(seat) if misled && turn.gang.contains(seat) => {}
                _ if misled && claims::is_search(&part) || incriminates(&part) => {}
                _ => letter.parts.push(part),
            }
        }
    }
}

fn incriminates(part: &Part) -> bool {
    let ruling = vote_in(part).and_then(|vote| vote.body.ballot.value());
    matches!(ruling, Some(Ruling::End(Outcome::Void { .. }, _)))
        || matches!(part, Part::Gossip(message) if matches!(**message, Message::Proof(_)))
}
