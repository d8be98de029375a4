//! The witness: what this peer says of the others in its marks, from how their streams arrive.
//!
//! All of it is policy, but for one rule: it never says that it lacked an input which it holds or has
//! settled. A stream's *age* is the number of frames since its next cell was due to be signed.

use std::collections::VecDeque;

use crate::base::sorted;
use crate::base::time::Beat;
use crate::protocol::FIRST_FRAME;
use crate::protocol::mark::{Deadlines, Mark, Stance, Term, Terms};
use crate::protocol::roll::{BLAME, Roll, Rules, SeatState};
use crate::tuning::BACK_IN_STEP;
use crate::{Bytes, Config, Frame, PerSeat, Seat, Seats};

/// The beats that a stream's usual age is worked out from, and the beats between two workings.
const SAMPLES: usize = 240;
const RESAMPLE_EVERY: u32 = 30;
/// A new mark costs a signature, so what isn't pressing waits this many frames for one that is due anyway.
const LAZY: i32 = 60;
/// Frames beyond the allowance that a screen can make up for, at under two frames of lag.
const CUSHION: i32 = 2;
/// No deadline is shorter: votes and snapshots can hold up an honest seat's inputs on its own line.
const SHORTEST: i32 = 5;
/// The deadline for a stream that has missed one already. Then the drops that follow stall nobody.
const HURRIED: i32 = 3;
/// A stream that hovers at its deadline would cost a signature in every frame. Each crossing adds
/// to its unrest, of which each frame takes one away. At too much, the deadline is put off.
const CROSSING: i32 = 10;
const LINGERING: i32 = 4;
const TOO_RESTLESS: i32 = 60;
const PUT_OFF: i32 = 4;
/// The most frames that a firm seat is waited for beyond the usual deadline.
const PATIENCE: i32 = 12;
/// What the drop itself may cost. Only the rest of a seat's budget buys it patience.
const DROP: i32 = 12;
/// A suspended seat is vouched for once its stream has been in time for this many beats.
const READY: i32 = 6;
/// One that was put out again within the first number of frames must keep in time for the second,
/// and twice as long for each time running.
const RELAPSE: (i32, i32) = (180, 80);
/// Frames for which nobody is judged after many were late at once.
const AFTER_CROWD: i32 = 8;
/// Clocks and links are not known well enough before this frame of the countdown.
const FIRST_JUDGED: Frame = Frame(-20);
/// Beats of waiting for its own input to be acknowledged, at which a seat turns firm, and back.
const FIRM: (i32, i32) = (12, 4);
/// One such beat is forgotten in this many.
const FORGOTTEN: u32 = 120;

/// What the witness is shown.
pub struct Observation {
    /// The frame that is due to be signed now.
    pub due: Frame,
    /// The newest frame held of each followed stream.
    pub signed: PerSeat<Frame>,
    /// The seats whose newest marks are firm.
    pub firm: Seats,
    /// The terms in which suspended seats may come back.
    pub returning: PerSeat<Option<Term>>,
    pub unheard: Seats,
    /// This peer is in touch with a quorum. Otherwise it may be the one that is away.
    pub has_quorum: bool,
    /// A halt, or a stall that has outlasted every deadline, may leave honest seats no frames to sign.
    pub held_up: bool,
    /// The seats that are named although they are heard, or not for the first time.
    pub named: Seats,
    /// The newest of this peer's own inputs that a juror has acknowledged.
    pub acknowledged: Frame,
    /// This peer's line is busy with a ruling or a snapshot, and so most likely are the others'.
    pub busy: bool,
    /// Its own downlink is full, so the ages of streams say nothing of their seats.
    pub queued: bool,
}

/// The refreshes that a seat has cost this one.
#[derive(Debug, Default)]
struct Waits {
    /// No mark has blamed it for these yet.
    unblamed: i32,
    /// Leniency has spared it these, of its present lateness. It pays for them if it is named.
    spared: i32,
}

