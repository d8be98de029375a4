//! Whether a race that was run again ends as its result says.

use super::roll::Roll;
use super::{Invalid, Race};
use crate::log::{Change, Decision, Details, Log, Outcome, Standings};
use crate::result::Statement;
use crate::{Frame, PerSeat, Seat, Seats, Version};

/// `race` and `roll` have been run as far as `frame`.
pub fn confirm_finish(
    race: &impl Race,
    frame: Frame,
    statement: &Statement,
    (log, roll): (&Log, &Roll),
) -> Result<(), Invalid> {
    let by = |left| confirm_finish_by(race, frame, statement, (log, roll), &left);
    // The first builds of version 4 knew only when a player said that it had left, and no file names its build.
    by(PerSeat::from_fn(|seat| left_from(seat, log, roll)))
        .or_else(|other| by(PerSeat::from_fn(|seat| roll.left(seat))).or(Err(other)))
}

/// `left` has the first frame without each seat's player.
fn confirm_finish_by(
    race: &impl Race,
    frame: Frame,
    statement: &Statement,
    (log, roll): (&Log, &Roll),
    left: &PerSeat<Option<Frame>>,
) -> Result<(), Invalid> {
    let Outcome::Finished { frame: last, hash, ranking } = &statement.outcome else {
        return Ok(());
    };
    let other = |what| Invalid::OtherEnd { frame, what };
    let by_game = race.ranking().filter(|_| frame == *last).ok_or(other("last frame"))?;
    let crossed = PerSeat::from_fn(|it| ranking.contains(&it).then(|| race.finished_at(it))?);
    let (by_game, details) = final_ranking((&by_game, race.details()), (log, roll), &crossed, left);
    let was_gone =
        |&(gone, seat): &(Frame, Seat)| !roll.played.contains(seat) && roll.counted(seat) < gone;
    let kept = log.members() - roll.members() - roll.played;
    // One that crossed the line before it went keeps that place, and has no window at the finish.
    let has_its_place = |&(gone, seat): &(Frame, Seat)| {
        let gone = left[seat].map_or(gone, |left| left.min(gone));
        let no_later = |at| Seats::ALL.filter(|it| crossed[it].is_some_and(|its| its <= at));
        let no_later = crossed[seat].filter(|&at| at < gone).map(no_later);
        log.finishers[seat] == no_later && (no_later.is_none() || !roll.members().contains(seat))
    };
    // Version 3 confirmed only what the game says.
    let is_v4 = log.version() == Version::V4;
    Err(other(match () {
        () if race.hash() != *hash => "state",
        () if is_v4 && !(log.removals.iter().all(was_gone) && kept.is_empty()) => {
            "list of removed seats"
        }
        () if is_v4 && !log.removals.iter().all(has_its_place) => "list of finishers",
        () if is_v4 && statement.standings.is_some() => "list of standings",
        () if by_game != *ranking || details.places(ranking) != statement.places => "ranking",
        () if details.teams != statement.teams => "list of teams",
        () if details.payload != statement.payload => "payload",
        () if is_v4 && !roll.budgets.charged().starts_with(&statement.charged) => "list of charges",
        () if is_v4 => return confirm_records(log, roll),
        () => return Ok(()),
    }))
}

/// What a void of version 4 says otherwise than the `race` and the `roll` at the frame of its `standings`.
pub fn other_standings(
    race: &impl Race,
    standings: &Standings,
    statement: &Statement,
    (log, roll): (&Log, &Roll),
) -> Option<&'static str> {
    let raced_on = |&(gone, seat): &(Frame, Seat)| roll.counted(seat) >= gone;
    Some(match () {
        () if race.hash() != standings.hash => "state",
        () if race.standings() != standings.ranking => "list of standings",
        () if !roll.budgets.charged().starts_with(&statement.charged) => "list of charges",
        () if log.removals.iter().any(raced_on) => "list of removed seats",
        () => return None,
    })
}

/// Checks that the log has recorded only what the roll made.
fn confirm_records(log: &Log, roll: &Roll) -> Result<(), Invalid> {
    // A window that was open at the last frame closes after the inputs that a replay needs.
    let closes_a_window = |it: &Decision| {
        let closing = |since| Decision::new(it.seat, Change::Remove, since, it.why);
        roll.suspended_since(it.seat).map(closing) == Some(*it)
    };
    let mut recorded = log.decisions.iter().skip((log.members_at(0) - log.starters).len());
    match recorded.find(|it| !roll.decisions.contains(it) && !closes_a_window(it)) {
        Some(it) => Err(Invalid::OtherEnd { frame: it.frame, what: "list of rulings" }),
        None => Ok(()),
    }
}

/// The first frame without the seat's player. In version 4, one that came back only to say so went when it was put out.
fn left_from(seat: Seat, log: &Log, roll: &Roll) -> Option<Frame> {
    let left = roll.left(seat)?;
    let own = Vec::from_iter(log.decisions.iter().filter(|it| it.seat == seat));
    let is_return = |it: &Decision| (it.change, it.frame + 1) == (Change::Readmit, left);
    let put_out = own.windows(2).find(|pair| log.version() == Version::V4 && is_return(pair[1]));
    Some(put_out.map_or(left, |pair| pair[0].frame))
}

/// The game's ranking with leavers and then removed seats last, unless they had finished, and who still draws.
fn final_ranking(
    (by_game, details): (&[Seat], Details),
    (log, roll): (&Log, &Roll),
    crossed: &PerSeat<Option<Frame>>,
    left: &PerSeat<Option<Frame>>,
) -> (Vec<Seat>, Details) {
    let unfinished = |seat, gone| crossed[seat].is_none_or(|at| Some(at) >= gone);
    let gave_up =
        |seat| roll.left(seat).is_some_and(|it| it <= roll.frame()) && unfinished(seat, left[seat]);
    let is_last = |&(gone, seat)| (gave_up(seat) || unfinished(seat, Some(gone))).then_some(seat);
    let last = match log.version() {
        Version::V3 => log.removals.iter().rev().filter_map(is_last).collect(),
        Version::V4 => log.last_places(),
    };
    let mut ranking = Vec::from_iter(by_game.iter().copied().filter(|seat| !last.contains(seat)));
    ranking.sort_by_key(|&seat| (gave_up(seat), log.beaten_by(seat).len()));
    let places = details.places(by_game);
    let place = |seat: Seat| {
        places.get(seat.index()).filter(|_| !gave_up(seat)).zip(Some(log.beaten_by(seat)))
    };
    let draws =
        ranking.windows(2).filter(|it| place(it[1]).is_some() && place(it[0]) == place(it[1]));
    let tied = draws.map(|pair| pair[1]).collect();
    ranking.extend(last);
    (ranking, Details { tied, ..details })
}
