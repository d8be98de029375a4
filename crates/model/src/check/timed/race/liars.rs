//! The adversary of a race. It has the liars' keys, and may have any honest seat complain of any other.

use super::super::code::{Opinion, Progress};
use super::*;

#[derive(Debug)]
pub struct Plan {
    /// There is no vote. A ruling is made as soon as enough honest seats would accept it, which no
    /// agreement can outrun, and the liars choose which.
    pub by_decree: bool,
    /// The ticks in which anything may happen, and whether the liars then keep on until the turn is over.
    pub trouble: Tick,
    pub persists: bool,
    /// How many frames an honest seat waits for an input before it complains.
    pub long_suffering: i32,
    /// The deadlines and the extra delay of each seat.
    pub marks: PerSeat<Mark>,
    /// Those whom honest seats complain of for nothing.
    scapegoats: Seats,
    /// Those whom the liars never help to name.
    spared: Seats,
    /// Those who are shown the liars' cells and votes first, and their namings last.
    favourites: Seats,
    cells: Cells,
    /// In percent: how many verdicts say "lacked", and in how many ticks each thing is done.
    lacked: u32,
    alarm: u32,
    naming: u32,
    halt: u32,
    checkpoint: u32,
    ruling: u32,
    /// The tactics are drawn again so often.
    epoch: Tick,
    /// Instead, all goes well until the liars hold back their cells in one tick, and raise the alarm in another.
    ambush: Option<(Tick, Tick)>,
}

/// Who gets the liars' cells.
#[derive(Clone, Copy, Debug)]
enum Cells {
    All,
    Nobody,
    Favourites,
    /// One more frame at a time, to anyone.
    Drip,
}

impl Plan {
    pub fn draw(cast: Cast, has_delays: bool, rng: &mut Rng) -> Plan {
        let marks = PerSeat::usual(|_| {
            let mut deadlines = Deadlines::default();
            // The longest that a mark can give is half a second.
            cast.seats.iter().for_each(|seat| deadlines.set(seat, pick(rng, &[2, 3, 4, 4])));
            if has_delays && rng.bool() {
                // A frame here is most of the longest extra delay, and that is part of the half second.
                cast.seats.iter().for_each(|seat| deadlines.set(seat, pick(rng, &[0, 2, 3])));
                return Mark { deadlines, extra_delay: 1, ..Mark::default() };
            }
            Mark { deadlines, ..Mark::default() }
        });
        let favourites = some(rng, cast.honest(), 40);
        let any = some(rng, cast.seats, 30);
        let at = rng.usize(2..12);
        let ambush = (cast.heals.is_none() && rng.bool()).then(|| (at, at + rng.usize(..5)));
        let trouble = ambush.map_or(rng.usize(8..80), |(_, alarm)| alarm + rng.usize(4..40));
        Plan {
            ambush,
            by_decree: rng.bool(),
            trouble: cast.heals.map_or(trouble, |heals| heals + 1),
            persists: rng.bool(),
            long_suffering: rng.i32(4..=LEAD),
            marks,
            scapegoats: pick(rng, &[favourites, favourites, cast.liars, any]),
            spared: pick(rng, &[Seats::NONE, cast.liars]),
            favourites,
            cells: Cells::All,
            lacked: 0,
            alarm: 0,
            naming: 0,
            halt: 0,
            checkpoint: 0,
            ruling: 0,
            epoch: pick(rng, &[4, 8, 16, 32]),
        }
    }
}

impl Race {
    /// Draws the tactics, who crashes, and whom each seat hears. The last of those stay, for they may stall the race.
    pub(super) fn upset(&mut self) {
        if self.tick >= self.plan.trouble {
            return;
        }
        let (plan, rng) = (&mut self.plan, &mut self.rng);
        use Cells::*;
        if let Some((silence, alarm)) = plan.ambush {
            if self.tick == silence {
                plan.cells = pick(rng, &[Nobody, Nobody, Favourites, Drip]);
                (plan.lacked, plan.checkpoint) = (pick(rng, &[0, 50, 100]), pick(rng, &[10, 100]));
            }
            plan.alarm = if self.tick == alarm { 100 } else { 0 };
            (plan.naming, plan.halt, plan.ruling) = (100, 100, 50);
        } else if self.tick.is_multiple_of(plan.epoch) {
            plan.cells = pick(rng, &[All, All, Nobody, Favourites, Favourites, Drip]);
            plan.lacked = pick(rng, &[0, 0, 50, 100]);
            let mut rate = || pick(rng, &[0, 10, 30, 100, 100]);
            (plan.alarm, plan.naming, plan.halt) = (rate() / 3, rate(), rate());
            (plan.checkpoint, plan.ruling) = (rate(), rate());
        }
        self.alive = self.alive - some(rng, self.cast.mortal, 4);
        for me in self.alive {
            if self.cast.heals == Some(self.tick) || chance(&mut self.rng, 10) {
                self.racer_mut(me).in_touch = self.cast.in_touch(me, self.tick, &mut self.rng);
            }
        }
    }

