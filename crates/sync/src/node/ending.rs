//! The ways a race ends for one peer, and lingering afterwards.

use std::time::Duration;

use super::Node;
use crate::network::link::Link;
use crate::protocol::log::Log;
use crate::protocol::message::Message;
use crate::protocol::packet::Need;
use crate::{Outcome, PerSeat, RaceResult, Roster, Seat, Signature, Statement, Time, Why};

/// How long a peer with the result in hand goes on trying to reach the last frame itself.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How long a peer that is leaving stays to vote on its own removal.
const LEAVING: Duration = Duration::from_secs(2);
/// Ample time to rule on a window that has closed.
const WINDOW_SLACK: Duration = Duration::from_secs(10);
/// How long a peer stays to get its last datagrams through.
const GOODBYE: Duration = Duration::from_millis(400);

/// How the race ended for this peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was run to the end, and a quorum signed the ranking.
    Finished(RaceResult),
    /// Someone equivocated. The result names them, with proof.
    Void(RaceResult),
    /// A quorum ruled this seat out of the race.
    Removed(Why),
    /// This player left.
    Left,
    /// Too few peers were in touch, or agreed on the state, for too long.
    NoQuorum,
}

impl Ending {
    /// The signed result, if there is one.
    pub fn result(&self) -> Option<&RaceResult> {
        match self {
            Ending::Finished(result) | Ending::Void(result) => Some(result),
            _ => None,
        }
    }
}

#[derive(Debug)]
pub(super) struct Finale {
    created: Time,
    last_beat: Time,
    out_of_touch: Duration,
    /// Time in touch with a quorum, but with nothing certified or ruled.
    fruitless: Duration,
    over_since: Option<Time>,
    leaving_since: Option<Time>,
    removed: Option<Why>,
    /// The text to sign, and when the outcome was ruled.
    statement: Option<(String, Time)>,
    endorsements: PerSeat<Option<Signature>>,
    ended: Option<(Ending, Time)>,
    /// Since when nobody has needed this peer.
    unneeded_since: Option<Time>,
}

impl Finale {
    pub fn new(now: Time) -> Finale {
        Finale {
            created: now,
            last_beat: now,
            out_of_touch: Duration::ZERO,
            fruitless: Duration::ZERO,
            over_since: None,
            leaving_since: None,
            removed: None,
            statement: None,
            endorsements: PerSeat::default(),
            ended: None,
            unneeded_since: None,
        }
    }

    pub fn created(&self) -> Time {
        self.created
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }

    pub fn is_out_of_touch(&self) -> bool {
        !self.out_of_touch.is_zero()
    }

    /// Runs the timers that count only time with a quorum, or only time without. Once a beat.
    pub fn keep_time(&mut self, now: Time, has_quorum: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_beat, now);
        if has_quorum {
            (self.out_of_touch, self.fruitless) = (Duration::ZERO, self.fruitless + elapsed);
        } else {
            self.out_of_touch += elapsed;
        }
    }

    pub fn over_since(&self) -> Option<Time> {
        self.over_since
    }

    pub fn made_progress(&mut self) {
        (self.out_of_touch, self.fruitless) = (Duration::ZERO, Duration::ZERO);
    }

    pub fn removed(&mut self, why: Why) {
        self.removed = Some(why);
    }

    /// Works out the statement from a log that has its outcome.
    pub fn state(&mut self, log: &Log, roster: &Roster, now: Time) {
        self.statement = Statement::of(log, roster).map(|statement| (statement.text(), now));
    }

    pub fn statement(&self) -> Option<&str> {
        self.statement.as_ref().map(|(text, _)| text.as_str())
    }

    pub fn is_endorsed_by(&self, seat: Seat) -> bool {
        self.endorsements[seat].is_some()
    }

    pub fn endorse(&mut self, seat: Seat, signature: Signature) {
        self.endorsements[seat] = Some(signature);
    }
}

impl Node {
    /// How the race ended for this peer, once it has.
    ///
    /// Save any result, synced, before showing it. Keep calling [`tick`](Node::tick) for as long
    /// as it asks: the session lingers to hand the result to stragglers.
    pub fn ending(&self) -> Option<&Ending> {
        self.finale.ended.as_ref().map(|(ending, _)| ending)
    }

    /// Leaves the race so that nobody has to wait. Keep ticking: the ending comes within seconds.
    pub fn leave(&mut self) {
        self.finale.leaving_since.get_or_insert(self.now.session);
        self.witness.handle_leaving();
    }

