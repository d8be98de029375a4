//! The network interface that is kept in reserve. [`Paths`](super::paths::Paths) says when a link uses it.

use std::io;
use std::net::{IpAddr, UdpSocket};

use str0m::Candidate;

#[derive(Default)]
pub struct Reserve {
    name: Option<String>,
    /// Those that it has just now, up to one for each version of IP.
    pub addresses: Vec<IpAddr>,
    /// Those at its socket, and as servers see that.
    pub candidates: Vec<Candidate>,
}

impl Reserve {
    /// The interface need not be there yet.
    pub fn new(name: Option<String>) -> Reserve {
        Reserve { name, ..Reserve::default() }
    }

    /// Finds its addresses anew, and gives all of them.
    pub fn look(&mut self) -> io::Result<Vec<IpAddr>> {
        let Some(name) = &self.name else { return Ok(Vec::new()) };
        let its = if_addrs::get_if_addrs()?.into_iter().filter(|it| it.name == *name);
        let all = Vec::from_iter(its.map(|it| it.ip()));
        let usable =
            all.iter().copied().filter(|&it| Candidate::host((it, 1).into(), "udp").is_ok());
        let first = |is_ipv4| usable.clone().find(|it| it.is_ipv4() == is_ipv4);
        self.addresses = first(true).into_iter().chain(first(false)).collect();
        Ok(all)
    }

    /// Linux would send from its address by the usual interface. Other systems go by the address.
    pub fn tie(&self, socket: &UdpSocket) -> io::Result<()> {
        let is_its = self.addresses.contains(&socket.local_addr()?.ip());
        match self.name.as_ref().filter(|_| is_its) {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            Some(name) => socket2::SockRef::from(socket).bind_device(Some(name.as_bytes())),
            _ => Ok(()),
        }
    }
}
