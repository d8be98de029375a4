//! What one race felt like and what it cost. `docs/formats.md` defines each figure.

mod display;
mod felt;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Index;

use serde::Serialize;
use skidline_sync::{Change, FRAMES_PER_SECOND, Frame, PerSeat, Schedule, Seat};

use crate::evidence::{Evidence, Life, TWO_SECONDS};
use crate::record::FaultLine;
use crate::scenario::FaultKind;
use crate::trace::Entry;
pub(crate) use display::Display;
pub use felt::Felt;

/// One frame, in microseconds.
pub(crate) const T: f64 = 1e6 / FRAMES_PER_SECOND as f64;

/// The most median lag of a seat that is not on a good line, in frames beyond the input delay.
const POOR_LINE_LAG: f64 = 14.0;

/// Something measured of a seat. A race's figure is that of its worst seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    StallPercent,
    FreezeMs,
    /// These two are of the worst bystander, where there is one.
    BystanderStallPercent,
    BystanderFreezeMs,
    /// Frames per second. The only figure of which less is worse.
    Pace,
    SkipPercent,
    LagMedianFrames,
    LagP99Frames,
    /// The median lag of the worst seat on a good line, which is what the limits on lag are for.
    GoodLineLagFrames,
    /// These two are of the worst steady seat that is not on a good line, where there is one.
    PoorLineStallPercent,
    PoorLineLagFrames,
    /// These two are of the worst honest seat, whether a fault names it or not.
    OutPercent,
    UndoneFrames,
    /// These two are of the worst honest seat that a fault names, where there is one.
    FaultedStallPercent,
    FaultedLagFrames,
    /// The median lag since its last return, of the worst honest seat that was put out and came back.
    ReturnedLagFrames,
    UploadKbit,
    ResultWaitMs,
    /// Of the seats that a fault put out, not of the steady ones.
    RejoinMs,
    /// Of one core.
    CpuPercent,
    /// The longest that one call held the game up.
    WorkMs,
    /// The 99th percentile of scheduling delay.
    WakeLateMs,
    RssKb,
}

impl Figure {
    /// `value` turned so that more is always worse. Turning it twice gives it back.
    pub fn badness(self, value: f64) -> f64 {
        if self == Figure::Pace { -value } else { value }
    }

    pub fn label(self) -> &'static str {
        match self {
            Figure::StallPercent => "stall %",
            Figure::FreezeMs => "freeze ms",
            Figure::BystanderStallPercent => "bystander stall %",
            Figure::BystanderFreezeMs => "bystander freeze ms",
            Figure::Pace => "pace frames/s",
            Figure::SkipPercent => "skip %",
            Figure::LagMedianFrames => "lag, median",
            Figure::LagP99Frames => "lag, p99",
            Figure::GoodLineLagFrames => "lag, good line",
            Figure::PoorLineStallPercent => "stall %, poor line",
            Figure::PoorLineLagFrames => "lag, poor line",
            Figure::OutPercent => "out %",
            Figure::UndoneFrames => "undone frames",
            Figure::FaultedStallPercent => "stall %, faulted",
            Figure::FaultedLagFrames => "lag, faulted",
            Figure::ReturnedLagFrames => "lag, returned",
            Figure::UploadKbit => "upload kbit/s",
            Figure::ResultWaitMs => "result wait ms",
            Figure::RejoinMs => "rejoin ms",
            Figure::CpuPercent => "CPU % of a core",
            Figure::WorkMs => "longest call ms",
            Figure::WakeLateMs => "woken late ms",
            Figure::RssKb => "resident kB",
        }
    }
}

/// The median lag of one steady seat, and what decides its limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lag {
    pub frames: f64,
    pub schedule: Schedule,
    pub on_good_line: bool,
}

/// The figures of one race.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures {
    /// Each figure that could be measured, for the worst seat.
    pub worst: BTreeMap<Figure, f64>,
    /// The race's input delay, which is the lag that it is meant to have.
    pub input_delay: u8,
    pub lags: Vec<Lag>,
    /// Of each honest seat.
    pub felt: PerSeat<Option<Felt>>,
    /// The pace of the fastest steady seat.
    pub top_pace: f64,
    /// The CPU of the average steady seat, in percent of one core.
    pub mean_cpu_percent: Option<f64>,
    /// The share of all frames of steady seats in which their input did not count.
    pub dropped_percent: f64,
    pub rejoins: usize,
    pub failed_rejoins: usize,
    pub suspensions: usize,
    pub removals: usize,
}

/// Panics for a figure that could not be measured: for tests. Others look in `worst`.
impl Index<Figure> for Figures {
    type Output = f64;
    fn index(&self, figure: Figure) -> &f64 {
        &self.worst[&figure]
    }
}