#[derive(Debug)]
struct Watch {
    /// Its age in recent beats, newest first.
    ages: VecDeque<u8>,
    /// Four beats in five it is no older than `usual`, and nearly always no older than `ample`.
    usual: i32,
    ample: i32,
    waits: Waits,
    /// For how many beats running it has been in time, or if negative, late.
    beats_in_time: i32,
    /// For how many beats it has been unheard, while a quorum was heard.
    beats_unheard: i32,
    /// It has been late since this peer turned lenient.
    excused: bool,
    /// It was past its deadline at the last mark. Its unrest, and the frames added to its deadline for that.
    late: bool,
    /// A verdict has lacked it, and it has not caught up since.
    lacked: bool,
    unrest: i32,
    put_off: i32,
    /// The newest of its frames that has had a verdict, and the newest that was settled as counting.
    judged: Frame,
    counted: Frame,
    /// The frame of its last readmission, and its relapses up to then if it was in time for it.
    returned: Option<(Frame, Option<u32>)>,
}

#[derive(Debug)]
pub struct Witness {
    me: Seat,
    /// The age at which a stream stalls the screen.
    allowance: i32,
    rules: Rules,
    watches: PerSeat<Watch>,
    beat: Beat,
    /// The frame that was due in the last beat.
    due: Frame,
    /// Up to this frame of its own it drops and blames nobody.
    lenient_until: Frame,
    /// The last frame that was given a mark, and the last that was blamed on anyone.
    marked: Frame,
    blamed: Frame,
    /// The frame at which what isn't pressing was last brought up to date, and what it came to.
    lazy: (Frame, Mark),
    unacknowledged: i32,
    stance: Stance,
    state: Bytes<4>,
}

impl Witness {
    pub fn new(me: Seat, config: &Config, rules: Rules) -> Witness {
        let (allowance, never) = (config.allowance(), Frame(i32::MIN));
        let watch = |_| Watch {
            ages: VecDeque::new(),
            usual: allowance,
            ample: allowance,
            waits: Waits::default(),
            beats_in_time: 0,
            beats_unheard: 0,
            excused: false,
            late: false,
            lacked: false,
            unrest: 0,
            put_off: 0,
            judged: never,
            counted: never,
            returned: None,
        };
        Witness {
            me,
            allowance,
            rules,
            watches: PerSeat::from_fn(watch),
            beat: Beat::default(),
            due: Frame::NEVER,
            lenient_until: FIRST_JUDGED,
            marked: never,
            // Before frame 0 is due on the screen, lateness costs nobody anything.
            blamed: Frame(allowance),
            lazy: (never, Mark::default()),
            unacknowledged: 0,
            stance: Stance::Droppable,
            state: Bytes::default(),
        }
    }

    /// Takes a beat of the race clock, which may have `moved` or stood still.
    pub fn handle_beat(&mut self, roll: &Roll, seen: &Observation, moved: bool) {
        self.beat = self.beat.next();
        let has_jumped = seen.due - std::mem::replace(&mut self.due, seen.due) > SHORTEST;
        if !moved || has_jumped {
            // Clocks will start again at different times, and look late until they are back in step.
            self.lenient_until = seen.due + BACK_IN_STEP;
        }
        let tolerance = self.tolerance(roll);
        for seat in roll.members().without(self.me) {
            let (watch, age) = (&mut self.watches[seat], seen.due - seen.signed[seat]);
            let run = watch.beats_in_time;
            watch.beats_in_time = if age <= tolerance { run.max(0) + 1 } else { run.min(0) - 1 };
            if seen.named.contains(seat) {
                watch.waits.unblamed += std::mem::take(&mut watch.waits.spared);
            } else if age <= tolerance {
                watch.waits.spared = 0;
            }
            let missed = watch.beats_unheard.saturating_add(seen.has_quorum.into());
            watch.beats_unheard = if seen.unheard.contains(seat) { missed } else { 0 };
            if moved && !seen.queued && age <= Deadlines::LONGEST {
                watch.sample(age, self.beat.is_every(RESAMPLE_EVERY));
            }
        }
        if seen.held_up || self.is_crowded(roll, seen) {
            self.lenient_until = self.lenient_until.max(seen.due + AFTER_CROWD);
        }
        let is_late = |seat| seen.due - seen.signed[seat] > self.watches[seat].blameless(tolerance);
        self.blame(roll.jurors().filter(is_late), seen);
        self.take_stance(roll, seen);
    }

    /// Takes a refresh that had nothing new, for want of the inputs of `seats`.
    ///
    /// They pay even if it is a verdict on them that is missing. A late seat can make a juror slow.
    pub fn handle_stall(&mut self, seats: Seats, seen: &Observation) {
        self.blame(seats, seen);
    }

