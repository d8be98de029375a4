//! The log, through `tracing`: why a seat was dropped, suspended or refused.
//!
//! What another peer can cause at will is at the debug level. Every line has this peer's seat and its
//! race clock, since a simulator runs eight on one thread and has no use for the time of day.

use tracing::Level;
use tracing::field::debug;

use super::Facts;
use crate::protocol::halts::Complaint;
use crate::protocol::join_request::JoinRequest;
use crate::protocol::log::{Enacted, Vote};
use crate::protocol::packet::claimed_sender;
use crate::protocol::ruling::{Ruling, Strike};
use crate::replay::Conditions;
use crate::{Ending, Event, Feed, Frame, Seat};

macro_rules! log {
    ($level:ident, $facts:ident, $($line:tt)+) => {
        tracing::event!(
            target: "skidline",
            Level::$level,
            me = $facts.me.index(),
            clock = $facts.pacer.frame().0,
            $($line)+
        )
    };
}

/// The frames that have been released since `before`, and the events that go with them.
pub fn feed(facts: &Facts, before: Frame, feed: &Feed) {
    if tracing::level_filters::LevelFilter::current() < Level::WARN {
        return;
    }
    (before.0 + 1..=facts.simulation.released().0).for_each(|at| frame(facts, Frame(at)));
    for event in feed.events() {
        match event {
            Event::Signed { .. } | Event::Certified(_) => log!(TRACE, facts, ?event),
            Event::Ruled { seat, change, frame, why } => {
                log!(INFO, facts, ?why, "recorded: {change:?} seat {seat} from frame {frame}")
            }
            Event::Blocked(Some(obstacle)) => log!(WARN, facts, "blocked: {obstacle}"),
            Event::Blocked(None) => log!(INFO, facts, "no longer blocked"),
            Event::Diverged(divergence) => log!(WARN, facts, ?divergence, "diverged"),
            _ => log!(DEBUG, facts, ?event),
        }
    }
}

fn frame(facts: &Facts, frame: Frame) {
    let history = facts.history();
    let Some((before, roll)) = history.at(frame - 1).zip(history.at(frame)) else { return };
    for seat in roll.dropped() - before.dropped() {
        let why = "its jury lacked it at the deadline";
        let (jurors, link) = (before.jury(seat), facts.network.links().get(seat));
        let (silence, round_trip) = link.map(|it| (it.silence(facts.now), it.round_trip())).unzip();
        let (silence, round_trip) = (silence.map(debug), round_trip.flatten().map(debug));
        log!(INFO, facts, ?jurors, silence, round_trip, "seat {seat} dropped at {frame}: {why}");
    }
    for seat in roll.played() & roll.suspended() {
        let why = match roll.dropped().contains(seat) {
            false => "it has made a quorum of the others wait for more than its budget",
            true => "too many of its inputs were dropped",
        };
        log!(INFO, facts, "seat {seat} suspended after {frame}: {why}");
    }
}

pub fn complaint(facts: &Facts, Complaint { seat, .. }: &Complaint) {
    let (held, frame) = (facts.streams().held()[*seat], facts.history().frame() + 1);
    log!(INFO, facts, "complained of seat {seat}: {frame} is undecided, its inputs end at {held}");
}

pub fn vote(facts: &Facts, Vote { height, round, ballot }: &Vote) {
    log!(DEBUG, facts, height, round, ?ballot);
}

pub fn ruling(facts: &Facts, Enacted { height, ruling, .. }: &Enacted) {
    match ruling {
        Ruling::Start { lives, .. } => log!(INFO, facts, seats = ?lives.present(), "started"),
        Ruling::Admit(it) => log!(INFO, facts, term = it.body.term, "seat {} admitted", it.seat),
        Ruling::Strike(Strike { after, out, kept, .. }) => {
            log!(INFO, facts, ?out, kept, "struck after {after}, as a quorum complained")
        }
        _ => log!(DEBUG, facts, height, ?ruling),
    }
}

/// A seat's own request to join, if it can't be granted.
pub fn join_request(facts: &Facts, seat: Seat, request: &JoinRequest) {
    if let Some(setting) = Conditions::difference(facts.identity.setup(), request.setup) {
        log!(DEBUG, facts, "seat {seat} refused: {setting} differs");
    } else if !facts.lineup().members().contains(seat) {
        log!(DEBUG, facts, "seat {seat} refused: it has been removed");
    } else if !facts.log().started() && !facts.identity.roster().may_start(seat, request.life) {
        log!(DEBUG, facts, "seat {seat} refused until the start: the roster names another life");
    }
}

pub fn other_protocol(facts: &Facts, seat: Seat) {
    log!(DEBUG, facts, "seat {seat} refused: {} differs", crate::Setting::Protocol);
}

/// A datagram that was not opened. On a link that has worked, it is only damaged or repeated.
pub fn unopened(facts: &Facts, datagram: &[u8]) {
    let link = claimed_sender(datagram).and_then(|seat| facts.network.links().get(seat));
    if let Some(seat) = link.filter(|link| link.report().is_none()).map(|link| link.seat()) {
        log!(DEBUG, facts, "seat {seat} refused: a datagram fails its key, as with another roster");
    }
}

pub fn ending(facts: &Facts, ending: &Ending) {
    log!(INFO, facts, "ended: {ending}");
}
