//! Why did this player freeze? Each answer is put together from what the traces say, and no more.

use skidline_sync::{Change, Frame, PerSeat, Seat, Seats};

use super::story::{Moment, Spell, Story, T};
use super::words;
use crate::scenario::{FaultKind, Lie};
use crate::trace::{Entry, Outcome};

/// A gap on the screen is explained if at least two refreshes were missed.
const SHORTEST: f64 = 2.5 * T;
/// How many freezes of one race are explained, and in how many incidents: the longest.
const MOST_FREEZES: usize = 160;
const MOST_INCIDENTS: usize = 12;
/// How many faults, rulings or loads one answer names.
const MOST_NAMED: usize = 3;
/// How long a fault or a ruling may be from the freeze that it has to do with.
const NEAR: f64 = 0.5;

/// The frames of its own that a seat may have sent beyond the last that it can decide.
const SENT_AHEAD: i32 = 12;

/// A time in which one screen showed nothing new.
#[derive(Clone, Copy)]
pub struct Freeze<'a> {
    pub seat: Seat,
    pub from: f64,
    pub until: f64,
    /// What the seat wrote meanwhile, up to the `show` or `end` that closes it.
    lines: &'a [Moment<'a>],
}

/// Freezes at one time and for one reason.
pub struct Incident<'a> {
    pub freezes: Vec<Freeze<'a>>,
    pub why: String,
}

impl Incident<'_> {
    pub fn seats(&self) -> Seats {
        self.freezes.iter().map(|freeze| freeze.seat).collect()
    }

    /// The longest of them.
    pub fn worst(&self) -> &Freeze<'_> {
        &self.freezes[0]
    }
}

/// Every gap of one seat in which a refresh was missed. The wait for a result is not one.
pub fn freezes<'a>(story: &'a Story, seat: Seat) -> Vec<Freeze<'a>> {
    let (lane, mut shown, mut freezes) = (&story.lanes[seat], None::<usize>, Vec::new());
    for (at, &(until, entry)) in lane.iter().enumerate() {
        let last = match entry {
            Entry::Show { .. } => shown.replace(at),
            Entry::End(end) => shown.take().filter(|_| end.outcome != Outcome::Finished),
            _ => None,
        };
        if let Some(last) = last.filter(|&last| until - lane[last].0 >= 1.5 * T) {
            freezes.push(Freeze { seat, from: lane[last].0, until, lines: &lane[last + 1..=at] });
        }
    }
    freezes
}

/// The worst incidents of a race, in order of time.
pub fn incidents<'a>(story: &'a Story) -> Vec<Incident<'a>> {
    let mut long: Vec<_> = story.seats.iter().flat_map(|seat| freezes(story, seat)).collect();
    long.retain(|freeze| freeze.length() >= SHORTEST);
    long.sort_by(|a, b| b.length().total_cmp(&a.length()));
    let mut incidents: Vec<Incident> = Vec::new();
    for freeze in long.into_iter().take(MOST_FREEZES) {
        let why = freeze.explain(story);
        let same = |it: &&mut Incident| it.why == why && it.worst().overlaps(&freeze);
        match incidents.iter_mut().find(same) {
            Some(incident) => incident.freezes.push(freeze),
            None => incidents.push(Incident { freezes: vec![freeze], why }),
        }
    }
    incidents.truncate(MOST_INCIDENTS);
    incidents.sort_by(|a, b| a.worst().from.total_cmp(&b.worst().from));
    incidents
}

