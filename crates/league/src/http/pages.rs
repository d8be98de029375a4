//! The routes for people: the same facts as the API gives, as plain HTML. `maud` escapes all that players have typed.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use skidline_league_client::{
    Leaderboard, LinkKind, Placing, PlayerPage, RacePage, RaceState, unix_ms,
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
        .route("/races/{race}", get(race))
}

async fn front(league: Shared, paging: Query<api::Paging>) -> Response {
    let body = async {
        let races = league.fetch(board::latest(&league.database)).await?;
        let Json(Leaderboard { players, next }) = api::leaderboard(league, paging).await?;
        Ok(html! {
            h1 { "Leaderboard" }
            p.faint { "A score is a rating less three times its uncertainty, and less any fine for wrecking races." }
            @if players.is_empty() { p { "No race has been counted yet." } } @else {
                table {
                    tr { th.number { "#" } th { "Player" } th.number { "Score" } th.number.wide { "Rating" }
                         th.number { "Races" } th.number { "Wins" } }
                    @for it in &players { tr {
                        td.number { (it.rank.unwrap_or(0)) }
                        td { (name("", &it.key, &it.name)) }
                        td.number { b { (format!("{:.1}", it.score)) } }
                        td.number.wide { (format!("{:.1} ± {:.1}", it.rating, it.uncertainty)) }
                        td.number { (it.races) }
                        td.number { (it.wins) }
                    } }
                }
            }
            @if let Some(next) = next { p { a href={ "?after=" (next) } { "Next page" } } }
            @if !races.is_empty() {
                h2 { "Latest races" }
                table {
                    tr { th { "Race" } th { "State" } th.wide { "When" } th { "Watch" } }
                    @for it in &races { tr {
                        td { (race_link("", it.roster.race())) " " small.wide { (it.names.len()) " players" } }
                        td { (state(it.state).0) }
                        td.wide { (ago(it.since)) }
                        td { @for (_, link) in links(it).take(1) { (link) } }
                    } }
                }
            }
        })
    };
    page("", "Leaderboard", body.await)
}

async fn player(league: Shared, key: Path<String>) -> Response {
    let body = |Json(PlayerPage { standing: it, placings })| {
        html! {
            h1 { (or_nameless(&it.name)) }
            code.faint { (it.key) }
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
                tr { th { "Race" } th.wide { "When" } th.number { "Place" } th {} th.number { "Rating" } }
                @for it in &placings { tr {
                    td { (race_link("../", &it.race)) } td.wide { (ago(it.at)) }
                    td.number { (place(Some(it))) } (effect(it))
                } }
            }
        }
    };
    page("../", "Player", api::player(league, key).await.map(body))
}

async fn race(State(league): Shared, id: Path<String>) -> Response {
    let body = |Json(race): Json<RacePage>| {
        let seat = |(seat, name)| {
            let key = race.roster.key(seat).unwrap_or_default();
            (key, name, race.placings.iter().find(|it| it.key == key))
        };
        let mut seats = Vec::from_iter(race.roster.seats().iter().zip(&race.names).map(seat));
        seats.sort_by_key(|(.., placing)| placing.and_then(|it| it.place).unwrap_or(i64::MAX));
        let (id, (state, meaning)) = (race.roster.race(), state(race.state));
        html! {
            h1 { "Race " (short(id)) }
            p { b { (state) } " " span.faint { (ago(race.since)) ". " } (meaning) }
            table {
                tr { th.number { "Place" } th { "Player" } th {} th.number { "Rating" } }
                @for (key, its_name, placing) in seats { tr {
                    td.number { (place(placing)) }
                    @if let Some(it) = placing { td { (name("../", &key, its_name)) } (effect(it)) }
                    @else { td colspan="3" { (or_nameless(its_name)) } }
                } }
            }
            @if links(&race).next().is_some() {
                h2 { "Watch" }
                ul { @for (by, link) in links(&race) { li { (link) " " small { (by) } } } }
            }
            p.faint {
                "Check it yourself: " a href={ "../v1/races/" (id) } { "the roster" }
                @if matches!(race.state, RaceState::Finished | RaceState::Void | RaceState::Conflict) {
                    " and " a href={ "../v1/races/" (id) "/result" } { "the signed result" }
                }
                "."
            }
        }
    };
    page("../", "Race", api::race(State(league), id).await.map(body))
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
            nav { a href={ "./" (root) } { "Skidline league" } a href={ (root) "openapi.json" } { "API" } }
            main { (body.unwrap_or_else(|refusal| html! { h1 { (status) } p { "Sorry: " (refusal) "." } })) }
        }
    };
    (status, page).into_response()
}

fn state(state: RaceState) -> (&'static str, &'static str) {
    match state {
        RaceState::Open => ("Called", "Nothing has been handed in yet."),
        RaceState::Reported => ("Broke off", "The league is waiting to hear every side."),
        RaceState::Abandoned => {
            ("Abandoned", "It is rated as it last stood, and against those who likely dropped out.")
        }
        RaceState::Finished => ("Finished", "A majority of its players signed this result."),
        RaceState::Void => {
            ("Void", "A player is proved to have cheated. The rest are rated as they last stood.")
        }
        RaceState::Conflict => {
            ("Undone", "It has two results, and counts only against those who signed both.")
        }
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
    placing.and_then(|it| it.place).map_or("–".into(), |it| it.to_string())
}

/// Two cells: what is noted of the seat, and the change of its rating.
fn effect(placing: &Placing) -> Markup {
    let note = match placing.note.as_str() {
        "no_show" => "did not show up".into(),
        "undone" => "not counted".into(),
        other => other.to_owned(),
    };
    let change = placing.change;
    html! {
        td.faint { (note) @if placing.fine >= 0.05 { span.down { (format!(", fined {:.1}", placing.fine)) } } }
        td.number.up[change > 0.0].down[change < 0.0] { (format!("{change:+.2}")) }
    }
}

/// Anyone can take any name, so the key's start goes with it.
fn name(root: &str, key: &PublicKey, name: &str) -> Markup {
    html! { a href={ (root) "players/" (key) } { bdi { (or_nameless(name)) } } " " small.wide { (format!("{key:?}")) } }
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
