//! The program in `docs/responsive.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/responsive.rs"));
