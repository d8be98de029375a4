//! The end of a race: who keeps a place, of the seats that have been out.
//!
//! The library's roll is stepped up to the last frame. Then each honest voter asks the library's `Absentees` in every beat.
//! Who countersigns, and when, is wired as a node's policy has it. The log is taken to be agreed.

mod player;
mod run_in;

use std::ops::Range;

use fastrand::Rng;
use skidline_sync::wire::{
    CheckpointCertificate, Countersign, Decision, Ruling, Snapshot, minority, quorum,
};
use skidline_sync::{Change, Frame, PerSeat, Seat, Seats, Time, Why};

use super::code::{Absentees, Checkpoints, Roll, Rules, Wait};
use super::log::INTERVAL;
use super::sample::{Run, chance, one, pick, sample, some};
use super::{Claim, Findings, Sight};
use player::{Fate, Player};
use run_in::RunIn;

const LAST: Frame = Frame(30);
/// The checkpoint before it.
const EARLIER: Frame = Frame(10);
const RULES: Rules = Rules { window: 120, ..run_in::RULES };
/// Δ, in beats. They are counted from when the first peer has the last frame's certificate.
const DELTA: i32 = 23;
/// What a voter may wait beyond a window: for transit, for an answer, and for seats that fall due together.
const SLACK: i32 = 12 + 60 + 30;

/// An honest seat that raced to the end.
struct Voter {
    seat: Seat,
    checkpoints: Checkpoints,
    certified_at: i32,
    wait: Wait,
    /// The beat in which each seat's countersignature comes.
    signed_at: PerSeat<Option<i32>>,
}

/// Any seats beyond a quorum may have been out, and a whole minority of the rest may lie. In a duel both are struck and resumed.
pub fn finish(seats: usize, only: Option<Claim>, seeds: Range<u64>) -> Findings {
    sample(only, seeds, |mut rng, mut run| {
        let all = Seats::first(seats);
        let racing = Seats::first(rng.usize(quorum(seats)..=seats.saturating_sub(1).max(2)));
        let liars = Seats::first(rng.usize(0..=minority(seats)));
        let mut players =
            PerSeat::from_fn(|it| (all - racing).contains(it).then(|| Player::draw(&mut rng)));
        let run_in = RunIn::draw(&mut rng, (all, racing, liars), &players);
        for seat in all {
            players[seat].take_if(|_| run_in.undriven_from(seat).is_none());
        }
        run.tell(|| format!("{racing:?} race, of which {liars:?} lie; {players:?}; {run_in:?}"));
        run.note(Sight::Readmission, !run_in.returned.is_empty());
        let mut voters =
            Vec::from_iter((racing - liars).iter().map(|seat| Voter::new(seat, &mut rng)));
        for (seat, player) in players.iter().filter_map(|(seat, it)| Some((seat, it.as_ref()?))) {
            player.countersign(seat, &mut voters, &mut rng);
        }
        let do_liars_vote = !liars.is_empty() && rng.bool();
        let mut end = End { run_in, players, voters, members: all, run };
        end.wait(do_liars_vote, &mut rng);
        end.run
    })
}

impl Voter {
    fn new(seat: Seat, rng: &mut Rng) -> Voter {
        let mut checkpoints = Checkpoints::new(INTERVAL, Snapshot::start(Vec::new()));
        for frame in [EARLIER, LAST] {
            let body = Snapshot::of_bytes(frame, Vec::new(), &[]).checkpoint;
            let certificate = CheckpointCertificate { body, signatures: Vec::new() };
            checkpoints.handle_certificate(certificate, Time::default());
        }
        let (wait, signed_at) = Default::default();
        Voter { seat, checkpoints, certified_at: within(rng, DELTA), wait, signed_at }
    }
}

fn countersign(frame: Frame) -> Countersign {
    Countersign { frame, state: Snapshot::of_bytes(frame, Vec::new(), &[]).checkpoint.state }
}

/// Up to `most`, and often at one end.
fn within(rng: &mut Rng, most: i32) -> i32 {
    let any = rng.i32(0..=most);
    pick(rng, &[0, any, most])
}

struct End {
    run_in: RunIn,
    /// Of the seats that nobody drove in the last frame.
    players: PerSeat<Option<Player>>,
    voters: Vec<Voter>,
    members: Seats,
    run: Run,
}

