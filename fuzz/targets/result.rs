//! Result files, records of abandonment and replays, of this version and the last, mutated from genuine ones.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};
use skidline_fuzz::results::Genuine;

static GENUINE: LazyLock<Genuine> = LazyLock::new(Genuine::race);

fuzz_target!(|file: &[u8]| {
    GENUINE.judge(file);
});

// No mutation finds a signature, so now and then it starts again from a genuine file.
fuzz_mutator!(|file: &mut [u8], size: usize, most: usize, seed: u32| {
    match GENUINE.seeds().nth(seed as usize % 64).filter(|genuine| genuine.len() <= most) {
        Some(genuine) => {
            file[..genuine.len()].copy_from_slice(genuine.as_bytes());
            genuine.len()
        }
        None => fuzzer_mutate(file, size, most),
    }
});
