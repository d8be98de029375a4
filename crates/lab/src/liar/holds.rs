//! `false_holds`, `deny_holds` and `waver`: lies about the cells that a seat holds, in its acknowledgements and its halts.

use std::time::Duration;

use skidline_sync::wire::{Halt, MOST_HELD, Message, Part, Signed};
use skidline_sync::{PerSeat, Seats};

use super::{Cheat, Letter, Timer, Turn, Versions, gossip, show};

/// Says that it holds cells that nobody has signed yet. A strike would wait for those, and so would a new process.
pub(super) struct Boast;

impl Cheat for Boast {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Halt(Signed { body, .. }) = *genuine {
            let forged = turn.forger.sign(Halt { holds: PerSeat([u8::MAX; _]), ..body });
            show(versions, turn.victims, Some(Message::Halt(forged)));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        for part in &mut letter.parts {
            if let (Part::Report(report), true) = (part, turn.victims.contains(letter.to)) {
                report.pledge.acknowledged = Some(PerSeat([MOST_HELD; _]));
                turn.attempt();
            }
        }
    }
}

/// Acknowledges what it holds, also once it has halted. Its halt is from before all that, and holds nothing.
pub(super) struct Deny;

impl Cheat for Deny {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Halt(Signed { body, .. }) = *genuine {
            let bare = Halt::bare(body.turn, body.after - i32::from(MOST_HELD));
            let forged = turn.forger.sign(Halt { term: body.term, ..bare });
            show(versions, Seats::ALL, Some(Message::Halt(forged)));
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        for part in &mut letter.parts {
            if let Part::Report(report) = part {
                report.pledge.is_stopped = false;
                turn.attempt();
            }
        }
    }
}

/// Keeps replacing its halt with a lesser one. That of the victims is in the way of every strike, and that of the rest is not.
#[derive(Default)]
pub(super) struct Waver {
    genuine: Option<Halt>,
    count: u16,
    repeat: Timer,
}

impl Waver {
    /// A link can fill a place in the gossip only a little more often.
    const EVERY: Duration = Duration::from_millis(100);

    /// The first two seats' holdings count down, so that each halt is less than the last.
    fn next(&mut self, genuine: Halt, held: u8) -> Halt {
        self.count = self.count.saturating_add(1);
        let mut holds = PerSeat([held; _]);
        (holds.0[0], holds.0[1]) = (!(self.count / 128) as u8, !(self.count % 128) as u8);
        Halt { holds, ..genuine }
    }
}

impl Cheat for Waver {
    fn act(&mut self, turn: &mut Turn) {
        let genuine = self.genuine.filter(|it| it.turn == turn.forger.log.lineup().turn());
        let Some(genuine) = genuine.filter(|_| self.repeat.fires(turn.now, Self::EVERY)) else {
            return;
        };
        let rest = turn.forger.log.lineup().members().without(turn.forger.me) - turn.victims;
        for (seats, held) in [(turn.victims, MOST_HELD), (rest, 0)] {
            let part = gossip(Message::Halt(turn.forger.sign(self.next(genuine, held))));
            seats.iter().for_each(|to| turn.send_past_uplink(to, vec![part.clone()]));
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Halt(halt) = genuine {
            self.genuine = Some(halt.body);
        }
        if matches!(genuine, Message::Halt(_) | Message::Vote(_)) {
            show(versions, Seats::ALL, None);
        }
    }
}
