//! The program in `docs/engines.md`. Edit it there.

#![expect(dead_code, reason = "it has the guide's race, and does not run it")]

include!(concat!(env!("OUT_DIR"), "/paced.rs"));
