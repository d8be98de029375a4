use super::*;
use crate::fixture::{Fixture, seat};

#[test]
fn an_earlier_races_diverged_states_do_not_stay() {
    let folder = tempfile::tempdir().unwrap();
    let stale = folder.path().join("seat-4.diverged-120.own");
    fs::write(&stale, "state").unwrap();
    Fixture::calm().record.write(folder.path()).unwrap();
    assert!(!stale.exists());
}

#[test]
fn a_race_comes_back_from_its_folder() {
    let run = tempfile::tempdir().unwrap();
    let folder = run.path().join(race_name(0));
    let mut record = Fixture::new("kind='kill', seats=[3], at_s=5.0", &[(3, 306, None)]).record;
    record.results[seat(1)] = Some("{}".into());
    record.write(&folder).unwrap();
    assert_eq!(race_folders(run.path()).unwrap(), race_folders(&folder).unwrap());

    let read = Record::read(&folder).unwrap();
    assert!(read.traces == record.traces);
    assert_eq!((read.faults, read.results), (record.faults, record.results));
    assert_eq!(read.scenario, record.scenario);

    fs::remove_file(folder.join(SCENARIO_FILE)).unwrap();
    fs::remove_file(folder.join(FAULTS_FILE)).unwrap();
    assert_eq!(Record::read(&folder).unwrap().scenario, None);

    fs::write(folder.join("seat-2.jsonl"), "nonsense\n").unwrap();
    let problem = Record::read(&folder).unwrap_err().to_string();
    assert!(problem.contains("seat-2.jsonl: line 1: ") && !problem.contains('\n'), "{problem}");
}

#[cfg(unix)]
#[test]
fn a_players_folder_that_cannot_be_read_is_not_passed_over() {
    let run = tempfile::tempdir().unwrap();
    let player = run.path().join("player");
    std::os::unix::fs::symlink(&player, &player).unwrap();
    let error = players::data_folders(run.path()).unwrap_err().to_string();
    assert!(error.contains("player/race.json"), "{error}");
}
