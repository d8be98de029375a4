//! A live race: the loop round a peer, which keeps a [`Scene`] up to date.

use std::io;
use std::time::Duration;

use skidline_net::{Peer, Transport, now};
use skidline_sync::{Event, PerSeat, Seats, Session, Status, Tick, Time};

use crate::{Readout, Scene, Stage, Verdict, Watched};

/// About how long a session counts down.
const COUNTDOWN: Duration = Duration::from_millis(1500);
/// A shorter stall is not worth a word on the screen.
const LONG_STALL: Duration = Duration::from_millis(400);

/// Whoever is at the controls: a person or a bot.
pub trait Driver {
    /// Whether the button is down, or has been since the last call.
    fn button(&mut self) -> bool;
    /// Whether they want to leave the race.
    fn quits(&mut self) -> bool;
    /// There is something new to see.
    fn see(&mut self, scene: &Scene);
}

/// Runs `peer` until it has nothing left to do. `scene` ends at [`Stage::Over`].
pub fn drive(
    mut peer: Peer<Session<Watched>, impl Transport>,
    scene: &mut Scene,
    driver: &mut impl Driver,
) -> io::Result<()> {
    let mut pulse = Pulse::default();
    loop {
        if driver.quits() {
            peer.session_mut().leave();
        }
        let tick = peer.tick(driver.button())?;
        pulse.take(&tick, now());
        let news = scene.news.len();
        update(scene, peer.session_mut(), &tick, &pulse);
        let stalled = tick.status == Status::Stalled;
        let at_fault =
            if stalled { scene.at_fault(peer.session().waiting_for().1) } else { Seats::NONE };
        // A wait for word of this player's input may be a neighbour's fault. A drop settles that.
        scene.lag(at_fault.without(scene.seat));
        let roster = peer.session().roster();
        let stage = match (&scene.stage, peer.ending()) {
            (Stage::Over(_), _) => None,
            (_, Some(end)) => Some(Stage::Over(Verdict::of_ending(end, roster, &scene.names))),
            (_, None) => {
                let stage = pulse.stage(tick.status, now(), || scene.waiting_for(at_fault));
                Some(stage).filter(|new| *new != scene.stage)
            }
        };
        let changed = tick.show.is_some() || stage.is_some() || scene.news.len() > news;
        if let Some(stage) = stage {
            scene.stage = stage;
        }
        if changed {
            driver.see(scene);
        }
        let Some(wake) = tick.wake else { return Ok(()) };
        peer.wait(wake)?;
    }
}

fn update(scene: &mut Scene, session: &mut Session<Watched>, tick: &Tick, pulse: &Pulse) {
    if let (Some(_), Some((_, race))) = (tick.show, session.screen()) {
        scene.race.clone_from(race);
        let stats = session.stats();
        let round_trips = PerSeat(stats.links.0.map(|link| link?.round_trip));
        let stall = stats.stalled_frames as f64 / (stats.stalled_frames + pulse.shown) as f64;
        scene.readout = Some(Readout { round_trips, rollbacks: stats.rollbacks, stall });
    }
    for event in session.game_mut().events.drain(..) {
        match event {
            Event::Ruled { seat, change, why, .. } => scene.rule(seat, change, why),
            Event::Dropped { seats, .. } => scene.lag(seats),
            Event::Blocked(Some(obstacle)) => scene.block(obstacle),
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
    fn take(&mut self, tick: &Tick, now: Time) {
        if tick.status == Status::Countdown {
            self.countdown_began.get_or_insert(now);
        }
        if tick.show.is_some() {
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
