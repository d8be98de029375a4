//! Promise 4: a peer that is back in time loads a certified snapshot and races on. One that is not
//! is removed, told so, and ranked last.

use std::time::Duration;

use skidline_sync::{Certified, Frame, Outcome, Seat, Seats};

use super::owed::{Owed, begun_by, frames_in, has_good_line, loading_time, within_reach};
use super::{Found, certificates};
use crate::evidence::{Absence, Befell, Evidence, Life, Settled, TWO_SECONDS, quorum};
use crate::record::FaultLine;
use crate::scenario::{FaultKind, Onset, Scenario};
use crate::trace::{self, Entry};

/// A seat that is away for this much longer than its window must be refused.
const GRACE: Duration = Duration::from_secs(2);
/// After 30 s alone a process has given up, and after this long it has not.
const STILL_WAITING: Duration = Duration::from_secs(24);
/// A window that opens at the start opens only after the lobby and the countdown.
const LOBBY: Duration = Duration::from_secs(6);
/// Ample time for a returning seat to be heard and ruled on.
const RETURN: Duration = Duration::from_secs(5);
/// One outage in 500 million is longer than this many times their mean.
const LONGEST_OUTAGE: f64 = 20.0;
/// How much longer than the scenario says a real fault may last, and still be what it says.
const SIGNAL_SLACK: Duration = Duration::from_millis(100);

pub fn check(race: &Evidence, owed: &Owed, timely: &Owed, found: &mut Found) {
    loads(race, found);
    let Some(scenario) = race.scenario else { return };
    ranked_last(race, scenario, found);
    windows(race, scenario, timely, found);
    // A busy machine may put off a return, but not by so much that it costs the seat.
    let kept = |owed: &Owed| owed.fit.filter(|_| owed.steady_quorum);
    for seat in (kept(owed) - kept(timely)) & race.rulings.removed() {
        let faults: Vec<_> = race.faults_naming(seat).collect();
        let is_early = |it: &Befell| it.lasted().is_some_and(|t| t + GRACE <= race.config.window());
        if !faults.is_empty() && always_back_in_time(race, &faults) && faults.iter().all(is_early) {
            readmitted(race, scenario, seat, found);
        }
    }
}

/// Who is back within the window races again, and who is not is removed.
fn windows(race: &Evidence, scenario: &Scenario, owed: &Owed, found: &mut Found) {
    if !owed.steady_quorum {
        // Seats that only slept have lost nothing, and with the steady ones they may be a quorum again.
        let has_slept = |seat| {
            let faults: Vec<_> = race.faults_naming(seat).collect();
            let is_pause = |it: &Befell| it.fault.kind == FaultKind::Pause && it.ended.is_some();
            !faults.is_empty() && faults.iter().all(is_pause) && always_back_in_time(race, &faults)
        };
        let sleepers = (owed.fit - race.liars).filter(has_slept);
        if (owed.steady | sleepers).len() >= quorum(race.seats) {
            sleepers.iter().for_each(|seat| readmitted(race, scenario, seat, found));
        }
        return;
    }
    for seat in race.seats - race.liars {
        let faults: Vec<_> = race.faults_naming(seat).collect();
        if owed.fit.contains(seat) && !faults.is_empty() && always_back_in_time(race, &faults) {
            readmitted(race, scenario, seat, found);
        }
        if owed.fit.contains(seat) {
            back_after_transfer(race, scenario, seat, found);
        }
        let gone = said_farewell(race, seat, &faults);
        let lasting = |it: &&Befell| {
            (gone || !quit_cut_short(race, it, &faults)) && !mostly_in_lobby(race, it)
        };
        for befell in faults.iter().filter(|befell| away_too_long(race, befell)).filter(lasting) {
            refused(race, scenario, seat, befell, faults.len() == 1, found);
        }
    }
}

fn load(entry: &Entry) -> Option<&Certified> {
    if let Entry::Load { snapshot, .. } = entry { Some(snapshot) } else { None }
}

fn loads(race: &Evidence, found: &mut Found) {
    let mut starting_state = None;
    for life in race.all_lives() {
        for (snapshot, removed) in certificates::held_by(life, load) {
            let Certified { frame, hash, .. } = *snapshot;
            if let Some(flaw) = certificates::flaw(race, snapshot, removed) {
                found.add(life.seat, frame, format_args!("loaded a snapshot, but {flaw}"));
            } else if frame == Frame::START && *starting_state.get_or_insert(hash) != hash {
                found.add(life.seat, frame, "loaded a starting state that differs from another's");
            }
        }
    }
}

