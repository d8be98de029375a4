//! Routes: how each seat's inputs are getting here, and whom to ask to pass them on.

// A peer asks for relays of a stream whose own link is quiet, and for 10 s after one ran late here while others had
// it. For 40 s after an outage of one link it keeps a second path for every stream, and in the first 15 s for those
// with little margin. It asks in turn all who report far more of it. It asks for a suspended member's stream while
// frames stand still, or if it hears that member and another peer reports over 4 frames more of it. When two thirds
// of its links are 35 ms slower than they can be, or all have a round trip of over 400 ms, it takes its own
// downlink to be full. It then asks for `Sparse` and for one copy of each stream, and its extra copies come back
// slowly.

use std::time::Duration;

use crate::base::time::Micros;
use crate::base::{Few, sorted};
use crate::network::link::{Link, Links};
use crate::protocol::mark::Term;
use crate::protocol::packet::Relays;
use crate::tuning::TOLERANCE;
use crate::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats, Time};

/// A seat whose inputs haven't come straight from it for this long needs relaying.
const QUIET: Duration = Duration::from_millis(70);
/// A link that has been quiet for this long may start again from any frame.
const FORGOTTEN: Duration = Duration::from_secs(2);
/// A stream that ran late here while others had it is relayed for this long, however its link does.
const STANDING: Duration = Duration::from_secs(10);
/// Until this frame it is too early to say that links have no outages.
const UNTRIED: Frame = Frame(15 * FRAMES_PER_SECOND);
const RELAYS: usize = 2;
/// A relay that says it holds this many frames more is not passing them on, and each gets this long to.
const WITHHELD: (i32, Duration) = (24, Duration::from_millis(100));
/// Inputs that usually come this early outlast nearly any outage of their link.
const ROOMY: Micros = Micros(65_000);
/// A link whose inputs come this long before the screen needs them gets no second path, even where links have outages.
const OUTLASTED: Micros = Micros(150_000);
/// A relay that is usually later than this would not shorten a stall by much.
const TOO_SLOW: Micros = Micros(45_000);
/// How much faster another relay must be to take over.
const LOYALTY: Micros = Micros(4_000);

fn smooth(average: &mut Option<Micros>, sample: Micros) {
    // One stall says little about the usual.
    let sample = sample.clamp(Micros(-4 * ROOMY.0), Micros(4 * ROOMY.0));
    *average = Some(average.map_or(sample, |old| old + (sample - old) / 32));
}

/// The longest that a working link goes with no new input. Jitter and skipped beats add to it.
fn longest_gap(link: &Link) -> Duration {
    if link.margin.skips() { 2 * QUIET } else { (3 * link.jitter()).clamp(QUIET, 2 * QUIET) }
}

#[derive(Clone, Copy, Debug, Default)]
struct Route {
    progressed: Option<Time>,
    /// The newest frame that came straight from the seat, and when.
    direct: Option<(Frame, Time)>,
    standing_until: Time,
    /// How late its inputs usually come straight from it, after they are needed.
    direct_wait: Option<Micros>,
    /// The same through each other peer, if that peer passed them on.
    relayed_wait: PerSeat<Option<Micros>>,
    /// The peer chosen to pass them on all the time.
    standby: Option<Seat>,
}

/// What this peer lacks.
pub struct Wants {
    /// The streams of which it needs more.
    pub awaited: Seats,
    /// Those that are overdue.
    pub urgent: Seats,
    /// The term that it follows of each seat, and how much of that it holds.
    pub held: PerSeat<(Term, Frame)>,
    /// The copies of streams that its downlink has room for, beyond one of each.
    pub extras: usize,
    /// How late an input can come without stalling its screen.
    pub leeway: Micros,
}

