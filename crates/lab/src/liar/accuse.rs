//! `accuse`: the victims are late, lost, gone and divergent, by every means of saying so.

use std::time::Duration;

use skidline_sync::wire::{Answer, Height, Held, Message, Part, Round, Ruling, Seal, Stance};
use skidline_sync::{PerSeat, Seats, Why};

use super::{Cheat, Letter, Timer, Turn, Versions, gossip, show};

const REPEAT: Duration = Duration::from_millis(100);
/// How many of the victims' latest inputs it denies having.
const DENIED: i32 = 30;

#[derive(Default)]
pub(super) struct Accuse {
    /// Its false seal. No true one may follow at that height, or the two would be a proof.
    seal: Option<(Height, Message)>,
    motion: Option<(Height, Round, [Message; 2])>,
    repeat: Timer,
}

impl Accuse {
    fn seal(turn: &Turn, lost: Seats) -> Seal {
        let denied = |seat| if lost.contains(seat) { DENIED } else { 0 };
        Seal { lost, holds: PerSeat::from_fn(|seat| turn.forger.held[seat] - denied(seat)) }
    }

    /// The charge changes with each round and ruling, the same way for the whole gang.
    fn charge(turn: &Turn, accused: Seats, number: u32) -> Option<Ruling> {
        let seat = accused.iter().nth((number as usize / 3).checked_rem(accused.len())?)?;
        let now = turn.forger.held[turn.forger.me];
        let frame = now - now.0.rem_euclid(60);
        let cuts = PerSeat::from_fn(|seat| accused.contains(seat).then_some(frame));
        Some(match number % 3 {
            0 => Ruling::Suspend { cuts },
            1 => Ruling::Remove { seat, frame: frame + 120, why: Why::Divergent },
            _ => {
                let frame = turn.forger.log.lineup().absent_from(seat).min(frame + 120);
                Ruling::Remove { seat, frame, why: Why::TimedOut }
            }
        })
    }
}

impl Cheat for Accuse {
    fn keeps_up_pretence(&self) -> bool {
        self.seal.is_some()
    }

    fn act(&mut self, turn: &mut Turn) {
        let forger = turn.forger;
        let accused = turn.victims & forger.log.lineup().members();
        let (height, round) = (forger.log.height(), forger.round());
        if turn.on_for.is_none() || !forger.is_racing() || accused.is_empty() {
            return;
        }
        if forger.answered < Some(height) {
            let answer = Answer::Seal(Self::seal(turn, accused));
            self.seal = Some((height, Message::Stance(forger.sign(Stance { height, answer }))));
            self.repeat = Timer::default();
        }
        if self.motion.as_ref().is_none_or(|motion| (motion.0, motion.1) != (height, round)) {
            let charge = Self::charge(turn, accused, height.wrapping_add(round));
            self.motion = charge.map(|it| (height, round, forger.votes_for(height, round, &it)));
            self.repeat = Timer::default();
        }
        if self.repeat.fires(turn.now, REPEAT) {
            let seal = self.seal.iter().map(|(_, seal)| seal);
            let votes = self.motion.iter().flat_map(|(_, _, votes)| votes);
            let parts: Vec<_> = seal.chain(votes).cloned().map(gossip).collect();
            turn.outsiders().iter().for_each(|to| turn.send(to, parts.clone()));
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        let height = match genuine {
            Message::Stance(stance) => stance.body.height,
            _ => return,
        };
        if self.seal.as_ref().is_some_and(|(sealed, _)| *sealed == height) {
            show(versions, Seats::ALL, None);
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        for part in letter.parts.iter_mut().filter(|_| turn.on_for.is_some()) {
            if let Part::Report(report) = part {
                report.late = report.late | turn.victims;
                report.relays.needed = report.relays.needed | turn.victims;
                report.held = Held::new(&Self::seal(turn, turn.victims).holds);
            }
        }
    }
}
