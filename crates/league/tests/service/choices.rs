//! What players pick reaches all their rivals, and one who waits is told how many do.

use std::collections::BTreeSet;

use skidline_league_client::{Call, Entry, LONGEST_CHOICE};
use skidline_net::fresh_key;

use crate::field::*;

async fn call_of(field: &Field, name: &str, choice: &str) -> Call {
    let (copy, key) = (&field.copies[name.len() % 2], fresh_key());
    let entry = Entry { choice: choice.into(), ..entry(name) };
    loop {
        if let Some(call) = copy.queue(&key, &entry).await.unwrap() {
            return copy.open_call(&call, &key.public()).unwrap();
        }
    }
}

#[tokio::test]
async fn the_call_has_each_seats_choice_and_the_same_choices_draw_another_seed() {
    let (field, longest) = (Field::open("--seats 2").await, "é".repeat(LONGEST_CHOICE / 2));
    let mut seeds = BTreeSet::new();
    for _ in 0..2 {
        let calls = tokio::join!(call_of(&field, "Ann", &longest), call_of(&field, "Bo", ""));
        let choices = calls.1.entrants.iter().map(|it| (&*it.name, &*it.choice));
        assert_eq!(BTreeSet::from_iter(choices), [("Ann", &*longest), ("Bo", "")].into());
        assert_eq!(calls.0.seed(), calls.1.seed());
        assert!(seeds.insert(calls.0.seed()));
    }
    for choice in [longest + "a", "a\0".into()] {
        let refused = field.copies[0].queue(&fresh_key(), &Entry { choice, ..entry("") }).await;
        assert_eq!(refusal(refused), (400, "malformed".into()));
    }
}

#[tokio::test]
async fn one_who_waits_is_told_how_many_wait_with_the_same_build() {
    let field = Field::open("").await;
    let wait = async |build: &str, told: &std::cell::Cell<u32>| {
        let (key, entry) = (fresh_key(), Entry { build: build.into(), ..entry("") });
        loop {
            let wait = field.copies[0].queue_or_wait(&key, &entry).await.unwrap().err().unwrap();
            told.set(wait.waiting.unwrap_or(0));
        }
    };
    let told: [std::cell::Cell<u32>; 3] = Default::default();
    let all_are_told = async {
        while told.each_ref().map(|it| it.get()) != [2, 2, 1] {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    // The limit only turns a hang into a failure.
    let all_are_told = tokio::time::timeout(std::time::Duration::from_secs(120), all_are_told);
    tokio::select! {
        _ = async { tokio::join!(wait("a", &told[0]), wait("a", &told[1]), wait("b", &told[2])) } => {}
        done = all_are_told => assert!(done.is_ok(), "{told:?}"),
    }
}
