//! Endpoints and coturn with the sample settings. `.ci/relays` runs these in a network of their own, where each has some addresses.

mod demand;
#[path = "../common/race.rs"]
mod race;
mod rfc;
mod rig;

use std::time::Duration;

use race::Race;
use rig::*;
use skidline_net::fresh_key;
use skidline_webrtc::{Endpoint, IceServer, Meeting, NoPath, Path, Trouble};

#[test]
#[ignore = "needs coturn"]
fn each_relay_dies_in_turn_and_the_other_takes_over_with_no_introducer() {
    let mut relays = vec![Relay::start(11, &[]), Relay::start(12, &[])];
    let meeting = meeting(10, &[&relays[0], &relays[1]]);
    let [ann, bob, cy] = [(13, true), (14, true), (15, false)].map(|it| open(it.0, it.1, &meeting));
    let mut race = Race::new(&[&ann, &bob, &cy]);
    println!("linked in {:?}", race.until_all_hear());
    // The second is longer than a seat takes to find that a spare relay has restarted.
    for (number, rest) in [(11, 7), (12, 22)] {
        race.run(rest);
        assert_eq!(ann.troubles(), []);
        let mend = cut(format!("ip daddr {}", ip(10)));
        relays.remove(0);
        println!("heard again in {:?}", race.until_all_hear());
        assert_eq!(cy.path(&ann.key()), Some(Path::Relayed));
        mend();
        relays.push(Relay::start(number, &[]));
    }
}

#[test]
#[ignore = "needs coturn"]
fn a_direct_path_that_is_cut_gives_way_to_the_relay_and_is_taken_again() {
    let relay = Relay::start(21, &[]);
    let meeting = meeting(20, &[&relay]);
    let [ann, bob] = [22, 23].map(|it| open(it, false, &meeting));
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    race.run(7);
    let _ = cut(format!("ip daddr {}", ip(20)));
    let is_direct =
        |_: &Race| [ann.path(&bob.key()), bob.path(&ann.key())] == [Some(Path::Direct); 2];
    race.until(is_direct);
    // One way only, so that Ann goes on hearing Bob.
    let mend = cut(format!("ip saddr {} ip daddr {}", ip(22), ip(23)));
    println!("relayed in {:?}", race.until_all_hear());
    mend();
    println!("direct in {:?}", race.until(is_direct));
}

#[test]
#[ignore = "needs coturn"]
fn one_who_hides_sends_only_to_its_own_relay_and_the_introducer() {
    let (own, rivals) = (Relay::start(31, &[]), Relay::start(32, &[]));
    let meeting = meeting(30, &[&rivals]);
    let stray = format!("ip saddr {} ip daddr != {} counter", ip(33), own.ip);
    sh(format!(
        "nft 'table inet hider {{ chain c {{ type filter hook output priority 0; {stray}; }}; }}'"
    ));
    let hider = open(33, true, &Meeting { ice_servers: vec![own.login()], ..meeting.clone() });
    let mut race = Race::new(&[&hider, &open(34, false, &meeting)]);
    race.until_all_hear();
    race.run(3);
    sh("nft list table inet hider | grep 'packets 0 '".into());
}

#[test]
#[ignore = "needs coturn"]
fn a_relay_that_refuses_is_named_with_its_reason() {
    let relay = Relay::start(41, &["--user-quota", "1"]);
    let meeting = meeting(40, &[]);
    let with = |server| {
        let endpoint = open(42, false, &Meeting { ice_servers: vec![server], ..meeting.clone() });
        endpoint.await_newcomers(true);
        endpoint
    };
    let expired = with(IceServer::expiring(&relay.login().url, SECRET, "bob", 1_000_000));
    let [silent, untrusted] =
        [format!("turn:{}", ip(43)), format!("turns:{}:443", relay.ip)].map(|it| with(login(&it)));
    let twins = [(); 2].map(|()| with(relay.login()));
    let mut race = Race::new(&[&twins[0], &twins[1]]);
    race.until(|_| says(&expired, "may have expired"));
    race.until(|_| says(&silent, "does not answer"));
    race.until(|_| says(&untrusted, "certificate is not trusted"));
    race.until(|_| twins.iter().any(|it| says(it, "quota")));
    drop(race);
    // The other gives its address back when it is dropped.
    let refused = Vec::from_iter(twins.into_iter().filter(|it| says(it, "quota")));
    Race::new(&[&refused[0], &silent]).until(|_| refused[0].troubles().is_empty());
}

