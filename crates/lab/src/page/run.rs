//! A run's part of the page: the verdicts, and how each figure is spread over the races.

use std::cmp::Reverse;

use maud::{Markup, html};

use super::badge;
use super::words::clip;
use crate::check::Promise;
use crate::figures::Figure;
use crate::record::race_name;
use crate::report::{Spread, Summary, Tally, short};

const MOST_SCENARIOS: usize = 12;
const MOST_BROKEN: usize = 3;
const MOST_TIMELINES: usize = 6;
/// The bars of a histogram, and its size.
const BINS: usize = 24;
const BIN: usize = 8;
const HEIGHT: f64 = 44.0;

/// A race that gets a timeline, and why.
pub type Chosen = (usize, String);

/// The first broken races, then each figure's worst, then each scenario's longest freeze.
pub fn worst_races(summary: &Summary) -> Vec<Chosen> {
    let tallies = || summary.scenarios.values();
    let broken = tallies().flat_map(|tally| tally.violations.keys()).take(MOST_BROKEN);
    let broken = broken.map(|&race| (race, "broke a promise"));
    let worst = |(figure, why)| {
        let spreads = tallies().filter_map(|tally| tally.figures.get(&figure));
        Some((spreads.max_by(|a, b| a.worst().total_cmp(&b.worst()))?.worst_race(), why))
    };
    let figures = [
        (Figure::FreezeMs, "the longest freeze"),
        (Figure::StallPercent, "the most stall"),
        (Figure::RejoinMs, "the slowest rejoin"),
    ];
    let freezes = tallies().filter_map(|tally| tally.figures.get(&Figure::FreezeMs));
    let freezes = freezes.map(|spread| (spread.worst_race(), "its scenario's longest freeze"));
    let mut chosen: Vec<Chosen> = Vec::new();
    for (race, why) in broken.chain(figures.into_iter().filter_map(worst)).chain(freezes) {
        if chosen.len() < MOST_TIMELINES && chosen.iter().all(|(other, _)| *other != race) {
            chosen.push((race, why.into()));
        }
    }
    chosen
}

pub fn overview(summary: &Summary, chosen: &[Chosen]) -> Markup {
    let mut scenarios: Vec<_> = summary.scenarios.iter().collect();
    scenarios.sort_by_key(|(_, tally)| Reverse((tally.broken_races, tally.races)));
    let total =
        |count: &dyn Fn(&Tally) -> usize| summary.scenarios.values().map(count).sum::<usize>();
    let (races, broken) = (total(&|tally| tally.races), total(&|tally| tally.broken_races));
    html! {
        section.verdicts {
            @if let Some(known) = summary.known_issues().filter(|_| broken == 0) {
                h2.broken { "The " (races) " races showed " (known) }
            } @else if broken == 0 {
                h2 { "Every promise held in all " (races) " races" }
            } @else {
                h2.broken { "Promises were broken in " (broken) " of " (races) " races" }
            }
            ul.promises {
                @for promise in Promise::ALL {
                    @let broken = total(&|it| it.broken_promises.get(&promise).map_or(0, |&n| n));
                    @let known = total(&|it| it.known_promises.get(&promise).map_or(0, |&n| n));
                    @let word = match (broken, known) {
                        (0, 0) => "held".into(),
                        (0, _) => format!("a known issue in {known}"),
                        _ => format!("broken in {broken}"),
                    };
                    li { (badge(broken + known == 0, &word)) " " b { (promise) } ": " (promise.meaning()) }
                }
            }
            p.note {
                "Timelines"
                @for (race, why) in chosen { " · " (link(*race, chosen)) ", " (why) }
            }
        }
        @for (name, tally) in scenarios.iter().take(MOST_SCENARIOS) { (scenario(name, tally, chosen)) }
        @if scenarios.len() > MOST_SCENARIOS {
            p.note { (scenarios.len() - MOST_SCENARIOS) " more scenarios are counted, but not drawn." }
        }
    }
}

fn link(race: usize, chosen: &[Chosen]) -> Markup {
    let (name, drawn) = (race_name(race), chosen.iter().any(|(other, _)| *other == race));
    html! { @if drawn { a href={ "#" (name) } { (name) } } @else { (name) } }
}

fn scenario(name: &str, tally: &Tally, chosen: &[Chosen]) -> Markup {
    let outcomes: Vec<_> = tally.outcomes.iter().map(|(how, n)| format!("{n} {how}")).collect();
    html! {
        section.scenario {
            h2 { (clip(name)) " " small { (outcomes.join(", ")) } }
            p.note {
                "Suspensions " (tally.suspensions) ", removals " (tally.removals)
                ", rejoins " (tally.rejoins) ", failed rejoins " (tally.failed_rejoins)
                ". The stall figure stands in " (tally.stall_stands) " of " (tally.races)
                @for (why, count) in &tally.stall_caveats { "; in " (count) ", " (why) } "."
            }
            ul.violations {
                @for (race, what) in &tally.violations { li { (link(*race, chosen)) ": " (clip(what)) } }
            }
            div.spreads {
                @for (figure, spread) in &tally.figures {
                    figure {
                        figcaption {
                            (figure.label())
                            span title="The worst race" { (link(spread.worst_race(), chosen)) }
                        }
                        (histogram(spread))
                        dl {
                            div { dt { "median" } dd { (short(spread.median())) } }
                            div { dt { "p99" } dd { (short(spread.p99())) } }
                            div { dt { "worst" } dd { (short(spread.worst())) } }
                        }
                    }
                }
            }
        }
    }
}

/// From the best race on the left to the worst on the right. A bin with one race still shows.
fn histogram(spread: &Spread) -> Markup {
    let (best, worst) = (spread.values().next().map_or(0.0, |(best, _)| best), spread.worst());
    let mut bins = [0; BINS];
    for (value, races) in spread.values() {
        let along = if best == worst { 0.5 } else { (value - best) / (worst - best) };
        bins[((along * BINS as f64) as usize).min(BINS - 1)] += races;
    }
    let tallest = bins.into_iter().max().unwrap_or(1) as f64;
    let bars = bins.iter().enumerate().filter(|(_, races)| **races > 0).map(|(bin, &races)| {
        let height = (races as f64 / tallest * HEIGHT).round().max(2.0);
        format!("M{} {HEIGHT}v-{height}", bin * BIN + BIN / 2)
    });
    html! {
        svg.histogram viewBox={ "0 0 " (BINS * BIN) " " (HEIGHT + 13.0) } {
            path.bars d=(bars.collect::<String>()) {}
            path.grid d={ "M0 " (HEIGHT) "h" (BINS * BIN) } {}
            text y=(HEIGHT + 11.0) { (short(best)) }
            text x=(BINS * BIN) y=(HEIGHT + 11.0) text-anchor="end" { (short(worst)) }
        }
    }
}
