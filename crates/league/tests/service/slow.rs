//! Bodies that take longer than the 10 s that any has.

use std::time::Duration;

use skidline_league_client::{Client, Credentials, RaceState, http_client, unix_ms};
use skidline_net::{fresh_key, fresh_life};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::field::*;

/// A client of the league whose uplink takes 256 kbit/s, for one connection.
async fn behind_a_thin_uplink(field: &Field) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let league = field.urls[0].replace("http://", "");
    tokio::spawn(async move {
        let (mut up, mut to_player) = listener.accept().await.unwrap().0.into_split();
        let (mut down, mut to_league) = TcpStream::connect(league).await.unwrap().into_split();
        tokio::spawn(async move { copy(&mut down, &mut to_player).await });
        let mut pace = interval(Duration::from_millis(250));
        pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut piece = [0; 8000];
        while let Ok(length @ 1..) = up.read(&mut piece).await
            && to_league.write_all(&piece[..length]).await.is_ok()
        {
            pace.tick().await;
        }
    });
    Client::new(http_client(None).unwrap(), &url, field.copies[0].league())
}

/// It takes over the 30 s for which a request is good.
#[tokio::test]
async fn a_long_paper_gets_through_a_thin_uplink() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.signers = race.roster.seats();
    (0..3 * 255).for_each(|n| notary.admit(seat(5 + n % 3), fresh_life()));
    let result = notary.finish(order("01234567"));
    assert!(serde_json::to_vec(&result).unwrap().len() > 1_000_000);
    let client = behind_a_thin_uplink(&field).await;
    let receipt = client.hand_in_result(&race.keys[0], race.id(), &result).await;
    assert_eq!(receipt.unwrap().state, RaceState::Finished);
}

/// An empty list of receipts, made long, that is signed `age_ms` ago.
fn long_request(field: &Field, age_ms: i64) -> Vec<u8> {
    let (body, target) = (format!("[]{}", " ".repeat(1_000_000)), "POST /v1/receipts");
    let (league, time) = (field.copies[0].league(), unix_ms() - age_ms);
    let signed = Credentials::sign(&fresh_key(), &league, time, target, body.as_bytes());
    let headers = format!("host: a\r\nauthorization: {signed}\r\ncontent-length: {}", body.len());
    format!("{target} HTTP/1.1\r\n{headers}\r\n\r\n{body}").into_bytes()
}

async fn begin(field: &Field, copy: usize, bytes: &[u8]) -> TcpStream {
    let mut line = TcpStream::connect(field.urls[copy].replace("http://", "")).await.unwrap();
    line.write_all(bytes).await.unwrap();
    line
}

/// The limit only turns a hang into a failure.
async fn status(line: &mut TcpStream) -> u16 {
    let mut start = [0; 12];
    timeout(Duration::from_secs(100), line.read_exact(&mut start)).await.unwrap().unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// Each but the last has sent enough to be waited for for two minutes.
#[tokio::test]
async fn slow_senders_are_few_keep_up_and_are_heard_once_and_only_if_fresh() {
    let field = Field::open("").await;
    let but_one = |request: &[u8]| request[..request.len() - 1].to_vec();
    let (stale, twice) = (long_request(&field, 31_000), long_request(&field, 0));
    let mut stale = begin(&field, 1, &but_one(&stale)).await;
    let mut first = begin(&field, 1, &but_one(&twice)).await;
    let mut crowd = Vec::new();
    for _ in 0..5 {
        crowd.push(begin(&field, 0, &but_one(&long_request(&field, 31_000))).await);
    }
    let mut trickle = begin(&field, 1, &long_request(&field, 31_000)[..4000]).await;

    assert_eq!(status(&mut trickle).await, 408);
    let answer = |mut line: TcpStream| async move { status(&mut line).await };
    let mut crowd = tokio::task::JoinSet::from_iter(crowd.into_iter().map(answer));
    assert_eq!(crowd.join_next().await.unwrap().unwrap(), 408, "the fifth of one address");

    field.until_found("SELECT id FROM nonces").await;
    assert_eq!(status(&mut begin(&field, 0, &twice).await).await, 409);
    for (line, due) in [(&mut first, 200), (&mut stale, 401)] {
        line.write_all(b" ").await.unwrap();
        assert_eq!(status(line).await, due);
    }
    assert!(crowd.try_join_next().is_none(), "the other four are still waited for");
}

/// It asks for far more than the system buffers, and reads none of it.
#[tokio::test]
async fn a_reader_that_stalls_is_let_go() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    field.sql(&format!("UPDATE races SET roster = {}", bytes_of(&" ".repeat(1 << 20)))).await;
    let request = format!("GET /v1/races/{}/roster HTTP/1.1\r\nhost: a\r\n\r\n", race.id());
    let mut line = begin(&field, 0, request.repeat(100).as_bytes()).await;
    let is_closed = async {
        while line.write_all(b"\r\n").await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    // The limit only turns a hang into a failure.
    timeout(Duration::from_secs(120), is_closed).await.expect("it is held for ever");
}

/// As a proxy does, which would take a reset for a fault of the copy.
#[tokio::test]
async fn one_who_sends_all_of_a_refused_body_before_it_reads_gets_the_refusal() {
    let field = Field::open("").await;
    let head = "POST /v1/receipts HTTP/1.1\r\nhost: a\r\ncontent-length: 9000000\r\n\r\n";
    let mut line = begin(&field, 0, &[head.as_bytes(), &vec![b' '; 9_000_000]].concat()).await;
    assert_eq!(status(&mut line).await, 413);
}
