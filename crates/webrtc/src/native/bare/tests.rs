use super::*;

#[test]
fn a_flood_loses_only_its_own_datagrams() {
    let [honest, flooder] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let mut inbox = Inbox::default();
    inbox.push(honest, Time(0), mark(b"hi", false));
    (0..5_000).for_each(|_| inbox.push(flooder, Time(0), mark(b"junk", false)));
    inbox.push(honest, Time(0), mark(b"hi", false));
    let taken = Vec::from_iter(std::iter::from_fn(|| inbox.pop()));
    assert_eq!(taken.iter().filter(|it| it.datagram() == b"hi").count(), 2);
    assert!(taken.len() <= MOST_WAITING);
}
