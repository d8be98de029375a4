//! When a server's datagrams, and an oracle's, would have come through a race's own lines.
//!
//! Times are in microseconds from the launch. A sender has the network of one more seat, with no trouble of its own.

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Seat, Time};

use crate::figures::T;
use crate::network::{Lane, Network, Queue};
use crate::plan::Plan;
use crate::record::Record;
use crate::scenario::{Fault, NetworkSpec};
use crate::trace::Entry;

/// Each datagram goes twice, this far apart.
const AGAIN: f64 = 4_000.0;
/// A late wake-up and the work of one tick.
pub(super) const WORK: f64 = 1_000.0;
/// The bytes of a client's datagram, and of one to it.
const BYTES_UP: usize = 60;
const BYTES_DOWN: usize = 100;
/// The models begin so long before the race, and go on for so many frames after it.
const WARM_UP: f64 = 1e6;
const OVERRUN: usize = 12 * FRAMES_PER_SECOND as usize;
/// A line that is this much later than usual has a spike, and one that follows within so long is the same.
const SPIKE: f64 = 45_000.0;
const ONE_SPIKE: f64 = 100_000.0;

pub(super) struct Ways<'a> {
    pub plan: &'a Plan,
    pub record: &'a Record,
    /// When the server closes each frame.
    pub beats: Vec<f64>,
    /// By seat.
    arrivals: Vec<Arrivals>,
    /// The same race with the server in one more seat.
    served: Plan,
    server: Seat,
}

/// When what left at each beat had come, itself or in a later datagram.
pub(super) struct Arrivals {
    pub from_server: Vec<f64>,
    pub to_server: Vec<f64>,
    /// From the last of the others' regions.
    pub from_others: Vec<f64>,
}

impl<'a> Ways<'a> {
    /// `None` if nothing was shown, or if there is no seat left.
    pub fn new(plan: &'a Plan, record: &'a Record) -> Option<Ways<'a>> {
        let (everyone, server) = (plan.scenario.everyone(), Seat::new(plan.scenario.players)?);
        let lines = everyone.iter().flat_map(|seat| &record.traces[seat]);
        let shows = lines.filter(|it| matches!(it.entry, Entry::Show { .. })).map(|it| it.t);
        let start = (shows.clone().min()? as f64 - WARM_UP).max(0.0);
        let frames = ((shows.max()? as f64 - start) / T) as usize + OVERRUN;
        let beats = Vec::from_iter((0..frames).map(|frame| start + frame as f64 * T));

        let (delays, region) = regions(&plan.scenario.network, plan.scenario.players);
        // A server has no last mile, which is half of the way between two neighbours.
        let places = delays.iter().enumerate();
        let places =
            places.map(|(at, row)| Vec::from_iter(row.iter().map(|it| it - row[at] / 2.0)));
        let cost = |ways: &[f64]| region.iter().map(|&it| ways[it].powi(2)).sum::<f64>();
        let served = with_a_seat(plan, &places.min_by(|a, b| cost(a).total_cmp(&cost(b)))?);
        let sources = Vec::from_iter(delays.iter().map(|row| with_a_seat(plan, row)));

        let arrivals = |seat: Seat| {
            let others = everyone.without(seat).iter().map(Seat::index);
            let each = others
                .map(|it| carry(&sources[region[it]], record, (server, seat), &beats, it + 1));
            let last = |a: Vec<f64>, b| a.iter().zip(b).map(|(a, b)| a.max(b)).collect();
            Some(Arrivals {
                from_server: carry(&served, record, (server, seat), &beats, 0),
                to_server: carry(&served, record, (seat, server), &beats, 0),
                from_others: each.reduce(last)?,
            })
        };
        let arrivals = everyone.iter().map(arrivals).collect::<Option<_>>()?;
        Some(Ways { plan, record, beats, arrivals, served, server })
    }

    pub fn of(&self, seat: Seat) -> &Arrivals {
        &self.arrivals[seat.index()]
    }

    /// When what `seat` sent at each of these `times` had come to the server.
    pub fn to_server(&self, seat: Seat, times: &[f64]) -> Vec<f64> {
        carry(&self.served, self.record, (seat, self.server), times, 1)
    }

    /// How long after its beat each came.
    pub fn delays(&self, arrivals: &[f64]) -> Vec<f64> {
        arrivals.iter().zip(&self.beats).map(|(came, beat)| came - beat).collect()
    }

    /// The newest beat by `time`.
    pub fn frame_at(&self, time: f64) -> usize {
        (((time - self.beats[0]) / T) as usize).min(self.beats.len() - 1)
    }

    /// The beat in which the race's last frame was shown.
    pub fn last_frame(&self) -> usize {
        self.beats.len() - OVERRUN
    }

    /// The faults that name `seat`, with when each was on.
    pub fn faults(&self, seat: Seat) -> impl Iterator<Item = (&Fault, Range<f64>)> {
        let faults = self.plan.scenario.faults.iter().enumerate();
        faults.filter(move |(_, fault)| fault.seats.contains(seat)).filter_map(|(index, fault)| {
            let switched = |on| {
                let line = self.record.faults.iter().find(|it| (it.fault, it.on) == (index, on));
                line.map(|it| it.t as f64)
            };
            Some((fault, switched(true)?..switched(false).unwrap_or(f64::MAX)))
        })
    }

    /// The times in the race in which the line of `seat` was late or down, either way.
    pub fn spikes(&self, seat: Seat) -> Vec<Range<f64>> {
        let mut spikes = Vec::new();
        for arrivals in [&self.of(seat).from_server, &self.of(seat).to_server] {
            let jitter = self.plan.scenario.network.jitter_ms * 1e3;
            let late = percentile(self.delays(arrivals), 50) + jitter / 2.0 + SPIKE;
            let flights = self.beats.iter().zip(arrivals).map(|(&beat, &came)| beat..came);
            spikes.extend(
                flights.filter(|it| it.end - it.start > late && it.start > self.beats[0] + WARM_UP),
            );
        }
        spikes.sort_by(|a, b| a.start.total_cmp(&b.start));
        spikes.dedup_by(|next, last| {
            let is_same = next.start <= last.end + ONE_SPIKE;
            last.end = if is_same { last.end.max(next.end) } else { last.end };
            is_same
        });
        spikes
    }
}

