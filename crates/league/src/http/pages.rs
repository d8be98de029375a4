//! The routes for people: the same facts as the API gives, as plain HTML. `maud` escapes all that players have typed.

mod boards;
mod race;

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde::Deserialize;
use skidline_league_client::{
    Leaderboard, LinkKind, Placing, PlayerPage, RacePage, RaceState, Standing, unix_ms,
};
use skidline_sync::PublicKey;

use super::{Shared, api};
use crate::refusal::Refusal;
use crate::{League, board};

/// Nothing is ever handed in for a race that did not start.
const LONGEST_RACE_MS: i64 = 3_600_000;

pub fn router() -> Router<Arc<League>> {
    Router::new()
        .route("/", get(front))
        .route("/players/{key}", get(player))
        .route("/players", get(search))
        .route("/races/{race}", get(race::show))
}

/// The answer for a path that there is not: to a program under `/v1`, and otherwise to a person.
pub async fn nowhere(uri: Uri) -> Response {
    if uri.path().starts_with("/v1/") {
        return Refusal::Unknown("path").into_response();
    }
    let root = "../".repeat(uri.path().matches('/').count().saturating_sub(1).min(32));
    page(&root, "Not found", Err(Refusal::Unknown("page")))
}

async fn front(league: Shared, which: Query<api::Which>, paging: Query<api::Paging>) -> Response {
    let nobody = if paging.after.is_some() {
        "There are no more players."
    } else {
        "No race has been counted yet."
    };
    let body = async {
        let shown = which.board(&league).await?;
        let races = league.readers.latest().await?;
        let Json(Leaderboard { players, next }) =
            api::leaderboard(league.clone(), which, paging).await?;
        Ok(html! {
            h1 { "Leaderboard" }
            (boards::choice(&league, &shown, "./", &[]))
            p.faint { "A score is a rating less three times its uncertainty, and less any fine for proved cheating." }
            @if players.is_empty() { p { (nobody) } } @else { (standings(&players, &boards::query(&league, &shown, &[]))) }
            @if let Some(next) = next { p { a href=(boards::query(&league, &shown, &[("after", &next)])) { "Next page" } } }
            @if !races.is_empty() {
                h2 { "Latest races" }
                table {
                    tr { th { "Race" } th { "State" } th.wide { "When" } th { "Watch" } }
                    @for it in &*races { tr {
                        td { (race_link("", it.roster.race())) " " small.wide { (it.names.len()) " players" @if it.board.mode != shown.mode { ", " (it.board.mode) } } }
                        td { (state(it)) }
                        td.wide { (ago(it.since)) }
                        td { @for (_, link) in links(it).take(1) { (link) } }
                    } }
                }
            }
        })
    };
    page("", "Leaderboard", body.await)
}

#[derive(Deserialize)]
struct Search {
    #[serde(default)]
    q: String,
}

async fn search(
    State(league): Shared,
    which: Query<api::Which>,
    Query(Search { q }): Query<Search>,
) -> Response {
    let body = async {
        let shown = which.board(&league).await?;
        let players = league.fetch(board::search(&league.database, &shown, &q)).await?;
        Ok(html! {
            h1 { "Players" }
            (boards::choice(&league, &shown, "players", &[("q", &q)]))
            @if players.is_empty() { p { "No name or key begins with " q { bdi { (q) } } "." } } @else { (standings(&players, &boards::query(&league, &shown, &[]))) }
        })
    };
    page("", "Players", body.await)
}

fn standings(players: &[Standing], query: &str) -> Markup {
    let is_ranked = players.iter().any(|it| it.rank.is_some());
    html! {
        table {
            tr { @if is_ranked { th.number { "#" } } th { "Player" } th.number { "Score" } th.number.wide { "Rating" }
                 th.number { "Races" } th.number { "Wins" } }
            @for it in players { tr {
                @if is_ranked { td.number { (it.rank.unwrap_or(0)) } }
                td { (name("", &it.key, query, &it.name)) }
                td.number { b { (format!("{:.1}", it.score)) } }
                td.number.wide { (format!("{:.1} ± {:.1}", it.rating, it.uncertainty)) }
                td.number { (it.races) }
                td.number { (it.wins) }
            } }
        }
    }
}

