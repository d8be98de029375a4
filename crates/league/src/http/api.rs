//! The routes for programs. Their comments are the OpenAPI description.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router, routing};
use serde::Deserialize;
use skidline_league_client::{
    About, Board, Call, Done, Entry, Errands, HOME_HEADER, KeptPaper, Leaderboard, Link, Lost,
    MOST_RECEIPTS, PlayerPage, Problem, RacePage, Reached, Receipt, Relay, RelayRequest, Signed,
    Wait, WithErrands, proof_id, unix_ms,
};
use utoipa::openapi::security::{ApiKey, ApiKeyValue, SecurityScheme};
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::gate::{ByPlayer, LONG};
use super::{Shared, name_of, race_id};
use crate::board::{self, Cursor};
use crate::queue::{self, Answer};
use crate::refusal::Refusal;
use crate::{League, losses, modes, tables};

const JSON: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];
const SIGNING: &str = "`Skidline KEY.TIME.NONCE.SIGNATURE`: the player's key, the league's time in milliseconds, 8 random bytes, \
    and Ed25519 over the lines `skidline league request`, the league's key, `METHOD PATH`, TIME and NONCE, followed by the body. \
    Bytes are in hex. A request is good once, for 30 s. \
    If an answer has had the header `Skidline-Home: COPY`, put `.COPY` after the signature, and after NONCE in what is signed.";

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Skidline league",
        description = "Any request may be answered 429 or 503, and may then be made again."
    ),
    components(schemas(Call, Receipt, Errands, Done))
)]
struct Description;

pub fn router() -> Router<Arc<League>> {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(about))
        .routes(routes!(enter, leave))
        .routes(routes!(relays))
        .routes(routes!(run_errands))
        .routes(routes!(hand_in_result, result))
        .routes(routes!(hand_in_abandonment))
        .routes(routes!(hand_in_proof))
        .routes(routes!(folios))
        .routes(routes!(recent_folios))
        .routes(routes!(check_receipts))
        .routes(routes!(recall))
        .routes(routes!(offer_link))
        .routes(routes!(leaderboard))
        .routes(routes!(player))
        .routes(routes!(race))
        .routes(routes!(roster))
        .routes(routes!(papers))
        .routes(routes!(paper))
        .routes(routes!(health))
        .routes(routes!(ready))
        .routes(routes!(metrics))
        .split_for_parts();
    let scheme = SecurityScheme::ApiKey(ApiKey::Header(ApiKeyValue::with_description(
        "Authorization",
        SIGNING,
    )));
    description.components.get_or_insert_default().add_security_scheme("player", scheme);
    let description = axum::body::Bytes::from(crate::database::json(&description));
    router.route("/openapi.json", routing::get(async move || (JSON, description)))
}

/// The league's key, clock, protocol, relays, modes and seasons.
#[utoipa::path(get, path = "/v1/league", responses((status = 200, body = About)))]
async fn about(State(league): Shared) -> Json<About> {
    Json(league.about())
}

