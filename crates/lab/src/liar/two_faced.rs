//! `tease` and `split_farewell`: making some voters promise a frame that the rest won't.
//!
//! Neither signs anything that makes a proof.

use std::time::Duration;

use skidline_sync::wire::{Answer, Farewell, Height, Knock, Message, Part, Ruling, Seal, Stance};
use skidline_sync::{Frame, Seats, Time};

use super::forger::vote_in;
use super::position::claim_round_trip;
use super::{Cheat, Letter, Timer, Turn, Versions, claims, gossip, show};

const REPEAT: Duration = Duration::from_millis(15);
/// How many frames ahead it names one: time for the message to arrive, and not for a ruling.
const LEAD: i32 = 9;
/// In stamps. Nobody believes a longer one.
const LONGEST_BELIEVED: u16 = 6500;

fn claim_longest_trip(turn: &Turn, letter: &mut Letter) {
    for part in &mut letter.parts {
        if let (Part::Report(report), Some(theirs)) = (part, &turn.forger.reports[letter.to]) {
            claim_round_trip(report, theirs, LONGEST_BELIEVED);
        }
    }
}

/// With every seat accused, no refusal counts.
fn seal_on_all(turn: &Turn) -> Part {
    let answer = Answer::Seal(Seal { lost: Seats::ALL, holds: turn.forger.held });
    gossip(Message::Stance(turn.forger.sign(Stance { height: turn.forger.log.height(), answer })))
}

#[derive(Default)]
pub(super) struct Tease {
    /// The height that it is at, and since when.
    opened: (Height, Time),
    /// Its offer at that height, and the seal that follows.
    siege: Option<(Knock, Part)>,
    attempt: u32,
    keep_alive: Timer,
    repeat: Timer,
}

impl Cheat for Tease {
    fn forge(&mut self, _: &mut Turn, _: &Message, versions: &mut Versions) {
        show(versions, Seats::ALL, None);
    }

    /// Its own session must not make a fifth vote.
    fn hear(&mut self, _: &mut Turn, _: skidline_sync::Seat, parts: &mut Vec<Part>) {
        parts.retain(|part| vote_in(part).is_none());
    }

    fn act(&mut self, turn: &mut Turn) {
        let (forger, now, log) = (turn.forger, turn.now, &turn.forger.log);
        let out = log.lineup().suspended().contains(forger.me) && forger.is_racing();
        let Some(genuine) = forger.knock.filter(|_| out) else { return };
        if self.opened.0 != log.height() {
            (self.opened, self.siege) = ((log.height(), now), None);
        }
        let age = (now - self.opened.1).as_millis();
        if age < 200 || !self.repeat.fires(now, REPEAT) {
            return;
        }
        let renews = age > 900 && self.keep_alive.fires(now, Duration::from_secs(1));
        self.attempt =
            self.attempt.max(genuine.attempt) + u32::from(renews || self.siege.is_none());
        let (knock, seal) = self.siege.get_or_insert_with(|| {
            let term = log.lineup().terms(forger.me).len() as u16;
            (Knock { term, from: Some(forger.front() + LEAD), ..genuine }, seal_on_all(turn))
        });
        let knock = gossip(Message::Knock(forger.sign(Knock { attempt: self.attempt, ..*knock })));
        if age < 250 || renews {
            turn.victims.iter().for_each(|to| turn.send(to, vec![knock.clone()]));
        } else if (330..400).contains(&age) {
            turn.outsiders().iter().for_each(|to| turn.send(to, vec![seal.clone()]));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        claims::remove(letter, turn.forger.me);
        claim_longest_trip(turn, letter);
        turn.attempt();
    }
}

#[derive(Default)]
pub(super) struct SplitFarewell {
    farewells: Option<(Time, [Part; 2])>,
    /// The last height at which someone moved to remove it.
    moved: Option<Height>,
    seal: Option<(Height, Time, Part)>,
    repeat: Timer,
}

impl Cheat for SplitFarewell {
    fn hear(&mut self, turn: &mut Turn, _: skidline_sync::Seat, parts: &mut Vec<Part>) {
        for vote in parts.iter().filter_map(vote_in) {
            let ruling = vote.body.ballot.value();
            if matches!(ruling, Some(Ruling::Remove { seat, .. }) if *seat == turn.forger.me)
                && turn.forger.log.lineup().active().contains(vote.seat)
            {
                self.moved = self.moved.max(Some(vote.body.height));
            }
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        let sealed = self.seal.as_ref().map(|seal| seal.0);
        if matches!(genuine, Message::Stance(stance) if Some(stance.body.height) == sealed) {
            show(versions, Seats::ALL, None);
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let (forger, now, height) = (turn.forger, turn.now, turn.forger.log.height());
        // The round trip that it claims takes a moment to be believed.
        if turn.on_for < Some(Duration::from_millis(500)) || !self.repeat.fires(now, REPEAT) {
            return;
        }
        let (since, [near, far]) = self.farewells.get_or_insert_with(|| {
            let sign = |frame| gossip(Message::Farewell(forger.sign(Farewell { frame })));
            (now, [forger.held[forger.me] + LEAD, Frame(2_000_000_000)].map(sign))
        });
        let fresh = self.seal.as_ref().is_none_or(|seal| seal.0 < height);
        if self.moved == Some(height) && forger.answered < Some(height) && fresh {
            self.seal = Some((height, now, seal_on_all(turn)));
        }
        let young = |since: Time| now - since < Duration::from_millis(100);
        for to in turn.outsiders() {
            if young(*since) {
                let farewell = if turn.victims.contains(to) { &*near } else { &*far };
                turn.send(to, vec![farewell.clone()]);
            }
            if let Some((_, _, seal)) = self.seal.as_ref().filter(|seal| young(seal.1)) {
                turn.send(to, vec![seal.clone()]);
            }
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        claim_longest_trip(turn, letter);
    }
}
