//! The program in `docs/guide.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/guide.rs"));
