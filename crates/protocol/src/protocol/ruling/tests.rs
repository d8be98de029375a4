use super::*;
use crate::Standings;
use crate::fixture::seat;

#[test]
fn quorums_are_those_of_the_protocol() {
    assert_eq!([8, 7, 6, 5, 4, 3, 2, 1].map(quorum), [5, 5, 4, 4, 3, 2, 2, 1]);
    assert_eq!([8, 7, 6, 5, 4, 3, 2, 1].map(minority), [3, 3, 2, 2, 1, 1, 0, 0]);
}

#[test]
fn a_ruling_is_padded_once_any_of_its_lists_is_longer_than_a_race_can_need() {
    let (seat, frame, hash) = (seat(0), Frame(0), Hash::default());
    let longest = |ruling: &dyn Fn(usize) -> Ruling| {
        assert!(ruling(99).is_padded());
        (0..99).take_while(|&length| !ruling(length).is_padded()).last()
    };
    let decision = Decision::new(seat, Change::Suspend, frame, Why::Late);
    let finished = |length| Outcome::Finished { frame, hash, ranking: vec![seat; length] };
    let stood = |length| Tally {
        standings: Some(Standings { frame, hash, ranking: vec![seat; length] }),
        ..Tally::default()
    };
    let detailed = |teams, payload| {
        let start = Ruling::Start { lives: PerSeat::default(), setup: hash, teams: vec![0; teams] };
        let tally = Tally { payload: vec![0; payload], ..Tally::default() };
        start.is_padded() || Ruling::End(finished(8), tally).is_padded()
    };
    assert_eq!([detailed(12, 256), detailed(13, 0), detailed(0, 257)], [false, true, true]);
    let lengths = [
        longest(&|length| Ruling::Record {
            frame,
            decisions: vec![decision; length],
            finishers: Vec::new(),
        }),
        longest(&|length| Ruling::End(finished(length), Tally::default())),
        longest(&|length| Ruling::End(Outcome::Void { cheater: seat }, stood(length))),
    ];
    assert_eq!(lengths, [64, 12, 12].map(Some));
}

#[test]
fn any_two_quorums_share_a_seat_and_from_four_seats_up_two() {
    for members in 2..=crate::base::seat::WIRE_SEATS {
        let (needed, least) = (quorum(members), if members < 4 { 1 } else { 2 });
        let sets = (0..1u32 << members).filter(|it| it.count_ones() as usize == needed);
        // Seats are alike, so one of the two may be the lowest.
        let shared = sets.map(|it| (it % (1 << needed)).count_ones()).min();
        assert!(shared >= Some(least) && 2 * needed > members, "{members}");
        // It is no larger than that takes, and has as many seats beyond a minority.
        assert!(
            2 * (needed - 1) < members + least as usize
                && minority(members) + least as usize <= needed
        );
    }
}
