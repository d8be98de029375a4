//! The program in `crates/iroh/README.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/iroh.rs"));
