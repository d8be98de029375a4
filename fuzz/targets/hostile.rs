//! Authentic datagrams and good signatures from a seat of the race.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| skidline_fuzz::hostile::play(script));
