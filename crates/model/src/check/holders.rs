//! When a frame goes to the game, with any cuts, crashes, restarts and strikes. It has no clocks.
//!
//! Verdicts, holdings, halts and strikes are the library's. Reports, releases and a new process are wired as a node's policy has them.
//! A ruling is made as soon as a quorum would accept it. Every run without a fork ends in a calm, and must come through.

mod bench;
mod calm;
mod dice;
mod heir;
pub mod plots;
mod process;
mod promises;
mod signed;
mod strike;
mod witnesses;
mod world;

use std::ops::Range;

use skidline_sync::wire::MOST_HELD;
use skidline_sync::{PerSeat, Seat, Seats};

use super::sample::{Run, sample};
use super::{Claim, Findings, code};
use dice::Dice;
use signed::{BASE, Step};
pub use witnesses::replace;
use world::{Opening, World};

/// The rules of a race, and what may happen in it.
#[derive(Clone, Copy, Debug)]
pub struct Design {
    seats: usize,
    liars: usize,
    releases_on_holders: bool,
    /// Whether a cell counts on promises too. The liars give every one, whatever they sign afterwards.
    takes_promises: bool,
    /// Whether a liar signs two streams.
    forks: bool,
    /// How far an acknowledgement reaches beyond its word.
    reach: i32,
    /// The most cells that a seat signs before the calm.
    frames: i32,
    /// The one claim to check, if not all.
    only: Option<Claim>,
}

impl Design {
    /// Release on words alone, over a few frames.
    pub fn on_words(seats: usize) -> Design {
        Design {
            seats,
            liars: 0,
            releases_on_holders: false,
            takes_promises: false,
            forks: false,
            reach: 2,
            frames: 8,
            only: None,
        }
    }

    /// Release on holders too. Acknowledgements reach only two frames, so that runs come to that limit.
    pub fn on_holders(seats: usize) -> Design {
        Design { releases_on_holders: true, ..Design::on_words(seats) }
    }

    /// The whole of the library's rules. An acknowledgement must reach beyond all that its giver has signed.
    pub fn on_promises(seats: usize) -> Design {
        Design { takes_promises: true, reach: 5, ..Design::on_holders(seats) }
    }

    pub fn liars(self, liars: usize) -> Design {
        Design { liars, ..self }
    }

    pub fn forking(self) -> Design {
        Design { liars: 1, forks: true, ..self }
    }

    /// With the real reach of an acknowledgement, and frames enough for drops alone to suspend a seat.
    pub fn at_full_scale(self) -> Design {
        Design { reach: MOST_HELD.into(), frames: 100, ..self }
    }

    pub fn only(self, claim: Claim) -> Design {
        Design { only: Some(claim), ..self }
    }
}

/// Makes one run of `design` for each seed, up to the first that breaks a claim.
pub fn release(design: Design, seeds: Range<u64>) -> Findings {
    sample(design.only, seeds, |rng, run| {
        let mut dice = Dice::new(design, rng);
        play(design, dice.opening(), &dice.steps(), run)
    })
}

fn play(design: Design, opening: Opening, steps: &[Step], run: Run) -> Run {
    let mut world = World::new(design, opening, run);
    steps.iter().for_each(|&step| world.take(step));
    // The two sides of a fork find the proof, and the race is void.
    if !design.forks {
        world.calm();
    }
    world.run
}

/// So many seats fall silent in one frame. The last input of the first has reached only `had` of the rest by their deadlines.
pub fn silence(design: Design, silent: usize, had: usize) -> Findings {
    sample(design.only, 0..1, |_, run| {
        let mut world = World::new(design, Default::default(), run);
        let (all, gone) = (Seats::first(design.seats), Seats::first(silent));
        let (late, rest) = (Seats::first(1), all - gone);
        let lucky: Seats = rest.iter().take(had).collect();
        let flow = |by: Seats, of| [Step::Sign(by.into(), 1), Step::Give(of, by.into(), 1)];
        let last = [Step::Give(late, lucky.into(), 1)];
        let before = [flow(all, all), flow(all, all), flow(all, all - late)];
        let crashes = gone.iter().map(|it: Seat| Step::Crash(Seats::from(it).into()));
        let after = [flow(rest, rest); 3].into_iter().flatten();
        for step in before.into_iter().flatten().chain(last).chain(crashes).chain(after) {
            world.take(step);
        }
        world.calm();
        let is_through = world.settled_up_to() > BASE + 3;
        world.run.require(Claim::NoDeadlock, is_through);
        world.run.require(Claim::NoStrikeIsNeeded, world.public.log().lineup.turn() == 0);
        world.run
    })
}

/// The last inputs of the first seat reach the second too late, and nobody else. All halt, and only then see it dropped and suspended.
/// So one halt holds cells that the rest no longer ask for.
pub fn late_holder(design: Design) -> Findings {
    sample(design.only, 0..1, |_, run| {
        let (all, late) = (Seats::first(design.seats), Seats::first(1));
        let drops = PerSeat::from_fn(|it| if late.contains(it) { 29 } else { 0 });
        let mut world = World::new(design, Opening { drops, ..Opening::default() }, run);
        let rest = all - late;
        for step in [
            Step::Sign(all.into(), 2),
            Step::Give(rest, all.into(), 2),
            Step::Sign(all.into(), 2),
            Step::Give(late, Seats::first(2).into(), design.frames),
            Step::Crash(late.into()),
            Step::Name(late, all.into()),
            Step::Give(rest, all.into(), 2),
        ] {
            world.take(step);
        }
        world.calm();
        world.run
    })
}
