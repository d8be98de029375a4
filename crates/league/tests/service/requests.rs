use reqwest::Method;
use serde_json::Value;
use skidline_league_client::{Credentials, Entry, Link, LinkKind, http_client, unix_ms};
use skidline_net::fresh_key;

use crate::field::*;

/// The status, and the word of a refusal.
pub async fn send(url: &str, target: &str, header: (&str, &str), body: &[u8]) -> (u16, String) {
    let (method, path) = target.split_once(' ').unwrap();
    let request = http_client(None)
        .unwrap()
        .request(Method::from_bytes(method.as_bytes()).unwrap(), format!("{url}{path}"));
    let response = request.header(header.0, header.1).body(body.to_vec()).send().await.unwrap();
    let (status, body) = (response.status().as_u16(), response.bytes().await.unwrap());
    let problem: Value = serde_json::from_slice(&body).unwrap_or_default();
    (status, problem["error"].as_str().unwrap_or("").into())
}

pub async fn text(url: &str, path: &str) -> String {
    http_client(None)
        .unwrap()
        .get(format!("{url}{path}"))
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap()
}

#[tokio::test]
async fn bad_oversized_and_replayed_requests_are_refused_in_so_many_words() {
    let (field, key) = (Field::open("").await, fresh_key());
    let (league, now) = (field.copies[0].league(), unix_ms());
    let sign = |time, target, body: &[u8]| {
        Credentials::sign(&key, &league, time, target, body).to_string()
    };
    let (leave, enter, long) = ("DELETE /v1/queue", "POST /v1/queue", vec![b' '; 9000]);
    let good = sign(now, leave, b"");
    let elsewhere = Credentials::sign(&key, &fresh_key().public(), now, leave, b"").to_string();
    // The identity, for which any signature with these zeros is good.
    let weak = format!("Skidline 01{0}.{now}.{1}.01{0}00{0}", "0".repeat(62), "0".repeat(16));
    let cases: [(usize, &str, &str, &[u8], _); 13] = [
        (0, leave, &good, b"", (204, "")),
        (0, leave, &good, b"", (409, "replayed")),
        (1, leave, &good, b"", (409, "replayed")),
        (0, leave, "Bearer x", b"", (401, "unsigned")),
        (0, leave, &elsewhere, b"", (401, "bad_signature")),
        (0, leave, &weak, b"", (401, "bad_signature")),
        (0, enter, &sign(now, leave, b""), b"", (401, "bad_signature")),
        (0, enter, &sign(now, enter, b"{}"), b"[]", (401, "bad_signature")),
        (0, leave, &sign(now - 31_000, leave, b""), b"", (401, "stale")),
        (0, leave, &sign(i64::MAX, leave, b""), b"", (401, "stale")),
        (0, enter, &sign(now, enter, b"{}"), b"{}", (400, "malformed")),
        (0, enter, &sign(now, enter, &long), &long, (413, "too_large")),
        (0, "GET /v1/races/a%00", "", b"", (404, "unknown")),
    ];
    for (copy, target, header, body, due) in cases {
        let (status, word) = send(&field.urls[copy], target, ("authorization", header), body).await;
        assert_eq!((status, &*word), due, "{target} {header}");
    }
    for bad in
        [entry("a\0b"), entry(&"a".repeat(41)), Entry { region: Some("\0".into()), ..entry("") }]
    {
        assert_eq!(refusal(field.copies[0].queue(&key, &bad).await), (400, "malformed".into()));
    }
}

/// The copy may be over a backup that lacks the nonce of its first use.
#[tokio::test]
async fn a_request_from_before_a_copy_was_started_must_be_signed_anew() {
    let before = unix_ms() - 1000;
    let (field, leave) = (Field::open("").await, "DELETE /v1/queue");
    let old = Credentials::sign(&fresh_key(), &field.copies[0].league(), before, leave, b"");
    let answer = send(&field.urls[0], leave, ("authorization", &old.to_string()), b"").await;
    assert_eq!(answer, (401, "stale".into()));
}

