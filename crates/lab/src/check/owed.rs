//! What a race is owed, worked out from its scenario: who must stay in, and whether it must end
//! with a result. Where the scenario leaves any doubt, nothing is owed.

use std::time::Duration;

use skidline_sync::{FRAMES_PER_SECOND, Frame, Seat, Seats};

use crate::evidence::{Evidence, quorum};
use crate::scenario::{Fault, FaultKind, Lie, Onset, Scenario};

/// By this long after the window of a seat that has gone for good, the others have removed it.
const REMOVED_WITHIN: Duration = Duration::from_secs(5);
/// A race outlasts this long without a quorum, with some seconds to spare.
const OUTLASTED: Duration = Duration::from_secs(25);
/// The most that one flood brings: 5,000 of the longest datagrams a second.
const FLOOD_KBIT: f64 = 50_000.0;
/// A machine that wakes a peer later than this once in a hundred times can't keep it in a race.
const WORKABLE_WAKE_MS: f64 = 20.0;

#[derive(Default)]
pub struct Owed {
    /// Honest seats on a workable line and machine, if the honest seats kept the upper hand.
    pub fit: Seats,
    /// Fit seats that no fault names. A cut never parts two of them.
    pub steady: Seats,
    /// Steady seats that are also never cut off from a quorum. They are never removed.
    pub well_connected: Seats,
    /// Steady seats on a good line, while the steady are a quorum. None of their inputs is ever lost.
    pub untouchable: Seats,
    /// Honest seats that the others never stop hearing, however slow they are. None is timed out.
    pub heard: Seats,
    /// Whether the steady seats alone are a quorum, so that rulings can always be made.
    pub steady_quorum: bool,
    /// Whether the race must end with a result.
    pub result: bool,
}

impl Owed {
    /// What is owed however busy the machine was. That may cost time, but never a right answer.
    pub fn new(race: &Evidence) -> Owed {
        Owed::without(race, Seats::NONE)
    }

    /// What is owed by a certain time. That takes a machine which woke its peers when they asked.
    pub fn in_time(race: &Evidence) -> Owed {
        Owed::without(race, race.seats.filter(|seat| was_starved(race, seat)))
    }

    fn without(race: &Evidence, starved: Seats) -> Owed {
        let outnumbered = |members: Seats| 2 * (members & race.liars).len() >= members.len();
        let lost = race.outvoted || race.rulings.memberships().any(outnumbered);
        let Some(scenario) = race.scenario.filter(|_| !lost) else { return Owed::default() };
        let fit =
            (scenario.honest() & race.seats).filter(|seat| workable(scenario, seat)) - starved;
        let steady = fit & scenario.steady();
        let steady_quorum = steady.len() >= quorum(race.seats);
        // A flood that deafens too many cuts the rest off from a quorum as well.
        let deafened =
            race.seats.filter(|it| !is_deafened(scenario, it)).len() < quorum(race.seats);
        let shunned = |seat| deafened || scenario.faults.iter().any(|fault| shuns(fault, seat));
        Owed {
            fit,
            steady,
            well_connected: steady.filter(|seat| steady_quorum || !shunned(seat)),
            untouchable: steady.filter(|seat| steady_quorum && has_good_line(scenario, seat)),
            heard: (scenario.honest() & race.seats)
                .filter(|seat| !deafened && is_heard(scenario, seat)),
            steady_quorum,
            result: starts(scenario, race.seats, fit) && keeps_quorum(scenario, race.seats, fit),
        }
    }
}

/// The frames in `span`, which is the most that a race can advance in it.
pub fn frames_in(span: Duration) -> i32 {
    (span.as_secs_f64() * f64::from(FRAMES_PER_SECOND)).ceil() as i32
}

/// A frame that the race had not passed when `fault` began, unless that was at the finish.
pub fn begun_by(fault: &Fault) -> Option<Frame> {
    match fault.onset() {
        Onset::Launch | Onset::Start => Some(Frame(0)),
        // A race may run half a percent fast, and a real signal takes a moment.
        Onset::Racing(after) => Some(Frame(frames_in(after.mul_f64(1.005))) + 20),
        Onset::Finish => None,
    }
}

/// The faults that have `seat` in their `seats`.
pub fn faults_of(scenario: &Scenario, seat: Seat) -> impl Iterator<Item = &Fault> {
    scenario.faults.iter().filter(move |fault| fault.seats.contains(seat))
}

/// How long a seat may need to fetch a snapshot, at a quarter of one uplink.
pub fn loading_time(scenario: &Scenario) -> Duration {
    let bytes_per_s = scenario.network.uplink_kbit.min(1000.0) * 125.0 / 4.0;
    Duration::from_secs_f64(scenario.game.state_bytes as f64 / bytes_per_s.max(1.0))
}

