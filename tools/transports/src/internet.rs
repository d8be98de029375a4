//! Machines in network namespaces, joined by tun devices through the lab's bad network. It counts whole IP packets.
//!
//! Machine `n` is at `10.0.0.(n + 1)`. The eight seats come first, and then two servers, in the first two regions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::libc;
use skidline_lab::network::{HEADER_BYTES, LONGEST_DATAGRAM, Lane, Network};
use skidline_lab::plan::Plan;
use skidline_net::now;
use skidline_sync::{Seat, Seats, Time};

pub const SEATS: usize = 8;
pub const SERVERS: [usize; 2] = [SEATS, SEATS + 1];
const MACHINES: usize = SEATS + SERVERS.len();
/// It looks for packets on a timer, so that no sender pays for waking it.
const LOOK: Duration = Duration::from_micros(500);

pub struct Internet {
    launched: Time,
    tuns: [Option<File>; MACHINES],
    /// Each machine's way to a seat, and its way on a leg to or from a server.
    networks: Vec<(Network, Network)>,
    /// When the last packet between two machines is due. A leg keeps its order, as TCP needs.
    last_due: [[Time; MACHINES]; MACHINES],
    under_way: BinaryHeap<Reverse<(Time, usize, Vec<u8>)>>,
}

pub fn address(machine: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, 0, machine as u8 + 1)
}

impl Internet {
    pub fn new(plan: &Plan) -> Internet {
        let mut links = plan.clone();
        let spec = &mut links.scenario.network;
        // A relay needs far more than a scenario's usual uplink. One that is given for a single seat stands.
        spec.uplink_kbit = 1e6;
        spec.region.resize(SEATS, 0);
        spec.region.extend([0, usize::from(spec.delay_ms.len() > 1)]);
        // Two legs together have the jitter and loss of one link.
        let mut legs = links.clone();
        legs.scenario.network.jitter_ms /= 2.0;
        legs.scenario.network.loss /= 2.0;
        let both = |from| (Network::new(&links, from, 0), Network::new(&legs, from, 1));
        Internet {
            launched: now(),
            tuns: Default::default(),
            networks: Seats::first(MACHINES).iter().map(both).collect(),
            last_due: Default::default(),
            under_way: BinaryHeap::new(),
        }
    }

    /// Makes a machine, and moves this thread there, with all that it starts from now on.
    pub fn enter(&mut self, machine: usize) -> Result<()> {
        new_namespace()?;
        self.tuns[machine] = Some(tun().context("no tun device can be made")?);
        shell(&format!(
            "ip link set lo up; ip link set wan addrgenmode none; ip address add {}/24 dev wan
            ip link set wan up; ip route add default dev wan",
            address(machine)
        ))
    }

    /// Carries packets until then, and gives the bytes that each machine sent.
    pub fn run_until(&mut self, end: Time) -> [usize; MACHINES] {
        let (mut sent, mut packet) = ([0; MACHINES], [0; 1500]);
        while now() < end {
            for (from, sent) in sent.iter_mut().enumerate() {
                while let Some(Ok(length)) = self.tuns[from].as_mut().map(|it| it.read(&mut packet))
                {
                    *sent += length;
                    self.send(from, &packet[..length]);
                }
            }
            while self.under_way.peek().is_some_and(|it| it.0.0 <= self.time())
                && let Some(Reverse((_, to, packet))) = self.under_way.pop()
            {
                let _lost = self.tuns[to].as_mut().map(|it| it.write(&packet));
            }
            std::thread::sleep(LOOK);
        }
        sent
    }

    fn time(&self) -> Time {
        Time(0) + (now() - self.launched)
    }

    fn send(&mut self, from: usize, packet: &[u8]) {
        let is_for = |it: &Seat| packet.get(16..20) == Some(&address(it.index()).octets());
        let Some(to) = Seats::first(MACHINES).iter().find(is_for) else { return };
        let length = packet.len().saturating_sub(HEADER_BYTES).min(LONGEST_DATAGRAM);
        let (now, is_leg) = (self.time(), from.max(to.index()) >= SEATS);
        let (link, leg) = &mut self.networks[from];
        let fate = if is_leg {
            link.send_aside(now, packet.len());
            leg.send(now, to, length, Lane::Uplink)
        } else {
            link.send(now, to, length, Lane::Uplink)
        };
        for delivery in fate {
            let due = &mut self.last_due[from][to.index()];
            *due = if is_leg { delivery.due.max(Time(due.0 + 1)) } else { delivery.due };
            self.under_way.push(Reverse((*due, to.index(), packet.into())));
        }
    }
}

/// Makes this thread's machine a home router, and moves the thread to a new one behind it.
pub fn go_behind_a_router(home: usize, is_symmetric: bool) -> Result<()> {
    let ports = if is_symmetric { "fully-random" } else { "" };
    shell(&format!(
        "echo 1 >/proc/sys/net/ipv4/ip_forward
        echo 'table ip home {{
            chain hide {{ type nat hook postrouting priority srcnat; oifname wan masquerade {ports}; }}
            chain own {{ type filter hook input priority filter; iifname wan drop; }}
            chain through {{ type filter hook forward priority filter; iifname wan ct state new drop; }}
        }}' | nft -f -"
    ))?;
    let router = File::open("/proc/thread-self/ns/net")?;
    new_namespace()?;
    shell(&format!(
        "router=/proc/{}/fd/{} lan=192.168.{home}
        ip link add eth type veth peer name lan netns $router
        nsenter --net=$router sh -ec \"ip link set lan addrgenmode none; ip address add $lan.1/24 dev lan; ip link set lan up\"
        ip link set lo up; ip link set eth addrgenmode none; ip address add $lan.2/24 dev eth
        ip link set eth up; ip route add default via $lan.1",
        std::process::id(),
        router.as_raw_fd()
    ))
}

pub fn shell(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

#[allow(unsafe_code)]
fn new_namespace() -> Result<()> {
    // SAFETY: it takes no pointer, and moves only this thread.
    let failed = unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0;
    ensure!(!failed, "a network namespace needs root: {}", io::Error::last_os_error());
    Ok(())
}

#[allow(unsafe_code)]
fn tun() -> io::Result<File> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let mut request = [0; size_of::<libc::ifreq>()];
    request[..3].copy_from_slice(b"wan");
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as i16;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: the request is an `ifreq`'s name and flags, at its full size.
    match unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) } {
        0 => Ok(file),
        _ => Err(io::Error::last_os_error()),
    }
}
