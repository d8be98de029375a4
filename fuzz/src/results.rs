//! Genuine results of each kind and a record of abandonment, and the judge of what is made from them.

use skidline_sync::wire::Part;
use skidline_sync::{
    Abandoned, Abandonment, Ending, Frame, RaceResult, Replay, Replayed, Roster, Statement,
};

use crate::Table;
use crate::forger::Liar;
use crate::game::Stir;

macro_rules! of_version_3 {
    ($($path:literal),*) => { [$(include_str!(concat!("../../fixtures/protocol-3/", $path))),*] };
}

/// Each roster, and then its file.
const OLD_RESULTS: [[&str; 2]; 3] = [
    of_version_3!("restart/roster.json", "restart/data/result.json"),
    of_version_3!("removed/roster.json", "removed/data/result.json"),
    of_version_3!("void/roster.json", "void/result.json"),
];
const OLD_RECORD: [&str; 2] =
    of_version_3!("abandoned/roster.json", "abandoned/data/abandonment.json");
const OLD_REPLAY: [&str; 1] = of_version_3!("restart/data/inputs.replay");

pub struct Genuine {
    results: Vec<(Roster, String, Statement)>,
    records: [(Roster, String, Abandoned); 2],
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
        let mut results = vec![
            result_of("removal", dies),
            result_of("inputs", two_inputs),
            result_of("marks", two_marks),
        ];
        let roster = |text| serde_json::from_str::<Roster>(text).expect("a roster");
        for (roster, file) in OLD_RESULTS.map(|[its, file]| (roster(its), file)) {
            let proved = RaceResult::from_json(file).expect("a result").verify(&roster);
            results.push((roster, file.into(), proved.expect("a good one")));
        }
        let (roster, file) = (roster(OLD_RECORD[0]), OLD_RECORD[1]);
        let proved = Abandonment::from_json(file).expect("a record").verify(&roster);
        Genuine {
            results,
            records: [abandoned(), (roster, file.into(), proved.expect("a good one"))],
        }
    }

    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.results
            .iter()
            .map(|(_, file, _)| file.as_str())
            .chain(self.records.iter().map(|it| it.1.as_str()))
    }

    /// Those, and the beginning of a replay.
    pub fn seeds(&self) -> impl Iterator<Item = &str> {
        self.files().chain([&OLD_REPLAY[0][..4000]])
    }

    /// Says whether `file` verifies for any of the races. It must then say what really happened.
    pub fn judge(&self, file: &[u8]) -> bool {
        let text = String::from_utf8_lossy(file);
        if let Ok(replay) = Replay::parse(file) {
            let (roster, result, _) = &self.results[self.results.len() - OLD_RESULTS.len()];
            let result = RaceResult::from_json(result).expect("a result");
            // Every claim is checked before the game is asked for.
            assert!(Replayed::<Stir>::check(roster, &result, &[replay], |_| None).is_err());
        }
        let record = Abandonment::from_json(&text).ok();
        let is_record = self.records.iter().any(|(roster, _, genuine)| {
            let proved = record.as_ref().and_then(|it| it.verify(roster).ok());
            proved.inspect(|it| assert_eq!(it, genuine)).is_some()
        });
        let Ok(result) = RaceResult::from_json(&text) else { return is_record };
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
