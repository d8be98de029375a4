//! A leaver loses to all who stay, unless it crosses the line on inputs from before it left.

use skidline_sync::{Outcome, Seat};

use super::{Found, removals};
use crate::evidence::{Evidence, SECOND, Spans, Us};
use crate::scenario::FaultKind::{Absent, Hitch, Kill, Pause, Quit};

/// Ample time for a game that runs to take note that its player has quit.
const NOTICED: Us = SECOND / 4;

pub fn check(race: &Evidence, found: &mut Found) {
    let outcome = race.statement().map(|it| &it.outcome);
    let (Some(Outcome::Finished { frame: last, ranking, .. }), Some(crossed)) =
        (outcome, race.crossed)
    else {
        return;
    };
    let time = &race.timeliness;
    let stayed = (time.honest - race.rulings.removed()).filter(|it| !removals::has_left(race, it));
    let ahead = i32::from(race.config.input_delay + race.config.max_extra_delay);
    for seat in time.honest {
        let (Some(left), line) = (left_at(race, seat), crossed[seat].unwrap_or(*last)) else {
            continue;
        };
        let mut below = ranking.iter().skip_while(|&&it| it != seat);
        let beaten = below.find(|&&it| stayed.contains(it));
        if let Some(other) = beaten.filter(|_| time.shown.at(left) + ahead < line) {
            // In a freeze a seat signs on.
            let bug = (line <= time.signed.at(left)).then_some("X12");
            let what =
                format_args!("quit before the line, yet ranks above seat {other}, which stayed");
            found.add_as(bug, seat, line, what);
        }
    }
}

/// By when the seat's one process knew that its player had quit.
fn left_at(race: &Evidence, seat: Seat) -> Option<Us> {
    let own = || race.timeliness.faults.iter().filter(|(_, it)| it.seats.contains(seat));
    let quit = own().filter(|(_, it)| it.kind == Quit).map(|(on, _)| on.start).min()?;
    let stops = own().filter(|(_, it)| matches!(it.kind, Pause | Hitch)).map(|(on, _)| on.clone());
    let stops = stops.chain(race.timeliness.holds.spans[seat].iter());
    let stops = Spans::from_iter(stops.map(|it| it.start - NOTICED..it.end));
    let felt = stops.iter().find(|it| it.contains(&quit)).map_or(quit, |it| it.end);
    own().all(|(_, it)| !matches!(it.kind, Kill | Absent)).then_some(felt + NOTICED)
}
