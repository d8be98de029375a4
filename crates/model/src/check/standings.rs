//! What a race that breaks off is rated by: the fair bit of each checkpoint vote, and the stop of a duel.
//!
//! Both run the library's `Checkpoints`. Who may have given up is taken as known, and is the simulator's to check.

use std::ops::Range;

use skidline_sync::wire::{
    Checkpoint, CheckpointVote, Decision, Log, Ruling, Signed, Snapshot, minority,
};
use skidline_sync::{Bytes, Change, Frame, Seat, Seats, Time, Why};

use super::code::{Checkpoints, keeps};
use super::log::{INTERVAL, entry, started};
use super::sample::{chance, pick, sample};
use super::{Claim, Findings, Sight};

const CHECKPOINTS: i32 = 10;

fn frame(nth: i32) -> Frame {
    Frame(nth * i32::from(INTERVAL))
}

fn checkpoint(nth: i32, state: u8) -> Checkpoint {
    let (inputs, outline, standings, charged) = Default::default();
    Checkpoint { frame: frame(nth), state: Bytes([state; _]), inputs, outline, standings, charged }
}

/// An honest peer, which believes each certificate at once.
struct Teller {
    log: Log,
    checkpoints: Checkpoints,
}

impl Teller {
    fn new(log: &Log) -> Teller {
        Teller {
            log: log.clone(),
            checkpoints: Checkpoints::new(INTERVAL, Snapshot::start(Vec::new())),
        }
    }

    fn hear(&mut self, seat: Seat, checkpoint: Checkpoint, fair: bool) {
        let body = CheckpointVote { checkpoint, height: self.log.height(), fair };
        let vote = Signed { seat, body, signature: Bytes([0; _]) };
        if self.checkpoints.place(&vote).is_some() {
            self.checkpoints.handle_vote(vote, &self.log, Time(0));
        }
        while self.checkpoints.poll_believed(checkpoint.frame).is_some() {}
        self.checkpoints.keep_fair(&self.log);
    }

    fn standings(&self) -> Frame {
        self.checkpoints.fair().map_or(Frame(0), |it| it.body.frame)
    }
}

/// At some checkpoints a kart stands still whose player may have given up. Liars sign either bit, and votes come in any order or never.
pub fn fairness(seats: usize, seeds: Range<u64>) -> Findings {
    let ((_, log), liars) = (started(Seats::first(seats)), Seats::first(minority(seats)));
    sample(None, seeds, |mut rng, mut run| {
        let (mut teller, mut unfair) = (Teller::new(&log), Vec::new());
        for nth in 1..=CHECKPOINTS {
            let (own, is_fair, turnout) =
                (checkpoint(nth, 0), chance(&mut rng, 70), pick(&mut rng, &[60, 100]));
            unfair.extend((!is_fair).then_some(own));
            let abstains = |it| !is_fair && !liars.contains(it) && !keeps("no_unfair_votes");
            let voters = Seats::first(seats).filter(|it| !abstains(it));
            let mut voters = Vec::from_iter(voters.filter(|_| chance(&mut rng, turnout)));
            rng.shuffle(&mut voters);
            for seat in voters {
                let fair =
                    if liars.contains(seat) { is_fair ^ chance(&mut rng, 70) } else { is_fair };
                run.tell(|| format!("{seat} says {fair} of {}, which is {is_fair}", own.frame));
                teller.hear(seat, own, fair);
                let (checkpoints, rated) = (&teller.checkpoints, teller.standings());
                let is_rated =
                    |it: &Checkpoint| it.frame == rated || checkpoints.backs(&it.tally(), &log);
                run.require(Claim::StandingsAreFair, !unfair.iter().any(is_rated));
                let is_outdated = unfair.last().is_some_and(|it| it.frame > rated);
                run.require(
                    Claim::LiarsEraseNoStandings,
                    is_outdated || !checkpoints.has_unfair(&log),
                );
                run.note(Sight::Unfair, checkpoints.has_unfair(&log));
            }
            let is_certified = teller.checkpoints.certificate(own.frame).is_some();
            run.require(Claim::NoDeadlock, is_certified || turnout < 100);
            run.note(Sight::Belief, teller.standings() == own.frame);
        }
        run
    })
}

/// A race of three becomes a duel, perhaps long after the roll's removal. The rival then lies in any way, or has one glitch.
pub fn duel(seeds: Range<u64>) -> Findings {
    let [me, rival, third] = [0, 1, 2].map(|it| Seat::new(it).expect("there are eight seats"));
    let (_, log) = started(Seats::first(3));
    sample(None, seeds, |mut rng, mut run| {
        let (mut teller, lies) = (Teller::new(&log), rng.bool());
        let (recorded, glitch) = (rng.i32(1..6), rng.i32(1..=CHECKPOINTS));
        let removed = Frame(rng.i32(0..frame(recorded).0));
        run.tell(|| {
            format!("the third is removed in {removed}, and recorded before {}", frame(recorded))
        });
        for nth in 1..=CHECKPOINTS {
            if nth == recorded {
                let decisions = vec![Decision::new(third, Change::Remove, removed, Why::TimedOut)];
                let record = Ruling::Record { frame: removed, decisions, finishers: Vec::new() };
                teller.log.append(entry(&teller.log, record));
            }
            let is_duel = nth >= recorded;
            if is_duel
                && frame(nth) > teller.checkpoints.last_of_a_duel(me, &teller.log, Some(removed))
            {
                run.require(Claim::NoDeadlock, lies);
                run.note(Sight::Stop, true);
                break;
            }
            let oldest = teller.standings().max(frame(recorded));
            run.require(Claim::StandingsAreFresh, oldest >= frame(nth - 2));
            let truth = Some((u8::from(nth == glitch), is_duel));
            let its = if lies {
                pick(&mut rng, &[truth, None, Some((0, false)), Some((1, true))])
            } else {
                truth
            };
            run.tell(|| format!("the rival's vote on {} is {its:?}", frame(nth)));
            teller.hear(me, checkpoint(nth, 0), is_duel);
            its.into_iter()
                .for_each(|(state, fair)| teller.hear(rival, checkpoint(nth, state), fair));
        }
        run
    })
}
