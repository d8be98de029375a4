use super::*;
use crate::scenario::Scenario;
use crate::seed::Seed;

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

fn network(keys: &str, from: usize, restarts: usize) -> Network {
    let scenario = Scenario::parse(&format!("seconds = 1\n{keys}")).unwrap();
    Network::new(&Plan::new(scenario, Seed(1)), seat(from), restarts)
}

/// The transit in µs of one datagram sent past the uplink at `ms`, or `None` if it is lost.
fn transit(network: &mut Network, to: usize, ms: u64) -> Option<u64> {
    let fate = network.send(Time(ms * 1000), seat(to), 100, Lane::Bypass);
    fate.into_iter().next().map(|delivery| delivery.due.0 - ms * 1000)
}

/// The transits of a datagram every millisecond for 1,000 s.
fn transits(keys: &str, from: usize, to: usize) -> Vec<Option<u64>> {
    let mut network = network(keys, from, 0);
    (0..1_000_000).map(|ms| transit(&mut network, to, ms)).collect()
}

fn share<T>(all: &[T], test: impl Fn(&T) -> bool) -> f64 {
    all.iter().filter(|one| test(one)).count() as f64 / all.len() as f64
}

#[track_caller]
fn assert_near(got: f64, wanted: f64, part: f64) {
    assert!((got - wanted).abs() <= wanted * part, "{got} is not near {wanted}");
}

#[test]
fn delay_goes_by_region_and_direction() {
    let keys = "network = { region = [0, 0, 0, 0, 1, 1, 1, 1], delay_ms = [[1, 20], [30, 4]] }";
    for (from, to, us) in [(0, 1, 1000), (0, 4, 20_000), (4, 0, 30_000), (4, 5, 4000)] {
        assert_eq!(transit(&mut network(keys, from, 0), to, 5), Some(us));
    }
}

#[test]
fn jitter_is_uniform_and_held_as_long_as_asked() {
    for (hold_ms, draws) in [(0, 1e6), (50, 2e4)] {
        let all = transits(&format!("[network]\njitter_ms = 20\njitter_hold_ms = {hold_ms}"), 0, 1);
        for quarter in 1..=4 {
            assert_near(
                share(&all, |us| us.unwrap() <= quarter * 5000),
                quarter as f64 / 4.0,
                0.04,
            );
        }
        assert_near(all.chunk_by(|a, b| a == b).count() as f64, draws, 0.01);
    }
}

#[test]
fn a_seat_adds_its_loss_both_ways() {
    let keys = "network.loss = 0.1\nseat = [{ seat = 2, loss = 0.5 }]";
    for (from, to, loss) in [(0, 1, 0.1), (0, 2, 0.55), (2, 0, 0.55)] {
        assert_near(share(&transits(keys, from, to), Option::is_none), loss, 0.02);
    }
}

#[test]
fn some_datagrams_come_twice_and_some_with_one_bit_flipped() {
    let mut network = network("network = { duplicate = 0.2, corrupt = 0.1 }", 0, 0);
    let fates = (0..100_000).flat_map(|us| network.send(Time(us), seat(1), 4, Lane::Bypass));
    let arrived = fates.map(|delivery| {
        let mut datagram = [0; 4];
        delivery.damage(&mut datagram);
        u32::from_le_bytes(datagram)
    });
    let arrived: Vec<_> = arrived.collect();
    assert_near(arrived.len() as f64, 120_000.0, 0.01);
    assert_near(share(&arrived, |bits| bits.count_ones() == 1), 0.1, 0.05);
    assert_eq!(arrived.iter().fold(0, |all, bits| all | bits), u32::MAX);
}

#[test]
fn link_outages_are_exponential_and_each_direction_has_its_own() {
    let keys = "network = { outage_every_s = 0.4, outage_ms = 100 }";
    let (out, back) = (transits(keys, 0, 1), transits(keys, 1, 0));
    let outages: Vec<_> = out.chunk_by(|a, b| a == b).filter(|run| run[0].is_none()).collect();
    assert_near(outages.len() as f64, 2000.0, 0.08);
    assert_near(share(&out, Option::is_none), 0.2, 0.08);
    assert_near(share(&outages, |run| run.len() > 100), (-1.0f64).exp(), 0.1);
    let both: Vec<_> = out.iter().zip(&back).map(|(a, b)| a.or(*b)).collect();
    assert_near(share(&both, Option::is_none), 0.04, 0.2);
}

