use std::io::Write;

use super::*;
use crate::fresh_key;

fn roster(name: &str) -> Roster {
    Roster::new(name, &[fresh_key().public(), fresh_key().public()], &[Default::default(); 2])
        .unwrap()
}

/// A new process, which has taken the folder.
fn process(folder: &Path, roster: &Roster) -> Tenancy {
    let tenancy = Tenancy::new(DataFolder::new(folder), roster);
    tenancy.home().unwrap();
    tenancy
}

fn header(race: char) -> String {
    let hash = race.to_string().repeat(64);
    let conditions = serde_json::json!({ "input_delay": 6, "max_rollback": 2, "rules": "",
        "checkpoint_interval": 120, "rejoin_window_ms": 1, "state": hash });
    format!("\n{}\n", serde_json::json!({ "race": { "start": hash, "conditions": conditions } }))
}

fn begin_replay(tenancy: &Tenancy, lines: &str) -> File {
    let mut file = tenancy.open_replay(lines.as_bytes()).unwrap();
    file.write_all(lines.as_bytes()).unwrap();
    file
}

fn store(tenancy: &Tenancy, text: &str) {
    tenancy.store(DataFolder::result_path, text.as_bytes(), |_| Found::MoveAside).unwrap();
}

fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap()
}

#[test]
fn a_restart_appends_to_the_replay_and_another_start_moves_it_aside() {
    let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
    let (folder, torn) = (folder.path(), header('a') + "{\"claim\":{\"ru");
    begin_replay(&process(folder, &roster), &torn);
    begin_replay(&process(folder, &roster), &header('a'));
    begin_replay(&process(folder, &roster), &header('b'));
    assert_eq!(read(folder, "inputs.replay"), header('b'));
    assert_eq!(read(folder, "earlier-1/inputs.replay"), torn + &header('a'));
}

#[test]
fn a_process_that_wakes_writes_over_nothing_of_its_replacement() {
    let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
    let mut paused = begin_replay(&process(folder.path(), &roster), &header('a'));
    begin_replay(&process(folder.path(), &roster), &header('a'));
    paused.write_all(b"more").unwrap();
    assert_eq!(read(folder.path(), "inputs.replay"), header('a').repeat(2) + "more");
}

#[test]
fn a_race_that_has_lost_the_folder_goes_on_in_the_earlier_one() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let paused = process(folder, &roster("one"));
    let mut replay = begin_replay(&paused, &header('a'));
    let next = process(folder, &roster("two"));
    begin_replay(&next, &header('b'));
    store(&next, "two");

    replay.write_all(b"more").unwrap();
    store(&paused, "one");
    assert_eq!(
        [read(folder, "result.json"), read(folder, "inputs.replay")],
        ["two".into(), header('b')]
    );
    let earlier = DataFolder::new(folder).of_race("one").unwrap().unwrap();
    assert_eq!(read(earlier.path(), "result.json"), "one");
    assert_eq!(read(earlier.path(), "inputs.replay"), header('a') + "more");
}

#[test]
fn so_it_does_if_it_was_stopped_in_the_middle_of_a_write() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, once) = (folder.path(), std::sync::Once::new());
    let paused = process(folder, &roster("one"));
    store(&paused, "a first copy");
    let meanwhile = |_: &str| {
        once.call_once(|| store(&process(folder, &roster("two")), "two"));
        Found::Replace
    };
    paused.store(DataFolder::result_path, b"one", meanwhile).unwrap();
    assert_eq!(
        [read(folder, "result.json"), read(folder, "earlier-1/result.json")],
        ["two", "one"]
    );
}

#[test]
fn races_that_use_one_folder_all_at_once_lose_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, names) = (folder.path(), ["a", "b", "c"]);
    for round in 0..5 {
        std::thread::scope(|scope| {
            for name in names.map(|it| format!("{it}{round}")) {
                scope.spawn(move || store(&process(folder, &roster(&name)), &name));
            }
        });
    }
    let data = DataFolder::new(folder);
    let files =
        data.with_earlier().unwrap().into_iter().flat_map(|it| fs::read_dir(it.path()).unwrap());
    let files =
        files.map(|it| it.unwrap().path()).filter(|it| !it.to_string_lossy().ends_with("partial"));
    let texts = Vec::from_iter(files.filter_map(|it| fs::read_to_string(it).ok()));
    for name in (0..5).flat_map(|round| names.map(|it| format!("{it}{round}"))) {
        assert!(texts.contains(&name), "{name}");
    }
}

#[test]
fn a_twin_that_was_stopped_before_its_rename_judges_again() {
    let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
    let (folder, once) = (folder.path(), std::sync::Once::new());
    let (paused, path) = (process(folder, &roster), DataFolder::abandonment_path);
    paused.store(path, b"first", |_| Found::Replace).unwrap();
    let meanwhile = |found: &str| {
        once.call_once(|| {
            process(folder, &roster).store(path, b"best", |_| Found::Replace).unwrap()
        });
        if found == "best" { Found::Keep } else { Found::Replace }
    };
    paused.store(path, b"worse", meanwhile).unwrap();
    assert_eq!(read(folder, "abandonment.json"), "best");
}

#[test]
fn a_receipt_goes_with_its_race() {
    let folder = tempfile::tempdir().unwrap();
    process(folder.path(), &roster("one"));
    fs::write(folder.path().join("result.receipt.json"), "one").unwrap();
    process(folder.path(), &roster("two"));
    assert_eq!(read(folder.path(), "earlier-1/result.receipt.json"), "one");
}

