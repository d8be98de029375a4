//! What goes wrong in a drawn race.
//!
//! Bugs sit where two things meet, so most faults are timed from an earlier one: inside the ruling that
//! it causes, the rejoin that follows it, or the end of its window.

use skidline_sync::Seats;

use super::draw::{Draw, rounded};
use crate::evidence::quorum;
use crate::scenario::{Direction, Disk, Fault, FaultKind, Lie, Scenario};

const LIES: [Lie; 13] = [
    Lie::Equivocate,
    Lie::FrameAhead,
    Lie::FrameBehind,
    Lie::BadSnapshot,
    Lie::StaleSnapshot,
    Lie::BadHash,
    Lie::NoVotes,
    Lie::Withhold,
    Lie::LagSwitch,
    Lie::Accuse,
    Lie::DoubleVote,
    Lie::BadResult,
    Lie::Flood,
];

/// Seconds for which a fault lasts: about as long as it takes to be lost, within the window, about as
/// long as the window, and beyond it.
fn lengths(window_s: f64) -> [(f64, f64); 7] {
    let within = (rounded(0.4 * window_s), window_s);
    let (about, beyond) = ((window_s - 1.0, window_s + 2.5), (window_s + 2.0, window_s + 14.0));
    [(0.02, 0.5), (0.3, 1.5), (1.0, 4.0), (1.0, 4.0), within, about, beyond]
}

/// Gives the scenario its name, its length and its faults.
pub fn add(draw: &mut Draw, scenario: &mut Scenario) {
    let seconds = draw.within(&[(3.0, 8.0), (8.0, 16.0), (8.0, 16.0), (16.0, 30.0)]).round();
    let (everyone, window_s) = (scenario.everyone(), scenario.config.rejoin_window_s);
    let mut trouble = Trouble { draw, everyone, window_s, seconds, faults: Vec::new() };
    let players = everyone.len();
    let most_liars = if players < 4 { 0 } else { (players - 1) / 2 };
    let name = match trouble.draw.count(0, 19) {
        0..=1 => trouble.crashes("one-fault", everyone, 1),
        2..=6 if players > 2 => {
            let minority = trouble.draw.seats(everyone, players - quorum(everyone));
            trouble.crashes("minority", minority, 6)
        }
        10 => trouble.leaving(),
        11 if players > 2 => trouble.shrinking(),
        17.. if most_liars > 1 => {
            let count = trouble.draw.count(2, most_liars);
            trouble.liars("several-liars", count)
        }
        12.. if most_liars > 0 => trouble.liars("one-liar", 1),
        _ => trouble.crashes("anyone", everyone, 7),
    };
    (scenario.name, scenario.seconds) = (name.into(), trouble.seconds);
    scenario.faults = trouble.faults;
}

struct Trouble<'a> {
    draw: &'a mut Draw,
    everyone: Seats,
    window_s: f64,
    seconds: f64,
    faults: Vec<Fault>,
}

