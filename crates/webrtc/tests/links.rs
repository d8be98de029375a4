//! Real endpoints and a real introducer, on loopback.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use skidline_sync::{MAX_DATAGRAM, SecretKey};
use skidline_webrtc::{Endpoint, IceServer, Introducer, Mail, Meeting};

/// An introducer behind a proxy, so that it can seem to die.
struct Server {
    address: SocketAddr,
    /// `None` once it is dead.
    streams: Arc<Mutex<Option<Vec<TcpStream>>>>,
}

impl Server {
    fn start() -> Server {
        let [real, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (behind, streams) =
            (real.local_addr().unwrap(), Arc::new(Mutex::new(Some(Vec::new()))));
        let server = Server { address: proxy.local_addr().unwrap(), streams: streams.clone() };
        spawn(|| Introducer::default().serve(real));
        spawn(move || {
            for near in proxy.incoming().flatten() {
                let Some(streams) = &mut *streams.lock().unwrap() else { return };
                let far = TcpStream::connect(behind).unwrap();
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                }
                streams.push(near);
            }
        });
        server
    }

    fn kill(&self) {
        let streams = self.streams.lock().unwrap().take().unwrap();
        streams.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }

    fn endpoint(&self, number: u8) -> Endpoint {
        let meeting = Meeting::new(format!("http://{}", self.address), "room");
        let meeting = Meeting { bind: Some(self.address.ip()), ..meeting };
        let endpoint = Endpoint::open(SecretKey::from_seed([number; 32]), &meeting).unwrap();
        until(|| endpoint.is_introduced());
        endpoint
    }
}

/// The limit only turns a hang into a failure.
#[track_caller]
fn until(mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came about");
        sleep(Duration::from_millis(10));
    }
}

#[track_caller]
fn exchange(ends: [&Endpoint; 2], datagram: &[u8]) {
    for [from, to] in [ends, [ends[1], ends[0]]] {
        until(|| {
            from.send(&to.key(), datagram);
            to.receive().is_some_and(|it| (it.from, &it.bytes[..]) == (from.key(), datagram))
        });
    }
}

#[test]
fn a_link_carries_whole_datagrams_across_a_restart_and_after_the_introducer_has_died() {
    let server = Server::start();
    let (stayer, first) = (server.endpoint(1), server.endpoint(2));
    stayer.connect(first.key());
    first.connect(stayer.key());
    exchange([&stayer, &first], &[1; MAX_DATAGRAM]);
    drop(first);
    let second = server.endpoint(2);
    second.connect(stayer.key());
    exchange([&stayer, &second], b"2");
    server.kill();
    until(|| !stayer.is_introduced() && !second.is_introduced());
    exchange([&stayer, &second], b"3");
}

/// As a spectator does after a pause. The dead link, which ICE keeps for 40 s, must not take the handshake.
#[test]
fn an_end_that_hangs_up_and_dials_again_from_the_same_socket_is_linked_again() {
    let server = Server::start();
    let (feed, spectator) = (server.endpoint(1), server.endpoint(2));
    feed.connect(spectator.key());
    for round in 0..3 {
        let began = Instant::now();
        spectator.connect(feed.key());
        exchange([&feed, &spectator], &[round]);
        assert!(began.elapsed() < Duration::from_secs(30), "it took {:?}", began.elapsed());
        spectator.disconnect(&feed.key());
    }
}

#[test]
fn letters_reach_their_reader_who_is_told_when_the_writer_has_gone() {
    let server = Server::start();
    let (reader, writer) = (server.endpoint(1), server.endpoint(2));
    let key = writer.key();
    until(|| {
        writer.post(reader.key(), vec![5; 16_000]);
        reader.mail() == Some(Mail::Letter(key, vec![5; 16_000]))
    });
    drop(writer);
    until(|| reader.mail() == Some(Mail::Gone(key)));
}

#[test]
fn servers_are_read_with_their_logins() {
    let read = |text: &str| {
        text.parse().ok().map(|it: IceServer| [it.url, it.username, it.password].join(" "))
    };
    assert_eq!(read("stun:a.example:3478").unwrap(), "stun:a.example:3478  ");
    assert_eq!(read("turns:17:ann:p@ss@a.example").unwrap(), "turns:a.example 17:ann p@ss");
    for bad in
        ["a.example:3478", "turn:a.example", "stun:ann:pw@a.example", "stun://a.example", "stun:"]
    {
        assert_eq!(read(bad), None, "{bad}");
    }
}

#[test]
fn a_server_that_a_browser_would_refuse_is_refused_however_it_is_given() {
    for good in ["stun:[2001:db8::1]", "stun:[::1]:1", "turn:a:b@a.example:80?transport=tcp"] {
        good.parse::<IceServer>().unwrap();
    }
    for (url, words) in [
        ("stun:a.example:3478?transport=udp", "leave that part out"),
        ("turn:a.example?transport=tls", "only ?transport=udp or"),
        ("stun:a.example:1,stun:b.example:1", "one server at a time"),
        ("stun:2001:db8::1", "brackets"),
        ("stun:a.example:65536", "port"),
        ("stun:a.example:", "port"),
        ("stun:a.example#1", "expected"),
        ("turn:a.example", "a user and a password"),
    ] {
        let ice_servers =
            vec![IceServer { url: url.into(), username: "ann".into(), password: String::new() }];
        let meeting =
            Meeting { ice_servers: ice_servers.clone(), ..Meeting::new("http://127.0.0.1:1", "a") };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let until_idle = Some(Duration::ZERO);
        for error in [
            url.parse::<IceServer>().err().map(|it| it.to_string()),
            Endpoint::open(SecretKey::from_seed([1; 32]), &meeting).err().map(|it| it.to_string()),
            Introducer { ice_servers, until_idle, ..Introducer::default() }
                .serve(listener)
                .err()
                .map(|it| it.to_string()),
        ] {
            assert!(error.as_ref().is_some_and(|it| it.contains(words)), "{url}: {error:?}");
        }
    }
}
