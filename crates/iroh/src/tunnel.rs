//! The connections to relays, as an HTTP proxy on loopback that only this node can use.
//!
//! They are TCP, which waits ever longer to resend: after an outage of 7 s, another 6. iroh also waits ever longer to dial
//! a relay that was down. Either outlasts the rejoin window, and a proxy is the one way that iroh gives to those sockets.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use iroh::dns::DnsResolver;
use skidline_net::fresh_life;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

const LONGEST_HEAD: u64 = 4096;
/// As long as iroh waits for a relay.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOKUP: Duration = Duration::from_secs(3);
/// The time between two dials, and how long each has.
const REDIAL: Duration = Duration::from_millis(250);
const DIAL: Duration = Duration::from_millis(1500);
/// The line is tried once writes have had no answer for this long.
const SILENCE: Duration = Duration::from_millis(1500);
/// A line that takes this long to connect on was down, so the old connection is backing off.
const OUTAGE: Duration = Duration::from_secs(1);

/// Tells of the first connection after an outage. Whatever was sent until then is lost.
#[derive(Default)]
pub struct Mending {
    is_due: AtomicBool,
    pub done: Notify,
}

/// Serves for as long as the runtime, and gives the proxy's URL.
pub async fn open(resolver: DnsResolver, mending: Arc<Mending>) -> io::Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let login = format!("{}:{}", fresh_life(), fresh_life());
    let url = format!("http://{login}@{}", listener.local_addr()?);
    let pass = data_encoding::BASE64.encode(login.as_bytes());
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((near, _)) => {
                    drop(tokio::spawn(serve(near, pass.clone(), resolver.clone(), mending.clone())))
                }
                Err(_out_of_files) => sleep(REDIAL).await,
            }
        }
    });
    Ok(url)
}

async fn serve(
    mut near: TcpStream,
    pass: String,
    resolver: DnsResolver,
    mending: Arc<Mending>,
) -> Option<()> {
    near.set_nodelay(true).ok()?;
    let (from_near, mut to_near) = near.split();
    let mut from_near = BufReader::new(from_near);
    let head = timeout(PATIENCE, read_head(&mut from_near, &pass)).await.ok()??;
    let target = head.split(' ').nth(1)?;
    let addresses = resolve(target, &resolver).await?;
    let mut far = timeout(PATIENCE, connect(&addresses)).await.ok()?;
    far.set_nodelay(true).ok()?;
    let ends = (far.local_addr().ok()?.ip(), far.peer_addr().ok()?);
    match head.starts_with("CONNECT ") {
        true => to_near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?,
        false => far.write_all(head.as_bytes()).await.ok()?,
    }
    if mending.is_due.swap(false, Relaxed) {
        mending.done.notify_waiters();
    }
    let ((from_far, to_far), traffic) = (far.split(), Traffic::default());
    // Once this hangs up, iroh dials again.
    tokio::select! {
        _ = copy(from_near, to_far, || traffic.note_write()) => None,
        _ = copy(from_far, to_near, || traffic.note_read()) => None,
        () = outage_is_over(ends, &traffic) => {
            mending.is_due.store(true, Relaxed);
            None
        }
    }
}

/// The request without the line that has `pass`, if it has one.
async fn read_head(from: impl AsyncBufReadExt + Unpin, pass: &str) -> Option<String> {
    let (mut lines, mut head, mut is_own) = (from.take(LONGEST_HEAD).lines(), String::new(), false);
    while !head.ends_with("\r\n\r\n") {
        match lines.next_line().await.ok()?? {
            line if line.ends_with(pass) => is_own = true,
            line => head += &(line + "\r\n"),
        }
    }
    is_own.then_some(head)
}

/// `target` is `HOST:PORT`, or for a plain request a whole URL.
async fn resolve(target: &str, resolver: &DnsResolver) -> Option<Vec<SocketAddr>> {
    let server = target.trim_start_matches("http://").split('/').next()?;
    let with_port = server.rsplit_once(':').and_then(|(host, it)| Some((host, it.parse().ok()?)));
    let (host, port) = with_port.unwrap_or((server, 80));
    let ips = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) => vec![ip],
        Err(_) => resolver.lookup_ipv4_ipv6(host, LOOKUP).await.ok()?.collect(),
    };
    (!ips.is_empty()).then(|| ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

/// Dials each of `addresses` in turn, at a steady pace, until one gets through.
async fn connect(addresses: &[SocketAddr]) -> TcpStream {
    let (mut dials, mut turn, mut next) = (JoinSet::new(), 0, Instant::now());
    loop {
        tokio::select! {
            () = tokio::time::sleep_until(next) => {
                dials.spawn(timeout(DIAL, TcpStream::connect(addresses[turn % addresses.len()])));
                (turn, next) = (turn + 1, Instant::now() + REDIAL);
            }
            Some(dialled) = dials.join_next() => if let Ok(Ok(Ok(stream))) = dialled {
                return stream;
            },
        }
    }
}

async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    note: impl Fn(),
) -> io::Result<()> {
    let mut buffer = vec![0; 16 * 1024];
    while let length @ 1.. = from.read(&mut buffer).await? {
        note();
        to.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

/// Silence may only mean that the other seats have gone. A second connection tells whether the line is to blame.
async fn outage_is_over((own, relay): (IpAddr, SocketAddr), traffic: &Traffic) {
    loop {
        let reads = traffic.reads.load(Relaxed);
        let is_silent = || traffic.reads.load(Relaxed) == reads;
        sleep(SILENCE).await;
        // A lone write is the answer to a ping.
        if is_silent() && traffic.unanswered.load(Relaxed) > 1 {
            let began = Instant::now();
            let has_moved = connect(&[relay]).await.local_addr().is_ok_and(|it| it.ip() != own);
            if is_silent() && (has_moved || began.elapsed() > OUTAGE) {
                return;
            }
            traffic.unanswered.store(0, Relaxed);
        }
    }
}

#[derive(Default)]
struct Traffic {
    reads: AtomicU32,
    /// The writes since the last read.
    unanswered: AtomicU32,
}

impl Traffic {
    fn note_write(&self) {
        self.unanswered.fetch_add(1, Relaxed);
    }

    fn note_read(&self) {
        self.reads.fetch_add(1, Relaxed);
        self.unanswered.store(0, Relaxed);
    }
}
