//! The runs. Even odds would hardly ever split the seats just where it hurts, so each run has two camps and a plot.
//!
//! The near camp and the liars are about enough to release a frame. The far camp and the new processes are about enough to strike.

use fastrand::Rng;
use skidline_sync::wire::quorum;
use skidline_sync::{Seat, Seats};

use super::Design;
use super::signed::{Group, Step};
use super::world::Opening;
use crate::check::sample::{chance, one, pick, some};

pub struct Dice {
    design: Design,
    rng: Rng,
    seats: Seats,
    liars: Seats,
    near: Seats,
    /// The seats whose cells are scarce.
    thin: Seats,
    /// The seats that may be launched again. The first is of the near camp.
    mortal: [Seat; 2],
}

impl Dice {
    pub fn new(design: Design, mut rng: Rng) -> Dice {
        let seats = Seats::first(design.seats);
        let mut order: Vec<_> = seats.iter().collect();
        rng.shuffle(&mut order);
        let (liars, honest) = order.split_at(design.liars);
        let size = (design.seats / 2 + 1 - design.liars)
            .saturating_add_signed(pick(&mut rng, &[0, 0, 0, -1, 1]));
        let near = honest.iter().copied().take(size.max(1)).collect();
        let count = pick(&mut rng, &[1, 1, 2, 3]);
        let thin = (0..count).map(|_| pick(&mut rng, &order)).collect();
        let mortal = [honest[0], pick(&mut rng, honest)];
        Dice { design, seats, liars: liars.iter().copied().collect(), near, thin, mortal, rng }
    }

    pub fn opening(&mut self) -> Opening {
        let (far_side, rng, seats) = (self.far(), &mut self.rng, self.seats);
        let mut opening =
            Opening { liars: self.liars, far_side, seed: rng.u64(..), ..Opening::default() };
        let spare =
            if self.design.seats > 2 { self.design.seats - quorum(self.design.seats) } else { 0 };
        for _ in 0..if rng.bool() { 0 } else { rng.usize(..=spare) } {
            let among = pick(rng, &[seats, self.thin, self.near]);
            let seat = one(rng, among).expect("there are seats");
            opening.drops[seat] = pick(rng, &[1, 29, 29, 30, 30]);
        }
        let odds = pick(rng, &[0, 0, 20, 60]);
        opening.delayed = some(rng, seats, odds);
        // An odd number of members doesn't withstand a fork.
        let odds = if self.design.forks { 0 } else { pick(rng, &[0, 0, 50, 100]) };
        opening.doomed = some(rng, seats, odds);
        opening.welcome = some(rng, seats - opening.doomed, 70);
        opening.with_room = seats.filter(|_| self.design.has_room);
        opening
    }

    /// The plot, with some steps left out and others put in.
    pub fn steps(&mut self) -> Vec<Step> {
        let (kept, noise) = pick(&mut self.rng, &[(95, 0), (90, 10), (80, 30), (40, 70)]);
        let (mut plot, mut steps) = (Vec::new(), Vec::new());
        for _ in 0..self.rng.usize(2..8) {
            self.scene(&mut plot);
        }
        for step in plot {
            steps.extend(chance(&mut self.rng, kept).then_some(step));
            if chance(&mut self.rng, noise) {
                steps.push(self.any_step());
            }
        }
        steps
    }

    fn near(&self) -> Group {
        Group([self.near, Seats::NONE])
    }

    fn far(&self) -> Group {
        Group([self.seats - self.near, self.seats])
    }

    fn group(&mut self) -> Group {
        let (near, far, all) = (self.near(), self.far(), self.seats.into());
        let any = Group([(); 2].map(|()| some(&mut self.rng, self.seats, 60)));
        let lone = one(&mut self.rng, self.near).map_or(Seats::NONE, Seats::from);
        pick(&mut self.rng, &[all, all, near, near, far, any, lone.into()])
    }

    fn streams(&mut self) -> Seats {
        let (all, any) = (self.seats, some(&mut self.rng, self.seats, 60));
        pick(&mut self.rng, &[all, all, all - self.thin, self.thin, any])
    }

    fn cells(&mut self) -> i32 {
        let most = self.design.reach + 1;
        let any = self.rng.i32(1..=most);
        pick(&mut self.rng, &[1, 1, any, most])
    }

