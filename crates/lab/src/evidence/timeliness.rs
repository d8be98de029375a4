//! Who was timely, and when. Every demand for progress follows from this, and from nothing else.
//!
//! The race is cut into [`Moment`]s in which no [`Fact`] changes. Whatever is in doubt counts against
//! the demand: a liar relays nothing for a seat that must be heard, and everything for one that must not.

use std::ops::Range;

use skidline_sync::{Frame, PerSeat, Roster, Seat, Seats};

use super::facts::{Fact, Sources};
use super::holds::Holds;
use super::lines::{DELTA, Lines, Link};
use super::quorums::Quorums;
use super::{FOREVER, Front, SECOND, Spans, Us, quorum, us};
use crate::scenario::{Fault, FaultKind, Lie, Scenario};
use crate::trace::{Entry, Outcome};

/// Ample time for a timely quorum to make a ruling, or to take a seat back.
pub const RULING: Us = 5 * SECOND;
/// A moment lasts no longer than this, so that a removal falls due on time.
const LONGEST_MOMENT: Us = SECOND / 4;

/// Who could do what, for a while.
#[derive(Clone, Debug, Default)]
pub struct Moment {
    pub during: Range<Us>,
    /// Those whose removal was neither reported nor overdue.
    pub members: Seats,
    /// A fault, a flood or the operating system is upon them.
    pub struck: Seats,
    /// Their state has had a glitch and is not yet repaired, or their clock has just jumped.
    pub upset: Seats,
    /// Honest, running, and in touch with a quorum of such that may vote, within Δ for each of at
    /// most two hops. It is empty if there is no such quorum.
    pub timely: Seats,
    /// Such a quorum hears them, however slow their lines, or would if they had a process and were members.
    pub reachable: Seats,
    /// Honest and running, on a line and a machine that keep up, and not struck.
    pub unhindered: Seats,
    /// Awake and admitted, and not upset.
    pub voters: Seats,
    /// The unhindered, if enough of them may vote to be a quorum. Otherwise it is empty.
    pub calm: Seats,
    /// The same, if they are only a majority, as among five or seven, and none of them has an outage.
    pub majority: Seats,
    /// Among three or more, outages have all their links to honest seats at once, so only a liar could pass on their inputs.
    pub unlinked: Seats,
    /// A quorum may be without news of them.
    pub missed: Seats,
    /// They have left, or nothing of theirs can reach the timely or a quorum.
    pub silent: Seats,
    /// For each seat, those that may be hearing it.
    audience: PerSeat<Seats>,
}

pub struct Timeliness<'a> {
    pub moments: Vec<Moment>,
    /// The seats that can be owed anything.
    pub honest: Seats,
    /// `None` for a race run by hand, in which nobody is known to be timely.
    pub lines: Option<Lines<'a>>,
    /// When each fault was really on.
    pub faults: Vec<(Range<Us>, &'a Fault)>,
    pub holds: Holds,
    pub shown: Front,
    pub signed: Front,
    screens: PerSeat<Front>,
    /// When half of those that ever showed a frame had done so. No window opens in the lobby.
    pub began: Us,
    /// When the first honest seat had the result, or [`FOREVER`].
    pub decided: Us,
}

