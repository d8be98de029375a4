use super::*;

#[test]
fn quorums_are_those_of_the_protocol() {
    assert_eq!([8, 7, 6, 5, 4, 3, 2, 1].map(quorum), [5, 5, 4, 4, 3, 2, 2, 1]);
    assert_eq!([8, 7, 6, 5, 4, 3, 2].map(start_quorum), [6, 5, 5, 4, 4, 3, 2]);
}
