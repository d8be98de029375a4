//! `skidline serve`: the page and the introducer, and the one that `host` starts for its link.

use std::io::{BufRead, BufReader, ErrorKind::AddrInUse, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::Weak;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use skidline_net::fresh_key;
use skidline_sync::Hash;
use skidline_terminal::say;
use skidline_webrtc::{Endpoint, IceServer, Introducer, Meeting};

use crate::detached;

/// How long a host's own server outlasts its last visitor.
const IDLE: Duration = Duration::from_secs(15);
/// How often a host looks whether it is still there.
const LOOK: Duration = Duration::from_secs(1);
/// How long whatever has the port gets to show that it is such a server.
const GREETING: Duration = Duration::from_secs(5);
/// A browser shows its kept races only at the address where they were raced. Linux gives out none of these by itself.
const USUAL_PORTS: Range<u16> = 61_000..65_000;
const ANNOUNCEMENT: &str = "The page is at ";
const NOT_BUILT: &str = "the page for browsers is not built: `cargo page` builds it";

#[derive(clap::Args, Clone)]
pub struct ServerArgs {
    /// Where to serve the page and introduce browsers. Port 0 is any that is free [default: the same port each time, on every network]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The folder with the built page [default: the one that `cargo page` makes]
    #[arg(long, value_name = "DIR")]
    page: Option<PathBuf>,
    /// A server that helps WebRTC through routers: stun:HOST:PORT or turn:USER:PASSWORD@HOST:PORT, and `turns:` for TLS. May be repeated.
    // They let WebRTC through home routers; how many more players that connects was not measured. There are none by
    // default, so that no third party is contacted unasked. Give some for races across the internet. See
    // `journal/webrtc.md`, and `docs/browser.md` for which.
    #[arg(long, value_name = "SERVER", value_parser = checked)]
    ice: Vec<String>,
    /// A relay that shares the secret: turn:HOST:PORT, or turns:HOST:PORT for TLS. Each player gets a login that expires. May be repeated.
    // It joins players whose routers allow no direct path. There is none by default, since someone must run it, and each
    // relayed player takes 0.56 Mbit/s of it. Give two for races across the internet. See `journal/ice.md`.
    #[arg(long, value_name = "SERVER", requires = "turn_secret", value_parser = without_login)]
    turn: Vec<String>,
    /// The file with those relays' secret, which is coturn's `static-auth-secret`.
    #[arg(long, value_name = "FILE", requires = "turn")]
    turn_secret: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ServeArgs {
    #[command(flatten)]
    server: ServerArgs,
    /// Exit when nobody has been there for a while.
    // It lets a server outlive a crash of the host that started it, and yet not stay for ever; there is no gain to
    // measure. It is off since a standing server must wait for visitors. Only `host` turns it on, for its own. See
    // "The introducer" in `journal/webrtc.md`.
    #[arg(long, hide = true)]
    until_idle: bool,
    /// The port to try first without `--listen`.
    #[arg(long, hide = true, default_value_t = USUAL_PORTS.start)]
    usual_port: u16,
}

#[derive(clap::Args)]
pub struct LinkArgs {
    /// Make the link point at this `skidline serve`, and start no server here. For friends across the internet.
    // It lets browsers in from beyond the host's own network; that gain was not measured. It is off since someone has
    // to run that server, and is trusted for the page. Give it when friends can't reach this machine. See "The
    // introducer" in `journal/webrtc.md`.
    #[arg(long, value_name = "URL", conflicts_with_all = ["listen", "page", "ice", "turn"], value_parser = http)]
    server: Option<String>,
    /// Give out no link, and let in only those with the ticket.
    // It starts no server, and keeps all seats on iroh, which at 85 to 105 ms stalled 0 to 0.09% where WebRTC stalled
    // 0.3 to 2.4%. It is off since browsers then can't join. Turn it on if all have the program, above all between
    // continents. See `journal/webrtc.md`.
    #[arg(long, conflicts_with_all = ["server", "listen", "page", "ice", "turn"])]
    no_link: bool,
    #[command(flatten)]
    own: ServerArgs,
}

fn checked(text: &str) -> Result<String> {
    Ok(text.parse::<IceServer>().map(|_| text.into())?)
}

fn without_login(text: &str) -> Result<String> {
    ensure!(!text.contains('@'), "leave the login out: it is made from the secret");
    Ok(IceServer::expiring(text, "", "", 0).check().map(|()| text.into())?)
}

pub fn http(text: &str) -> Result<String> {
    let is_http = text.starts_with("http://") || text.starts_with("https://");
    is_http.then(|| text.trim_end_matches('/').into()).context("expected http://... or https://...")
}

impl ServerArgs {
    /// It is beside the program, as when shipped, or beside the program's folder, as in `target`.
    fn page(&self) -> Result<PathBuf> {
        let has_page = |folder: &PathBuf| folder.join("index.html").metadata().is_ok();
        if let Some(folder) = &self.page {
            return Some(folder.clone())
                .filter(has_page)
                .with_context(|| format!("{} has no page", folder.display()));
        }
        let program = std::env::current_exe()?;
        program
            .ancestors()
            .skip(1)
            .take(2)
            .map(|it| it.join("page"))
            .find(has_page)
            .context(NOT_BUILT)
    }

    fn secret(&self) -> Result<Option<String>> {
        let Some(file) = &self.turn_secret else { return Ok(None) };
        let text = skidline_net::read_text(file);
        let text = text.with_context(|| format!("can't read {}", file.display()))?;
        ensure!(!text.trim().is_empty(), "{} has no secret in it", file.display());
        Ok(Some(text.trim().into()))
    }

    /// Each data folder and setting has its own, so that a server which is found there is one like this.
    fn usual_port(&self, data: &Path) -> u16 {
        let page = self.page.as_deref().unwrap_or(Path::new(""));
        let secret = self.turn_secret.iter().map(|it| it.display().to_string());
        let servers = Vec::from_iter(self.ice.iter().chain(&self.turn).cloned().chain(secret));
        let settings = format!("{} {} {}", data.display(), page.display(), servers.join(" "));
        let [low, high, ..] = Hash::of(settings.as_bytes()).0;
        USUAL_PORTS.start + u16::from_le_bytes([low, high]) % USUAL_PORTS.len() as u16
    }

    fn spawn(&self, usual_port: u16) -> Result<Child> {
        let mut command = detached()?;
        command.args(["serve", "--until-idle", &format!("--usual-port={usual_port}")]);
        command.args(self.listen.map(|it| format!("--listen={it}"))).arg("--page");
        command.arg(self.page()?).args(self.ice.iter().map(|server| format!("--ice={server}")));
        command.args(self.turn.iter().map(|server| format!("--turn={server}")));
        self.turn_secret.iter().for_each(|file| _ = command.arg("--turn-secret").arg(file));
        Ok(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?)
    }
}

pub fn serve(ServeArgs { server, until_idle, usual_port }: ServeArgs) -> Result<()> {
    let page = if server.page.is_some() { Some(server.page()?) } else { server.page().ok() };
    let relay_secret = server.secret()?;
    let bare = |url: &String| IceServer { url: url.clone(), ..IceServer::default() };
    let ice_servers = server.ice.iter().map(|it| it.parse());
    let ice_servers = ice_servers.chain(server.turn.iter().map(bare).map(Ok));
    let ice_servers = ice_servers.collect::<Result<_, _>>()?;
    let usual = [usual_port, 0].map(|port| (Ipv4Addr::UNSPECIFIED, port).into());
    let places = server.listen.map_or(usual.into(), |it| vec![it]);
    let listener = TcpListener::bind(&places[..]);
    let listener = listener.with_context(|| format!("can't listen on {}", places[0]))?;
    let url = url_of(listener.local_addr()?);
    match page {
        Some(_) => say!("{ANNOUNCEMENT}{url}"),
        None => say!("Players are introduced at {url}, but {NOT_BUILT}."),
    }
    let until_idle = until_idle.then_some(IDLE);
    Ok(Introducer { page, ice_servers, relay_secret, until_idle }.serve(listener)?)
}

impl LinkArgs {
    /// The address of the link's server, if there is to be a link.
    ///
    /// The host's own is a process apart. It outlives a crash of the host's, so browsers can still reload, and the host come back.
    pub fn start_server(&self, data: &Path) -> Result<Option<String>> {
        let LinkArgs { server: None, no_link: false, own } = self else {
            return Ok(self.server.clone());
        };
        if let (Err(problem), None) = (own.page(), &own.page) {
            say!("There is no link, because {problem}.");
            return Ok(None);
        }
        let port = own.usual_port(data);
        if own.listen.is_none()
            && let Some(url) = server_at((Ipv4Addr::UNSPECIFIED, port).into())?
        {
            return Ok(Some(url));
        }
        let mut child = own.spawn(port)?;
        let mut said = String::new();
        child.stdout.take().map(|it| BufReader::new(it).read_line(&mut said)).transpose()?;
        if let Some(address) = said.trim().strip_prefix(ANNOUNCEMENT) {
            return Ok(Some(address.into()));
        }
        child.stderr.take().map(|mut it| it.read_to_string(&mut said)).transpose()?;
        if let Some(url) = own.listen.map(server_at).transpose()?.flatten() {
            return Ok(Some(url));
        }
        bail!("the link's server did not start: {}", said.trim())
    }

    /// Starts the host's own server again at `address`, whenever `endpoint` has lost it. It may have been killed, or
    /// have ended for want of visitors while the host was paused. If it is still there, the new one finds its port taken.
    pub fn keep_server_up(&self, address: &str, endpoint: Weak<Endpoint>) {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let (None, Some(port)) = (&self.server, port) else { return };
        let ip = self.own.listen.map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.ip());
        let own = ServerArgs { listen: Some((ip, port).into()), ..self.own.clone() };
        thread::spawn(move || {
            loop {
                thread::sleep(LOOK);
                if endpoint.upgrade().is_some_and(|it| !it.is_introduced()) {
                    let _ = own.spawn(port).and_then(|server| Ok(server.wait_with_output()?));
                }
            }
        });
    }
}

/// The server of an earlier host, which stays for as long as anyone waits in it.
fn server_at(address: SocketAddr) -> Result<Option<String>> {
    let url = url_of(address);
    let is_taken = TcpListener::bind(address).is_err_and(|it| it.kind() == AddrInUse);
    Ok((is_taken && has_an_introducer(&url)?).then(|| {
        say!("The link uses the server that is at {url} already, with its own page and --ice.");
        url
    }))
}

fn has_an_introducer(url: &str) -> Result<bool> {
    let visitor = Endpoint::open(fresh_key(), &Meeting::new(url, "porch"))?;
    Ok((0..100).any(|_| {
        thread::sleep(GREETING / 100);
        visitor.is_introduced()
    }))
}

fn url_of(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(own_address());
    }
    format!("http://{address}")
}

/// Where the others on this machine's network reach it.
fn own_address() -> IpAddr {
    // Connecting sends nothing. It only has the system choose a route.
    let routed = UdpSocket::bind("0.0.0.0:0").and_then(|socket| {
        socket.connect("192.0.2.1:9")?;
        Ok(socket.local_addr()?.ip())
    });
    let any = || {
        let addresses = if_addrs::get_if_addrs().ok()?.into_iter().map(|it| it.ip());
        addresses.into_iter().find(|it| it.is_ipv4() && !it.is_loopback())
    };
    routed.ok().or_else(any).unwrap_or(Ipv4Addr::LOCALHOST.into())
}
