//! The launcher's part in a simulated race: it starts processes and switches faults.

use skidline_sync::Seat;

use super::Sim;
use crate::record::FaultLine;
use crate::scenario::FaultKind;
use crate::timetable::Step;

impl Sim<'_> {
    /// Takes the next step of the timetable.
    pub(super) fn take_step(&mut self) {
        match self.timetable.take(self.now) {
            Some(Step::Start(seat)) => self.start(seat),
            Some(Step::Switch { on, fault }) => self.switch(fault, on),
            None => {}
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
        self.post.set_fault(now, index, on);
        for seat in self.plan.roster.seats() {
            self.stations[seat].tell(now, &line, fault.seats.contains(seat).then_some(fault.kind));
        }
        for seat in fault.seats {
            let station = &mut self.stations[seat];
            match fault.kind {
                _ if self.plan.scenario.pauses(fault, seat) => station.pause(on),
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
