use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use skidline_league::{League, Settings};
use skidline_league_client::{Call, Entry, Error, ICE, Relay, RelayRequest, Seeker, Step, unix_ms};
use skidline_net::fresh_key;
use skidline_webrtc::IceServer;
use tokio::net::{TcpSocket, UdpSocket};

use crate::field::*;

/// Answers each STUN request after a round trip of `ms`, and gives its URL.
async fn relay(ms: u64) -> String {
    answer(UdpSocket::bind("127.0.0.1:0").await.unwrap(), ms)
}

fn answer(socket: UdpSocket, ms: u64) -> String {
    let url = format!("turn:{}", socket.local_addr().unwrap());
    tokio::spawn(async move {
        let mut message = [0; 20];
        while let Ok((_, from)) = socket.recv_from(&mut message).await {
            tokio::time::sleep(Duration::from_millis(ms)).await;
            message[..4].copy_from_slice(&[1, 1, 0, 0]);
            socket.send_to(&message, from).await.unwrap();
        }
    });
    url
}

async fn with_relays(relays: &str) -> Field {
    Field::open(&format!("--seats 2 --relay-secret hush --introducer http://127.0.0.1:1 {relays}"))
        .await
}

async fn seek(field: &Field, entry: Entry) -> Call {
    let (copy, key) = (&field.copies[0], fresh_key());
    let mut seeker = Seeker::new(copy, &key, entry);
    loop {
        if let Step::Called(call, _) = seeker.step().await.unwrap() {
            return copy.open_call(&call, &key.public()).unwrap();
        }
    }
}

fn at(delays: &[(&str, u16)]) -> Entry {
    Entry { delays: delays.iter().map(|&(to, ms)| (to.into(), ms)).collect(), ..entry("") }
}

#[tokio::test]
async fn players_time_the_relays_and_are_given_logins_for_those_that_answer() {
    let [dead, gone, live] = [relay(1 << 30).await, relay(1 << 30).await, relay(0).await];
    let flags = format!("--relay a={dead} --relay b={gone} --relay c={live},turns:127.0.0.1:1");
    let field = with_relays(&flags).await;
    let (call, _) = tokio::join!(seek(&field, entry("")), seek(&field, entry("")));
    let urls = Vec::from_iter(call.relays.iter().map(|it| it.url.as_str()));
    assert_eq!((&urls[..2], urls.len()), (&[&live, "turns:127.0.0.1:1"][..], 3));
    assert!(call.input_delay.is_some());
    assert_eq!(call.introducer.unwrap(), "http://127.0.0.1:1");

    let (expires, race) = call.relays[0].username.split_once(':').unwrap();
    let expires: u64 = expires.parse().unwrap();
    assert!((120..=720).contains(&(expires - unix_ms() as u64 / 1000)));
    assert_eq!(race, call.roster.race());
    assert_eq!(call.relays[0].password, IceServer::expiring(&live, "hush", race, expires).password);
}

#[tokio::test]
async fn a_player_whose_udp_is_shut_times_tcp() {
    let (_silent, tcp) = silent_port().await;
    let listener = tcp.listen(128).unwrap();
    let field = with_relays(&format!("--relay a=turn:{}", listener.local_addr().unwrap())).await;
    let (call, _) = tokio::join!(seek(&field, entry("")), seek(&field, entry("")));
    assert!(call.input_delay.is_some());
}

#[tokio::test]
async fn the_call_has_the_input_delay_and_the_relays_that_suit_its_players() {
    let [a, b, c] = [relay(0).await, relay(0).await, relay(0).await];
    let field = with_relays(&format!("--relay a={a} --relay b={b} --relay c={c}")).await;
    let west = || at(&[("a", 3), ("b", 50), ("c", 105)]);
    let east = at(&[("a", 120), ("b", 55), ("c", 3)]);
    let named =
        |call: Call| (call.input_delay, Vec::from_iter(call.relays.into_iter().map(|it| it.url)));
    let (near, _) = tokio::join!(seek(&field, west()), seek(&field, west()));
    assert_eq!(named(near), (Some(2), vec![a, b.clone()]));
    let (far, _) = tokio::join!(seek(&field, west()), seek(&field, east));
    assert_eq!(named(far), (Some(6), vec![b, c]));
}