#[test]
fn a_seats_outages_hit_all_its_links_at_once() {
    let keys = "seat = [{ seat = 3, outage_every_s = 0.4, outage_ms = 100 }]";
    let out = transits(keys, 3, 0);
    assert_near(share(&out, Option::is_none), 0.2, 0.08);
    assert!(out == transits(keys, 3, 7) && out == transits(keys, 5, 3));
    assert_eq!(share(&transits(keys, 0, 1), Option::is_none), 0.0);
}

#[test]
fn a_spike_holds_datagrams_both_ways_and_lets_them_go_together() {
    let keys = "seat = [{ seat = 3, spike_every_s = 0.4, spike_ms = 100 }]";
    let out = transits(keys, 3, 0);
    assert!(out == transits(keys, 6, 3));
    assert_near(share(&out, |us| us.unwrap() > 0), 0.2, 0.08);
    let mut held = out.windows(2).filter(|pair| pair[0] > Some(1000));
    assert!(held.all(|pair| pair[1] == pair[0].map(|us| us - 1000)));
}

#[test]
fn a_restarted_process_sees_the_same_outages_spikes_and_held_jitter() {
    let keys = "network = { jitter_ms = 9, jitter_hold_ms = 50, outage_every_s = 1, outage_ms = 90 }
        seat = [{ seat = 1, spike_every_s = 1, spike_ms = 90, outage_every_s = 1, outage_ms = 90 }]";
    let (first, mut second) = (transits(keys, 0, 1), network(keys, 0, 1));
    assert!((500_000..600_000).all(|ms| transit(&mut second, 1, ms) == first[ms as usize]));
}

#[test]
fn the_uplink_sends_one_at_a_time_and_queues_50_ms() {
    let mut network = network("seat = [{ seat = 0, uplink_kbit = 800 }]", 0, 0);
    let mut due = |now, to: u64, len, lane| {
        let fate = network.send(Time(now), seat(1 + to as usize % 7), len, lane);
        fate.into_iter().next().map(|delivery| delivery.due.0)
    };
    assert_eq!(due(0, 0, 1201, Lane::Uplink), None);
    // With headers each is 8,000 bits, or 10 ms.
    let burst: Vec<_> = (0..20).filter_map(|to| due(0, to, 972, Lane::Uplink)).collect();
    assert_eq!(burst, [10_000, 20_000, 30_000, 40_000, 50_000, 60_000]);
    assert_eq!(due(0, 0, 1200, Lane::Bypass), Some(0));
    let passed = (0..10_000).filter_map(|ms| due(ms * 1000, ms, 972, Lane::Uplink)).count();
    assert_near(passed as f64, 1000.0, 0.01);
}

#[test]
fn cuts_and_delays_apply_while_they_are_on() {
    let keys = "fault = [
        { kind = 'cut', seats = [0, 1] },
        { kind = 'cut', seats = [0], others = [2], direction = 'out' },
        { kind = 'cut', seats = [0], direction = 'in' },
        { kind = 'delay', seats = [0], ms = 7 },
    ]";
    let links = [(0, 1), (0, 2), (2, 0), (2, 3)];
    let wanted = [
        [Some(0), None, None, Some(0)],
        [Some(0), None, Some(0), Some(0)],
        [Some(0), Some(0), None, Some(0)],
        [Some(7000), Some(7000), Some(7000), Some(0)],
    ];
    for (fault, wanted) in wanted.into_iter().enumerate() {
        for ((from, to), wanted) in links.into_iter().zip(wanted) {
            let mut network = network(keys, from, 0);
            network.set_fault(Time(0), fault, true);
            assert_eq!(transit(&mut network, to, 1), wanted, "fault {fault}, {from} to {to}");
            network.set_fault(Time(0), fault, false);
            assert_eq!(transit(&mut network, to, 2), Some(0));
        }
    }
}

fn downlink(keys: &str) -> Option<Queue> {
    let scenario = Scenario::parse(&format!("seconds = 1\n{keys}")).unwrap();
    Queue::downlink(&Plan::new(scenario, Seed(1)), seat(0))
}