    fn scene(&mut self, plot: &mut Vec<Step>) {
        use Step::*;
        let (seats, thin, cells, all) = (self.seats, self.thin, self.cells(), self.seats.into());
        let (near, far, group, other) = (self.near(), self.far(), self.group(), self.group());
        let (heir, ample) = (
            pick(&mut self.rng, &[self.mortal[0], self.mortal[0], self.mortal[1]]),
            self.design.frames,
        );
        let (old, new) = (Group([heir.into(), Seats::NONE]), Group([Seats::NONE, seats]));
        let mut either = |a, b| pick(&mut self.rng, &[a, b]);
        let (wide, narrow, ahead) = (either(all, near), either(near, group), either(old, near));
        let informed = either(all, Group([seats.without(heir), seats]));
        match self.rng.u32(..14) {
            // Frames flow, with or without the thin streams.
            0 | 1 => {
                let streams = pick(&mut self.rng, &[seats, seats - thin]);
                for _ in 0..self.rng.usize(1..4) {
                    plot.extend([Sign(all, cells), Give(streams, all, ample)]);
                }
                plot.push(Report(group, other));
            }
            // The thin streams reach one camp, and it hears of that.
            2..=4 => {
                plot.extend([
                    Sign(all, cells),
                    Give(seats - thin, wide, ample),
                    Give(thin, narrow, cells),
                ]);
                if self.rng.bool() {
                    plot.extend([
                        Report(all, near),
                        Sign(group, 2),
                        Give(seats - thin, other, ample),
                    ]);
                }
                plot.extend([Give(self.streams(), self.group(), ample), Report(wide, near)]);
            }
            // Each of one camp lacks something else, and then one of them has it all.
            5 | 6 => {
                plot.push(Sign(all, cells));
                for seat in seats {
                    let lacked = one(&mut self.rng, seats).map_or(Seats::NONE, Seats::from);
                    let lacked = if self.near.contains(seat) { lacked - thin } else { thin };
                    plot.push(Give(seats - lacked, Seats::from(seat).into(), ample));
                }
                let lone = one(&mut self.rng, self.near).map_or(Seats::NONE, Seats::from).into();
                plot.extend([Report(all, all), Sign(group, 2), Give(seats, lone, ample)]);
            }
            // A seat is launched again, and catches up or not.
            7..=9 => {
                if self.rng.bool() {
                    plot.extend([Sign(all, cells), Give(seats, ahead, ample), Report(ahead, all)]);
                }
                plot.extend([Launch(heir), Report(all, new), Admit(heir), Learn(informed)]);
                plot.extend(chance(&mut self.rng, 20).then_some(Name(thin, group)));
                let tell =
                    if chance(&mut self.rng, 25) { Presence(all, new) } else { Report(all, new) };
                plot.extend([
                    tell,
                    Give(self.streams(), new, ample),
                    Give(self.streams(), group, ample),
                ]);
                plot.push(Report(other, all));
            }
            // It halts with cells that nobody else has, and dies. So do their signers, once its heir has heard them.
            10 => {
                plot.extend([
                    Sign(all, cells),
                    Give(thin, old, ample),
                    Name(thin, old),
                    Crash(old),
                ]);
                plot.extend([
                    Launch(heir),
                    Admit(heir),
                    Learn(all),
                    Sign(all, 3),
                    Give(seats - thin, all, ample),
                ]);
                plot.extend([
                    Report(all, new),
                    Give(thin, all, 1),
                    Report(all, new),
                    Crash(thin.into()),
                ]);
            }
            // All settle a frame, and only some hear that the log has recorded its removals.
            11 => {
                plot.extend([
                    Sign(all, 1),
                    Give(seats, all, ample),
                    Sign(all, 3),
                    Give(seats, all, ample),
                ]);
                plot.extend([Report(all, all), Record, Learn(far)]);
            }
            // Seats are struck, and may be resumed or removed.
            _ => {
                let named = pick(&mut self.rng, &[thin, thin, self.near, seats]);
                let halting = pick(&mut self.rng, &[all, far, group]);
                if chance(&mut self.rng, 30) {
                    // All halt, and then see the thin streams dropped.
                    plot.extend([
                        Sign(all, cells),
                        Name(named, all),
                        Sign(all, 5),
                        Give(seats - thin, all, ample),
                    ]);
                    for heir in self.mortal.into_iter().filter(|_| chance(&mut self.rng, 50)) {
                        plot.extend([
                            Launch(heir),
                            Admit(heir),
                            Learn(all),
                            Give(seats - thin, new, ample),
                        ]);
                    }
                    return;
                }
                plot.extend([
                    Name(named, halting),
                    Sign(halting, 3),
                    Give(self.streams(), other, ample),
                ]);
                plot.extend([
                    Report(all, near),
                    Strike(self.rng.usize(..)),
                    Learn(halting),
                    Resume,
                    Record,
                ]);
                plot.extend(chance(&mut self.rng, 40).then_some(Crash(thin.into())));
            }
        }
    }

    fn any_step(&mut self) -> Step {
        let (group, other, seat) = (self.group(), self.group(), pick(&mut self.rng, &self.mortal));
        match self.rng.u32(..24) {
            0..=3 => Step::Sign(group, self.cells()),
            4..=9 => Step::Give(self.streams(), group, self.cells()),
            10..=12 => Step::Report(group, other),
            13 => Step::Presence(group, other),
            14 => Step::Replay(group, self.rng.usize(1..8)),
            15 | 16 => Step::Learn(group),
            17 => Step::Name(self.thin, group),
            18 => Step::Strike(self.rng.usize(..)),
            19 => Step::Resume,
            20 => Step::Record,
            21 => Step::Launch(seat),
            22 => Step::Admit(seat),
            _ => Step::Crash(pick(
                &mut self.rng,
                &[self.thin.into(), Group([seat.into(), Seats::NONE])],
            )),
        }
    }
}
