use super::*;
use crate::scenario::Scenario;
use crate::seed::Seed;

fn post() -> Post<'static> {
    Post::new(&Plan::new(Scenario::default(), Seed(1)))
}

fn inject(post: &mut Post, due: u64, seat: Seat, bytes: &[u8]) {
    let delivery = Delivery { due: Time(due), flipped_bit: None, is_local: false };
    post.launch(delivery, seat, (post.address(seat), 0), bytes.to_vec());
}

fn received(post: &mut Post, now: u64, seat: Seat) -> Vec<u64> {
    std::iter::from_fn(|| post.receive(Time(now), Host { seat, twin: 0 }))
        .map(|got| got.due.0)
        .collect()
}

#[test]
fn an_unread_socket_keeps_the_oldest_datagrams_and_overflows() {
    let (mut post, seat) = (post(), Seat::new(0).unwrap());
    (0..2000).rev().for_each(|due| inject(&mut post, due, seat, &[0; 256]));
    assert_eq!(received(&mut post, 1997, seat), Vec::from_iter(0..416));
    assert_eq!(received(&mut post, 1998, seat), [1998]);
}

#[test]
fn datagrams_to_a_former_address_are_lost() {
    let (mut post, seat) = (post(), Seat::new(0).unwrap());
    inject(&mut post, 1, seat, b"old");
    post.move_house(seat);
    inject(&mut post, 2, seat, b"new");
    assert_eq!(received(&mut post, 9, seat), [2]);
}
