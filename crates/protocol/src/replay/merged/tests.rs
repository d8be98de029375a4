use super::*;
use crate::fixture::{Field, seat};
use crate::replay::Lines;

#[test]
fn many_files_make_no_more_sides_than_there_are_and_no_copy_of_the_race() {
    let field = Field::after(&[]);
    let file = |value| {
        let claims = vec![field.claim(0, 20, &[(7, 8)]), field.claim(1, 20, &[(value, 8)])];
        Replay { live: Lines { claims, ..Lines::default() }, ..Replay::default() }
    };
    let files = [vec![file(1); 300], vec![file(2); 300]].concat();
    let merged = MergedCells::merge(&files, field.log.lineup(), &field.context).unwrap();
    let sides = Vec::from_iter(merged.sides(&files));
    let input = |side: &MergedCells, by| side.cell(seat(by), 0, Frame(20)).map(|it| it.value);
    let inputs = Vec::from_iter(sides.iter().map(|it| (input(it, 0), input(it, 1))));
    assert_eq!(inputs, [(Some(7), Some(1)), (Some(7), Some(2))]);
    assert!(Rc::ptr_eq(&sides[0].cells, &sides[1].cells));
}
