//! `junk_links`, `false_links` and `black_hole`: misleading peers about which way inputs will come.

use skidline_sync::wire::{FIRST_FRAME, Held, Part};
use skidline_sync::{Frame, PerSeat, Seat};

use super::forger::author;
use super::{Cheat, Letter, Turn, claims};

/// How far ahead it claims to be, so as to seem the quickest way.
const BOAST: i32 = 20;

fn has_report(letter: &Letter) -> bool {
    letter.parts.iter().any(|part| matches!(part, Part::Report(_)))
}

fn junk_link(seat: Seat, frame: Frame) -> Part {
    Part::Same(seat, frame, Default::default())
}

/// Gives the victims no inputs, but keeps the link looking as if they came over it, and in good
/// time. Nobody checks a link for a frame that is already held, so it counts up through those.
#[derive(Default)]
pub(super) struct JunkLinks {
    sent: PerSeat<i32>,
}

impl JunkLinks {
    /// Far enough back to count up for a day.
    const FROM: Frame = Frame(FIRST_FRAME.0 - 10_000_000);
}

impl Cheat for JunkLinks {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let (me, to) = (turn.forger.me, letter.to);
        if !turn.victims.contains(to) {
            return;
        }
        turn.gang.iter().for_each(|seat| _ = claims::remove(letter, seat));
        self.sent[to] += 1;
        letter.parts.insert(0, junk_link(me, turn.forger.held[me] + BOAST));
        letter.parts.push(junk_link(me, Self::FROM + self.sent[to]));
        turn.attempt();
    }
}

/// Links in everyone's name that fit no chain, so that the victims ask for whole runs instead.
pub(super) struct FalseLinks;

impl Cheat for FalseLinks {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if turn.victims.contains(letter.to) {
            let link = |seat| junk_link(seat, turn.forger.held[seat] + BOAST);
            letter.parts.extend(turn.outsiders().iter().map(link));
            turn.attempt();
        }
    }
}

/// Claims to hear everyone and to hold everything first, and passes nothing on. It gives a receipt
/// for whatever a peer says it has, since a receipt is the same in both directions.
#[derive(Default)]
pub(super) struct BlackHole {
    overheard: PerSeat<Vec<Part>>,
}

impl Cheat for BlackHole {
    fn hear(&mut self, _: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        let receipts = parts.iter().filter(|part| matches!(part, Part::Have(_)));
        self.overheard[from].extend(receipts.cloned());
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let me = turn.forger.me;
        letter.parts.retain_mut(|part| match part {
            Part::Report(report) => {
                let (truth, boast) = (report.held, report.held.of(me) + BOAST);
                let known = |seat| seat == me || seat == letter.to;
                let held = PerSeat::from_fn(|it| if known(it) { truth.of(it) } else { boast });
                (report.held, report.heard) = (Held::new(&held), turn.forger.all());
                true
            }
            Part::Gossip(message) => author(message) == Some(me),
            Part::Ruled(_) | Part::Offer(_) | Part::Piece(..) => false,
            _ => claims::stream_of(part).is_none_or(|seat| seat == me),
        });
        if has_report(letter) {
            letter.parts.append(&mut self.overheard[letter.to]);
            turn.attempt();
        }
    }
}
