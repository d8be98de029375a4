//! A host with hostile guests, and a guest with a hostile host or link.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    skidline_fuzz::lobby::play(script);
});
