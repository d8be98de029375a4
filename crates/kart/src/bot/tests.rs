use super::*;

/// The lengths of the presses in ten minutes, read once a frame.
fn presses(rate: f64) -> Vec<usize> {
    let mut bot = Bot::new(7, rate);
    let frames: Vec<bool> = (0..36_000).map(|n| bot.button(Time(n * 1_000_000 / 60))).collect();
    frames.split(|down| !down).map(<[bool]>::len).filter(|&length| length > 0).collect()
}

#[test]
fn presses_at_the_rate_asked_for() {
    for rate in [0.0, 0.5, 3.0, 8.0, 15.0, 25.0, 30.0] {
        let measured = presses(rate).len() as f64 / 600.0;
        assert!((measured - rate).abs() <= rate * 0.03, "{measured} for {rate}");
    }
}

#[test]
fn mixes_taps_and_holds() {
    let presses = presses(3.0);
    assert!((1..=6).all(|tap| presses.contains(&tap)));
    assert!(presses.iter().filter(|&&length| length > 12).count() > presses.len() / 6);
}

#[test]
fn the_button_depends_only_on_seed_and_time() {
    let mut often = Bot::new(1, 3.0);
    for now in (0..5000).map(|n| Time(u64::MAX - n * 7001)) {
        assert_eq!(often.button(now), Bot::new(1, 3.0).button(now));
    }
}

#[test]
fn the_stick_moves_in_every_frame_and_uses_all_of_its_bits() {
    for bits in [1, 2, 16, 32] {
        let mut bot = Bot::new(7, 0.0);
        let sticks =
            Vec::from_iter((0..600).map(|n| bot.controls(Time(n * 1_000_000 / 60), bits).stick));
        assert!(sticks.windows(2).all(|pair| pair[0] != pair[1]));
        assert_eq!(sticks.iter().fold(0, |all, stick| all | stick), u32::MAX >> (32 - bits));
    }
    assert_eq!(Bot::new(7, 3.0).controls(Time(12345), 0).stick, 0);
}
