//! The connections to relays, as an HTTP proxy on loopback that only this node can use.
//!
//! They are TCP, which waits ever longer to resend: after an outage of 7 s, another 6. iroh also waits ever longer to dial
//! a relay that was down. Either outlasts the rejoin window, and a proxy is the one way that iroh gives to those sockets.

use std::collections::{HashMap, VecDeque};
use std::future::pending;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use iroh::dns::DnsResolver;
use skidline_net::fresh_life;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::{JoinHandle, JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

const LONGEST_HEAD: u64 = 4096;
/// What is kept to be said again. TLS says about 2 kB before it needs an answer.
const LONGEST_GREETING: usize = 16 * 1024;
/// Connections that have not shown the password. One more closes the oldest.
const STRANGERS: usize = 64;
/// As long as iroh waits for a relay.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOKUP: Duration = Duration::from_secs(3);
/// The time between two dials, and how long each has.
const REDIAL: Duration = Duration::from_millis(250);
const DIAL: Duration = Duration::from_millis(1500);
/// A call that has had no answer for this long may be held by a forwarder, so more are made beside it.
const HELD: Duration = Duration::from_secs(1);
/// The line is tried once writes have had no answer for this long.
const SILENCE: Duration = Duration::from_millis(1500);
/// A line that takes this long to connect on was down, so the old connection is backing off.
const OUTAGE: Duration = Duration::from_secs(1);
/// TCP's fourth resend is after about 3 s, and its fifth only after 6.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED: Duration = Duration::from_secs(4);

/// Those of one relay. Any may stop working while the others go on.
struct Addresses {
    known: Vec<SocketAddr>,
    /// They add to those as they are answered.
    lookups: JoinSet<Vec<SocketAddr>>,
}

/// Where the relays are. A name can't be looked up while the line is down, which is just when iroh dials.
pub struct Directory {
    resolver: DnsResolver,
    /// For each host and port, those of the last lookups that found any.
    last: Mutex<HashMap<(String, u16), Finds>>,
}

impl Directory {
    pub fn new(resolver: DnsResolver) -> Arc<Directory> {
        Arc::new(Directory { resolver, last: Mutex::default() })
    }
}

type Finds = watch::Sender<Vec<SocketAddr>>;

/// Tells of the first connection after an outage. Whatever was sent until then is lost.
#[derive(Default)]
pub struct Mending {
    is_due: AtomicBool,
    pub done: Notify,
}

/// Serves for as long as the runtime, and gives the proxy's URL.
pub async fn open(directory: Arc<Directory>, mending: Arc<Mending>) -> io::Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let login = format!("{}:{}", fresh_life(), fresh_life());
    let url = format!("http://{login}@{}", listener.local_addr()?);
    let pass = data_encoding::BASE64.encode(login.as_bytes());
    tokio::spawn(async move {
        let mut strangers = VecDeque::<JoinHandle<_>>::new();
        loop {
            match listener.accept().await {
                Ok((near, _)) => {
                    strangers.retain(|it| !it.is_finished());
                    let admit = admit(near, pass.clone(), directory.clone(), mending.clone());
                    strangers.push_back(tokio::spawn(admit));
                    if strangers.len() > STRANGERS {
                        strangers.pop_front().inspect(|it| it.abort());
                    }
                    // iroh shares this thread, and must get to send its password in a flood too.
                    yield_now().await;
                }
                Err(_out_of_files) => sleep(REDIAL).await,
            }
        }
    });
    Ok(url)
}

async fn admit(
    near: TcpStream,
    pass: String,
    directory: Arc<Directory>,
    mending: Arc<Mending>,
) -> Option<()> {
    near.set_nodelay(true).ok()?;
    let mut near = BufReader::new(near);
    let head = read_head(&mut near, &pass).await?;
    tokio::spawn(serve(near, head, directory, mending));
    Some(())
}