/// Whether the seat's line loses little enough, for short enough, that it is always heard.
fn is_audible(scenario: &Scenario, seat: Seat) -> bool {
    let (network, own) = (&scenario.network, scenario.seat(seat));
    let brief = |every_s: f64, ms: f64| every_s == 0.0 || ms <= (every_s * 100.0).min(500.0);
    network.loss + network.corrupt + own.loss <= 0.2
        && brief(network.outage_every_s, network.outage_ms)
        && brief(own.outage_every_s, own.outage_ms)
        && brief(own.spike_every_s, own.spike_ms)
        && own.uplink_trace.is_none()
        && scenario.queue(seat) <= Duration::from_secs(1)
}

/// Whether the seat's line and machine are good enough to hold the library to its word.
fn workable(scenario: &Scenario, seat: Seat) -> bool {
    let (network, own) = (&scenario.network, scenario.seat(seat));
    let near =
        |other| network.delay(seat, other).max(network.delay(other, seat)).as_millis() <= 250;
    is_audible(scenario, seat)
        && scenario.everyone().iter().all(near)
        && network.jitter_ms <= 100.0
        && own.uplink_kbit.unwrap_or(network.uplink_kbit) >= 400.0
        && scenario.downlink_kbit(seat).is_none_or(|kbit| kbit >= 600.0)
        && !is_flooded(scenario, seat)
        && own.downlink_trace.is_none()
        && scenario.queue(seat) >= Duration::from_millis(20)
        && own.clump_ms <= 60.0
        && scenario.machine.wake_late_ms <= WORKABLE_WAKE_MS
        && own.clock_ppm.abs() <= 5000.0
        && scenario.step_cost(seat) <= Duration::from_millis(5)
}

/// Whether a real machine woke the seat later than a simulated one may.
fn was_starved(race: &Evidence, seat: Seat) -> bool {
    let mut lateness = race.lives[seat].iter().filter_map(|life| life.end?.1.wake_late_us);
    lateness.any(|late| late.p99 as f64 / 1e3 > WORKABLE_WAKE_MS)
}

fn floods_of(scenario: &Scenario, seat: Seat) -> impl Iterator<Item = &Fault> {
    let floods = move |it: &&Fault| it.lie == Some(Lie::Flood) && it.others().contains(seat);
    scenario.faults.iter().filter(floods)
}

/// Whether floods can fill the seat's downlink for a window. No shorter one costs anybody a seat.
fn is_deafened(scenario: &Scenario, seat: Seat) -> bool {
    let span: Option<Duration> = floods_of(scenario, seat).map(Fault::lasts).sum();
    is_flooded(scenario, seat)
        && span.is_none_or(|span| span + scenario.queue(seat) >= scenario.config.window())
}

/// Whether a flood fills the seat's downlink before the library sees a byte of it.
fn is_flooded(scenario: &Scenario, seat: Seat) -> bool {
    let flooders: usize = floods_of(scenario, seat).map(|it| it.seats.len()).sum();
    let needed_kbit = 600.0 + FLOOD_KBIT * flooders as f64;
    flooders > 0 && scenario.downlink_kbit(seat).is_some_and(|kbit| kbit < needed_kbit)
}

/// Whether nothing worse than a slow line or machine befalls the seat.
fn is_heard(scenario: &Scenario, seat: Seat) -> bool {
    let slows = |fault: &Fault| matches!(fault.kind, FaultKind::Transfer | FaultKind::Clock);
    // One that is flooded may rightly give up, and is then silent.
    let cut_off =
        scenario.faults.iter().any(|fault| fault.kind == FaultKind::Cut && shuns(fault, seat));
    is_audible(scenario, seat)
        && faults_of(scenario, seat).all(slows)
        && !cut_off
        && !is_deafened(scenario, seat)
}

/// The seats to which the inputs of `seat` usually come within the input delay and the rollback.
pub fn within_reach(scenario: &Scenario, seat: Seat) -> Seats {
    let (network, config) = (&scenario.network, scenario.config);
    let budget_ms = f64::from(config.input_delay + config.max_rollback) * 1e3 / 60.0;
    // Some datagram soon draws less jitter, unless a link keeps its draw for longer than an input can wait.
    let jitter_share = if network.jitter_hold_ms > budget_ms { 1.0 } else { 0.5 };
    let slack_ms = network.jitter_ms * jitter_share + scenario.seat(seat).clump_ms;
    scenario.everyone().filter(|other| {
        let farther = network.delay(seat, other).max(network.delay(other, seat));
        other == seat || farther.as_secs_f64() * 1e3 + slack_ms <= budget_ms
    })
}

