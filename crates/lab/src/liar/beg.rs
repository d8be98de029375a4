//! `beg`: every unsigned way of asking a peer to spend its uplink, all at once.

use skidline_sync::PerSeat;
use skidline_sync::wire::{FIRST_FRAME, Held, Need, Part, PieceId, Redundancy, Relays};

use super::{Cheat, Letter, Turn, claims};

/// More pieces than a peer can send between two requests.
const PIECES: u32 = 24;
/// It admits to the streams only this far back, and so is sent the newest inputs as well as old ones.
const DENIED: i32 = 100;

pub(super) struct Beg;

impl Cheat for Beg {
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        letter.parts.retain(|part| !matches!(part, Part::Have(_)) && !claims::is_search(part));
        let Some(Part::Report(report)) = letter.parts.first_mut() else { return };
        // It must hear of rulings from someone, or it would stop racing.
        if turn.victims.contains(letter.to) {
            report.height = 0;
        }
        let held = PerSeat::from_fn(|seat| (turn.forger.held[seat] - DENIED).max(FIRST_FRAME));
        (report.held, report.need, report.redundancy) =
            (Held::new(&held), Need::Snapshot, Redundancy::Sometimes);
        report.relays = Relays { needed: turn.forger.all(), standby: turn.forger.all() };
        (report.unanchored, report.heard) = (turn.forger.all(), turn.forger.all());
        letter.parts.push(Part::Digest(held[letter.to], Default::default()));
        // Each of these is answered with a claim, and the fattest that there is will be its own.
        let me = turn.forger.me;
        let prints = vec![(me, turn.forger.terms[me], vec![Default::default()])];
        letter.parts.extend(
            (turn.now.0 / 100_000).is_multiple_of(2).then(|| Part::Prints(held[me], prints)),
        );
        if let Some(certificate) = &turn.forger.newest_certificate {
            let pieces = (0..PIECES).map(|index| PieceId { level: 0, index }).collect();
            letter.parts.push(Part::Ask(certificate.body.frame, pieces));
        }
        turn.attempt();
    }
}
