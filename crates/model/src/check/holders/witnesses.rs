//! An admission waits until others have the frames that stood by the life that it replaces.
//!
//! Otherwise its voters could be replaced in their turn, and the new processes would cover for one another.

use std::ops::Range;

use skidline_sync::{Frame, Seat, Seats};

use super::code::keeps;
use super::process::Process;
use super::signed::{BASE, Public, Step};
use super::world::{Opening, World};
use super::{Design, Findings, sample};
use crate::check::Claim;
use crate::check::sample::{chance, one, pick, some};

/// Frames flow unevenly to all but the first seat, which dies. Its admission must never come too soon, and must come in the calm.
pub fn replace(design: Design, seeds: Range<u64>) -> Findings {
    sample(design.only, seeds, |mut rng, run| {
        let (all, dying) = (Seats::first(design.seats), Seats::first(1));
        let seat = Seat::new(0).expect("there is such a seat");
        let mut world = World::new(design, Opening::default(), run);
        let last = rng.usize(0..4);
        for round in 0..last + 4 {
            world.take(Step::Sign(all.into(), rng.i32(1..3)));
            let odds = pick(&mut rng, &[0, 50, 80, 100]);
            let scarce = pick(&mut rng, &[all, dying, Seats::first(2)]);
            for to in all - dying {
                let lacked = one(&mut rng, scarce)
                    .filter(|_| chance(&mut rng, odds))
                    .map_or(Seats::NONE, Seats::from);
                let streams = if round > last { all - dying } else { all };
                world.take(Step::Give(streams - lacked, Seats::from(to).into(), design.frames));
            }
            world.take(Step::Give(all, dying.into(), design.frames));
            world.take(Step::Report(all.into(), (dying | some(&mut rng, all, 90)).into()));
            if round >= last {
                world.take(Step::Crash(dying.into()));
                world.would_replace(seat);
            }
        }
        world.calm();
        let is_admitted = world.would_replace(seat);
        world.run.require(Claim::NoDeadlock, is_admitted);
        world.run
    })
}

impl Process {
    /// The last frame with an input of `seat` that may be final on this process's word or holdings.
    fn had_a_hand_in(&self, public: &Public, seat: Seat) -> Frame {
        let roll = self.present(public);
        let is_owed =
            public.design.releases_on_holders && keeps("only_decided_frames_need_witnesses");
        let held =
            (is_owed && roll.term(seat).is_some()).then(|| self.follows(public, &roll, seat).1);
        held.unwrap_or(BASE).max(roll.last_counted(seat).0)
    }

    /// Whether it would vote to replace the process of `seat`, with no need of the exceptions for those who can give no word.
    pub fn has_witnesses(&self, public: &Public, seat: Seat) -> bool {
        let (lineup, stood) = (&self.log(public).lineup, self.had_a_hand_in(public, seat));
        let words = self.words(public).filter(|its| its.word.is_some_and(|it| it.0 >= stood));
        let witnesses: Seats = words.map(|its| its.by.0).chain([self.seat]).collect();
        let witnesses = (witnesses | public.obliging) & lineup.members().without(seat);
        let too_few =
            if keeps("one_witness_will_do") { lineup.members().len() - lineup.quorum() } else { 1 };
        witnesses.len() > too_few
    }
}