pub(super) fn percentile(mut values: Vec<f64>, percent: usize) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() * percent / 100).copied().unwrap_or(0.0)
}

/// The delays between regions, and each seat's region. A network with none is one region.
fn regions(network: &NetworkSpec, players: usize) -> (Vec<Vec<f64>>, Vec<usize>) {
    match network.delay_ms.is_empty() {
        true => (vec![vec![0.0]], vec![0; players]),
        false => (network.delay_ms.clone(), network.region[..players].to_vec()),
    }
}

/// The plan with one more seat, which is so many milliseconds from each region.
fn with_a_seat(plan: &Plan, ways: &[f64]) -> Plan {
    let mut scenario = plan.scenario.clone();
    let (mut delays, mut region) = regions(&scenario.network, scenario.players);
    region.push(ways.len());
    delays.iter_mut().zip(ways).for_each(|(row, &way)| row.push(way));
    delays.push(ways.iter().copied().chain([0.0]).collect());
    (scenario.network.delay_ms, scenario.network.region) = (delays, region);
    // A cut from all but one's own house is from the server too. One of a single link is not.
    let seats = scenario.players;
    let lists = scenario.faults.iter_mut().flat_map(|it| &mut it.others);
    lists.filter(|it| it.len() + 2 >= seats).for_each(|it| it.extend(Seat::new(seats)));
    scenario.players += 1;
    Plan::new(scenario, plan.seed)
}

/// When what was sent at each of `times` first got there. Each `draw` has other luck with loss and jitter.
fn carry(
    plan: &Plan,
    record: &Record,
    (from, to): (Seat, Seat),
    times: &[f64],
    draw: usize,
) -> Vec<f64> {
    let is_up = from < to;
    let (lane, len) = if is_up { (Lane::Uplink, BYTES_UP) } else { (Lane::Bypass, BYTES_DOWN) };
    let (mut network, mut faults) =
        (Network::new(plan, from, draw), record.faults.iter().peekable());
    let (mut landed, mut now) = (Vec::new(), 0);
    for (nth, &time) in times.iter().enumerate() {
        for at in [time, time + AGAIN] {
            now = now.max(at as u64);
            while let Some(line) = faults.next_if(|it| it.t <= now) {
                network.set_fault(Time(line.t), line.fault, line.on);
            }
            landed
                .extend(network.send(Time(now), to, len, lane).into_iter().map(|it| (it.due, nth)));
        }
    }
    landed.sort();
    let mut downlink = Queue::downlink(plan, to).filter(|_| !is_up);
    let (mut arrivals, mut faults) = (vec![f64::MAX; times.len()], record.faults.iter().peekable());
    for (due, nth) in landed {
        while let Some(line) = faults.next_if(|it| it.t <= due.0) {
            downlink.iter_mut().for_each(|it| it.set_fault(Time(line.t), line.fault, line.on));
        }
        if let Some(due) = downlink.as_mut().map_or(Some(due), |it| it.pass(due, len)) {
            arrivals[nth] = arrivals[nth].min(due.0 as f64 + WORK);
        }
    }
    // Each datagram has all that has not been acknowledged.
    (1..arrivals.len())
        .rev()
        .for_each(|nth| arrivals[nth - 1] = arrivals[nth - 1].min(arrivals[nth]));
    arrivals
}
