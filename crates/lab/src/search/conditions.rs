//! What a drawn race is run on: its game, its network and its odd machines.

use skidline_sync::Seats;

use super::draw::Draw;
use crate::scenario::{
    ConfigSpec, Direction, FaultKind, GameSpec, NetworkSpec, Scenario, SeatSpec,
};

/// A quarter of the races have settings from anywhere in the range that the library accepts.
pub fn config(draw: &mut Draw) -> ConfigSpec {
    if !draw.chance(0.25) {
        return ConfigSpec::default();
    }
    let mut often_an_end = |low, high| {
        let between = draw.count(low, high);
        draw.one_of(&[low, between, between, between, high])
    };
    let input_delay = often_an_end(0, 12);
    ConfigSpec {
        input_delay: input_delay as u8,
        max_rollback: often_an_end(4usize.saturating_sub(input_delay), 8) as u8,
        checkpoint_interval: often_an_end(120, 600) as u16,
        rejoin_window_s: often_an_end(2, 20) as f64,
        ..ConfigSpec::default()
    }
}

pub fn game(draw: &mut Draw) -> GameSpec {
    // Big states are rare because they are slow to simulate.
    let most_bytes = if draw.chance(0.01) { 1 << 20 } else { draw.one_of(&[0, 0, 4_000, 40_000]) };
    GameSpec {
        step_us: draw.sometimes(0.3, 3000.0) as u32,
        state_bytes: draw.count(0, most_bytes),
        presses_per_s: draw.one_of(&[0.2, 3.0, 3.0, 3.0, 12.0]),
        ..GameSpec::default()
    }
}

pub fn network(draw: &mut Draw, players: usize) -> NetworkSpec {
    let regions = draw.count(1, 4);
    let farthest_ms = draw.one_of(&[10.0, 40.0, 40.0, 100.0, 100.0, 133.0, 200.0]);
    let mut delay_ms = vec![vec![0.0; regions]; regions];
    for (from, to) in (0..regions).flat_map(|from| (0..=from).map(move |to| (from, to))) {
        let longest = if from == to { farthest_ms / 4.0 } else { farthest_ms };
        let there = draw.between(longest / 4.0, longest).round();
        let lopsided = draw.chance(0.2);
        delay_ms[from][to] = there;
        delay_ms[to][from] = if lopsided { draw.between(0.0, longest).round() } else { there };
    }
    let (outage_every_s, outage_ms) = spells(draw, 0.2);
    let (most_jitter_ms, most_loss) = if draw.chance(0.1) { (80.0, 0.15) } else { (25.0, 0.04) };
    NetworkSpec {
        region: (0..players).map(|_| draw.count(0, regions - 1)).collect(),
        delay_ms,
        jitter_ms: draw.sometimes(0.8, most_jitter_ms).round(),
        jitter_hold_ms: draw.sometimes(0.2, 500.0).round(),
        loss: draw.sometimes(0.7, most_loss),
        duplicate: draw.sometimes(0.2, 0.1),
        corrupt: draw.sometimes(0.2, 0.02),
        outage_every_s,
        outage_ms,
        uplink_kbit: draw.one_of(&[500.0, 1000.0, 1000.0, 1000.0, 1000.0, 5000.0]),
        downlink_kbit: draw.one_of(&[0.0, 0.0, 0.0, 0.0, 2000.0, 10_000.0]),
        queue_ms: draw.one_of(&[50.0, 50.0, 50.0, 150.0, 300.0, 600.0]),
        ..NetworkSpec::default()
    }
}

pub fn seats(draw: &mut Draw, players: usize) -> Vec<SeatSpec> {
    let count = draw.one_of(&[0, 0, 0, 1, 1, 2, 4]);
    let odd = draw.seats(Seats::first(players), count).into_iter().map(|seat| {
        let (outage_every_s, outage_ms) = spells(draw, 0.3);
        let (spike_every_s, spike_ms) = spells(draw, 0.3);
        SeatSpec {
            seat,
            clock_ppm: draw.one_of(&[0.0, 0.0, -3000.0, -500.0, 500.0, 3000.0]),
            step_us: draw.chance(0.2).then(|| draw.count(0, 5000) as u32),
            loss: draw.sometimes(0.3, 0.1),
            outage_every_s,
            outage_ms,
            spike_every_s,
            spike_ms,
            uplink_kbit: draw.chance(0.2).then(|| draw.between(400.0, 800.0).round()),
            clump_ms: draw.sometimes(0.3, 50.0).round(),
            downlink_kbit: draw.chance(0.3).then(|| draw.between(600.0, 3000.0).round()),
            queue_ms: draw.chance(0.3).then(|| draw.between(20.0, 1000.0).round()),
            ..SeatSpec::plain(seat)
        }
    });
    odd.collect()
}

/// Gives a downlink to each seat that has a download, which would otherwise fill nothing.
pub fn narrow_downloads(draw: &mut Draw, scenario: &mut Scenario) {
    for seat in scenario.everyone() {
        let downloads = scenario.faults.iter().any(|fault| fault.fills(seat, Direction::In));
        if downloads && scenario.downlink_kbit(seat).is_none() {
            let own = SeatSpec {
                downlink_kbit: Some(draw.one_of(&[600.0, 1000.0, 2000.0, 10_000.0])),
                queue_ms: Some(draw.one_of(&[50.0, 300.0, 600.0, 1000.0])),
                ..scenario.seat(seat)
            };
            scenario.seats.retain(|spec| spec.seat != seat);
            scenario.seats.push(own);
        }
    }
}

/// Gives most races displays, a quarter of those one thread, and makes hitches of some pauses.
pub fn displays(draw: &mut Draw, scenario: &mut Scenario) {
    const RATES: [f64; 10] = [0.0, 0.0, 0.0, 60.0, 60.0, 60.0, 59.94, 75.0, 120.0, 144.0];
    scenario.game.display_hz = draw.one_of(&RATES);
    scenario.game.one_thread = draw.chance(0.25);
    for spec in &mut scenario.seats {
        spec.display_hz =
            draw.chance(0.5).then(|| draw.one_of(&[0.0, 30.0, 50.0, 60.0, 144.0, 240.0]));
    }
    for fault in scenario.faults.iter_mut().filter(|fault| fault.kind == FaultKind::Pause) {
        fault.kind = draw.one_of(&[FaultKind::Pause, FaultKind::Pause, FaultKind::Hitch]);
    }
}

/// With this chance, the mean gap in seconds and mean length in milliseconds of outages or spikes.
fn spells(draw: &mut Draw, chance: f64) -> (f64, f64) {
    if !draw.chance(chance) {
        return (0.0, 0.0);
    }
    (draw.between(4.0, 30.0).round(), draw.between(20.0, 400.0).round())
}