    /// Whether this peer knows that someone equivocated, and has stopped racing.
    pub(super) fn has_failed_closed(&self) -> bool {
        match self.log.outcome() {
            Some(outcome) => matches!(outcome, Outcome::Void { .. }),
            None => !self.proofs.present().is_empty(),
        }
    }

    /// Does what the end of the race calls for, and notes the ending when it has come.
    pub(super) fn conclude(&mut self) {
        let now = self.now.session;
        if self.ending().is_some() {
            let since = self.finale.unneeded_since.unwrap_or(now);
            self.finale.unneeded_since = (!self.is_needed()).then_some(since);
            return;
        }
        self.finale.over_since =
            self.follower.is_over().then(|| self.finale.over_since.unwrap_or(now));
        self.endorse();
        let ending = self.find_ending();
        if ending == Some(Ending::NoQuorum) && !self.others_can_rule() {
            self.report_unrecorded();
        }
        self.finale.ended = ending.map(|ending| (ending, now));
    }

    /// Whether there is a quorum that this peer is cut off from, in either direction.
    fn others_can_rule(&self) -> bool {
        let hears_me = |link: &Link| link.report().is_some_and(|its| its.heard.contains(self.me));
        let near = (self.heard() & self.links.seats(hears_me)).with(self.me);
        (self.log.lineup().members() - near).len() >= self.log.quorum()
    }

    /// Whether the outcome is one that this peer has seen for itself.
    fn agrees_with_outcome(&self) -> bool {
        match self.log.outcome() {
            Some(&Outcome::Finished { frame, hash, .. }) => {
                self.follower.settled() == frame
                    && !self.recovery.is_rejoining()
                    && self.shelf.at(frame).is_some_and(|own| own.checkpoint.state == hash)
            }
            Some(&Outcome::Void { cheater }) => self.proofs[cheater].is_some(),
            None => false,
        }
    }

    fn endorse(&mut self) {
        if let Some(text) = self.finale.statement()
            && !self.finale.is_endorsed_by(self.me)
            && self.is_admitted()
            && self.agrees_with_outcome()
        {
            let signature = self.notary.sign_bytes(&self.key, text.as_bytes());
            self.publish(Message::Endorsement(self.me, signature));
        }
    }

    fn find_ending(&self) -> Option<Ending> {
        let (now, finale) = (self.now.session, &self.finale);
        let left =
            finale.leaving_since.is_some_and(|since| now - since >= LEAVING || !self.log.started());
        match finale.removed {
            Some(Why::Left) => Some(Ending::Left),
            Some(why) => Some(Ending::Removed(why)),
            None => self.result().or(left.then_some(Ending::Left)).or_else(|| {
                // At the finish, nothing is certified or ruled while a window runs.
                let least = self.config.rejoin_window + WINDOW_SLACK;
                let hopeless = finale.out_of_touch >= self.config.quorum_wait
                    || finale.fruitless >= self.config.quorum_wait.max(least);
                hopeless.then_some(Ending::NoQuorum)
            }),
        }
    }

    fn result(&self) -> Option<Ending> {
        let (statement, ruled) = self.finale.statement.as_ref()?;
        let endorsed =
            self.finale.endorsements.iter().filter_map(|(seat, it)| Some((seat, (*it)?)));
        let signatures: Vec<_> = endorsed.collect();
        if signatures.len() < self.log.lineup().quorum() {
            return None;
        }
        let result = |proof| RaceResult {
            statement: statement.clone(),
            signatures,
            log: self.log.entries().to_vec(),
            proof,
        };
        match *self.log.outcome()? {
            Outcome::Void { cheater } => {
                Some(Ending::Void(result(Some(self.proofs[cheater].clone()?))))
            }
            Outcome::Finished { frame, .. } => {
                let seen = self.agrees_with_outcome() && self.follower.shown() >= frame;
                (seen || self.now.session - *ruled >= CATCH_UP)
                    .then(|| Ending::Finished(result(None)))
            }
        }
    }

    /// Whether some member may still come for the result.
    fn is_needed(&self) -> bool {
        let Some((ending, at)) = &self.finale.ended else { return true };
        let done =
            self.links.seats(|link| link.report().is_some_and(|its| its.need == Need::Nothing));
        let stragglers = self.log.lineup().members().without(self.me) - done;
        let window = self.config.rejoin_window + Duration::from_secs(1);
        ending.result().is_some() && !stragglers.is_empty() && self.now.session - *at < window
    }

    pub(super) fn is_done(&self) -> bool {
        self.finale.unneeded_since.is_some_and(|since| self.now.session - since >= GOODBYE)
    }
}
