//! The picture of a race: a lane for each seat.

use std::collections::BTreeMap;

use maud::{Markup, html};
use skidline_sync::{Change, Seat, Seats};

use super::freeze::{Freeze, Incident, freezes};
use super::story::{Moment, Story, T};
use super::words;
use crate::trace::Entry;

const WIDTH: f64 = 1100.0;
/// Where time begins and ends.
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 26.0;
const LANE: f64 = 34.0;
/// The most marks of one kind in a lane.
const MOST_MARKS: usize = 24;

struct Picture<'a> {
    story: &'a Story<'a>,
    incidents: &'a [Incident<'a>],
    /// Every gap on any screen, with the seats whose connections caused it.
    waits: Vec<(Freeze<'a>, Seats)>,
    /// What the ids of the incidents' rows begin with.
    anchor: &'a str,
}

pub fn timeline(story: &Story, incidents: &[Incident], anchor: &str) -> Markup {
    let gaps = story.seats.iter().flat_map(|seat| freezes(story, seat));
    let waits = gaps.map(|gap| (gap, gap.at_fault(story))).collect();
    let picture = Picture { story, incidents, waits, anchor };
    let bottom = TOP + LANE * story.seats.len() as f64;
    html! {
        div.scroll {
            svg.timeline viewBox={ "0 0 " (WIDTH) " " (bottom + 20.0) } aria-label="Timeline" {
                (picture.axis(bottom))
                @for seat in story.seats {
                    g.lane transform={ "translate(0 " (TOP + LANE * seat.index() as f64) ")" } {
                        (picture.lane(seat))
                    }
                }
                (picture.numbers())
            }
        }
        (legend())
    }
}

