//! When a race's processes start and its faults switch: one timetable for `sim` and `race`.

use std::collections::BTreeSet;

use skidline_sync::{Seat, Time};

use crate::plan::Plan;
use crate::scenario::{Fault, FaultKind, Onset};

/// An entry of the timetable. Of those due together, starts come first, and then the ends of faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// The first process of this seat starts.
    Start(Seat),
    /// The scenario's fault with this index begins or ends.
    Switch { on: bool, fault: usize },
}

/// Most faults are timed from a moment of the race, and join the timetable when it is told of that.
pub struct Timetable {
    faults: Vec<Fault>,
    steps: BTreeSet<(Time, Step)>,
    begun: BTreeSet<usize>,
}

impl Timetable {
    pub fn new(plan: &Plan, launched: Time) -> Timetable {
        let present = plan.roster.seats() - plan.scenario.absent();
        let start = |seat| (launched + plan.start_offset(seat), Step::Start(seat));
        let mut timetable = Timetable {
            faults: plan.scenario.faults.clone(),
            steps: present.iter().map(start).collect(),
            begun: BTreeSet::new(),
        };
        timetable.schedule(|onset| (onset == Onset::Launch).then_some(launched));
        timetable
    }

    /// The last process starts `at` this time.
    pub fn all_started(&mut self, at: Time) {
        self.schedule(|onset| (onset == Onset::Start).then_some(at + Onset::START_DELAY));
    }

    /// The first frame was shown `at` this time. A later call corrects an earlier one.
    pub fn first_shown(&mut self, at: Time) {
        self.schedule(|onset| match onset {
            Onset::Racing(after) => Some(at + after),
            _ => None,
        });
    }

    /// The last frame was first settled `at` this time.
    pub fn finished(&mut self, at: Time) {
        self.schedule(|onset| (onset == Onset::Finish).then_some(at));
    }

    /// When the next step is due.
    pub fn due(&self) -> Option<Time> {
        self.steps.first().map(|&(at, _)| at)
    }

    /// Gives the next step, to be taken `now`. A fault that begins lasts from then.
    pub fn take(&mut self, now: Time) -> Option<Step> {
        let (_, step) = self.steps.pop_first()?;
        if let Step::Switch { on: true, fault } = step {
            self.begun.insert(fault);
            let end = |lasts| (now + lasts, Step::Switch { on: false, fault });
            self.steps.extend(self.faults[fault].lasts().map(end));
        }
        Some(step)
    }

    /// Whether a step will start or resume a process.
    pub fn expects_a_process(&self) -> bool {
        self.steps.iter().any(|&(_, step)| match step {
            Step::Start(_) => true,
            Step::Switch { on, fault } => {
                !on && matches!(
                    self.faults[fault].kind,
                    FaultKind::Kill | FaultKind::Pause | FaultKind::Hitch
                )
            }
        })
    }

    /// Sets or moves the beginning of each fault whose onset has a time, unless it has begun.
    fn schedule(&mut self, time_of: impl Fn(Onset) -> Option<Time>) {
        for fault in (0..self.faults.len()).filter(|fault| !self.begun.contains(fault)) {
            if let Some(at) = time_of(self.faults[fault].onset()) {
                let beginning = Step::Switch { on: true, fault };
                self.steps.retain(|&(_, step)| step != beginning);
                self.steps.insert((at, beginning));
            }
        }
    }
}
