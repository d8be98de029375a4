//! A race on one axis of time: seconds from frame 0.
//!
//! Unlike the checks, this takes in what liars wrote. Machines' clocks are lined up by the frames
//! that they showed.

use std::ops::Range;

use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

use crate::evidence::{Clocks, Evidence, Life, SECOND, Us};
use crate::record::{FaultLine, Record};
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::trace::{Entry, Ruling};

/// One frame, in seconds.
pub const T: f64 = 1.0 / FRAMES_PER_SECOND as f64;

/// A line of a trace, and when it was written.
pub type Moment<'a> = (f64, &'a Entry);

pub struct Story<'a> {
    pub seats: Seats,
    pub liars: Seats,
    pub lanes: PerSeat<Vec<Moment<'a>>>,
    pub faults: Vec<Spell<'a>>,
    /// Each ruling, and when it first reached anyone.
    pub rulings: Vec<(f64, Ruling)>,
    /// The frames in which each seat's input did not count.
    pub absences: Vec<(Seat, Frame, Frame)>,
    /// The stretches in which a racing seat's inputs came late, and were dropped.
    pub drops: Vec<(Seat, Range<Frame>)>,
    pub end: f64,
}

/// A fault, for as long as it was on.
pub struct Spell<'a> {
    pub fault: &'a Fault,
    pub from: f64,
    /// Infinite if it was for good.
    pub until: f64,
}

impl<'a> Story<'a> {
    pub fn new(record: &'a Record, scenario: Option<&'a Scenario>) -> Story<'a> {
        let race = Evidence::new(record, scenario);
        let lives = PerSeat::from_fn(|seat| Life::split(seat, &record.traces[seat]));
        let clocks = Clocks::new(lives.0.iter().flatten());
        let moments = |life: &Life<'a>| {
            Vec::from_iter(life.lines.iter().map(|it| (seconds(clocks.at(life, it.t)), &it.entry)))
        };
        let lanes: PerSeat<Vec<_>> =
            PerSeat::from_fn(|seat| lives[seat].iter().flat_map(moments).collect());
        let absences = race.seats.iter().flat_map(|seat| {
            race.rulings.absences(seat).into_iter().map(move |out| (seat, out.from, out.until))
        });
        let heard = |ruling: &Ruling| {
            let lines = lanes.0.iter().flatten();
            let tellings =
                lines.filter(|(_, entry)| matches!(entry, Entry::Ruling(it) if it == ruling));
            (tellings.map(|&(at, _)| at).fold(f64::INFINITY, f64::min), *ruling)
        };
        Story {
            seats: race.seats,
            liars: race.liars,
            faults: spells(&race, &clocks),
            rulings: race.rulings.log.iter().map(heard).collect(),
            absences: absences.collect(),
            drops: race.seats.iter().flat_map(|seat| drops(&race, seat)).collect(),
            end: lanes.0.iter().flatten().map(|&(at, _)| at).fold(1.0, f64::max),
            lanes,
        }
    }

    /// When `frame` or a later one was first on any screen.
    pub fn time_of(&self, frame: Frame) -> f64 {
        let shown =
            |(_, entry): &&Moment| matches!(entry, Entry::Show { frame: it, .. } if *it >= frame);
        let firsts = self.lanes.0.iter().filter_map(|lane| lane.iter().find(shown));
        firsts.map(|&(at, _)| at).fold(self.end, f64::min)
    }
}

fn drops(race: &Evidence, seat: Seat) -> Vec<(Seat, Range<Frame>)> {
    let late = race.history.frames().filter(|lines| lines[0].dropped.contains(seat));
    let frames = Vec::from_iter(late.map(|lines| lines[0].frame));
    let stretches = frames.chunk_by(|&frame, &next| next == frame + 1);
    stretches.map(|it| (seat, it[0]..it[it.len() - 1] + 1)).collect()
}

fn seconds(time: Us) -> f64 {
    time as f64 / SECOND as f64
}

fn spells<'a>(race: &Evidence<'a>, clocks: &Clocks) -> Vec<Spell<'a>> {
    let time = |line: &FaultLine| clocks.of_fault(line).map(seconds);
    let spells = race.faults().filter_map(|befell| {
        let (fault, from) = (befell.fault, time(befell.began?)?);
        let once = matches!(fault.kind, FaultKind::Quit | FaultKind::Clock | FaultKind::Glitch);
        let until = if once { from } else { befell.ended.and_then(time).unwrap_or(f64::INFINITY) };
        Some(Spell { fault, from, until })
    });
    spells.collect()
}
