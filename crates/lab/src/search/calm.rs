//! Races with no faults on drawn networks, to measure smoothness where nothing was tuned.

use skidline_sync::{Seats, USUAL_SEATS};

use super::draw::Draw;
use crate::plan::Plan;
use crate::scenario::{GameSpec, MachineSpec, NetworkSpec, Scenario, SeatSpec};
use crate::seed::Seed;

/// Race `index` of a run: eight players scattered over a map whose longest link is within the
/// input delay and the rollback, on uneven displays and machines. Up to `wireless` have a poor line.
pub fn calm(run_seed: Seed, index: usize, wireless: usize) -> Plan {
    let seed = run_seed.of_race(index);
    let draw = &mut Draw::new(seed);
    let (side_ms, jitter_ms) = (draw.between(15.0, 80.0), draw.between(2.0, 20.0).round());
    let homes = [(); USUAL_SEATS].map(|()| [(); 2].map(|()| draw.between(0.0, side_ms)));
    let mut delay = |from: [f64; 2], to: [f64; 2]| {
        let straight = (from[0] - to[0]).hypot(from[1] - to[1]);
        (4.0 + straight * draw.between(1.0, 1.3)).min(133.0 - jitter_ms).round()
    };
    let network = NetworkSpec {
        region: (0..USUAL_SEATS).collect(),
        delay_ms: homes.map(|from| homes.map(|to| delay(from, to)).into()).into(),
        jitter_ms,
        jitter_hold_ms: draw.sometimes(0.5, 200.0).round(),
        loss: draw.between(0.0, 0.03),
        outage_every_s: draw.one_of(&[0.0, 20.0, 60.0]),
        outage_ms: draw.between(20.0, 60.0).round(),
        uplink_kbit: draw.one_of(&[1000.0, 1000.0, 5000.0]),
        ..NetworkSpec::default()
    };
    let count = draw.count(wireless.min(1), wireless);
    let poor = draw.seats(Seats::USUAL, count);
    let seats = Seats::USUAL.iter().map(|seat| {
        let mut spec = SeatSpec::plain(seat);
        spec.clock_ppm = draw.between(-200.0, 200.0).round();
        spec.display_hz = draw.chance(0.3).then(|| draw.one_of(&[59.94, 120.0, 144.0]));
        if poor.contains(seat) {
            (spec.loss, spec.clump_ms) =
                (draw.between(0.0, 0.05), draw.sometimes(0.5, 25.0).round());
            spec.spike_every_s = draw.between(8.0, 40.0).round();
            spec.spike_ms = draw.between(50.0, 200.0).round();
        }
        spec
    });
    let scenario = Scenario {
        name: if wireless == 0 { "drawn" } else { "drawn-wireless" }.into(),
        seconds: 40.0,
        seats: seats.collect(),
        game: GameSpec {
            display_hz: 60.0,
            step_us: draw.count(0, 2000) as u32,
            ..GameSpec::default()
        },
        machine: MachineSpec { wake_late_ms: draw.between(0.0, 2.0) },
        network,
        ..Scenario::default()
    };
    Plan::new(scenario, seed)
}
