//! What a race felt like to one player, in a few numbers. Nothing in a race depends on them.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::feed::Cue;
use crate::{
    Ending, Event, Feed, Frame, LoadReason, Outcome, Seat, Seats, Statement, Stats, Status, Time,
};

/// A screen that stands still for longer than this is frozen.
const FREEZE: Duration = Duration::from_millis(250);
/// The `tracing` target of one frame's lag in each second, and of each wait for a frame that is over [`NOTICED`]. `tools/phases` reads them.
const SCREEN: &str = "skidline::screen";
const NOTICED: Duration = Duration::from_millis(60);

/// How a race has gone for one player, small enough to upload. The default is a race that never began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Summary {
    /// How it ended, if it has.
    pub ending: Option<EndingKind>,
    /// How many new frames the screen got.
    pub frames: u32,
    /// How many more it waited for, at 60 a second.
    pub stalled_frames: u32,
    /// How often it stood still for over 250 ms, for whatever reason.
    pub freezes: u32,
    /// The longest that it stood still.
    pub longest_freeze_ms: u32,
    /// The mean time from reading the controls to showing the frame that they count in.
    pub lag_ms: u32,
    /// How often frames were taken back.
    pub rollbacks: u32,
    /// How many of this player's inputs came too late to count.
    pub dropped_inputs: u32,
    /// Of a thousand datagrams to this player, how many were lost.
    pub loss_per_mille: u32,
    /// How many seats it heard through other players, or natively through a TURN relay, at some time in the race.
    pub relayed_links: u32,
    /// How often this player dropped out, and loaded a state to come back.
    pub rejoins: u32,
    /// How often its physics differed from the others'.
    pub desyncs: u32,
    /// How long the player waited before and after the race.
    #[serde(skip_serializing_if = "Phases::is_untimed")]
    pub phases: Phases,
}

/// The waits round a race, of those that came to an end. A native `Player` times them, and a league's member the first two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Phases {
    /// From asking for a race to the call.
    pub queue_ms: Option<u32>,
    /// From the call to taking the seat.
    pub seating_ms: Option<u32>,
    /// From taking the seat until every rival has been heard directly.
    pub linking_ms: Option<u32>,
    /// From taking the seat until the start is ruled.
    pub starting_ms: Option<u32>,
    /// From that to the first frame.
    pub countdown_ms: Option<u32>,
    /// From the last frame to the signed result.
    pub signing_ms: Option<u32>,
    /// From that until the disk has it.
    pub saving_ms: Option<u32>,
}

impl Phases {
    fn is_untimed(&self) -> bool {
        *self == Phases::default()
    }
}

/// An [`Ending`] without its particulars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum EndingKind {
    Finished,
    Void,
    Removed,
    Left,
    NoQuorum,
}

impl EndingKind {
    /// The one that a result states.
    pub fn of(statement: &Statement) -> EndingKind {
        match statement.outcome {
            Outcome::Finished { .. } => EndingKind::Finished,
            Outcome::Void { .. } => EndingKind::Void,
        }
    }
}

impl From<&Ending> for EndingKind {
    fn from(ending: &Ending) -> EndingKind {
        match ending {
            Ending::Finished(_) => EndingKind::Finished,
            Ending::Void(_) => EndingKind::Void,
            Ending::Removed(_) => EndingKind::Removed,
            Ending::Left => EndingKind::Left,
            Ending::NoQuorum(_) => EndingKind::NoQuorum,
        }
    }
}

impl std::fmt::Display for EndingKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// Adds up a [`Summary`]. A `Player` has one, so only a game that runs its own [`Simulation`](crate::Simulation) needs it.
#[derive(Debug, Default)]
pub struct Summarizer {
    counted: Summary,
    /// The frames that are signed and not yet shown, and when their controls were read.
    unshown: VecDeque<(Frame, Time)>,
    lag_ms: Mean,
    loss: Mean,
    relayed: Seats,
    /// When the screen last moved, and whether the freeze since then is counted.
    moved: Option<(Time, bool)>,
}

#[derive(Debug, Default)]
struct Mean(f64, u32);

impl Mean {
    fn add(&mut self, value: f64) {
        self.1 += 1;
        self.0 += (value - self.0) / f64::from(self.1);
    }
}

impl Summarizer {
    /// Takes each feed for `seat`'s simulation.
    pub fn handle_feed(&mut self, seat: Seat, feed: &Feed) {
        for cue in &feed.cues {
            match cue {
                Cue::Notice(Event::Signed { frame, read_at, .. }) => {
                    self.unshown.push_back((*frame, *read_at))
                }
                Cue::Notice(Event::Diverged(_)) => self.counted.desyncs += 1,
                Cue::Decided(it) if it.dropped.contains(seat) => self.counted.dropped_inputs += 1,
                Cue::Load(load) if load.why == LoadReason::Rejoin => {
                    self.counted.rejoins += 1;
                    self.unshown.clear();
                }
                _ => {}
            }
        }
    }

    /// Takes each refresh until the player leaves, with any new frame that it has `shown`.
    pub fn handle_refresh(
        &mut self,
        now: Time,
        status: Status,
        shown: Option<Frame>,
        stats: &Stats,
    ) {
        let should_move = matches!(status, Status::Racing | Status::Stalled | Status::Rejoining);
        if let Some((at, is_counted)) = self.moved.as_mut().filter(|_| should_move) {
            let (still, longest) = (now - *at, &mut self.counted.longest_freeze_ms);
            *longest = (*longest).max(still.as_millis() as u32);
            self.counted.freezes += u32::from(still > FREEZE && !*is_counted);
            *is_counted = still > FREEZE;
            if shown.is_some() && still > NOTICED {
                tracing::debug!(target: SCREEN, ms = still.as_millis(), "Stood");
            }
        }
        let Some(shown) = shown else { return };
        self.moved = Some((now, false));
        self.counted.frames += 1;
        while let Some((_, read_at)) = self.unshown.pop_front_if(|it| it.0 <= shown) {
            self.lag_ms.add((now - read_at).as_secs_f64() * 1e3);
            if self.lag_ms.1.is_multiple_of(60) {
                tracing::debug!(target: SCREEN, ms = (now - read_at).as_millis(), "Lag");
            }
        }
        for (seat, link) in stats.links.iter().filter_map(|(seat, it)| Some((seat, (*it)?))) {
            self.loss.add(link.loss.into());
            if link.relayed {
                self.relayed.insert(seat);
            }
        }
    }

    /// Takes the seats that the transport has reached through a relay.
    pub fn handle_relayed(&mut self, seats: Seats) {
        seats.iter().for_each(|seat| self.relayed.insert(seat));
    }

    /// The race so far.
    pub fn summary(&self, stats: &Stats, ending: Option<&Ending>) -> Summary {
        Summary {
            ending: ending.map(EndingKind::from),
            stalled_frames: stats.stalled_frames as u32,
            rollbacks: stats.rollbacks as u32,
            lag_ms: self.lag_ms.0.round() as u32,
            loss_per_mille: (self.loss.0 * 1e3).round() as u32,
            relayed_links: self.relayed.len() as u32,
            ..self.counted
        }
    }
}

#[cfg(test)]
mod tests;