#[tokio::test]
async fn an_entry_that_could_never_race_is_refused() {
    let field = Field::open("").await;
    let ask = async |entry| field.copies[0].queue(&fresh_key(), &entry).await;
    assert_eq!(refusal(ask(at(&[("eu", 111)])).await), (403, "too_far".into()));
    assert!(ask(Entry { goes_far: true, ..at(&[("eu", 111)]) }).await.is_ok());
    assert_eq!(refusal(ask(Entry { only_via: Some(ICE.into()), ..entry("") }).await).0, 400);
}

#[tokio::test]
async fn relays_that_could_not_work_are_refused_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    for (flags, why) in [
        ("--relay a=stun:localhost", "like fra="),
        ("--relay a=turn:localhost:0", "port"),
        ("--relay a=turn:localhost", "--relay-secret"),
        ("--relay a=turn:localhost --relay a=turn:localhost", "same relay twice"),
        (
            "--relay a=turn:localhost --relay-secret s --database postgres://127.0.0.1:1",
            "--introducer",
        ),
    ] {
        let open = async {
            let settings = Settings::try_parse_from(format!("league {flags}").split(' '))?;
            League::open(Settings { data: folder.path().into(), ..settings }).await
        };
        assert!(open.await.is_err_and(|it| it.to_string().contains(why)), "{flags}");
    }
}

/// One port for UDP and for TCP. A player times both, and another test might answer at either.
async fn silent_port() -> (UdpSocket, TcpSocket) {
    loop {
        let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let tcp = TcpSocket::new_v4().unwrap();
        if tcp.bind(udp.local_addr().unwrap()).is_ok() {
            return (udp, tcp);
        }
    }
}

#[tokio::test]
async fn a_player_whom_no_relay_answers_is_told_so_and_races_once_one_does() {
    let (silent, _held) = silent_port().await;
    let field = with_relays(&format!("--relay a=turn:{}", silent.local_addr().unwrap())).await;
    let mut seeker = Seeker::new(&field.copies[0], &fresh_key(), entry(""));
    match seeker.step().await.unwrap() {
        Step::HeldUp(error) => assert!(matches!(error, Error::NoRelay), "{error}"),
        _ => panic!("the player is not held up"),
    }
    answer(silent, 0);
    let its_call = async { while !matches!(seeker.step().await.unwrap(), Step::Called(..)) {} };
    assert!(tokio::join!(seek(&field, entry("")), its_call).0.input_delay.is_some());
}

fn urls(relays: Vec<Relay>) -> Vec<String> {
    relays.into_iter().map(|it| it.url).collect()
}

#[tokio::test]
async fn a_place_shares_its_players_among_its_live_relays_and_each_keeps_its_own() {
    let [a, b, c, far, dead] =
        [relay(0).await, relay(0).await, relay(0).await, relay(0).await, relay(1 << 30).await];
    let field = with_relays(&format!(
        "--relay x={dead} --relay x={a} --relay x={b} --relay x={c} --relay y={far}"
    ))
    .await;
    let ask = async |delays: &[_], held: &[String], unusable: &[String]| {
        let request =
            RelayRequest { entry: at(delays), held: held.into(), unusable: unusable.into() };
        urls(field.copies[0].relays(&fresh_key(), &request).await.unwrap())
    };
    let (near, held) = ([("x", 10), ("y", 30)], [dead.clone()]);
    let until_it_is_missed = async {
        while ask(&near, &held, &[]).await[0] == dead {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), until_it_is_missed).await.unwrap();
    let about = field.copies[0].get::<skidline_league_client::About>("/v1/league").await.unwrap();
    assert_eq!(
        Vec::from_iter(about.relays.iter().map(|it| (&*it.name, it.spare.is_some()))),
        [("x", true), ("y", false)]
    );

    let mut firsts = BTreeMap::<_, u32>::new();
    for _ in 0..30 {
        *firsts.entry(ask(&near, &[], &[]).await.remove(0)).or_default() += 1;
    }
    assert!(firsts.len() == 3 && !firsts.contains_key(&dead), "{firsts:?}");

    let held = [c.clone(), a.clone()];
    assert_eq!(ask(&near, &held, &[]).await, held);
    assert_eq!(ask(&[("x", 10), ("y", 8)], &held, &[]).await, held);
    assert_eq!(ask(&[("x", 30), ("y", 8)], &held, &[]).await, [far, c.clone()]);
    assert_eq!(ask(&near, &held, &[c]).await, [a, b]);
}

