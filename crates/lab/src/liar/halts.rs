//! `bait` and `undo`: bringing about a halt just before a checkpoint.
//!
//! Both keep the inputs of one racing liar from the outsiders. The other liars do get them and say so
//! in their verdicts, so those inputs can't be dropped.

use std::time::Duration;

use skidline_sync::wire::{Ballot, Complaint, Halt, Message, Part, Ruling, Strike};
use skidline_sync::{Frame, Seat, Seats, Time, Wake};

use super::forger::message_in;
use super::{Cheat, Letter, Timer, Turn, Versions, claims, gossip, show};

/// The inputs stop this many frames before the checkpoint.
const SHORT_BY: i32 = 8;
const REPEAT: Duration = Duration::from_millis(40);

/// What the outsiders will complain of, and the gang with them, so that fewer of them need to.
fn complaint(turn: &Turn, seat: Seat, before: Frame) -> Part {
    let complaint =
        Complaint { checkpoint: before - turn.forger.interval, ..turn.forger.complaint(seat) };
    gossip(Message::Complaint(turn.forger.sign(complaint)))
}

fn is_ruling(part: &Part) -> bool {
    matches!(part, Part::Ruled(_))
        || matches!(message_in(part), Some(Message::Polka(_) | Message::Vote(_)))
}

/// Has the race stopped, again and again, and then makes it wait as long as it can: the gang never
/// halts and never votes. Those who have halted come to the end of what they may sign meanwhile.
pub(super) struct Bait {
    every: i32,
    hold: Duration,
    checkpoint: Frame,
    /// Whose inputs are held, and since when.
    held: Option<(Seat, Time)>,
    repeat: Timer,
}

impl Bait {
    /// The victims are kept waiting this much longer than the rest.
    const LONGER: Duration = Duration::from_millis(300);

    pub fn new(every: i32, hold: Duration) -> Bait {
        Bait {
            every: every.max(1),
            hold,
            checkpoint: Frame(0),
            held: None,
            repeat: Timer::default(),
        }
    }

    fn held_from(&self, to: Seat, turn: &Turn) -> Option<Seat> {
        let longer = if turn.victims.contains(to) { Self::LONGER } else { Duration::ZERO };
        let (seat, since) = self.held.filter(|_| !turn.gang.contains(to))?;
        (turn.now - since < self.hold + longer).then_some(seat)
    }
}

impl Cheat for Bait {
    fn act(&mut self, turn: &mut Turn) {
        let forger = turn.forger;
        let Some(seat) = (turn.gang & forger.active()).iter().next() else { return };
        let soon = forger.held[seat] + SHORT_BY;
        let checkpoint = soon - soon.0.rem_euclid(self.every);
        if checkpoint > self.checkpoint {
            self.checkpoint = checkpoint;
            self.held = (soon - checkpoint < SHORT_BY).then_some((seat, turn.now));
        }
        if self.repeat.fires(turn.now, REPEAT) {
            for to in turn.outsiders() {
                if let Some(seat) = self.held_from(to, turn) {
                    turn.send_past_uplink(to, vec![complaint(turn, seat, self.checkpoint)]);
                }
            }
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Halt(_) | Message::Vote(_)) {
            show(versions, Seats::ALL, None);
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if let Some(seat) = self.held_from(letter.to, turn) {
            claims::remove(letter, seat);
        }
        letter.parts.retain(|part| !is_ruling(part));
    }
}

/// Has the racing outsiders strike after one frame, while the gang and its victims certify a later one.
///
/// The victims are seats that are suspended, and so owe no halt. They alone are given the inputs, and
/// the gang's own sessions are kept from hearing that the race has stopped.
pub(super) struct Undo {
    checkpoint: Frame,
    hold: Duration,
    began: Option<Time>,
    /// The latest of the racers' halts, and this liar's votes for the strike that they want.
    halt: Option<Halt>,
    votes: Vec<Part>,
    repeat: Timer,
}

impl Undo {
    /// For this long its session stays on the side of the certificate, and offers that to anyone who asks.
    const DEAF: Duration = Duration::from_secs(8);

    pub fn new(checkpoint: Frame, hold: Duration) -> Undo {
        let (began, halt, votes, repeat) = Default::default();
        Undo { checkpoint, hold, began, halt, votes, repeat }
    }

    fn silent(turn: &Turn) -> Seat {
        turn.gang.iter().next().expect("it is in its own gang")
    }

    fn is_within(&self, span: Duration, turn: &Turn) -> bool {
        self.began.is_some_and(|began| turn.now - began < span)
    }

    fn overhear(&mut self, turn: &Turn, message: &Message) {
        match message {
            Message::Halt(it) if it.body.after < self.checkpoint => {
                self.halt = self.halt.max(Some(it.body))
            }
            Message::Vote(it) if self.votes.is_empty() => {
                if let Ballot::Prevote(strike @ Ruling::Strike(Strike { after, .. })) =
                    &it.body.ballot
                    && *after < self.checkpoint
                {
                    let votes = turn.forger.votes_for(it.body.height, it.body.round, strike);
                    self.votes = votes.map(gossip).into();
                }
            }
            _ => {}
        }
    }
}

impl Cheat for Undo {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        if self.is_within(Self::DEAF, turn) {
            parts.iter().filter_map(message_in).for_each(|message| self.overhear(turn, message));
            parts.retain(|part| {
                !is_ruling(part)
                    && !matches!(message_in(part), Some(Message::Complaint(_) | Message::Naming(_)))
            });
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let (forger, silent) = (turn.forger, Self::silent(turn));
        if self.began.is_none() && forger.held[silent] >= self.checkpoint - SHORT_BY {
            self.began = Some(turn.now);
        }
        if !self.is_within(Self::DEAF / 2, turn) || !self.repeat.fires(turn.now, REPEAT) {
            return;
        }
        let mut parts = vec![complaint(turn, silent, self.checkpoint)];
        parts.extend(self.halt.map(|halt| gossip(Message::Halt(forger.sign(halt)))));
        parts.extend(self.votes.iter().cloned());
        (turn.outsiders() - turn.victims)
            .iter()
            .for_each(|to| turn.send_past_uplink(to, parts.clone()));
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if !(turn.gang | turn.victims).contains(letter.to) && self.is_within(self.hold, turn) {
            claims::remove(letter, Self::silent(turn));
        }
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(super::ON_DATAGRAM)
    }
}
