//! The native program in `docs/webrtc.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/webrtc.rs"));
