//! A relay over TCP or TLS, for a player whose UDP is blocked.
//!
//! A task passes messages between the stream and a socket on loopback, so all else sees one more server that takes UDP.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;
use tokio_rustls::TlsConnector;

/// About half a second of a race. A datagram that had to wait behind more would be of no use.
const MOST_BUFFERED: u32 = 32 * 1024;

/// One connection, which ends when this is dropped.
pub struct Tunnel {
    /// Where to send what is for the server.
    pub mouth: SocketAddr,
    fate: Arc<OnceLock<&'static str>>,
    _alive: oneshot::Sender<()>,
}

/// The work of a [`Tunnel`], for the endpoint's thread.
pub struct Digger {
    socket: UdpSocket,
    server: SocketAddr,
    /// The name that its certificate must have, if it takes TLS.
    name: Option<String>,
    fate: Arc<OnceLock<&'static str>>,
    dropped: oneshot::Receiver<()>,
}

/// Trusts the web's usual roots, and `certificate`.
pub fn tls(certificate: Option<&[u8]>) -> io::Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    certificate.map_or(Ok(()), |it| roots.add(it.into())).map_err(|_| {
        io::Error::new(io::ErrorKind::InvalidInput, "the certificate is not one in DER form")
    })?;
    // Deprecated only for lacking post-quantum ciphers. What is secret here is encrypted already.
    #[allow(deprecated)]
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    Ok(config.with_root_certificates(roots).with_no_client_auth().into())
}

impl Tunnel {
    /// Between `server` and the socket at `local`, and nobody else.
    pub fn new(
        local: SocketAddr,
        server: SocketAddr,
        name: Option<String>,
    ) -> io::Result<(Tunnel, Digger)> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.connect(local)?;
        socket.set_nonblocking(true)?;
        let (fate, (_alive, dropped)) = (Arc::<OnceLock<_>>::default(), oneshot::channel());
        let tunnel = Tunnel { mouth: socket.local_addr()?, fate: fate.clone(), _alive };
        Ok((tunnel, Digger { socket, server, name, fate, dropped }))
    }

    /// Why it has ended, in plain words.
    pub fn fate(&self) -> Option<&'static str> {
        self.fate.get().copied()
    }
}

impl Digger {
    pub async fn run(self, tls: Arc<ClientConfig>) {
        let Digger { socket, server, name, fate, dropped } = self;
        let work = async {
            let stream = connect(server).await.or(Err("it takes no connection"))?;
            let Some(name) = name else { return Ok(carry(stream, socket).await) };
            let name = ServerName::try_from(name).or(Err("no certificate can have its name"))?;
            let stream = TlsConnector::from(tls).connect(name, stream).await.map_err(explain)?;
            Ok(carry(stream, socket).await)
        };
        tokio::select! {
            ended = work => { fate.get_or_init(|| ended.err().unwrap_or("it has hung up")); }
            _ = dropped => {}
        }
    }
}

fn explain(error: io::Error) -> &'static str {
    match error.downcast() {
        Ok(rustls::Error::InvalidCertificate(_)) => "its certificate is not trusted",
        _ => "TLS to it fails",
    }
}

async fn connect(server: SocketAddr) -> io::Result<tokio::net::TcpStream> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    socket.set_send_buffer_size(MOST_BUFFERED)?;
    socket.connect(server).await
}

async fn carry(stream: impl AsyncRead + AsyncWrite, socket: UdpSocket) -> io::Result<()> {
    let (socket, (reader, mut writer)) =
        (tokio::net::UdpSocket::from_std(socket)?, tokio::io::split(stream));
    let up = async {
        let mut message = Vec::with_capacity(2048);
        loop {
            message.clear();
            socket.recv_buf(&mut message).await?;
            message.resize(message.len().next_multiple_of(4), 0);
            writer.write_all(&message).await?;
            writer.flush().await?;
        }
    };
    let down = async {
        let (mut reader, mut message) = (BufReader::new(reader), vec![0; 4]);
        loop {
            reader.read_exact(&mut message[..4]).await?;
            // Each has its length here, less its header: STUN's of 20 bytes, or a channel's of 4.
            let header = if message[0] < 64 { 20 } else { 4 };
            let length = header + usize::from(u16::from_be_bytes([message[2], message[3]]));
            message.resize(length.next_multiple_of(4), 0);
            reader.read_exact(&mut message[4..]).await?;
            let _lost = socket.send(&message[..length]).await;
        }
    };
    tokio::select! { ended = up => ended, ended = down => ended }
}