/// Whether the seat has a line like those of the public scenarios' wired players, or a better one.
pub fn has_good_line(scenario: &Scenario, seat: Seat) -> bool {
    let (network, own) = (&scenario.network, scenario.seat(seat));
    within_reach(scenario, seat) == scenario.everyone()
        && network.loss + network.corrupt + own.loss <= 0.05
        && (network.outage_every_s == 0.0 || network.outage_ms <= 2.5 * network.outage_every_s)
        && own.outage_every_s + own.spike_every_s + own.clump_ms == 0.0
        && own.uplink_kbit.unwrap_or(network.uplink_kbit) >= 1000.0
        && scenario.downlink_kbit(seat).is_none_or(|kbit| kbit >= 1000.0)
        && scenario.machine.wake_late_ms <= 5.0
}

fn shuns(fault: &Fault, seat: Seat) -> bool {
    (fault.kind == FaultKind::Cut || fault.lie == Some(Lie::Withhold))
        && fault.others().contains(seat)
}

/// Whether three quarters of the seats are there to agree on the start.
fn starts(scenario: &Scenario, seats: Seats, fit: Seats) -> bool {
    let early = |fault: &Fault| matches!(fault.onset(), Onset::Launch | Onset::Start);
    let troubled = |seat| faults_of(scenario, seat).any(early);
    let not_yet_cheating = (seats - scenario.honest()).filter(|seat| workable(scenario, seat));
    let there = (fit | not_yet_cheating).filter(|seat| {
        !troubled(seat) || time_out(scenario, seat).is_some_and(|t| t < scenario.config.window())
    });
    4 * there.len() >= 3 * seats.len()
}

/// How long the fault keeps a living process from its work. `None` if for good, or if it does worse.
fn hindrance(scenario: &Scenario, fault: &Fault) -> Option<Duration> {
    match fault.kind {
        FaultKind::Pause | FaultKind::Cut => fault.lasts(),
        // With one thread it is a pause. With two, a game that hangs for the window leaves the race.
        FaultKind::Hitch if fault.seats.iter().all(|seat| scenario.pauses(fault, seat)) => {
            fault.lasts()
        }
        FaultKind::Hitch => fault.lasts().filter(|&span| span < scenario.config.window()),
        FaultKind::Delay => Some(fault.lasts()? + fault.span()),
        FaultKind::Transfer => {
            Some(fault.lasts()? + fault.seats.iter().map(|seat| scenario.queue(seat)).max()?)
        }
        FaultKind::Clock => Some(fault.span()),
        _ => None,
    }
}

/// All the time that `seat` loses, if its first process always gets back to work.
fn time_out(scenario: &Scenario, seat: Seat) -> Option<Duration> {
    faults_of(scenario, seat).map(|fault| hindrance(scenario, fault)).sum()
}

/// When `seat` goes for good, if that is all that happens to it. At the finish doesn't count.
fn departure(scenario: &Scenario, seat: Seat) -> Option<Duration> {
    use FaultKind::{Absent, Kill, Quit};
    let [fault] = faults_of(scenario, seat).collect::<Vec<_>>()[..] else { return None };
    let goes = (matches!(fault.kind, Absent | Kill | Quit) || scenario.pauses(fault, seat))
        && fault.lasts().is_none();
    match fault.onset() {
        Onset::Launch | Onset::Start => goes.then_some(Duration::ZERO),
        Onset::Racing(after) => goes.then_some(after),
        Onset::Finish => None,
    }
}

/// Whether a quorum of honest, admitted processes is never out of touch for long.
fn keeps_quorum(scenario: &Scenario, seats: Seats, fit: Seats) -> bool {
    // One hindrance either leaves a quorum or stops every window, so nobody needed is removed.
    if let [only] = &scenario.faults[..]
        && fit == seats
        && hindrance(scenario, only).is_some_and(|span| span <= OUTLASTED)
    {
        return true;
    }
    let hindered: Duration =
        scenario.faults.iter().filter_map(|fault| hindrance(scenario, fault)).sum();
    let enduring = fit.filter(|seat| match time_out(scenario, seat) {
        Some(span) => span.is_zero() || span < scenario.config.window() && hindered <= OUTLASTED,
        None => false,
    });
    // The race may also shrink seat by seat, if each is removed before too many more go.
    let gone = |seat| departure(scenario, seat);
    let removal = scenario.config.window() + REMOVED_WITHIN + hindered;
    let quorum_after = |now: Duration| {
        let removed = |seat| gone(seat).is_some_and(|at| at + removal <= now);
        let staying = fit.filter(|seat| gone(seat).is_some_and(|at| at > now));
        (enduring | staying).len() >= quorum(seats - seats.filter(removed))
    };
    seats.iter().filter_map(gone).chain([Duration::ZERO]).all(quorum_after)
}
