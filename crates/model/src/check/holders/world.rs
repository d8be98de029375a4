//! The world: the honest processes, the liars, the rulings that they can make, and the frames that games have been given.

use fastrand::Rng;
use itertools::Itertools;
use skidline_sync::wire::{Cell, Decision, Digest, Lineup, MOST_HELD, Mark, Ruling, Strike, Terms};
use skidline_sync::{Change, Frame, PerSeat, Seat, Seats, Why};

use super::Design;
use super::code::{Halt, Progress, Roll, had};
use super::process::{Grounds, Process, step};
use super::signed::{BASE, FARTHEST_VERDICT, Group, Log, Public, Step};
use super::strike::{Voter, is_kept};
use crate::check::log::{admission, start};
use crate::check::sample::{Run, chance, one, pick, some};
use crate::check::stream::StreamId;
use crate::check::{Claim, Sight};

/// How a run begins, and what its seats are inclined to.
#[derive(Clone, Debug, Default)]
pub struct Opening {
    pub liars: Seats,
    /// How many inputs of each seat were dropped just before the base. Thirty have suspended it.
    pub drops: PerSeat<i32>,
    pub delayed: Seats,
    /// Those whose games are too far behind for them to sign much more.
    pub lagging: Seats,
    /// Once suspended, these are removed, and those are readmitted.
    pub doomed: Seats,
    pub welcome: Seats,
    /// The processes that are shown the second version of a fork.
    pub far_side: Group,
    /// What the liars' marks are drawn from.
    pub seed: u64,
}

impl Opening {
    /// A mark with no verdicts.
    fn blank(&self, seat: Seat) -> Mark {
        Mark { extra_delay: self.delayed.contains(seat).into(), ..Mark::default() }
    }
}

/// A frame that some game has been given.
struct Settled {
    digest: Digest,
    played: Seats,
    counted: Seats,
    /// The seats whose first lives have settled it, and every seat once a second life has.
    by: Seats,
    height: usize,
    /// How many reports had been sent by then.
    reports: usize,
}

/// Who had settled a frame that is undone, and the height of the first log by which anyone did.
type Loss = (Seats, usize);

pub struct World {
    pub public: Public,
    pub opening: Opening,
    base: Roll,
    pub processes: Vec<Process>,
    /// The namings of this turn, and every halt that an honest process has signed in it.
    pub named: Seats,
    pub halts: Vec<(Seat, Halt)>,
    /// The honest voters of each ruling that names a frame. Only they are sure to hold the cells up to there.
    pub vouchers: Vec<Vec<StreamId>>,
    settled: Vec<Settled>,
    rng: Rng,
    /// More has gone wrong than any rule withstands, so nothing more is claimed.
    is_excused: bool,
    pub run: Run,
}

impl World {
    pub fn new(design: Design, opening: Opening, mut run: Run) -> World {
        run.tell(|| format!("{opening:?}"));
        let seats = Seats::first(design.seats);
        let mut base = Roll::new(seats, seats);
        while base.frame() < BASE {
            let cell = |seat| {
                let is_dropped = (2..2 + opening.drops[seat]).contains(&(BASE - base.frame()));
                let mark = opening.blank(seat);
                (base.active().contains(seat) && !is_dropped).then_some(Cell { value: 0, mark })
            };
            base = step(&base, &PerSeat::from_fn(cell));
        }
        let mut lineup = Lineup::new(seats);
        lineup.apply(&start());
        let log = Log { lineup, strikes: Vec::new(), admitted: PerSeat::default(), spares: BASE };
        let (streams, reports) = Default::default();
        let (logs, obliging, limit) = (vec![log], opening.liars, Frame::NEVER);
        let lagging = (opening.lagging, BASE + FARTHEST_VERDICT);
        let mut world = World {
            public: Public { design, streams, logs, reports, obliging, limit, lagging },
            rng: Rng::with_seed(opening.seed),
            opening,
            base,
            processes: Vec::new(),
            named: Seats::NONE,
            halts: Vec::new(),
            vouchers: Vec::new(),
            settled: Vec::new(),
            is_excused: false,
            run,
        };
        (seats - world.opening.liars).iter().for_each(|seat| world.launch(seat, 0));
        world
    }

    pub fn is_over(&self) -> bool {
        self.is_excused || self.run.broken.is_some()
    }