impl End {
    fn view<'a>(&'a self, voter: &Voter, beat: i32) -> Absentees<'a> {
        let missed_for = |seat| self.players[seat].map_or(0, |it| it.missed_for(voter.seat, beat));
        Absentees {
            last: &self.run_in.last,
            rules: RULES,
            crossed: &self.run_in.crossed,
            members: self.members,
            countersigners: voter.checkpoints.countersigners(LAST),
            excused: self.fated(Fate::GaveUp),
            wait: voter.wait,
            missed_for: PerSeat::from_fn(missed_for),
        }
    }

    fn fated(&self, fate: Fate) -> Seats {
        Seats::ALL.filter(|seat| self.players[seat].is_some_and(|it| it.fate == fate))
    }

    /// Liars that vote carry what any one honest voter accepts. Otherwise a ruling takes all of those.
    fn wait(&mut self, do_liars_vote: bool, rng: &mut Rng) {
        let owing = Seats::ALL.filter(|seat| self.run_in.owes_a_signature(seat));
        let deadlines =
            owing.iter().filter_map(|seat| self.players[seat]).map(|it| it.is_settled_by());
        for beat in 0..=deadlines.max().unwrap_or(0) {
            for voter in &mut self.voters {
                let signers = Seats::ALL.filter(|seat| voter.signed_at[seat] == Some(beat));
                signers
                    .iter()
                    .for_each(|seat| voter.checkpoints.handle_countersign(seat, countersign(LAST)));
                if beat > voter.certified_at {
                    let is_unreached = |it: Player| it.is_unreached(voter.seat, beat);
                    let unreached =
                        Seats::ALL.filter(|it| self.players[it].is_some_and(is_unreached));
                    voter.wait.handle_beat(unreached);
                }
            }
            loop {
                let views = Vec::from_iter(self.voters.iter().map(|it| self.view(it, beat)));
                let finishing = views.iter().filter(|it| it.unsigned().is_empty()).count();
                if finishing == views.len() || do_liars_vote && finishing > 0 {
                    return self.judge_the_finish(beat);
                }
                let forged = do_liars_vote.then(|| self.forge(rng));
                let forged = forged.filter(|it| views.iter().any(|view| view.accepts(it)));
                let proposed = views.iter().filter_map(Absentees::proposal);
                let mut agreed = proposed.filter(|it| views.iter().all(|view| view.accepts(it)));
                let Some(ruling) = forged.or_else(|| agreed.next()) else { break };
                self.remove(beat, &ruling);
                if self.run.broken.is_some() {
                    return;
                }
            }
        }
        // A seat that may have given up costs the rest their result.
        self.run.require(Claim::TheFinishComes, !(owing & self.fated(Fate::GaveUp)).is_empty());
    }

    /// A removal of any seats, of which one may be dated wrongly.
    fn forge(&self, rng: &mut Rng) -> Ruling {
        let away = self.members.filter(|seat| self.players[seat].is_some());
        let among = pick(rng, &[away, away, self.members]);
        let named = some(rng, among, 60);
        let misdated = one(rng, named).filter(|_| chance(rng, 20));
        let remove = |seat| {
            let since =
                self.run_in.idle_from[seat].unwrap_or(LAST + 1) + i32::from(misdated == Some(seat));
            Decision::new(seat, Change::Remove, since, Why::TimedOut)
        };
        Ruling::Record {
            frame: LAST + 1,
            decisions: named.iter().map(remove).collect(),
            finishers: Vec::new(),
        }
    }

    fn remove(&mut self, beat: i32, ruling: &Ruling) {
        self.run.tell(|| format!("beat {beat}: {ruling:?}"));
        let Ruling::Record { decisions, .. } = ruling else { unreachable!("only records remove") };
        for &Decision { seat, frame, .. } in decisions {
            let is_spared = (self.fated(Fate::IsBack) | self.fated(Fate::GaveUp)).contains(seat);
            let is_owed = self.run_in.owes_a_signature(seat) && self.members.contains(seat);
            self.run.require(Claim::OnlyTheAbsentForfeit, is_owed && !is_spared);
            let dates = self.run_in.put_out[seat].iter().map(|&it| it.max(Frame(0)));
            let mut dates = dates.chain(self.run_in.idle_from[seat].is_none().then_some(LAST + 1));
            self.run.require(Claim::OnlyTheAbsentForfeit, dates.any(|it| it == frame));
            self.members.remove(seat);
        }
        self.run.note(Sight::Removal, true);
    }

    fn judge_the_finish(&mut self, beat: i32) {
        self.run.tell(|| format!("beat {beat}: the finish, among {:?}", self.members));
        for seat in self.members.filter(|seat| self.run_in.owes_a_signature(seat)) {
            let may_sign = (self.fated(Fate::IsBack) | self.fated(Fate::Lies)).contains(seat);
            let has_signed =
                self.voters.iter().any(|it| it.signed_at[seat].is_some_and(|at| at <= beat));
            self.run.require(Claim::APlaceIsSignedFor, may_sign && has_signed);
            self.run.note(Sight::Countersignature, true);
        }
        // The ranking has one that came back only to leave behind all who stayed, by when it went.
        for seat in self.members & self.run_in.left {
            let last: &Roll = &self.run_in.last;
            let went = last.left(seat).into_iter().chain(last.idle_since(seat)).min();
            self.run.require(Claim::APlaceIsSignedFor, went == self.run_in.idle_from[seat]);
        }
    }
}
