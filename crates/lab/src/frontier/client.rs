//! One player's race with a model: it signs ahead and draws behind, each by its [margin](super::margin).

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Time};

use super::margin::margins;
use super::screen::{Gap, Screen};
use super::ways::{WORK, Ways, percentile};
use crate::figures::{Felt, T};
use crate::scenario::FaultKind;

/// A player who is away has its inputs counted as lost for so many frames, after which we would remove it.
const WAITED_FOR: usize = 10 * FRAMES_PER_SECOND as usize;
/// An input that is shown later than this was read before a sleep.
const LONGEST_LAG: f64 = 2e6;

pub(super) struct Client {
    pub is_oracle: bool,
    pub rollback: i64,
    pub least_lag: i64,
}

/// What a client did at its refreshes.
#[derive(Default)]
struct Refreshes {
    /// When the controls were read for each frame, and the frames that each datagram was the first to carry.
    read: Vec<f64>,
    sent: Vec<(f64, Range<usize>)>,
    shows: Vec<(f64, usize)>,
}

impl Client {
    /// What the player felt, and the gaps in which it missed something.
    pub fn play(&self, ways: &Ways, screen: &Screen) -> (Felt, Vec<Gap>) {
        let Refreshes { read, sent, shows } = self.refresh(ways, screen);
        let mut counts = vec![self.is_oracle; ways.beats.len()];
        if !self.is_oracle {
            let times = Vec::from_iter(sent.iter().map(|(at, _)| *at));
            for (came, (_, frames)) in ways.to_server(screen.seat, &times).into_iter().zip(sent) {
                frames.for_each(|frame| counts[frame] = came <= ways.beats[frame] + WORK);
            }
        }
        let racing = Vec::from_iter(screen.racing());
        let frames = ways.frame_at(racing[0].start)..ways.frame_at(racing[racing.len() - 1].end);
        let lag = |frame: usize| {
            let (shown, _) = shows.get(shows.partition_point(|it| it.1 < frame))?;
            Some(shown - read.get(frame)?).filter(|&lag| counts[frame] && lag < LONGEST_LAG)
        };
        let is_raced = |it: &&[(f64, usize)]| {
            racing.iter().any(|life| life.start <= it[0].0 && it[1].0 <= life.end)
        };
        let gaps = shows.windows(2).filter(is_raced).map(|it| screen.gap(it[0].0, it[1].0));
        let mut gaps = Vec::from_iter(gaps);
        let sum = |of: fn(&Gap) -> f64| gaps.iter().map(of).sum::<f64>();
        let felt = Felt {
            stall_percent: 100.0 * sum(|it| it.missed) / sum(|it| it.waking).max(1.0),
            freeze_ms: gaps.iter().map(|it| it.waking).fold(0.0, f64::max) / 1e3,
            lag_frames: percentile(frames.clone().filter_map(lag).collect(), 50) / T,
            returned_lag_frames: None,
            lost_inputs: lost(
                &counts[frames.start..(frames.end + WAITED_FOR).min(ways.last_frame())],
            ),
            was_put_out: false,
        };
        gaps.retain(|it| it.missed > 0.0);
        (felt, gaps)
    }

    fn refresh(&self, ways: &Ways, screen: &Screen) -> Refreshes {
        let Client { is_oracle, rollback, least_lag } = *self;
        let (beats, arrivals, period) = (&ways.beats, ways.of(screen.seat), 1e6 / screen.hz);
        let came = if is_oracle { &arrivals.from_others } else { &arrivals.from_server };
        let behind = margins(beats, &ways.delays(came), came);
        // It learns how late an input was from the server's next frame.
        let told = |&at: &f64| *came.get(beats.partition_point(|&it| it < at)).unwrap_or(&f64::MAX);
        let ahead = (!is_oracle).then(|| {
            let known = Vec::from_iter(arrivals.to_server.iter().map(told));
            margins(beats, &ways.delays(&arrivals.to_server), &known)
        });
        // A slow display sends two frames at once, and a fast one is out of step with them. Each signs further ahead.
        let batch = (period - T).max(0.0) + if period < 0.9 * T { period } else { 0.0 };
        let away = ways
            .faults(screen.seat)
            .filter(|it| matches!(it.0.kind, FaultKind::Pause | FaultKind::Kill));
        let away = Vec::from_iter(away.map(|(_, during)| during));

        let next = |&now: &Time| Some(screen.display.next(now));
        let times = std::iter::successors(next(&Time(beats[0] as u64)), next).map(|it| it.0 as f64);
        let times = times.take_while(|&now| now < beats[beats.len() - 1]);
        let (mut did, mut shown) = (Refreshes::default(), 0);
        for now in times.filter(|now| !away.iter().any(|it| it.contains(now))) {
            let beat = ways.frame_at(now);
            let lead = match &ahead {
                // The oracle's peers all read their controls at one moment, so a refresh takes the nearest beat.
                None => period.min(T) / 2.0,
                Some(ahead) => {
                    // Lag to spare goes to both ways alike. Deep prediction leaves only a frame for the way out.
                    let spare =
                        (least_lag + rollback - 1) as f64 * T - ahead[beat] - behind[beat] - batch;
                    ahead[beat]
                        + T
                        + batch
                        + (spare / 2.0).clamp(0.0, if rollback > 2 { T } else { 4.0 * T })
                }
            };
            let unsigned = did.read.len()..ways.frame_at(now + lead) + 1;
            if !unsigned.is_empty() {
                did.read.resize(unsigned.end, now);
                did.sent.push((now + WORK, unsigned));
            }
            let confirmed = came.partition_point(|&it| it <= now) as i64 - 1;
            // A margin that grows holds the picture back, which is a stall like any other.
            let due = ((now - beats[0] - behind[beat]) / T).floor() as i64;
            let frame = (due.min(confirmed) + rollback).min(did.read.len() as i64 - 1 - least_lag);
            if frame > shown && !screen.is_idle(now) {
                shown = frame;
                did.shows.push((now, frame as usize));
            }
        }
        did
    }
}

/// How many inputs did not count, until too many in a row had not.
fn lost(counts: &[bool]) -> usize {
    let mut lost = 0;
    for run in counts.split(|&counts| counts) {
        lost += run.len().min(WAITED_FOR);
        if run.len() >= WAITED_FOR {
            break;
        }
    }
    lost
}