impl Picture<'_> {
    fn x(&self, seconds: f64) -> f64 {
        (LEFT + (RIGHT - LEFT) * (seconds / self.story.end).clamp(0.0, 1.0)).round()
    }

    fn bar(
        &self,
        class: &str,
        (from, until): (f64, f64),
        (y, height): (u8, u8),
        tip: &str,
    ) -> Markup {
        let (x, width) = (self.x(from), (self.x(until) - self.x(from)).max(3.0));
        html! { rect class=(class) x=(x) y=(y) width=(width) height=(height) { title { (tip) } } }
    }

    fn mark(&self, shape: Shape, at: f64, tip: &str) -> Markup {
        let tip = format!("{}: {tip}", words::time(at));
        html! { path class=(shape.0) d={ "M" (self.x(at)) " 16" (shape.1) } { title { (tip) } } }
    }

    fn axis(&self, bottom: f64) -> Markup {
        let (end, decade) = (self.story.end, 10f64.powf((self.story.end / 12.0).log10().floor()));
        let mut steps = [1.0, 2.0, 5.0].into_iter().map(|n| n * decade);
        let step = steps.find(|step| end / step <= 14.0).unwrap_or(10.0 * decade).max(1.0);
        html! {
            @for at in (0..=14).map(|n| f64::from(n) * step).filter(|&at| at <= end) {
                path.grid d={ "M" (self.x(at)) " " (TOP) "V" (bottom + 3.0) } {}
                text.tick x=(self.x(at)) y=(bottom + 16.0) { (at) " s" }
            }
        }
    }

    fn lane(&self, seat: Seat) -> Markup {
        let story = self.story;
        let absences = story.absences.iter().filter(|out| out.0 == seat).take(MOST_MARKS);
        let faults = story.faults.iter().filter(|spell| spell.fault.seats.contains(seat));
        html! {
            text.seat.liar[story.liars.contains(seat)] x="0" y="20" { "Seat " (seat) }
            @for span in self.processes(seat).take(MOST_MARKS) {
                (self.bar("racing", span, (7, 18), "running"))
            }
            @for &(_, from, until) in absences {
                @let tip = format!("its input does not count from frame {from}");
                (self.bar("out", (story.time_of(from), story.time_of(until)), (7, 18), &tip))
            }
            path.rollback d=(self.rollbacks(seat)) {}
            path.stall d=(self.stalls(seat)) {}
            @for spell in faults.take(MOST_MARKS) {
                (self.bar("fault", (spell.from, spell.until), (2, 4), &spell.words()))
            }
            (self.explained(seat))
            (self.lateness(seat))
            (self.marks(seat))
        }
    }

    /// When each of the seat's processes began, and wrote its last line.
    fn processes(&self, seat: Seat) -> impl Iterator<Item = (f64, f64)> {
        let lives =
            self.story.lanes[seat].chunk_by(|_, next| !matches!(next.1, Entry::Start { .. }));
        lives.map(|life| (life[0].0, life[life.len() - 1].0))
    }

    /// A stroke for each column with a rollback in it, as long as the deepest.
    fn rollbacks(&self, seat: Seat) -> String {
        let depths = self.story.lanes[seat].iter().filter_map(|&(at, entry)| match entry {
            Entry::Show { rollback: depth @ 1.., .. } => Some((at, 3.0 * f64::from(*depth))),
            _ => None,
        });
        self.strokes(depths, 26, 9.0, 1.0)
    }

    /// The same for the gaps on the screen that get no answer. They fill the lane at four missed refreshes.
    fn stalls(&self, seat: Seat) -> String {
        let answered = || self.incidents.iter().flat_map(|incident| &incident.freezes);
        let mut gaps = freezes(self.story, seat);
        gaps.retain(|gap| answered().all(|it| (it.seat, it.from) != (seat, gap.from)));
        self.strokes(gaps.iter().map(|gap| (gap.from, 3.6 * gap.length() / T)), 25, 18.0, -1.0)
    }

    fn strokes(
        &self,
        all: impl Iterator<Item = (f64, f64)>,
        y: u8,
        most: f64,
        down: f64,
    ) -> String {
        let mut columns = BTreeMap::new();
        for (at, length) in all {
            let longest = columns.entry(self.x(at) as i32 / 2 * 2).or_insert(0.0);
            *longest = length.min(most).round().max(*longest);
        }
        columns.iter().map(|(x, length)| format!("M{x} {y}v{}", length * down)).collect()
    }

    /// Where the seat's own connection was at fault: the longest waits for it, and its dropped inputs.
    fn lateness(&self, seat: Seat) -> Markup {
        let story = self.story;
        let caused = self.waits.iter().filter(|(_, at_fault)| at_fault.contains(seat));
        let mut gaps = Vec::from_iter(caused.map(|(gap, _)| gap));
        gaps.sort_by(|a, b| a.from.total_cmp(&b.from));
        let mut waits: Vec<(f64, f64, Seats)> = Vec::new();
        for gap in gaps {
            match waits.last_mut().filter(|last| gap.from <= last.1) {
                Some(last) => *last = (last.0, last.1.max(gap.until), last.2.with(gap.seat)),
                None => waits.push((gap.from, gap.until, gap.seat.into())),
            }
        }
        waits.sort_by(|a, b| (b.1 - b.0).total_cmp(&(a.1 - a.0)));
        let mut drops = Vec::from_iter(story.drops.iter().filter(|it| it.0 == seat));
        drops.sort_by_key(|(_, frames)| frames.start - frames.end);
        html! {
            @for &(from, until, who) in waits.iter().take(MOST_MARKS) {
                @let tip = format!("{} waited for the connection of seat {seat}", words::seats(who));
                (self.bar("awaited", (from, until), (22, 4), &tip))
            }
            @for (_, frames) in drops.iter().take(MOST_MARKS) {
                @let span = (story.time_of(frames.start), story.time_of(frames.end));
                (self.bar("dropped", span, (6, 4), &words::dropped(seat, frames)))
            }
        }
    }

    fn explained(&self, seat: Seat) -> Markup {
        html! {
            @for (incident, number) in self.incidents.iter().zip(1..) {
                @for freeze in incident.freezes.iter().filter(|freeze| freeze.seat == seat) {
                    @let tip = format!("Froze for {}. {}", words::length(freeze.length()), incident.why);
                    a href={ "#" (self.anchor) "-" (number) } {
                        (self.bar("freeze", (freeze.from, freeze.until), (10, 12), &tip))
                    }
                }
            }
        }
    }

    fn marks(&self, seat: Seat) -> Markup {
        let rulings = self.story.rulings.iter().filter(|(_, ruling)| ruling.seat == seat);
        let own = |&(at, entry): &Moment| match entry {
            Entry::Load { snapshot, why } => {
                Some(self.mark(LOAD, at, &words::load(snapshot.frame, *why)))
            }
            Entry::End(end) => Some(self.mark(END, at, words::ending(end.outcome))),
            _ => None,
        };
        html! {
            @for mark in self.story.lanes[seat].iter().filter_map(own).take(MOST_MARKS) { (mark) }
            @for (at, ruling) in rulings.take(MOST_MARKS) {
                @let shape = match ruling.kind {
                    Change::Suspend => SUSPEND,
                    Change::Readmit => READMIT,
                    Change::Remove => REMOVE,
                };
                (self.mark(shape, *at, &words::ruling(ruling)))
            }
        }
    }

    /// The incidents' numbers along the top, moved apart where they would touch.
    fn numbers(&self) -> Markup {
        const APART: f64 = 20.0;
        let mut taken = 0.0;
        let places = self.incidents.iter().zip(1..).map(|(incident, number)| {
            let room = RIGHT - APART * (self.incidents.len() - number) as f64;
            let at = self.x(incident.worst().from);
            taken = at.max(taken + APART).min(room);
            (number, at, taken)
        });
        html! {
            @for (number, at, x) in places {
                path.leader d={ "M" (x) " 18L" (at) " " (TOP + 2.0) } {}
                a.number href={ "#" (self.anchor) "-" (number) } {
                    circle cx=(x) cy="10" r="9" {}
                    text x=(x) y="14" { (number) }
                }
            }
        }
    }
}

