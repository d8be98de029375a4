use super::*;

/// What is signed when each group of readings comes before one frame. The low digit has the buttons.
fn signed<const N: usize>(groups: [&[u64]; N]) -> [u64; N] {
    let mut controls = Controls::new(0xf);
    groups.map(|group| {
        group.iter().for_each(|&bits| controls.read(Reading { bits, at: Time(1_000_000) }));
        controls.take().bits
    })
}

#[test]
fn a_tap_between_two_frames_gets_one_while_the_stick_goes_on_moving() {
    assert_eq!(signed([&[0x10, 0x21, 0x30], &[0x40, 0x50], &[]]), [0x31, 0x50, 0x50]);
}

#[test]
fn every_tap_in_a_stall_gets_a_frame_and_so_does_every_gap() {
    assert_eq!(signed([&[1, 0, 1, 1, 0, 2, 0], &[], &[], &[], &[]]), [1, 0, 1, 2, 0]);
}

#[test]
fn a_release_or_a_second_button_is_not_held_over() {
    assert_eq!(signed([&[1], &[1, 0], &[1, 3]]), [1, 0, 3]);
}

#[test]
fn the_queue_is_short_unless_nothing_is_signed_and_ends_with_the_newest_reading() {
    let mut controls = Controls::new(1);
    let mut mash = |readings: std::ops::Range<u64>, takes_every| {
        for n in readings {
            controls.read(Reading { bits: n % 2, at: Time(n * 5_000) });
            if n % takes_every == 0 {
                controls.take();
            }
        }
        controls.waiting.len()
    };
    assert_eq!([mash(0..999, 3), mash(999..2000, u64::MAX)], [ROOM.0, ROOM.1]);
    controls.forget_presses();
    assert_eq!([controls.take().bits, controls.take().bits], [1, 1]);
}

#[test]
fn a_button_that_changes_faster_than_the_frames_costs_the_others_no_press() {
    let mut dice = crate::fixture::Dice(1);
    let (mut controls, mut bits) = (Controls::new(0xf), 0);
    let (mut read, mut signed) = (vec![0], vec![0]);
    for frame in 0..5_000 {
        // Button 0 is a wheel. Each of the others gets a tap or a change in every fourth frame.
        let other = 1 << (frame % 4);
        let mut changes = [1, 1, 1, other, other][..3 + dice.below(3) as usize].to_vec();
        changes.rotate_left(dice.below(4) as usize);
        for change in changes.into_iter().filter(|_| frame < 4_990) {
            bits ^= change;
            read.push(bits);
            controls.read(Reading { bits, at: Time(0) + FRAME * frame });
        }
        signed.push(controls.take().bits);
    }
    let presses = |all: &[u64]| {
        [2, 4, 8].map(|bit| all.windows(2).filter(|it| !it[0] & it[1] & bit != 0).count())
    };
    assert_eq!((presses(&signed), signed.last()), (presses(&read), read.last()));
}

#[test]
fn a_button_that_is_faster_than_the_frames_loses_no_press_of_its_own() {
    let frames: [&[u64]; 120] = std::array::from_fn(|at| if at < 60 { &[1, 0][..] } else { &[] });
    let releases = signed(frames).windows(2).filter(|it| it == &[1, 0]).count();
    assert_eq!(releases, 60);
}

#[test]
fn presses_that_come_late_are_all_signed_and_break_no_hold() {
    for seed in 0..50 {
        let mut dice = crate::fixture::Dice(seed);
        let (mut controls, mut bits) = (Controls::new(0x3), 0);
        let (mut read, mut signed) = (vec![0], vec![0]);
        for frame in 0..2_000 {
            // Bursts and lulls. Then both buttons are held for 200 frames, and let go.
            let changes = if frame < 400 && frame % 40 < 20 { dice.below(6) } else { 0 };
            let steady = [(400, 3), (600, 0)].into_iter().find(|it| it.0 == frame);
            let flips = Vec::from_iter((0..changes).map(|_| 1 + dice.below(3) as u64));
            for flip in flips.into_iter().chain([steady.map_or(0, |it| it.1 ^ bits)]) {
                bits ^= flip;
                read.push(bits);
                controls.read(Reading { bits, at: Time(0) + FRAME * frame });
            }
            // A stall.
            if !(100..200).contains(&frame) {
                signed.push(controls.take().bits);
                assert!(!(440..600).contains(&frame) || signed.last() == Some(&3));
            }
        }
        let presses = |all: &[u64]| {
            [1, 2].map(|bit| all.windows(2).filter(|it| !it[0] & it[1] & bit != 0).count())
        };
        assert_eq!((presses(&signed), signed.last()), (presses(&read), Some(&0)));
    }
}
