//! All that the adversary knows of the wire: the kinds of part, their fields, and how to sign one.

use serde::{Deserialize, Serialize};
use skidline_sync::wire::{Answer, Ballot, CheckpointVote, Farewell, Knock, Message, Part};
use skidline_sync::wire::{PieceId, Ruling, Seal, Signable, Signed, Stance, Vote};
use skidline_sync::{Outcome, PerSeat, Seat, Seats, Why};

use crate::liar::forger::Forger;
use crate::liar::{claims, gossip};
use crate::scenario::Rule;

/// What a rule applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartKind {
    Any,
    Report,
    /// The liar's own stream.
    Inputs,
    /// Any other seat's.
    Relayed,
    Digest,
    Receipt,
    Ruled,
    Offer,
    Ask,
    Piece,
    Knock,
    Farewell,
    Stance,
    Vote,
    Polka,
    Checkpoint,
    Proof,
    Endorsement,
}

use PartKind as Kind;

const RUN: &[&str] = &["term", "news", "last", "value", "frames", "anchor", "same", "Same.1"];
const VOTE: &[&str] = &["height", "round", "frame", "cuts", "life", "why", "hash", "ranking"];
const CHECKPOINT: &[&str] = &["frame", "state", "inputs", "outline", "height"];

impl PartKind {
    /// Each kind, with the names of its fields.
    pub(crate) const FIELDS: &[(PartKind, &[&str])] = &[
        (Kind::Any, &[]),
        (
            Kind::Report,
            &[
                "transit.1",
                "height",
                "need",
                "care",
                "late",
                "needed",
                "standby",
                "unanchored",
                "heard",
                "held.0",
                "held.1",
            ],
        ),
        (Kind::Inputs, RUN),
        (Kind::Relayed, RUN),
        (Kind::Digest, &["Digest.0", "Digest.1"]),
        (Kind::Receipt, &["Have"]),
        (Kind::Ruled, VOTE),
        (Kind::Offer, CHECKPOINT),
        (Kind::Ask, &["Ask.0", "level", "index"]),
        (Kind::Piece, &["Piece.0", "level", "index", "Piece.2"]),
        (Kind::Knock, &["life", "attempt", "term", "setup", "from"]),
        (Kind::Farewell, &["frame"]),
        (Kind::Stance, &["height", "lost", "holds"]),
        (Kind::Vote, VOTE),
        (Kind::Polka, VOTE),
        (Kind::Checkpoint, CHECKPOINT),
        (Kind::Proof, RUN),
        (Kind::Endorsement, &["Endorsement.1"]),
    ];
    /// The fields that are sets of seats.
    pub(crate) const SETS: &[&str] = &["late", "needed", "standby", "unanchored", "heard", "lost"];
    /// The kinds that a session sends all the time, and that can be altered without leaving a proof.
    pub(crate) const CONSTANT: &[PartKind] = &[Kind::Report];
    /// The kinds that [`invent`] can make.
    pub(crate) const INVENTED: &[PartKind] = &[
        Kind::Knock,
        Kind::Farewell,
        Kind::Stance,
        Kind::Vote,
        Kind::Checkpoint,
        Kind::Inputs,
        Kind::Offer,
        Kind::Ask,
    ];

    pub(super) fn covers(self, part: &Part, me: Seat) -> bool {
        let kind = match part {
            Part::Report(_) => Kind::Report,
            Part::Inputs(_) | Part::Same(..) if claims::stream_of(part) == Some(me) => Kind::Inputs,
            Part::Inputs(_) | Part::Same(..) => Kind::Relayed,
            Part::Digest(..) => Kind::Digest,
            Part::Have(_) => Kind::Receipt,
            Part::Ruled(_) => Kind::Ruled,
            Part::Offer(_) => Kind::Offer,
            Part::Ask(..) => Kind::Ask,
            Part::Piece(..) => Kind::Piece,
            Part::Extra => Kind::Any,
            Part::Gossip(message) => match **message {
                Message::Knock(_) => Kind::Knock,
                Message::Farewell(_) => Kind::Farewell,
                Message::Stance(_) => Kind::Stance,
                Message::Vote(_) => Kind::Vote,
                Message::Polka(_) => Kind::Polka,
                Message::Checkpoint(_) => Kind::Checkpoint,
                Message::Proof(_) => Kind::Proof,
                Message::Endorsement(..) => Kind::Endorsement,
            },
        };
        self == Kind::Any || self == kind
    }
}

