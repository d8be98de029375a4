//! A removal may be dated before a return in which no input counted. That excuses the drops of that return, and nothing else.

use std::ops::Range;

use super::*;
use crate::trace::Ruling;

const OTHERS: [usize; 7] = [0, 1, 2, 4, 5, 6, 7];
const MISCOUNTED: &str = "counted seats";

/// Seat 3 dies, and is removed from frame 306. All others drop its inputs of these frames.
fn dropped(frames: Range<i32>) -> Fixture {
    let race = Fixture::new(GONE, &[(3, 306, None)]);
    OTHERS.iter().fold(race, |race, &it| race.with_drop(it, 3, frames.start, frames.len() as u32))
}

/// Before that, it is brought back for frames 400 to 429.
fn brought_back(race: Fixture) -> Fixture {
    let rule =
        |kind, at| Entry::Ruling(Ruling { kind, seat: seat(3), frame: Frame(at), why: None });
    OTHERS.iter().fold(race, |race, &it| {
        let race = race.insert(it, 390, vec![rule(Change::Readmit, 400)]);
        race.insert(it, 430, vec![rule(Change::Suspend, 430)])
    })
}

#[test]
fn a_removed_seat_has_drops_only_while_it_was_back() {
    holds(brought_back(dropped(400..430)));
    breaks(dropped(400..430), &format!("frame 400: {MISCOUNTED}"));
    breaks(brought_back(dropped(399..430)), &format!("frame 399: {MISCOUNTED}"));
    breaks(brought_back(dropped(400..431)), &format!("frame 430: {MISCOUNTED}"));
}

#[test]
fn no_input_of_such_a_return_counts_and_all_drop_the_same() {
    let counted = brought_back(dropped(400..429)).edit_all(settled_input(429, 3, |_| Some(false)));
    breaks(counted, &format!("frame 429: {MISCOUNTED}"));
    let alone = brought_back(dropped(400..429)).with_drop(7, 3, 429, 1);
    breaks(alone, "seat 7, frame 429: dropped the inputs of");
}

#[test]
fn a_removal_that_is_dated_after_the_return_ends_its_drops() {
    let race = brought_back(dropped(400..430)).edit_all(|entry| match entry {
        Entry::Ruling(it) if it.kind == Change::Remove => it.frame = Frame(410),
        _ => {}
    });
    breaks(race, &format!("frame 410: {MISCOUNTED}"));
}
