//! The races that once showed a bug of `journal/bugs/`, each held to what a player was promised.
//!
//! `ONLY=W2` or `ONLY=hostage` picks rows by bug or by name, and `SEEDS=N` runs each on N seeds.

mod demand;
mod known_issues;
mod race;
mod table;
mod twelve;

use std::cmp::Reverse;
use std::sync::Mutex;
use std::{env, fs};

use race::Reproducer;
use skidline_lab::cores::on_all_cores;
use table::{ROWS, Row};

#[test]
fn every_fixed_bug_stays_fixed_on_its_first_seed() {
    hold(|row, reproducer| if row.slow.is_some() { 0 } else { reproducer.found_with.len() });
}

#[test]
#[ignore = "takes minutes"]
fn every_fixed_bug_stays_fixed_on_twenty_seeds() {
    hold(|row, reproducer| row.slow.unwrap_or(reproducer.seeds));
}

#[test]
fn every_open_race_is_a_row_or_a_known_issue() {
    let held = Vec::from_iter(ROWS.iter().map(|it| it.race).chain(known_issues::RACES.to_vec()));
    for file in fs::read_dir(race::root().join(race::OPEN_RACES)).unwrap() {
        let path = file.unwrap().path();
        assert!(held.contains(&path.file_stem().unwrap().to_str().unwrap()), "{path:?}");
    }
}

/// R48. It is no row, since the checker flags these races for the result that R22 costs them.
#[test]
fn a_race_that_a_quorum_cannot_move_names_who_holds_it_up() {
    for name in ["restart-beside-a-liar-of-four", "a-restart-loses-its-second-link"] {
        let reproducer = Reproducer::load(name);
        let flaw = |index| demand::Demand::ToldWho(0).flaw(&reproducer.run(index));
        let flaws = on_all_cores(0..reproducer.seeds, flaw);
        assert_eq!(flaws.into_iter().flatten().next(), None, "{name}");
    }
}

fn seeds_asked_for() -> Option<usize> {
    env::var("SEEDS").ok().map(|it| it.parse().unwrap())
}

fn rows_asked_for() -> impl Iterator<Item = &'static Row> {
    let only = env::var("ONLY").unwrap_or_default();
    ROWS.iter().filter(move |row| only.split(',').any(|it| row.bug == it || row.race.contains(it)))
}

/// Runs each row on so many seeds, on all cores, and prints how many of them fail.
fn hold(seeds: fn(&Row, &Reproducer) -> usize) {
    let asked = seeds_asked_for();
    let rows = Vec::from_iter(rows_asked_for().map(|row| {
        let reproducer = Reproducer::load(row.race);
        (row, asked.unwrap_or_else(|| seeds(row, &reproducer)), reproducer, Mutex::new(Vec::new()))
    }));
    let mut races = Vec::from_iter(rows.iter().flat_map(|it| (0..it.1).map(move |nth| (it, nth))));
    // The longest begin first, so that no core is left with one at the end.
    races.sort_by_key(|((row, _, reproducer, _), _)| {
        Reverse((row.slow.is_some(), reproducer.size()))
    });
    on_all_cores(races, |((row, seeds, reproducer, flaws), index)| {
        let flaw = row.flaws(&reproducer.run(index));
        let mut flaws = flaws.lock().unwrap();
        flaws.push(flaw);
        if flaws.len() == *seeds {
            println!("{}", summary(row, &flaws));
        }
    });
    let failed =
        rows.iter().filter(|it| it.3.lock().unwrap().iter().flatten().any(Option::is_some));
    let failed = Vec::from_iter(failed.map(|it| it.0.race));
    assert!(failed.is_empty(), "{failed:?}");
}

fn summary(row: &Row, flaws: &[[Option<String>; 2]]) -> String {
    let failed = flaws.iter().filter(|it| it.iter().any(Option::is_some)).count();
    let [own, flagged] = [0, 1].map(|at| Vec::from_iter(flaws.iter().flat_map(|it| &it[at])));
    let examples = [own.first(), flagged.first()].into_iter().flatten();
    let (bug, race, seeds) = (row.bug, row.race, flaws.len());
    format!(
        "{bug} {race}: {failed} of {seeds} fail, {} by the row and {} by the checker{}",
        own.len(),
        flagged.len(),
        String::from_iter(examples.map(|it| format!("\n    {it}")))
    )
}
