use super::*;

fn spread(figure: Figure, values: impl Iterator<Item = f64>) -> Spread {
    let mut spread = Spread::new(figure);
    values.enumerate().for_each(|(race, value)| spread.add(race, value));
    spread
}

#[test]
fn the_tail_is_on_the_bad_side() {
    let values = || (1..=200).map(f64::from);
    let tails = |s: Spread| (s.median(), s.p99(), s.worst(), s.worst_race());
    assert_eq!(tails(spread(Figure::FreezeMs, values())), (100.0, 198.0, 200.0, 199));
    assert_eq!(tails(spread(Figure::Pace, values())), (101.0, 3.0, 1.0, 0));
}

#[test]
fn memory_does_not_grow_with_the_races() {
    let many = spread(Figure::FreezeMs, (0..500_000).map(|n| 100.0 + f64::from(n) / 1e3));
    assert!(many.counts.len() <= 5001);
    assert_eq!(many.median(), 350.0);
}
