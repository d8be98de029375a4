//! The cost gate: what seeded races take in bytes, public-key operations and allocations.
//!
//! None of those depends on the machine. Each limit is what was measured and about a twentieth
//! more. Lower one when its figure improves. `--nocapture` prints the figures.

use std::collections::VecDeque;
use std::time::Duration;

use allocation_counter::measure;
use skidline_kart::{Controls, Rules, Skidline};
use skidline_lab::network::HEADER_BYTES;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Passage, Sim};
use skidline_sync::{Bytes, Config, PerSeat, Roster, Seat, SecretKey, Session, Setup, Time};

const FIGURES: [&str; 3] = ["bytes sent", "public-key operations", "allocations"];

/// Holds a race of 30 s on 60 Hz displays to `limits`, which are for one peer and one of those seconds.
/// The start and the finish count too, and so do the lab's own allocations.
fn hold(name: &str, stick_bits: u32, limits: [u64; 3]) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let settings = ["seconds=30", "game.display_hz=60", &format!("game.stick_bits={stick_bits}")];
    let scenarios = Scenario::load_all_with(&[path], &settings.map(|it| it.parse().unwrap()));
    let plan = Plan::new(scenarios.unwrap().remove(0), Seed(1));
    let (mut bytes, mut operations) = (0, PerSeat::default());
    let mut sim = Sim::new(&plan);
    sim.tap(|packet| {
        bytes += (packet.bytes.len() + HEADER_BYTES) as u64;
        Passage::Pass
    });
    sim.probe(|node, _| operations[node.seat()] = node.public_key_operations());
    let allocations = measure(|| assert!(sim.finish().hung.is_empty())).count_total;
    let figures = [bytes, operations.0.iter().sum(), allocations].map(|total| total / (8 * 30));
    println!("{name} with a stick of {stick_bits} bits: {figures:?} {FIGURES:?}");
    for ((what, figure), limit) in FIGURES.into_iter().zip(figures).zip(limits) {
        assert!(figure <= limit, "{what}: {figure} is over {limit}");
        assert!(
            figure > limit / 2,
            "{what}: {figure} is so far under {limit} that it holds nothing"
        );
    }
}

#[test]
fn metro() {
    hold("metro", 0, [41_500, 63, 1_455]);
}

#[test]
fn metro_with_a_stick() {
    hold("metro", 16, [62_300, 527, 4_599]);
}

#[test]
fn world() {
    hold("world", 0, [58_600, 70, 2_363]);
}

/// Eight sessions 20 ms apart, whose players touch nothing. A beat is calm if it makes and checks no signature,
/// but a checkpoint, a copy of a run or a list that has yet to grow can still allocate in one.
#[test]
fn nearly_no_calm_beat_allocates() {
    let keys = PerSeat::from_fn(|seat| SecretKey::from_seed([seat.into(); 32]));
    let lives = PerSeat::from_fn(|seat| Bytes([seat.into(); 8]));
    let roster =
        Roster::new("calm", &keys.0.each_ref().map(SecretKey::public)[..8], &lives.0[..8]).unwrap();
    let peer = |seat: Seat| {
        let rules = Rules { seats: 8, seconds: 60, state_bytes: 0, stick_bits: 0, seed: 1 };
        let (roster, key, life) = (roster.clone(), keys[seat].clone(), lives[seat]);
        let setup = Setup { roster, key, life, config: Config::default() };
        (Session::new(Skidline::new(rules), setup, Time(0)).unwrap(), Time(0))
    };
    let mut peers = Vec::from_iter(roster.seats().iter().map(peer));
    let mut inboxes = PerSeat::<VecDeque<(Time, Vec<u8>)>>::default();
    let (mut calm, mut allocating) = (0, 0);
    while let Some((seat, now)) =
        roster.seats().iter().zip(peers.iter().map(|it| it.1)).min_by_key(|it| it.1)
        && now < Time(30_000_000)
    {
        let (session, wake) = &mut peers[seat.index()];
        let (operations, mut has_sent) = (session.node().public_key_operations(), false);
        let cost = measure(|| {
            while let Some((at, datagram)) = inboxes[seat].pop_front_if(|it| it.0 <= now) {
                session.receive(now, at, &datagram);
            }
            let send = |to: Seat, datagram: &[u8]| {
                has_sent = true;
                let at = now + Duration::from_millis(20);
                allocation_counter::opt_out(|| inboxes[to].push_back((at, datagram.into())));
            };
            *wake = session.tick(now, Controls::default(), send).wake.unwrap().at;
        });
        if has_sent
            && now > Time(10_000_000)
            && session.node().public_key_operations() == operations
        {
            calm += 1;
            allocating += u32::from(cost.count_total > 0);
        }
    }
    println!("{allocating} of {calm} calm beats allocated");
    assert!(calm > 8 * 20 * 50 && allocating < calm / 5);
}