    pub(super) fn lie(&mut self) {
        self.sign_cells();
        for me in self.alive {
            if self.tick < self.plan.trouble && chance(&mut self.rng, self.plan.alarm) {
                self.complain(me, self.plan.scapegoats.without(me));
            }
            let mut lies = Vec::new();
            self.show_cells(me, &mut lies);
            // They agree with whatever a favourite has decided, or anyone.
            if self.settled.is_some() && (self.plan.favourites.contains(me) || self.plan.epoch <= 8)
            {
                let roll = self.racer(me).peer.history.roll();
                let echo = |by| Word::Decided(by, roll.frame(), roll.digest());
                lies.extend(self.cast.liars.iter().map(echo));
            }
            if chance(&mut self.rng, self.plan.naming) && !self.plan.favourites.contains(me) {
                let named = self.complaints.iter().filter(|it| self.cast.carries(*it.1));
                let named = named.filter(|it| !self.plan.spared.contains(it.0.seat));
                lies.extend(named.map(|(&complaint, _)| Word::Naming(complaint)));
            }
            if chance(&mut self.rng, self.plan.halt) {
                self.sign_halts(me, &mut lies);
            }
            if chance(&mut self.rng, self.plan.checkpoint) {
                self.sign_checkpoints(me, &mut lies);
            }
            if chance(&mut self.rng, self.plan.ruling) && !self.cast.liars.is_empty() {
                self.sign_votes(me, &mut lies);
            }
            self.racer_mut(me).inbox.append(&mut lies);
        }
    }

    /// Makes a ruling that the liars can carry, or now and then one that the timely seats would by themselves.
    pub(super) fn decree(&mut self, with_lies: bool) {
        let height = self.log.len() as Height + 1;
        let is_level = |race: &Race, seat| race.racer(seat).log.height() == height;
        let is_lying = with_lies && chance(&mut self.rng, self.plan.ruling);
        if !self.plan.by_decree || !(is_lying || chance(&mut self.rng, 10)) {
            return;
        }
        let voters = self.alive.filter(|seat| is_level(self, seat));
        let rulings = self.rulings(voters, is_lying);
        let outlooks: Vec<_> =
            voters.iter().map(|it| self.racer(it).outlook(&self.streams)).collect();
        let accepting = |ruling: &Ruling| -> Seats {
            voters.iter().zip(&outlooks).filter(|it| it.1.accepts(ruling)).map(|it| it.0).collect()
        };
        let is_carried = |ruling: &Ruling| match is_lying {
            true => self.cast.carries(accepting(ruling)),
            false => (accepting(ruling) & self.cast.lasting()).len() >= self.cast.quorum(),
        };
        if let Some(ruling) = rulings.into_iter().find(is_carried) {
            self.rule(height, ruling);
            let first = one(&mut self.rng, self.cast.lasting() & voters);
            first.into_iter().for_each(|me| self.deliver(me, Word::Entry(height)));
        }
    }

    /// What `voters` would propose. Liars first try strikes of other seats, at other frames.
    fn rulings(&mut self, voters: Seats, is_lying: bool) -> Vec<Ruling> {
        let mut rulings = Vec::new();
        let stopped = voters.filter(|it| self.racer(it).peer.halts.is_stopped());
        for me in stopped.iter().filter(|_| is_lying) {
            let sure = self.racer(me).outlook(&self.streams).sure();
            let released = self.racer(me).peer.released;
            for frame in [released, sure, released, sure] {
                let after = frame + pick(&mut self.rng, &[-4, -2, -1, 0, 0, 0, 1, 2]);
                let (peer, outlook) = (&self.racer(me).peer, self.racer(me).outlook(&self.streams));
                let active = outlook.active_after(after).unwrap_or_default();
                let named = peer.halts.named(after) & active;
                let (fewer, any) =
                    (some(&mut self.rng, named, 50), some(&mut self.rng, active, 30));
                let out = pick(&mut self.rng, &[named, named, named, fewer, named | any]);
                let kept = pick(&mut self.rng, &[0, 0, 0, 1, 3]);
                let strike = Strike::bare(after + i32::from(kept), out);
                rulings.push(Ruling::Strike(Strike { kept, ..strike }));
            }
        }
        rulings.extend(
            voters.iter().filter_map(|it| self.racer(it).outlook(&self.streams).proposal()),
        );
        rulings
    }

