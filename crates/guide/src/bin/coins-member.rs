//! The program in `docs/guide.md`, as it is at the end of the page. Edit it there.

include!(concat!(env!("OUT_DIR"), "/member.rs"));
