//! A spectator with a hostile feed, and a hostile spectator of its own.

#![no_main]

use skidline_fuzz::feed::Genuine;

thread_local! {
    static GENUINE: Genuine = Genuine::race();
}

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    GENUINE.with(|genuine| genuine.play(script));
});
