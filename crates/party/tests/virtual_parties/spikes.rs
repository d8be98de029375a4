use std::time::Duration;

use crate::world::World;

/// Who thinks that its line is spiky, after machine 3 has had so many spikes of 120 ms, some seconds apart.
fn spiky_after(spikes: u32, seed: u64) -> Vec<u8> {
    let mut world = World::of(8, seed);
    (world.loss, world.jitter_ms) = (0.01, 20);
    world.pass(5.0);
    for _ in 0..spikes {
        world.spike = (3, world.now + Duration::from_millis(120 + world.one_way_ms));
        let gap = 2.0 + world.rng.f64();
        world.pass(gap);
    }
    world.running().filter(|it| it.1.has_seen_spikes()).map(|it| it.0).collect()
}

#[test]
fn a_member_knows_of_its_own_spikes_before_a_first_race_and_nobody_takes_them_for_its_own() {
    for seed in 1..=3 {
        assert_eq!([0, 8].map(|spikes| spiky_after(spikes, seed)), [vec![], vec![3]]);
    }
}
