//! A native WebRTC endpoint with a hostile rival or stranger.

#![no_main]

use std::cell::RefCell;

use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};

thread_local! {
    static DICE: RefCell<Option<fastrand::Rng>> = {
        let seed = std::env::var("FUZZ_SEED").ok().and_then(|it| it.parse().ok());
        RefCell::new(seed.map(fastrand::Rng::with_seed))
    };
}

fuzz_target!(
    // libFuzzer's hook would stop at a panic in `str0m`, which is caught and costs only its link.
    init: drop(std::panic::take_hook()),
    |script: &[u8]| {
        skidline_fuzz::webrtc::play(script);
    }
);

// `str0m` draws its own keys, so coverage differs from run to run. With a seed, that must not steer the scripts.
fuzz_mutator!(|script: &mut [u8], size: usize, most: usize, _seed: u32| {
    DICE.with_borrow_mut(|dice| match dice {
        Some(dice) => {
            dice.fill(&mut script[..most]);
            most
        }
        None => fuzzer_mutate(script, size, most),
    })
});
