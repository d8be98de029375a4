//! Two witnesses of a seat that is out, in every way that they can come by a cell of one frame and then lose it.
//!
//! Each has the library's `Streams` and `Loose`, over its `History`. What a node does with a claim is copied here.
//! A sheet or an answer takes Δ, and the first that each witness sends may be lost.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::iproduct;
use skidline_sync::wire::{self, Amendment, Beat, Cell, Part, Run, Signed, Span, Streams, Term};
use skidline_sync::{Bytes, FRAMES_PER_SECOND, Frame, PROTOCOL_VERSION, Seat, Seats};

use super::code::{Evidence, History, Holdings, Loose, Roll, Rules, keeps};
use super::{Claim, Findings, Sight};

const SECOND: i32 = FRAMES_PER_SECOND;
const RULES: Rules = Rules { interval: 600, window: 60 * SECOND, protocol: PROTOCOL_VERSION };
/// Δ, in beats.
const CROSSING: i32 = 23;
const FORKED: i32 = 20;

/// What befalls a witness after it has the cell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    /// It fetches a snapshot, and its streams forget all before that.
    Fetch,
    /// It is killed, and the next process finds the claim in the replay.
    Crash,
}

/// One witness's part in a run. Times are in beats after the forked frame.
#[derive(Clone, Copy, Debug)]
struct Role {
    /// At 0 its stream takes the claim. By any later time that has skipped the frame, or the datagram is stale.
    shown: i32,
    /// So long after that.
    mishap: Option<(Mishap, i32)>,
}

struct Witness {
    role: Role,
    claim: wire::Claim,
    streams: Streams,
    loose: Loose,
    has_proof: bool,
    /// What is on its way here, and when it will come.
    mail: VecDeque<(i32, Part)>,
}

struct Plot {
    witnesses: [Witness; 2],
    is_fork: bool,
    /// For each of them, whether the next part that it sends is lost.
    loses: [bool; 2],
}

/// Everyone who races has signed every frame.
struct Calm(Cell);

impl Evidence for Calm {
    fn cell(&self, _: Seat, _: Term, _: Frame) -> Option<&Cell> {
        Some(&self.0)
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        &[]
    }

    fn own(&self) -> Option<(Seat, Term)> {
        None
    }
}

fn seat(index: usize) -> Seat {
    Seat::new(index).expect("a race of four")
}

/// Covers every pair of roles, with and without a fork and a loss.
pub fn fork() -> Findings {
    let mishaps = iproduct!([Mishap::Fetch, Mishap::Crash], [2, 6 * SECOND]).map(Some);
    let roles = iproduct!([0, SECOND, 12 * SECOND], mishaps.chain([None]));
    // A replay has only what a stream has.
    let roles =
        roles.filter(|(shown, it)| *shown == 0 || it.is_none_or(|it| it.0 != Mishap::Crash));
    let roles = Vec::from_iter(roles.map(|(shown, mishap)| Role { shown, mishap }));
    let plots = iproduct!(&roles, &roles, [true, false], [true, false]);
    let mut plots = Vec::from_iter(plots.map(|(&one, &other, is_fork, loses)| {
        // Their claims differ in length even where they agree.
        let witnesses = [Witness::new(one, 0, 8), Witness::new(other, is_fork.into(), 9)];
        Plot { witnesses, is_fork, loses: [loses; 2] }
    }));
    let mut history = History::new(RULES, Roll::new(Seats::first(4), Seats::first(3)));
    let mut beat = Beat::default();
    for now in -FORKED..15 * SECOND {
        history.advance(&Calm(Cell::default()), Frame(FORKED + now));
        assert_eq!(history.frame(), Frame(FORKED + now));
        plots.iter_mut().for_each(|plot| plot.step((now, beat), &history));
        beat = beat.next();
    }
    let mut findings = Findings { extent: format!("{} runs", plots.len()), ..Findings::default() };
    for Plot { witnesses, is_fork, .. } in &plots {
        let is_proved = witnesses.iter().any(|it| it.has_proof);
        findings.seen.extend(is_proved.then_some(Sight::Proof));
        if is_proved != *is_fork {
            let claim = if *is_fork { Claim::LooseForksAreFound } else { Claim::NobodyIsFramed };
            let roles = witnesses.each_ref().map(|it| it.role);
            findings.broken.get_or_insert((claim, format!("{roles:?}")));
        }
    }
    findings
}

