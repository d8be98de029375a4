//! One race's page. It says only what the papers show, and how to check those.

use axum::Json;
use axum::extract::{Path, State};
use axum::response::Response;
use maud::{Markup, html};
use skidline_league_client::{Board, KeptPaper, PaperKind, RacePage, RaceState, unix_ms};

use super::{ago, boards, effect, links, name, or_nameless, page, place, short, state};
use crate::http::{Shared, api};

pub async fn show(league: Shared, Path(id): Path<String>) -> Response {
    let body = async {
        let Json(race) = api::race(State(league.0.clone()), Path(id.clone())).await?;
        let Json(papers) = api::papers(league.clone(), Path(id)).await?;
        Ok(html! {
            h1 { "Race " (short(race.roster.race())) }
            p { b { (state(&race)) } " " span.faint { (ago(race.since)) ". " } (meaning(&race, &papers)) }
            @if race.board != Board::default() { p.faint { "In mode " (race.board.mode) ", season " (race.board.season) } }
            (seats(&race, &papers, &boards::query(&league, &race.board, &[])))
            @if links(&race).next().is_some() {
                h2 { "Watch" }
                ul { @for (by, link) in links(&race) { li { (link) " " small { (by) } } } }
            }
            (check(race.roster.race(), &papers))
        })
    };
    page("../", "Race", body.await)
}

fn meaning(race: &RacePage, papers: &[KeptPaper]) -> String {
    let signers = papers.iter().find(|it| it.counts).map_or(0, |it| it.signers.len());
    let placed = race.placings.iter().filter(|it| it.place.is_some());
    let rated = match placed.map(|it| it.is_partial).max() {
        None => "Nobody is rated, since its papers don't prove enough.",
        Some(true) if race.state == RaceState::Void => {
            "It is rated only as far as that gains the cheater's friends nothing."
        }
        Some(true) => "Only the pairs of players whose order its papers prove are rated.",
        Some(false) if race.state == RaceState::Conflict => "What both have in common is rated.",
        Some(false) => "It is rated as it last stood.",
    };
    match race.state {
        RaceState::Open if unix_ms() < race.due => "Nothing has been handed in yet.".into(),
        RaceState::Open => "Nothing has been handed in. It may have been called off.".into(),
        RaceState::Reported => {
            "It has no result so far, and the league is waiting to hear every side.".into()
        }
        RaceState::Abandoned => {
            format!(
                "It has no result. {rated} Nobody can prove who dropped out, so nobody is fined for that."
            )
        }
        RaceState::Finished => {
            format!(
                "The league's copy of the result is signed by {signers} of {}.",
                race.names.len()
            )
        }
        RaceState::Void => format!("A player is proved to have cheated. {rated}"),
        RaceState::Conflict => format!("It is undone from where they part. {rated}"),
    }
}

fn seats(race: &RacePage, papers: &[KeptPaper], query: &str) -> Markup {
    // Beside a result, a record says nothing. Of two results, only what both say holds.
    let of = |kind| papers.iter().filter(move |it| it.kind == kind);
    let did = |seat: usize| {
        let is_removed = |it: &KeptPaper| it.removed.contains(&seat);
        let has_left = match race.state {
            RaceState::Abandoned => of(PaperKind::Abandonment).any(is_removed),
            RaceState::Conflict => of(PaperKind::Result).all(is_removed),
            _ => papers.iter().filter(|it| it.counts).any(is_removed),
        };
        let has_told = of(PaperKind::Abandonment).any(|it| it.signers.contains(&seat));
        match (has_left, race.state) {
            (true, _) => "left or was removed",
            (false, RaceState::Abandoned) if has_told => "handed in its record",
            (false, RaceState::Abandoned) => "handed in nothing",
            _ => "",
        }
    };
    let seat = |(seat, name)| {
        let key = race.roster.key(seat).unwrap_or_default();
        (seat, key, name, race.placings.iter().find(|it| it.key == key))
    };
    let mut seats = Vec::from_iter(race.roster.seats().iter().zip(&race.names).map(seat));
    seats.sort_by_key(|(.., placing)| placing.and_then(|it| it.place).unwrap_or(i64::MAX));
    html! {
        table {
            tr { th.number { "Place" } th { "Player" } th.number { "Seat" } th {} th.number { "Change of rating" } }
            @for (seat, key, its_name, placing) in seats { tr {
                td.number { (place(placing)) }
                td { @if placing.is_some() { (name("../", &key, query, its_name)) } @else { bdi { (or_nameless(its_name)) } } }
                td.number { (seat) }
                @if let Some(it) = placing { (effect(it, Some(did(seat.index())))) } @else { td colspan="2" {} }
            } }
        }
        @if race.placings.iter().any(|it| it.is_partial && it.place.is_some()) {
            p.faint { "* At best: its order with some rivals is not known, or a cheater cut the race short." }
        }
    }
}

/// Each paper is saved under the name that its command has.
fn check(id: &str, papers: &[KeptPaper]) -> Markup {
    let file = |it: &KeptPaper| match it.kind {
        PaperKind::Result if it.counts => "result.json".into(),
        PaperKind::Result => format!("result-{}.json", short(&it.name)),
        PaperKind::Abandonment => format!("abandonment-{}.json", it.name),
        PaperKind::Proof => format!("{}.json", it.name.replace('.', "-")),
    };
    let flag = |it: &KeptPaper| match it.kind {
        PaperKind::Result => "",
        PaperKind::Abandonment => " --abandonment",
        PaperKind::Proof => " --proof",
    };
    html! {
        h2 { "Check it yourself" }
        p {
            "Save " a href={ "../v1/races/" (id) "/roster" } download="roster.json" { "roster.json" }
            @for it in papers {
                ", " a href={ "../v1/races/" (id) "/papers/" (it.name) } download=(file(it)) { (file(it)) }
            }
            @if papers.is_empty() { ". There is nothing to check against it yet." } @else { ", and run:" }
        }
        @if !papers.is_empty() {
            pre { @for it in papers { "skidline verify " (file(it)) " --roster roster.json" (flag(it)) "\n" } }
        }
    }
}
