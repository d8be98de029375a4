//! One seat does its worst in a live race, which is then run to its end and held to the promises.

use arbitrary::Unstructured;
use skidline_sync::{Bytes, Ending, Outcome, Seats};

use crate::forger::{Draw, Kind, Liar};
use crate::table::seat;
use crate::{Phase, Table};

/// The first byte of `script` picks the phase, and the rest are moves.
pub fn play(script: &[u8]) {
    let mut script = Unstructured::new(script);
    let phase = *script.choose(&Phase::ALL).expect("there are phases");
    let mut table = Table::at(phase);
    let mut liar = Liar::new(&table);
    while let Ok(&[choice, detail]) = script.bytes(2) {
        let step = usize::from(choice) % (Kind::ALL.len() + 12);
        match Kind::ALL.get(step) {
            Some(&kind) => {
                let part = Draw { bytes: &mut script, table: &table, liar: &liar }.part(kind);
                let victims = table.roster.seats().filter(|to| detail >> to.index() & 1 == 0);
                victims.iter().for_each(|to| liar.send(&mut table, to, &part));
            }
            None => manoeuvre(&mut table, &mut liar, step - Kind::ALL.len(), detail),
        }
    }
    table.finish();
    judge(&table, phase);
}

/// A move that is not a part.
fn manoeuvre(table: &mut Table, liar: &mut Liar, choice: usize, detail: u8) {
    match choice {
        0 => liar.life = Bytes([detail; _]),
        1 => liar.stamp_shift = u32::from(detail).rotate_right(u32::from(detail % 32)),
        2 => liar.take_over(table),
        3 => table.dead.remove(liar.seat),
        4 => liar.has_short_headers ^= true,
        5 => {
            let (to, again) = table.overheard[usize::from(detail) % table.overheard.len()].clone();
            table.deliver(to, &again);
        }
        _ => {
            (0..=detail % 16).for_each(|_| table.step());
            liar.catch_up(table);
        }
    }
}

/// Every honest seat that had no trouble of its own has the one result, which blames none of them.
pub fn judge(table: &Table, phase: Phase) {
    let troubled =
        if phase == Phase::Halted { Seats::NONE.with(seat(1)).with(seat(2)) } else { Seats::NONE };
    let log = table.sessions[0].node().insight().log.entries();
    let mut statements = table.honest().map(|session| {
        let result = session.ending().and_then(Ending::result);
        let result = result.unwrap_or_else(|| {
            panic!("seat {} ended {:?}, after {log:?}", session.seat(), session.ending())
        });
        result.verify(&table.roster).expect("an honest peer's result verifies")
    });
    let statement = statements.next().expect("there are honest seats");
    assert!(statements.all(|other| other == statement), "two results");
    let removed: Seats = statement.removed.iter().copied().collect();
    assert_eq!(removed - troubled.with(table.liar()), Seats::NONE, "{log:?}");
    if let Outcome::Void { cheater } = statement.outcome {
        assert_eq!(cheater, table.liar());
    }
}
