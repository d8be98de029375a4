//! On tokio and the system's sockets.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;
pub use std::time::{Instant, SystemTime};

use reqwest::Certificate;
pub use skidline_net::fresh_life;
use tokio::net::{TcpStream, UdpSocket, lookup_host};
pub use tokio::task::JoinSet;
pub use tokio::time::{sleep, timeout};

use crate::client::PATIENCE;
use crate::timing::{PROBES, earliest};

/// A STUN binding request with no attributes (RFC 8489), up to its transaction's name.
const BINDING: [u8; 8] = [0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42];
const BETWEEN_PROBES: Duration = Duration::from_millis(20);

/// An HTTP client that trusts the system's authorities, or else only the certificate in `pem` and those that it has issued.
///
/// It follows no redirect, so that only the server that was asked can answer.
pub fn http_client(pem: Option<&[u8]>) -> reqwest::Result<reqwest::Client> {
    #[allow(
        deprecated,
        reason = "iroh has `ring` already, and the other provider is megabytes of C"
    )]
    let _already_chosen = rustls::crypto::ring::default_provider().install_default();
    let builder = || {
        let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        builder.timeout(PATIENCE).connect_timeout(PATIENCE / 5)
    };
    match pem {
        Some(pem) => match crate::trust::only(pem) {
            Some(tls) => builder().tls_backend_preconfigured(tls).build(),
            // This says what is wrong with it.
            None => builder().tls_certs_only([Certificate::from_der(pem)?]).build(),
        },
        // A system that knows no authority can still speak plain HTTP.
        None => builder().build().or_else(|_| builder().tls_certs_only([]).build()),
    }
}

/// What a task that has ended gave, if one has.
pub fn finished<T: Default + 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    tasks.try_join_next().map(Result::unwrap_or_default)
}

/// The shortest to the relay at `HOST:PORT`, by IPv4 or IPv6. It is by UDP, unless the scheme to use `over_tcp` is given.
pub async fn round_trip(relay: &str, over_tcp: Option<&str>) -> Option<Duration> {
    let is_tcp = over_tcp.is_some();
    let all = Vec::from_iter(lookup_host(relay).await.ok()?);
    let mut probes = JoinSet::new();
    for &to in [true, false].iter().filter_map(|&v4| all.iter().find(|it| it.is_ipv4() == v4)) {
        for probe in 0..PROBES {
            probes.spawn(async move {
                sleep(BETWEEN_PROBES * probe).await;
                if is_tcp { connect(to).await } else { bind(to).await }
            });
        }
    }
    earliest(probes, BETWEEN_PROBES * PROBES).await.into_iter().min()
}

async fn connect(to: SocketAddr) -> Option<Duration> {
    let began = Instant::now();
    TcpStream::connect(to).await.ok().map(|_| began.elapsed())
}

async fn bind(to: SocketAddr) -> Option<Duration> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await.ok()?;
    socket.connect(to).await.ok()?;
    let name: [u8; 12] = std::array::from_fn(|_| fastrand::u8(..));
    let (request, mut answer, began) = ([&BINDING[..], &name].concat(), [0; 576], Instant::now());
    socket.send(&request).await.ok()?;
    socket.recv(&mut answer).await.ok()?;
    // A refusal has come as far as any answer.
    (answer[4..20] == request[4..]).then(|| began.elapsed())
}