impl<'a> Timeliness<'a> {
    /// `honest` are those whose traces and games can be relied on.
    pub fn new(sources: &Sources<'a, '_>, roster: &Roster, honest: Seats) -> Timeliness<'a> {
        let Sources { clocks, lives, .. } = *sources;
        let lives = || lives.0.iter().flatten();
        let first_show = |it: &Vec<_>| {
            it.iter().find_map(|it| Some(clocks.at(it, super::Life::shows(it).next()?.0)))
        };
        let mut first_shows = Vec::from_iter(sources.lives.0.iter().filter_map(first_show));
        first_shows.sort();
        let results = lives().filter_map(|life| {
            let (t, end) = life.end?;
            matches!(end.outcome, Outcome::Finished | Outcome::Void).then(|| clocks.at(life, t))
        });
        let mut timeliness = Timeliness {
            moments: Vec::new(),
            honest,
            lines: sources.scenario.map(|it| Lines::new(it, !sources.outages.is_empty())),
            faults: sources.spells(),
            holds: sources.holds.clone(),
            shown: Front::new(clocks, lives(), shown),
            screens: PerSeat::from_fn(|it| Front::new(clocks, sources.lives[it].iter(), shown)),
            signed: Front::new(clocks, lives(), signed),
            began: first_shows.get(first_shows.len() / 2).copied().unwrap_or(FOREVER),
            decided: results.min().unwrap_or(FOREVER),
        };
        let seats = roster.seats();
        let field = Field {
            scenario: sources.scenario,
            lines: timeliness.lines.as_ref(),
            seats,
            honest,
            started: lives()
                .filter_map(|life| Some(clocks.at(life, life.inputs().next()?.0)))
                .min()
                .unwrap_or(FOREVER),
            starved: sources.holds.starved,
        };
        timeliness.moments = field.sweep(sources, timeliness.began);
        timeliness
    }

    /// The times at which `holds` did.
    pub fn when(&self, holds: impl Fn(&Moment) -> bool) -> Spans {
        self.moments.iter().filter(|it| holds(it)).map(|it| it.during.clone()).collect()
    }

    /// The same, across any break that is shorter than Δ and than the time before it.
    pub fn spells(&self, holds: impl Fn(&Moment) -> bool) -> Spans {
        self.when(holds).joined_if(|before, gap| gap < DELTA.min(before))
    }

    /// The spells in which there was a timely quorum.
    pub fn quorum(&self) -> Spans {
        self.spells(|it| !it.timely.is_empty())
    }

    /// The seats that were among `who` for all of that time, but for short breaks.
    pub fn throughout(&self, during: Range<Us>, who: impl Fn(&Moment) -> Seats) -> Seats {
        Seats::ALL.filter(|seat| self.spells(|it| who(it).contains(seat)).cover(during.clone()))
    }

    /// The seats that were among `who` at any point of that time.
    pub fn ever(&self, during: Range<Us>, who: impl Fn(&Moment) -> Seats) -> Seats {
        let overlaps = |it: &&Moment| it.during.start < during.end && during.start < it.during.end;
        self.moments.iter().filter(overlaps).flat_map(who).collect()
    }

    /// The newest frame that over half of the seats which were last timely had shown by then. One
    /// that is dropping out may have run on alone.
    pub fn shown_by_most(&self, at: Us) -> Frame {
        let before = &self.moments[..self.moments.partition_point(|it| it.during.start < at)];
        let timely = before.iter().rev().map(|it| it.timely).find(|it| !it.is_empty());
        let mut shown =
            Vec::from_iter(timely.into_iter().flatten().map(|it| self.screens[it].at(at)));
        shown.sort();
        shown.get(shown.len().saturating_sub(1) / 2).copied().unwrap_or(Frame::START)
    }

    /// The faults that tell `lie`.
    pub fn spells_of(&self, lie: Lie) -> impl Iterator<Item = &(Range<Us>, &'a Fault)> {
        self.faults.iter().filter(move |(_, it)| it.kind == FaultKind::Lie && it.lie == Some(lie))
    }

    /// Whether the seat's line is like those of the public scenarios' wired players, or better.
    pub fn is_wired(&self, seat: Seat) -> bool {
        self.lines.as_ref().is_some_and(|it| it.wired.contains(seat))
    }
}

pub fn shown(entry: &Entry) -> Option<Frame> {
    if let Entry::Show { frame, .. } = *entry { Some(frame) } else { None }
}

fn signed(entry: &Entry) -> Option<Frame> {
    if let Entry::Input { frame, .. } = *entry { Some(frame) } else { None }
}

/// What never changes in a race.
struct Field<'a> {
    scenario: Option<&'a Scenario>,
    lines: Option<&'a Lines<'a>>,
    seats: Seats,
    honest: Seats,
    /// When the first input was signed.
    started: Us,
    /// A real machine woke them later than a simulated one may.
    starved: Seats,
}

/// The facts of one moment, by seat.
#[derive(Default)]
struct State<'a> {
    faults: Vec<&'a Fault>,
    running: Seats,
    gave_up: Seats,
    admitted: Seats,
    staying: Seats,
    left: Seats,
    upset: Seats,
    held: Seats,
    /// For each seat, those to which an outage keeps it from sending.
    dark: PerSeat<Seats>,
    /// For each seat, the removals that it has reported.
    knows: PerSeat<Seats>,
}