impl Plot {
    fn step(&mut self, (now, beat): (i32, Beat), history: &History) {
        for (me, other) in [(0, 1), (1, 0)] {
            let sent = self.witnesses[me].step(seat(other), (now, beat), history);
            let sent = sent.into_iter().flatten().filter(|_| !std::mem::take(&mut self.loses[me]));
            self.witnesses[other].mail.extend(sent.map(|part| (now + CROSSING, part)));
            // A signer may show its other claim to a witness too. That must frame nobody.
            if !self.is_fork && now == 13 * SECOND {
                let claim = self.witnesses[other].claim.clone();
                self.witnesses[me].mail.push_back((now + CROSSING, Part::Inputs(claim)));
            }
        }
    }
}

impl Witness {
    fn new(role: Role, value: u64, frames: u8) -> Witness {
        let spans = vec![Span { value, frames: 1 }, Span { value: 0, frames: frames - 1 }];
        let marks = vec![Span { value: Default::default(), frames }];
        let body = Run { last: Frame(FORKED), spans, marks, ..Run::default() };
        let run = Signed { seat: seat(3), body, signature: Bytes([0; _]) };
        let (claim, loose, mail) = (wire::Claim { run, same: None }, Loose::default(), [].into());
        Witness { role, claim, streams: streams_from(FORKED - 7), loose, has_proof: false, mail }
    }

    /// Gives what it sends to `other` in this beat.
    fn step(
        &mut self,
        other: Seat,
        (now, beat): (i32, Beat),
        history: &History,
    ) -> [Option<Part>; 2] {
        match self.role.mishap.filter(|it| now == self.role.shown + it.1) {
            Some((Mishap::Fetch, _)) => self.streams.forget_before(history.frame() + SECOND),
            Some((Mishap::Crash, _)) => {
                (self.streams, self.loose) =
                    (streams_from(FORKED + now + SECOND), Loose::default());
                if keeps("nothing_recalled") {
                    self.loose.handle_claim(&Arc::new(self.claim.clone()));
                }
            }
            None if now != self.role.shown => {}
            None if now == 0 => {
                self.streams.get_mut(seat(3), 0).expect("it was opened").extend(self.claim.clone())
            }
            None if keeps("late_claims_unread") => {
                self.loose.handle_claim(&Arc::new(self.claim.clone()))
            }
            None => {}
        }
        while let Some((_, part)) = self.mail.pop_front_if(|it| it.0 <= now) {
            match part {
                Part::Sheet(sheet) => self.loose.handle_sheet(other, sheet),
                Part::Inputs(claim) => self.has_proof |= self.loose.contradicting(&claim).is_some(),
                _ => unreachable!("nothing else is sent"),
            }
        }
        self.loose.handle_beat(beat, Seats::from(other).with(seat(3)), history, &self.streams);
        let own = Holdings { history, streams: &self.streams, print: &|digest| digest.prefix() };
        let answer = self.loose.poll_answer(other, &own).map(Part::Inputs);
        [answer, self.loose.poll_sheet(other, &own, beat).map(Part::Sheet)]
    }
}

/// They wait for seat 3's cells from this frame on.
fn streams_from(frame: i32) -> Streams {
    let mut streams = Streams::default();
    streams.open(seat(3));
    streams.get_mut(seat(3), 0).expect("it was opened").skip_to(Frame(frame));
    streams
}
