//! The pages in `docs/webrtc.md` and `docs/party.md`. Edit them there.

#![cfg(target_arch = "wasm32")]

include!(concat!(env!("OUT_DIR"), "/page.rs"));

pub mod party {
    include!(concat!(env!("OUT_DIR"), "/party_page.rs"));
}