impl<'a> State<'a> {
    fn of(facts: impl Iterator<Item = Fact<'a>>) -> State<'a> {
        let mut state = State::default();
        for fact in facts {
            match fact {
                Fact::Fault(fault) => state.faults.push(fault),
                Fact::Held(seat) => state.held.insert(seat),
                Fact::Runs(seat) => state.running.insert(seat),
                Fact::GaveUp(seat) => state.gave_up.insert(seat),
                Fact::Admitted(seat) => state.admitted.insert(seat),
                Fact::Upset(seat) => state.upset.insert(seat),
                Fact::Left(seat) => state.left.insert(seat),
                Fact::Stays(seat) => state.staying.insert(seat),
                Fact::Knows { seat, removed } => state.knows[seat].insert(removed),
                Fact::Outage(outage) => match outage.to {
                    Some(to) => state.dark[outage.seat].insert(to),
                    None => {
                        state.dark.0.iter_mut().for_each(|it| it.insert(outage.seat));
                        state.dark[outage.seat] = Seats::ALL;
                    }
                },
            }
        }
        state
    }

    fn named_by(&self, matches: impl Fn(&Fault, Seat) -> bool) -> Seats {
        self.faults.iter().flat_map(|it| it.seats.filter(|seat| matches(it, seat))).collect()
    }
}

impl Field<'_> {
    fn sweep(&self, sources: &Sources, began: Us) -> Vec<Moment> {
        let mut facts = sources.facts();
        facts.retain(|(during, _)| !during.is_empty());
        facts.sort_by_key(|(during, _)| during.start);
        let mut turns = Vec::from_iter(facts.iter().flat_map(|(it, _)| [it.start, it.end]));
        turns.push(self.started);
        turns.retain(|&at| at < FOREVER / 2);
        turns.sort();
        let window = self.scenario.map_or(0, |it| us(it.config.window()));
        // After each turn, for as long as it can take a removal to fall due.
        let ticks =
            turns.iter().zip(turns.iter().skip(1).chain([&FOREVER])).flat_map(|(&at, &next)| {
                (at..next.min(at + window + 2 * RULING)).step_by(LONGEST_MOMENT as usize)
            });
        let starts = Vec::from_iter(ticks.chain([FOREVER]));

        let mut heard_by = PerSeat::<Seats>::default();
        let mut last: Option<([Seats; 2], Moment)> = None;
        let (mut coming, mut on) = (facts.into_iter().peekable(), Vec::new());
        let (mut moments, mut overdue, mut lapsed) = (Vec::new(), Seats::NONE, Seats::NONE);
        let (mut silent_since, mut quorum_until) = (PerSeat::from_fn(|_| FOREVER), -FOREVER);
        for pair in starts.windows(2) {
            let (now, next) = (pair[0], pair[1]);
            on.extend(std::iter::from_fn(|| coming.next_if(|(during, _)| during.start <= now)));
            on.retain(|(during, _)| during.end > now);
            let state = State::of(on.iter().map(|&(_, fact)| fact));
            let is_turn = turns.binary_search(&now).is_ok();
            let gone = [overdue, lapsed];
            let mut moment = match last.take().filter(|(then, _)| *then == gone && !is_turn) {
                Some((_, same)) => Moment { during: now..next, ..same },
                None => self.moment(now..next, &state, gone),
            };
            last = Some((gone, moment.clone()));
            if !moment.timely.is_empty() {
                quorum_until = next;
            }
            for seat in self.seats {
                // Those who were cut off with it bring its news when they come back.
                if !(heard_by[seat] & moment.timely).without(seat).is_empty() {
                    moment.silent.remove(seat);
                }
                let is_silent = moment.silent.contains(seat);
                heard_by[seat] = if is_silent && !state.left.contains(seat) {
                    heard_by[seat] | moment.audience[seat]
                } else {
                    Seats::NONE
                };
                let counts = is_silent && next - quorum_until < DELTA;
                silent_since[seat] = if counts { silent_since[seat].min(now) } else { FOREVER };
                if next - silent_since[seat].max(began) >= window + RULING {
                    overdue.insert(seat);
                }
            }
            let due = self.seats.filter(|it| next - silent_since[it].max(began) >= window);
            lapsed = (lapsed & moment.silent) | due;
            moments.push(moment);
        }
        moments
    }

