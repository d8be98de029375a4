//! One player's iroh endpoint, and the thread that runs it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use iroh::defaults::prod;
use iroh::dns::DnsResolver;
use iroh::endpoint::{BindOpts, Connection, presets};
use iroh::tls::CaTlsConfig;
use iroh::{Endpoint, EndpointAddr, RelayMap, RelayMode, RelayUrl, TransportAddr};
use iroh_relay::client::ClientBuilder;
use skidline_net::FOR_THE_PLAYER;
use skidline_sync::SecretKey;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};

use crate::path_guard::PathGuard;
use crate::tunnel::{self, Directory, Mending};
use crate::worker::Worker;
use crate::{detour, punch, quic};

pub(crate) const RACE_ALPN: &[u8] = b"skidline/race/1";
const LOBBY_ALPN: &[u8] = b"skidline/lobby/1";
/// Connections that nobody has taken up yet. Any more are closed, and their owners try again.
const BACKLOG: usize = 16;
const GOODBYE: Duration = Duration::from_millis(500);
const THROTTLING_CHECK: Duration = Duration::from_secs(1);

/// Who introduces the players, and carries the datagrams of pairs that can't reach each other.
///
/// A relay sees only encrypted packets. No other service is ever contacted.
#[derive(Clone, Debug)]
pub enum Relay {
    /// Nobody. It works where players can reach each other directly, as on one LAN.
    None,
    /// The nearest of the public relays that iroh's makers run, with another as its spare.
    Public,
    /// This one.
    At {
        /// Where it is. Holes can be punched only with the help of an `https` one.
        url: RelayUrl,
        /// A root to trust for it, in DER, if it has no certificate from a public authority.
        certificate: Option<Vec<u8>>,
    },
}

impl Relay {
    fn mode(&self) -> RelayMode {
        match self {
            Relay::None => RelayMode::Disabled,
            Relay::Public => RelayMode::Default,
            Relay::At { url, .. } => RelayMode::custom([url.clone()]),
        }
    }

    /// Whether it is run by iroh's makers.
    pub fn is_public(&self) -> bool {
        match self {
            Relay::None => false,
            Relay::Public => true,
            Relay::At { url, .. } => RelayMode::Default.relay_map().contains(url),
        }
    }
}

/// An endpoint whose identity is the player's key. It must outlive its [`Mesh`](crate::Mesh).
pub struct Node {
    pub(crate) endpoint: Endpoint,
    /// Locked by the mesh of the current race.
    pub(crate) racers: Arc<Mutex<mpsc::Receiver<Connection>>>,
    pub(crate) mending: Arc<Mending>,
    guests: Option<mpsc::Receiver<Connection>>,
    relay: Relay,
    spare: Option<RelayUrl>,
    detour_key: iroh::SecretKey,
    /// The tunnel of its detours, if it has a relay.
    detour_proxy: Option<String>,
    /// For a node that hides its address, the only relays that may learn it.
    confidants: Option<RelayMap>,
    runtime: Worker,
}

impl Node {
    /// Binds the sockets and starts a thread.
    ///
    /// Async code may call it too. It blocks for a moment, as [`reach_relay`](Node::reach_relay) does for its
    /// patience, and dropping a node for half a second at most.
    pub fn bind(key: &SecretKey, relay: &Relay) -> io::Result<Node> {
        Node::open(key, relay, None)
    }

    /// A node that talks through `relay` alone, so that no other player learns its address. It has no
    /// UDP socket, and so is never heard directly, even by mistake. The others need not do the same.
    ///
    /// The relay does see the address, so don't let a rival choose it. This node reaches only those
    /// who use the same one, or for [`Relay::Public`] any of the public ones.
    ///
    /// It is not the default, since upload rose from 664-754 to 1,053-1,195 kbit/s, the worst stall at 1% loss from
    /// under 0.5% to 1.3-4.3%, and the race then depends on the relay. Use it among strangers, on a line of over 1
    /// Mbit/s. See "Through the relay alone" in `journal/ranked.md`.
    pub fn bind_relay_only(key: &SecretKey, relay: &Relay) -> io::Result<Node> {
        if let Relay::None = relay {
            return Err(io::Error::other("there is no relay to race through"));
        }
        Node::open(key, relay, Some(relay.mode().relay_map()))
    }

