use std::net::TcpListener;

use skidline_webrtc::Introducer;

use super::*;

fn usher_at(server: &TcpListener) -> Usher {
    let page = format!("http://{}", server.local_addr().unwrap());
    let follow = Follow { player: random(), venue: Venue::beside(&page, &page, "room") };
    assert_eq!(follow.to_string().parse().as_ref(), Ok(&follow));
    let meeting = Meeting::new(page, "room");
    let meeting = Meeting { bind: Some([127, 0, 0, 1].into()), ..meeting };
    Usher::new(Endpoint::open(SecretKey::from_seed([1; 32]), &meeting).unwrap(), &follow)
}

fn at(seconds: u64) -> Time {
    Time(seconds * 1_000_000)
}

#[test]
fn a_follower_gives_up_on_a_server_that_does_not_answer() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut usher = usher_at(&server);
    let polls = [0, 29, 31].map(|seconds| usher.poll(at(seconds)));
    assert_eq!(polls, [Ok(None), Ok(None), Err(NoRace::Introducer)]);
}

#[test]
fn a_follower_gives_up_on_a_race_that_never_begins() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut usher = usher_at(&server);
    std::thread::spawn(|| Introducer::default().serve(server));
    while !usher.endpoint.is_introduced() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let polls = [0, 1799, 1801].map(|seconds| usher.poll(at(seconds)));
    assert_eq!(polls, [Ok(None), Ok(None), Err(NoRace::NotBegun)]);
}
