//! The program in `docs/lab.md`. Edit it there.

#![allow(dead_code, reason = "the guide's race over UDP comes with its game")]

include!(concat!(env!("OUT_DIR"), "/lab.rs"));