/// A class, and a path from the middle of the mark.
#[derive(Clone, Copy)]
struct Shape(&'static str, &'static str);

const SUSPEND: Shape = Shape("mark suspend", "m-7 -6h14l-7 13z");
const READMIT: Shape = Shape("mark readmit", "m-7 6h14l-7 -13z");
const REMOVE: Shape = Shape("mark remove", "m-6 -6h12v12h-12z");
const LOAD: Shape = Shape("mark load", "m0 -7l7 7l-7 7l-7 -7z");
const END: Shape = Shape("end", "m-1 -9h3v18h-3z");

fn legend() -> Markup {
    const BAR: &str = "m-9 -6h18v12h-18z";
    let keys = [
        (Shape("racing", BAR), "running"),
        (Shape("out", BAR), "input not counted"),
        (Shape("dropped", "m-9 -6h18v4h-18z"), "its late input was dropped"),
        (Shape("awaited", "m-9 2h18v4h-18z"), "its connection was waited for"),
        (Shape("freeze", BAR), "freeze"),
        (Shape("stall", "m-3 6v-7m6 7v-12"), "stall"),
        (Shape("rollback", "m-3 -3v4m6 -4v7"), "rollback"),
        (Shape("fault", "m-9 -2h18v4h-18z"), "fault"),
        (SUSPEND, "suspended"),
        (LOAD, "loaded a snapshot"),
        (READMIT, "readmitted"),
        (REMOVE, "removed"),
        (END, "ended"),
    ];
    html! {
        ul.legend {
            @for (Shape(class, path), name) in keys {
                li { svg viewBox="-9 -9 18 18" { path class=(class) d={ "M0 0" (path) } {} } (name) }
            }
        }
    }
}
