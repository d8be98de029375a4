//! coturn, introducers and endpoints at addresses of the tests' own network, and its faults.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io::Write;
use std::net::{IpAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use skidline_net::fresh_key;
use skidline_webrtc::{Endpoint, IceServer, Introducer, Meeting};
use tempfile::TempDir;

pub const SECRET: &str = "secret";

pub struct Relay {
    pub ip: IpAddr,
    process: Child,
    pub folder: TempDir,
}

pub fn ip(number: u8) -> IpAddr {
    assert!(std::env::var_os("SKIDLINE_OWN_NETWORK").is_some(), "run it by .ci/relays");
    [198, 51, 100, number].into()
}

pub fn sh(script: String) -> String {
    let output = Command::new("sh").args(["-ec", &script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Drops what matches, until the function that it gives is called.
pub fn cut(what: String) -> impl FnOnce() {
    filter(what + " drop")
}

pub fn filter(rule: String) -> impl FnOnce() {
    let table = format!("inet t{}", skidline_webrtc::random::<8>());
    sh(format!(
        "nft 'table {table} {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}'"
    ));
    move || drop(sh(format!("nft delete table {table}")))
}

/// Gives a function that says how many packets have matched so far.
pub fn count(what: String) -> impl Fn() -> u64 {
    let table = format!("inet t{}", skidline_webrtc::random::<8>());
    sh(format!(
        "nft 'table {table} {{ chain c {{ type filter hook output priority 0; {what} counter; }}; }}'"
    ));
    move || {
        let listed = sh(format!("nft list table {table}"));
        listed.split_whitespace().skip_while(|&it| it != "packets").nth(1).unwrap().parse().unwrap()
    }
}

/// Has `name` stand for these addresses, in this order, and for no others.
pub fn point(name: &str, numbers: &[u8]) {
    static NAMES: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());
    let mut names = NAMES.lock().unwrap();
    names.insert(name.into(), numbers.iter().map(|&it| format!("{} {name}\n", ip(it))).collect());
    // In place and at one length, so that no other test's name is missing for a moment.
    let hosts = format!("{:1000}\n", String::from_iter(names.values().cloned()));
    OpenOptions::new().write(true).open("/etc/hosts").unwrap().write_all(hosts.as_bytes()).unwrap();
}

impl Relay {
    pub fn start(number: u8, flags: &[&str]) -> Relay {
        let (ip, folder) = (ip(number), TempDir::new().unwrap());
        sh(format!(
            "cd {}; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay -keyout key -out cert \
            -addext subjectAltName=IP:{ip} -addext basicConstraints=CA:FALSE; openssl x509 -in cert -outform der -out der",
            folder.path().display()
        ));
        let own = format!(
            "--static-auth-secret {SECRET} -L {ip} -E {ip} -m 1 --cert ./cert --pkey ./key -l stdout --pidfile pid --db db"
        );
        let mut command = Command::new("turnserver");
        command.args(["-c", concat!(env!("CARGO_MANIFEST_DIR"), "/turnserver.conf")]);
        command
            .args(own.split(' '))
            .args(flags)
            .current_dir(&folder)
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let relay = Relay { ip, process: command.spawn().unwrap(), folder };
        let is_up = |_| {
            std::thread::sleep(Duration::from_millis(50));
            IceServer::round_trip(&format!("turn:{ip}"), Duration::from_millis(300)).is_ok()
        };
        assert!((0..600).any(is_up), "coturn does not answer");
        relay
    }

    pub fn login(&self) -> IceServer {
        login(&format!("turn:{}", self.ip))
    }

    /// The ports of the addresses that it has given out.
    pub fn ports(&self) -> Vec<String> {
        let sockets = sh(format!("ss -Huan src {} and 'sport >= 49152'", self.ip));
        let mut ports = Vec::from_iter(
            sockets.lines().flat_map(|it| it.split_whitespace().nth(3)).map(String::from),
        );
        ports.sort();
        ports
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

pub fn login(url: &str) -> IceServer {
    IceServer::expiring(url, SECRET, "ann", UNIX_EPOCH.elapsed().unwrap().as_secs() + 600)
}

/// At an introducer of its own, which has the relays' secret.
pub fn meeting(number: u8, relays: &[&Relay]) -> Meeting {
    let listener = TcpListener::bind((ip(number), 80)).unwrap();
    let ice_servers =
        relays.iter().map(|it| IceServer { url: it.login().url, ..IceServer::default() }).collect();
    let introducer =
        Introducer { ice_servers, relay_secret: Some(SECRET.into()), ..Introducer::default() };
    std::thread::spawn(|| introducer.serve(listener));
    Meeting::new(format!("http://{}", ip(number)), "room")
}

pub fn open(number: u8, hide_address: bool, meeting: &Meeting) -> Endpoint {
    Endpoint::open(
        fresh_key(),
        &Meeting { bind: Some(ip(number)), hide_address, ..meeting.clone() },
    )
    .unwrap()
}

pub fn says(endpoint: &Endpoint, words: &str) -> bool {
    endpoint.troubles().iter().any(|it| it.to_string().contains(words))
}

/// Endpoints that hide behind `servers`, of which their introducer knows nothing.
pub fn hiders<const N: usize>(first: u8, servers: &[IceServer]) -> [Endpoint; N] {
    let meeting = Meeting { ice_servers: servers.into(), ..meeting(first, &[]) };
    std::array::from_fn(|at| open(first + 1 + at as u8, true, &meeting))
}