    pub fn settled_up_to(&self) -> Frame {
        BASE + self.settled.len() as i32
    }

    /// The living processes of `group`.
    pub fn among(&self, group: Group) -> Vec<usize> {
        let is_in = |it: &Process| it.is_alive && group.0[usize::from(it.term)].contains(it.seat);
        self.processes.iter().positions(is_in).collect()
    }

    pub fn take(&mut self, step: Step) {
        if self.is_over() {
            return;
        }
        self.run.tell(|| format!("{step:?}"));
        let (all, seen) = (Group::from(Seats::ALL), self.progress());
        let last =
            |signed: Frame, cells: i32| (signed + cells).min(BASE + self.public.design.frames);
        let mut touched = Group::default();
        match step {
            Step::Sign(group, cells) => {
                let signed = |id| self.public.stream(id).signed();
                let due = |&it: &usize| last(signed(self.processes[it].id()), cells);
                let honest = self.among(group).into_iter().map(|it| (it, due(&it))).collect_vec();
                let liars = self.opening.liars.iter().map(|it| (it, last(signed((it, 0)), cells)));
                liars.collect_vec().into_iter().for_each(|(liar, due)| self.lie(liar, due));
                honest.into_iter().for_each(|(index, due)| self.sign(index, due));
                touched = group;
            }
            Step::Give(seats, group, cells) => {
                for index in self.among(group) {
                    self.processes[index].fetch(&self.public, (seats, cells), |_, _| true);
                }
                touched = group;
            }
            Step::Report(from, to) | Step::Presence(from, to) => {
                self.exchange(from, to, matches!(step, Step::Presence(..)));
                touched = to;
            }
            Step::Replay(to, eighths) => {
                self.deliver(0..self.public.reports.len() * eighths / 8, to);
                touched = to;
            }
            Step::Learn(group) => {
                self.learn(group);
                touched = group;
            }
            Step::Name(seats, group) => {
                self.name(seats, group);
                touched = group;
            }
            Step::Strike(choice) => {
                let open = self.open_strikes(false);
                let revives = open.iter().any(|(it, _, voters)| self.revives(it, voters));
                self.run.require(Claim::DropsStand, !revives);
                if let Some((strike, active, voters)) =
                    open.get(choice % open.len().max(1)).cloned()
                {
                    self.vouchers.push(voters);
                    self.strike(strike, active);
                }
            }
            Step::Resume => _ = self.resume(),
            Step::Record => _ = self.record(),
            Step::Launch(seat) if self.lives(seat) == 1 => self.launch(seat, 1),
            Step::Admit(seat) if self.lives(seat) == 2 => self.admit(seat),
            Step::Launch(_) | Step::Admit(_) => {}
            Step::Crash(group) => {
                self.among(group).into_iter().for_each(|it| self.processes[it].is_alive = false);
            }
        }
        self.among(touched).into_iter().for_each(|index| self.attend(index));
        if self.progress() != seen && !self.among(all).is_empty() {
            self.look_for_harm();
        }
    }

    /// What has to change before a strike can do harm that it couldn't before.
    fn progress(&self) -> (usize, usize) {
        let votes = |it: &&Process| self.is_voter(it) && it.heir.is_past;
        (self.settled.len(), self.processes.iter().filter(votes).count())
    }

    fn lives(&self, seat: Seat) -> usize {
        self.processes.iter().filter(|it| it.seat == seat).count()
    }

    fn launch(&mut self, seat: Seat, term: u8) {
        let side = self.opening.far_side.0[usize::from(term)].contains(seat).into();
        self.processes.push(Process::new((seat, term), side, self.base.clone()));
    }

    pub fn sign(&mut self, index: usize, due: Frame) {
        let (mark, (seat, term)) =
            (self.opening.blank(self.processes[index].seat), self.processes[index].id());
        let due = due.min(self.public.signable(seat));
        let (process, Opening { doomed, welcome, .. }) =
            (&mut self.processes[index], &self.opening);
        while process.is_admitted(&self.public) && self.public.stream((seat, term)).signed() < due {
            let cell = process.sign(&self.public, mark, [*doomed, *welcome]);
            self.public.streams[seat][usize::from(term)].sign([cell; 2]);
        }
    }

