//! Connections and routes.

mod api;
mod bodies;
mod cache;
mod connections;
mod errands;
mod gate;
mod pages;
mod peers;
mod pressure;
mod spent;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router, routing};
use skidline_league_client::{COPY_HEADER, HOME_HEADER, Receipt, Signed};
use skidline_webrtc::Introducer;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tower_http::cors::{Any, CorsLayer};

use crate::database::json;
use crate::refusal::Refusal;
use crate::{League, copies};
pub use cache::PAGES_KEPT;
pub use gate::{Gate, NONCES_KEPT_MS};

/// An address may have as many connections as it may make requests in this many seconds.
const CONNECTION_SECONDS: u64 = 4;

/// The open files that are kept from clients, for the database and all else.
const SPARE_FILES: u64 = 100;

/// How long a copy that is stopped waits for its requests. One for a race is held for 3 s.
const DRAINING: Duration = Duration::from_secs(5);

/// Those of four seconds at the peak.
pub const RECEIPTS_KEPT: usize = 10_000;

type Shared = State<Arc<League>>;

/// Not `axum::serve`, which would let one client hold any number of silent connections for ever.
pub async fn serve(league: Arc<League>, listener: TcpListener, stop: impl Future<Output = ()>) {
    let router: Router = api::router()
        .merge(pages::router())
        .merge(rooms(&league))
        .fallback(pages::nowhere)
        .layer(middleware::from_fn_with_state(Arc::default(), cache::serve))
        .layer(middleware::from_fn_with_state(league.clone(), attend))
        .layer(any_origin())
        .route(copies::PATH, routing::post(peers::answer))
        .with_state(league.clone());
    let most = u64::from(league.settings.rate.get()) * CONNECTION_SECONDS;
    let (mut connections, mut open) = (JoinSet::new(), HashMap::<IpAddr, u64>::new());
    let (mut owners, room) = (HashMap::new(), Arc::new(Semaphore::new(room_for_clients(&league))));
    let (mut watching, its) = (JoinSet::new(), league.clone());
    watching.spawn(async move { its.gate.pressure.watch().await });
    let (mut stop, draining) = (pin!(stop), watch::Sender::new(()));
    loop {
        // The rest wait their turn in the listener's backlog.
        let next = async { (room.clone().acquire_owned().await, listener.accept().await) };
        let (place, accepted) = tokio::select! { next = next => next, () = &mut stop => break };
        let Ok((stream, from)) = accepted else {
            // Out of file descriptors, most likely.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while let Some(ended) = connections.try_join_next_with_id() {
            let task = ended.map_or_else(|panic| panic.id(), |(task, ())| task);
            let client = owners.remove(&task).expect("each connection has its owner");
            if *open.entry(client).and_modify(|count| *count -= 1).or_default() == 0 {
                open.remove(&client);
            }
        }
        let client = gate::client(from.ip());
        let count = open.entry(client).or_default();
        if *count >= most && !league.settings.behind_proxy {
            continue;
        }
        *count += 1;
        let (service, is_behind_proxy) = ((router.clone(), client), league.settings.behind_proxy);
        let connection = connections::serve(stream, service, is_behind_proxy, draining.subscribe());
        let task = connections.spawn(async move {
            connection.await;
            drop(place);
        });
        owners.insert(task.id(), client);
    }
    drop((listener, draining));
    let _the_rest_ask_again =
        tokio::time::timeout(DRAINING, async { while connections.join_next().await.is_some() {} })
            .await;
}

/// A page from anywhere may call. It has no cookie to misuse, and must sign as any player does.
fn any_origin() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        // Every origin gets the same answer, and a proxy would keep none that said otherwise.
        .vary([])
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE])
        .expose_headers([COPY_HEADER, HOME_HEADER, "retry-after"].map(HeaderName::from_static))
        .max_age(Duration::from_secs(86_400))
}

/// Where the seats of a race over ICE meet, unless the operator has named another place.
fn rooms(league: &League) -> Router<Arc<League>> {
    let relays = &league.settings.relays;
    if relays.sites.is_empty() || !relays.introducer.is_empty() {
        return Router::new();
    }
    Introducer::default().routes().expect("it has no server to refuse").with_state(())
}

/// A copy whose clients had taken every file could not connect to its database again.
fn room_for_clients(league: &League) -> usize {
    let files = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(u64::MAX);
    // Each may have the accounts asked.
    let each = if league.settings.accounts.is_some() { 2 } else { 1 };
    (files.saturating_sub(SPARE_FILES) / each).clamp(1, 1 << 24) as usize
}

/// Round every request: its client's limit before, and the metrics after.
async fn attend(
    State(league): Shared,
    Extension(peer): Extension<IpAddr>,
    mut request: Request,
    next: Next,
) -> Response {
    let (began, _open) = (Instant::now(), league.gate.pressure.open());
    let route =
        request.extensions().get::<MatchedPath>().map_or("other", MatchedPath::as_str).to_owned();
    // A balancer and a monitor ask for these, by a way of their own.
    if !["/health", "/ready", "/metrics"].contains(&&*route) {
        league.door.knock();
    }
    let is_a_reader = request.method() == Method::GET && cache::is_a_page(request.uri().path());
    let shed = is_a_reader.then(|| league.gate.sheds()).flatten().map(Refusal::Crowded);
    let mut response = match shed.map_or_else(|| league.gate.pace(peer, &request), Err) {
        Ok(client) => {
            request.extensions_mut().insert(client);
            next.run(request).await
        }
        Err(refusal) => refusal.into_response(),
    };
    // The pages show what players have typed, and need no script.
    let policy =
        HeaderValue::from_static("default-src 'none'; style-src 'unsafe-inline'; img-src data:");
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    response.headers_mut().insert(COPY_HEADER, name_of(league.copies.name));
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        // An entry may need no database.
        let seconds = if route == "/v1/queue" { 1 } else { league.database.absence.ask_again_in() };
        response.headers_mut().entry(header::RETRY_AFTER).or_insert(seconds.into());
    }
    league.metrics.answered(route, response.status().as_u16(), began.elapsed());
    response
}

fn name_of(copy: skidline_league_client::CopyName) -> HeaderValue {
    HeaderValue::try_from(const_hex::encode(copy.0)).expect("hex is plain text")
}

impl League {
    fn seal(&self, receipt: &Receipt) -> Signed {
        let seal = || Ok::<_, Infallible>(Signed::seal(&self.key, receipt));
        let Ok(signed) = self.receipts.get_or_insert_with(&json(receipt), seal);
        signed
    }

    /// Runs a read at the database for a request that is waiting.
    async fn fetch<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Result<T, Refusal> {
        if self.database.absence.is_away() {
            return Err(Refusal::Unavailable);
        }
        self.metrics.timed("requests", work).await.ok_or(Refusal::Unavailable)
    }
}

/// A race's name as the league makes them. No other text gets near the database.
fn race_id(text: String) -> Result<String, Refusal> {
    let is_ours = text.len() <= 40 && text.bytes().all(|it| it.is_ascii_hexdigit());
    is_ours.then_some(text).ok_or(Refusal::Unknown("race"))
}
