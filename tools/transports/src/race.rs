//! One race: its servers and seats as processes, what they used, and whether its result is right.

use std::io::read_to_string;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::time::ClockId;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_net::now;

use crate::internet::{Internet, SEATS, SERVERS, address, go_behind_a_router, shell};
use crate::seat::Report;

/// By then the seats have met, and the race is under way.
pub const WARM_UP: Duration = Duration::from_secs(15);
const SIGNING: Duration = Duration::from_secs(40);
/// In the race's folder: the race, and when its measurement begins.
pub const ORDERS: &str = "race.json";
pub const CERTIFICATE: &str = "relay.pem";
pub const INTRODUCER_PORT: u16 = 8080;
const SECRET: &str = "known-only-inside-one-race-of-the-benchmark";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Way {
    Bare,
    Udp,
    Iroh,
    Ice,
}

#[derive(Serialize, Deserialize)]
pub struct Race {
    pub scenario: String,
    pub seed: u64,
    pub seconds: u64,
    pub way: Way,
    /// If the seats are behind routers, how many of those are symmetric.
    pub symmetric: Option<usize>,
}

/// Of the mean seat, unless it says otherwise. Shares are in percent.
pub struct Figures {
    pub upload_kbit: f64,
    pub cpu: f64,
    pub stalls: Vec<f64>,
    pub relays_mbit: f64,
    pub relays_cpu: f64,
}

/// They are killed when this is dropped.
#[derive(Default)]
struct Processes(Vec<Child>);

impl Way {
    pub fn passes_routers(self) -> bool {
        matches!(self, Way::Iroh | Way::Ice)
    }
}

impl Race {
    pub fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(Scenario::parse(&self.scenario)?, Seed(self.seed)))
    }

    /// It takes this thread through the race's namespaces, and leaves it there.
    pub fn run(&self) -> Result<Figures> {
        let (plan, folder) = (self.plan()?, tempfile::tempdir()?);
        let (from, span) = (now() + WARM_UP, Duration::from_secs(self.seconds));
        std::fs::write(folder.path().join(ORDERS), serde_json::to_vec(&(self, from.0))?)?;
        let mut internet = Internet::new(&plan);
        let servers = self.start_servers(&mut internet, folder.path())?;
        let mut seats = self.start_seats(&mut internet, folder.path(), &plan)?;

        internet.run_until(from);
        let before = [seats.cpu()?, servers.cpu()?];
        let sent = internet.run_until(from + span);
        let share = |spent: Duration| 100.0 * spent.div_duration_f64(span);
        let [cpu, relays_cpu] = [seats.cpu()? - before[0], servers.cpu()? - before[1]].map(share);
        while seats.0.iter_mut().any(|it| matches!(it.try_wait(), Ok(None))) {
            ensure!(now() < from + span + SIGNING, "the race has not ended");
            internet.run_until(now() + Duration::from_millis(100));
        }

        let kbit = sent.map(|bytes| bytes as f64 / 125.0 / span.as_secs_f64());
        Ok(Figures {
            upload_kbit: mean(&kbit[..SEATS]),
            cpu: cpu / SEATS as f64,
            stalls: if self.way == Way::Bare { Vec::new() } else { seats.stalls_if_agreed()? },
            relays_mbit: kbit[SEATS..].iter().sum::<f64>() / 1000.0,
            relays_cpu,
        })
    }

    fn start_servers(&self, internet: &mut Internet, folder: &Path) -> Result<Processes> {
        let mut servers = Processes::default();
        let (first, has_turn) = (address(SERVERS[0]), self.symmetric.is_some());
        for machine in SERVERS.into_iter().rev() {
            internet.enter(machine)?;
            if self.way == Way::Ice && has_turn {
                let ip = address(machine);
                let turn = format!(
                    "turnserver -n --listening-ip {ip} --relay-ip {ip} --no-cli --no-tls --no-dtls --realm race \
                    --use-auth-secret --static-auth-secret {SECRET} --relay-threads 1 --no-stdout-log \
                    --log-file ./{ip}.log --pidfile {ip}.pid --db {ip}.db"
                );
                servers.start(&turn, folder, Stdio::null())?;
            }
        }
        if self.way == Way::Ice {
            std::fs::write(folder.join("secret"), SECRET)?;
            let mut serve = format!("skidline serve --listen {first}:{INTRODUCER_PORT}");
            if has_turn {
                serve.extend(SERVERS.map(|it| format!(" --turn turn:{}:3478", address(it))));
                serve += " --turn-secret secret";
            }
            servers.start(&serve, folder, Stdio::null())?;
        } else if self.way == Way::Iroh {
            shell(&format!(
                "cd '{}'; openssl req -x509 -newkey ed25519 -nodes -subj /CN=relay -keyout relay.key -out {CERTIFICATE} \
                -addext subjectAltName=IP:{first} -addext basicConstraints=critical,CA:FALSE",
                folder.display()
            ))?;
            let settings = format!(
                "http_bind_addr = '{first}:80'\nenable_quic_addr_discovery = true\nenable_metrics = false\n\
                tls = {{ cert_mode = 'Manual', manual_cert_path = '{CERTIFICATE}', manual_key_path = 'relay.key' }}"
            );
            std::fs::write(folder.join("relay.toml"), settings)?;
            servers.start("iroh-relay --config-path relay.toml", folder, Stdio::null())?;
        }
        Ok(servers)
    }

    fn start_seats(
        &self,
        internet: &mut Internet,
        folder: &Path,
        plan: &Plan,
    ) -> Result<Processes> {
        let mut seats = Processes::default();
        for seat in 0..SEATS {
            internet.enter(seat)?;
            if let Some(symmetric) = self.symmetric {
                go_behind_a_router(seat, seat < symmetric)?;
            }
            if self.way == Way::Bare {
                let (launcher, frames) = (std::process::id(), plan.frames());
                let mut bare = format!("skidline bare-peer {launcher} {frames}");
                bare.extend((0..SEATS).filter(|&it| it != seat).map(|it| format!(" {}", port(it))));
                seats.start(&bare, folder, OwnedFd::from(UdpSocket::bind(port(seat))?).into())?;
            } else {
                seats.start(&format!("transports --seat {seat}"), folder, Stdio::null())?;
            }
        }
        Ok(seats)
    }
}

/// Where a seat is on plain UDP.
pub fn port(seat: usize) -> SocketAddr {
    (address(seat), 7000).into()
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

impl Processes {
    fn start(&mut self, line: &str, folder: &Path, input: Stdio) -> Result<()> {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap_or_default());
        command.args(words).current_dir(folder).stdin(input).stdout(Stdio::piped());
        self.0.push(command.spawn().with_context(|| format!("can't start {line}"))?);
        Ok(())
    }

    fn cpu(&self) -> Result<Duration> {
        let clock = |it: &Child| ClockId::pid_cpu_clock_id(Pid::from_raw(it.id() as i32));
        self.0.iter().map(|it| Ok(Duration::from(clock(it)?.now()?))).sum()
    }

    fn stalls_if_agreed(&mut self) -> Result<Vec<f64>> {
        let mut reports = Vec::<Report>::new();
        for said in self.0.iter_mut().filter_map(|it| it.stdout.take()) {
            let report = serde_json::from_str(&read_to_string(said)?);
            reports.push(report.context("a seat has no result")?);
        }
        ensure!(reports.iter().all(|it| it.result == reports[0].result), "the results differ");
        Ok(reports.iter().map(|it| it.stall).collect())
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for child in &mut self.0 {
            let _ended_already = child.kill().and_then(|()| child.wait());
        }
    }
}
