//! Results and replays of version 3, well signed, of races that no honest peer ran.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = skidline_fuzz::archive::play(bytes);
});
