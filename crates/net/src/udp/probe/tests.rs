use super::*;

#[test]
fn an_answer_counts_though_other_ports_have_been_asked_since_and_an_older_one_then_does_not() {
    let (mut candidate, who) = (Candidate::default(), (Bytes::default(), Seat::new(0).unwrap()));
    let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let ask =
        |port| candidate.poll_probe(address(port), who, Time(0) + PAUSE * port.into()).unwrap();
    let probes = Vec::from_iter((0..10).map(ask));
    for answered in [2, 1] {
        candidate.handle_answer(probes[answered].answer());
        assert_eq!(candidate.proved(), Some(address(2)));
    }
}