/// Joins the queue or stays in it, and waits up to 3 s for a race. The entry may have `errands`, and the answer then has their `Done`.
#[utoipa::path(post, path = "/v1/queue", security(("player" = [])), request_body = Entry, responses(
    (status = 200, description = "Its text is a `Call`", body = Signed),
    (status = 202, body = Wait),
    (status = "4XX", body = Problem),
))]
async fn enter(
    State(league): Shared,
    Extension(from): Extension<IpAddr>,
    request: ByPlayer,
) -> Result<Response, Refusal> {
    let WithErrands::<Entry, Errands> { main: mut entry, errands } = request.read()?;
    queue::check(&entry, league.settings.mode(entry.mode.as_deref())?.seats.into())?;
    league.builds.admit(&entry.build)?;
    league.settings.relays.admit(&entry)?;
    league.count_timings(&entry);
    let seats = league.seats_of(&entry);
    let entering = async {
        entry.name = league.accounts.admit(&request.key, &entry).await?;
        match league.enter((request.key, request.signed_at), entry, from).await {
            (Answer::Called(call), home) => Ok((Ok(call), home)),
            (Answer::Waiting { since, waiting }, home) => {
                Ok((Err(Wait { waited_ms: unix_ms() - since, waiting }), home))
            }
            (Answer::BarredUntil(time), _) => {
                Err(Refusal::Barred((time - unix_ms()).max(0) / 1000 + 1))
            }
            (Answer::Missed, _) => Err(Refusal::Missed),
            (Answer::Unavailable, _) => Err(Refusal::Unavailable),
        }
    };
    // In an outage any wait may be a long one.
    let is_urgent = |it: &(Result<_, _>, _)| it.0.is_ok() || league.copies.outlasts;
    let ((answer, home), errands) =
        league.run_errands(&request.key, errands, entering, is_urgent).await?;
    let home = [(HOME_HEADER, name_of(home))];
    Ok(match answer {
        Ok(main) => {
            seats.inc();
            (home, Json(WithErrands { main, errands })).into_response()
        }
        Err(main) => {
            (StatusCode::ACCEPTED, home, Json(WithErrands { main, errands })).into_response()
        }
    })
}

/// Each address of the player's own two relays, the first to use first. Their logins last for an hour and a race.
#[utoipa::path(post, path = "/v1/relays", security(("player" = [])), request_body = RelayRequest,
    responses((status = 200, body = Vec<Relay>), (status = "4XX", body = Problem)))]
async fn relays(
    State(league): Shared,
    Extension(from): Extension<IpAddr>,
    request: ByPlayer,
) -> Result<Json<Vec<Relay>>, Refusal> {
    let asked: RelayRequest = request.read()?;
    league.builds.admit(&asked.entry.build)?;
    league.accounts.admit(&request.key, &asked.entry).await?;
    let longest = league.settings.modes().iter().map(|it| it.seconds).max();
    Ok(Json(league.settings.relays.lease(&asked, from, longest.unwrap_or_default())))
}

/// Does the `errands` of a player who is not asking for a race. The answer's `errands` are a `Done`.
#[utoipa::path(post, path = "/v1/errands", security(("player" = [])), request_body = Object,
    responses((status = 200, body = Object), (status = "4XX", body = Problem)))]
async fn run_errands(State(league): Shared, request: ByPlayer) -> Result<Response, Refusal> {
    let WithErrands { main: (), errands } = request.read()?;
    let (main, errands) =
        league.run_errands(&request.key, errands, async { Ok(()) }, |()| false).await?;
    Ok(Json(WithErrands { main, errands }).into_response())
}

/// Leaves the queue, unless the player has been called to a race.
#[utoipa::path(delete, path = "/v1/queue", security(("player" = [])), responses(
    (status = 204, description = "The player is not in the queue"),
    (status = "4XX", body = Problem),
))]
async fn leave(State(league): Shared, request: ByPlayer) -> Result<StatusCode, Refusal> {
    let is_out = league.leave(request.key, request.signed_at).await?;
    is_out.then_some(StatusCode::NO_CONTENT).ok_or(Refusal::Called)
}

/// Hands in `result.json`. It counts once, however often it is sent.
#[utoipa::path(post, path = "/v1/races/{race}/result", security(("player" = [])), params(("race" = String, Path)),
    request_body = Object, responses(
    (status = 200, description = "It is saved. Its text is a `Receipt`", body = Signed),
    (status = "4XX", body = Problem),
))]
async fn hand_in_result(
    State(league): Shared,
    Path(race): Path<String>,
    request: ByPlayer<LONG>,
) -> Result<Json<Signed>, Refusal> {
    let receipt =
        league.counter.take_result(&race_id(race)?, &request.key, request.read()?).await?;
    Ok(Json(league.seal(&receipt)))
}

