//! One refresh of a live race, which brings a [`Scene`] up to date. It is the same in a window and in a browser.

use std::io;
use std::time::Duration;

use skidline_kart::Controls;
#[cfg(not(target_arch = "wasm32"))]
use skidline_net::{Player, now};
use skidline_sync::{Ending, Event, PerSeat, Seats, Status, Time};
#[cfg(target_arch = "wasm32")]
use skidline_webrtc::{Player, now};

use crate::{Readout, Scene, Stage, Verdict, Watched};

/// About how long a session counts down.
const COUNTDOWN: Duration = Duration::from_millis(1500);
/// A shorter stall is not worth a word on the screen.
const LONG_STALL: Duration = Duration::from_millis(400);

/// What the screen remembers of one race.
#[derive(Default)]
pub struct Live {
    pulse: Pulse,
}

impl Live {
    /// Runs `player` for one refresh with the `controls` as they are, and says in `scene` what to draw.
    pub fn refresh(
        &mut self,
        player: &mut Player<Watched>,
        controls: Controls,
        scene: &mut Scene,
    ) -> io::Result<()> {
        let pulse = &mut self.pulse;
        let view = player.refresh(controls)?;
        scene.is_live = true;
        let status = view.status;
        pulse.take(status, view.is_new, now());
        scene.race.blend(view.previous, view.state, (view.fraction * 256.0) as u16);
        update(scene, player, pulse);
        let stalled = status == Status::Stalled;
        let at_fault = if stalled { scene.at_fault(player.waiting_for().1) } else { Seats::NONE };
        // A wait for word of this player's input may be a neighbour's fault. A drop settles that.
        scene.lag(at_fault.without(scene.seat));
        match (&scene.stage, player.ending()) {
            (Stage::Over(_), _) => {}
            _ if player.is_unranked() && status == Status::Racing => scene.stage = Stage::Unranked,
            (_, end) if player.is_unranked() && end.and_then(Ending::result).is_none() => {
                scene.stage = Stage::Over(Verdict::unproved("Unranked: this is no result".into()))
            }
            (_, Some(end)) => {
                scene.stage = Stage::Over(Verdict::of_ending(end, player.roster(), &scene.names))
            }
            (_, None) if let Some(holdup) = player.holdup() => scene.hold_up(holdup),
            (_, None) if let Some(obstacle) = player.obstacle() => scene.block(obstacle),
            (_, None) => scene.stage = pulse.stage(status, now(), || scene.waiting_for(at_fault)),
        }
        Ok(())
    }
}

fn update(scene: &mut Scene, player: &mut Player<Watched>, pulse: &Pulse) {
    if player.view().is_new {
        let stats = player.stats();
        let round_trips = PerSeat(stats.links.0.map(|link| link?.round_trip));
        let stall = stats.stalled_frames as f64 / (stats.stalled_frames + pulse.shown) as f64;
        scene.readout =
            Some(Readout { round_trips, lines: stats.lines, rollbacks: stats.rollbacks, stall });
    }
    for event in player.game_mut().events.drain(..) {
        match event {
            Event::Ruled { seat, change, why, .. } => scene.rule(seat, change, why),
            Event::Dropped { seats, .. } => scene.lag(seats),
            _ => {}
        }
    }
}

/// When things came to the screen.
#[derive(Default)]
struct Pulse {
    countdown_began: Option<Time>,
    last_show: Option<Time>,
    shown: u64,
}

impl Pulse {
    fn take(&mut self, status: Status, is_new: bool, now: Time) {
        if status == Status::Countdown {
            self.countdown_began.get_or_insert(now);
        }
        if is_new {
            self.last_show = Some(now);
            self.shown += 1;
        }
    }

    fn stage(&self, status: Status, now: Time, why_stalled: impl FnOnce() -> String) -> Stage {
        let since = |time: Option<Time>| time.map_or(Duration::ZERO, |time| now - time);
        match status {
            Status::Lobby => Stage::Waiting("Meeting the other players".into()),
            Status::Countdown => {
                Stage::Countdown(COUNTDOWN.saturating_sub(since(self.countdown_began)))
            }
            Status::Stalled if since(self.last_show) > LONG_STALL => Stage::Waiting(why_stalled()),
            Status::Racing | Status::Stalled => Stage::Racing,
            Status::Rejoining => Stage::Waiting("Rejoining the race".into()),
            Status::Finishing | Status::Ended => Stage::Waiting("Signing the result".into()),
        }
    }
}
