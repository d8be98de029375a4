//! A race that breaks off: the player is told soon, and is left with a true record of it.

use skidline_sync::{Abandoned, Certified, Change, Frame, Seat, Seats};

use super::{Found, ending};
use crate::evidence::{Evidence, Life, SECOND, Us, quorum, us};
use crate::scenario::{FaultKind, Rule};
use crate::trace::Outcome::{Left, NoQuorum};
use crate::trace::{Entry, Line};

/// The longest that a player may look at a dead race without a word, unless its rejoin window is longer than usual.
const TOLD_WITHIN: Us = 15 * SECOND;

pub fn check(race: &Evidence, found: &mut Found) {
    let honest = race.all_lives().filter(|it| !race.liars.contains(it.seat));
    honest.for_each(|life| votes_truly(race, life, found));
    let Some(records) = &race.abandonments else { return };
    for seat in race.seats - race.liars {
        let lives = &race.lives[seat];
        lives.iter().for_each(|life| is_told_in_time(race, life, found));
        lives.iter().for_each(|life| is_told_of_a_freeze(race, life, found));
        match &records[seat] {
            Some(Ok(record)) => is_true(race, seat, record, found),
            Some(Err(problem)) => {
                found.add(seat, None, format_args!("bad record of abandonment: {problem}"))
            }
            None if lives.iter().any(is_owed) => {
                found.add(seat, None, "has no record of abandonment")
            }
            None => {}
        }
    }
}

/// Whether it gave up, or left a race that was held up.
fn is_owed(life: &Life) -> bool {
    let mut told = life.entries().rev().filter_map(blockage);
    life.end.is_some_and(|(_, end)| {
        end.outcome == NoQuorum || end.outcome == Left && told.next() == Some(true)
    })
}

fn blockage(entry: &Entry) -> Option<bool> {
    if let Entry::Blocked { why } = entry { Some(why.is_some()) } else { None }
}

/// Of a process that gives up, the time is counted from its last sign of a quorum. Frames are none.
fn is_told_in_time(race: &Evidence, life: &Life, found: &mut Found) {
    let Some((ended, _)) = life.end.filter(|(_, end)| end.outcome == NoQuorum) else { return };
    let is_signed = |entry: &Entry| match entry {
        Entry::Ruling(ruling) => ruling.kind == Change::Remove,
        _ => matches!(entry, Entry::Checkpoint(_) | Entry::Load { .. }),
    };
    let begun = life.entries().position(|entry| matches!(entry, Entry::Input { .. }));
    let since = life.lines.iter().rposition(|line| is_signed(&line.entry)).max(begun).unwrap_or(0);
    let (before, after) = life.lines.split_at(since);
    // A warning that was up already counts, unless it is taken down.
    if before.iter().rev().find_map(|line| blockage(&line.entry)) == Some(true)
        && after.iter().find_map(|line| blockage(&line.entry)) != Some(false)
    {
        return;
    }
    let told = after.iter().find(|line| blockage(&line.entry) == Some(true));
    let from = race.clocks.at(life, life.lines[since].t);
    let until = race.clocks.at(life, told.map_or(ended, |line| line.t));
    let untold = time_awake(race, life.seat, from, until);
    if untold > TOLD_WITHIN.max(us(race.config.window()) + 5 * SECOND) {
        let what = format_args!("its player was told nothing for {:.1} s", untold as f64 / 1e6);
        found.add(life.seat, life.last_settled(), what);
    }
}

/// A screen that stops for good in the middle of a race, or at a last frame that no quorum votes on, says why at once. Liars can make it seem to be only behind.
fn is_told_of_a_freeze(race: &Evidence, life: &Life, found: &mut Found) {
    let (Some(ended), Some((shown, frame))) = (life.gave_up(), life.shows().last()) else { return };
    let is_last = |it: &Entry| matches!(it, Entry::Vote { frame: at, .. } if *at == frame);
    let voters = race.all_lives().filter(|it| it.entries().any(is_last)).map(|it| it.seat);
    let was_racing = !life.restarted
        && race.rulings.about(life.seat).next().is_none()
        && Seats::from_iter(voters).len() < quorum(race.seats - race.rulings.removed());
    let jumps = race.faults_naming(life.seat).any(|it| it.fault.kind == FaultKind::Clock);
    let is_warning = |it: &&Line| it.t >= shown && blockage(&it.entry) == Some(true);
    let told = life.lines.iter().find(is_warning).map_or(ended, |it| it.t);
    let untold =
        time_awake(race, life.seat, race.clocks.at(life, shown), race.clocks.at(life, told));
    let is_owed =
        was_racing && race.liars.is_empty() && !jumps && life.blocked_since(shown).is_none();
    if is_owed && untold > 2 * SECOND {
        let what =
            format_args!("its screen stood still for {:.1} s without a word", untold as f64 / 1e6);
        found.add(life.seat, frame, what);
    }
}