/// Whether each fault only keeps the seat away within its window, with time to return in between.
fn always_back_in_time(race: &Evidence, faults: &[Befell]) -> bool {
    let brief = |befell: &Befell| {
        matches!(
            befell.fault.kind,
            FaultKind::Pause | FaultKind::Hitch | FaultKind::Kill | FaultKind::Cut
        ) && befell.fault.lasts().is_some_and(|span| span <= race.config.window())
            && befell.lasted().is_some_and(|span| span <= race.config.window() + SIGNAL_SLACK)
    };
    let before = |a: &Befell, b: &Befell| match (a.fault.onset(), a.fault.lasts(), b.fault.onset())
    {
        (Onset::Racing(first), Some(span), Onset::Racing(next)) => first + span + RETURN <= next,
        _ => false,
    };
    let apart = |(at, a)| faults[..at].iter().all(|b| before(a, b) || before(b, a));
    faults.iter().all(brief) && faults.iter().enumerate().all(apart)
}

fn readmitted(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let faults = race.faults_naming(seat);
    let (mut away, mut all_ended) = (Duration::ZERO, true);
    for befell in faults {
        away = away.max(befell.lasted().unwrap_or_default());
        all_ended &= befell.began.is_none() || befell.ended.is_some();
    }
    // A return in which no input counts is none.
    let counts = |lines: &&[Settled]| lines.iter().all(|line| line.inputs[seat].is_some());
    let counted = race.history.frames().filter(counts).last().map(|lines| lines[0].frame);
    let is_for_good = |it: &Absence| it.until == Frame::NEVER || Some(it.from) > counted;
    let Some(last) = race.rulings.absences(seat).into_iter().find(is_for_good) else { return };
    // Its line may have put it out before any fault did. That time is not the fault's.
    let struck = race.faults_naming(seat);
    let struck = struck.filter_map(|befell| shown_by(race, befell.began?)).min();
    let since = struck.map_or(last.from, |frame| frame.max(last.from));
    let ready = since + frames_in(away + loading_time(scenario));
    let over = race.faults_naming(seat);
    let over = over.map(|befell| shown_by(race, befell.ended?)).collect::<Option<Vec<_>>>();
    let over = over.and_then(|frames| frames.into_iter().max());
    let came_back = over.is_some_and(|over| came_back(race, seat, over));
    let away = away.as_secs_f64();
    if race.rulings.removed().contains(seat) {
        if !outage_ran_on(race, scenario, seat, last.from, since) {
            let what = format_args!("was removed, though away for only {away:.1} s");
            found.add(seat, last.from, what);
        }
    } else if all_ended
        && !came_back
        && !has_spent_its_budget(race, seat)
        && 2 * within_reach(scenario, seat).len() > race.seats.len()
        && race.history.reach().min(race.history.split) - ready > frames_in(RETURN)
    {
        found.add(seat, last.from, format_args!("was never readmitted after {away:.1} s away"));
    }
}

/// Whether a quorum has signed that the seat stalled them enough to sit out twice. The second time is long.
fn has_spent_its_budget(race: &Evidence, seat: Seat) -> bool {
    const REFRESHES: u32 = 38;
    let mut results = race.results.0.iter().flatten().flatten();
    results.any(|result| result.statement.charged.get(seat.index()) > Some(&REFRESHES))
}

/// Whether an outage of the seat's own put it `out`, and ran on into its first fault, which
/// `struck` so much later that the two together outlasted the window.
fn outage_ran_on(
    race: &Evidence,
    scenario: &Scenario,
    seat: Seat,
    out: Frame,
    struck: Frame,
) -> bool {
    let faults = race.faults_naming(seat);
    let first = faults.filter_map(|befell| Some((befell.began?.t, befell.lasted()?))).min();
    let Some((began, lasted)) = first else { return false };
    let own = scenario.seat(seat);
    let longest = Duration::from_secs_f64(own.outage_ms * LONGEST_OUTAGE / 1000.0);
    let heard = (race.lives[seat].iter().flat_map(|life| life.lines)).any(|line| {
        line.t < began
            && matches!(line.entry, Entry::Ruling(it) if (it.seat, it.frame) == (seat, out))
    });
    own.outage_every_s > 0.0
        && !heard
        && (1..=frames_in(longest)).contains(&(struck - out))
        && struck - out + frames_in(lasted) > frames_in(race.config.window())
}

