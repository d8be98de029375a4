//! A seat that is out at the finish keeps its place only if its player was there after it.

use super::*;

/// Seat 3 is out from 35 s on, 5 s before the last frame, and is not removed.
fn kept(faults: &str, crossed: Option<i32>) -> bool {
    let race = Fixture::new(faults, &[(3, 2106, Some(LAST + 100))]);
    let crossed = Some(PerSeat::from_fn(|it| crossed.filter(|_| it == seat(3)).map(Frame)));
    Fixture { crossed, ..race }.verdict().to_string().contains("yet keeps its place")
}

#[test]
fn a_seat_that_never_came_back_is_flagged_however_it_went() {
    for kind in ["kill", "pause", "hitch", "quit"] {
        assert!(kept(&format!("kind='{kind}', seats=[3], at_s=35.0, for_s=200.0"), None), "{kind}");
    }
    let hangs = "kind='hitch', seats=[3], at_s=35.0, for_s=3.0";
    assert!(kept(&format!("{hangs}\nkind='kill', seats=[3], at_s=37.0"), None));
}

#[test]
fn a_player_who_was_there_at_the_finish_may_keep_its_place() {
    assert!(!kept("kind='kill', seats=[3], at_s=35.0, for_s=5.3", None));
    let cut = "kind='cut', direction='out', seats=[3], at_s=35.0, for_s=5.3";
    assert!(!kept(&format!("{cut}\nkind='quit', seats=[3], at_s=40.2"), None));
}

#[test]
fn only_a_kart_that_crossed_the_line_on_its_own_inputs_needs_no_player() {
    let dies = "kind='kill', seats=[3], at_s=35.0";
    assert!(!kept(dies, Some(2100)));
    assert!(kept(dies, Some(2110)));
}
