//! What TURN's and ICE's RFCs let a server do, and demand of a client.

use std::time::{Duration, UNIX_EPOCH};

use skidline_webrtc::{IceServer, Meeting, Path};

use crate::race::Race;
use crate::rig::*;

/// coturn frees an address a moment after it is given back, and else only after ten minutes.
fn until_it_holds_none(relay: &Relay) {
    let is_free = |_| {
        std::thread::sleep(Duration::from_millis(100));
        relay.ports().is_empty()
    };
    assert!((0..600).any(is_free), "it holds {:?}", relay.ports());
}

#[test]
#[ignore = "needs coturn"]
fn an_address_that_is_granted_for_seconds_is_kept() {
    let relay = Relay::start(101, &["--max-allocate-lifetime=9"]);
    let [ann, bob] = hiders(102, &[relay.login()]);
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    let ports = relay.ports();
    race.run(21);
    race.until_all_hear();
    assert_eq!((ports.len(), relay.ports()), (2, ports));
}

#[test]
#[ignore = "needs coturn"]
fn an_endpoint_that_ends_gives_its_address_back() {
    let relay = Relay::start(106, &[]);
    let [ann, bob] = hiders(107, &[relay.login()]);
    Race::new(&[&ann, &bob]).until_all_hear();
    assert_eq!(relay.ports().len(), 2);
    // The first of each one's two requests is lost.
    for number in [108, 109] {
        let gives_back = "@th,64,16 4 @th,224,64 0x000d000400000000";
        let _ = cut(format!(
            "ip saddr {} meta l4proto udp {gives_back} numgen inc mod 2 0",
            ip(number)
        ));
    }
    drop((ann, bob));
    until_it_holds_none(&relay);
}

