//! The quorums that some voters could make, without trying every group of them.
//!
//! A quorum that takes in one more who gets on with all of it is still a quorum, since the members that it
//! knows of can only get fewer. So only the largest such groups are kept, and a calm race has one.

use skidline_sync::{PerSeat, Seats};

use super::quorum;

pub struct Quorums<'a> {
    /// The groups in which all are in touch and take each other for members, and that no voter could join.
    largest: Vec<Seats>,
    /// Whom each seat takes for a member.
    members: &'a PerSeat<Seats>,
    /// These make no quorum by themselves.
    staying: Seats,
}

impl<'a> Quorums<'a> {
    /// A quorum is some `voters` who are all in `touch`, and enough of those whom they all take for `members`.
    pub fn new(
        voters: Seats,
        touch: &PerSeat<Seats>,
        members: &'a PerSeat<Seats>,
        staying: Seats,
    ) -> Quorums<'a> {
        let mut largest = vec![voters];
        for seat in voters {
            let split = |&group: &Seats| match group.contains(seat) {
                true => [group.without(seat), group & touch[seat] & members[seat]],
                false => [group; 2],
            };
            let mut groups = Vec::from_iter(largest.iter().flat_map(split));
            groups.sort();
            groups.dedup();
            let is_within_another =
                |&group: &Seats| groups.iter().any(|&it| it != group && (group - it).is_empty());
            largest = groups.iter().copied().filter(|it| !is_within_another(it)).collect();
        }
        Quorums { largest, members, staying }
    }

    /// All who are in some quorum that has none but these `seats`.
    pub fn among(&self, seats: Seats) -> Seats {
        let is_quorum = |&group: &Seats| {
            let members = group.iter().fold(Seats::ALL, |all, seat| all & self.members[seat]);
            group.len() >= quorum(members) && !(group - self.staying).is_empty()
        };
        self.largest.iter().map(|&group| group & seats).filter(is_quorum).flatten().collect()
    }
}

#[cfg(test)]
mod tests;
