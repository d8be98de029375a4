use rand::RngExt;

use super::*;
use crate::seed::Seed;

#[test]
fn the_largest_groups_give_what_trying_every_group_does() {
    let mut with_a_quorum = 0;
    for case in 0..2000 {
        let dice = &mut Seed(1).dice("quorums", case);
        let (seats, usual) = (Seats::first(dice.random_range(2..=12)), dice.random_range(0.8..1.0));
        let mut most = || seats.filter(|_| dice.random_bool(usual));
        let (voters, among, staying) = (most(), most(), seats - (most() & most() & most()));
        let [touch, members] = [(); 2].map(|()| PerSeat::from_fn(|_| most()));

        let mut groups = vec![Seats::NONE];
        for seat in voters & among {
            groups.extend(groups.clone().into_iter().map(|group| group.with(seat)));
        }
        groups.retain(|&group| {
            let members = group.iter().fold(seats, |all, seat| all & members[seat]);
            group.iter().all(|seat| (group - touch[seat]).is_empty())
                && (group - members).is_empty()
                && group.len() >= quorum(members)
                && !(group - staying).is_empty()
        });
        with_a_quorum += usize::from(!groups.is_empty());
        let found = Quorums::new(voters, &touch, &members, staying).among(among);
        assert_eq!(found, groups.into_iter().flatten().collect(), "case {case}");
    }
    assert!((400..1900).contains(&with_a_quorum), "{with_a_quorum}");
}
