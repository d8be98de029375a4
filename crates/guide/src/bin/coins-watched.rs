//! The program in `docs/watching.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/watched.rs"));
