//! Runs that are drawn from seeds, and what they come to.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use fastrand::Rng;
use skidline_sync::wire::Round;
use skidline_sync::{Seat, Seats};

use super::timed::{Tick, time};
use super::{Claim, Findings, Sight, THREADS};

/// What came of one run.
#[derive(Default)]
pub struct Run {
    only: Option<Claim>,
    pub broken: Option<Claim>,
    pub seen: BTreeSet<Sight>,
    /// The longest that a timely seat waited for a ruling, and the last round that one came to.
    pub worst: (Tick, Round),
    /// What happened, if anyone is to read it.
    pub story: Option<String>,
}

impl Run {
    pub fn require(&mut self, claim: Claim, holds: bool) {
        if !holds && self.broken.is_none() && self.only.is_none_or(|only| only == claim) {
            self.broken = Some(claim);
            self.tell(|| format!("that breaks {claim:?}"));
        }
    }

    pub fn note(&mut self, sight: Sight, happens: bool) {
        self.seen.extend(happens.then_some(sight));
    }

    pub fn tell(&mut self, line: impl FnOnce() -> String) {
        if let Some(story) = &mut self.story {
            *story += &format!("\n    {}", line());
        }
    }
}

/// Makes one run for each seed, up to the first that breaks a claim.
pub fn sample(
    only: Option<Claim>,
    seeds: Range<u64>,
    play: impl Fn(Rng, Run) -> Run + Sync,
) -> Findings {
    // Neighbouring seeds begin much alike.
    let rng = |seed| Rng::with_seed(seed).fork();
    let blank = || Run { only, ..Run::default() };
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let work = || {
        let mut all = Run::default();
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|&seed| seed < end.load(Relaxed)) {
            // Which seeds run beyond the first break is chance. So a panic counts only if it comes first, and then repeats below.
            let Ok(run) = catch_unwind(AssertUnwindSafe(|| play(rng(seed), blank()))) else {
                end.fetch_min(seed, Relaxed);
                break;
            };
            all.seen.extend(run.seen);
            all.worst = (all.worst.0.max(run.worst.0), all.worst.1.max(run.worst.1));
            if run.broken.is_some() {
                end.fetch_min(seed, Relaxed);
            }
        }
        all
    };
    let shares: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(work)).collect();
        threads.into_iter().map(|it| it.join().expect("no run panics")).collect()
    });
    let (end, most) = (end.into_inner(), |of: fn(&Run) -> usize| shares.iter().map(of).max());
    let broken = (end < seeds.end).then(|| {
        let run = play(rng(end), Run { story: Some(format!("seed {end}")), ..blank() });
        run.broken.zip(run.story).expect("a seed gives one run")
    });
    let wait = time(most(|it| it.worst.0).unwrap_or(0)) - time(0);
    let round = most(|it| it.worst.1 as usize).unwrap_or(0);
    let runs = end - seeds.start + u64::from(broken.is_some());
    let mut extent = format!("{runs} runs");
    extent.extend((!wait.is_zero()).then(|| format!(", waits of up to {wait:.1?}")));
    extent.extend((round > 0).then(|| format!(", up to round {round}")));
    Findings { extent, broken, seen: shares.into_iter().flat_map(|it| it.seen).collect() }
}

pub fn chance(rng: &mut Rng, percent: u32) -> bool {
    rng.u32(..100) < percent
}

pub fn pick<T: Copy>(rng: &mut Rng, among: &[T]) -> T {
    among[rng.usize(..among.len())]
}

pub fn some(rng: &mut Rng, seats: Seats, percent: u32) -> Seats {
    seats.filter(|_| chance(rng, percent))
}

pub fn one(rng: &mut Rng, seats: Seats) -> Option<Seat> {
    seats.iter().nth(rng.usize(..seats.len().max(1)))
}

#[cfg(test)]
mod tests;