#[test]
fn clumps_are_the_same_both_ways_and_come_at_uneven_gaps() {
    let keys = "seat = [{ seat = 3, clump_ms = 20 }]";
    let out = transits(keys, 3, 0);
    assert!(out == transits(keys, 6, 3));
    let mut releases: Vec<_> =
        out.iter().zip(0..).map(|(us, ms)| ms * 1000 + us.unwrap()).collect();
    releases.dedup();
    let gaps: Vec<_> = releases.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(gaps.iter().all(|gap| (10_000..=30_000).contains(gap)));
    assert_near(share(&gaps, |&gap| gap < 15_000), 0.25, 0.05);
}

#[test]
fn a_seat_overrides_the_downlink_and_the_queue() {
    assert!(downlink("").is_none());
    assert!(
        downlink("network.downlink_kbit = 9\nseat = [{ seat = 0, downlink_kbit = 0 }]").is_none()
    );
    let keys = "network.downlink_kbit = 800\nseat = [{ seat = 0, queue_ms = 20 }]";
    let mut queue = downlink(keys).unwrap();
    let burst: Vec<_> = (0..9).filter_map(|_| queue.pass(Time(0), 972)).collect();
    assert_eq!(burst, [10_000, 20_000, 30_000].map(Time));
}

#[test]
fn a_transfer_keeps_one_queue_full_and_then_it_drains() {
    let keys = "network = { downlink_kbit = 800, queue_ms = 600 }
        fault = [{ kind = 'transfer', seats = [0], direction = 'in' }]";
    let (mut queue, mut network) = (downlink(keys).unwrap(), network(keys, 0, 0));
    queue.set_fault(Time(1_000_000), 0, true);
    queue.set_fault(Time(3_000_000), 0, false);
    let mut wait_ms = |ms: u64| queue.pass(Time(ms * 1000), 72).unwrap().0 / 1000 - ms;
    assert_eq!(wait_ms(900), 1);
    // Half of the line is the race's, in bursts, and none of that is lost.
    for ms in (1000..2900).step_by(16) {
        assert!((0..8).all(|_| (583..=600).contains(&wait_ms(ms))));
    }
    assert_eq!([wait_ms(3300), wait_ms(3700)], [284, 1]);

    network.set_fault(Time(0), 0, true);
    let sent = network.send(Time(0), seat(1), 97, Lane::Uplink).into_iter().next();
    assert_eq!(sent.unwrap().due, Time(1000));
}

#[test]
fn a_recorded_link_repeats_and_shares_each_chance_by_bytes() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.down"), "10\n10\n100\n").unwrap();
    let text = "seconds = 1\nseat = [{ seat = 0, downlink_trace = 'a.down', queue_ms = 200 }]";
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.read_recordings(folder.path()).unwrap();
    let burst = |seed| {
        let mut queue = Queue::downlink(&Plan::new(scenario.clone(), Seed(seed)), seat(0)).unwrap();
        Vec::from_iter((0..99).filter_map(|_| Some(queue.pass(Time(5_000_000), 724)?.0)))
    };
    let out = burst(1);
    // It holds two periods of three chances, and each chance takes two of these.
    assert_eq!(out.len(), 13);
    assert!((5_000_000..5_090_000).contains(&out[0]) && out[0] == out[1]);
    assert!(out.windows(7).all(|row| row[6] - row[0] == 100_000));
    assert_ne!(out, burst(2));
}

#[test]
fn on_a_lan_housemates_pass_no_queue_and_none_of_the_networks_trouble() {
    let house = "seat = [{ seat = 0, uplink_kbit = 100 }, { seat = 1, line_of = 0 }]
        [network]
        delay_ms = [[20]]";
    let sent = |keys: &str, to| {
        let fate =
            network(&format!("{house}\n{keys}"), 1, 0).send(Time(0), seat(to), 72, Lane::Uplink);
        fate.into_iter().next().map(|it| (it.due.0, it.is_local))
    };
    assert_eq!(sent("lan_ms = 0.5\njitter_ms = 9\nloss = 1", 0), Some((500, true)));
    assert_eq!([sent("lan_ms = 0.5", 2), sent("", 0)], [Some((28_000, false)); 2]);
}

#[test]
fn processes_with_one_tail_wait_behind_each_other() {
    static TAIL: AtomicU64 = AtomicU64::new(0);
    let dues = [0, 1].map(|from| {
        let mut network = network("network.uplink_kbit = 100", from, 0);
        network.share_uplink(&TAIL);
        network.send(Time(0), seat(2), 72, Lane::Uplink).into_iter().next().unwrap().due.0
    });
    assert_eq!(dues, [8_000, 16_000]);
}
