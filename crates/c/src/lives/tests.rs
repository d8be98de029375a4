use super::*;

#[test]
fn a_life_serves_one_join_and_only_if_it_was_drawn_here() {
    let (own, foreign) = (fresh_life(), fresh_life());
    unused().insert(own);
    let joins_as = |life| with_life(Some(life), Ok::<_, ()>) == Ok(life);
    assert_eq!(with_life(Some(own), Err::<(), _>), Err(own));
    assert_eq!([joins_as(foreign), joins_as(own), joins_as(own)], [false, true, false]);
}
