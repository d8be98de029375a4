//! What one player felt, over all its processes, and whether or not a fault befell it.

use skidline_sync::{Change, Frame, Seat};

use super::display::Display;
use super::{T, rank};
use crate::evidence::{Evidence, Life};
use crate::scenario::FaultKind;

/// One player's race. Time in which its own game was dead, asleep or busy is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Felt {
    pub stall_percent: f64,
    pub freeze_ms: f64,
    /// The median, over its inputs that counted.
    pub lag_frames: f64,
    /// The same from its last return on, if it had been put out.
    pub returned_lag_frames: Option<f64>,
    /// The frames before any removal in which its input did not count.
    pub lost_inputs: usize,
    /// Whether it was suspended for a while.
    pub was_put_out: bool,
}

impl Felt {
    /// `None` if it never saw an input of its own count.
    pub(super) fn of(race: &Evidence, seat: Seat) -> Option<Felt> {
        let (lives, display) = (&race.lives[seat], Display::of(race, seat));
        let gaps = Vec::from_iter(lives.iter().flat_map(|life| waking_gaps(race, life)));
        let missed: f64 = gaps.iter().map(|&gap| display.missed(gap)).sum();
        let counts =
            |frame| race.history.at(frame).first().is_some_and(|it| it.inputs[seat].is_some());
        let median_lag = |from: Frame| {
            let lags = |life: &Life| life.sorted_lags(|frame| frame >= from && counts(frame));
            let mut lags = Vec::from_iter(lives.iter().flat_map(lags));
            lags.sort_unstable();
            lags.get(rank(lags.len(), 0.5)).map(|&lag| lag as f64 / T)
        };
        let gone = race.rulings.removed_at(seat).unwrap_or(Frame::NEVER);
        let ruled = |kind| race.rulings.about(seat).filter(move |it| it.kind == kind);
        let frames = race.history.frames().map(|lines| lines[0].frame);
        Some(Felt {
            stall_percent: 100.0 * missed / gaps.iter().sum::<f64>().max(1.0),
            freeze_ms: gaps.iter().copied().fold(0.0, f64::max) / 1e3,
            lag_frames: median_lag(Frame::START)?,
            returned_lag_frames: ruled(Change::Readmit).last().and_then(|it| median_lag(it.frame)),
            lost_inputs: frames.filter(|&frame| frame < gone && !counts(frame)).count(),
            was_put_out: ruled(Change::Suspend).any(|it| it.frame != gone),
        })
    }
}

/// The microseconds between one `show` and the next, less those of a pause or a hitch of its own.
fn waking_gaps(race: &Evidence, life: &Life) -> Vec<f64> {
    let own = race.faults_naming(life.seat);
    let own = own.filter(|it| matches!(it.fault.kind, FaultKind::Pause | FaultKind::Hitch));
    let busy = Vec::from_iter(own.filter_map(|it| {
        let began = it.began.filter(|line| race.same_clock(line, life))?;
        Some(began.t..it.ended.map_or(u64::MAX, |line| line.t))
    }));
    let gap = |((from, _), (to, _)): ((u64, Frame), (u64, Frame))| {
        let within = busy.iter().map(|it| it.end.min(to).saturating_sub(it.start.max(from)));
        to.saturating_sub(from).saturating_sub(within.sum()) as f64
    };
    life.shows().zip(life.shows().skip(1)).map(gap).collect()
}