/// As when the database's machine goes back to a snapshot, with its memory.
#[tokio::test]
async fn a_copy_that_sees_its_database_go_back_takes_no_request_from_before() {
    let (field, leave) = (Field::open("").await, "DELETE /v1/queue");
    // However slow this machine is, the request is sent while it is fresh.
    loop {
        field.until_up().await;
        let began = unix_ms();
        let old = Credentials::sign(&fresh_key(), &field.copies[0].league(), began, leave, b"");
        field.until_found(&format!("SELECT id FROM league WHERE up_at > {began}")).await;
        let rewind = format!(
            "UPDATE league SET up_at = {began} WHERE down_until <= {began}; SELECT id FROM league WHERE down_until > {began}"
        );
        field.until_found(&rewind).await;
        let mut words = Vec::new();
        for url in &field.urls {
            words.push(send(url, leave, ("authorization", &old.to_string()), b"").await.1);
        }
        if unix_ms() - began < 25_000 {
            return assert!(words.contains(&"stale".into()), "{words:?}");
        }
    }
}

#[tokio::test]
async fn a_client_that_floods_is_turned_away_and_its_neighbour_is_not() {
    let field = Field::open("--rate 3 --behind-proxy").await;
    let from = async |hops: &str| {
        send(&field.urls[0], "GET /health", ("x-forwarded-for", hops), b"").await.0
    };
    // Only the last hop is the proxy's word, and all of a /64 is one client.
    let mut statuses = Vec::new();
    for n in 0..200 {
        statuses.push(from(&format!("192.0.2.{n}, 2001:db8::{n}")).await);
        if statuses.contains(&429) {
            break;
        }
    }
    assert_eq!((statuses[0], statuses.pop(), from("2001:db8:1::1").await), (200, Some(429), 200));
}

#[tokio::test]
async fn one_address_can_hold_only_so_many_connections() {
    let field = Field::open("--rate 1").await;
    let mut held = Vec::new();
    for _ in 0..4 {
        held.push(tokio::net::TcpStream::connect(&field.urls[0]["http://".len()..]).await.unwrap());
    }
    assert!(field.copies[0].greet().await.is_err());
    let other = reqwest::Client::builder().local_address(std::net::IpAddr::from([127, 0, 0, 2]));
    if cfg!(target_os = "linux") {
        let response = other.tls_certs_only([]).build().unwrap().get(&field.urls[0]).send().await;
        assert!(response.unwrap().status().is_success());
    }
}

#[tokio::test]
async fn pages_link_to_what_a_seat_offers_and_escape_what_players_type() {
    let field = Field::open("--seats 2").await;
    let (race, copy, url) = (field.race().await, &field.copies[0], &field.urls[1]);
    let offer = async |key, kind, url: &str| {
        copy.offer_link(key, race.id(), &Link { kind, url: url.into() }).await
    };
    let (key, stranger) = (&race.keys[0], fresh_key());
    offer(key, LinkKind::Live, "https://example.com/#watch=live").await.unwrap();
    offer(key, LinkKind::Replay, "https://example.com/#replay=again").await.unwrap();
    assert_eq!(
        refusal(offer(key, LinkKind::Live, "javascript:alert(1)").await),
        (400, "malformed".into())
    );
    assert_eq!(
        refusal(offer(&stranger, LinkKind::Live, "https://example.com").await),
        (403, "no_seat".into())
    );

    let (race_page, player_page) =
        (format!("/races/{}", race.id()), format!("/players/{}", key.public()));
    for path in ["/", &race_page] {
        assert!(text(url, path).await.contains(r#"href="https://example.com/#watch=live""#));
    }
    copy.hand_in_result(key, race.id(), &race.start().finish(order("01"))).await.unwrap();
    for path in ["/", &race_page, &player_page] {
        let page = text(url, path).await;
        assert!(
            page.contains("&lt;b&gt;Ann") && !page.contains("<b>Ann") && !page.contains("#watch"),
            "{page}"
        );
        assert_eq!(page.contains("#replay=again"), path != player_page);
    }
    assert!(
        text(&field.urls[0], "/metrics")
            .await
            .contains(r#"league_rated_total{state="finished"} 1"#)
    );
    let description: Value = copy.get("/openapi.json").await.unwrap();
    assert!(description["paths"]["/v1/races/{race}/result"]["post"]["security"].is_array());
}