async fn player(league: Shared, key: Path<String>, which: Query<api::Which>) -> Response {
    let body = async {
        let shown = which.board(&league).await?;
        let Json(PlayerPage { standing: it, placings }) =
            api::player(league.clone(), key, which).await?;
        Ok(html! {
            h1 { (or_nameless(&it.name)) }
            code.faint { (it.key) }
            (boards::choice(&league, &shown, &it.key.to_string(), &[]))
            .figures {
                div { b { @if let Some(rank) = it.rank { "#" (rank) } @else { "–" } } "rank" }
                div { b { (format!("{:.1}", it.score)) } "score" }
                div { b { (format!("{:.1} ± {:.1}", it.rating, it.uncertainty)) } "rating" }
            @if it.fine >= 0.05 { div { b.down { (format!("{:.1}", it.fine)) } "fine" } }
                div { b { (it.races) } "races" }
                div { b { (it.wins) } "wins" }
            }
            @if it.barred_until > unix_ms() { p.down { "May not queue for another " (span(it.barred_until - unix_ms())) "." } }
            table {
                tr { th { "Race" } th.wide { "When" } th.number { "Place" } th {} th.number { "Change of rating" } }
                @for it in &placings { tr {
                    td { (race_link("../", &it.race)) } td.wide { (ago(it.at)) }
                    td.number { (place(Some(it))) } (effect(it, None))
                } }
            }
        })
    };
    page("../", "Player", body.await)
}

/// Links are relative to `root`, so that a proxy may serve the league under any path.
fn page(root: &str, title: &str, body: Result<Markup, Refusal>) -> Response {
    let status = body.as_ref().map_or_else(|it| it.status().0, |_| Default::default());
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            link rel="icon" href="data:,";
            title { (title) " · Skidline league" }
            style { (PreEscaped(include_str!("pages.css"))) }
            nav {
                a href={ "./" (root) } { "Skidline league" }
                form action={ (root) "players" } { input type="search" name="q" placeholder="Find a player" aria-label="Name or key"; }
                a href={ (root) "openapi.json" } { "API" }
            }
            main { (body.unwrap_or_else(|refusal| html! { h1 { (status) } p { "Sorry: " (refusal) "." } })) }
        }
    };
    (status, page).into_response()
}

fn state(race: &RacePage) -> &'static str {
    match race.state {
        RaceState::Open if unix_ms() < race.due => "Under way",
        RaceState::Open => "No result",
        RaceState::Reported => "Awaiting papers",
        RaceState::Abandoned => "Abandoned",
        RaceState::Finished => "Finished",
        RaceState::Void => "Void",
        RaceState::Conflict => "Two results",
    }
}

/// Each with who offered it and where it leads, for the league has not looked. A race is live, and then has replays.
fn links(race: &RacePage) -> impl Iterator<Item = (String, Markup)> {
    let is_running = matches!(race.state, RaceState::Open | RaceState::Reported)
        && unix_ms() - race.since < LONGEST_RACE_MS;
    let offered =
        race.links.iter().filter(move |(_, it)| is_running == (it.kind == LinkKind::Live));
    offered.map(|(seat, link)| {
        let host = reqwest::Url::parse(&link.url).ok().and_then(|it| Some(it.host_str()?.to_owned()));
        let by = race.names.get(*seat).map_or("", |it| or_nameless(it));
        let is_live = link.kind == LinkKind::Live;
        let link = html! {
            a.live[is_live] href=(link.url) rel="nofollow noreferrer ugc" { @if is_live { "● Live" } @else { "Replay" } }
        };
        (format!("at {}, offered by {by}", host.unwrap_or_default()), link)
    })
}

fn place(placing: Option<&Placing>) -> String {
    let doubt = if placing.is_some_and(|it| it.is_partial) { "*" } else { "" };
    placing.and_then(|it| it.place).map_or("–".into(), |it| format!("{it}{doubt}"))
}

/// Two cells: what is noted of the seat, and the change of its rating. A race's own page knows what each seat `did`.
fn effect(placing: &Placing, did: Option<&str>) -> Markup {
    let note = match (placing.note.as_str(), did) {
        ("no_show", _) => "did not show up",
        ("cheated", _) => "cheated",
        (_, Some(did)) => did,
        _ if placing.place.is_none() => "not counted",
        _ if placing.is_partial => "counted in part",
        ("abandoned", _) => "the race broke off",
        _ => "",
    };
    let change = placing.change;
    html! {
        td.faint { (note) @if placing.fine >= 0.05 { span.down { (format!(", fined {:.1}", placing.fine)) } } }
        td.number.up[change > 0.0].down[change < 0.0] { (format!("{change:+.2}")) }
    }
}

/// Anyone can take any name, so the key's start goes with it.
fn name(root: &str, key: &PublicKey, query: &str, name: &str) -> Markup {
    html! { a href={ (root) "players/" (key) (query) } { bdi { (or_nameless(name)) } } " " small { (format!("{key:?}")) } }
}

fn or_nameless(name: &str) -> &str {
    if name.trim().is_empty() { "Nameless" } else { name }
}

fn race_link(root: &str, id: &str) -> Markup {
    html! { a href={ (root) "races/" (id) } { (short(id)) } }
}

fn short(id: &str) -> &str {
    &id[id.len().saturating_sub(8)..]
}

fn ago(time: i64) -> String {
    format!("{} ago", span(unix_ms() - time))
}

fn span(milliseconds: i64) -> String {
    match milliseconds.max(0) / 1000 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}