    fn open(key: &SecretKey, relay: &Relay, confidants: Option<RelayMap>) -> io::Result<Node> {
        let runtime = Worker::start()?;
        let mut builder = Endpoint::builder(presets::Minimal)
            .secret_key(iroh::SecretKey::from_bytes(&key.expose_seed()))
            .alpns(vec![RACE_ALPN.into(), LOBBY_ALPN.into()])
            .transport_config(quic::config())
            .hooks(PathGuard)
            .relay_mode(relay.mode());
        let mending = Arc::<Mending>::default();
        let mut detour_proxy = None;
        if !matches!(relay, Relay::None) {
            let resolver = runtime.block_on(async { DnsResolver::new() });
            let directory = Directory::new(resolver.clone());
            let proxy = runtime.block_on(tunnel::open(directory.clone(), mending.clone()))?;
            detour_proxy = Some(runtime.block_on(tunnel::open(directory, Arc::default()))?);
            builder =
                builder.dns_resolver(resolver).proxy_url(proxy.parse().map_err(io::Error::other)?);
        }
        if let Relay::At { certificate, .. } = relay.clone() {
            let roots = CaTlsConfig::default().with_extra_roots(certificate.map(Into::into));
            builder = builder.ca_tls_config(roots);
        }
        if confidants.is_some() {
            builder = builder.clear_ip_transports();
        } else {
            for address in usual_addresses(key) {
                let options = BindOpts::default().set_is_required(address.is_ipv4());
                builder =
                    builder.bind_addr_with_opts(address, options).map_err(io::Error::other)?;
            }
        }
        let endpoint = runtime.block_on(builder.bind()).map_err(io::Error::other)?;
        let [(to_race, racers), (to_lobby, guests)] = [(); 2].map(|()| mpsc::channel(BACKLOG));
        runtime.handle().spawn(accept(endpoint.clone(), to_race, to_lobby));
        runtime.handle().spawn(tell_of_throttling(endpoint.clone(), relay.clone()));
        Ok(Node {
            endpoint,
            racers: Arc::new(Mutex::new(racers)),
            mending,
            guests: Some(guests),
            relay: relay.clone(),
            spare: None,
            detour_key: detour::key_from(key),
            detour_proxy,
            confidants,
            runtime,
        })
    }

    /// Names a second relay, through which a race goes on if the first dies. Call it before [`address`](Node::address).
    ///
    /// It is contacted whenever a seat is silent, and then sees the address of a node that hides too. The first relay's certificate is trusted for it.
    pub fn with_spare_relay(mut self, url: Option<RelayUrl>) -> Node {
        self.spare = url;
        self
    }

    /// The one that it [was given](Node::with_spare_relay), or else for [`Relay::Public`] a public one that is not its own.
    pub fn spare_relay(&self) -> Option<RelayUrl> {
        let (None, Relay::Public) = (&self.spare, &self.relay) else { return self.spare.clone() };
        Some(public_spare(self.endpoint.addr().relay_urls().next()?))
    }

    /// Waits at most `patience` for a relay to take this node on, and says whether one did.
    pub fn reach_relay(&self, patience: Duration) -> bool {
        self.runtime.block_on(async { timeout(patience, self.endpoint.online()).await.is_ok() })
    }

    /// What others need to reach it. Its `id` is the player's public key.
    ///
    /// With [`Relay::Public`], call [`reach_relay`](Node::reach_relay) first.
    pub fn address(&self) -> EndpointAddr {
        let mut address = self.endpoint.addr();
        for decoy in punch::DECOYS {
            address.addrs.remove(&TransportAddr::Ip(decoy.into()));
        }
        if self.detour_proxy.is_some() {
            address.addrs.extend(detour::marks(self.detour_key.public(), self.spare_relay()));
        }
        match &self.relay {
            // The endpoint names its relay only once it has got through, which may be too late.
            Relay::At { url, .. } => address.with_relay_url(url.clone()),
            Relay::None | Relay::Public => address,
        }
    }

