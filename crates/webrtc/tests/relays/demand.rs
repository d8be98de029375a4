//! At which relays an endpoint takes an address.

use skidline_webrtc::Path;

use crate::race::Race;
use crate::rig::*;

#[test]
#[ignore = "needs coturn"]
fn a_link_that_comes_to_depend_on_a_relay_gets_a_spare_and_outlives_its_own() {
    let (first, spare) = (Relay::start(201, &[]), Relay::start(202, &[]));
    let meeting = meeting(200, &[&first, &spare]);
    let [ann, bob] = [203, 204].map(|it| open(it, false, &meeting));
    let mut race = Race::new(&[&ann, &bob]);
    race.until(|_| ann.path(&bob.key()) == Some(Path::Direct) && first.ports().len() == 2);
    race.run(7);
    let both = format!("{{ {}, {} }}", ip(203), ip(204));
    let _ = cut(format!("ip saddr {both} ip daddr {both}"));
    println!("with {} spare, relayed in {:?}", spare.ports().len(), race.until_all_hear());
    race.until(|_| !spare.ports().is_empty());
    race.run(7);
    let _ = cut(format!("ip daddr {}", ip(200)));
    // What goes on a channel between a relay and its clients. Each end may send by its own relay, and get nothing by it.
    let channels = |it: &Relay| {
        let way = |it: (_, _)| format!("ip {0}addr {1} udp {0}port 3478 @th,64,2 1", it.0, it.1);
        let ways = [('s', it.ip), ('d', it.ip)].map(way).map(count);
        move || ways[0]() + ways[1]()
    };
    let carried = [&first, &spare].map(channels);
    race.until(|_| carried[0]() + carried[1]() > 30);
    let _other =
        if carried[0]() > carried[1]() { (spare, drop(first)) } else { (first, drop(spare)) };
    println!("its relay died, and it was heard again in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn a_first_relay_that_is_dead_or_full_gives_way() {
    let (full, spare) = (Relay::start(211, &["--total-quota", "1"]), Relay::start(212, &[]));
    let meeting = meeting(210, &[]);
    let with = |number, first| {
        let endpoint = open(number, false, &meeting);
        endpoint.set_ice_servers(vec![first, spare.login()]).unwrap();
        endpoint.await_newcomers(true);
        endpoint
    };
    let dead = login(&format!("turn:{}", ip(213)));
    let _three = [with(214, full.login()), with(215, full.login()), with(216, dead)];
    Race::new(&[&open(217, false, &meeting), &open(218, false, &meeting)])
        .until(|_| full.ports().len() == 1 && spare.ports().len() >= 2);
}