/// Whether the seat raced again after its faults were `over`, and was put out only long after.
/// That is its line's doing.
fn came_back(race: &Evidence, seat: Seat, over: Frame) -> bool {
    let absences = race.rulings.absences(seat);
    let raced =
        |pair: &[Absence]| pair[0].until > over && pair[1].from - pair[0].until > TWO_SECONDS;
    absences.last().is_some_and(|last| last.from - over > 2 * TWO_SECONDS)
        && absences.windows(2).any(raced)
}

/// A seat whose queue was full, and that nothing else befell, races again within two seconds of its draining.
fn back_after_transfer(race: &Evidence, scenario: &Scenario, seat: Seat, found: &mut Found) {
    let [only] = race.faults().collect::<Vec<_>>()[..] else { return };
    let over = only
        .ended
        .filter(|_| only.fault.kind == FaultKind::Transfer && only.fault.seats == seat.into());
    let Some(over) = over.and_then(|line| shown_by(race, line)) else { return };
    let due = over + (frames_in(scenario.queue(seat)) + TWO_SECONDS);
    if due < race.history.reach()
        && has_good_line(scenario, seat)
        && race.rulings.out_during(seat, due, due)
    {
        found.add(seat, due, "is still out, two seconds after its queue has drained");
    }
}

/// The newest frame on any screen when a fault switched, as far as clocks can be compared.
fn shown_by(race: &Evidence, line: &FaultLine) -> Option<Frame> {
    let lives = race.all_lives().filter(|life| race.same_clock(line, life));
    let shown = |life: &Life| life.shows().take_while(|&(t, _)| t <= line.t).last();
    lives.map(|life| shown(life).map_or(Frame::START, |(_, frame)| frame)).max()
}

/// Whether nobody outside the fault's seats hears them until their window has surely closed.
fn away_too_long(race: &Evidence, befell: &Befell) -> bool {
    use FaultKind::{Absent, Cut, Hitch, Kill, Pause, Quit};
    let fault = befell.fault;
    let rest = race.seats - fault.seats;
    let unheard = match fault.kind {
        Absent | Kill | Pause | Hitch | Quit => true,
        Cut => fault.seats.iter().all(|from| rest.iter().all(|to| fault.cuts(from, to))),
        _ => false,
    };
    let long = |span: Duration| span + SIGNAL_SLACK >= too_long(race, befell);
    unheard && (befell.began.is_some() || fault.kind == Absent) && befell.lasted().is_none_or(long)
}

/// Whether a `quit` did not keep the seat away for long, because a `kill` brought it a new process.
fn quit_cut_short(race: &Evidence, quit: &Befell, faults: &[Befell]) -> bool {
    let Some(told) = quit.began.filter(|_| quit.fault.kind == FaultKind::Quit) else {
        return false;
    };
    let first_window = first_window_closes(race, quit, told).unwrap_or(0);
    let soon = told.t..first_window.max(told.t + too_long(race, quit).as_micros() as u64);
    let kills = faults.iter().filter(|befell| befell.fault.kind == FaultKind::Kill);
    kills.filter_map(|kill| kill.ended).any(|restarted| soon.contains(&restarted.t))
}

/// Whether a racing process left with nothing to keep it from being heard. No restart undoes that.
fn said_farewell(race: &Evidence, seat: Seat, faults: &[Befell]) -> bool {
    let left = |life: &Life| {
        life.shows().next().is_some()
            && life.end.is_some_and(|(_, end)| end.outcome == trace::Outcome::Left)
    };
    faults.iter().all(|befell| matches!(befell.fault.kind, FaultKind::Quit | FaultKind::Kill))
        && race.lives[seat].iter().any(left)
}

/// Whether the start was held up so long that the fault ended before any window could have closed.
fn mostly_in_lobby(race: &Evidence, befell: &Befell) -> bool {
    befell.ended.is_some_and(|ended| Some(ended.t) < first_window_closes(race, befell, ended))
}

