use skidline_sync::SecretKey;

use super::*;

#[test]
fn names_that_the_race_does_not_vouch_for_are_marked() {
    let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
    let mut names = PerSeat::from_fn(|seat| format!("Racer{seat}"));
    let roster =
        Roster::new(format!("race.{}", seal_of(keys, &names)), &keys, &[Default::default(); 2])
            .unwrap();
    assert_eq!(beside_result(&names, &roster).0, names.0);
    names.0.swap(0, 1);
    assert_eq!(beside_result(&names, &roster).0[..2], ["Seat 0 (Racer1?)", "Seat 1 (Racer0?)"]);
}
