//! One unbroken showing of the race, from the start or from a snapshot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use skidline_protocol::wire::{
    CheckpointCertificate, Claim, Decision, History, Log, Roll, Rules, Snapshot, confirm_end,
};
use skidline_sync::{
    Event, FRAMES_PER_SECOND, Frame, Game, Input, LoadReason, Outcome, Roster, Seats, Statement,
    Time,
};

use super::cells::{Cells, Fit};
use super::{Fault, Lie, Rulings};
use crate::tape::{LONGEST_HOLD, Tape};

/// It shows at most this many intervals beyond the last certificate that its state has matched, and decides
/// as many beyond the newest. So a feed can't hide for long that it has led the spectator astray.
const UNCERTIFIED: i32 = 4;
/// Cells further ahead of the screen are not kept. All that a feed has held back comes at once with the result.
const MOST_AHEAD: i32 = 2 * LONGEST_HOLD.as_secs() as i32 * FRAMES_PER_SECOND;

pub struct Screening<G: Game> {
    seats: usize,
    cells: Cells,
    /// From the frame on the screen to the last that is decided, and the furthest that this has been.
    history: History,
    furthest: Frame,
    frame: Frame,
    /// Before that frame, and after it.
    states: [G::State; 2],
    is_over: bool,
    has_confirmed: bool,
    /// The frames of the newest certificate, and of the newest that this game's state has matched.
    certified: Frame,
    matched: Frame,
    /// Certificates and this game's own snapshots, each waiting for the other.
    certificates: BTreeMap<Frame, CheckpointCertificate>,
    snapshots: VecDeque<Snapshot>,
}

impl<G: Game> Screening<G> {
    pub fn new(state: G::State, history: History, roster: &Roster, tape: &mut Tape) -> Self {
        let frame = history.frame().max(Frame::START);
        tape.splice(Some(history.frame()));
        Screening {
            seats: roster.seats().len(),
            cells: Cells::default(),
            furthest: history.frame(),
            history,
            frame,
            states: [state.clone(), state],
            is_over: false,
            has_confirmed: false,
            certified: frame,
            matched: frame,
            certificates: BTreeMap::new(),
            snapshots: VecDeque::new(),
        }
    }

    /// From a snapshot that has been checked against its certificate.
    pub fn load(
        game: &mut G,
        (certificate, snapshot): (CheckpointCertificate, Snapshot),
        (roster, rules): (&Roster, Rules),
        tape: &mut Tape,
        now: Time,
    ) -> Option<Self> {
        let mut history = History::new(rules, Roll::new(Seats::NONE, Seats::NONE));
        history.load(snapshot.history())?;
        let state = game.load(snapshot.saved())?;
        let is_over = game.ranking(&state).is_some();
        let screening = Screening { is_over, ..Screening::new(state, history, roster, tape) };
        game.notice(Event::Loaded { snapshot: certificate.certified(), why: LoadReason::Rejoin });
        tape.handle_snapshot(certificate, snapshot.into(), now);
        Some(screening)
    }

    pub fn shown(&self) -> (Frame, [&G::State; 2]) {
        (self.frame, self.states.each_ref())
    }

    pub fn decided(&self) -> Frame {
        self.history.frame()
    }

    /// It needs nothing of a feed up to this frame. That stops short of the last certificate that could let it go on.
    pub fn has_up_to(&self) -> Frame {
        self.decided().min(self.on_trust_after(self.certified) - 1)
    }

    fn on_trust_after(&self, certified: Frame) -> Frame {
        certified.max(Frame(0)) + UNCERTIFIED * self.history.rules().interval
    }

    pub fn ahead(&self) -> u32 {
        if self.is_over { 0 } else { (self.decided() - self.frame).max(0) as u32 }
    }

    pub fn has_confirmed(&self) -> bool {
        self.has_confirmed
    }

    /// Whether every frame of the race is decided. A void one goes as far as it happens to.
    pub fn reaches(&self, statement: &Statement) -> bool {
        last_frame(statement).is_none_or(|last| self.decided() >= last)
    }

    pub fn handle_claim(
        &mut self,
        claim: Claim,
        Rulings { log, context }: &Rulings,
        tape: &mut Tape,
        now: Time,
    ) -> Result<(), Fault> {
        if !claim.is_well_formed() || log.lineup().term(claim.seat(), claim.term()).is_none() {
            return Err(Lie::Inputs.into());
        }
        // The countdown's cells are needed until there is a frame on the screen.
        let after = if self.frame > Frame::START { self.frame } else { Frame(i32::MIN) };
        let is_near = (claim.last() - self.frame).unsigned_abs() <= MOST_AHEAD as u32;
        match self.cells.fit(&claim, after) {
            Fit::Known => {}
            _ if !claim.verify(context) => return Err(Lie::Inputs.into()),
            // The seat has signed both. Only a quorum can say which it raced with.
            Fit::Contradicts => return Err(Fault::Strayed(self.frame)),
            Fit::Adds if is_near => {
                self.cells.add(&claim, after);
                tape.handle_claim(claim, now);
            }
            Fit::Adds => {}
        }
        Ok(())
    }