impl Figures {
    pub(crate) fn of(race: &Evidence) -> Figures {
        let ruled = |kind| race.rulings.log.iter().filter(|ruling| ruling.kind == kind).count();
        let mut figures = Figures {
            input_delay: race.config.input_delay,
            dropped_percent: dropped_percent(race),
            suspensions: ruled(Change::Suspend),
            removals: ruled(Change::Remove),
            ..Figures::default()
        };
        let mut cpu = Vec::new();
        let bystanders = race.scenario.map_or(race.steady(), |scenario| scenario.bystanders());
        let good_lines = race.scenario.map_or(race.steady(), |scenario| scenario.on_good_lines());
        for life in race.steady().iter().filter_map(|seat| race.lives[seat].first()) {
            let on_good_line = good_lines.contains(life.seat);
            for (figure, value) in measure(life, Display::of(race, life.seat)) {
                figures.note(figure, value);
                match (figure, on_good_line) {
                    (Figure::StallPercent, false) => {
                        figures.note(Figure::PoorLineStallPercent, value)
                    }
                    (Figure::LagMedianFrames, false) => {
                        figures.note(Figure::PoorLineLagFrames, value)
                    }
                    (Figure::LagMedianFrames, true) => {
                        figures.note(Figure::GoodLineLagFrames, value)
                    }
                    _ => {}
                }
                match figure {
                    Figure::StallPercent if bystanders.contains(life.seat) => {
                        figures.note(Figure::BystanderStallPercent, value)
                    }
                    Figure::FreezeMs if bystanders.contains(life.seat) => {
                        figures.note(Figure::BystanderFreezeMs, value)
                    }
                    Figure::Pace => figures.top_pace = figures.top_pace.max(value),
                    Figure::LagMedianFrames => {
                        let schedule = race.scenario.map(|it| it.schedule(life.seat));
                        let schedule = schedule.unwrap_or(Schedule::OnDemand);
                        figures.lags.push(Lag { frames: value, schedule, on_good_line })
                    }
                    Figure::CpuPercent => cpu.push(value),
                    _ => {}
                }
            }
        }
        figures.mean_cpu_percent =
            (!cpu.is_empty()).then(|| cpu.iter().sum::<f64>() / cpu.len() as f64);
        figures.note_rejoins(race);
        for seat in race.scenario.map_or(race.seats, |scenario| scenario.honest()) {
            out_percent(race, seat).into_iter().for_each(|it| figures.note(Figure::OutPercent, it));
            let most = race.undone(seat).map(|undone| undone.shown).max().unwrap_or(0);
            figures.note(Figure::UndoneFrames, most as f64);
            figures.note_felt(race, seat);
        }
        figures
    }

    /// Why the stall figure does not stand even if every promise held: how it may have been bought.
    pub fn stall_caveat(&self) -> Option<&'static str> {
        let Some(&stall) = self.worst.get(&Figure::StallPercent) else {
            return Some("no steady seat raced");
        };
        let over = |on_display: bool, frames: f64| {
            let lags = self.lags.iter().filter(|it| it.on_good_line);
            let mut lags = lags.filter(|it| (it.schedule != Schedule::OnDemand) == on_display);
            lags.any(|it| it.frames > f64::from(self.input_delay) + frames)
        };
        let has_display = self.lags.iter().any(|it| it.schedule != Schedule::OnDemand);
        if self.lags.is_empty() || over(false, 0.5) {
            Some(if self.input_delay == 6 {
                "median lag is over 6.5"
            } else {
                "median lag is over the input delay plus 0.5"
            })
        } else if over(true, 2.1) {
            Some("median lag on a display is over the input delay plus 2.1")
        } else if self[Figure::LagMedianFrames] > f64::from(self.input_delay) + POOR_LINE_LAG {
            Some("median lag on a poor line is over the input delay plus 14")
        } else if !has_display && self[Figure::SkipPercent] > stall + 0.1 {
            Some("skip is over stall plus 0.1")
        } else if self[Figure::SkipPercent] > stall + 0.25 {
            Some("skip is over stall plus 0.25")
        } else if self[Figure::Pace] < 60.0 * (1.0 - stall / 100.0) - 0.2 {
            Some("pace is too low")
        } else if self.top_pace > 60.3 {
            Some("pace is over 60.3")
        } else {
            None
        }
    }

    fn note(&mut self, figure: Figure, value: f64) {
        let worst = self.worst.entry(figure).or_insert(value);
        if figure.badness(value) > figure.badness(*worst) {
            *worst = value;
        }
    }

    fn note_felt(&mut self, race: &Evidence, seat: Seat) {
        self.felt[seat] = Felt::of(race, seat);
        let Some(felt) = self.felt[seat] else { return };
        if !race.steady().contains(seat) {
            self.note(Figure::FaultedStallPercent, felt.stall_percent);
            self.note(Figure::FaultedLagFrames, felt.lag_frames);
        }
        if let Some(lag) = felt.returned_lag_frames {
            self.note(Figure::ReturnedLagFrames, lag);
        }
    }

    fn note_rejoins(&mut self, race: &Evidence) {
        use FaultKind::{Cut, Delay, Hitch, Kill, Pause, Transfer};
        let Some(honest) = race.scenario.map(|scenario| scenario.honest()) else { return };
        for befell in race
            .faults()
            .filter(|b| matches!(b.fault.kind, Pause | Hitch | Kill | Cut | Delay | Transfer))
        {
            let Some(ended) = befell.ended else { continue };
            for seat in befell.fault.seats & honest {
                match rejoin(race, seat, ended) {
                    Some(Rejoin::After { us }) => {
                        self.rejoins += 1;
                        self.note(Figure::RejoinMs, us as f64 / 1e3);
                    }
                    Some(Rejoin::Failed) => self.failed_rejoins += 1,
                    None => {}
                }
            }
        }
    }
}