impl Trouble<'_> {
    /// Up to `most` faults that are no lies.
    fn crashes(&mut self, name: &'static str, among: Seats, most: usize) -> &'static str {
        for _ in 0..self.draw.count(1, most) {
            let fault = self.crash(among);
            self.schedule(fault);
        }
        name
    }

    /// Seats go for good, each group removed before the next would take the quorum with it.
    fn shrinking(&mut self) -> &'static str {
        let (mut members, mut at_s) = (self.everyone, self.draw.between(0.0, 2.0));
        let stay = self.draw.count(2, (members.len() - 1).min(5));
        while members.len() > stay {
            let count = self.draw.count(1, members.len() - quorum(members));
            let kind = self.draw.one_of(&[FaultKind::Kill, FaultKind::Pause, FaultKind::Quit]);
            let going = self.draw.seats(members, count);
            self.faults.push(Fault { at_s: Some(at_s), ..Fault::new(kind, going) });
            members = members - going;
            self.seconds = at_s.ceil() + 4.0;
            at_s = rounded(at_s + self.window_s + self.draw.between(5.0, 6.0));
        }
        if self.draw.chance(0.5) {
            self.crashes("", members, 2);
        }
        "shrinking"
    }

    /// Up to as many seats crash as a quorum can spare. From then on others leave politely, all but one at most.
    fn leaving(&mut self) -> &'static str {
        let spare = self.everyone.len() - quorum(self.everyone);
        let count = if self.draw.chance(0.7) { spare } else { self.draw.count(0, spare) };
        let crashed = self.draw.seats(self.everyone, count);
        self.schedule(Fault::new(FaultKind::Kill, crashed));
        let mut quit = Fault { kind: FaultKind::Quit, ..self.faults[0].clone() };
        let count = self.draw.count(1, (self.everyone - crashed).len() - 1);
        for seat in self.draw.seats(self.everyone - crashed, count) {
            if !quit.at_finish && self.draw.chance(0.6) {
                let gap = self.draw.within(&[(0.0, 0.1), (0.0, 1.0), (0.0, self.window_s / 2.0)]);
                (quit.at_start, quit.at_s) = (false, Some(rounded(quit.at_s.unwrap_or(0.0) + gap)));
            }
            self.faults.push(Fault { seats: seat.into(), ..quit.clone() });
        }
        self.faults.retain(|fault| !fault.seats.is_empty());
        "leaving"
    }

    /// Lies and crashes together, within what can be survived: one liar while four seats remain, or
    /// several who don't sign both sides of a split, while honest seats are the majority.
    fn liars(&mut self, name: &'static str, count: usize) -> &'static str {
        let liars = self.draw.seats(self.everyone, count);
        let spared = self.draw.seats(self.everyone - liars, (count + 1).max(3));
        let mut lies = self.draw.count(1, 3);
        let mut crashes = self.draw.count(0, 4);
        while lies + crashes > 0 {
            let fault = if self.draw.count(1, lies + crashes) <= lies {
                lies -= 1;
                self.lie(liars)
            } else {
                crashes -= 1;
                self.crash(self.everyone - spared)
            };
            self.schedule(fault);
        }
        name
    }

    fn crash(&mut self, among: Seats) -> Fault {
        use FaultKind::{Absent, Clock, Cut, Delay, Diverge, Glitch, Kill, Pause, Quit, Transfer};
        let draw = &mut *self.draw;
        let kinds = [Absent, Clock, Delay, Diverge, Glitch, Quit, Transfer, Transfer];
        let kind =
            if draw.chance(0.6) { draw.one_of(&[Pause, Kill, Cut]) } else { draw.one_of(&kinds) };
        let count = draw.one_of(&[1, 1, 1, 1, 1, 1, 2, 2, 3, 4]).min(self.everyone.len() / 2);
        let mut fault = Fault::new(kind, draw.seats(among, count));
        if matches!(kind, Pause | Kill | Cut | Delay | Diverge | Transfer) && draw.chance(0.85) {
            fault.for_s = Some(draw.within(&lengths(self.window_s)));
        }
        match kind {
            Kill => {
                fault.disk = draw.one_of(&[Disk::Keep, Disk::Old, Disk::Empty]);
                fault.new_address = draw.chance(0.25);
            }
            Cut => {
                fault.direction =
                    draw.one_of(&[Direction::Both, Direction::Both, Direction::In, Direction::Out]);
                fault.others = draw
                    .chance(0.4)
                    .then(|| some_of(draw, self.everyone - fault.seats, fault.seats.len()));
            }
            Transfer => fault.direction = draw.one_of(&[Direction::In, Direction::Out]),
            Delay => fault.ms = Some(draw.within(&[(10.0, 150.0), (100.0, 1500.0)]).round()),
            Clock => fault.ms = Some(draw.within(&[(10.0, 500.0), (500.0, 40_000.0)]).round()),
            _ => {}
        }
        fault
    }

    fn lie(&mut self, liars: Seats) -> Fault {
        let draw = &mut *self.draw;
        let allowed = |&lie: &Lie| lie != Lie::DoubleVote || liars.len() == 1;
        let lie = draw.one_of(&Vec::from_iter(LIES.into_iter().filter(allowed)));
        let together = if draw.chance(0.7) { liars.len() } else { 1 };
        let misreports = matches!(lie, Lie::FrameAhead | Lie::FrameBehind);
        Fault {
            lie: Some(lie),
            others: draw.chance(0.6).then(|| some_of(draw, self.everyone - liars, 1)),
            for_s: draw.chance(0.25).then(|| draw.within(&lengths(self.window_s))),
            ms: (lie == Lie::LagSwitch).then(|| draw.between(50.0, 900.0).round()),
            frames: misreports.then(|| draw.one_of(&[3, 30, 300, 100_000])),
            ..Fault::new(FaultKind::Lie, draw.seats(liars, together))
        }
    }

    /// Gives the fault its onset, and adds it.
    fn schedule(&mut self, mut fault: Fault) {
        match self.draw.count(0, 9) {
            _ if fault.kind == FaultKind::Absent => {}
            0 => fault.at_start = true,
            1 => fault.at_finish = true,
            2..=6 if !self.faults.is_empty() => fault.at_s = Some(self.after_another()),
            7 => fault.at_s = Some(self.draw.between(self.seconds * 0.9, self.seconds * 1.15)),
            _ => fault.at_s = Some(self.draw.between(0.0, self.seconds * 0.7)),
        }
        self.faults.push(fault);
    }

    /// Just after an earlier fault begins or ends, or as its window closes.
    fn after_another(&mut self) -> f64 {
        let earlier = &self.faults[self.draw.count(0, self.faults.len() - 1)];
        let began = earlier.at_s.unwrap_or(if earlier.at_finish { self.seconds } else { 0.0 });
        let lasts = earlier.for_s.unwrap_or(self.window_s);
        let moment = began + self.draw.one_of(&[0.0, 0.0, lasts, lasts, lasts.max(self.window_s)]);
        rounded(moment + self.draw.within(&[(0.0, 0.3), (0.0, 1.0), (0.0, 2.5)]))
    }
}

/// At least `fewest` of `seats`, as a fault's `others`.
fn some_of(draw: &mut Draw, seats: Seats, fewest: usize) -> Vec<skidline_sync::Seat> {
    let count = draw.count(fewest.min(seats.len()), seats.len());
    draw.seats(seats, count).iter().collect()
}