impl Freeze<'_> {
    pub fn length(&self) -> f64 {
        self.until - self.from
    }

    fn explain(&self, story: &Story) -> String {
        let stopped = |spell: &&Spell| {
            matches!(spell.fault.kind, FaultKind::Pause | FaultKind::Kill)
                && spell.fault.seats.contains(self.seat)
                && (spell.from < self.until && self.from < spell.until)
        };
        let restarted = self.lines.iter().any(|(_, entry)| matches!(entry, Entry::Start { .. }));
        let down = restarted || story.faults.iter().any(|spell| stopped(&spell));
        let awaited = if down { Seats::NONE } else { self.held_up_by(story) };
        let faults = self.faults(story, awaited);
        let mut sentences = vec![match (down, awaited.is_empty()) {
            (true, _) => "its own process was not running".into(),
            (false, true) if !self.waits().is_empty() && !self.at_fault(story).is_empty() => {
                self.awaiting_own(story)
            }
            (false, true) => self.without_anyone_late(),
            (false, false) if awaited == self.seat.into() => self.awaiting_own(story),
            (false, false) => {
                format!("waited for the input of {}", words::seats(awaited.without(self.seat)))
            }
        }];
        if faults.is_empty() && !awaited.without(self.seat).is_empty() {
            sentences.extend(self.why_late(story, awaited));
            sentences.extend(self.odd_one_out(story));
        }
        sentences.extend(faults);
        sentences.extend(self.drops(story, awaited.with(self.seat)));
        sentences.extend(self.rulings(story, awaited));
        sentences.extend(self.aftermath());
        sentences.iter().map(|it| words::capital(it) + ".").collect::<Vec<_>>().join(" ")
    }

    /// Each `wait`: its frame, its seats, and how long it lasted.
    fn waits(&self) -> Vec<(Frame, Seats, f64)> {
        let mut until = self.until;
        let waits = self.lines.iter().rev().filter_map(|&(at, entry)| match *entry {
            Entry::Wait { frame, seats } => {
                Some((frame, seats, std::mem::replace(&mut until, at) - at))
            }
            _ => None,
        });
        waits.collect()
    }

    /// The seats that held it up, leaving out any that did so for under half as long as the worst.
    fn awaited(&self) -> Seats {
        let waits = self.waits();
        let spent = PerSeat::from_fn(|seat| {
            waits.iter().filter(|wait| wait.1.contains(seat)).map(|wait| wait.2).sum::<f64>()
        });
        let most = spent.0.into_iter().fold(0.0, f64::max);
        Seats::ALL.filter(|seat| spent[seat] > 0.0 && spent[seat] >= most / 2.0)
    }

    /// Those, or else the others whose inputs were dropped just then: it waited for the word that all had dropped them.
    fn held_up_by(&self, story: &Story) -> Seats {
        let (awaited, waits) = (self.awaited(), self.waits());
        let dropped =
            story.drops.iter().filter(|it| waits.iter().any(|wait| it.1.contains(&wait.0)));
        let dropped = Seats::from_iter(dropped.map(|it| it.0)).without(self.seat);
        if awaited.is_empty() { dropped } else { awaited }
    }

    /// Whose connection it was. A seat that waits for most of the others has only its own to blame.
    /// One that waits for word of its own input may have lost a neighbour instead.
    pub fn at_fault(&self, story: &Story) -> Seats {
        let (awaited, own) = (self.awaited(), Seats::from(self.seat));
        let was_put_out = story.rulings.iter().any(|(at, ruling)| {
            (ruling.seat, ruling.kind) == (self.seat, Change::Suspend)
                && (self.from..self.until + NEAR).contains(at)
        });
        let was_late =
            was_put_out && (awaited - own).is_empty() || !self.drops(story, own).is_empty();
        match 2 * awaited.len() > story.seats.len() || was_late {
            true => own,
            false => awaited - own,
        }
    }

    fn awaiting_own(&self, story: &Story) -> String {
        let own = self.at_fault(story).contains(self.seat);
        let hint = if own { ", which points to its own connection" } else { "" };
        format!("waited to hear that its own input had arrived{hint}")
    }

    fn without_anyone_late(&self) -> String {
        match self.lines.last() {
            Some((_, Entry::Show { work_us, .. }))
                if *work_us as f64 / 1e6 > self.length() / 2.0 =>
            {
                "its own computer was busy with one long call"
            }
            Some((_, Entry::End(_))) => "it had stopped racing",
            _ if !self.aftermath().is_empty() => "it had lost step with the rest",
            _ if !self.waits().is_empty() => {
                "it lacked no input, so it was waiting for the others' word, catching up or held for a ruling"
            }
            _ => "its trace names no missing input, so its process was probably woken late",
        }
        .into()
    }

    /// With no fault to blame: whether the awaited input existed when the freeze began.
    fn why_late(&self, story: &Story, awaited: Seats) -> Option<String> {
        let waits = self.waits();
        let signed_in_time = |seat: Seat| {
            let needed = waits.iter().rev().find(|wait| wait.1.contains(seat))?.0;
            let input =
                |it: &&Moment| matches!(it.1, Entry::Input { frame, .. } if *frame == needed);
            let lane = Some(&story.lanes[seat]).filter(|lane| !lane.is_empty())?;
            Some(lane.iter().rfind(input).is_some_and(|&(at, _)| at < self.from - T))
        };
        let tardy = awaited.filter(|seat| signed_in_time(seat) == Some(false));
        if !tardy.is_empty() {
            return Some(format!("{} had not signed it in time", words::seats(tardy)));
        }
        awaited
            .iter()
            .all(|seat| signed_in_time(seat).is_some())
            .then(|| "that was signed in time, and lost or delayed on the way".into())
    }

    /// A seat whose own line is down waits for others, while most of them wait for it.
    fn odd_one_out(&self, story: &Story) -> Option<String> {
        let alone = Seats::NONE.with(self.seat);
        let for_it = |it: &Freeze| it.overlaps(self) && it.awaited() == alone;
        let waiting = story.seats.filter(|other| freezes(story, other).iter().any(for_it));
        (2 * waiting.len() > story.seats.len()).then(|| {
            let seat = self.seat;
            format!("most others waited for seat {seat} alone, which points to its own connection")
        })
    }

    fn overlaps(&self, other: &Freeze) -> bool {
        self.from <= other.until && other.from <= self.until
    }

    /// The faults that were on, and are of a kind that holds up this seat or the awaited ones.
    fn faults(&self, story: &Story, awaited: Seats) -> Vec<String> {
        let void =
            matches!(self.lines.last(), Some((_, Entry::End(end))) if end.outcome == Outcome::Void);
        let concerned = awaited.with(self.seat);
        let bears = |Spell { fault, .. }: &&Spell| match (fault.kind, fault.lie) {
            (FaultKind::Lie, Some(Lie::Equivocate | Lie::DoubleVote)) => void,
            (FaultKind::Lie, Some(Lie::Flood)) => !(fault.others() & concerned).is_empty(),
            (FaultKind::Lie, Some(Lie::Withhold | Lie::LagSwitch)) => {
                !(fault.seats & awaited).is_empty()
            }
            (FaultKind::Lie, _) => false,
            _ => !(fault.seats & concerned).is_empty(),
        };
        let on = |spell: &&Spell| spell.from < self.until && self.from - NEAR < spell.until;
        story.faults.iter().filter(on).filter(bears).take(MOST_NAMED).map(Spell::words).collect()
    }

    /// The inputs of `seats` that were dropped in the frames that it waited for.
    fn drops(&self, story: &Story, seats: Seats) -> Vec<String> {
        let waits = self.waits();
        let awaited = story.drops.iter().filter(|(seat, frames)| {
            // A seat that is cut off first waits for verdicts on the inputs that it had sent ahead.
            let first = frames.start - if *seat == self.seat { SENT_AHEAD } else { 0 };
            seats.contains(*seat) && waits.iter().any(|wait| (first..frames.end).contains(&wait.0))
        });
        awaited.take(MOST_NAMED).map(|(seat, frames)| words::dropped(*seat, frames)).collect()
    }

    fn rulings(&self, story: &Story, awaited: Seats) -> Vec<String> {
        let (concerned, waits) = (awaited.with(self.seat), self.waits());
        // A peer may go on as soon as a suspension is certain, a little before it is made.
        let bears = story.rulings.iter().filter(|(at, ruling)| {
            let foregone = ruling.kind == Change::Suspend && concerned.contains(ruling.seat);
            let near = self.from < *at && *at < self.until + if foregone { NEAR } else { T };
            // Far peers can take longer to record the one that ends the very drops which were waited for.
            let ends_the_drops = story.drops.iter().any(|(seat, frames)| {
                (*seat, frames.end) == (ruling.seat, ruling.frame)
                    && waits.iter().any(|wait| frames.contains(&wait.0))
            });
            (near || foregone && ends_the_drops)
                && (awaited.is_empty() || concerned.contains(ruling.seat))
        });
        bears.take(MOST_NAMED).map(|(_, ruling)| words::ruling(ruling)).collect()
    }

    fn aftermath(&self) -> Vec<String> {
        let said = self.lines.iter().filter_map(|(_, entry)| match entry {
            Entry::Load { snapshot, why } => {
                Some(format!("it {}", words::load(snapshot.frame, *why)))
            }
            Entry::End(end) => Some(format!("in the end {}", words::ending(end.outcome))),
            _ => None,
        });
        said.take(MOST_NAMED).collect()
    }
}

impl Spell<'_> {
    pub fn words(&self) -> String {
        let (what, lasted) = (words::fault(self.fault), self.until - self.from);
        let when = match self.from {
            ..0.0 => "before the start".into(),
            from => format!("at {}", words::time(from)),
        };
        match self.fault.kind {
            FaultKind::Absent => what,
            _ if lasted == 0.0 => format!("{what} {when}"),
            _ if lasted.is_finite() => format!("{what} {when}, for {}", words::length(lasted)),
            _ => format!("{what} {when}, for good"),
        }
    }
}
