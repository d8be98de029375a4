use super::*;

#[test]
fn states_that_change_grow_and_shrink_come_back_and_no_damage_panics() {
    let changed = [&[1; 40][..], &[2], &[1; 58], &[3]].concat();
    let states = [vec![1; 100], changed, vec![1; 133], vec![1; 7], vec![1; 7], vec![], vec![4; 16]];
    let states = Vec::from_iter((-1..).map(Frame).zip(states));
    let mut footage = Footage::default();
    states.iter().for_each(|(frame, state)| footage.push(*frame, state));
    let file = footage.to_file();
    assert_eq!(Vec::from_iter(footage.states()), states);
    assert_eq!(Footage::from_file(&file), Some(footage));
    assert_eq!(Footage::from_file(&file[..file.len() - 1]), None);
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] = !damaged[at];
        assert!(Footage::from_file(&damaged).is_none_or(|it| it.size() < 10 * file.len()));
    }
}
