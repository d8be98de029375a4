use std::fs;

use super::*;

fn header(race: char) -> String {
    let hash = race.to_string().repeat(64);
    let conditions = serde_json::json!({ "input_delay": 6, "max_rollback": 2, "rules": "",
        "checkpoint_interval": 120, "rejoin_window_ms": 1, "state": hash });
    format!("\n{}\n", serde_json::json!({ "race": { "start": hash, "conditions": conditions } }))
}

#[test]
fn a_restart_appends_and_another_race_replaces() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("inputs.replay");
    let process = |lines: &str| {
        let mut file = ReplayFile::new(DataFolder::new(folder.path()));
        file.write_all(lines.as_bytes()).unwrap();
        fs::read_to_string(&path).unwrap()
    };
    let torn = header('a') + "{\"claim\":{\"ru";
    process(&torn);
    assert_eq!(process(&header('a')), torn + &header('a'));
    assert_eq!(process(&header('b')), header('b'));
}
