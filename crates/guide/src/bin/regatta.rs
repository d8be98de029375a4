//! The program in `docs/grid.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/grid.rs"));
