use super::*;

#[test]
fn it_drifts_and_jumps_and_a_wake_up_is_never_early() {
    for ppm in [-1000, 0, 300] {
        let mut clock = SeatClock::new(Time(500), Time(1 << 40), ppm as f64);
        clock.jump(Duration::from_millis(7));
        let ten_seconds = clock.read(Time(10_000_500)).0 as i64 - (1 << 40) - 7000;
        assert!((ten_seconds - (10_000_000 + 10 * ppm)).abs() <= 1);
        for reading in (0..100_000).map(|n| Time((1 << 40) + 7000 + n * 997)) {
            let woken = clock.read(clock.when(reading));
            assert!(reading <= woken && woken.0 <= reading.0 + 2);
        }
    }
}