async fn serve(
    near: BufReader<TcpStream>,
    head: String,
    directory: Arc<Directory>,
    mending: Arc<Mending>,
) -> Option<()> {
    let (mut from_near, mut to_near) = tokio::io::split(near);
    let server = server_of(head.split(' ').nth(1)?)?;
    let last = directory.last.lock().await.entry(server.clone()).or_default().clone();
    let mut relay = resolve(&server, &directory.resolver, LOOKUP, last);
    let reach = async {
        let far = relay.connect().await?;
        if !head.starts_with("CONNECT ") {
            return first_answer(&mut from_near, far, &mut relay, head.into(), &mending).await;
        }
        to_near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
        first_answer(&mut from_near, far, &mut relay, Vec::new(), &mending).await
    };
    let mut far = timeout(PATIENCE, reach).await.ok()??;
    let ends = ends_of(&far)?;
    if mending.is_due.swap(false, Relaxed) {
        mending.done.notify_waiters();
    }
    let ((from_far, to_far), traffic) = (far.split(), Traffic::default());
    // Once this hangs up, iroh dials again.
    let copied = tokio::select! {
        copied = copy(&mut from_near, to_far, || traffic.note_write()) => Some(copied),
        copied = copy(from_far, &mut to_near, || traffic.note_read()) => Some(copied),
        () = outage_is_over(ends, &mut relay, &traffic) => None,
    };
    if let Some(copied) = copied {
        copied.err().filter(|it| it.kind() == io::ErrorKind::TimedOut)?;
        // To hang up while the line is down would have iroh look up and dial in vain, and back off.
        tokio::select! {
            _ = copy(from_near, tokio::io::sink(), || ()) => {}
            _ = relay.connect() => {}
        }
    }
    mending.is_due.store(true, Relaxed);
    None
}

/// Gives a connection on which the relay has begun to answer what `near` says, after what it has `said`.
///
/// A forwarder in front of a relay that is down takes the call, and then hangs up or holds it. If iroh saw that, it would back off.
async fn first_answer(
    mut near: impl AsyncRead + Unpin,
    far: TcpStream,
    relay: &mut Addresses,
    said: Vec<u8>,
    mending: &Mending,
) -> Option<TcpStream> {
    let (said, mut calls) = (watch::Sender::new(said), JoinSet::new());
    let listen = async {
        let mut buffer = [0; 4096];
        while said.borrow().len() < LONGEST_GREETING {
            let length = near.read(&mut buffer).await.ok().filter(|&length| length > 0)?;
            said.send_modify(|it| it.extend(&buffer[..length]));
        }
        pending::<Option<()>>().await
    };
    let call_until_answered = async {
        calls.spawn(call(far, said.subscribe()));
        let mut pause = HELD;
        loop {
            let another = async {
                sleep(pause).await;
                relay.known.rotate_left(1);
                relay.connect().await
            };
            tokio::select! {
                far = another => drop(calls.spawn(call(far?, said.subscribe()))),
                Some(ended) = calls.join_next() => if let Ok(Some(answered)) = ended {
                    return Some(answered);
                },
            }
            mending.is_due.store(true, Relaxed);
            pause = REDIAL;
        }
    };
    let (mut far, written) = tokio::select! {
        _hung_up = listen => return None,
        answered = call_until_answered => answered?,
    };
    far.write_all(&said.send_replace(Vec::new())[written..]).await.ok()?;
    let answered = far.peer_addr().ok()?;
    relay.known.sort_by_key(|it| *it != answered);
    Some(far)
}