    fn lie(&mut self, liar: Seat, due: Frame) {
        let (blank, &Opening { doomed, welcome, .. }) = (self.opening.blank(liar), &self.opening);
        let ready = Terms::from_fn(|it| welcome.contains(it).then(|| self.public.log().latest(it)));
        let mark = Mark { unheard: doomed, expired: doomed, ready, ..blank };
        let (rng, stream) = (&mut self.rng, &mut self.public.streams[liar][0]);
        // It keeps to one mind for as long as it signs at one go.
        let any = some(rng, Seats::USUAL | Seats::first(self.public.design.seats), 30);
        let lacked = pick(rng, &[Seats::NONE, Seats::NONE, Seats::ALL, any]);
        let cell = Cell { value: 0, mark: Mark { lacked, ..mark } };
        let other = match self.public.design.forks && chance(rng, 30) {
            true if rng.bool() => Cell { value: 1, ..cell },
            true => Cell { value: 0, mark: Mark { lacked: Seats::ALL - lacked, ..mark } },
            false => cell,
        };
        while stream.signed() < due {
            stream.sign([cell, other]);
        }
    }

    pub fn exchange(&mut self, from: Group, to: Group, is_presence: bool) {
        let first = self.public.reports.len();
        for index in self.among(from) {
            self.public.reports.push(self.processes[index].report(&self.public, is_presence));
        }
        self.deliver(first..self.public.reports.len(), to);
    }

    fn deliver(&mut self, reports: std::ops::Range<usize>, to: Group) {
        for (index, report) in self.among(to).into_iter().cartesian_product(reports) {
            if self.public.reports[report].by.0 != self.processes[index].seat {
                self.processes[index].hear(&self.public, report);
            }
        }
    }

    pub fn learn(&mut self, group: Group) {
        for index in self.among(group) {
            let process = &mut self.processes[index];
            while process.is_alive && process.height + 1 < self.public.logs.len() {
                process.learn(&self.public);
            }
        }
    }

    pub fn name(&mut self, seats: Seats, group: Group) {
        self.named = self.named | seats;
        for index in self.among(group) {
            let is_in_turn = self.is_in_turn(&self.processes[index]);
            self.processes[index].is_stopped |= is_in_turn && !self.named.is_empty();
        }
    }

    fn is_in_turn(&self, process: &Process) -> bool {
        process.log(&self.public).lineup.turn() == self.public.log().lineup.turn()
    }

    /// Whether it votes at the present height. One that is dead may have done so before it died.
    pub fn is_voter(&self, process: &Process) -> bool {
        process.height + 1 == self.public.logs.len()
            && process.is_admitted(&self.public)
            && self.public.log().lineup.members().contains(process.seat)
    }

    fn carries(&self, honest: usize) -> bool {
        let lineup = &self.public.log().lineup;
        honest > 0 && honest + (self.public.obliging & lineup.members()).len() >= lineup.quorum()
    }

    /// Has a process decide, halt and release all that it can.
    pub fn attend(&mut self, index: usize) {
        let is_in_turn = self.is_in_turn(&self.processes[index]);
        let (public, process) = (&self.public, &mut self.processes[index]);
        process.decide(public);
        process.inherit(public);
        if process.is_stopped && process.heir.is_past && process.halt.is_none() {
            process.halt = Some(process.halt_here(public));
            self.halts.extend(process.halt.filter(|_| is_in_turn).map(|it| (process.seat, it)));
        }
        while !self.is_over()
            && let Some(grounds) = self.processes[index].grounds(&self.public)
        {
            self.release(index, grounds);
        }
    }

