use super::*;
use crate::fresh_key;

#[test]
fn a_life_serves_one_join_and_only_if_it_was_drawn_here() {
    let keys = [(); 3].map(|()| fresh_key().public());
    let lives = [draw_first_life(), fresh_life(), draw_first_life()];
    let roster = Roster::new("race", &keys, &lives).unwrap();
    let is_first =
        |seat: usize| with_own_life(&roster, &keys[seat], Ok::<_, ()>) == Ok(lives[seat]);
    assert_eq!(with_own_life(&roster, &keys[0], Err::<(), _>), Err(lives[0]));
    spend(lives[2]);
    assert_eq!([0, 0, 1, 2].map(is_first), [true, false, false, false]);
}
