//! Proofs of cheating that come too late to void their race.

use std::fs;

use skidline_league::trials::Notary;
use skidline_league_client::{PaperKind, RaceState};
use skidline_net::{DataFolder, fresh_life};
use skidline_protocol::wire::{Proof, Tally};
use skidline_sync::{Frame, LateProof, Outcome, Seats};

use crate::counting::only_fines;
use crate::field::*;

fn proof_of(race: &Race, cheaters: &str) -> LateProof {
    let notary = race.start();
    notary.late_proof(order(cheaters).into_iter().map(|it| notary.fork(it)).collect())
}

async fn finish(field: &Field, race: &Race) {
    field.result(race, &race.start().finish(order("0123"))).await.unwrap();
}

#[tokio::test]
async fn a_proof_fines_and_bars_once_and_lifts_nobody_whenever_it_comes() {
    let field = Field::open("--seats 4").await;
    let clean = field.race().await;
    finish(&field, &clean).await;
    for comes_first in [true, false] {
        let race = field.race().await;
        if comes_first {
            field.proof(&race, &proof_of(&race, "0")).await.unwrap();
        }
        finish(&field, &race).await;
        field.proof(&race, &proof_of(&race, "0")).await.unwrap();
        only_fines(&field, (&race, &clean), "0").await;
        let first = field.standings(&race).await.remove(0);

        let (receipt, _) = field.proof(&race, &proof_of(&race, "02")).await.unwrap();
        assert_eq!((receipt.state, receipt.cheaters), (RaceState::Finished, vec![0, 2]));
        only_fines(&field, (&race, &clean), "02").await;
        let again = field.standings(&race).await.remove(0);
        assert_eq!((again.fine, again.barred_until), (first.fine, first.barred_until));
        assert_eq!(refusal(field.copies[0].queue(&race.keys[2], &entry("")).await).1, "barred");
    }
}

#[tokio::test]
async fn it_lifts_nobody_in_an_abandoned_race_and_fines_no_voids_cheater_twice() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let (race, clean, void) = (field.race().await, field.race().await, field.race().await);
    for race in [&race, &clean] {
        let record = race.start().abandon(seat(1), Seats::NONE, Frame(120), &order("0123"));
        field.record(race, &record).await.unwrap();
        field.until_rated(race).await;
    }
    field.proof(&race, &proof_of(&race, "0")).await.unwrap();
    only_fines(&field, (&race, &clean), "0").await;

    let fork = Some(void.start().fork(seat(0)));
    let result = void.start().end(Outcome::Void { cheater: seat(0) }, Tally::default(), fork);
    field.result(&void, &result).await.unwrap();
    field.proof(&void, &proof_of(&void, "0")).await.unwrap();
    assert_eq!(field.standings(&void).await[0].fine, field.standings(&race).await[0].fine);
}

#[tokio::test]
async fn it_counts_though_nothing_else_is_ever_handed_in() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    field.proof(&race, &proof_of(&race, "3")).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.moves(&race).await, "===-");
}

/// An earlier release rated the race by another rule, and the bar of its no-show is over.
#[tokio::test]
async fn it_changes_nothing_else_that_the_race_did() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let no_show = race.keys[3].public();
    field.until_told(&race, race.roster.seat_of(&no_show).unwrap().into()).await;
    let start = || Notary::start(&race.roster, race.keys.clone(), seats("012"));
    field.result(&race, &start().finish(order("0123"))).await.unwrap();
    field.change_placings(|it| it["rating"] = (3.0 * it["rating"].as_f64().unwrap()).into()).await;
    field.sql("UPDATE players SET barred_until = 0").await;
    let before = field.standings(&race).await;
    field.proof(&race, &start().late_proof(vec![start().fork(seat(1))])).await.unwrap();
    for (seat, (was, is)) in before.iter().zip(field.standings(&race).await).enumerate() {
        assert_eq!((is.rating, is.barred_until > 0), (was.rating, seat == 1));
    }
}

/// All else is a quorum of liars, who can sign any log. Seat 0 is honest, and each of its processes signs one input for a frame.
#[tokio::test]
async fn no_honest_key_can_be_framed() {
    let (field, keys) = (Field::open("--seats 4").await, keys(4));
    let other = field.race_of(&keys).await;
    finish(&field, &other).await;
    let race = field.race_of(&keys).await;
    let (honest, at) = (seat(0), Frame(5));
    let restarted = || {
        let mut notary = race.start();
        notary.admit(honest, fresh_life());
        notary.drive_anew(honest);
        notary
    };
    let (first, second, in_a_forked_log) = (race.start(), restarted(), restarted());
    let its = second.claim(honest, at, 1);
    let mut altered = its.clone();
    altered.run.body.spans[0].value = 2;
    let mut a_liars = first.claim(seat(1), at, 2);
    a_liars.run.seat = honest;
    let elsewhere = other.roster.seat_of(&race.keys[0].public()).unwrap();
    let mut of_another_race = other.start().claim(elsewhere, at, 2);
    of_another_race.run.seat = honest;
    let claims = [
        its,
        altered,
        a_liars,
        of_another_race,
        first.claim(honest, at, 3),
        first.claim(honest, Frame(6), 4),
        in_a_forked_log.claim(honest, at, 5),
    ];
    for notary in [&first, &second, &in_a_forked_log] {
        for (one, other) in claims.iter().flat_map(|a| claims.iter().map(move |b| (a, b))) {
            // Nor does it ride along with a true one.
            let forks = vec![notary.fork(seat(1)), Proof::Inputs(one.clone(), other.clone())];
            assert_eq!(refusal(field.proof(&race, &notary.late_proof(forks)).await).0, 422);
        }
    }
    assert_eq!(refusal(field.proof(&race, &proof_of(&other, "0")).await).0, 422);
    assert_eq!(field.page(&race).await.state, RaceState::Open);
}

#[tokio::test]
async fn the_client_hands_in_a_proof_beside_a_result_and_finds_out_if_that_alone_is_lost() {
    let (field, folder) = (Field::open("--seats 4").await, tempfile::tempdir().unwrap());
    let (race, copy) = (field.race().await, &field.copies[0]);
    let (key, proof) = (&race.keys[1], proof_of(&race, "0").to_json());
    fs::write(folder.path().join("result.json"), race.start().finish(order("0123")).to_json())
        .unwrap();
    fs::write(folder.path().join("proof.json"), &proof).unwrap();
    for _ in 0..2 {
        copy.hand_in_saved(key, race.id(), &DataFolder::new(folder.path())).await.unwrap().unwrap();
    }
    assert!(folder.path().join("proof.receipt.json").exists());
    assert!(field.standings(&race).await[0].fine > 0.0);

    // Another file of the same proof is not kept, and the first stands for it.
    let file = format!(" {proof}").into_bytes();
    let receipts = [copy.hand_in(key, race.id(), PaperKind::Proof, file).await.unwrap().1];
    assert!(copy.lost(key, &receipts).await.unwrap().is_empty());
    field.sql("DELETE FROM papers WHERE slot = 'proof.0'").await;
    assert_eq!(copy.lost(key, &receipts).await.unwrap(), [race.id()]);
}
