//! How races go, as their players say. Nothing but Prometheus reads it, and only the operator can add a label.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use quick_cache::sync::Cache;
use skidline_league_client::{Entry, ICE, Report};
use skidline_sync::{Bytes, Phases, PublicKey, Summary};

use crate::League;
use crate::metrics::Labelled;

/// The label of any build or region that the operator has not named.
const OTHER: &str = "other";
/// The most of anything that one report adds, so that no liar weighs much more than a player.
const MOST: u32 = 10;
const MOST_LAG_FRAMES: f64 = 60.0;
const MOST_SECONDS: f64 = 60.0;
/// How many reports a copy remembers, so as not to count them again.
const REMEMBERED: usize = 100_000;

type Labels = [(&'static str, String); 2];

#[derive(Clone)]
pub struct Telemetry {
    counted: Arc<Cache<Bytes<16>, ()>>,
    seats: Labelled<Counter, 2>,
    summaries: Labelled<Counter, 3>,
    freezes: Labelled<Counter, 2>,
    rejoins: Labelled<Counter, 2>,
    desyncs: Labelled<Counter, 2>,
    links: Labelled<Counter, 2>,
    relayed: Labelled<Counter, 2>,
    stall: Labelled<Histogram, 2>,
    loss: Labelled<Histogram, 2>,
    lag: Labelled<Histogram, 2>,
    phases: Labelled<Histogram, 3>,
    timings: Labelled<Counter, 2>,
    closed: Labelled<Gauge, 1>,
}

/// A report by a key that had a seat in its race, with what the league knows of that race.
pub struct Vouched {
    pub report: Report,
    pub build: String,
    pub seats: usize,
}

impl Telemetry {
    pub fn new(all: &mut Registry) -> Telemetry {
        fn add<M: Metric + Clone>(all: &mut Registry, name: &str, help: &str, metric: M) -> M {
            all.register(name, help, metric.clone());
            metric
        }
        let shares = || -> Labelled<Histogram, 2> {
            Family::new_with_constructor(|| Histogram::new([0.001, 0.003, 0.01, 0.03, 0.1, 0.3]))
        };
        let frames: Labelled<Histogram, 2> = Family::new_with_constructor(|| {
            Histogram::new([2.0, 4.0, 6.0, 8.0, 10.0, 12.0, 16.0, 24.0])
        });
        let seconds: Labelled<Histogram, 3> = Family::new_with_constructor(|| {
            Histogram::new([0.01, 0.03, 0.1, 0.2, 0.3, 0.45, 1.0, 2.0, 4.0, 10.0])
        });
        let count = Family::default;
        Telemetry {
            counted: Arc::new(Cache::new(REMEMBERED)),
            seats: add(all, "seats", "Calls given to players", count()),
            summaries: add(all, "summaries", "Players' reports of races", Family::default()),
            freezes: add(all, "race_freezes", "Screens that stood for over 250 ms", count()),
            rejoins: add(all, "race_rejoins", "Players who dropped out and came back", count()),
            desyncs: add(all, "race_desyncs", "States that differed from the others'", count()),
            links: add(all, "race_links", "Rivals of the players who have reported", count()),
            relayed: add(all, "race_relayed_links", "Those heard through a relay", count()),
            stall: add(all, "race_stall_ratio", "A player's share of stalled frames", shares()),
            loss: add(all, "race_loss_ratio", "A player's share of lost datagrams", shares()),
            lag: add(all, "race_lag_frames", "A player's mean from press to screen", frames),
            phases: add(all, "race_phase_seconds", "A player's waits round its race", seconds),
            timings: add(all, "relay_timings", "Entries, by whether a relay answered", count()),
            closed: add(all, "build_closed", "1 while its queue is closed", Family::default()),
        }
    }

    pub fn is_closed(&self, build: &str, is_closed: bool) {
        self.closed.get_or_create(&[("build", build.into())]).set(is_closed.into());
    }

    fn count_phases(&self, labels: &Labels, it: &Phases) {
        for (phase, ms) in [
            ("queue", it.queue_ms),
            ("seating", it.seating_ms),
            ("linking", it.linking_ms),
            ("starting", it.starting_ms),
            ("countdown", it.countdown_ms),
            ("signing", it.signing_ms),
            ("saving", it.saving_ms),
        ] {
            let (Some(ms), [build, region]) = (ms, labels.clone()) else { continue };
            let histogram = self.phases.get_or_create(&[build, region, ("phase", phase.into())]);
            histogram.observe((f64::from(ms) / 1000.0).min(MOST_SECONDS));
        }
    }

    fn count(&self, labels: &Labels, it: &Summary, rivals: u32) {
        let unended = if it.frames == 0 { "never_began" } else { "unfinished" };
        let ending =
            it.ending.filter(|_| it.frames > 0).map_or(unended.into(), |it| it.to_string());
        let [build, region] = labels.clone();
        self.summaries.get_or_create(&[build, region, ("ending", ending)]).inc();
        self.count_phases(labels, &it.phases);
        if it.frames == 0 {
            return;
        }
        for (counter, count) in [
            (&self.freezes, it.freezes.min(MOST)),
            (&self.rejoins, it.rejoins.min(MOST)),
            (&self.desyncs, it.desyncs.min(MOST)),
            (&self.links, rivals),
            (&self.relayed, it.relayed_links.min(rivals)),
        ] {
            counter.get_or_create(labels).inc_by(count.into());
        }
        let stalled = f64::from(it.stalled_frames);
        for (histogram, value) in [
            (&self.stall, stalled / (stalled + f64::from(it.frames))),
            (&self.loss, (f64::from(it.loss_per_mille) / 1000.0).min(1.0)),
            (&self.lag, (f64::from(it.lag_ms) * 0.06).min(MOST_LAG_FRAMES)),
        ] {
            histogram.get_or_create(labels).observe(value);
        }
    }
}

impl League {
    pub(crate) fn count_report(&self, by: &PublicKey, Vouched { report, build, seats }: Vouched) {
        let (races, id) = (&self.metrics.races, [&by.0, report.race.as_bytes()].concat());
        let labels = self.labels(&build, report.region.as_deref());
        let count = || {
            races.count(&labels, &report.summary, seats as u32 - 1);
            Ok::<_, std::convert::Infallible>(())
        };
        let Ok(()) = races.counted.get_or_insert_with(&Bytes::of(&id), count);
    }

    /// A relay that has died is soon timed by nobody.
    pub(crate) fn count_timings(&self, entry: &Entry) {
        for place in
            self.settings.relays.places().filter(|_| entry.only_via.as_deref() == Some(ICE))
        {
            let answered = entry.delays.contains_key(place).to_string();
            let labels = [("relay", place.clone()), ("answered", answered)];
            self.metrics.races.timings.get_or_create(&labels).inc();
        }
    }

    /// What counts the calls that are given for entries such as this.
    pub(crate) fn seats_of(&self, entry: &Entry) -> Counter {
        self.metrics.races.seats.get_or_create_owned(&self.labels(&entry.build, entry.home()))
    }

    fn labels(&self, build: &str, region: Option<&str>) -> Labels {
        let relays = self.settings.relays.places();
        let region = relays.chain(&self.settings.regions).find(|it| Some(it.as_str()) == region);
        let build = if self.builds.is_named(build) { build } else { OTHER };
        [("build", build.into()), ("region", region.map_or(OTHER, |it| it).into())]
    }
}
