use super::*;

#[test]
fn a_seat_keeps_its_own_region_line_and_faults() {
    let text = "seconds = 5\nnetwork.region = [0, 0, 0, 0, 0, 0, 1, 0]
        seat = [{ seat = 6, loss = 0.1 }]\nfault = [{ kind = 'kill', seats = [6] }]";
    let whole = Scenario::parse(text).unwrap();
    let mut with_it = 0;
    for seed in 0..80 {
        let few = whole.clone().among(3, Seed(seed));
        assert_eq!((few.players, Scenario::parse(&few.to_toml()).as_ref()), (3, Ok(&few)));
        let far = few.everyone().filter(|seat| few.network.region[seat.index()] == 1);
        assert_eq!(few.named_by(|_| true), far);
        assert_eq!(few.everyone().filter(|seat| few.seat(seat).loss > 0.0), far);
        with_it += far.len();
    }
    assert!((15..45).contains(&with_it));
}

#[test]
fn copies_of_two_seats_on_one_line_share_a_line_of_their_own() {
    let text = "seconds = 5\nplayers = 3
        seat = [{ seat = 0, uplink_kbit = 700 }, { seat = 1, line_of = 0 }]";
    let cast = [1, 2, 0, 0, 1, 1].map(|it| Seat::new(it).unwrap());
    let more = Scenario::parse(text).unwrap().recast(&cast);
    assert_eq!(more.validate(), Ok(()));
    let lines = more.everyone().iter().map(|it| (more.line(it).seat.index(), more.uplink_kbit(it)));
    let expected = [(2, 700.0), (1, 1000.0), (2, 700.0), (3, 700.0), (3, 700.0), (5, 700.0)];
    assert_eq!(Vec::from_iter(lines), expected);
}
