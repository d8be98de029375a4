//! A stretch of a race, with halts, strikes and checkpoints.

mod liars;
mod racer;
mod settling;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use skidline_sync::wire::{Checkpoint, CheckpointVote, Deadlines, Digest, Lineup, Ruling, Strike};
use skidline_sync::wire::{FIRST_FRAME, Height, Mark, Round, Turn};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::code::{Ballot, Complaint, Halt};
use super::lines::Lines;
use super::stream::{Stream, Streams};
use super::voter::Say;
use super::{CROSSING, Cast, Claim, Field, Findings, Run, Sight, Tick};
use super::{chance, one, pick, sample, some, time};
use liars::Plan;
use racer::{Grid, Racer};
use settling::Settled;

/// A frame takes a tick, so this is a second between checkpoints, and this a second of signing ahead.
const INTERVAL: u16 = 8;
const LEAD: i32 = 8;
/// No verdict comes later than this after its frame: half a second.
const LONGEST_REACH: i32 = 4;
/// The longest that a timely quorum may take over one turn, or to get going again: a minute.
const PATIENCE: Tick = 480;

/// Runs a race in which the liars do their worst, and then fall silent.
pub fn race(field: Field, seeds: Range<u64>) -> Findings {
    let grid = Grid::new(Seats::first(field.seats));
    sample(field.only, seeds, |rng, run| Race::new(field, &grid, rng, run).play())
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Word {
    /// Each stream, up to a frame.
    Cells(PerSeat<Frame>),
    /// A seat's unsigned word that it has decided so far, and will not halt before that.
    Decided(Seat, Frame, Digest),
    Complaint(Seat, Complaint),
    Naming(Complaint),
    Halt(Seat, Halt),
    Checkpoint(Seat, CheckpointVote),
    Vote(Height, Say<Ruling>),
    Entry(Height),
}

struct Race {
    cast: Cast,
    rng: Rng,
    run: Run,
    plan: Plan,
    /// `None` if games wait for nobody's word.
    settled: Option<Settled>,
    tick: Tick,
    lines: Lines<Word>,
    streams: Streams,
    racers: PerSeat<Option<Racer>>,
    alive: Seats,
    /// The rulings after the start, as soon as the liars could assemble them, and what they add up to.
    log: Vec<Ruling>,
    lineup: Lineup,
    /// What honest seats have signed, for the liars to complete.
    complaints: BTreeMap<Complaint, Seats>,
    ballots: BTreeMap<(Height, Round, Ballot<Ruling>), Seats>,
    checkpoints: Vec<Checkpoint>,
    /// The certificates that timely seats have believed, each with how much of the log the seat knew.
    believed: Vec<(Frame, usize)>,
    /// When a timely seat first learned of a naming in each turn.
    stopped: BTreeMap<Turn, Tick>,
}

impl Race {
    fn new(field: Field, grid: &Grid, mut rng: Rng, mut run: Run) -> Race {
        let cast = field.draw(&mut rng);
        let plan = Plan::draw(cast, field.has_delays, &mut rng);
        run.tell(|| format!("{cast:?}, {plan:?}"));
        let racer = |me| cast.honest().contains(me).then(|| grid.racer(me, cast));
        Race {
            lines: Lines::new(cast, CROSSING, &mut rng),
            streams: grid.streams.clone(),
            racers: PerSeat::from_fn(racer),
            alive: cast.honest(),
            log: Vec::new(),
            lineup: grid.log.lineup().clone(),
            complaints: BTreeMap::new(),
            ballots: BTreeMap::new(),
            checkpoints: Vec::new(),
            believed: Vec::new(),
            stopped: BTreeMap::new(),
            settled: field.settles.then(Settled::default),
            tick: 0,
            cast,
            rng,
            run,
            plan,
        }
    }

    fn play(mut self) -> Run {
        self.go_on(true, |race| race.tick >= race.plan.trouble);
        if self.cast.lasting().len() >= self.cast.quorum() {
            let turn = self.stopped.last_key_value().map(|it| *it.0);
            let is_over = |racer: &Racer| Some(racer.peer.lineup.turn()) > turn;
            let has_ended = self.go_on(self.plan.persists, |race| race.lasting().all(is_over));
            self.run.require(Claim::NamingEnds, has_ended);
            let goal = self.lasting().map(|it| it.clock).fold(Frame(0), Frame::max) + LEAD;
            let is_through = |racer: &Racer| racer.peer.released >= goal;
            let goes_on = self.go_on(false, |race| race.lasting().all(is_through));
            self.run.require(Claim::NoDeadlock, goes_on);
        }
        self.run
    }

    /// Says whether it came to an end in time.
    fn go_on(&mut self, with_lies: bool, is_end: impl Fn(&Race) -> bool) -> bool {
        for _ in 0..PATIENCE {
            if self.run.broken.is_some() || is_end(self) {
                return true;
            }
            self.upset();
            self.lines.poll_arrived().into_iter().for_each(|(to, word)| self.deliver(to, word));
            if with_lies {
                self.lie();
            }
            self.decree(with_lies);
            self.alive.iter().for_each(|me| self.act(me));
            self.lines.handle_tick();
            self.tick += 1;
        }
        for me in self.alive {
            let state = self.racer(me).describe(&self.streams);
            self.tell(me, || state);
        }
        false
    }

    fn racer(&self, seat: Seat) -> &Racer {
        self.racers[seat].as_ref().expect("the seat is honest")
    }

    fn racer_mut(&mut self, seat: Seat) -> &mut Racer {
        self.racers[seat].as_mut().expect("the seat is honest")
    }

    fn lasting(&self) -> impl Iterator<Item = &Racer> {
        self.cast.lasting().iter().map(|seat| self.racer(seat))
    }

    fn stream_mut(streams: &mut Streams, seat: Seat) -> &mut Stream {
        Arc::make_mut(streams.entry((seat, 0)).or_default())
    }

    fn tell(&mut self, me: Seat, line: impl FnOnce() -> String) {
        let tick = self.tick;
        self.run.tell(|| format!("{tick}: {me} {}", line()));
    }

    fn deliver(&mut self, me: Seat, word: Word) {
        if self.alive.contains(me) {
            self.racer_mut(me).inbox.push(word);
        }
    }

    /// One tick of an honest seat, in the order of a node's.
    fn act(&mut self, me: Seat) {
        self.take_in(me);
        self.attend(me);
        self.vote_on_checkpoints(me);
        self.complain_and_halt(me);
        if !self.plan.by_decree {
            self.deliberate(me);
        }
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        racer.sign(Race::stream_mut(&mut self.streams, me), self.plan.marks[me]);
        self.attend(me);
        match self.settled.is_some() {
            true => self.settle(me),
            false => self.racer_mut(me).release(),
        }
        let cells = Word::Cells(self.racer(me).held());
        self.lines.send(me, cells, &mut self.rng);
    }

    /// Whatever is news is passed on. What can't be judged yet is as good as sent again.
    fn take_in(&mut self, me: Seat) {
        let mut has_news = true;
        while std::mem::take(&mut has_news) {
            for word in std::mem::take(&mut self.racer_mut(me).inbox) {
                if self.racer(me).is_early(&word) {
                    self.racer_mut(me).inbox.push(word);
                } else {
                    has_news |= self.accept(me, word);
                }
            }
        }
    }

    fn accept(&mut self, me: Seat, word: Word) -> bool {
        let (now, cast) = (time(self.tick), self.cast);
        let racer = self.racer_mut(me);
        match word {
            Word::Entry(height) if height == racer.log.height() => self.enact(me),
            _ if racer.accept(word.clone(), cast, now) => {}
            _ => return false,
        }
        if let Word::Naming(naming) = word {
            self.tell(me, || {
                format!("learns that {} is named at {}", naming.seat, naming.checkpoint)
            });
            if cast.lasting().contains(me) {
                self.stopped.entry(naming.turn).or_insert(self.tick);
            }
        }
        if let Word::Halt(by, halt) = word
            && cast.liars.contains(by)
        {
            self.tell(me, || format!("takes the halt of {by} after {}", halt.after));
        }
        self.lines.send(me, word, &mut self.rng);
        true
    }

    fn attend(&mut self, me: Seat) {
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        racer.attend(&self.streams);
        let peer = &self.racer(me).peer;
        let agrees = self.alive.iter().all(|other| peer.agrees_with(&self.racer(other).peer));
        self.run.require(Claim::OneRoll, agrees);
    }

    fn vote_on_checkpoints(&mut self, me: Seat) {
        while let Some(vote) = self.racer_mut(me).poll_checkpoint() {
            self.tell(me, || format!("votes on checkpoint {}", vote.checkpoint.frame));
            if !self.checkpoints.contains(&vote.checkpoint) {
                self.checkpoints.push(vote.checkpoint);
            }
            self.accept(me, Word::Checkpoint(me, vote));
        }
        let now = time(self.tick);
        if let Some(frame) = self.racer_mut(me).poll_believed(now) {
            self.tell(me, || format!("believes the certificate of {frame}"));
            self.run.note(Sight::Belief, true);
            if self.cast.timely().contains(me) {
                self.believed.push((frame, self.racer(me).peer.height));
                self.check_beliefs();
            }
        }
    }

    fn complain_and_halt(&mut self, me: Seat) {
        let (now, racer) = (time(self.tick), self.racer(me));
        let is_stopped = racer.peer.halts.is_stopped();
        let accused = racer.accused(&self.streams, self.plan.long_suffering, now);
        if is_stopped && self.cast.timely().contains(me) {
            let turn = racer.peer.lineup.turn();
            let is_excused = |seat| self.racer(seat).overreached.contains(&turn);
            let wronged = (accused & self.cast.timely()).filter(|seat| !is_excused(seat));
            self.run.require(Claim::TimeToHalt, wronged.is_empty());
            self.run.note(Sight::MissingHalt, !accused.is_empty());
        }
        self.complain(me, accused);
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        if let Some(halt) = racer.poll_halt(&self.streams) {
            self.tell(me, || format!("halts after {}", halt.after));
            self.accept(me, Word::Halt(me, halt));
        }
    }

    fn complain(&mut self, me: Seat, accused: Seats) {
        for complaint in self.racer(me).complaints(&self.streams, accused) {
            self.tell(me, || {
                format!("complains of {} at {}", complaint.seat, complaint.checkpoint)
            });
            self.complaints.entry(complaint).or_default().insert(me);
            self.accept(me, Word::Complaint(me, complaint));
        }
        self.take_in(me);
    }

    fn deliberate(&mut self, me: Seat) {
        let (now, height) = (time(self.tick), self.racer(me).log.height());
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        let (ballots, relays) = racer.vote(&self.streams, now);
        let is_decided = racer.voter.agreement.decision().is_some();
        for say in &ballots {
            self.tell(me, || format!("says {say:?}"));
            let Say::Ballot(_, round, ballot) = say else { continue };
            let voters = self.ballots.entry((height, *round, ballot.clone())).or_default();
            voters.insert(me);
            if let Ballot::Precommit(ruling) = ballot
                && self.cast.carries(*voters)
            {
                self.rule(height, ruling.clone());
            }
        }
        for say in ballots.into_iter().chain(relays) {
            self.lines.send(me, Word::Vote(height, say), &mut self.rng);
        }
        if is_decided {
            self.accept(me, Word::Entry(height));
        }
    }

    /// Takes a ruling of which an entry could be assembled.
    fn rule(&mut self, height: Height, ruling: Ruling) {
        if let Some(ruled) = self.log.get(height as usize - 1) {
            return self.run.require(Claim::OneRuling, *ruled == ruling);
        }
        let tick = self.tick;
        self.run.tell(|| format!("{tick}: {ruling:?} is ruled"));
        if let Ruling::Strike(strike @ Strike { after, out, .. }) = ruling {
            self.run.require(Claim::RulingsStand, self.lineup.floor() <= Some(strike.halted()));
            let complained = |seat| {
                let mut all = self.complaints.iter().filter(|it| it.0.turn == self.lineup.turn());
                all.any(|(it, &by)| {
                    it.seat == seat
                        && self.cast.carries(by)
                        && after - it.checkpoint < 2 * i32::from(INTERVAL)
                })
            };
            let are_named = out.iter().all(complained);
            self.run.require(Claim::OnlyTheNamedAreStruck, are_named);
            self.note_strike(height, strike);
        }
        self.run.note(Sight::Strike, ruling.undoes_after().is_some());
        self.run.note(Sight::Resumption, !ruling.ends_turn());
        self.lineup.apply(&ruling);
        self.log.push(ruling);
        self.check_beliefs();
    }

    fn enact(&mut self, me: Seat) {
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        let (ruling, turn) = (&self.log[racer.peer.height], racer.peer.lineup.turn());
        let kept = racer.peer.released;
        let (backed, undone) = (racer.checkpoints.backed(), racer.enact(ruling, self.cast));
        self.run.note(Sight::VoidCertificate, racer.checkpoints.backed() < backed);
        self.run.note(Sight::Spared, undone.is_some_and(|frame| frame > kept));
        let undone = undone.filter(|&frame| frame <= kept);
        let races_on = undone.is_some_and(|frame| racer.peer.races_in(frame, &self.streams));
        // A seat that is struck still races in the frames that are kept.
        let races_on = races_on && !matches!(ruling, Ruling::Strike(it) if it.out.contains(me));
        self.run.note(Sight::Undone, undone.is_some());
        if self.cast.timely().contains(me) {
            self.run.require(Claim::OnlyTheStruckGoBack, !races_on);
            let waited = self.stopped.get(&turn).map_or(0, |since| self.tick - since);
            self.run.worst.0 = self.run.worst.0.max(waited);
        }
        let height = racer.peer.height;
        self.tell(me, || format!("enacts ruling {height}"));
    }

    fn check_beliefs(&mut self) {
        let stands = |&(frame, knew): &(Frame, usize)| {
            self.log[knew..].iter().filter_map(Ruling::undoes_after).all(|after| after >= frame)
        };
        let all_stand = self.believed.iter().all(stands);
        self.run.require(Claim::CertificatesStand, all_stand);
    }
}
