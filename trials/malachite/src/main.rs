//! Drives Malachite with eight peers in memory, 133 ms apart, and prints what happened.
mod context;
mod peer;

use context::{Ctx, Id, Vote};
use peer::{Glue, Message, Peer};
use std::collections::VecDeque;
use types::{NilOrVal, Round, VoteType};

const CROSSING_MS: u64 = 133;
const RESEND_MS: u64 = 17;
const GIVE_UP_MS: u64 = 30_000;

fn seat(seats: std::ops::Range<u64>, glue: Glue) -> Vec<Peer> {
    seats.map(|seat| Peer::new(seat, glue)).collect()
}

/// `injected` reaches the peer with that index after one crossing. Returns each peer's time and round.
fn run(
    mut peers: Vec<Peer>,
    loss: f64,
    seed: u64,
    injected: Vec<(usize, Message)>,
) -> Vec<Option<(u64, i64)>> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut wire: VecDeque<_> =
        injected.into_iter().map(|(to, message)| (CROSSING_MS, to, vec![message])).collect();
    let mut last_sent = vec![(0, 0); peers.len()];
    peers.iter_mut().for_each(Peer::start);
    for now in 0..GIVE_UP_MS {
        while let Some((_, to, messages)) = wire.pop_front_if(|(at, ..)| *at <= now) {
            messages.into_iter().for_each(|message| peers[to].receive(now, message));
        }
        for (from, peer) in peers.iter_mut().enumerate() {
            peer.tick(now);
            let (at, count) = last_sent[from];
            if peer.outbox.len() > count || now >= at + RESEND_MS {
                last_sent[from] = (now, peer.outbox.len());
                for to in (0..last_sent.len()).filter(|&to| to != from && rng.f64() >= loss) {
                    wire.push_back((now + CROSSING_MS, to, peer.outbox.clone()));
                }
            }
        }
        if peers.iter().all(|peer| peer.decided.is_some()) {
            break;
        }
    }
    let rulings: Vec<Id> = peers.iter().filter_map(|peer| Some(peer.decided?.2)).collect();
    assert!(rulings.windows(2).all(|pair| pair[0] == pair[1]), "fork");
    peers.iter().map(|peer| peer.decided.map(|(at, round, _)| (at, round))).collect()
}

fn loss(glue: Glue) {
    for (name, seats) in
        [("8 alive", 0..8), ("first proposer dead", 1..8), ("first three dead", 3..8)]
    {
        for no_first_proposer in [false, true] {
            print!("{name}, no_first_proposer {no_first_proposer}:");
            for loss in [0.0, 0.05, 0.2] {
                let mut times: Vec<u64> = (0..200)
                    .map(|seed| {
                        let peers = seat(seats.clone(), Glue { no_first_proposer, ..glue });
                        run(peers, loss, seed, vec![])
                            .iter()
                            .map(|end| end.expect("a decision").0)
                            .max()
                            .unwrap()
                    })
                    .collect();
                times.sort();
                print!("  loss {loss}: median {} worst {}", times[100], times[199]);
            }
            println!();
        }
    }
    for odd in [1, 3, 4] {
        let mut peers = seat(0..8, Glue { no_first_proposer: true, ..glue });
        peers[..odd].iter_mut().for_each(|peer| peer.ruling = Id(101));
        println!("no proposer, {odd} compute another ruling: {:?}", run(peers, 0.0, 0, vec![]));
    }
}

/// Seats 0 to 4 are honest. Seat 4 can't accept round 0's proposal, seat 5 completes its polka at seat 0 only, then is silent.
fn double_voter(name: &str, glue: Glue, accepts_from: u64) {
    let mut peers = seat(0..5, glue);
    peers.iter_mut().zip(100..).for_each(|(peer, ruling)| peer.ruling = Id(ruling));
    peers[4].accepts_from = accepts_from;
    let lies = (0..5).map(|to| {
        let value = if to == 0 { NilOrVal::Val(Id(100)) } else { NilOrVal::Nil };
        (
            to,
            Message::Vote(Vote {
                kind: VoteType::Prevote,
                round: Round::new(0),
                value,
                from: Id(5),
            }),
        )
    });
    println!("double voter, {name}: {:?}", run(peers, 0.0, 0, lies.collect()));
}

fn late_acceptance(hold_back: bool) {
    let mut peers = seat(0..5, Glue { hold_back, ..Glue::default() });
    peers[4].accepts_from = CROSSING_MS + 50;
    println!("acceptable 50 ms late, hold_back {hold_back}: {:?}", run(peers, 0.0, 0, vec![]));
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.trim_end_matches("kB").trim().parse().ok())
        .unwrap()
}

fn flood(round_window: bool) {
    let mut peer = Peer::new(1, Glue { round_window, ..Glue::default() });
    peer.start();
    let before = resident_kib();
    for round in (1..=1_000_000).map(Round::new) {
        peer.receive(
            0,
            Message::Vote(Vote {
                kind: VoteType::Prevote,
                round,
                value: NilOrVal::Nil,
                from: Id(5),
            }),
        );
    }
    println!("a million rounds, round_window {round_window}: +{} KiB", resident_kib() - before);
}

/// Whether a type has a trait: an inherent constant wins over a trait's, but only if its bound holds.
macro_rules! has {
    ($type:ty: $bound:path) => {{
        #[allow(dead_code)]
        trait No {
            const HAS: bool = false;
        }
        struct Probe<T>(T);
        impl<T> No for Probe<T> {}
        #[allow(dead_code)]
        impl<T: $bound> Probe<T> {
            const HAS: bool = true;
        }
        <Probe<$type>>::HAS
    }};
}

fn main() {
    let none = Glue::default();
    let polkas = Glue { send_polkas: true, ..none };
    let full = Glue { hold_back: true, trust_polkas: true, round_window: true, ..polkas };
    type Driver = driver::Driver<Ctx>;
    println!(
        "Driver is Clone {}, Hash {}, PartialEq {}, Debug {}",
        has!(Driver: Clone),
        has!(Driver: std::hash::Hash),
        has!(Driver: PartialEq),
        has!(Driver: std::fmt::Debug)
    );
    loss(full);
    double_voter("no glue", none, 400);
    double_voter("votes relayed", Glue { relay_votes: true, ..none }, 400);
    double_voter("polkas sent", polkas, 400);
    double_voter("polkas sent, seat 4 never accepts", polkas, u64::MAX);
    double_voter("all glue, seat 4 never accepts", full, u64::MAX);
    late_acceptance(false);
    late_acceptance(true);
    flood(true);
    flood(false);
}
