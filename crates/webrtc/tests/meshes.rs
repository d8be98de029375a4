//! Races in turn on one set of links, on loopback.

#[path = "common/race.rs"]
mod race;

use std::net::TcpListener;
use std::time::Duration;

use race::Race;
use skidline_net::fresh_key;
use skidline_webrtc::{Endpoint, Introducer, Meeting, NoPath, Path, Trouble};

fn meeting() -> Meeting {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let meeting = Meeting::new(format!("http://{}", listener.local_addr().unwrap()), "room");
    std::thread::spawn(|| Introducer::default().serve(listener));
    Meeting { bind: Some([127, 0, 0, 1].into()), ..meeting }
}

#[test]
fn a_link_that_the_game_wants_outlasts_each_race_and_carries_its_datagrams_meanwhile() {
    let meeting = meeting();
    let [ann, bob, guest] = [(); 3].map(|()| Endpoint::open(fresh_key(), &meeting).unwrap());
    ann.connect(bob.key());
    bob.connect(ann.key());
    for round in 0..3 {
        let mut race = Race::new(&[&ann, &bob, &guest]);
        race.until_all_hear();
        race.until(|_| {
            ann.send(&bob.key(), &[round]);
            bob.receive()
                .inspect(|it| assert_eq!(it.bytes.len(), 1))
                .is_some_and(|it| it.bytes == [round])
        });
        drop(race);
        assert_eq!((ann.path(&bob.key()), ann.path(&guest.key())), (Some(Path::Direct), None));
    }
}

#[test]
fn a_game_that_stops_reading_keeps_its_links() {
    let meeting = meeting();
    let [ann, bob] = [(); 2].map(|()| Endpoint::open(fresh_key(), &meeting).unwrap());
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    race.run(1);
    std::thread::sleep(Duration::from_secs(4));
    assert!(ann.is_linked(&bob.key()) && bob.is_linked(&ann.key()));
    race.until_all_hear();
}

#[test]
fn one_who_hides_with_no_relay_links_with_nobody_and_both_are_told_why() {
    let meeting = meeting();
    let ann = Endpoint::open(fresh_key(), &meeting).unwrap();
    let hider = Endpoint::open(fresh_key(), &Meeting { hide_address: true, ..meeting }).unwrap();
    Race::new(&[&ann, &hider]).until(|_| {
        assert!(!ann.is_linked(&hider.key()));
        [(&ann, &hider), (&hider, &ann)]
            .iter()
            .all(|(own, other)| own.troubles() == [Trouble::NoPath(other.key(), NoPath::NoRelay)])
    });
}