    /// Takes the roll's progress. An input that was settled as counting must be said to have come.
    pub fn handle_roll(&mut self, roll: &Roll) {
        for seat in Seats::ALL {
            let watch = &mut self.watches[seat];
            if let SeatState::Active { since, .. } = roll.state(seat)
                && since > watch.returned.map_or(FIRST_FRAME, |(frame, _)| frame)
            {
                // A return that the log or liars forced on a seat says nothing of its line.
                watch.returned = Some((since, (watch.beats_in_time > 0).then(|| watch.relapses())));
            }
            watch.counted = watch.counted.max(roll.last_counted(seat).0);
        }
    }

    /// Takes what stands for the newest checkpoint that this peer has come to.
    pub fn handle_state(&mut self, state: Bytes<4>) {
        self.state = state;
    }

    pub fn handle_leaving(&mut self) {
        self.stance = Stance::Leaving;
    }

    /// The mark for `frame`, the next of this peer's stream. It takes in all that is waiting if it is `fresh`.
    pub fn poll_mark(
        &mut self,
        frame: Frame,
        fresh: bool,
        roll: &Roll,
        seen: &Observation,
    ) -> Mark {
        // A new term may begin before the end of the last, and gives its verdicts afresh.
        if frame <= std::mem::replace(&mut self.marked, frame) {
            self.watches.0.iter_mut().for_each(|watch| watch.judged = Frame(i32::MIN));
        }
        // A penalty begins with its last blame, and must be over soon after the trouble that earned it.
        let may_wait = match self.watches.0.iter().map(|it| it.waits.unblamed / BLAME).max() {
            None | Some(0) => LAZY,
            Some(1) => LAZY / 6,
            Some(_) => 0,
        };
        if fresh || frame - self.lazy.0 >= may_wait {
            self.update_lazy_fields(frame, roll);
        }
        let (_, lazy) = self.lazy;
        let proof = |seat: Seat| match self.watches[seat].relapses() {
            0 => READY,
            relapses => RELAPSE.1 << (relapses - 1).min(8),
        };
        let ready = |seat| {
            seen.returning[seat].filter(|_| {
                self.watches[seat].beats_in_time >= proof(seat) && !seen.unheard.contains(seat)
            })
        };
        let ready = Terms(PerSeat::from_fn(ready));
        let unheard = seen.unheard;
        let expired =
            unheard.filter(|it| self.rules.outlasts_window(self.watches[it].beats_unheard));
        let mut mark = Mark { ready, unheard, expired, stance: self.stance, ..lazy };
        for seat in roll.members().without(self.me) {
            self.judge(seat, frame, roll, seen, &mut mark);
        }
        mark
    }

    fn update_lazy_fields(&mut self, frame: Frame, roll: &Roll) {
        let blamed = Seats::ALL.filter(|seat| self.watches[seat].waits.unblamed >= BLAME);
        blamed.iter().for_each(|seat| self.watches[seat].waits.unblamed -= BLAME);
        let blamed = self.lazy.1.blamed ^ blamed;
        let (deadlines, state) = (self.deadlines(roll), self.state);
        self.lazy = (frame, Mark { deadlines, blamed, state, ..Mark::default() });
    }

    /// A drop waits for the farthest juror, so a nearer one gains nothing by giving up sooner. One
    /// poor link gets only the time that it needs, and no seat earns more than is tolerated.
    fn deadlines(&self, roll: &Roll) -> Deadlines {
        let shared = self.second_highest(roll, |watch| watch.ample);
        let (longest, farthest) = (self.tolerance(roll) + 1, self.farthest(roll));
        let common = self.deadline(shared.min(longest), farthest);
        let mut deadlines = Deadlines::default();
        for seat in roll.members().without(self.me) {
            deadlines.set(seat, common.max(self.watches[seat].ample.min(longest)));
        }
        deadlines
    }

    fn deadline(&self, ample: i32, farthest: i32) -> i32 {
        // A drop is free while its verdicts can cross within the allowance. One that stalls the others
        // in any case is worth a longer wait, because a juror that gives up must wait for another's word.
        let free = self.allowance - farthest;
        // On jittery links a near miss is common, and each would cost such a wait.
        let slack = if ample > farthest + 1 { 1 } else { 2 };
        let soon = ample.max(free).max(SHORTEST);
        if ample > free + slack { (ample + 1).max(self.allowance + CUSHION + 2) } else { soon }
    }