#[test]
fn a_late_proof_is_waited_for_and_goes_with_its_race() {
    let (folder, first) = (tempfile::tempdir().unwrap(), roster("first"));
    let data = DataFolder::new(folder.path());
    let version = skidline_sync::PROTOCOL_VERSION;
    let proof = LateProof::from_json(&format!(r#"{{"protocol":{version},"log":[],"forks":[]}}"#));
    let (proof, mut keeper) = (proof.unwrap(), crate::keeper::Keeper::new(data.clone(), &first));
    keeper.handle_proof(proof.clone());
    assert!(keeper.awaits_result());
    while keeper.awaits_result() {
        keeper.poll();
    }
    assert_eq!(read(folder.path(), "proof.json"), proof.to_json());
    process(folder.path(), &roster("second"));
    assert_eq!(read(folder.path(), "earlier-1/proof.json"), proof.to_json());
    assert_eq!(data.read_proof(), None);
}

#[test]
fn two_seats_each_keep_their_diverged_state() {
    let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
    for own in ["one", "two"] {
        let (frame, certified) = (skidline_sync::Frame(240), Some("right".into()));
        let divergence = Divergence { frame, own: own.into(), certified };
        process(folder.path(), &roster).save_divergence(&divergence).unwrap();
    }
    let kept = ["earlier-1/diverged-240.own", "diverged-240.own"].map(|it| read(folder.path(), it));
    assert_eq!(kept, ["one", "two"]);
    assert!(!folder.path().join("earlier-2").exists(), "the certified state is kept twice");
}

#[test]
fn and_their_footage() {
    let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
    let (first, frame) = (folder.path().join("diverged-240.footage"), Frame(240));
    let seat = process(folder.path(), &roster);
    fs::write(first, "another seat's").unwrap();
    seat.save_footage(frame, &Footage::default(), None).unwrap();
    assert_eq!(read(folder.path(), "earlier-1/diverged-240.footage"), "another seat's");
}

#[test]
fn the_next_race_inherits_neither_a_trace_nor_the_record_of_a_holdup() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, line) = (folder.path(), "{\"t\":1}\n");
    let first = process(folder, &roster("one"));
    first.open_trace().unwrap().write_all(line.as_bytes()).unwrap();
    first.store(DataFolder::holdup_path, b"[1]", |_| Found::MoveAside).unwrap();
    process(folder, &roster("two")).open_trace().unwrap();
    let files = ["earlier-1/trace.jsonl", "earlier-1/held-up.json", "trace.jsonl"];
    assert_eq!(files.map(|it| read(folder, it)), [line, "[1]", ""]);
    assert!(!folder.join("held-up.json").exists());
    assert_eq!(DataFolder::new(folder).paper_paths().unwrap(), [] as [PathBuf; 0]);
}

#[test]
fn nothing_is_added_to_a_file_that_only_has_a_traces_name() {
    let folder = tempfile::tempdir().unwrap();
    let seat = process(folder.path(), &roster("race"));
    fs::write(folder.path().join("trace.jsonl"), "mine").unwrap();
    assert!(seat.open_trace().is_err());
    assert_eq!(read(folder.path(), "trace.jsonl"), "mine");
}

#[test]
fn a_whole_paper_in_a_partial_file_outlasts_the_next_write_and_the_next_race() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, path) = (folder.path(), DataFolder::abandonment_path);
    let first = process(folder, &roster("one"));
    fs::write(folder.join("abandonment.json.partial"), "[1]").unwrap();
    first.store(path, b"[2]", |_| Found::MoveAside).unwrap();
    fs::write(folder.join("result.json.partial"), "[3]").unwrap();
    fs::write(folder.join("proof.json.partial"), "[torn").unwrap();
    process(folder, &roster("two"));
    let kept =
        ["earlier-1/abandonment.json", "earlier-2/abandonment.json", "earlier-2/result.json"];
    assert_eq!(kept.map(|it| read(folder, it)), ["[1]", "[2]", "[3]"]);
    assert!(!folder.join("earlier-2/proof.json").exists());
}

#[test]
fn seats_that_save_at_one_moment_each_keep_their_paper() {
    for _ in 0..10 {
        let (folder, roster) = (tempfile::tempdir().unwrap(), roster("race"));
        let papers = ["[0]", "[1]", "[2]", "[3]"];
        let seats = papers.map(|paper| (process(folder.path(), &roster), paper.as_bytes()));
        std::thread::scope(|scope| {
            for (seat, paper) in &seats {
                scope.spawn(|| {
                    seat.store(DataFolder::abandonment_path, paper, |_| Found::MoveAside).unwrap()
                });
            }
        });
        let paths = DataFolder::new(folder.path()).paper_paths().unwrap();
        let kept = Vec::from_iter(paths.iter().map(|it| fs::read_to_string(it).unwrap()));
        assert!(papers.iter().all(|&it| kept.contains(&it.into())), "{kept:?}");
    }
}

#[test]
#[cfg(unix)]
fn a_takeover_that_was_stopped_is_finished_by_the_next_and_moves_nothing_when_it_wakes() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, data) = (folder.path(), DataFolder::new(folder.path()));
    store(&process(folder, &roster("first")), "first");
    let stopped = Door::open(&data).unwrap();
    let aside = make_earlier(&stopped.top).unwrap();
    fs::create_dir(aside.path().join("moving")).unwrap();
    stopped.pass(&data.owner_path(), &aside).unwrap();
    store(&process(folder, &roster("third")), "third");
    assert!(stopped.pass(&data.result_path(), &aside).is_err());
    assert_eq!(
        ["earlier-1/result.json", "result.json"].map(|it| read(folder, it)),
        ["first", "third"]
    );
    assert!(read(folder, "earlier-1/race.json").contains("first"));
}
