//! The sampled model. It takes none of the search's shortcuts, and reaches eight seats.

use std::ops::Range;

use fastrand::Rng;
use skidline_sync::wire::{Deadlines, MOST_DROPS, Mark, Stance, Terms};
use skidline_sync::{Bytes, PerSeat, Seat, Seats};

use super::calm::Calm;
use super::case::SOON;
use super::stream::NOTHING;
use super::world::{Action, World};
use super::{Case, Claim, Findings, tell};

/// Long enough for drops alone to suspend a seat, and with the session's own lead.
const CALM: Calm = Calm { frames: MOST_DROPS + 5, lead: 60 };

/// Makes one run of `case` for each seed, or stops at the first that breaks a claim.
pub fn walk(case: Case, seeds: Range<u64>) -> Findings {
    let (mut findings, mut steps) = (Findings::default(), 0);
    for seed in seeds {
        let (mut dice, mut world) = (Dice::new(&case, seed), World::new(&case));
        let mut run = Vec::new();
        for _ in 0..dice.rng.usize(1..=150 * case.seats.len().pow(2)) {
            let action = dice.action(&case, &world);
            if world.broken.is_none() && world.allows(&case, action) {
                world.apply(&case, action);
                findings.seen.extend(world.sights());
                run.push(action);
            }
        }
        steps += run.len();
        CALM.run(&case, &mut world);
        if let Some(claim) = world.broken {
            findings.broken =
                Some((claim, format!("seed {seed}{}", tell(shorten(&case, run, claim)))));
            break;
        }
    }
    Findings { extent: format!("{steps} steps"), ..findings }
}

/// Leaves out every action that the run can break `claim` without.
fn shorten(case: &Case, mut run: Vec<Action>, claim: Claim) -> Vec<Action> {
    for index in (0..run.len()).rev() {
        let (left_out, mut world) = (run.remove(index), World::new(case));
        for &action in &run {
            if world.allows(case, action) {
                world.apply(case, action);
            }
        }
        CALM.run(case, &mut world);
        if world.broken != Some(claim) {
            run.insert(index, left_out);
        }
    }
    run
}

/// Each run has its own odds. With even ones, no seat would ever be late for everyone at once.
struct Dice {
    rng: Rng,
    /// Seldom heard, and now and then named.
    slow: Seats,
    suspects: Seats,
    /// One in this many tries at a crash, a restart or a naming is made.
    rarity: u32,
}

impl Dice {
    fn new(case: &Case, seed: u64) -> Dice {
        let mut rng = Rng::with_seed(seed);
        let mut some = |one_in| case.seats.filter(|_| rng.u32(..one_in) == 0);
        let (slow, suspects) = (some(3), some(3));
        Dice { slow, suspects, rarity: 1 << rng.u32(..7), rng }
    }

    /// Something that may or may not be allowed.
    fn action(&mut self, case: &Case, world: &World) -> Action {
        let me = self.seat(case.seats - case.liars);
        let (peer, seat) = (&world.peers[&me], self.seat(case.seats));
        let id = (seat, self.rng.u8(..=world.lineup.latest(seat).unwrap_or(0)));
        let rare = self.rng.u32(..self.rarity) == 0;
        let halted_at = peer.history.frame();
        match self.rng.u32(..16 + 4 * case.seats.len() as u32) {
            0..=2 if case.has_delays => Action::Sign(me, self.deadlines(0), self.rng.u8(..3)),
            0..=2 => Action::Sign(me, self.deadlines(SOON + 1), 0),
            3 => Action::Lie(self.lie(world)),
            5..=7 if world.named.contains(seat) || rare && self.suspects.contains(seat) => {
                Action::Halt(me, seat)
            }
            9..=11 if !world.named.is_empty() => {
                let after = world.halts[seat].unwrap_or(NOTHING) + self.rng.i32(-1..=1);
                Action::Strike(after, world.named.filter(|_| self.rng.u32(..4) > 0))
            }
            12 => Action::Resume(halted_at, peer.returning(halted_at + 1)),
            14 if rare && self.rng.u32(..8) == 0 => Action::Crash(me),
            15 if rare && self.rng.u32(..8) == 0 => Action::Restart(me),
            _ if self.rng.u32(..8) == 0 => Action::Enact(me),
            _ if self.slow.contains(seat) && self.rng.u32(..16) > 0 => Action::Enact(me),
            _ => Action::Hear(me, id, world.signed(id) - self.rng.i32(0..2)),
        }
    }

    fn seat(&mut self, seats: Seats) -> Seat {
        seats.iter().nth(self.rng.usize(..seats.len())).expect("there are seats")
    }

    fn deadlines(&mut self, some: i32) -> Deadlines {
        let mut deadlines = Deadlines::default();
        Seats::ALL.filter(|_| self.rng.u32(..4) == 0).iter().for_each(|it| deadlines.set(it, some));
        deadlines
    }

    fn lie(&mut self, world: &World) -> Mark {
        let long = self.rng.i32(SOON..=Deadlines::LONGEST);
        let mut some = || Seats::ALL.filter(|_| self.rng.bool());
        let (lacked, blamed, unheard, vouched) = (some(), some(), some(), some());
        let expired = some();
        let term = |seat| self.rng.u8(..=world.lineup.latest(seat).unwrap_or(0));
        let terms = PerSeat::from_fn(term);
        let ready = Terms::from_fn(|seat| vouched.contains(seat).then_some(terms[seat]));
        let stance = if self.rng.u32(..40) == 0 { Stance::Leaving } else { Stance::Racing };
        let (deadlines, state) = (self.deadlines(long), Bytes([self.rng.u8(..); 4]));
        let extra_delay = self.rng.u8(..8).saturating_sub(5);
        Mark { deadlines, lacked, blamed, unheard, expired, ready, stance, state, extra_delay }
    }
}
