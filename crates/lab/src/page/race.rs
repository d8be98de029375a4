//! One race's part of the page: its verdict, its timeline, and its freezes in words.

use maud::{Markup, html};
use skidline_sync::{Outcome, Seat, Seats, Standings, Statement};

use super::badge;
use super::freeze::{Incident, incidents};
use super::story::Story;
use super::timeline::timeline;
use super::words::{self, clip};
use crate::check::Promise;
use crate::record::{Record, race_name};
use crate::report::{Report, short};
use crate::scenario::{Scenario, ScenarioError};
use crate::trace::Entry;

const MOST_VIOLATIONS: usize = 10;
const MOST_EVENTS: usize = 60;

pub fn section(
    index: Option<usize>,
    chosen_for: Option<&str>,
    record: &Record,
) -> Result<Markup, ScenarioError> {
    let report = Report::of(record)?;
    let scenario = record.scenario.as_deref().map(Scenario::parse).transpose()?;
    let story = Story::new(record, scenario.as_ref());
    let (name, incidents) = (index.map_or("race".into(), race_name), incidents(&story));
    Ok(html! {
        section.race id=(name) {
            h2 {
                (name) " "
                small { (clip(&report.scenario)) @if let Some(why) = chosen_for { " · " (why) } }
            }
            p { (result(report.statement.as_ref())) }
            (verdict(&report))
            (timeline(&story, &incidents, &name))
            h3 { "Why did they freeze?" }
            (answers(&incidents, story.seats, &name))
            (lines(&story))
            (chronicle(&story))
            (figures(&report))
        }
    })
}

fn result(statement: Option<&Statement>) -> String {
    let Some(Statement { outcome, removed, charged, standings, .. }) = statement else {
        return "No honest seat has a valid result.".into();
    };
    let mut text = match outcome {
        Outcome::Finished { frame, ranking, .. } => {
            format!("Finished at frame {frame}. Ranking: {}.", in_order(ranking))
        }
        Outcome::Void { cheater } => format!("Void: seat {cheater} is proved to have equivocated."),
    };
    if !removed.is_empty() {
        text += &format!(" Removed: {}.", words::seats(removed.iter().copied().collect()));
    }
    if let Some(Standings { frame, ranking, .. }) = standings {
        text += &format!(" Standings at frame {frame}: {}.", in_order(ranking));
    }
    for (seat, missed) in charged.iter().enumerate().filter(|(_, missed)| **missed > 0) {
        text += &format!(" Seat {seat} is charged with {missed} missed refreshes.");
    }
    text
}

fn in_order(seats: &[Seat]) -> String {
    Vec::from_iter(seats.iter().map(Seat::to_string)).join(", ")
}

fn verdict(Report { verdict, .. }: &Report) -> Markup {
    html! {
        p.badges {
            @for promise in Promise::ALL {
                @let word = verdict.word(promise).to_lowercase();
                span title=(promise.meaning()) {
                    (badge(word == "held", &format!("{promise} {word}")))
                }
            }
        }
        ul.violations {
            @for violation in verdict.violations.iter().take(MOST_VIOLATIONS) {
                li { (clip(&violation.to_string())) }
            }
            @for issue in &verdict.known { li { (clip(&issue.to_string())) } }
        }
    }
}

fn answers(incidents: &[Incident], all: Seats, anchor: &str) -> Markup {
    if incidents.is_empty() {
        return html! { p { "Nobody did: no screen missed two refreshes in a row." } };
    }
    html! {
        table.answers {
            tr { th {} th { "When" } th { "Who" } th { "Longest" } th { "Why" } }
            @for (incident, number) in incidents.iter().zip(1..) {
                tr id={ (anchor) "-" (number) } {
                    td { span.number { (number) } }
                    td { (words::time(incident.worst().from)) }
                    td { (who(incident.seats(), all)) }
                    td { (words::length(incident.worst().length())) }
                    td { (incident.why) }
                }
            }
        }
    }
}

/// Whose line was poor, and what that cost its owner.
fn lines(story: &Story) -> Markup {
    let row = |seat: Seat| {
        let delays = story.lanes[seat].iter().filter_map(|(_, entry)| match entry {
            Entry::Delay { frames } => Some(*frames),
            _ => None,
        });
        let drops = story.drops.iter().filter(|(of, _)| *of == seat);
        let dropped: i32 = drops.map(|(_, frames)| frames.end - frames.start).sum();
        let suspended = story.absences.iter().filter(|(of, ..)| *of == seat).count();
        let longest = delays.max();
        let quality = match () {
            () if suspended > 0 => "went down",
            () if longest.is_some() || dropped > 0 => "poor",
            () => "good",
        };
        let delay = longest.map_or("fixed".into(), |frames| format!("up to {frames} frames"));
        html! { tr { td { (seat) } td { (quality) } td { (delay) } td { (dropped) } td { (suspended) } } }
    };
    html! {
        h3 { "Whose line was it?" }
        table.answers {
            tr { th { "Seat" } th { "Line" } th { "Input delay" } th { "Inputs dropped" } th { "Times out" } }
            @for seat in story.seats { (row(seat)) }
        }
    }
}

fn who(seats: Seats, all: Seats) -> String {
    match (all - seats).len() {
        0 => "Everyone".into(),
        rest if 2 * rest < seats.len() => format!("All but {}", words::seats(all - seats)),
        _ => words::capital(&words::seats(seats)),
    }
}

/// The faults and rulings, in order.
fn chronicle(story: &Story) -> Markup {
    let faults = story.faults.iter().map(|spell| (spell.from, spell.words()));
    let rulings = story.rulings.iter().map(|(at, ruling)| (*at, words::ruling(ruling)));
    let mut events: Vec<_> = faults.chain(rulings).collect();
    events.sort_by(|a, b| a.0.total_cmp(&b.0));
    html! {
        @if !events.is_empty() {
            details {
                summary { "Faults and rulings (" (events.len()) ")" }
                table.events {
                    @for (at, what) in events.iter().take(MOST_EVENTS) {
                        tr { td { (words::time(*at)) } td { (words::capital(what)) } }
                    }
                }
            }
        }
    }
}

fn figures(report: &Report) -> Markup {
    html! {
        h3 { "Figures, each of its worst seat" }
        dl.figures {
            @for (figure, value) in &report.figures.worst {
                div { dt { (figure.label()) } dd { (short(*value)) } }
            }
        }
        @if let Some(why) = report.stall_caveat() {
            p.note { "The stall figure does not stand: " (why) "." }
        }
    }
}