    fn release(&mut self, index: usize, grounds: Grounds) {
        let frame = self.processes[index].released + 1;
        self.processes[index].released = frame;
        let (public, process, run) = (&self.public, &self.processes[index], &mut self.run);
        run.tell(|| format!("    {:?} releases {frame} on {grounds:?}", process.id()));
        let roll = process.at(frame).expect("it has decided that");
        let by = if process.term == 0 { process.seat.into() } else { Seats::ALL };
        if let Some(settled) = self.settled.get_mut((frame - BASE - 1) as usize) {
            if settled.digest == roll.digest() {
                settled.by = settled.by | by;
            } else {
                let loss = (settled.by, settled.height.min(process.height));
                self.judge_loss(loss);
            }
            return;
        }
        let before = process.after(public, frame - 1);
        for seat in roll.dropped() {
            let (bench, jurors) = (process.bench(public, None), before.jurors().without(seat));
            let lacking = jurors.filter(|by| had(&before, by, seat, &bench) == Some(false));
            run.require(
                Claim::ADropTakesAQuorum,
                lacking.len() >= before.quorum().min(jurors.len()),
            );
            run.note(
                Sight::Outvoted,
                jurors.iter().any(|by| had(&before, by, seat, &bench) == Some(true)),
            );
        }
        run.note(Sight::Drop, !roll.dropped().is_empty());
        run.note(Sight::OnHolders, grounds == Grounds::Holders);
        run.note(
            Sight::OnPromises,
            public.design.takes_promises && process.needs_promises(public, &before),
        );
        run.note(
            Sight::Readmission,
            roll.active().iter().any(|it| roll.since(it) == Some(frame + 1)),
        );
        let (digest, played, counted) =
            (roll.digest(), roll.played(), roll.played() - roll.dropped());
        self.settled.push(Settled {
            digest,
            played,
            counted,
            by,
            height: process.height,
            reports: public.reports.len(),
        });
        let unknown = &public.log().strikes[process.log(public).strikes.len()..];
        if unknown.iter().any(|it| self.loss(it).is_some()) {
            self.judge_loss((by, process.height));
        }
    }

    /// A frame has been lost, to a strike that its games lacked or to a fork.
    fn judge_loss(&mut self, loss: Loss) {
        let since = &self.public.log().strikes[self.public.logs[loss.1].strikes.len()..];
        let struck = since.iter().fold(Seats::NONE, |all, it| all | it.out);
        let rolls = self.processes.iter().flat_map(|it| it.rolls().iter());
        let active = rolls.fold(Seats::ALL, |all, it| all & it.active()) - struck;
        self.is_excused = self.excuses(loss, active);
        self.run.require(Claim::SettledIsFinal, self.is_excused);
    }

    /// The first settled frame that `strike` undoes.
    fn loss(&self, strike: &Strike) -> Option<Loss> {
        let is_undone = |&(frame, it): &(Frame, &Settled)| {
            is_kept(strike, frame) && it.counted != it.played
                || frame == strike.after + 1 && !(it.played & strike.out).is_empty()
        };
        let mut frames = (1..).map(|it| BASE + it).zip(&self.settled);
        frames.find(is_undone).map(|(_, it)| (it.by, it.height))
    }

    /// Whether `strike` keeps a frame that one of its `voters` has decided with a drop.
    fn revives(&self, strike: &Strike, voters: &[StreamId]) -> bool {
        let voters = self.processes.iter().filter(|it| voters.contains(&it.id()));
        let mut rolls = voters.flat_map(Process::rolls);
        rolls.any(|it| is_kept(strike, it.frame()) && !it.dropped().is_empty())
    }

    /// Whether the argument gives up a frame, if a strike leaves these seats `active`.
    fn excuses(&self, (by, height): Loss, active: Seats) -> bool {
        let (liars, restarted) = (self.opening.liars, Seats::ALL.filter(|it| self.lives(it) == 2));
        let has_too_many_faults = |log: &Log| {
            let members = log.lineup.members();
            let faulty = (members - active) | (liars | restarted) & members;
            (liars & members).len() > usize::from(members.len() >= 4)
                && faulty.len() > members.len() / 2
        };
        let is_forgotten = restarted.len() >= 2 && (by - restarted).is_empty();
        is_forgotten || self.public.logs[height..].iter().any(has_too_many_faults)
    }

    /// Fails if a quorum could undo a settled frame, were everyone named now.
    fn look_for_harm(&mut self) {
        let is_harmful = |&(strike, active, _): &(Strike, Seats, _)| {
            self.loss(&strike).is_some_and(|it| !self.excuses(it, active - strike.out))
        };
        if let Some((strike, ..)) = self.open_strikes(true).into_iter().find(is_harmful) {
            self.run.tell(|| format!("a quorum would vote for {strike:?}"));
            self.run.require(Claim::SettledIsFinal, false);
        }
    }

