//! The models with clocks. Each run is drawn from a seed: who is faulty, how slow each line is, and
//! what the liars try. Liars see everything at once, sign anything with their keys, and deliver at once.

mod delay;
mod height;
mod lines;
mod race;
mod voter;

use fastrand::Rng;
use skidline_sync::wire::{DELTA, minority, quorum};
use skidline_sync::{Seat, Seats, Time};

use super::sample::{Run, chance, one, pick, sample, some};
use super::{Claim, Findings, Sight, code, peer, stream};
pub use delay::{declare, impose, seen};
pub use height::{agree, decide};
pub use race::race;

/// Time moves in thirds of Δ, which is also how long the library holds a polka back.
pub type Tick = usize;
const CROSSING: Tick = 3;

pub fn time(tick: Tick) -> Time {
    Time(1) + DELTA * tick as u32 / CROSSING as u32
}

/// How many seats there are, and how many of them fail in each way.
#[derive(Clone, Copy, Debug)]
pub struct Field {
    pub seats: usize,
    liars: usize,
    /// Honest, on lines with no bound.
    untimely: usize,
    /// Each of these lies, is untimely or crashes, as the run draws.
    faulty: usize,
    /// Whether the untimely lines come right in the end.
    heals: bool,
    /// Whether some seats of a race sign early.
    has_delays: bool,
    /// Whether a game waits for the others' words, as a node's does.
    settles: bool,
    /// The one claim to check, if not all.
    only: Option<Claim>,
}

impl Field {
    pub fn of(seats: usize) -> Field {
        Field {
            seats,
            liars: 0,
            untimely: 0,
            faulty: 0,
            heals: false,
            has_delays: false,
            settles: false,
            only: None,
        }
    }

    pub fn liars(self, liars: usize) -> Field {
        Field { liars, ..self }
    }

    /// The largest minority is faulty, which must cost no right answer.
    pub fn faulty_minority(self) -> Field {
        Field { faulty: minority(self.seats), ..self }
    }

    /// All but a quorum are faulty, which must not stop the rest.
    pub fn bare_quorum(self) -> Field {
        Field { faulty: self.seats - quorum(self.seats), ..self }
    }

    /// No seat is timely.
    pub fn on_any_network(self) -> Field {
        Field { untimely: self.seats - self.liars, ..self }
    }

    /// No seat is timely at first, and all the honest ones are later.
    pub fn after_an_outage(self) -> Field {
        Field { heals: true, ..self.on_any_network() }
    }

    pub fn with_extra_delays(self) -> Field {
        Field { has_delays: true, ..self }
    }

    /// A game is given a frame only when half of the members have said that they decided it alike.
    ///
    /// Without this it is given each as soon as it is decided. No node does that, but the rules of strikes and
    /// certificates hold even so, and far more runs put them to the test.
    pub fn settling(self) -> Field {
        Field { settles: true, ..self }
    }

    pub fn only(self, claim: Claim) -> Field {
        Field { only: Some(claim), ..self }
    }

    fn draw(self, rng: &mut Rng) -> Cast {
        let mut order: Vec<_> = Seats::first(self.seats).iter().collect();
        rng.shuffle(&mut order);
        let mut kinds = [self.liars, self.untimely, 0];
        (0..self.faulty).for_each(|_| kinds[pick(rng, &[0, 0, 0, 1, 2])] += 1);
        let [liars, untimely, mortal] = kinds.map(|count| order.drain(..count).collect());
        let heals = self.heals.then(|| rng.usize(8..64));
        Cast { seats: Seats::first(self.seats), liars, untimely, mortal, heals }
    }
}

/// Who is what in one run.
#[derive(Clone, Copy, Debug)]
struct Cast {
    seats: Seats,
    liars: Seats,
    untimely: Seats,
    mortal: Seats,
    /// When the untimely lines come right.
    heals: Option<Tick>,
}

impl Cast {
    fn honest(self) -> Seats {
        self.seats - self.liars
    }

    fn timely(self) -> Seats {
        self.honest() - self.untimely - self.mortal
    }

    /// The seats that are timely in the end, and must come through if they are a quorum.
    fn lasting(self) -> Seats {
        if self.heals.is_some() { self.honest() - self.mortal } else { self.timely() }
    }

    fn quorum(self) -> usize {
        quorum(self.seats.len())
    }

    /// Whether the liars can make a quorum of these honest seats.
    fn carries(self, honest: Seats) -> bool {
        (honest | self.liars).len() >= self.quorum()
    }

    /// The seats that `me` hears. Whether a faulty one is among them is up to the adversary.
    fn in_touch(self, me: Seat, tick: Tick, rng: &mut Rng) -> Seats {
        let any = some(rng, self.seats, 50);
        let timely = if self.heals <= Some(tick) { self.lasting() } else { self.timely() };
        let sure = if timely.contains(me) { timely } else { me.into() };
        sure | pick(rng, &[Seats::NONE, Seats::NONE, self.seats, self.seats, any])
    }
}
