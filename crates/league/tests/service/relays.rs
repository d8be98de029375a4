use std::time::Duration;

use clap::Parser;
use skidline_league::{League, Settings};
use skidline_league_client::{Call, Entry, Error, ICE, Seeker, Step, unix_ms};
use skidline_net::fresh_key;
use skidline_webrtc::IceServer;
use tokio::net::{TcpListener, UdpSocket};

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
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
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
        ("--relay a=turn:localhost --relay a=turn:localhost:9", "one name"),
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

#[tokio::test]
async fn a_player_whom_no_relay_answers_is_told_so_and_races_once_one_does() {
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let field = with_relays(&format!("--relay a=turn:{}", silent.local_addr().unwrap())).await;
    let mut seeker = Seeker::new(&field.copies[0], &fresh_key(), entry(""));
    assert!(matches!(seeker.step().await, Ok(Step::HeldUp(Error::NoRelay))));
    answer(silent, 0);
    let its_call = async { while !matches!(seeker.step().await.unwrap(), Step::Called(..)) {} };
    assert!(tokio::join!(seek(&field, entry("")), its_call).0.input_delay.is_some());
}