    /// The strikes that a quorum would vote for, each with the seats that are active before it and its honest voters.
    ///
    /// With `at_worst`, all who may halt do so at once, every seat is named, and only strikes before a settled frame are given.
    fn open_strikes(&self, at_worst: bool) -> Vec<(Strike, Seats, Vec<StreamId>)> {
        let (public, seats) = (&self.public, Seats::first(self.public.design.seats));
        let halt = |it: &Process| {
            let may_halt = at_worst && it.heir.is_past && self.is_in_turn(it);
            it.halt.filter(|_| self.is_in_turn(it)).or(may_halt.then(|| it.halt_here(public)))
        };
        let halted = self.processes.iter().filter_map(|it| Some((it, halt(it)?))).collect_vec();
        let honest = halted.iter().map(|(process, halt)| (process.seat, *halt));
        let others =
            honest.chain(public.obliging.iter().map(|it| (it, Halt::bare(0, BASE)))).collect_vec();
        let (floor, end) =
            (public.log().floor(), if at_worst { self.settled_up_to() } else { Frame::NEVER });
        let named = if at_worst { seats } else { self.named };
        let voters = halted.iter().filter(|it| self.is_voter(it.0));
        let voters = voters.map(|&(it, own)| Voter::new((public, it), named, (own, &others)));
        let (voters, mut open) = (voters.collect_vec(), Vec::new());
        let frames = others.iter().map(|it| it.1.after.max(floor)).filter(|&it| it < end);
        for halted in frames.sorted().dedup() {
            let mut prospects = voters.iter().map(|it| it.prospects(halted)).collect_vec();
            for (after, kept) in (halted.0..=end.0).map(Frame).zip(0..=MOST_HELD) {
                let able = voters
                    .iter()
                    .zip(&mut prospects)
                    .filter_map(|(it, next)| Some((it, next.next()?)));
                let able = able.collect_vec();
                if !self.carries(able.len()) {
                    break;
                }
                let active = able[0].1.active();
                for short in seats {
                    let nobody = Strike { kept, after, short, out: Seats::NONE };
                    let unbound = able
                        .iter()
                        .map(|(it, next)| (it.process.seat, it.halts.unbound(&nobody, next)));
                    let willing =
                        unbound.filter(|it| !it.1.contains(it.0)).map(|it| it.1).collect_vec();
                    if !self.carries(willing.len()) {
                        continue;
                    }
                    let needed = willing.into_iter().fold(Seats::NONE, |all, it| all | it);
                    let most = match at_worst {
                        true if needed.is_empty() => active.iter().take(1).collect(),
                        true => needed,
                        false => named & active,
                    };
                    for out in [most, needed & most] {
                        let strike = Strike { out, ..nobody };
                        let votes =
                            able.iter().filter(|(it, next)| it.halts.is_fair(&strike, next));
                        let votes = votes.map(|it| it.0.process.id()).collect_vec();
                        open.extend(self.carries(votes.len()).then_some((strike, active, votes)));
                    }
                }
            }
        }
        open
    }

    pub fn strike(&mut self, strike: Strike, active: Seats) {
        if let Some(loss) = self.loss(&strike) {
            self.is_excused = self.excuses(loss, active - strike.out);
            self.run.require(Claim::SettledIsFinal, self.is_excused);
        }
        self.run.tell(|| format!("    {strike:?}"));
        self.run.note(Sight::Strike, true);
        self.run.note(Sight::Kept, strike.kept > 0);
        (self.named, self.halts) = Default::default();
        let log = self.rule(&Ruling::Strike(strike), strike.halted());
        log.strikes.push(strike);
    }

    fn rule(&mut self, ruling: &Ruling, spares: Frame) -> &mut Log {
        let mut log = Log { spares, ..self.public.log().clone() };
        log.lineup.apply(ruling);
        self.run.tell(|| format!("    {ruling:?}"));
        self.public.logs.push(log);
        self.public.logs.last_mut().expect("it has just been added")
    }

    fn admit(&mut self, seat: Seat) {
        let (log, height) = (self.public.log(), self.public.logs.len());
        // The rest must be a quorum, which in a duel they are not.
        let members = log.lineup.members();
        if log.latest(seat) == 0 && members.contains(seat) && members.len() > log.lineup.quorum() {
            // It is admitted in any case, as it may be beside members that can give no word.
            self.would_replace(seat);
            self.rule(&admission(seat, 1), Frame::NEVER).admitted[seat] = height;
        }
    }

