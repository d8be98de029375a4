//! `docs/desyncs.md` does what it says.

use std::process::Command;

#[test]
fn the_bug_is_found_to_the_frame_and_the_field() {
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_coins-desync")).current_dir(&folder).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8(output.stdout).unwrap();
    let found = "first differs from this machine in frame 70\n  players[1][0][0] is ";
    // The nudge may also decide who has the coin, which is described first.
    let is_named = said.contains(found) || said.contains("in frame 70\n  coin[");
    assert!(is_named && said.ends_with("the quorum: the same as this machine\n"), "{said}");
}