    /// Whether half of the others are later than usual. The fault is then more likely on this side.
    pub fn is_crowded(&self, roll: &Roll, seen: &Observation) -> bool {
        let others = roll.jurors().without(self.me);
        let late = others.filter(|it| seen.due - seen.signed[it] > self.watches[it].ample + 1);
        late.len() >= 2 && 2 * late.len() >= others.len()
    }

    /// The seats whose inputs its last mark lacked.
    pub fn lacked(&self) -> Seats {
        Seats::ALL.filter(|seat| self.watches[seat].lacked)
    }

    /// The seats that have been late without a break for some time.
    pub fn laggards(&self) -> Seats {
        Seats::ALL.filter(|seat| -self.watches[seat].beats_in_time > Deadlines::LONGEST)
    }

    /// The usual age of the farthest streams, which is about how long a mark takes to cross.
    pub fn farthest(&self, roll: &Roll) -> i32 {
        self.second_highest(roll, |watch| watch.usual)
    }

    /// No one seat's link sets anything for the rest.
    fn second_highest(&self, roll: &Roll, of: impl Fn(&Watch) -> i32) -> i32 {
        let others = roll.active().without(self.me);
        let values = sorted(others.iter().map(|seat| of(&self.watches[seat])));
        values.get(values.len().saturating_sub(2)).copied().unwrap_or(0)
    }

    /// Gives the verdict on `seat` at the usual deadline, or puts off a "lacked" where more is owed.
    fn judge(
        &mut self,
        seat: Seat,
        frame: Frame,
        roll: &Roll,
        seen: &Observation,
        mark: &mut Mark,
    ) {
        let (watch, lenient) = (&mut self.watches[seat], frame <= self.lenient_until);
        if seen.busy && !watch.late {
            watch.unrest = watch.unrest.max(TOO_RESTLESS / 2);
            watch.put_off = watch.put_off.max(PUT_OFF);
        }
        // Deadlines and ages are numbers of frames, counted back from `frame`.
        let usual = mark.deadlines.of(seat);
        let deadline = Deadlines::round_up(usual + watch.put_off);
        let held = match roll.term(seat) {
            Some(_) => seen.signed[seat].max(watch.counted),
            // No verdict on a suspended seat counts, so none is worth a new mark.
            None => frame - deadline,
        };
        let (age, late) = (frame - held, frame - held > deadline);
        watch.note_lateness(late, age > usual && watch.beats_in_time > 0);
        // Going back and forth would cost a signature each time, on lines that may be full.
        watch.excused = lenient && (late || watch.excused);
        let patience = (roll.budget_left(seat) - DROP).clamp(0, PATIENCE);
        let others = || deadline_of_others(self.me, seat, roll);
        let deadline = match () {
            () if watch.excused => Deadlines::LONGEST,
            () if late && watch.lacked => HURRIED,
            () if late && seen.firm.contains(seat) => deadline + patience,
            // Where a drop stalls everyone in any case.
            () if late && others() > self.allowance => {
                deadline.max(others().min(self.allowance + 2 * CUSHION))
            }
            () => deadline,
        };
        // One verdict must not cover frames that came together with one that didn't.
        mark.deadlines.set(seat, if held > watch.judged { deadline.max(age) } else { deadline });
        if watch.poll_verdict(mark.judges(frame, seat), held, late && !lenient) {
            mark.lacked.insert(seat);
        }
    }

    /// The age up to which a stream is in time: within the allowance, or no later than most.
    fn tolerance(&self, roll: &Roll) -> i32 {
        let others = roll.active().without(self.me);
        let usual = sorted(others.iter().map(|seat| self.watches[seat].usual));
        usual.get(usual.len() / 2).map_or(self.allowance, |&usual| usual.max(self.allowance))
            + CUSHION
    }

    /// Each beat is blamed on one seat at most, in turn.
    fn blame(&mut self, seats: Seats, seen: &Observation) {
        let seats = seats.without(self.me);
        let turn = self.beat.turn(seats.len().max(1), 1);
        if let Some(seat) = seats.iter().nth(turn).filter(|_| seen.due > self.blamed) {
            let (watch, is_lenient) = (&mut self.watches[seat], seen.due <= self.lenient_until);
            watch.waits.unblamed += i32::from(!is_lenient);
            watch.waits.spared += i32::from(is_lenient);
            self.blamed = seen.due;
        }
    }

