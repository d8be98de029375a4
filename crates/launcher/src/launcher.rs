//! The launcher: runs all the races of a run at once.
//!
//! A race is a [`Heat`] with a station for each seat, each with at most one process, which the [`Spawner`] starts.

mod heat;
mod progress;
mod spawner;
mod station;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use skidline_lab::plan::Plan;
use skidline_lab::record::race_name;
use skidline_net::now;
use skidline_sync::Time;
use skidline_terminal::Flag;

pub use heat::Heat;
use progress::Progress;
pub use spawner::Spawner;

/// Between two launches, so that starting processes doesn't starve those that already race.
const LAUNCH_GAP: Duration = Duration::from_millis(10);
/// How often ended processes are reaped.
const SWEEP: Duration = Duration::from_millis(100);

/// Runs the races to their end, recording them under `out`, or returns `None` if interrupted.
///
/// Returns the race and a line for each process that crashed and each race that hung.
pub fn run(
    plans: Vec<Plan>,
    out: &Path,
    feeds: bool,
    interrupt: &Flag,
) -> Result<Option<Vec<(usize, String)>>> {
    let (mut spawner, bulletins) = Spawner::new()?;
    spawner.feeds = feeds;
    let mut progress = Progress::new(plans.len());
    let mut plans = plans.into_iter().enumerate().peekable();
    let mut field = Field { spawner, heats: BTreeMap::new(), over: 0, troubles: Vec::new() };
    let (mut next_launch, mut next_sweep) = (now(), now());
    while plans.peek().is_some() || !field.heats.is_empty() {
        if interrupt.take() {
            return Ok(None);
        }
        if let Some((race, plan)) = plans.next_if(|_| now() >= next_launch) {
            field.heats.insert(race, Heat::launch(race, plan, out.join(race_name(race)))?);
            next_launch = now() + LAUNCH_GAP;
        }
        let next_step = field.take_steps()?;
        if now() >= next_sweep {
            field.sweep()?;
            let under_way: f64 = field.heats.values().map(Heat::progress).sum();
            progress.show(field.over, under_way, field.spawner.count());
            next_sweep = now() + SWEEP;
        }
        let others = [next_step, plans.peek().map(|_| next_launch)];
        let wake = others.into_iter().flatten().fold(next_sweep, Time::min);
        for bulletin in bulletins.recv_timeout(wake - now()).into_iter().chain(bulletins.try_iter())
        {
            if let Some(heat) = field.heats.get_mut(&bulletin.who.race) {
                heat.hear(bulletin, &field.spawner);
            }
        }
    }
    Ok(Some(field.troubles))
}

/// The races under way.
struct Field {
    spawner: Spawner,
    heats: BTreeMap<usize, Heat>,
    over: usize,
    troubles: Vec<(usize, String)>,
}

impl Field {
    /// Takes the steps that are due, and says when the next one is.
    fn take_steps(&mut self) -> Result<Option<Time>> {
        let now = now();
        for heat in self.heats.values_mut() {
            while heat.next_step().is_some_and(|at| at <= now) {
                heat.step(&mut self.spawner)?;
            }
        }
        Ok(self.heats.values().filter_map(Heat::next_step).min())
    }

    fn sweep(&mut self) -> Result<()> {
        for (who, trouble) in self.spawner.reap() {
            self.heats.entry(who.race).and_modify(|heat| heat.exited(who.seat));
            self.troubles.extend(trouble.map(|how| (who.race, format!("seat {} {how}", who.seat))));
        }
        for (race, heat) in self.heats.extract_if(.., |_, heat| heat.is_over() || heat.has_hung()) {
            if !heat.is_over() {
                self.troubles.push((race, "hung, and was stopped".into()));
            }
            heat.close(&mut self.spawner)?;
            self.over += 1;
        }
        Ok(())
    }
}