/// Hands in `abandonment.json`.
#[utoipa::path(post, path = "/v1/races/{race}/abandonment", security(("player" = [])), params(("race" = String, Path)),
    request_body = Object, responses(
    (status = 200, description = "It is saved, or of no use. Its text is a `Receipt`", body = Signed),
    (status = "4XX", body = Problem),
))]
async fn hand_in_abandonment(
    State(league): Shared,
    Path(race): Path<String>,
    request: ByPlayer<LONG>,
) -> Result<Json<Signed>, Refusal> {
    let receipt =
        league.counter.take_record(&race_id(race)?, &request.key, request.read()?).await?;
    Ok(Json(league.seal(&receipt)))
}

/// Hands in `proof.json`, at any time. Each key that it proves to have cheated is fined and barred, and no place changes.
#[utoipa::path(post, path = "/v1/races/{race}/proof", security(("player" = [])), params(("race" = String, Path)),
    request_body = Object, responses(
    (status = 200, description = "It is saved, or names no new cheater. Its text is a `Receipt`", body = Signed),
    (status = "4XX", body = Problem),
))]
async fn hand_in_proof(
    State(league): Shared,
    Path(race): Path<String>,
    request: ByPlayer<LONG>,
) -> Result<Json<Signed>, Refusal> {
    let proof = (request.read()?, proof_id(&request.body));
    let receipt = league.counter.take_proof(&race_id(race)?, &request.key, proof).await?;
    Ok(Json(league.seal(&receipt)))
}

/// The last folio of each of up to 64 books, with commas between them. The paper of a receipt with a later folio may be lost.
#[utoipa::path(get, path = "/v1/books/{books}", params(("books" = String, Path)),
    responses((status = 200, body = Reached), (status = "4XX", body = Problem)))]
async fn folios(State(league): Shared, Path(books): Path<String>) -> Result<Response, Refusal> {
    Ok(([(header::CACHE_CONTROL, "no-store")], reached(&league, &books).await?).into_response())
}

/// As `/v1/books`, but up to 3 s old, since copies and proxies keep it. Ask there before you doubt a receipt.
#[utoipa::path(get, path = "/v1/recent-books/{books}", params(("books" = String, Path)),
    responses((status = 200, body = Reached), (status = "4XX", body = Problem)))]
async fn recent_folios(
    State(league): Shared,
    Path(books): Path<String>,
) -> Result<Response, Refusal> {
    Ok(([(header::CACHE_CONTROL, "max-age=1")], reached(&league, &books).await?).into_response())
}

async fn reached(league: &League, books: &str) -> Result<Json<Reached>, Refusal> {
    let books = books.split(',').map(str::parse).collect::<Result<Vec<_>, _>>();
    let books = books.map_err(Refusal::malformed)?;
    if books.len() > MOST_RECEIPTS {
        return Err(Refusal::malformed(format!("over {MOST_RECEIPTS} books")));
    }
    league.counter.folios(books).await.map(Json)
}

/// Says which of up to 64 receipts are for a paper that the league has lost, as after a restore. Hand those in again.
#[utoipa::path(post, path = "/v1/receipts", security(("player" = [])), request_body = Vec<Signed>,
    responses((status = 200, body = Lost), (status = "4XX", body = Problem)))]
async fn check_receipts(
    State(league): Shared,
    request: ByPlayer<LONG>,
) -> Result<Json<Lost>, Refusal> {
    let signed: Vec<Signed> = request.read()?;
    if signed.len() > MOST_RECEIPTS {
        return Err(Refusal::malformed(format!("over {MOST_RECEIPTS} receipts")));
    }
    let read = |signed: Signed| {
        let receipt: Receipt = serde_json::from_str(&signed.text).map_err(Refusal::malformed)?;
        race_id(receipt.race.clone()).map(|_| (receipt, signed))
    };
    let receipts = signed.into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
    Ok(Json(Lost { races: league.fetch(losses::find(&league, &receipts)).await? }))
}

/// Shows the league its own call to a race that it does not know, as after a restore. It then takes that race's papers.
#[utoipa::path(post, path = "/v1/races", security(("player" = [])), request_body = Signed,
    responses((status = 204, description = "It has the race"), (status = "4XX", body = Problem)))]
