//! The second program in `docs/watching.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/on_air.rs"));
