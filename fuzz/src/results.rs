//! Genuine results of each kind and a record of abandonment, and the judge of what is made from them.

use skidline_sync::wire::Part;
use skidline_sync::{Abandoned, Abandonment, Ending, Frame, RaceResult, Roster, Statement};

use crate::Table;
use crate::forger::Liar;

pub struct Genuine {
    results: Vec<(Roster, String, Statement)>,
    record: (Roster, String, Abandoned),
}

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
        let results = vec![
            result_of("removal", dies),
            result_of("inputs", two_inputs),
            result_of("marks", two_marks),
        ];
        Genuine { results, record: abandoned() }
    }

    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.results.iter().map(|(_, file, _)| file.as_str()).chain([self.record.1.as_str()])
    }

    /// Says whether `file` verifies for any of the races. It must then say what really happened.
    pub fn judge(&self, file: &[u8]) -> bool {
        let text = String::from_utf8_lossy(file);
        let (roster, _, genuine) = &self.record;
        let proved = Abandonment::from_json(&text).ok().and_then(|it| it.verify(roster).ok());
        assert!(proved.as_ref().is_none_or(|it| it == genuine));
        let Ok(result) = RaceResult::from_json(&text) else { return proved.is_some() };
        assert_eq!(RaceResult::from_json(&result.to_json()).ok().as_ref(), Some(&result));
        self.results.iter().any(|(roster, genuine, statement)| {
            let Ok(proved) = result.verify(roster) else { return false };
            assert_eq!(proved, *statement);
            assert_eq!(result.statement, RaceResult::from_json(genuine).unwrap().statement);
            true
        })
    }
}

/// Half of the seats go silent after a checkpoint.
fn abandoned() -> (Roster, String, Abandoned) {
    let mut table = Table::new("abandoned", 4, Frame(300));
    table.run_to(Frame(180));
    table.dead = table.roster.seats().filter(|seat| seat.index() >= 2);
    table.run_until(|table| table.sessions[0].abandonment().is_some());
    let record = table.sessions[0].abandonment().expect("a record");
    let proved = record.verify(&table.roster).expect("a good one");
    assert!(proved.standings.is_some());
    (table.roster.clone(), record.to_json(), proved)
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
