use super::*;

#[test]
fn a_beat_halfway_between_two_refreshes_keeps_to_the_earlier_until_there_is_a_stall() {
    let takes_the_earlier = |(after_us, has_stalled)| {
        let (mut cadence, refresh) = (Cadence::default(), Time(1_000_000));
        cadence.handle_beat(refresh - FRAME);
        cadence.handle_refresh(refresh, FRAME);
        if has_stalled {
            cadence.lean_late();
        }
        cadence.beats_until(refresh, refresh + Duration::from_micros(after_us)).is_some()
    };
    let cases = [(8_400, false), (8_400, true), (6_000, true)];
    assert_eq!(cases.map(takes_the_earlier), [true, false, true]);
}
