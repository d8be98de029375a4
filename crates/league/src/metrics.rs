//! What one copy tells Prometheus.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use skidline_terminal::warn;

use crate::telemetry::Telemetry;

/// A database that has gone silent never says so.
const DATABASE_PATIENCE: Duration = Duration::from_secs(10);

pub type Labelled<M, const N: usize> = Family<[(&'static str, String); N], M>;

#[derive(Clone)]
pub struct Metrics {
    registry: Arc<Registry>,
    requests: Labelled<Counter, 2>,
    request_seconds: Labelled<Histogram, 1>,
    database_seconds: Labelled<Histogram, 1>,
    database_failures: Labelled<Counter, 1>,
    pub rated: Labelled<Counter, 1>,
    pub rosters: Counter,
    pub verified: Counter,
    pub lost: Counter,
    pub waiting: Gauge,
    pub leases: Gauge,
    pub unsaved: Gauge,
    pub unfiled: Gauge,
    pub filings: Counter,
    pub races: Telemetry,
}

impl Metrics {
    pub fn new() -> Metrics {
        let seconds = || -> Labelled<Histogram, 1> {
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 14)))
        };
        let (requests, database_failures, rated, rosters, verified, lost, waiting) =
            Default::default();
        let (leases, unsaved, unfiled, filings) = Default::default();
        let mut all = Registry::with_prefix("league");
        let it = Metrics {
            races: Telemetry::new(&mut all),
            registry: Arc::default(),
            request_seconds: seconds(),
            database_seconds: seconds(),
            requests,
            database_failures,
            rated,
            rosters,
            verified,
            lost,
            waiting,
            leases,
            unsaved,
            unfiled,
            filings,
        };
        all.register("requests", "Answers, by route and status", it.requests.clone());
        all.register("request_seconds", "Time to answer", it.request_seconds.clone());
        all.register("database_seconds", "Time for a batch or chore", it.database_seconds.clone());
        all.register("database_failures", "Those that failed", it.database_failures.clone());
        all.register("rated", "Races rated, by their new state", it.rated.clone());
        all.register("rosters", "Rosters signed", it.rosters.clone());
        all.register("verified", "Results and records checked", it.verified.clone());
        all.register("lost", "Signed rosters and papers found missing", it.lost.clone());
        all.register("waiting", "Players who wait at this copy", it.waiting.clone());
        all.register("leases", "Keys that this copy may call", it.leases.clone());
        all.register("unsaved", "Races called, and not yet in the database", it.unsaved.clone());
        all.register(
            "unfiled",
            "Results that wait for the database to be back",
            it.unfiled.clone(),
        );
        all.register("filings", "Changes to races that were committed", it.filings.clone());
        Metrics { registry: Arc::new(all), ..it }
    }

    pub fn answered(&self, route: String, status: u16, took: Duration) {
        let labels = [("route", route.clone()), ("status", status.to_string())];
        self.requests.get_or_create(&labels).inc();
        self.request_seconds.get_or_create(&[("route", route)]).observe(took.as_secs_f64());
    }

    /// Runs some work at the database for a bounded time, and reports it if it fails.
    pub async fn timed<T>(&self, name: &str, work: impl Future<Output = Result<T>>) -> Option<T> {
        let (began, labels) = (Instant::now(), [("work", name.into())]);
        let done = tokio::time::timeout(DATABASE_PATIENCE, work).await;
        self.database_seconds.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
        let report = |error: &anyhow::Error| self.failed(name, format_args!("{error:#}"));
        done.unwrap_or_else(|late| Err(late.into())).inspect_err(report).ok()
    }

    pub fn failed(&self, name: &str, why: impl Display) {
        let failures = self.database_failures.get_or_create(&[("work", name.into())]).inc() + 1;
        // An outage must not fill the log.
        if failures.is_power_of_two() || failures.is_multiple_of(1000) {
            warn!("warning: {name} failed, {failures} times so far: {why}");
        }
    }

    pub fn text(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string takes anything");
        text
    }
}