#[test]
#[ignore = "needs coturn"]
fn a_relay_that_sends_its_players_on_is_followed_and_asked_again_when_that_one_dies() {
    let mut pool = vec![Relay::start(111, &[]), Relay::start(112, &[])];
    let flags = [111, 112].map(|it| format!("--alternate-server={}:3478", ip(it)));
    let front = Relay::start(113, &[&flags[0], &flags[1]]);
    let [ann, bob] = hiders(114, &[front.login()]);
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    assert_eq!(front.ports(), [""; 0]);
    race.until(|_| ann.troubles().is_empty());
    pool.remove(usize::from(pool[0].ports().is_empty()));
    println!("heard again in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn a_relay_that_sends_its_players_into_their_own_machines_or_in_a_circle_is_named() {
    let inward = Relay::start(121, &["--alternate-server=127.0.0.1:4121"]);
    let [one, _other] = [(122, 123), (123, 122)]
        .map(|(own, to)| Relay::start(own, &[&format!("--alternate-server={}:3478", ip(to))]));
    let sent_inward = count("udp dport 4121".into());
    let ([ann], [bob]) = (hiders(124, &[inward.login()]), hiders(126, &[one.login()]));
    let mut race = Race::new(&[&ann, &bob]);
    race.until(|_| says(&ann, "sends this player on") && says(&bob, "sends this player on"));
    race.run(2);
    assert_eq!(sent_inward(), 0);
}

#[test]
#[ignore = "needs coturn"]
fn a_name_is_followed_past_dead_addresses_and_to_a_new_machine() {
    let (old, _new) = (Relay::start(134, &[]), Relay::start(135, &[]));
    point("moving.test", &[131, 132, 133, 134]);
    let [ann, bob] = hiders(136, &[login("turn:moving.test")]);
    let mut race = Race::new(&[&ann, &bob]);
    println!("linked in {:?}", race.until_all_hear());
    point("moving.test", &[135]);
    drop(old);
    println!("heard again in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn a_restart_that_its_router_gives_the_old_port_gets_an_address_from_another() {
    let relay = Relay::start(141, &[]);
    let meeting = Meeting { ice_servers: vec![relay.login()], ..meeting(140, &[]) };
    let refusals =
        count(format!("ip saddr {} udp sport 3478 @th,64,16 0x113 @th,272,16 0x425", relay.ip));
    // The old process is one that never gives its address back, and the new one's first port is made to be its port.
    let old = open(142, true, &meeting);
    old.await_newcomers(true);
    let bob = open(143, true, &meeting);
    Race::new(&[&old, &bob]).until_all_hear();
    let port_at = |number| {
        let listed = sh(format!("ss -Huan src {}", ip(number)));
        listed.split_whitespace().nth(3).unwrap().rsplit_once(':').unwrap().1.to_owned()
    };
    let (old_port, new) = (port_at(142), open(144, true, &meeting));
    let (from, to, port, relay_ip) = (ip(144), ip(142), port_at(144), relay.ip);
    sh(format!(
        "nft 'table ip reborn {{ chain c {{ type filter hook output priority -300; \
        ip saddr {to} drop; \
        ip saddr {from} udp sport {port} ip daddr {relay_ip} ip saddr set {to} udp sport set {old_port}; \
        ip daddr {to} udp dport {old_port} ip daddr set {from} udp dport set {port}; }}; }}'"
    ));
    println!("linked in {:?}", Race::new(&[&new, &bob]).until_all_hear());
    assert!(refusals() > 0, "it met no 437");
}

#[test]
#[ignore = "needs coturn"]
fn any_number_of_stale_nonces_costs_no_address() {
    let relay = Relay::start(151, &["--stale-nonce=1"]);
    let meeting = Meeting { ice_servers: vec![relay.login()], ..meeting(150, &[]) };
    let ann = open(152, true, &meeting);
    let to_ann = format!("ip daddr {} udp sport 3478", ip(152));
    // Each error's code is its first attribute.
    let stale = count(format!("{to_ann} @th,224,16 9 @th,272,16 0x426"));
    Race::new(&[&ann, &open(153, false, &meeting)]).until_all_hear();
    // While she hears no answer her nonce goes stale, and each new rival needs a permission.
    let mend = cut(to_ann);
    std::thread::sleep(Duration::from_secs(2));
    let rivals: [_; 11] = std::array::from_fn(|at| {
        open(154 + at as u8, false, &Meeting { ice_servers: Vec::new(), ..meeting.clone() })
    });
    let mut race = Race::new(&Vec::from_iter(rivals.iter().chain([&ann])));
    race.until(|_| stale() > 30);
    let ports = relay.ports();
    mend();
    race.until_all_hear();
    assert!(relay.ports().iter().all(|it| ports.contains(it)), "she has taken a new address");
}

#[test]
#[ignore = "needs coturn"]
fn a_login_that_has_expired_keeps_its_address_and_a_new_one_gets_the_next() {
    let mut relay = Relay::start(171, &[]);
    let now = || UNIX_EPOCH.elapsed().unwrap().as_secs();
    let expires = now() + 20;
    let [ann, bob] =
        hiders(172, &[IceServer::expiring(&relay.login().url, SECRET, "ann", expires)]);
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    let renewals = count(format!("ip daddr {} udp sport 3478 @th,64,16 0x104", ip(173)));
    race.until(|_| now() > expires + 1);
    let before = renewals();
    race.until(|_| renewals() > before);
    race.until_all_hear();
    drop(relay);
    relay = Relay::start(171, &[]);
    race.until(|_| says(&ann, "may have expired"));
    [&ann, &bob].iter().for_each(|it| it.set_ice_servers(vec![relay.login()]).unwrap());
    println!("heard again in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn a_relay_that_denies_its_own_address_is_named() {
    let relay = Relay::start(181, &[&format!("--denied-peer-ip={}", ip(181))]);
    let [ann, bob] = hiders(182, &[relay.login()]);
    Race::new(&[&ann, &bob]).until(|_| says(&ann, "refuses to relay to its own address"));
}

#[test]
#[ignore = "needs a network of its own"]
fn a_rival_that_answers_no_check_for_thirty_seconds_is_sent_no_data_until_it_does() {
    let meeting = meeting(190, &[]);
    let [ann, bob] = [191, 192].map(|it| open(it, false, &meeting));
    let mut race = Race::new(&[&ann, &bob]);
    race.until_all_hear();
    race.until(|_| ann.is_linked(&bob.key()));
    assert_eq!(ann.path(&bob.key()), Some(Path::Direct));
    let to_bob = format!("ip saddr {} ip daddr {} meta l4proto udp", ip(191), ip(192));
    // A race's, and DTLS.
    let data = count(format!("{to_bob} @th,64,8 {{ 20-63, 0xfd, 0xfe }}"));
    let mend = cut(format!("ip daddr {}", ip(192)));
    race.run(1);
    race.until(|_| data() > 0);
    race.run(30);
    let sent = data();
    race.run(2);
    assert_eq!(data(), sent);
    mend();
    println!("heard again in {:?}", race.until_all_hear());
}

#[test]
#[ignore = "needs coturn"]
fn snapshots_get_what_the_race_leaves_of_the_limit_that_a_relay_states() {
    let relay = Relay::start(221, &[]);
    let meeting = meeting(220, &[&relay]);
    let [ann, bob, cy] =
        [(222, true), (223, false), (224, false)].map(|it| open(it.0, it.1, &meeting));
    let mut race = Race::new(&[&ann, &bob, &cy]);
    race.until_all_hear();
    // `max-bps=250000`, in units of 1,024 bits.
    race.until(|it| it.metered() == Some((2, 1953 - 2 * 130)));
    assert_eq!(race.relayed(), 2);
    let [bob, cy] = [225, 226].map(|it| open(it, false, &meeting));
    Race::new(&[&bob, &cy])
        .until(|it| bob.path(&cy.key()) == Some(Path::Direct) && it.metered().is_none());
}
