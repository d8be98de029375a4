use super::*;

#[test]
fn every_track_is_a_closed_road_with_bends_both_ways_that_never_touches_itself() {
    for seed in 0..200 {
        let track = Track::new(Dice(seed));
        let line = track.centre_line();
        assert!(sides(line).all(|(a, b)| (a.at.distance(b.at) - SPACING).abs() < SPACING / 50));
        let tightest = track.curves.iter().map(|curve| curve.abs()).max().unwrap();
        assert!(METRE * METRE / tightest > 2 * Track::HALF_WIDTH, "seed {seed}");
        for bend in [-1, 0, 1] {
            let waypoints = (0..WAYPOINTS as i64).filter(|n| track.bend(n * SPACING) == bend);
            assert!(waypoints.count() > 20, "seed {seed}");
        }
        for (index, here) in line.iter().enumerate() {
            let mut far = (15..WAYPOINTS - 15).map(|n| line[(index + n) % WAYPOINTS]);
            assert!(far.all(|there| here.at.distance(there.at) > 3 * Track::HALF_WIDTH));
        }
    }
}
