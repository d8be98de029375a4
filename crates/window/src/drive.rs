//! A live race: the loop round a [`Player`], which keeps a [`Scene`] up to date.

use std::io;
use std::thread;
use std::time::{Duration, Instant};

use skidline_net::{Player, now};
use skidline_sync::{Ending, Event, FRAMES_PER_SECOND, PerSeat, Seats, Status, Time};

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
    /// They have left, and are shown nothing more.
    fn close(&mut self) {}
    /// Shows one refresh.
    fn see(&mut self, scene: &Scene) -> io::Result<()>;
}

/// Sixty refreshes a second, for a window or a terminal that has no display to wait for.
pub(crate) struct Metronome(Instant);

impl Metronome {
    const PERIOD: Duration = Duration::from_nanos(1_000_000_000 / FRAMES_PER_SECOND as u64);

    pub fn new() -> Metronome {
        Metronome(Instant::now())
    }

    /// Sleeps until the next refresh. Like a display's, those that were missed are gone.
    pub fn wait(&mut self) {
        let now = Instant::now();
        while self.0 <= now {
            self.0 += Metronome::PERIOD;
        }
        thread::sleep(self.0 - now);
    }
}

/// Runs `player` until it has nothing left to do. `scene` ends at [`Stage::Over`].
pub fn drive(
    mut player: Player<Watched>,
    scene: &mut Scene,
    driver: &mut impl Driver,
) -> io::Result<()> {
    let (mut pulse, mut metronome) = (Pulse::default(), Metronome::new());
    while !player.is_done() {
        metronome.wait();
        if driver.quits() {
            driver.close();
            return see_out(player, scene);
        }
        let view = player.refresh(driver.button().into())?;
        let status = view.status;
        if status == Status::Lobby && scene.called_off_at.is_some_and(|it| it <= Instant::now()) {
            player.abandon();
            let summary = "The race is called off: too few of its players came".into();
            scene.stage = Stage::Over(Verdict { ranking: Vec::new(), summary, verified: false });
            return Ok(());
        }
        pulse.take(status, view.is_new, now());
        scene.race.blend(view.previous, view.state, (view.fraction * 256.0) as u16);
        update(scene, &mut player, &pulse);
        let stalled = status == Status::Stalled;
        let at_fault = if stalled { scene.at_fault(player.waiting_for().1) } else { Seats::NONE };
        // A wait for word of this player's input may be a neighbour's fault. A drop settles that.
        scene.lag(at_fault.without(scene.seat));
        match (&scene.stage, player.ending()) {
            (Stage::Over(_), _) => {}
            (_, Some(end)) => {
                scene.stage = Stage::Over(Verdict::of_ending(end, player.roster(), &scene.names))
            }
            (_, None) if let Some(obstacle) = player.obstacle() => scene.block(obstacle),
            (_, None) => scene.stage = pulse.stage(status, now(), || scene.waiting_for(at_fault)),
        }
        driver.see(scene)?;
    }
    Ok(())
}

/// Stays on, unseen, for as long as the rest need this seat.
fn see_out(mut player: Player<Watched>, scene: &mut Scene) -> io::Result<()> {
    if player.ending().is_none() {
        skidline_terminal::explain_stay();
    }
    player.close()?;
    scene.unsaved = player.unsaved().into();
    let ending = player.ending().unwrap_or(&Ending::Left);
    scene.stage = Stage::Over(Verdict::of_ending(ending, player.roster(), &scene.names));
    Ok(())
}

fn update(scene: &mut Scene, player: &mut Player<Watched>, pulse: &Pulse) {
    scene.unsaved = player.unsaved().into();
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