#[test]
#[ignore = "needs coturn"]
fn a_second_call_from_one_address_gets_no_second_quota() {
    let relay = Relay::start(91, &["--user-quota", "1"]);
    // Both call the introducer from its own address.
    let meeting = meeting(90, &[&relay]);
    let [ann, bob] = [92, 93].map(|it| {
        // So their logins expire in different seconds.
        std::thread::sleep(Duration::from_secs(2));
        open(it, false, &meeting)
    });
    Race::new(&[&ann, &bob]).until(|_| says(&ann, "quota") || says(&bob, "quota"));
}

#[test]
#[ignore = "needs coturn"]
fn a_new_login_does_not_cost_a_seat_its_relay() {
    let relay = Relay::start(81, &[]);
    let meeting = meeting(80, &[&relay]);
    let [ann, bob, cy] = [82, 83, 84].map(|it| open(it, true, &meeting));
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    // The introducer gives out another when it is called again.
    let mend = filter(format!("ip daddr {} reject with tcp reset", ip(80)));
    ann.post(bob.key(), Vec::new());
    race.until(|_| !ann.is_introduced());
    mend();
    race.until(|_| ann.is_introduced());
    race.run(3);
    assert_eq!(ann.troubles(), []);
    drop(race);
    Race::new(&[&ann, &cy]).until_all_hear();
}

#[test]
#[ignore = "needs coturn"]
fn a_relay_that_throttles_is_named_and_one_behind_a_lossy_line_is_not() {
    let (mean, fair) = (Relay::start(51, &["--max-bps", "4000"]), Relay::start(52, &[]));
    let meeting = meeting(50, &[]);
    let [ann, bob] = [(53, &mean), (54, &fair)].map(|(number, relay)| {
        open(number, true, &Meeting { ice_servers: vec![relay.login()], ..meeting.clone() })
    });
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    // Two of every five of each kind: STUN's requests, the indications that carry echoes, and the rest.
    for kind in ["0x0001", "0x0016", "!= { 0x0001, 0x0016 }"] {
        let sent = format!("ip saddr {} meta l4proto udp @th,64,16 {kind}", ip(54));
        let _ = cut(sent + " numgen inc mod 5 { 0, 2 }");
    }
    println!("named in {:?}", race.until(|_| says(&ann, "throttles")));
    for _ in 0..20 {
        race.run(1);
        assert!(!says(&bob, "throttles"));
    }
}

#[test]
#[ignore = "needs coturn"]
fn with_udp_blocked_a_seat_goes_by_tls_and_comes_back_from_an_outage() {
    let relay = Relay::start(61, &[]);
    let meeting = Meeting {
        ice_servers: vec![login(&format!("turns:{}:443", relay.ip))],
        certificate: Some(std::fs::read(relay.folder.path().join("der")).unwrap()),
        ..meeting(60, &[&relay])
    };
    let block = |number| drop(cut(format!("ip saddr {} meta l4proto udp", ip(number))));
    block(62);
    let [ann, bob] = [62, 63].map(|it| open(it, false, &meeting));
    let mut race = Race::new(&[&ann, &bob]);
    println!("linked in {:?}", race.until_all_hear());
    race.run(3);
    sh(format!("[ $(ss -Htn state established dst {}:443 | wc -l) = 1 ]", relay.ip));
    let _ = cut(format!("ip daddr {}", ip(60)));
    let mend = cut(format!("ip daddr {} meta l4proto tcp", relay.ip));
    race.run(8);
    mend();
    println!("back from an outage in {:?}", race.until_all_hear());
    race.run(1);
    block(63);
    println!("blocked in mid race, and back in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn ipv6_alone_meets_ipv4_alone_at_a_relay_and_without_one_is_told_why_not() {
    let _relay = Relay::start(71, &["-L", "2001:db8::1"]);
    let meeting = meeting(70, &[]);
    let six = |ice_servers| {
        let bind = "2001:db8::2".parse().ok();
        Endpoint::open(fresh_key(), &Meeting { ice_servers, bind, ..meeting.clone() }).unwrap()
    };
    let (four, helped, alone) =
        (open(72, false, &meeting), six(vec![login("turn:[2001:db8::1]")]), six(vec![]));
    Race::new(&[&four, &helped]).until_all_hear();
    let mut race = Race::new(&[&helped, &alone]);
    race.until_all_hear();
    race.until(|_| helped.is_linked(&alone.key()));
    assert_eq!(helped.path(&alone.key()), Some(Path::Direct));
    drop(race);
    Race::new(&[&four, &alone])
        .until(|_| four.troubles() == [Trouble::NoPath(alone.key(), NoPath::Versions)]);
}