#[derive(Debug, Default)]
pub struct Routes {
    seats: PerSeat<Route>,
    /// Links have been seen to fail one at a time, so until then no margin is taken to be enough.
    wary_until: Time,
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
        let newest = self.seats[seat]
            .direct
            .is_none_or(|(newest, at)| frame > newest || now - at > FORGOTTEN);
        if newest {
            self.seats[seat].direct = Some((frame, now));
        }
        newest
    }

    /// Notes that `seat`'s newest input reached `via`, and could have got here `wait` too late.
    pub fn timed(&mut self, seat: Seat, via: Seat, wait: Micros) {
        let route = &mut self.seats[seat];
        smooth(
            if via == seat { &mut route.direct_wait } else { &mut route.relayed_wait[via] },
            wait,
        );
    }

    pub fn grown_since(&self, since: Time) -> Seats {
        Seats::ALL.filter(|seat| self.seats[seat].progressed > Some(since))
    }

    /// For each peer, the streams to ask it to pass on.
    ///
    /// A stream that isn't coming gets one relay in any case. All other copies are extras, and go to
    /// what is missing before what is only at risk.
    pub fn requests(&mut self, wants: &Wants, links: &Links, now: Time) -> PerSeat<Relays> {
        let sound = |link: &Link| !link.is_suspect(now);
        let heard =
            links.seats(|link| link.silence(now) < 2 * QUIET && sound(link) && !link.is_removed);
        let mut requests = PerSeat::<Relays>::default();
        // Each with its rank, and whether it is needed.
        let mut extras = Few::<(u8, Seat, Seat, bool)>::new();
        for seat in wants.awaited {
            let (route, (term, held)) = (&mut self.seats[seat], wants.held[seat]);
            // What a peer reports holding is what this one would hold, had that peer passed it on.
            let holds = |relay| {
                let its = links.get(relay)?.report().filter(|its| its.term(seat) >= term)?;
                Some((its.holds(seat, term).unwrap_or(Frame::NEVER), relay))
            };
            let quiet = links.get(seat).map_or(QUIET, longest_gap);
            let direct = route.direct.is_some_and(|(_, at)| now - at < quiet);
            let direct = direct && links.get(seat).is_some_and(sound);
            let is_out = links.get(seat).is_some_and(|link| link.silence(now) >= quiet);
            let is_fine = direct && !is_out && !wants.urgent.contains(seat);
            let relays = if is_fine { Seats::NONE } else { heard.without(seat) };
            let mut relays = sorted(relays.iter().filter_map(holds));
            relays.reverse();
            let ahead = relays.partition_point(|&(holds, _)| holds > held);
            // Liars can claim the most, so as to be asked.
            let rich = relays.partition_point(|&(holds, _)| holds - held > WITHHELD.0);
            let turn = (now.0 / WITHHELD.1.as_micros() as u64) as usize;
            relays[..rich].rotate_left(turn % rich.max(1));
            // A seat can keep its link looking busy and send nothing new.
            let starved = wants.urgent.contains(seat) && ahead > 0;
            if starved {
                route.standing_until = now + STANDING;
            }
            let is_exposed = wants.leeway <= TOLERANCE
                || route.direct_wait.is_none_or(|it| it > TOLERANCE.min(wants.leeway - OUTLASTED));
            let standing = now < route.standing_until || is_exposed && now < self.wary_until;
            route.choose_standby(heard.without(seat), standing, is_exposed && held < UNTRIED);
            let needed = route.is_detoured();
            extras.extend(route.standby.map(|relay| (RELAYS as u8, seat, relay, needed)));
            let missed = route.direct.zip(relays.first()).map(|(own, theirs)| theirs.0 - own.0);
            if is_out && missed.is_some_and(|frames| (3..WITHHELD.0).contains(&frames)) {
                self.wary_until = now + 4 * STANDING;
            }
            let count = match () {
                () if starved => ahead.max(RELAYS),
                () if direct => 0,
                () => RELAYS,
            };
            for (rank, &(_, relay)) in relays.iter().take(count).enumerate() {
                match rank {
                    0 => requests[relay].needed.insert(seat),
                    _ => extras.push((rank as u8, seat, relay, true)),
                }
            }
        }
        extras.sort_by_key(|&(rank, ..)| rank);
        for &(_, seat, relay, needed) in extras.iter().take(wants.extras) {
            let requests = &mut requests[relay];
            if needed { &mut requests.needed } else { &mut requests.standby }.insert(seat);
        }
        requests
    }
}

impl Route {
    /// Whether the direct link is usually too late, and the standby usually in time.
    fn is_detoured(&self) -> bool {
        let relayed = self.standby.and_then(|relay| self.relayed_wait[relay]);
        self.direct_wait > Some(TOLERANCE) && relayed.is_some_and(|wait| wait < TOLERANCE)
    }

    /// A second datagram is lost in the same outage as the first. A link with little margin needs
    /// a second path before the outage begins, so it has one while it `is_untried`.
    fn choose_standby(&mut self, heard: Seats, standing: bool, is_untried: bool) {
        let loyalty = |kept: bool| if kept { LOYALTY } else { Micros(0) };
        let tight = standing
            || is_untried
                && self
                    .direct_wait
                    .is_some_and(|wait| wait + loyalty(self.standby.is_some()) > -ROOMY);
        let wait = |relay: Seat| {
            Some((self.relayed_wait[relay]? - loyalty(self.standby == Some(relay)), relay))
        };
        let best = tight.then(|| heard.iter().filter_map(wait).min()).flatten();
        self.standby = best.filter(|&(wait, _)| wait < TOO_SLOW).map(|(_, relay)| relay);
    }
}
