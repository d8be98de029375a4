//! Races in which the search found a broken promise. `journal/fault-search.md` tells their stories.
//!
//! To keep another, put the file that `skidline search --out` wrote into `found/`.

use std::path::Path;

use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::run_many;

fn plan(path: &Path) -> Plan {
    let text = std::fs::read_to_string(path).unwrap();
    let seed = text.lines().next().and_then(|line| line.strip_prefix("# seed ")).unwrap();
    let name = path.file_name().unwrap().to_string_lossy().into_owned();
    Plan::new(Scenario { name, ..Scenario::parse(&text).unwrap() }, Seed(seed.parse().unwrap()))
}

#[test]
fn every_race_that_once_broke_a_promise_keeps_them_all() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/faults/found");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!files.is_empty());
    let summary = run_many(files.len(), |race| plan(&files[race]), None, |_, _| {}).unwrap();
    assert!(summary.all_held(), "{summary}");
}