/// The figures of one steady seat.
fn measure(life: &Life, display: Display) -> Vec<(Figure, f64)> {
    let shows: Vec<_> = life.shows().collect();
    let [(first_t, first), .., (last_t, last)] = shows[..] else { return Vec::new() };
    let us = last_t.saturating_sub(first_t).max(1) as f64;
    let frames = f64::from((last - first).max(1));
    let gaps = || shows.windows(2).map(|pair| pair[1].0.saturating_sub(pair[0].0) as f64);
    let missed: f64 = gaps().map(|gap| display.missed(gap)).sum();
    let skipped = shows.windows(2).map(|pair| display.skipped(pair[1].1 - pair[0].1));
    let work_us = life.entries().filter_map(|entry| match entry {
        Entry::Show { work_us, .. } => Some(*work_us),
        _ => None,
    });
    let mut figures = vec![
        (Figure::StallPercent, 100.0 * missed / us),
        (Figure::FreezeMs, gaps().fold(0.0, f64::max) / 1e3),
        (Figure::Pace, frames / us * 1e6),
        (Figure::SkipPercent, 100.0 * skipped.sum::<f64>() / frames),
        (Figure::WorkMs, work_us.max().unwrap_or(0) as f64 / 1e3),
    ];
    let lags = life.sorted_lags(|_| true);
    for (figure, share) in [(Figure::LagMedianFrames, 0.5), (Figure::LagP99Frames, 0.99)] {
        figures.extend(lags.get(rank(lags.len(), share)).map(|&lag| (figure, lag as f64 / T)));
    }
    if let Some((end_t, end)) = life.end {
        let lived_us = end_t.saturating_sub(life.lines[0].t).max(1) as f64;
        figures.push((Figure::UploadKbit, end.sent_bytes as f64 * 8e3 / us));
        figures.push((Figure::ResultWaitMs, end_t.saturating_sub(last_t) as f64 / 1e3));
        figures.push((Figure::CpuPercent, 100.0 * end.cpu_us as f64 / lived_us));
        figures.extend(end.wake_late_us.map(|late| (Figure::WakeLateMs, late.p99 as f64 / 1e3)));
        figures.extend(end.rss_kb.map(|kb| (Figure::RssKb, kb as f64)));
    }
    figures
}

/// Where a percentile is among `count` sorted values: the first with that `share` at or below it.
pub(crate) fn rank(count: usize, share: f64) -> usize {
    ((count as f64 * share).ceil() as usize).saturating_sub(1)
}

fn dropped_percent(race: &Evidence) -> f64 {
    let (steady, end) = (race.steady(), race.last_frame().unwrap_or(race.history.reach()) + 1);
    let absences = steady.iter().flat_map(|seat| race.rulings.absences(seat));
    let dropped = absences.map(|out| f64::from((out.until.min(end) - out.from).max(0)));
    let raced = race.history.frames().map(|lines| lines[0]).filter(|line| line.frame < end);
    let late: usize = raced.map(|line| (line.dropped & steady).len()).sum();
    100.0 * dropped.fold(late as f64, |sum, frames| sum + frames)
        / (f64::from(end.0) * steady.len() as f64).max(1.0)
}

/// `None` if no frame was settled.
fn out_percent(race: &Evidence, seat: Seat) -> Option<f64> {
    let last = race.last_frame().unwrap_or(race.history.reach());
    let raced = || race.history.frames().map(|lines| lines[0]).filter(|line| line.frame <= last);
    let (out, all) = (raced().filter(|line| line.inputs[seat].is_none()).count(), raced().count());
    (all > 0).then(|| 100.0 * out as f64 / all as f64)
}

enum Rejoin {
    After { us: u64 },
    Failed,
}

/// `None` if the seat was not out when its fault ended, or keeps time by another clock.
fn rejoin(race: &Evidence, seat: Seat, ended: &FaultLine) -> Option<Rejoin> {
    let lives = &race.lives[seat];
    if !lives.iter().all(|life| race.same_clock(ended, life)) {
        return None;
    }
    let shows = || lives.iter().flat_map(Life::shows);
    let reached = shows().filter(|&(t, _)| t < ended.t).map(|(_, frame)| frame).max();
    let reached = reached.unwrap_or(Frame::START);
    let absences = race.rulings.absences(seat);
    let out =
        absences.iter().find(|out| out.until > reached && out.from <= reached + TWO_SECONDS)?;
    let counts = |frame| frame >= out.until && race.rulings.counting(frame).contains(seat);
    let back = shows().find(|&(t, frame)| t >= ended.t && counts(frame));
    Some(back.map_or(Rejoin::Failed, |(t, _)| Rejoin::After { us: t - ended.t }))
}
