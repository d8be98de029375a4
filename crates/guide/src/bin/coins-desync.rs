//! The program in `docs/desyncs.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/desync.rs"));
