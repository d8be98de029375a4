//! The launcher's part in a simulated race: it starts processes and switches faults.

use skidline_sync::{Seat, Seats, Time};

use super::Sim;
use crate::record::FaultLine;
use crate::scenario::{FaultKind, Onset};

/// An entry of the timetable. Those due at one time are taken in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Start(Seat),
    Off(usize),
    On(usize),
}

impl Sim<'_> {
    pub(super) fn schedule_launch(&mut self) {
        let mut last_start = Time(0);
        for seat in Seats::ALL - self.plan.scenario.absent() {
            let start = Time(0) + self.plan.start_offset(seat);
            self.timetable.insert((start, Step::Start(seat)));
            last_start = last_start.max(start);
        }
        self.schedule(|onset| match onset {
            Onset::Launch => Some(Time(0)),
            Onset::Start => Some(last_start + Onset::START_DELAY),
            Onset::Racing(_) | Onset::Finish => None,
        });
    }

    /// Puts on the timetable the faults whose onset now has a time.
    pub(super) fn schedule(&mut self, time_of: impl Fn(Onset) -> Option<Time>) {
        for (index, fault) in self.plan.scenario.faults.iter().enumerate() {
            let Some(at) = time_of(fault.onset()) else { continue };
            let planned = self.timetable.iter().find(|(_, step)| *step == Step::On(index)).copied();
            let begun = self.record.faults.iter().any(|line| line.fault == index);
            if let Some(planned) = planned {
                self.timetable.remove(&planned);
            }
            self.timetable.extend((!begun).then_some((at, Step::On(index))));
        }
    }

    /// Whether the timetable will start or resume a process.
    pub(super) fn expects_a_process(&self) -> bool {
        let kind = |index: usize| self.plan.scenario.faults[index].kind;
        self.timetable.iter().any(|&(_, step)| match step {
            Step::Start(_) => true,
            Step::Off(index) => matches!(kind(index), FaultKind::Kill | FaultKind::Pause),
            Step::On(_) => false,
        })
    }

    pub(super) fn take(&mut self, step: Step) {
        match step {
            Step::Start(seat) => self.start(seat),
            Step::On(index) => self.switch(index, true),
            Step::Off(index) => self.switch(index, false),
        }
    }

    fn start(&mut self, seat: Seat) {
        self.post.clear_socket(self.now, seat);
        self.stations[seat].start(self.now, seat, self.plan, &self.checked, &mut self.record);
    }

    fn switch(&mut self, index: usize, on: bool) {
        let (now, fault) = (self.now, &self.plan.scenario.faults[index]);
        let line = FaultLine { t: now.0, fault: index, on, clock: None };
        self.record.faults.push(line.clone());
        if let Some(lasts) = fault.lasts().filter(|_| on) {
            self.timetable.insert((now + lasts, Step::Off(index)));
        }
        for seat in Seats::ALL {
            self.stations[seat].tell(now, &line, fault.seats.contains(seat).then_some(fault.kind));
        }
        for seat in fault.seats {
            let station = &mut self.stations[seat];
            match fault.kind {
                FaultKind::Pause => station.pause(on),
                FaultKind::Kill if on => {
                    station.kill(now, fault.disk);
                    if fault.new_address {
                        self.post.move_house(seat);
                    }
                }
                FaultKind::Kill if station.revive() => self.start(seat),
                _ => {}
            }
        }
    }
}
