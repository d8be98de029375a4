//! Routes: how each seat's inputs are getting here, and whom to ask to pass them on.

use std::time::Duration;

use super::{Link, Links};
use crate::{Frame, PerSeat, Seat, Seats, Time};

/// A seat whose inputs haven't come straight from it for this long needs relaying.
const QUIET: Duration = Duration::from_millis(70);
/// A stream that has grown this recently is flowing.
const FLOWING: Duration = Duration::from_millis(500);
/// Once the chosen relays have let a stream run late, everyone is asked for this long.
const WIDE: Duration = Duration::from_secs(2);
const RELAYS: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Route {
    progressed: Option<Time>,
    /// The newest frame that came straight from the seat, and when.
    direct: Option<(Frame, Time)>,
    wide_until: Time,
}

#[derive(Debug, Default)]
pub struct Routes {
    seats: PerSeat<Route>,
    /// The seats that sent a link which fits no run held here.
    pub unanchored: Seats,
}

impl Routes {
    pub fn progressed(&mut self, seat: Seat, now: Time) {
        self.seats[seat].progressed = Some(now);
        self.unanchored.remove(seat);
    }

    /// Notes that `seat` itself sent its input for `frame`. Says whether that is its newest yet.
    pub fn came_direct(&mut self, seat: Seat, frame: Frame, now: Time) -> bool {
        let newest =
            self.seats[seat].direct.is_none_or(|(newest, at)| frame > newest || now - at > WIDE);
        if newest {
            self.seats[seat].direct = Some((frame, now));
        }
        newest
    }

    pub fn flowing(&self, now: Time) -> Seats {
        Seats::ALL.filter(|seat| self.seats[seat].progressed.is_some_and(|at| now - at < FLOWING))
    }

    /// Whether inputs are coming, but none of them straight from its seat.
    pub fn all_relayed(&self, now: Time) -> bool {
        let direct = |seat| self.seats[seat].direct.is_some_and(|(_, at)| now - at < FLOWING);
        !self.flowing(now).is_empty() && !Seats::ALL.iter().any(direct)
    }

    /// For each peer, the streams to ask it to pass on. Of the `awaited` ones, `urgent` are overdue.
    pub fn requests(
        &mut self,
        awaited: Seats,
        urgent: Seats,
        links: &Links,
        now: Time,
    ) -> PerSeat<Seats> {
        let mut requests = PerSeat::<Seats>::default();
        for seat in awaited {
            let route = &mut self.seats[seat];
            let sound = |link: &Link| !link.is_suspect(now);
            let direct = route.direct.is_some_and(|(_, at)| now - at < QUIET);
            if direct && links.get(seat).is_some_and(sound) {
                continue;
            }
            if urgent.contains(seat) {
                route.wide_until = now + WIDE;
            }
            let heard =
                links.iter().filter(|link| link.seat != seat && link.silence(now) < 2 * QUIET);
            // What a peer reports holding is what this one would hold, had that peer passed it on.
            let heard = heard.filter(|link| sound(link));
            let mut relays: Vec<_> =
                heard.filter_map(|link| Some((link.report()?.held.of(seat), link.seat))).collect();
            relays.sort_unstable_by(|a, b| b.cmp(a));
            let count = if now < route.wide_until { relays.len() } else { RELAYS };
            relays.iter().take(count).for_each(|&(_, relay)| requests[relay].insert(seat));
        }
        requests
    }
}
