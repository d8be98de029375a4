//! The second program in `docs/party.md`. Edit it there.

include!(concat!(env!("OUT_DIR"), "/party_ice.rs"));
