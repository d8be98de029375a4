//! Those who finish unranked together: their controls, which of them leads, and its tape.
//!
//! A player first listens, and follows whoever leads already. If nobody does, it leads, and gives way to any lower seat that does too.

use std::collections::BTreeMap;

use crate::protocol::FrameInputs;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::note::{Note, Role};
use crate::protocol::signing::encode;
use crate::{Bytes, FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

/// In beats, as all times here. So long a player listens, and so long it may be silent.
const SECOND: u32 = FRAMES_PER_SECOND as u32;
/// How long one that has ended stays for those who have not.
const LINGERING: u32 = 5 * SECOND;
/// A seat that is not heard gets one note in so many.
const CALLS: u32 = 8;
/// How far a tape is sent, and kept, beyond the frame that a follower needs next.
const WINDOW: i32 = 240;

#[derive(Clone, Copy, Default)]
struct Controls {
    held: u64,
    /// The buttons that have gone down since they were last taken.
    pressed: u64,
}

impl Controls {
    fn read(&mut self, bits: u64, buttons: u64) {
        (self.held, self.pressed) = (bits, self.pressed | bits & !self.held & buttons);
    }

    fn take(&mut self) -> u64 {
        self.held | std::mem::take(&mut self.pressed)
    }
}

struct Fellow {
    /// Its newest, and when that came.
    note: Note,
    heard: u32,
    controls: Controls,
    /// The next frame to send it. That goes round all that it lacks, so a loss needs no timer.
    cursor: Frame,
}

struct Lead {
    seat: Seat,
    tape: u8,
    next: Frame,
    /// When the frame before that was played.
    played: u32,
    waiting: BTreeMap<Frame, FrameInputs>,
}

pub struct Company {
    me: Seat,
    /// The other seats, less any that it has parted from.
    others: Seats,
    buttons: u64,
    /// This player's, for its own next frame and for its next notes.
    controls: [Controls; 2],
    base: Option<(Frame, Bytes<8>)>,
    age: u32,
    mailings: u32,
    ended: Option<u32>,
    fellows: PerSeat<Option<Fellow>>,
    lead: Option<Lead>,
    /// The number of its own tape.
    tape: u8,
}

impl Company {
    pub fn new(me: Seat, seats: Seats, buttons: u64) -> Company {
        let (controls, base, age, mailings, ended, lead, tape) = Default::default();
        let (others, fellows) = (seats.without(me), PerSeat::from_fn(|_| None));
        Company { me, others, buttons, controls, base, age, mailings, ended, fellows, lead, tape }
    }

    pub fn handle_base(&mut self, base: &Checkpoint) {
        self.base = Some((base.frame, Bytes::of(&encode(base))));
    }

    pub fn handle_controls(&mut self, bits: u64) {
        self.controls.iter_mut().for_each(|it| it.read(bits, self.buttons));
    }

    pub fn handle_note(&mut self, from: Seat, note: Note) {
        if self.base.is_none_or(|it| it.1 != note.base) || !self.others.contains(from) {
            return;
        }
        if let Role::Leads { tape, first, inputs, .. } = &note.role
            && let Some(lead) = self.lead.as_mut().filter(|it| (it.seat, it.tape) == (from, *tape))
        {
            let (frames, wanted) = ((0..).map(|it| *first + it), lead.next..lead.next + WINDOW);
            lead.waiting
                .extend(frames.zip(inputs.iter().copied()).filter(|it| wanted.contains(&it.0)));
        }
        let last = self.fellows[from].as_ref();
        if last.is_none_or(|it| it.note.age < note.age) {
            let (mut controls, cursor) =
                last.map(|it| (it.controls, it.cursor)).unwrap_or_default();
            controls.read(note.controls, self.buttons);
            self.fellows[from] = Some(Fellow { note, heard: self.age, controls, cursor });
        }
    }

    /// Says whether it has taken a lead or lost one.
    pub fn handle_beat(&mut self) -> bool {
        self.age += 1;
        for fellow in &mut self.fellows.0 {
            fellow.take_if(|it| self.age - it.heard > SECOND);
        }
        match &self.lead {
            _ if self.has_ended() => return false,
            Some(lead) if self.led_by(lead.seat).is_none_or(|it| it.0 != lead.tape) => {
                self.lead = None
            }
            // It is heard and sends nothing of use, so it would freeze this screen again and again.
            Some(lead) if self.age - lead.played > 2 * SECOND => self.handle_parting(),
            Some(_) => return false,
            None => {
                self.lead = self.to_follow();
                self.tape = self.tape.wrapping_add(self.lead.is_some().into());
                return self.lead.is_some();
            }
        }
        true
    }

    /// Has no more to do with its lead.
    pub fn handle_parting(&mut self) {
        if let Some(Lead { seat, .. }) = self.lead.take() {
            (self.others, self.fellows[seat]) = (self.others.without(seat), None);
        }
    }

    fn to_follow(&self) -> Option<Lead> {
        let (next, seniors) =
            (self.base?.0 + 1, self.driving().filter(|it| self.listens() || it < self.me));
        let (seat, (tape, _)) = seniors.iter().find_map(|it| Some((it, self.led_by(it)?)))?;
        Some(Lead { seat, tape, next, played: self.age, waiting: BTreeMap::new() })
    }

    fn listens(&self) -> bool {
        self.age < SECOND
    }

    fn driving(&self) -> Seats {
        self.others.filter(|seat| self.fellows[seat].as_ref().is_some_and(|it| !it.note.has_ended))
    }

    /// The tape of `seat` and its last frame, if it leads.
    fn led_by(&self, seat: Seat) -> Option<(u8, Frame)> {
        let role = &self.fellows[seat].as_ref()?.note.role;
        if let Role::Leads { tape, last, .. } = *role { Some((tape, last)) } else { None }
    }

    /// How many frames of its lead's it has yet to play, if it follows one.
    pub fn behind(&self) -> Option<i32> {
        let lead = self.lead.as_ref()?;
        Some(self.led_by(lead.seat).map_or(WINDOW, |(_, last)| last + 1 - lead.next))
    }

    /// The next frame's inputs on its lead's tape, if they are here.
    pub fn poll_tape(&mut self) -> Option<FrameInputs> {
        let lead = self.lead.as_mut()?;
        let inputs = lead.waiting.remove(&lead.next)?;
        (lead.next, lead.played) = (lead.next + 1, self.age);
        Some(inputs)
    }

    /// Those for a tape of its own: the controls of all whom it hears.
    pub fn poll_controls(&mut self) -> FrameInputs {
        let mut inputs =
            PerSeat(self.fellows.0.each_mut().map(|it| Some(it.as_mut()?.controls.take())));
        inputs[self.me] = Some(self.controls[0].take());
        inputs
    }

    /// Takes a beat in which the game has its ranking. Near the line that can be before anyone leads.
    pub fn handle_finish(&mut self) {
        let is_alone = self.driving().is_empty() && self.age >= SECOND / 2;
        self.ended = self.ended.or((is_alone || self.age >= 2 * SECOND).then_some(self.age));
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_some()
    }

    pub fn is_done(&self) -> bool {
        self.ended.is_some_and(|at| self.driving().is_empty() || self.age - at > LINGERING)
    }

    /// The notes that are due, if its own `tape` has come to the frame `last`.
    pub fn poll_notes(&mut self, last: Frame, tape: &[FrameInputs]) -> Vec<(Seat, Note)> {
        let Some((_, base)) = self.base else { return Vec::new() };
        let to =
            if self.mailings.is_multiple_of(CALLS) { self.others } else { self.fellows.present() };
        let (age, controls, has_ended) = (self.age, self.controls[1].take(), self.has_ended());
        self.mailings += 1;
        let note = |to| {
            (to, Note { age, base, controls, has_ended, role: self.poll_role(to, last, tape) })
        };
        to.iter().map(note).collect()
    }

    fn poll_role(&mut self, to: Seat, last: Frame, all: &[FrameInputs]) -> Role {
        if let Some(Lead { seat, tape, next, .. }) = self.lead {
            return Role::Follows { seat, tape, next };
        } else if self.listens() {
            return Role::Listens;
        }
        let (mut first, mut inputs) = (last, Vec::new());
        if let Some(fellow) = &mut self.fellows[to]
            && let Role::Follows { seat, tape, next } = fellow.note.role
            && (seat, tape) == (self.me, self.tape)
        {
            let lacked = next..=last.min(next + WINDOW);
            first = if lacked.contains(&fellow.cursor) { fellow.cursor } else { next };
            let index =
                usize::try_from(last + 1 - first).ok().and_then(|it| all.len().checked_sub(it));
            inputs = index.map_or(inputs, |it| Note::fitting(&all[it..]));
            fellow.cursor =
                Some(first + inputs.len() as i32).filter(|&it| it <= last).unwrap_or(next);
        }
        Role::Leads { tape: self.tape, last, first, inputs }
    }
}

#[cfg(test)]
mod tests;