    /// A seat turns firm once waiting for its jurors has cost it too much.
    fn take_stance(&mut self, roll: &Roll, seen: &Observation) {
        // On jittery links, a wait that nearly stalls the screen will soon do so.
        let ample = self.second_highest(roll, |watch| watch.ample);
        let margin = if ample > self.farthest(roll) + 1 { 2 } else { 0 };
        let waits = seen.due - seen.acknowledged > self.allowance - margin
            && roll.jurors().contains(self.me)
            && seen.due - seen.signed[self.me] <= 1
            && !self.is_crowded(roll, seen);
        let forgotten = self.beat.is_every(FORGOTTEN);
        let change = i32::from(waits) - i32::from(forgotten);
        self.unacknowledged = (self.unacknowledged + change).clamp(0, FIRM.0 + FIRM.1);
        self.stance = match self.stance {
            Stance::Droppable if self.unacknowledged >= FIRM.0 => Stance::Firm,
            Stance::Firm if self.unacknowledged <= FIRM.1 => Stance::Droppable,
            unchanged => unchanged,
        };
    }
}

/// The deadline that the other jurors give `seat`, as far as two of them do. A drop waits for them in any
/// case, and a juror that gave up sooner would have to wait for their word even once the input is here.
fn deadline_of_others(me: Seat, seat: Seat, roll: &Roll) -> i32 {
    let jurors = roll.jurors().without(me).without(seat);
    let deadlines = sorted(jurors.iter().map(|by| roll.last_counted(by).1.mark.deadlines.of(seat)));
    deadlines.iter().rev().nth(1).copied().unwrap_or(0)
}

impl Watch {
    /// Whether the mark that judges the frames up to `judges` says "lacked", with the stream `held` so far.
    fn poll_verdict(&mut self, judges: Frame, held: Frame, may_drop: bool) -> bool {
        let lacked = may_drop && held < judges.max(self.judged + 1);
        let denies = lacked && judges > self.judged;
        assert!(
            !denies || judges > self.counted,
            "a juror never lacks an input that it has settled"
        );
        (self.judged, self.lacked) = (self.judged.max(judges), denies || lacked && self.lacked);
        lacked
    }

    /// The age up to which it is not blamed. The cushion is for long routes. A stream that has just been
    /// much quicker must not use it up, or the near seats would say nothing while the far ones stall.
    fn blameless(&self, tolerance: i32) -> i32 {
        let quickest = self.ages.iter().take(tolerance as usize).min().map_or(0, |&it| it.into());
        (quickest + 2 * CUSHION).clamp(tolerance - CUSHION, tolerance)
    }

    /// How many times running it has been put out soon after a return, if it is out now.
    fn relapses(&self) -> u32 {
        let relapse = self.returned.filter(|&(frame, _)| self.counted - frame < RELAPSE.0);
        relapse.and_then(|(_, before)| before).map_or(0, |before| before + 1)
    }

    /// A stream `lingers` past its usual deadline, but still in time, when its route has become longer.
    fn note_lateness(&mut self, late: bool, lingers: bool) {
        self.unrest += match (std::mem::replace(&mut self.late, late) != late, lingers) {
            (true, _) => CROSSING,
            (false, true) => LINGERING * i32::from(late),
            (false, false) => -1,
        };
        if self.unrest >= TOO_RESTLESS {
            (self.unrest, self.put_off) =
                (TOO_RESTLESS / 2, (self.put_off + PUT_OFF).min(Deadlines::LONGEST));
        } else if self.unrest < 0 {
            (self.unrest, self.put_off) = (0, 0);
        }
    }

    fn sample(&mut self, age: i32, resample: bool) {
        self.ages.truncate(SAMPLES - 1);
        self.ages.push_front(age.max(0) as u8);
        if resample {
            let ages = sorted(self.ages.clone());
            let [quick, usual] = [1, 4].map(|fifths| i32::from(ages[ages.len() * fifths / 5]));
            (self.usual, self.ample) = (usual, usual + (usual - quick).max(1));
        }
    }
}

#[cfg(test)]
mod tests;