    /// The windows of the `lapsed` are over, so the roll may have removed them, though nobody has told of that yet.
    fn moment(&self, during: Range<Us>, state: &State, [overdue, lapsed]: [Seats; 2]) -> Moment {
        use FaultKind::{Absent, Cut, Delay, Hitch, Kill, Pause, Transfer};
        let reported: Seats = state.knows.0.iter().flat_map(|it| *it).collect();
        let (members, upset) = (self.seats - reported - overdue, state.upset);
        let named = state
            .named_by(|it, _| matches!(it.kind, Pause | Hitch | Kill | Cut | Delay | Transfer));
        let struck = named | state.held | state.staying | state.left;
        let (Some(scenario), Some(lines)) = (self.scenario, self.lines) else {
            return Moment { during, members, struck, missed: self.seats, ..Moment::default() };
        };
        let flooded = self.seats.filter(|seat| lines.is_flooded(seat, &state.faults));
        let struck = struck | flooded;
        let stopped = state
            .named_by(|it, seat| matches!(it.kind, Kill | Absent) || scenario.pauses(it, seat));
        let away = stopped | state.held | state.named_by(|it, _| it.kind == Hitch);
        let awake = (self.honest & ((state.running - state.left) | state.staying)) - away;
        let voters = (awake & state.admitted) - upset;

        let links = PerSeat::from_fn(|from| {
            PerSeat::from_fn(|to| {
                let is_pair = self.seats.contains(from) && self.seats.contains(to);
                let link = if is_pair { lines.link(from, to, &state.faults) } else { Link::Cut };
                if state.dark[from].contains(to) { link.min(Link::Unsure) } else { link }
            })
        });
        let in_touch = |least: Link| {
            let direct = PerSeat::from_fn(|a| {
                self.seats.filter(|b| a == b || links[a][b].min(links[b][a]) >= least)
            });
            PerSeat::from_fn(|a| {
                (direct[a] & awake & members)
                    .iter()
                    .flat_map(|relay| direct[relay])
                    .collect::<Seats>()
                    | direct[a]
            })
        };

        let touch = in_touch(Link::Timely);
        let able = voters & lines.workable;
        let taken_for_members = PerSeat::from_fn(|seat| self.seats - overdue - state.knows[seat]);
        let quorums = Quorums::new(able, &touch, &taken_for_members, state.staying);
        let beside_a_quorum = |touch: &PerSeat<Seats>| {
            (self.honest - away).filter(|seat| !quorums.among(touch[seat]).is_empty())
        };
        let near = beside_a_quorum(&touch) & lines.workable;
        let timely = near & awake & (members | quorums.among(able));

        let heard = in_touch(Link::Heard);
        let reachable = near | (beside_a_quorum(&heard) - named);
        let erratic = (self.seats - lines.audible) | state.named_by(|it, _| it.kind == Delay);
        // Giving up never makes a seat removable, so one that has is taken to be waiting still.
        let there = awake | ((self.honest & state.gave_up) - away);
        let missed = self.seats.filter(|seat| {
            // That others' lines are bad is no ground for missing a seat whose own is not.
            let to_blame = (erratic - flooded).filter(|other| {
                !(erratic | flooded).contains(seat)
                    && links[seat][other].min(links[other][seat]) != Link::Cut
                    && !state.dark[seat].contains(other)
                    && !state.dark[other].contains(seat)
            });
            let may_miss = members - ((heard[seat] | to_blame) & self.honest);
            let is_a_quorum = |of: Seats| (may_miss & of).len() >= quorum(of);
            !there.contains(seat)
                || state.left.contains(seat)
                || is_a_quorum(members)
                || is_a_quorum(members - lapsed.without(seat))
        });

        // A liar's trace is not read, so only a fault says that it has no process.
        let waiting = state.running | state.gave_up;
        let talking = (waiting | (self.seats - scenario.honest())) - stopped;
        let has_process = waiting - stopped - state.left;
        let audience = PerSeat::from_fn(|seat| {
            let mut reached = Seats::from(seat);
            for _ in self.seats.filter(|_| talking.contains(seat)) {
                let hears = |to| reached.iter().any(|from| links[from][to] != Link::Cut);
                reached = reached | talking.filter(hears);
            }
            reached
        });
        let silent = self.seats.filter(|seat| {
            let reached = audience[seat];
            let is_liar = scenario.named_by(|it| it.kind == FaultKind::Lie).contains(seat);
            (if is_liar { stopped.contains(seat) } else { !has_process.contains(seat) })
                || (reached & timely).is_empty() && (members - reached).len() >= quorum(members)
        });

        let unhindered = (awake & lines.workable & members) - struck - self.starved;
        let is_close =
            |a| unhindered.iter().all(|b| a == b || lines.link(a, b, &[]) == Link::Timely);
        let close = unhindered.filter(is_close);
        let calm = if (close & voters).len() >= quorum(members) { close } else { Seats::NONE };
        let is_lit = close.iter().all(|seat| (state.dark[seat] & close).is_empty());
        let majority = close.filter(|_| is_lit && 2 * (close & voters).len() > members.len());
        let is_unlinked = |seat| {
            let rest = (self.honest & members).without(seat);
            members.len() >= 3 && !rest.is_empty() && (rest - state.dark[seat]).is_empty()
        };
        Moment {
            during,
            members,
            struck,
            upset,
            timely,
            reachable,
            unhindered,
            voters,
            calm,
            majority,
            unlinked: self.seats.filter(is_unlinked),
            missed,
            silent,
            audience,
        }
    }
}
