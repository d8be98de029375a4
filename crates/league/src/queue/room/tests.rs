use tokio::sync::oneshot::error::TryRecvError;

use super::*;

#[test]
fn a_ticket_goes_to_the_table_only_once_it_is_old_and_the_matcher_has_passed_it_over() {
    let (room, ticket) = (Room::default(), Ticket::default());
    let mut stay = room.enter(ticket.clone());
    room.pass_over([&ticket].into_iter(), OWN_MS - 1);
    room.pass_over([].into_iter(), 10 * OWN_MS);
    assert_eq!(stay.hope.try_recv(), Err(TryRecvError::Empty));
    room.pass_over([&ticket].into_iter(), OWN_MS);
    assert_eq!(stay.hope.try_recv(), Err(TryRecvError::Closed));
}