async fn recall(State(league): Shared, request: ByPlayer<LONG>) -> Result<StatusCode, Refusal> {
    let call = request.read::<Signed>()?.open::<Call>(&league.public_key());
    let call = call.ok_or(Refusal::malformed("it is no call of this league"))?;
    call.roster.seat_of(&request.key).ok_or(Refusal::NoSeat)?;
    let has_it = league.fetch(losses::recall(&league, &call)).await?;
    has_it.then_some(StatusCode::NO_CONTENT).ok_or(Refusal::Archived)
}

/// Says where the race can be watched, live or again. Each seat has one link of each kind.
#[utoipa::path(post, path = "/v1/races/{race}/links", security(("player" = [])), params(("race" = String, Path)),
    request_body = Link, responses((status = 204, description = "It is saved"), (status = "4XX", body = Problem),
))]
async fn offer_link(
    State(league): Shared,
    Path(race): Path<String>,
    request: ByPlayer,
) -> Result<StatusCode, Refusal> {
    let Link { kind, url } = request.read()?;
    let is_plain =
        |it: &reqwest::Url| ["https", "http"].contains(&it.scheme()) && it.as_str().len() <= 2000;
    let url = reqwest::Url::parse(&url).ok().filter(is_plain);
    let url =
        url.ok_or(Refusal::malformed("a link must be https or http, and up to 2,000 bytes"))?;
    let (race, seat) = league.counter.seat_in(&race_id(race)?, &request.key).await?;
    let link = tables::Link { race: race.id, seat, kind, url: url.into() };
    league.fetch(async { league.database.connect_for_request().await?.put(&[link]).await }).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before.
    pub after: Option<String>,
    /// From 1 to 1,000. By default 50.
    limit: Option<u32>,
}

/// Which ratings are meant.
#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// By default `main`.
    mode: Option<String>,
    /// By default the present one.
    season: Option<String>,
}

impl Which {
    /// A board that has players can be read even if the settings no longer name it.
    pub async fn board(&self, league: &League) -> Result<Board, Refusal> {
        let (Which { mode, season }, seasons) = (self.clone(), league.settings.seasons(unix_ms()));
        let mode = mode.unwrap_or(Board::default().mode);
        let board = Board { mode, season: season.unwrap_or(seasons[0].clone()) };
        let is_there = league.settings.mode(Some(&board.mode)).is_ok()
            && seasons.contains(&board.season)
            || modes::is_a_name(&board.mode)
                && modes::is_a_name(&board.season)
                && league.fetch(board::has_players(&league.database, &board)).await?;
        is_there.then_some(board).ok_or(Refusal::Unknown("mode or season"))
    }
}

/// The best players first.
#[utoipa::path(get, path = "/v1/leaderboard", params(Which, Paging),
    responses((status = 200, body = Leaderboard), (status = "4XX", body = Problem)))]
pub async fn leaderboard(
    State(league): Shared,
    Query(which): Query<Which>,
    Query(paging): Query<Paging>,
) -> Result<Json<Leaderboard>, Refusal> {
    let cursor =
        |text: String| Cursor::read(&text).ok_or(Refusal::malformed("`after` is no page's `next`"));
    let (after, limit) =
        (paging.after.map(cursor).transpose()?, paging.limit.unwrap_or(board::PAGE).clamp(1, 1000));
    let board = which.board(&league).await?;
    if after.is_none() && limit == board::PAGE {
        return league.readers.top(board).await.map(Json);
    }
    league.fetch(board::leaderboard(&league.database, &board, after, limit)).await.map(Json)
}

/// A player's standing and latest races.
#[utoipa::path(get, path = "/v1/players/{key}", params(("key" = String, Path), Which),
    responses((status = 200, body = PlayerPage), (status = "4XX", body = Problem)))]
