//! The loop that runs all the races of a run at once.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use skidline_lab::plan::Plan;
use skidline_lab::record::race_name;
use skidline_net::now;
use skidline_sync::Time;
use skidline_terminal::{Flag, to_stderr, warn};

use super::heat::Heat;
use super::spawner::Spawner;

/// Between two launches, so that starting processes doesn't starve those that already race.
const LAUNCH_GAP: Duration = Duration::from_millis(10);
/// How often ended processes are reaped.
const SWEEP: Duration = Duration::from_millis(100);

/// Runs the races to their end, recording them under `out`, or returns `None` if interrupted.
///
/// Returns a line for each process that crashed and each race that hung.
pub fn run(plans: Vec<Plan>, out: &Path, interrupt: &Flag) -> Result<Option<Vec<String>>> {
    let (spawner, reports) = Spawner::new()?;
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
            progress.show(&field);
            next_sweep = now() + SWEEP;
        }
        let others = [next_step, plans.peek().map(|_| next_launch)];
        let wake = others.into_iter().flatten().fold(next_sweep, Time::min);
        for report in reports.recv_timeout(wake - now()).into_iter().chain(reports.try_iter()) {
            if let Some(heat) = field.heats.get_mut(&report.who.race) {
                heat.hear(report, &field.spawner);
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
    troubles: Vec<String>,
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
        while let Some((who, trouble)) = self.spawner.reap() {
            self.heats.entry(who.race).and_modify(|heat| heat.exited(who.seat));
            let name = race_name(who.race);
            self.troubles.extend(trouble.map(|how| format!("{name}: seat {} {how}", who.seat)));
        }
        for (race, heat) in self.heats.extract_if(.., |_, heat| heat.is_over() || heat.has_hung()) {
            if !heat.is_over() {
                self.troubles.push(format!("{}: hung, and was stopped", race_name(race)));
            }
            heat.close(&mut self.spawner)?;
            self.over += 1;
        }
        Ok(())
    }
}

/// The live line on standard error: redrawn on a terminal, and repeated now and then in a log.
struct Progress {
    races: usize,
    began: Time,
    next: Time,
    terminal: bool,
}

impl Progress {
    const WIDTH: usize = 30;
    const LOG_EVERY: Duration = Duration::from_secs(5);

    fn new(races: usize) -> Progress {
        let next = now() + Duration::from_secs(1);
        Progress { races, began: now(), next, terminal: io::stderr().is_terminal() }
    }

    fn show(&mut self, field: &Field) {
        let done = field.heats.values().map(Heat::progress).sum::<f64>() + field.over as f64;
        let bar = "#".repeat((done / self.races as f64 * Self::WIDTH as f64) as usize);
        let (seconds, peers) = ((now() - self.began).as_secs(), field.spawner.count());
        let line = format!(
            "[{bar:<0$}] {seconds} s, {peers} peers running, {1} of {2} races over",
            Self::WIDTH,
            field.over,
            self.races
        );
        if self.terminal {
            to_stderr(format_args!("\r{line}\x1b[K"));
        } else if now() >= self.next {
            warn!("{line}");
            self.next = now() + Self::LOG_EVERY;
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.terminal {
            to_stderr(format_args!("\r\x1b[K"));
        }
    }
}