    /// For a game's own lobby: connects to another node, which gets the other end from
    /// [`guests`](Node::guests).
    ///
    /// Under heavy loss this node may itself close the connection as it opens. Visit again then.
    pub fn visit(
        &self,
        host: EndpointAddr,
    ) -> impl Future<Output = io::Result<Connection>> + use<> {
        let (endpoint, host) = (self.endpoint.clone(), self.safe_to_dial(host));
        async move { endpoint.connect(host, LOBBY_ALPN).await.map_err(io::Error::other) }
    }

    /// The connections of nodes that [`visit`](Node::visit) this one. Only the first call gets them.
    pub fn guests(&mut self) -> Option<mpsc::Receiver<Connection>> {
        self.guests.take()
    }

    /// Whether it was made by [`bind_relay_only`](Node::bind_relay_only).
    pub fn is_relay_only(&self) -> bool {
        self.confidants.is_some()
    }

    pub(crate) fn relays(&self) -> RelayMap {
        self.relay.mode().relay_map()
    }

    /// A rival could name a relay of its own, only to see who connects to it.
    pub(crate) fn safe_to_dial(&self, mut address: EndpointAddr) -> EndpointAddr {
        address.addrs.retain(|it| it.is_relay() || it.is_ip());
        if let Some(confidants) = &self.confidants {
            address
                .addrs
                .retain(|it| matches!(it, TransportAddr::Relay(url) if confidants.contains(url)));
        }
        address
    }

    /// None if this node has no relay, or hides its address from that one.
    pub(crate) fn detour_through(&self, url: RelayUrl) -> Option<ClientBuilder> {
        let is_safe = self.spare.as_ref() == Some(&url)
            || self.confidants.as_ref().is_none_or(|it| it.contains(&url));
        let proxy = self.detour_proxy.as_ref().filter(|_| is_safe)?.parse().ok()?;
        let resolver = self.endpoint.dns_resolver().ok()?.clone();
        let relay = ClientBuilder::new(url, self.detour_key.clone(), resolver);
        Some(relay.tls_client_config(self.endpoint.tls_config().clone()).proxy_url(proxy))
    }

    /// Where to run a lobby's tasks. They share one thread with the race's links, and must not block.
    pub fn runtime(&self) -> &Handle {
        self.runtime.handle()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.runtime.block_on(async { timeout(GOODBYE, self.endpoint.close()).await });
    }
}

/// The nearest to `home` of the others.
fn public_spare(home: &RelayUrl) -> RelayUrl {
    let (east, west) = (prod::default_na_east_relay().url, prod::default_na_west_relay().url);
    if *home == east || *home == prod::default_ap_relay().url { west } else { east }
}

/// A key has the same port in each process, if that is free. With no relay, two players who have
/// each restarted know only where the other's first process was.
fn usual_addresses(key: &SecretKey) -> Vec<SocketAddr> {
    let [high, low, ..] = key.public().0;
    let port = 0xc000 | u16::from_be_bytes([high, low]);
    let any = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()];
    any.map(|ip| SocketAddr::new(ip, port))
        .into_iter()
        .filter(|it| UdpSocket::bind(it).is_ok())
        .collect()
}

/// A relay throttles by not reading, which to the race looks like rivals who are slow to answer.
async fn tell_of_throttling(endpoint: Endpoint, relay: Relay) {
    let name = match relay {
        Relay::None => return,
        Relay::Public => "the public relay".into(),
        Relay::At { url, .. } => format!("the relay at {url}"),
    };
    let mut told = 0;
    loop {
        sleep(THROTTLING_CHECK).await;
        let times = endpoint.metrics().socket.relay_conns_ratelimited.get();
        if std::mem::replace(&mut told, times) < times {
            tracing::warn!(
                target: FOR_THE_PLAYER,
                "{name} limits how fast you may send, so a race through it may stall or get no result. Use a relay with a higher limit"
            );
        }
    }
}

async fn accept(
    endpoint: Endpoint,
    race: mpsc::Sender<Connection>,
    lobby: mpsc::Sender<Connection>,
) {
    while let Some(incoming) = endpoint.accept().await {
        let (race, lobby) = (race.clone(), lobby.clone());
        tokio::spawn(async move {
            if let Ok(connection) = incoming.await {
                let queue = if connection.alpn() == RACE_ALPN { race } else { lobby };
                let _ = queue.try_send(connection);
            }
        });
    }
}
