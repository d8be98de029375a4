//! An admission waits until others have the frames that stood by the life that it replaces.
//!
//! Otherwise its voters could be replaced in their turn, and the new processes would cover for one another.

use std::ops::Range;

use itertools::Itertools;
use skidline_sync::{Frame, Seat, Seats};

use super::code::keeps;
use super::process::Process;
use super::signed::{Public, Step};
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
    /// How far the last life of an active `seat` may have settled frames that no voter has decided. Reports are fresh from `since` on.
    ///
    /// Such a frame is not beyond the end of any racer's stream, nor beyond what enough may hold of it. A racer with no fresh report is taken to be heard only through others.
    fn may_stand_on_holders(&self, public: &Public, seat: Seat, since: usize) -> Option<Frame> {
        let roll = self.present(public);
        let held = |of| self.follows(public, &roll, of);
        let fresh =
            Vec::from_iter(self.reports_since(public, since).filter(|its| its.by.0 != seat));
        let end = |of: Seat| {
            let reported = fresh
                .iter()
                .map(|its| its.held[of])
                .filter(|it| it.0 == held(of).0 && keeps("streams_end_where_the_voter_is"));
            reported.fold(held(of), Ord::max).1
        };
        let heard: Seats = fresh.iter().map(|its| its.by.0).chain([self.seat]).collect();
        let members = self.log(public).lineup.members();
        let widely_held = |of: Seat| {
            let said = |by| {
                let said = fresh.iter().filter(|its| its.by.0 == by && its.word.is_some());
                let said = said.map(|its| its.held[of]).filter(|it| it.0 == held(of).0).max();
                if by == self.seat { Some(held(of)) } else { said }
            };
            let frames =
                members.without(seat).iter().map(|by| said(by).map_or(Frame::NEVER, |it| it.1));
            frames
                .sorted()
                .nth_back(members.len() / 2 - usize::from(keeps("a_frame_has_a_holder_more")))
        };
        let ends = (roll.active() & heard).iter().map(end);
        let ends = ends.chain(roll.active().iter().filter_map(widely_held));
        let is_owed =
            public.design.releases_on_holders && keeps("only_decided_frames_need_witnesses");
        roll.term(seat).filter(|_| is_owed).map(|_| ends.fold(held(seat).1, Frame::min))
    }

    /// Whether it would vote to replace the process of `seat`, with no need of the exceptions for those who can give no word.
    pub fn has_witnesses(&self, public: &Public, seat: Seat, since: usize) -> bool {
        let (lineup, counted) =
            (&self.log(public).lineup, self.present(public).last_counted(seat).0);
        let stood =
            self.may_stand_on_holders(public, seat, since).map_or(counted, |it| it.max(counted));
        let racing = self.present(public).active();
        let words = self.words(public).filter(|its| its.word.is_some_and(|it| it.0 >= stood));
        let holders = self.agreeing(public).filter(|&(its, word)| {
            let has = |of| its.acknowledged[of].is_some_and(|it| it.1 >= stood);
            let has_all = self.prints_alike(public, its, word) && racing.iter().all(has);
            word >= counted && if keeps("one_cell_makes_a_witness") { has_all } else { has(seat) }
        });
        let witnesses = words.chain(holders.map(|it| it.0)).map(|its| its.by.0);
        let witnesses: Seats = witnesses.chain([self.seat]).collect();
        let witnesses = (witnesses | public.obliging) & lineup.members().without(seat);
        let too_few =
            if keeps("one_witness_will_do") { lineup.members().len() - lineup.quorum() } else { 1 };
        witnesses.len() > too_few
    }
}
