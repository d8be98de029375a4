use std::future::pending;
use std::net::Ipv6Addr;
use std::pin::Pin;

use iroh::dns::{BoxIter, DnsError, Resolver, TxtRecordData};

use super::*;

/// Only a test that fails waits for this long.
const LONG: Duration = Duration::from_secs(60);

type Answer<T> = Pin<Box<dyn Future<Output = Result<BoxIter<T>, DnsError>> + Send>>;

/// Gives these IPv4 addresses, and never answers for IPv6 unless there are none.
#[derive(Clone, Debug)]
struct HalfDeaf(Vec<Ipv4Addr>);

impl Resolver for HalfDeaf {
    fn lookup_ipv4(&self, _: String) -> Answer<Ipv4Addr> {
        let found: BoxIter<_> = Box::new(self.0.clone().into_iter());
        Box::pin(async { Ok(found) })
    }

    fn lookup_ipv6(&self, _: String) -> Answer<Ipv6Addr> {
        match self.0.is_empty() {
            true => Box::pin(async { Ok(Box::new(std::iter::empty()) as BoxIter<_>) }),
            false => Box::pin(pending()),
        }
    }

    fn lookup_txt(&self, _: String) -> Answer<TxtRecordData> {
        Box::pin(pending())
    }

    fn clear_cache(&self) {}

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(self.clone())
    }
}

async fn reach(port: u16, ips: Vec<Ipv4Addr>) -> Option<TcpStream> {
    let resolver = DnsResolver::custom(HalfDeaf(ips));
    let mut relay = resolve(&("relay.test".into(), port), &resolver, 2 * LONG, Finds::default());
    timeout(LONG, relay.connect()).await.expect("it still waits")
}

#[tokio::test]
async fn a_lookup_that_is_never_answered_delays_no_dial() {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = relay.local_addr().unwrap().port();
    assert!(reach(port, vec![Ipv4Addr::LOCALHOST]).await.is_some());
}

#[tokio::test]
async fn a_name_with_no_address_is_given_up() {
    assert!(reach(1, Vec::new()).await.is_none());
}

#[tokio::test]
async fn strangers_push_out_only_each_other() {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = open(Directory::new(DnsResolver::custom(HalfDeaf(Vec::new()))), Arc::default())
        .await
        .unwrap();
    let (login, proxy) = url.trim_start_matches("http://").split_once('@').unwrap();
    let (target, pass) =
        (relay.local_addr().unwrap(), data_encoding::BASE64.encode(login.as_bytes()));
    let head = format!("CONNECT {target} HTTP/1.1\r\nProxy-Authorization: Basic {pass}\r\n\r\n");
    let tunnel = async || {
        let mut near = TcpStream::connect(proxy).await.unwrap();
        near.write_all(head.as_bytes()).await.unwrap();
        near.read_exact(&mut [0; b"HTTP/1.1 200 OK\r\n\r\n".len()]).await.unwrap();
        near
    };
    let mut own = tunnel().await;
    let (mut far, _) = relay.accept().await.unwrap();
    let mut strangers = Vec::new();
    for _ in 0..=STRANGERS {
        strangers.push(TcpStream::connect(proxy).await.unwrap());
    }
    assert!(timeout(LONG, strangers[0].read_u8()).await.expect("the oldest is kept").is_err());
    tunnel().await;
    far.write_u8(7).await.unwrap();
    assert_eq!(own.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn a_call_that_is_held_is_kept_beside_new_ones_and_any_may_answer() {
    for answering in [0, 2] {
        let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut relay =
            Addresses { known: vec![front.local_addr().unwrap()], lookups: JoinSet::new() };
        let (mut iroh, near) = tokio::io::duplex(64);
        iroh.write_all(b"lo").await.unwrap();
        let dial = async {
            let (far, mending) = (relay.connect().await.unwrap(), Mending::default());
            let far = first_answer(near, far, &mut relay, b"hel".into(), &mending).await;
            assert_eq!(far.unwrap().read_u8().await.unwrap(), 7);
        };
        let hold = async {
            let mut held = Vec::new();
            while held.len() < 3 {
                let (mut call, mut greeting) = (front.accept().await.unwrap().0, [0; 5]);
                // Of two dials that get through together, one is dropped.
                if call.read_exact(&mut greeting).await.is_ok() {
                    assert_eq!(&greeting, b"hello");
                    held.push(call);
                }
            }
            held[answering].write_u8(7).await.unwrap();
            held
        };
        timeout(LONG, async { tokio::join!(dial, hold) }).await.expect("it waits for one call");
    }
}

/// Only Linux has a second address on loopback unasked.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_relay_whose_address_has_died_is_reached_at_its_other() {
    let ips = [Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2)];
    let first = TcpListener::bind((ips[0], 0)).await.unwrap();
    let port = first.local_addr().unwrap().port();
    let url = open(Directory::new(DnsResolver::custom(HalfDeaf(ips.into()))), Arc::default())
        .await
        .unwrap();
    let (login, proxy) = url.trim_start_matches("http://").split_once('@').unwrap();
    let pass = data_encoding::BASE64.encode(login.as_bytes());
    let head = format!(
        "GET http://relay.test:{port}/ HTTP/1.1\r\nProxy-Authorization: Basic {pass}\r\n\r\n"
    );
    let mut near = TcpStream::connect(proxy).await.unwrap();
    near.write_all(head.as_bytes()).await.unwrap();
    let (mut far, _) = first.accept().await.unwrap();
    far.write_u8(7).await.unwrap();
    assert_eq!(near.read_u8().await.unwrap(), 7);

    drop(first);
    let _second = TcpListener::bind((ips[1], port)).await.unwrap();
    let until_it_hangs_up = async {
        while near.write_u8(0).await.is_ok() {
            sleep(REDIAL).await;
        }
    };
    timeout(LONG, until_it_hangs_up).await.expect("it keeps to the dead address");
}

