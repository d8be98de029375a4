//! A party with a member who says anything at all, as its host or as a guest.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    skidline_fuzz::party::play(script);
});