    /// Whether a quorum that waits for witnesses would replace the process of `seat`. Fails if that is too soon, with no liar to pose as one.
    pub fn would_replace(&mut self, seat: Seat) -> bool {
        let (public, lineup) = (&self.public, &self.public.log().lineup);
        let others = self.processes.iter().filter(|it| it.seat != seat);
        // A seat is replaced only once it has been silent for longer than a report stays fresh.
        let since =
            self.settled.iter().rfind(|it| it.counted.contains(seat)).map_or(0, |it| it.reports);
        let votes = |it: &&Process| {
            self.is_voter(it) && it.heir.is_past && it.has_witnesses(public, seat, since)
        };
        let is_carried = self.carries(others.clone().filter(votes).count());
        let is_owed = is_carried && self.opening.liars.is_empty();
        let frames = self.settled.iter().zip(1..);
        for (settled, nth) in frames.filter(|it| is_owed && it.0.counted.contains(seat)) {
            // No strike undoes a frame with no drop whose cells a halt holds.
            let has_it = |it: &&Process| {
                let has = |of| it.follows(public, &it.present(public), of).1 >= BASE + nth;
                it.frame() >= BASE + nth
                    || settled.counted == settled.played && settled.counted.iter().all(has)
            };
            let witnesses: Seats = others.clone().filter(has_it).map(|it| it.seat).collect();
            let witnesses = witnesses & lineup.members();
            self.run.require(
                Claim::FramesHaveWitnesses,
                witnesses.len() > lineup.members().len() - lineup.quorum(),
            );
            self.run.note(Sight::Witnessed, true);
        }
        is_carried
    }

    /// Makes a ruling that a quorum proposes alike. Says whether there was one.
    fn vote(&mut self, proposal: impl Fn(&Process, &Public) -> Option<Ruling>) -> bool {
        let voters = self.processes.iter().filter(|it| it.is_alive && self.is_voter(it));
        let all =
            voters.filter_map(|it| Some((it.id(), proposal(it, &self.public)?))).collect_vec();
        let votes = |ruling| all.iter().filter(|it| it.1 == ruling).map(|it| it.0).collect_vec();
        let mut rulings = all.iter().map(|it| (&it.1, votes(it.1.clone())));
        let Some((ruling, voters)) = rulings.find(|it| self.carries(it.1.len())) else {
            return false;
        };
        self.rule(ruling, Frame::NEVER);
        self.vouchers.push(voters);
        true
    }

    pub fn resume(&mut self) -> bool {
        let proposal = |process: &Process, public: &Public| {
            let roll = process.present(public);
            let terms = process.returning(public, &roll, roll.suspended());
            let is_enough = (roll.active() | terms.seats()).len() >= roll.quorum();
            (roll.stands_still() && is_enough && process.sure(public) == roll.frame())
                .then_some(Ruling::Resume { frame: roll.frame(), terms })
        };
        let is_made = self.vote(proposal);
        self.run.note(Sight::Resumption, is_made);
        is_made
    }

    /// Records the first removals that the log lacks.
    pub fn record(&mut self) -> bool {
        let proposal = |process: &Process, public: &Public| {
            let settled = process.rolls().iter().take_while(|it| it.frame() <= process.released);
            let members = public.log().lineup.members();
            let mut removals = settled.map(|it| (it.frame(), members - it.members()));
            let (frame, removed) = removals.find(|it| !it.1.is_empty())?;
            let remove = |seat| Decision::new(seat, Change::Remove, frame, Why::TimedOut);
            Some(Ruling::Record {
                frame,
                decisions: removed.iter().map(remove).collect(),
                finishers: Vec::new(),
            })
        };
        let is_made = self.vote(proposal);
        self.run.note(Sight::Removal, is_made);
        is_made
    }

    /// A halt for a liar to sign before it falls silent, or none.
    pub fn false_halt(&mut self) -> Option<Halt> {
        let honest = self.processes.iter().map(|it| it.seat).collect();
        let near = one(&mut self.rng, honest)
            .and_then(|seat| self.processes.iter().find(|it| it.seat == seat));
        let (rng, near) = (&mut self.rng, near?.frame());
        let holds = match rng.u32(..3) {
            0 => [0; _],
            1 => [u8::MAX; _],
            _ => std::array::from_fn(|_| rng.u8(..4)),
        };
        let after = (near + rng.i32(-2..=2)).max(BASE);
        chance(rng, 70).then_some(Halt { holds: PerSeat(holds), ..Halt::bare(0, after) })
    }
}