    fn sign_cells(&mut self) {
        let front = self.alive.iter().map(|it| self.racer(it).clock).fold(Frame(0), Frame::max);
        for liar in self.cast.liars {
            let stream = Race::stream_mut(&mut self.streams, liar);
            while stream.signed() <= front + 2 {
                let lacked = some(&mut self.rng, self.cast.seats, self.plan.lacked);
                stream.sign(Mark { lacked, ..self.plan.marks[liar] });
            }
        }
    }

    /// Liars also pass on the cells of the untimely.
    fn show_cells(&mut self, me: Seat, lies: &mut Vec<Word>) {
        let mut frames = self.racer(me).held();
        for seat in self.cast.liars | some(&mut self.rng, self.cast.untimely, 10) {
            let signed = self.streams[&(seat, 0)].signed();
            frames[seat] = match self.plan.cells {
                Cells::All => signed,
                Cells::Favourites if self.plan.favourites.contains(me) => signed,
                Cells::Drip if chance(&mut self.rng, 20) => signed.min(frames[seat] + 1),
                _ => frames[seat],
            };
        }
        lies.push(Word::Cells(frames));
    }

    fn sign_halts(&mut self, me: Seat, lies: &mut Vec<Word>) {
        let peer = &self.racer(me).peer;
        let (turn, frames) = (peer.lineup.turn(), [peer.released, peer.history.frame()]);
        for by in self
            .cast
            .liars
            .iter()
            .filter(|_| self.racers[me].iter().any(|it| it.peer.halts.is_stopped()))
        {
            // The same lie each time, mostly, or the earliest would soon be all that counts.
            let mut rng =
                if chance(&mut self.rng, 3) { self.rng.fork() } else { self.habit(me, by, turn) };
            let after =
                pick(&mut rng, &frames) + pick(&mut rng, &[-20, -20, -3, -1, 0, 0, 1, 3, 20]);
            // Or each favourite is told its own frame, and the rest an early one.
            let flattery = frames[0] - if self.plan.favourites.contains(me) { 0 } else { 20 };
            let after = if self.plan.epoch == 4 { flattery } else { after };
            lies.push(Word::Halt(by, Halt::bare(turn, after)));
        }
    }

    /// Liars vote for the newest states that honest seats have, and now and then fill their places with others.
    fn sign_checkpoints(&mut self, me: Seat, lies: &mut Vec<Word>) {
        let is_favoured = self.plan.favourites.contains(me);
        let height = self.racer(me).log.height() + pick(&mut self.rng, &[0, 0, 1]);
        for &checkpoint in self.checkpoints.iter().rev().take(2) {
            let mut others = [checkpoint; 2];
            (others[0].inputs.0[0], others[1].inputs.0[1]) =
                (!checkpoint.inputs.0[0], !checkpoint.inputs.0[1]);
            let votes = match self.plan.lacked {
                _ if is_favoured => vec![checkpoint],
                0 => vec![],
                50 => vec![checkpoint],
                _ => others.to_vec(),
            };
            for by in self.cast.liars {
                lies.extend(votes.iter().map(|&checkpoint| {
                    Word::Checkpoint(by, CheckpointVote { checkpoint, height, fair: true })
                }));
            }
        }
    }

    /// Liars show any polka or entry that they can make, and vote with or against `me`.
    fn sign_votes(&mut self, me: Seat, lies: &mut Vec<Word>) {
        let (height, round) = (self.racer(me).log.height(), self.racer(me).voter.agreement.round());
        if height as usize <= self.log.len() && !self.plan.favourites.contains(me) {
            lies.push(Word::Entry(height));
        }
        if self.plan.by_decree {
            return;
        }
        let mut says = Vec::new();
        for ((_, round, ballot), &by) in self.ballots.iter().filter(|it| it.0.0 == height) {
            if let Ballot::Prevote(ruling) = ballot
                && self.cast.carries(by)
                && self.rng.bool()
            {
                says.push(Say::Polka(*round, ruling.clone(), by | self.cast.liars));
            }
        }
        let is_lying = self.rng.bool();
        let prevote = self.rulings(me.into(), is_lying).into_iter().next().map(Ballot::Prevote);
        for ballot in prevote.into_iter().chain([Ballot::GiveUp]) {
            says.extend(self.cast.liars.iter().map(|by| Say::Ballot(by, round, ballot.clone())));
        }
        lies.extend(says.into_iter().map(|say| Word::Vote(height, say)));
    }

    /// Dice that fall the same way all through a turn.
    fn habit(&self, me: Seat, liar: Seat, turn: Turn) -> Rng {
        let whom = if self.plan.epoch > 8 { me.index() } else { 0 };
        let run = self.plan.marks[liar]
            .deadlines
            .0
            .0
            .map(u64::from)
            .iter()
            .fold(0, |sum, it| sum << 8 | it);
        Rng::with_seed(run << 24 | u64::from(turn) << 8 | (8 * whom + liar.index()) as u64).fork()
    }
}
