use super::*;

/// Whether a connection outlasts a minute with ten calls in each beat, of which the first takes `first` and the others `rest`.
fn outlasts(first: Duration, rest: Duration) -> bool {
    let mut guard = Guard::new(Rtc::new(instant()));
    for call in 0..36_000 {
        guard.charge(if call % 10 == 0 { first } else { rest }, Time(call / 10 * 16_667));
    }
    guard.is_alive()
}

#[test]
fn dear_calls_break_a_connection_and_a_busy_machine_does_not() {
    let [usual, dear, without_a_core] = [50, 500, 15_000].map(Duration::from_micros);
    assert!(outlasts(without_a_core, usual));
    assert!(!outlasts(dear, dear));
}