#[tokio::test]
async fn a_player_keeps_its_relays_across_races_until_one_is_of_no_use() {
    let [a, b, c] = [relay(0).await, relay(0).await, relay(0).await];
    let field = with_relays(&format!("--relay x={a} --relay x={b} --relay x={c}")).await;
    let key = fresh_key();
    let relays = async |unusable: &[String]| {
        Seeker::new(&field.copies[0], &key, entry("")).relays(unusable).await.unwrap()
    };
    let first = relays(&[]).await;
    let (expires, user) = first[0].username.split_once(':').unwrap();
    let expires: u64 = expires.parse().unwrap();
    assert!(expires > unix_ms() as u64 / 1000 + 3600 && !user.contains("127.0.0.1"));
    // The relay's quota goes by the user, so a new key at the same address must get the same.
    let other = Seeker::new(&field.copies[0], &fresh_key(), entry("")).relays(&[]).await.unwrap();
    assert_eq!(other[0].username.split_once(':').unwrap().1, user);
    assert_eq!(first[0].password, IceServer::expiring(&a, "hush", user, expires).password);
    // A new login would expire later.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(relays(&[]).await, first);
    let (first, next) = (urls(first.clone()), urls(relays(&urls(first)[..1]).await));
    assert!(next[0] == first[1] && !first.contains(&next[1]));
}

/// A relay that takes a round trip of 400 ms over its first so many requests, and then none.
async fn relay_behind_a_queue(slow: usize) -> String {
    let socket = std::sync::Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let url = format!("turn:{}", socket.local_addr().unwrap());
    tokio::spawn(async move {
        let mut message = [0; 20];
        for count in 0.. {
            let (socket, from) = (socket.clone(), socket.recv_from(&mut message).await.unwrap().1);
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(if count < slow { 400 } else { 0 })).await;
                socket.send_to(&message, from).await
            });
        }
    });
    url
}

#[tokio::test]
async fn one_bad_timing_only_holds_a_player_up() {
    let field = with_relays(&format!("--relay a={}", relay_behind_a_queue(3).await)).await;
    let mut seeker = Seeker::new(&field.copies[0], &fresh_key(), entry(""));
    assert!(matches!(seeker.step().await, Ok(Step::HeldUp(it)) if it.is("too_far")));
    let its_call = async { while !matches!(seeker.step().await.unwrap(), Step::Called(..)) {} };
    tokio::join!(seek(&field, at(&[("a", 1)])), its_call);
}

#[tokio::test]
async fn a_player_who_is_far_from_everywhere_is_refused_in_the_end() {
    let field = with_relays(&format!("--relay a={}", relay_behind_a_queue(usize::MAX).await)).await;
    let mut seeker = Seeker::new(&field.copies[0], &fresh_key(), entry(""));
    let refusal = loop {
        match seeker.step().await {
            Ok(step) => assert!(matches!(step, Step::HeldUp(_))),
            Err(error) => break error,
        }
    };
    assert!(refusal.is("too_far"));
}

#[tokio::test]
async fn a_player_is_given_two_relays_though_one_is_down_just_now() {
    let [live, down] = [relay(0).await, relay(1 << 30).await];
    for place in ["x", "y"] {
        let field = with_relays(&format!("--relay x={down} --relay {place}={live}")).await;
        let ask = async |unusable: &[String]| {
            let (entry, held) = (at(&[("x", 1)]), vec![down.clone(), live.clone()]);
            let request = RelayRequest { entry, held, unusable: unusable.into() };
            urls(field.copies[0].relays(&fresh_key(), &request).await.unwrap())
        };
        let both = [live.clone(), down.clone()];
        assert_eq!(ask(&both[1..]).await, both);
        assert_eq!(ask(&both).await.len(), 2);
        // The league finds out for itself if they share a place.
        let until_it_is_missed = async {
            while place == "x" && ask(&[]).await != both {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), until_it_is_missed).await.unwrap();
    }
}