fn time_awake(race: &Evidence, seat: Seat, from: Us, until: Us) -> Us {
    let stops = race.timeliness.faults.iter().filter(|(_, fault)| {
        fault.seats.contains(seat) && matches!(fault.kind, FaultKind::Pause | FaultKind::Hitch)
    });
    let stopped: Us = stops.map(|(on, _)| (on.end.min(until) - on.start.max(from)).max(0)).sum();
    until - from - stopped
}

/// Liars can complete a certificate in private, so each vote must be right by itself.
fn votes_truly(race: &Evidence, life: &Life, found: &mut Found) {
    for line in life.lines {
        let Entry::Vote { frame, fair } = line.entry else { continue };
        if fair && let Some(seat) = ending::left_standing(race, frame) {
            let what = format_args!(
                "called standings fair in which seat {seat}, which gave up, stands still"
            );
            found.add(life.seat, frame, what);
        } else if !fair && !ending::may_miss_one(race, life, frame, race.clocks.at(life, line.t)) {
            found.add(life.seat, frame, "called standings unfair, though nobody can have given up");
        }
    }
}

/// Whether no signer called it unfair, or so few that the rest are a quorum. `life` saw it certified at `t`.
///
/// No liar's trace is read, so a liar is taken to have called it unfair wherever an honest seat could have, and the `deniers` anywhere.
fn was_called_fair(
    race: &Evidence,
    certified: Certified,
    (life, t): (&Life, u64),
    deniers: Seats,
) -> bool {
    let Certified { frame, signers, .. } = certified;
    let unfair = signers.filter(|seat| match race.liars.contains(seat) {
        true if deniers.contains(seat) => true,
        true => ending::may_miss_one(race, life, frame, race.clocks.at(life, t)),
        false => has_called_unfair(race, seat, frame),
    });
    unfair.is_empty() || (signers - unfair).len() >= quorum(race.seats)
}

/// The liars that had a rule by then to call any standings unfair.
fn deniers(race: &Evidence, at: Us) -> Seats {
    let denies = |rule: &Rule| rule.edits.iter().any(|it| it.field == "fair" && it.value == 0);
    let begun = race.timeliness.faults.iter().filter(|(on, _)| on.start <= at);
    begun.filter(|(_, it)| it.rules.iter().any(denies)).flat_map(|(_, it)| it.seats).collect()
}

fn has_called_unfair(race: &Evidence, seat: Seat, frame: Frame) -> bool {
    let vote = Entry::Vote { frame, fair: false };
    race.lives[seat].iter().flat_map(Life::entries).any(|it| *it == vote)
}

fn is_true(race: &Evidence, seat: Seat, record: &Abandoned, found: &mut Found) {
    let certified = |life: &Life| {
        Vec::from_iter(life.entries().filter_map(|entry| match entry {
            Entry::Checkpoint(certified) => Some((certified.frame, certified.hash)),
            _ => None,
        }))
    };
    let (lives, stood) =
        (&race.lives[seat], record.standings.as_ref().map(|it| (it.frame, it.hash)));
    let frame = stood.map(|(frame, _)| frame);
    let newest = |deniers: &dyn Fn(Us) -> Seats| {
        let life = lives.last().filter(|it| it.end.is_some_and(|it| it.1.outcome == NoQuorum))?;
        let seen = life.lines.iter().filter_map(|line| {
            let Entry::Checkpoint(it) = line.entry else { return None };
            let deniers = deniers(race.clocks.at(life, line.t));
            was_called_fair(race, it, (life, line.t), deniers).then_some(it.frame)
        });
        // Standings in which the kart of one that gave up stands still would rank it last.
        seen.filter(|&frame| !ending::misses_one_since_a_standstill(race, frame)).max()
    };
    let removed: Seats = record.removed.iter().copied().collect();
    let what = if record.account.seat != seat {
        "is another seat's"
    } else if stood.is_some_and(|it| !lives.iter().any(|life| certified(life).contains(&it))) {
        "has standings that it never saw certified"
    } else if frame < newest(&|at| deniers(race, at)) {
        "lacks the last standings that it saw certified"
    } else if frame.is_some_and(|frame| ending::left_standing(race, frame).is_some()) {
        "has standings in which the kart of a seat that gave up stands still"
    } else if !(removed - race.rulings.removed()).is_empty() {
        "removes a seat that no ruling does"
    } else if record.cheater.is_some_and(|cheater| !race.liars.contains(cheater)) {
        "names a cheater that never lied"
    } else if frame < newest(&|_| Seats::NONE) {
        let what =
            "its record of abandonment has old standings, since a liar called the last unfair";
        return found.add_as(Some("L21"), seat, frame, what);
    } else {
        return;
    };
    found.add(seat, frame, format_args!("its record of abandonment {what}"));
}
