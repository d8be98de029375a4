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
        let mut file = ReplayFile::new(path.clone());
        file.append(lines.as_bytes());
        file.check().unwrap();
        fs::read_to_string(&path).unwrap()
    };
    let torn = header('a') + "{\"claim\":{\"ru";
    process(&torn);
    assert_eq!(process(&header('a')), torn + &header('a'));
    assert_eq!(process(&header('b')), header('b'));
}

#[test]
fn an_error_waits_until_it_is_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let mut file = ReplayFile::new(folder.path().into());
    file.append(header('a').as_bytes());
    file.sync();
    assert!(file.check().is_err());
}
