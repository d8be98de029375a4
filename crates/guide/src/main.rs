//! The program in `docs/guide.md`, as far as its first race. Edit it there.

include!(concat!(env!("OUT_DIR"), "/guide.rs"));
