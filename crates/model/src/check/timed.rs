//! The models with clocks. Each run is drawn from a seed: who is faulty, how slow each line is, and
//! what the liars try. Liars see everything at once, sign anything with their keys, and deliver at once.

mod delay;
mod height;
mod lines;
mod race;
mod voter;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use fastrand::Rng;
use skidline_sync::wire::{DELTA, Round, minority, quorum};
use skidline_sync::{Seat, Seats, Time};

use super::{Claim, Findings, Sight, THREADS, code, peer, stream};
pub use delay::{declare, impose};
pub use height::{agree, decide};
pub use race::race;

/// Time moves in thirds of Δ, which is also how long the library holds a polka back.
type Tick = usize;
const CROSSING: Tick = 3;

fn time(tick: Tick) -> Time {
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

/// What came of one run.
#[derive(Default)]
struct Run {
    only: Option<Claim>,
    broken: Option<Claim>,
    seen: BTreeSet<Sight>,
    /// The longest that a timely seat waited for a ruling, and the last round that one came to.
    worst: (Tick, Round),
    /// What happened, if anyone is to read it.
    story: Option<String>,
}

impl Run {
    fn require(&mut self, claim: Claim, holds: bool) {
        if !holds && self.broken.is_none() && self.only.is_none_or(|only| only == claim) {
            self.broken = Some(claim);
            self.tell(|| format!("that breaks {claim:?}"));
        }
    }

    fn note(&mut self, sight: Sight, happens: bool) {
        self.seen.extend(happens.then_some(sight));
    }

    fn tell(&mut self, line: impl FnOnce() -> String) {
        if let Some(story) = &mut self.story {
            *story += &format!("\n    {}", line());
        }
    }
}

/// Makes one run for each seed, up to the first that breaks a claim.
fn sample(field: Field, seeds: Range<u64>, play: impl Fn(Rng, Run) -> Run + Sync) -> Findings {
    // Neighbouring seeds begin much alike.
    let rng = |seed| Rng::with_seed(seed).fork();
    let blank = || Run { only: field.only, ..Run::default() };
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let work = || {
        let mut all = Run::default();
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|&seed| seed < end.load(Relaxed)) {
            let run = play(rng(seed), blank());
            all.seen.extend(run.seen);
            all.worst = (all.worst.0.max(run.worst.0), all.worst.1.max(run.worst.1));
            if run.broken.is_some() {
                end.fetch_min(seed, Relaxed);
            }
        }
        all
    };
    let shares: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(work)).collect();
        threads.into_iter().map(|it| it.join().expect("no run panics")).collect()
    });
    let (end, most) = (end.into_inner(), |of: fn(&Run) -> usize| shares.iter().map(of).max());
    let broken = (end < seeds.end).then(|| {
        let run = play(rng(end), Run { story: Some(format!("seed {end}")), ..blank() });
        run.broken.zip(run.story).expect("a seed gives one run")
    });
    let wait = time(most(|it| it.worst.0).unwrap_or(0)) - time(0);
    let round = most(|it| it.worst.1 as usize).unwrap_or(0);
    let runs = end - seeds.start + u64::from(broken.is_some());
    let mut extent = format!("{runs} runs");
    extent.extend((!wait.is_zero()).then(|| format!(", waits of up to {wait:.1?}")));
    extent.extend((round > 0).then(|| format!(", up to round {round}")));
    Findings { extent, broken, seen: shares.into_iter().flat_map(|it| it.seen).collect() }
}

fn chance(rng: &mut Rng, percent: u32) -> bool {
    rng.u32(..100) < percent
}

fn pick<T: Copy>(rng: &mut Rng, among: &[T]) -> T {
    among[rng.usize(..among.len())]
}

fn some(rng: &mut Rng, seats: Seats, percent: u32) -> Seats {
    seats.filter(|_| chance(rng, percent))
}

fn one(rng: &mut Rng, seats: Seats) -> Option<Seat> {
    seats.iter().nth(rng.usize(..seats.len().max(1)))
}
