use std::process::Command;
use std::time::Instant;

use serde_json::json;
use skidline_league_client::Call;
use skidline_net::{fresh_key, fresh_life};

use super::*;
use crate::league::LOBBY_WAIT;

#[test]
fn a_stuck_disk_holds_the_call_for_less_than_the_rivals_wait() {
    let (data, league) = (tempfile::tempdir().unwrap(), fresh_key());
    let folder = Folder::open(data.path(), "", Some(league.public()), || unreachable!()).unwrap();
    let (keys, lives) = ([folder.key.public(), fresh_key().public()], [fresh_life(), fresh_life()]);
    let roster = json!({ "race": "a", "keys": keys, "first_lives": lives });
    let roster = serde_json::from_value(roster).unwrap();
    let call = Call { roster, seconds: 60, entrants: Vec::new() };
    let (signed, its) = (Signed::seal(&league, &call), folder.of("a").unwrap());
    fs::create_dir_all(&its).unwrap();
    assert!(Command::new("mkfifo").arg(its.join("roster.json")).status().unwrap().success());
    // A busy machine can make a wait longer, but never shorter.
    let is_in_time = |_| {
        let began = Instant::now();
        folder.keep(&signed, &call.roster).unwrap();
        began.elapsed() < LOBBY_WAIT
    };
    assert!((0..10).any(is_in_time));
    assert!(!its.join(CALL).exists(), "the disk was not stuck");
}