/// Passes on all that is `said`, until an answer begins. Gives the connection back then, and how much has gone on it.
async fn call(
    mut far: TcpStream,
    mut said: watch::Receiver<Vec<u8>>,
) -> Option<(TcpStream, usize)> {
    let _ = far.set_nodelay(true);
    // A router that has forgotten this connection lets a second through, so only the system can tell.
    #[cfg(target_os = "linux")]
    drop(socket2::SockRef::from(&far).set_tcp_user_timeout(Some(UNACKNOWLEDGED)));
    let (mut written, mut answer) = (0, [0]);
    loop {
        let more = said.borrow_and_update()[written..].to_vec();
        far.write_all(&more).await.ok()?;
        written += more.len();
        tokio::select! {
            changed = said.changed() => changed.ok()?,
            peeked = far.peek(&mut answer) => return matches!(peeked, Ok(1..)).then_some((far, written)),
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
fn server_of(target: &str) -> Option<(String, u16)> {
    let server = target.trim_start_matches("http://").split('/').next()?;
    let with_port = server.rsplit_once(':').and_then(|(host, it)| Some((host, it.parse().ok()?)));
    let (host, port) = with_port.unwrap_or((server, 80));
    Some((host.into(), port))
}

/// Each family has a lookup of its own, since some resolvers never answer for one. If neither soon finds any, the `last` will do.
fn resolve(
    server: &(String, u16),
    resolver: &DnsResolver,
    patience: Duration,
    last: Finds,
) -> Addresses {
    let (host, port) = (&server.0, server.1);
    let (mut lookups, at) = (JoinSet::new(), move |ip| SocketAddr::new(ip, port));
    if let Ok(ip) = host.trim_matches(['[', ']']).parse() {
        return Addresses { known: vec![at(ip)], lookups };
    }
    let fresh = Finds::default();
    for is_ipv4 in [true, false] {
        let (resolver, host, fresh, last) =
            (resolver.clone(), host.clone(), fresh.clone(), last.clone());
        // It outlives the connection, which whoever has an old address now may end at once.
        let lookup = tokio::spawn(async move {
            let found: Vec<_> = match is_ipv4 {
                true => resolver
                    .lookup_ipv4(host, patience)
                    .await
                    .into_iter()
                    .flatten()
                    .map(at)
                    .collect(),
                false => resolver
                    .lookup_ipv6(host, patience)
                    .await
                    .into_iter()
                    .flatten()
                    .map(at)
                    .collect(),
            };
            if !found.is_empty() {
                fresh.send_modify(|it| it.extend(&found));
                last.send_replace(fresh.borrow().clone());
            }
            found
        });
        lookups.spawn(async { lookup.await.unwrap_or_default() });
    }
    lookups.spawn(async move {
        sleep(REDIAL).await;
        if fresh.borrow().is_empty() { last.borrow().clone() } else { Vec::new() }
    });
    Addresses { known: Vec::new(), lookups }
}

impl Addresses {
    /// Dials each in turn, at a steady pace, until one gets through. That is then the first.
    async fn connect(&mut self) -> Option<TcpStream> {
        let Addresses { known, lookups } = self;
        let (mut dials, mut turn, mut next) = (JoinSet::new(), 0, Instant::now());
        while !(known.is_empty() && lookups.is_empty()) {
            tokio::select! {
                Some(found) = lookups.join_next() => for address in found.unwrap_or_default() {
                    if !known.contains(&address) {
                        known.push(address);
                    }
                },
                () = tokio::time::sleep_until(next), if !known.is_empty() => {
                    let at = turn % known.len();
                    let dial = timeout(DIAL, TcpStream::connect(known[at]));
                    dials.spawn(async move { (dial.await, at) });
                    (turn, next) = (turn + 1, Instant::now() + REDIAL);
                }
                Some(dialled) = dials.join_next() => if let Ok((Ok(Ok(stream)), at)) = dialled {
                    known.rotate_left(at);
                    return Some(stream);
                },
            }
        }
        None
    }
}

fn ends_of(stream: &TcpStream) -> Option<(IpAddr, SocketAddr)> {
    Some((stream.local_addr().ok()?.ip(), stream.peer_addr().ok()?))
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
async fn outage_is_over(ends: (IpAddr, SocketAddr), relay: &mut Addresses, traffic: &Traffic) {
    loop {
        let reads = traffic.reads.load(Relaxed);
        let is_silent = || traffic.reads.load(Relaxed) == reads;
        sleep(SILENCE).await;
        // A lone write is the answer to a ping.
        if is_silent() && traffic.unanswered.load(Relaxed) > 1 {
            let began = Instant::now();
            let second = relay.connect().await;
            let has_moved = second.and_then(|it| ends_of(&it)).is_some_and(|it| it != ends);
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

#[cfg(test)]
mod tests;
