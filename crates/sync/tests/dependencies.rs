//! The core library pulls in no window, runtime or command-line dependency.

use std::process::Command;

/// All that a game links by linking this crate. `libc` is for detecting the processor on ARM.
const ALLOWED: &str = "
    allocator-api2 arrayvec blake3 block-buffer cfg-if chacha20 cipher cobs const-oid constant_time_eq cpufeatures
    crypto-common curve25519-dalek digest ed25519 ed25519-zebra equivalent foldhash hashbrown hex
    hybrid-array inout itoa libc memchr postcard rand_core serde serde_core serde_json sha2 signature
    skidline-frozen skidline-protocol smallvec subtle thiserror typenum zeroize zmij
    once_cell pin-project-lite tracing tracing-core";

#[test]
fn it_links_only_cryptography_encodings_and_the_log() {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--all-features", "--package", env!("CARGO_PKG_NAME")]);
    let output =
        tree.args(["--edges", "normal,no-proc-macro", "--prefix", "none"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let listing = String::from_utf8(output.stdout).unwrap();
    let linked: Vec<_> = listing.lines().skip(1).filter_map(|it| it.split(' ').next()).collect();
    assert!(linked.contains(&"blake3"), "{listing}");
    for name in linked {
        assert!(ALLOWED.split_whitespace().any(|it| it == name), "{name} is new:\n{listing}");
    }
}
