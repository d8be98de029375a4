//! A live race: the loop round a [`Player`], which keeps a [`Scene`] up to date.

use std::io;
use std::thread;
use std::time::{Duration, Instant};

use skidline_kart::Controls;
use skidline_net::{Closing, Player};
use skidline_sync::{Ending, FRAMES_PER_SECOND, Status};

use crate::{Live, Scene, Stage, Verdict, Watched};

/// Whoever is at the controls: a person or a bot.
pub trait Driver {
    /// Whose buttons are down.
    fn controls(&mut self) -> Controls;
    /// Each change of those since the last call, if they can be too quick for a slow screen.
    fn changes(&mut self) -> Vec<Controls> {
        Vec::new()
    }
    /// Whether they want to leave the race.
    fn quits(&mut self) -> bool;
    /// Whether they have just asked to finish unranked.
    fn finishes_unranked(&mut self) -> bool {
        false
    }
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
///
/// With `lingerers` it returns at the result, and the player stays on among those.
pub fn drive(
    mut player: Player<Watched>,
    scene: &mut Scene,
    driver: &mut impl Driver,
    mut lingerers: Option<&mut Vec<Closing>>,
) -> io::Result<()> {
    let (mut live, mut metronome) = (Live::default(), Metronome::new());
    while !player.is_done() {
        metronome.wait();
        if driver.quits() {
            driver.close();
            return see_out(player, scene);
        }
        driver.changes().into_iter().for_each(|it| player.read_controls(it));
        if driver.finishes_unranked() {
            let _the_missing_are_back = player.finish_unranked();
        }
        live.refresh(&mut player, driver.controls(), scene)?;
        (scene.unsaved, scene.summary) = (player.unsaved().into(), player.summary());
        if player.view().status == Status::Lobby
            && scene.called_off_at.is_some_and(|it| it <= Instant::now())
        {
            player.abandon();
            scene.stage = Stage::Over(Verdict::called_off());
            return Ok(());
        }
        driver.see(scene)?;
        if let Some(lingerers) =
            lingerers.take_if(|_| player.ending().and_then(Ending::result).is_some())
        {
            lingerers.retain(|it| !it.is_done());
            lingerers.push(player.linger_in_background()?);
            return Ok(());
        }
    }
    Ok(())
}

/// Stays on, unseen, for as long as the rest need this seat.
fn see_out(mut player: Player<Watched>, scene: &mut Scene) -> io::Result<()> {
    if player.ending().is_none() {
        skidline_terminal::explain_stay();
    }
    player.close()?;
    (scene.unsaved, scene.summary) = (player.unsaved().into(), player.summary());
    let ending = player.ending().unwrap_or(&Ending::Left);
    scene.stage = Stage::Over(Verdict::of_ending(ending, player.roster(), &scene.names));
    Ok(())
}
