//! Connections and routes.

mod api;
mod bodies;
mod gate;
mod pages;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{copy, sink};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tower_layer::Layer;

use crate::League;
use crate::refusal::Refusal;
pub use gate::{Gate, NONCES_KEPT_MS};

/// How long a connection may be idle, take over a request's headers, or take none of an answer.
const IDLE: Duration = Duration::from_secs(30);
/// How long the rest of a refused body is read. To close on it would reset the connection before its sender has read why.
const LINGER: Duration = Duration::from_secs(10);
/// An address may have as many connections as it may make requests in this many seconds.
const CONNECTION_SECONDS: u64 = 4;

/// The open files that are kept from clients, for the database and all else.
const SPARE_FILES: u64 = 100;

type Shared = State<Arc<League>>;

/// Not `axum::serve`, which would let one client hold any number of silent connections for ever.
pub async fn serve(league: Arc<League>, listener: TcpListener) -> Infallible {
    let router: Router = api::router()
        .merge(pages::router())
        .fallback(pages::nowhere)
        .layer(middleware::from_fn_with_state(league.clone(), attend))
        .with_state(league.clone());
    let most = u64::from(league.settings.rate.get()) * CONNECTION_SECONDS;
    let (mut connections, mut open) = (JoinSet::new(), HashMap::<IpAddr, u64>::new());
    let (mut owners, room) = (HashMap::new(), Arc::new(Semaphore::new(room_for_clients(&league))));
    loop {
        // The rest wait their turn in the listener's backlog.
        let place = room.clone().acquire_owned().await;
        let Ok((stream, from)) = listener.accept().await else {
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
        let _ = stream.set_nodelay(true);
        let service = TowerToHyperService::new(Extension(client).layer(router.clone()));
        let task = connections.spawn(async move {
            let _place = place;
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(64 << 10);
            let mut stream = TimeoutWriter::new(stream);
            stream.set_timeout(Some(IDLE));
            let mut stream = pin!(stream);
            if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
                let _the_clients_affair = timeout(LINGER, copy(&mut stream, &mut sink())).await;
            }
        });
        owners.insert(task.id(), client);
    }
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
    let began = Instant::now();
    let route =
        request.extensions().get::<MatchedPath>().map_or("other", MatchedPath::as_str).to_owned();
    // A balancer and a monitor ask for these, by a way of their own.
    if !["/health", "/metrics"].contains(&&*route) {
        league.door.knock();
    }
    let mut response = match league.gate.pace(peer, &request) {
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
    league.metrics.answered(route, response.status().as_u16(), began.elapsed());
    response
}

impl League {
    /// Runs a read at the database for a request that is waiting.
    async fn fetch<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Result<T, Refusal> {
        self.metrics.timed("requests", work).await.ok_or(Refusal::Unavailable)
    }
}

/// A race's name as the league makes them. No other text gets near the database.
fn race_id(text: String) -> Result<String, Refusal> {
    let is_ours = text.len() <= 40 && text.bytes().all(|it| it.is_ascii_hexdigit());
    is_ours.then_some(text).ok_or(Refusal::Unknown("race"))
}
