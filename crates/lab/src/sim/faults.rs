//! The launcher's part in a simulated race: it starts processes and switches faults.

use std::ops::Range;

use skidline_sync::Seat;

use super::Sim;
use super::views::Host;
use crate::record::FaultLine;
use crate::scenario::FaultKind;
use crate::timetable::Step;

impl Sim<'_> {
    /// Takes the next step of the timetable.
    pub(super) fn take_step(&mut self) {
        match self.timetable.take(self.now) {
            Some(Step::Start(seat)) => self.stations_of(seat).for_each(|index| self.start(index)),
            Some(Step::Switch { on, fault }) => self.switch(fault, on),
            None => {}
        }
    }

    /// The indexes of the seat's machines. Whatever befalls a seat befalls all its twins.
    fn stations_of(&self, seat: Seat) -> Range<usize> {
        let before = self.stations.partition_point(|(host, _)| host.seat < seat);
        before..self.stations.partition_point(|(host, _)| host.seat <= seat)
    }

    fn start(&mut self, index: usize) {
        let (host @ Host { seat, twin }, ref mut station) = self.stations[index];
        self.post.clear_socket(self.now, host);
        station.start(self.now, seat, self.plan, &self.checked, &mut self.records[twin]);
    }

    fn switch(&mut self, index: usize, on: bool) {
        let (now, fault) = (self.now, &self.plan.scenario.faults[index]);
        let line = FaultLine { t: now.0, fault: index, on, clock: None };
        self.records.iter_mut().for_each(|record| record.faults.push(line.clone()));
        self.post.set_fault(now, index, fault, on);
        for (host, station) in &mut self.stations {
            station.tell(now, &line, fault.seats.contains(host.seat).then_some(fault.kind));
        }
        for seat in fault.seats {
            if fault.kind == FaultKind::Kill && on && fault.new_address {
                self.post.move_house(seat);
            }
            for index in self.stations_of(seat) {
                let (_, station) = &mut self.stations[index];
                match fault.kind {
                    _ if self.plan.scenario.pauses(fault, seat) => station.pause(on),
                    FaultKind::Kill if on => station.kill(now, fault.disk),
                    FaultKind::Kill if station.revive() => self.start(index),
                    _ => {}
                }
            }
        }
    }
}