pub async fn player(
    State(league): Shared,
    Path(key): Path<String>,
    Query(which): Query<Which>,
) -> Result<Json<PlayerPage>, Refusal> {
    let key = key.parse().or(Err(Refusal::Unknown("player")))?;
    let board = which.board(&league).await?;
    league.readers.player(board, key).await?.map(Json).ok_or(Refusal::Unknown("player"))
}

/// A race's roster, what it did to each player, and where to watch it.
#[utoipa::path(get, path = "/v1/races/{race}", params(("race" = String, Path)),
    responses((status = 200, body = RacePage), (status = "4XX", body = Problem)))]
pub async fn race(
    State(league): Shared,
    Path(race): Path<String>,
) -> Result<Json<RacePage>, Refusal> {
    let (race, if_absent) = (race_id(race.clone())?, league.counter.if_absent(&race));
    league.readers.race(race).await?.map(Json).ok_or(if_absent)
}

/// The result that was counted, for `skidline verify`.
#[utoipa::path(get, path = "/v1/races/{race}/result", params(("race" = String, Path)),
    responses((status = 200, body = Object), (status = "4XX", body = Problem)))]
async fn result(State(league): Shared, Path(race): Path<String>) -> Result<Response, Refusal> {
    let file = league.fetch(board::result(&league.database, &race_id(race)?)).await?;
    Ok((JSON, file.ok_or(Refusal::Unknown("result"))?).into_response())
}

/// The race's `roster.json`, for `skidline verify`.
#[utoipa::path(get, path = "/v1/races/{race}/roster", params(("race" = String, Path)),
    responses((status = 200, body = Object), (status = "4XX", body = Problem)))]
async fn roster(State(league): Shared, Path(race): Path<String>) -> Result<Response, Refusal> {
    let file = league.fetch(board::roster(&league.database, &race_id(race)?)).await?;
    Ok((JSON, file.ok_or(Refusal::Unknown("race"))?).into_response())
}

/// Every result, record and proof that the league keeps of a race.
#[utoipa::path(get, path = "/v1/races/{race}/papers", params(("race" = String, Path)),
    responses((status = 200, body = Vec<KeptPaper>), (status = "4XX", body = Problem)))]
pub async fn papers(
    State(league): Shared,
    Path(race): Path<String>,
) -> Result<Json<Vec<KeptPaper>>, Refusal> {
    league.readers.papers(race_id(race)?).await.map(Json)
}

/// The file of one of those.
#[utoipa::path(get, path = "/v1/races/{race}/papers/{name}", params(("race" = String, Path), ("name" = String, Path)),
    responses((status = 200, body = Object), (status = "4XX", body = Problem)))]
async fn paper(
    State(league): Shared,
    Path((race, name)): Path<(String, String)>,
) -> Result<Response, Refusal> {
    let name = name.replace(char::is_control, "?");
    let file = league.fetch(board::paper(&league.database, &race_id(race)?, &name)).await?;
    Ok((JSON, file.ok_or(Refusal::Unknown("paper"))?).into_response())
}

/// Whether this copy can read the league's database, and write requests and papers to it.
#[utoipa::path(get, path = "/health", responses((status = 200, body = String), (status = 503, body = Problem)))]
async fn health(State(league): Shared) -> Result<&'static str, Refusal> {
    let read = league.fetch(league.database.try_a_read());
    tokio::try_join!(read, league.gate.try_a_write(), league.counter.probe.try_a_paper())?;
    Ok("ok\n")
}

/// Whether a proxy should send players to this copy: it has the database, or can call races without it. It asks nothing of that.
#[utoipa::path(get, path = "/ready", responses((status = 200, body = String), (status = 503, body = Problem)))]
async fn ready(State(league): Shared) -> Result<&'static str, Refusal> {
    if league.copies.is_ready() {
        return Ok("ok\n");
    }
    league.database.servers.handle_failed_check();
    Err(Refusal::Unavailable)
}

/// This copy's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String)))]
async fn metrics(State(league): Shared) -> impl IntoResponse {
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], league.metrics.text())
}
