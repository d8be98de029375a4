//! The page in `docs/webrtc.md`. Edit it there.

#![cfg(target_arch = "wasm32")]

include!(concat!(env!("OUT_DIR"), "/page.rs"));