/// Another value for a field that is one of a few words, if `word` is such a one.
pub(super) fn another_word(word: &str, choice: i64) -> Option<String> {
    const WORDS: [&[&str]; 3] = [
        &["Inputs", "Snapshot", "Nothing"],
        &["Light", "Plain", "Double"],
        &["no_show", "late", "returned", "timed_out", "divergent", "left"],
    ];
    let words = WORDS.iter().find(|words| words.contains(&word))?;
    Some(words[choice.rem_euclid(words.len() as i64) as usize].to_owned())
}

/// `part` under the signature of the seat that it names, if the gang has that key.
pub(super) fn signed_again(part: Part, forger: &Forger) -> Part {
    sign(part, None, forger)
}

/// What `part` says, in the liar's own name.
pub(super) fn signed_as_own(part: Part, forger: &Forger) -> Part {
    sign(part, Some(forger.me), forger)
}

fn sign(mut part: Part, by: Option<Seat>, forger: &Forger) -> Part {
    fn again<T: Signable + Clone>(signed: &mut Signed<T>, by: Option<Seat>, forger: &Forger) {
        *signed = forger.sign_as(by.unwrap_or(signed.seat), signed.body.clone());
    }
    match &mut part {
        Part::Inputs(claim) => again(&mut claim.run, by, forger),
        Part::Gossip(message) => match &mut **message {
            Message::Knock(it) => again(it, by, forger),
            Message::Farewell(it) => again(it, by, forger),
            Message::Stance(it) => again(it, by, forger),
            Message::Vote(it) => again(it, by, forger),
            Message::Checkpoint(it) => again(it, by, forger),
            _ => {}
        },
        _ => {}
    }
    part
}

/// A part of the rule's kind that fits the race as it stands.
pub(super) fn invent(rule: &Rule, forger: &Forger) -> Option<Part> {
    let (height, frame) = (forger.log.height(), forger.front() + 10);
    let message = match rule.part {
        Kind::Knock => {
            let term = forger.log.lineup().terms(forger.me).len() as u16;
            let attempt = frame.0.max(0).unsigned_abs();
            Message::Knock(forger.sign(Knock { term, attempt, from: Some(frame), ..forger.knock? }))
        }
        Kind::Farewell => Message::Farewell(forger.sign(Farewell { frame })),
        Kind::Stance => {
            let seal = Seal { lost: rule.about, holds: forger.held };
            let answers = [Answer::Seal(seal), Answer::Refusal, Answer::LateSeal(seal)];
            let answer = answers[usize::from(rule.form) % answers.len()];
            Message::Stance(forger.sign(Stance { height, answer }))
        }
        Kind::Vote => {
            let ballot = match rule.form % 3 {
                0 => Ballot::Prevote(ruling(rule, forger)?),
                1 => Ballot::Precommit(ruling(rule, forger)?),
                _ => Ballot::GiveUp,
            };
            Message::Vote(forger.sign(Vote { height, round: forger.round(), ballot }))
        }
        Kind::Checkpoint => {
            let checkpoint = forger.checkpoint?;
            Message::Checkpoint(forger.sign(CheckpointVote { checkpoint, height }))
        }
        Kind::Inputs => return Some(claims::run(forger.sent.last()? + 8, 0, 8, forger)),
        Kind::Offer => return Some(Part::Offer(forger.oldest_certificate.clone().map(Box::new))),
        Kind::Ask => {
            let pieces = (0..8).map(|index| PieceId { level: 0, index }).collect();
            return Some(Part::Ask(forger.newest_certificate.as_ref()?.body.frame, pieces));
        }
        _ => return None,
    };
    Some(gossip(message))
}

fn ruling(rule: &Rule, forger: &Forger) -> Option<Ruling> {
    let (seat, frame) = (rule.about.iter().next().unwrap_or(forger.me), forger.front() + 10);
    Some(match rule.form / 3 % 6 {
        0 => Ruling::Release,
        1 => {
            let cut = |seat| rule.about.contains(seat).then_some(forger.held[seat]);
            Ruling::Suspend { cuts: PerSeat::from_fn(cut) }
        }
        2 => Ruling::Readmit { seat: forger.me, life: forger.knock?.life, frame },
        3 => Ruling::Remove { seat, frame, why: Why::Left },
        4 => Ruling::End(Outcome::Void { cheater: seat }),
        _ => {
            let (at, ranking) = (forger.checkpoint?, Seats::ALL.iter().collect());
            Ruling::End(Outcome::Finished { frame: at.frame, hash: at.state, ranking })
        }
    })
}