    pub fn handle_certificate(
        &mut self,
        certificate: CheckpointCertificate,
        Rulings { log, context }: &Rulings,
        tape: &mut Tape,
        now: Time,
    ) -> Result<(), Fault> {
        let frame = certificate.body.frame;
        // A strike that the feed had yet to hear of may have taken an honest certificate's quorum.
        if frame <= self.certified
            || log.was_quorum(certificate.signers()) && !certificate.has_quorum(log)
        {
            return Ok(());
        } else if !certificate.verify(log, context) {
            return Err(Lie::Certificate.into());
        }
        self.certified = frame;
        tape.handle_certificate(certificate.clone(), now);
        self.certificates.insert(frame, certificate);
        Ok(())
    }

    pub fn handle_strike(&mut self, after: Frame) -> Result<(), Fault> {
        if after.max(Frame::START) < self.frame {
            return Err(Fault::Strayed(self.frame));
        }
        self.history.handle_strike(after);
        self.certificates.retain(|&frame, _| frame <= after);
        self.certified = self.certified.min(after.max(Frame::START));
        Ok(())
    }

    /// Decides what frames it can, and says how many of them it never had before.
    pub fn decide(&mut self, log: &Log, statement: Option<&Statement>) -> u32 {
        let last = statement.and_then(last_frame);
        let limit = last.unwrap_or(self.on_trust_after(self.certified));
        self.history.advance(&self.cells.evidence(log.lineup(), last), limit);
        let gained = (self.decided() - self.furthest).max(0);
        self.furthest = self.furthest + gained;
        gained as u32
    }

    /// Shows the next frame, if there is one, and holds the state against any certificate.
    pub fn step(&mut self, game: &mut G, tape: &mut Tape, now: Time) -> Result<(), Fault> {
        let frame = self.frame + 1;
        let Some(roll) = self.history.at(frame).filter(|_| !self.is_over) else { return Ok(()) };
        if frame > self.on_trust_after(self.matched) {
            return Err(Fault::Strayed(self.frame));
        }
        let bits = roll.inputs().0;
        let inputs =
            Vec::from_iter(bits[..self.seats].iter().map(|it| it.map(G::Input::from_bits)));
        let [previous, state] = &mut self.states;
        previous.clone_from(state);
        game.step(state, frame, &inputs);
        if !roll.dropped().is_empty() {
            game.notice(Event::Dropped { frame, seats: roll.dropped() });
        }
        game.settled(frame, &inputs, state);
        (self.frame, self.is_over) = (frame, game.ranking(state).is_some());
        if self.is_over || self.history.rules().is_checkpoint(frame) {
            let (mut saved, history) = (Vec::new(), self.history.save(frame).unwrap_or_default());
            game.save(state, &mut saved);
            self.snapshots.push_back(Snapshot::new(roll, &game.standings(state), saved, &history));
            self.snapshots.drain(..self.snapshots.len().saturating_sub(UNCERTIFIED as usize + 1));
        }
        self.history.forget_before(frame);
        self.cells.forget_up_to(frame);
        self.compare(game, tape, now)
    }

    /// Whether it has shown all that there is of the race that `statement` ends.
    pub fn end(&mut self, game: &G, log: &Log, statement: &Statement) -> Result<bool, Fault> {
        let Some(last) = last_frame(statement) else { return Ok(self.ahead() == 0) };
        let roll = self.history.at(self.frame).filter(|_| self.is_over || self.frame >= last);
        let Some(roll) = roll else { return Ok(false) };
        confirm_end(game, (self.frame, &self.states[1]), statement, (log, roll))
            .or(Err(Fault::Strayed(self.frame)))?;
        self.has_confirmed = true;
        Ok(true)
    }

    /// Tells the game of the log's decisions, from the one numbered `told`, as the screen comes to each.
    pub fn announce(&self, game: &mut G, log: &Log, told: &mut usize, all: bool) {
        let decisions = (0..log.height()).flat_map(|height| log.decisions(height)).skip(*told);
        let is_due = |decision: &Decision| all || decision.frame <= self.frame + 1;
        for Decision { seat, change, frame, why } in decisions.take_while(is_due) {
            game.notice(Event::Ruled { seat, change, frame, why });
            *told += 1;
        }
    }

    pub fn compare(&mut self, game: &mut G, tape: &mut Tape, now: Time) -> Result<(), Fault> {
        while let Some(first) = self.certificates.first_entry().filter(|it| *it.key() <= self.frame)
        {
            let certificate = first.remove();
            while self
                .snapshots
                .pop_front_if(|it| it.checkpoint.frame < certificate.body.frame)
                .is_some()
            {}
            let own = self.snapshots.pop_front().filter(|own| own.checkpoint == certificate.body);
            let own = Arc::new(own.ok_or(Fault::Strayed(self.frame))?);
            self.matched = certificate.body.frame;
            game.notice(Event::Certified(certificate.certified()));
            tape.handle_snapshot(certificate, own, now);
        }
        Ok(())
    }
}

fn last_frame(statement: &Statement) -> Option<Frame> {
    match statement.outcome {
        Outcome::Finished { frame, .. } => Some(frame),
        Outcome::Void { .. } => None,
    }
}