/// Gives the address that it has just now, if any.
#[derive(Clone, Debug, Default)]
struct Fickle(Arc<std::sync::Mutex<Option<Ipv4Addr>>>);

impl Resolver for Fickle {
    fn lookup_ipv4(&self, name: String) -> Answer<Ipv4Addr> {
        let found = *self.0.lock().unwrap();
        HalfDeaf(found.into_iter().collect()).lookup_ipv4(name)
    }

    fn lookup_ipv6(&self, name: String) -> Answer<Ipv6Addr> {
        HalfDeaf(Vec::new()).lookup_ipv6(name)
    }

    fn lookup_txt(&self, _: String) -> Answer<TxtRecordData> {
        Box::pin(pending())
    }

    fn clear_cache(&self) {}

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(self.clone())
    }
}

/// Answers every call with `byte`, and gives its port.
async fn answer_with(byte: u8, at: (Ipv4Addr, u16)) -> u16 {
    let relay = TcpListener::bind(at).await.unwrap();
    let port = relay.local_addr().unwrap().port();
    tokio::spawn(async move {
        let mut calls = Vec::new();
        while let Ok((mut far, _)) = relay.accept().await {
            let _a_spare_dial = far.write_u8(byte).await;
            calls.push(far);
        }
    });
    port
}

async fn first_byte(proxys_url: &str, port: u16) -> u8 {
    let (login, proxy) = proxys_url.trim_start_matches("http://").split_once('@').unwrap();
    let pass = data_encoding::BASE64.encode(login.as_bytes());
    let head = format!(
        "GET http://relay.test:{port}/ HTTP/1.1\r\nProxy-Authorization: Basic {pass}\r\n\r\n"
    );
    let mut near = TcpStream::connect(proxy).await.unwrap();
    near.write_all(head.as_bytes()).await.unwrap();
    near.read_u8().await.unwrap()
}

/// If the proxy hung up, iroh would back off for longer than the rejoin window.
#[tokio::test]
async fn a_relay_is_dialled_where_it_last_was_while_its_name_cannot_be_looked_up() {
    let (port, names) = (answer_with(7, (Ipv4Addr::LOCALHOST, 0)).await, Fickle::default());
    let url =
        open(Directory::new(DnsResolver::custom(names.clone())), Arc::default()).await.unwrap();
    for found in [Some(Ipv4Addr::LOCALHOST), None] {
        *names.0.lock().unwrap() = found;
        assert_eq!(first_byte(&url, port).await, 7);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_relay_that_has_moved_is_found_though_its_old_address_still_answers() {
    let (old, new) = (Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2));
    let (port, names) = (answer_with(1, (old, 0)).await, Fickle::default());
    answer_with(2, (new, port)).await;
    let url =
        open(Directory::new(DnsResolver::custom(names.clone())), Arc::default()).await.unwrap();
    for found in [old, new] {
        *names.0.lock().unwrap() = Some(found);
        first_byte(&url, port).await;
    }
    assert_eq!(first_byte(&url, port).await, 2);
}
