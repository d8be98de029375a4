//! The launcher: runs the races of a run at once, as far as the machine can take them.
//!
//! A race is a [`Heat`] with a station for each seat, each with at most one process, which the [`Spawner`] starts.

mod admission;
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

use crate::orders::News;
use admission::Admission;
pub use heat::Heat;
use progress::Progress;
pub use spawner::Spawner;

/// How often ended processes are reaped.
const SWEEP: Duration = Duration::from_millis(100);

/// How a run is launched.
#[derive(Clone, Copy, Debug)]
pub struct Manner {
    /// Its peers feed spectators.
    pub feeds: bool,
    /// No race is held back, however late peers are woken.
    pub overloads: bool,
}

/// What the launcher saw of a run.
#[derive(Debug, Default)]
pub struct Launched {
    /// The race and a line for each process that crashed and each race that hung.
    pub troubles: Vec<(usize, String)>,
    /// The most races that were between their first frame and their last at one moment.
    pub most_at_once: usize,
    /// Some had to wait, since peers were woken late.
    pub has_held_back: bool,
}

/// Runs the races to their end, recording them under `out`, or returns `None` if interrupted.
pub fn run(
    plans: Vec<Plan>,
    out: &Path,
    manner: Manner,
    interrupt: &Flag,
) -> Result<Option<Launched>> {
    let (mut spawner, bulletins) = Spawner::new()?;
    spawner.feeds = manner.feeds;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut admission = Admission::new(if manner.overloads { usize::MAX } else { cores });
    let mut progress = Progress::new(plans.len());
    let mut plans = plans.into_iter().enumerate().peekable();
    let mut field = Field { spawner, heats: BTreeMap::new(), over: 0, troubles: Vec::new() };
    let (mut next_launch, mut next_sweep, mut most_at_once) = (now(), now(), 0);
    while plans.peek().is_some() || !field.heats.is_empty() {
        if interrupt.take() {
            return Ok(None);
        }
        let mut may_launch = || {
            let answer = admission.poll_launch(field.heats.len(), field.spawner.count(), now());
            answer.map_err(|later| next_launch = later).is_ok()
        };
        if let Some((race, plan)) = plans.next_if(|_| may_launch()) {
            field.heats.insert(race, Heat::launch(race, plan, out.join(race_name(race)))?);
        }
        let next_step = field.take_steps()?;
        if now() >= next_sweep {
            field.sweep()?;
            most_at_once =
                most_at_once.max(field.heats.values().filter(|it| it.is_racing()).count());
            let under_way: f64 = field.heats.values().map(Heat::progress).sum();
            progress.show(field.over, under_way, field.spawner.count());
            next_sweep = now() + SWEEP;
        }
        let others = [next_step, plans.peek().map(|_| next_launch)];
        let wake = others.into_iter().flatten().fold(next_sweep, Time::min);
        for bulletin in bulletins.recv_timeout(wake - now()).into_iter().chain(bulletins.try_iter())
        {
            // It is no sign that its race is getting anywhere.
            if let News::WokenLate = bulletin.news {
                admission.handle_complaint(now());
            } else if let Some(heat) = field.heats.get_mut(&bulletin.who.race) {
                heat.hear(bulletin, &field.spawner);
            }
        }
    }
    let has_held_back = admission.has_held_back();
    Ok(Some(Launched { troubles: field.troubles, most_at_once, has_held_back }))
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
