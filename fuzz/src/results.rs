//! Genuine results of each kind, and the judge of what is made from them.

use skidline_sync::wire::Part;
use skidline_sync::{Ending, Frame, RaceResult, Roster, Statement};

use crate::Table;
use crate::forger::Liar;

pub struct Genuine(Vec<(Roster, String, Statement)>);

impl Genuine {
    /// Runs a race that removes a seat, and two that are voided: by an input, and after a checkpoint by a mark.
    pub fn race() -> Genuine {
        let dies = |table: &mut Table, _: &mut Liar| table.dead.insert(table.liar());
        let two_inputs = |table: &mut Table, liar: &mut Liar| {
            let claim = liar.claim(0, Frame(5), &[(1, 3)], 2);
            liar.tell_everyone(table, &Part::Inputs(claim));
        };
        let two_marks = |table: &mut Table, liar: &mut Liar| {
            table.run_to(Frame(130));
            let claim = liar.claim(0, Frame(125), &[(0, 3)], 2);
            liar.tell_everyone(table, &Part::Inputs(claim));
        };
        Genuine(vec![
            result_of("removal", dies),
            result_of("inputs", two_inputs),
            result_of("marks", two_marks),
        ])
    }

    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(_, file, _)| file.as_str())
    }

    /// Says whether `file` verifies for any of the races. It must then say what really happened.
    pub fn judge(&self, file: &[u8]) -> bool {
        let Ok(result) = RaceResult::from_json(&String::from_utf8_lossy(file)) else {
            return false;
        };
        assert_eq!(RaceResult::from_json(&result.to_json()).ok().as_ref(), Some(&result));
        self.0.iter().any(|(roster, genuine, statement)| {
            let Ok(proved) = result.verify(roster) else { return false };
            assert_eq!(proved, *statement);
            assert_eq!(result.statement, RaceResult::from_json(genuine).unwrap().statement);
            true
        })
    }
}

fn result_of(race: &str, cheat: fn(&mut Table, &mut Liar)) -> (Roster, String, Statement) {
    let mut table = Table::new(race, 4, Frame(150));
    table.run_to(Frame(10));
    let mut liar = Liar::new(&table);
    cheat(&mut table, &mut liar);
    table.finish();
    let result = table.sessions[0].ending().and_then(Ending::result).expect("a result");
    (table.roster.clone(), result.to_json(), result.verify(&table.roster).expect("a good one"))
}
