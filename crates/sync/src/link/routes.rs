//! Routes: how each seat's inputs are getting here, and whom to ask to pass them on.

use std::time::Duration;

use super::packet::Relays;
use super::{Link, Links};
use crate::screen::TOLERANCE;
use crate::{Frame, PerSeat, Seat, Seats, Time};

/// A seat whose inputs haven't come straight from it for this long needs relaying.
const QUIET: Duration = Duration::from_millis(70);
/// A stream that has grown this recently is flowing.
const FLOWING: Duration = Duration::from_millis(500);
/// Once the chosen relays have let a stream run late, everyone is asked for this long.
const WIDE: Duration = Duration::from_secs(2);
const RELAYS: usize = 2;
/// Inputs that usually come this early, in microseconds, outlast nearly any outage of their link.
const ROOMY: i64 = 65_000;
/// A relay that is usually later than this would not shorten a stall by much.
const TOO_SLOW: i64 = 45_000;
const IN_TIME: i64 = TOLERANCE.as_micros() as i64;
/// How much faster another relay must be to take over.
const LOYALTY: i64 = 4_000;

fn smooth(average: &mut Option<i64>, sample: i64) {
    // One stall says little about the usual.
    let sample = sample.clamp(-4 * ROOMY, 4 * ROOMY);
    *average = Some(average.map_or(sample, |old| old + (sample - old) / 32));
}

#[derive(Clone, Copy, Debug, Default)]
struct Route {
    progressed: Option<Time>,
    /// The newest frame that came straight from the seat, and when.
    direct: Option<(Frame, Time)>,
    wide_until: Time,
    /// How late its inputs usually come straight from it, in microseconds after they are needed.
    direct_wait: Option<i64>,
    /// The same through each other peer, if that peer passed them on.
    relayed_wait: PerSeat<Option<i64>>,
    /// The peer chosen to pass them on all the time.
    standby: Option<Seat>,
}

#[derive(Debug, Default)]
pub struct Routes {
    seats: PerSeat<Route>,
    /// For each peer, the streams of which it sent a link that fits no run held here. Only that
    /// peer is told, or a liar's false links would have everyone sending whole runs all the time.
    pub unanchored: PerSeat<Seats>,
}

impl Routes {
    pub fn progressed(&mut self, seat: Seat, now: Time) {
        self.seats[seat].progressed = Some(now);
        self.unanchored.0.iter_mut().for_each(|streams| streams.remove(seat));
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

    /// Notes that `seat`'s newest input reached `via`, and could have got here `wait` too late.
    pub fn timed(&mut self, seat: Seat, via: Seat, wait: i64) {
        let route = &mut self.seats[seat];
        smooth(
            if via == seat { &mut route.direct_wait } else { &mut route.relayed_wait[via] },
            wait,
        );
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
    ///
    /// A seat can keep its link looking busy and send nothing new. So those that are `stuck` are
    /// asked for however well their own link seems to be doing.
    pub fn requests(
        &mut self,
        awaited: Seats,
        urgent: Seats,
        stuck: Seats,
        links: &Links,
        now: Time,
    ) -> PerSeat<Relays> {
        let mut requests = PerSeat::<Relays>::default();
        for seat in awaited {
            let route = &mut self.seats[seat];
            let sound = |link: &Link| !link.is_suspect(now);
            let heard = links
                .seats(|link| link.seat != seat && link.silence(now) < 2 * QUIET && sound(link));
            route.choose_standby(heard);
            if let Some(relay) = route.standby {
                let Relays { needed, standby } = &mut requests[relay];
                if route.is_detoured() { needed } else { standby }.insert(seat);
            }
            let direct = route.direct.is_some_and(|(_, at)| now - at < QUIET);
            if direct && !stuck.contains(seat) && links.get(seat).is_some_and(sound) {
                continue;
            }
            if urgent.contains(seat) {
                route.wide_until = now + WIDE;
            }
            let heard = links.iter().filter(|link| heard.contains(link.seat));
            // What a peer reports holding is what this one would hold, had that peer passed it on.
            let mut relays: Vec<_> =
                heard.filter_map(|link| Some((link.report()?.held.of(seat), link.seat))).collect();
            relays.sort_unstable_by(|a, b| b.cmp(a));
            let count = if now < route.wide_until { relays.len() } else { RELAYS };
            relays.iter().take(count).for_each(|&(_, relay)| requests[relay].needed.insert(seat));
        }
        requests
    }
}

impl Route {
    /// Whether the direct link is usually too late, and the standby usually in time.
    fn is_detoured(&self) -> bool {
        let relayed = self.standby.and_then(|relay| self.relayed_wait[relay]);
        self.direct_wait > Some(IN_TIME) && relayed.is_some_and(|wait| wait < IN_TIME)
    }

    /// A second datagram is lost in the same outage as the first. A link with little margin needs
    /// a second path, and needs it before the outage begins.
    fn choose_standby(&mut self, heard: Seats) {
        let loyalty = |kept: bool| if kept { LOYALTY } else { 0 };
        let tight =
            self.direct_wait.is_some_and(|wait| wait + loyalty(self.standby.is_some()) > -ROOMY);
        let wait = |relay: Seat| {
            Some((self.relayed_wait[relay]? - loyalty(self.standby == Some(relay)), relay))
        };
        let best = heard.iter().filter(|_| tight).filter_map(wait).min();
        self.standby = best.filter(|&(wait, _)| wait < TOO_SLOW).map(|(_, relay)| relay);
    }
}