/// The earliest time, on the clock of `line`, at which a window can have closed on the fault's seats.
fn first_window_closes(race: &Evidence, befell: &Befell, line: &FaultLine) -> Option<u64> {
    // Seats that are cut off may have heard the start agreed long before the steady ones did.
    let first_show = |seat| {
        let lives = race.lives[seat].iter().filter(|life| race.same_clock(line, life));
        lives.filter_map(|life| life.shows().next()).map(|(t, _)| t).min()
    };
    let others = race.steady() - befell.fault.seats;
    Some(others.iter().filter_map(first_show).min()? + race.config.window().as_micros() as u64)
}

fn too_long(race: &Evidence, befell: &Befell) -> Duration {
    let span = race.config.window() + GRACE;
    if befell.fault.onset() == Onset::Start { span + LOBBY } else { span }
}

/// A frame before which no kart has crossed the line. Traces don't say when each one did.
fn nobody_finished_before(scenario: &Scenario, last: Frame) -> Frame {
    Frame(frames_in(Duration::from_secs_f64(scenario.seconds)).min(last.0) / 3 * 2)
}

fn refused(
    race: &Evidence,
    scenario: &Scenario,
    seat: Seat,
    befell: &Befell,
    only_fault: bool,
    found: &mut Found,
) {
    let Some((last, gone)) = race.last_frame().zip(begun_by(befell.fault)) else { return };
    // A paused process is told to quit only when it wakes, and may be heard first.
    let pauses = race.faults_naming(seat).filter(|it| scenario.pauses(it.fault, seat));
    let asleep =
        pauses.filter(|pause| befell.fault.kind == FaultKind::Quit && pause.covers(befell));
    let gone = gone + frames_in(asleep.filter_map(|pause| pause.lasted()).sum());
    // The node of a hung game is heard until it leaves for it, and only then does a window open.
    let is_heard = befell.fault.kind == FaultKind::Hitch && !scenario.pauses(befell.fault, seat);
    // Each new process is heard for a window of its own. One that was long since back is not new.
    let restarts = |kill: Befell| {
        let long_before = |(back, hung): (&FaultLine, &FaultLine)| {
            back.clock == hung.clock && back.t + RETURN.as_micros() as u64 <= hung.t
        };
        kill.fault.kind == FaultKind::Kill
            && kill.ended.is_some()
            && !kill.ended.zip(befell.began).is_some_and(long_before)
    };
    if is_heard && race.faults_naming(seat).any(restarts) {
        return;
    }
    let silent = if is_heard { gone + frames_in(race.config.window() + GRACE) } else { gone };
    if !race.rulings.removed().contains(seat) {
        let span = race.config.window() + GRACE;
        // The result need not wait for a kart that has crossed the line.
        if silent < nobody_finished_before(scenario, last)
            || last - silent > frames_in(span + LOBBY)
        {
            let what = format!(
                "was away for {} s or more from about here, yet not removed",
                span.as_secs_f64()
            );
            found.add(seat, gone, what);
        }
        return;
    }
    let back_by = befell.ended.and(befell.lasted()).map(|span| gone + frames_in(span + RETURN));
    let outcome = race.lives[seat].last().and_then(|life| life.end).map(|(_, end)| end.outcome);
    let waited = befell.fault.kind == FaultKind::Kill || befell.lasted() < Some(STILL_WAITING);
    let asked = only_fault && waited && back_by.is_some_and(|frame| frame < last);
    let told = if is_heard { trace::Outcome::Left } else { trace::Outcome::Removed };
    if asked && outcome != Some(told) {
        found.add(seat, back_by, "came back too late, and was not told that it was removed");
    }
}

fn ranked_last(race: &Evidence, scenario: &Scenario, found: &mut Found) {
    let Some(Outcome::Finished { frame, ranking, .. }) = race.statement().map(|s| &s.outcome)
    else {
        return;
    };
    let mut earlier = Seats::NONE;
    for removal in race.rulings.removals() {
        earlier.insert(removal.seat);
        let below = ranking.iter().skip_while(|&&seat| seat != removal.seat);
        // One that was ruled on later, but cut no later, may rank either way.
        let mut outlasted = below.filter(|&&seat| {
            let cut = race.rulings.removed_at(seat).unwrap_or(Frame::NEVER);
            !earlier.contains(seat) && cut > removal.frame
        });
        if let Some(other) = outlasted.next()
            && removal.frame < nobody_finished_before(scenario, *frame)
        {
            let what =
                format_args!("was removed, yet ranks above seat {other}, which outlasted it");
            found.add(removal.seat, removal.frame, what);
        }
    }
}
