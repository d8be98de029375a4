use super::*;

/// What is given up if data goes to port 1, and then a check comes from each of these ports at its millisecond.
fn gone_after(checks: &[(u64, u16)]) -> Vec<u16> {
    let (mut path, began) = (Path::default(), Instant::now());
    let from = |port| [port, 9].map(|it| SocketAddr::from(([192, 0, 2, 1], it)));
    path.handle_transmit(began, from(1), &[23]);
    let check = |&(ms, port)| path.handle_datagram(began + Duration::from_millis(ms), from(port));
    checks.iter().flat_map(check).map(|it| it.port()).collect()
}

#[test]
fn an_end_that_has_moved_is_given_up_however_soon_its_new_address_answers() {
    assert_eq!(gone_after(&[(10, 2), (1010, 2), (2010, 2), (3010, 2), (4010, 2)]), [1]);
    assert_eq!(gone_after(&[(8000, 2), (9000, 2), (10_000, 2)]), [1]);
}

#[test]
fn a_path_that_comes_out_of_each_outage_a_little_after_another_is_kept() {
    assert_eq!(gone_after(&[(10, 2), (8000, 2), (9000, 1), (20_000, 2), (21_000, 1)]), [0; 0]);
}
