use sync::{Frame, Hash, Seat};

use super::*;

#[test]
fn a_void_statement_has_its_charges_and_its_standings() {
    let [first, second] = [0, 1].map(|index| Seat::new(index).unwrap());
    let ranking = vec![second, first];
    let told = Statement::from(sync::Statement {
        race: "race".into(),
        removed: Vec::new(),
        outcome: Outcome::Void { cheater: second },
        charged: vec![0, 15],
        lives: vec![None; 2],
        standings: Some(Standings { frame: Frame(240), hash: Hash::default(), ranking }),
        places: Vec::new(),
        teams: Vec::new(),
        payload: Vec::new(),
        order: Vec::new(),
    });
    assert_eq!((told.finished, told.cheater, told.frame, told.seats), (false, 1, 240, 2));
    assert_eq!((&told.ranking[..2], &told.charged[..3]), (&[1, 0][..], &[0, 15, 0][..]));
}
