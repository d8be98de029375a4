//! One socket as a transport uses it: a queue on the way out, probes set apart on the way in, and sleep.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use skidline_sync::{Time, Wake};

use super::LONGEST;
use super::probe::Probe;
use super::socket::Socket;
use crate::{Arrival, now};

/// This many datagrams between two sleeps is a flood.
const FLOOD: usize = 64;
/// The longest sleep in a flood, so that the kernel's queue doesn't fill and drop honest datagrams.
const FLOOD_SLEEP: Duration = Duration::from_millis(3);
/// How long to sleep lightly after a flood was last seen.
const FLOOD_MEMORY: Duration = Duration::from_secs(1);
/// A failed read may have good datagrams behind it. After this many in a row, the rest wait for a short sleep.
const MOST_FAILED_READS: usize = 64;

pub struct Port {
    socket: Socket,
    /// The address that a frozen process had, until this one has it or has heard somebody elsewhere.
    wanted: Option<SocketAddr>,
    /// The queued datagrams, end to end.
    outgoing: Vec<u8>,
    /// The destination and the end in `outgoing` of each.
    queued: Vec<(SocketAddr, usize)>,
    received_since_sleep: usize,
    flooded_until: Time,
    /// The reads that have failed since the last good one, or the last sleep.
    failed_reads: usize,
}

impl Port {
    pub fn new(socket: UdpSocket) -> io::Result<Port> {
        socket.set_nonblocking(true)?;
        Ok(Port {
            wanted: crate::seat_socket::take_wanted(socket.local_addr()?),
            socket: Socket::new(socket),
            outgoing: Vec::new(),
            queued: Vec::new(),
            received_since_sleep: 0,
            flooded_until: Time(0),
            failed_reads: 0,
        })
    }

    /// Somebody has been heard here, so the socket is kept.
    pub fn settle(&mut self) {
        self.wanted = None;
    }

    pub fn queue(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.outgoing.extend_from_slice(datagram);
        self.queued.push((to, self.outgoing.len()));
    }

    pub fn send_probe(&mut self, to: SocketAddr, probe: Probe) {
        self.socket.send([(to, &probe.datagram()[..])].into_iter());
    }

    pub fn flush(&mut self) {
        let mut start = 0;
        self.socket.send(
            self.queued
                .drain(..)
                .map(|(to, end)| (to, &self.outgoing[std::mem::replace(&mut start, end)..end])),
        );
        self.outgoing.clear();
    }

    /// Reads one batch, and adds its probes to `probes`. Says whether more may be waiting.
    pub fn receive(
        &mut self,
        probes: &mut Vec<(SocketAddr, Probe)>,
        mut deliver: impl FnMut(Arrival<SocketAddr>),
    ) -> io::Result<bool> {
        if let Some(Ok(socket)) = self.wanted.map(UdpSocket::bind) {
            socket.set_nonblocking(true)?;
            (self.socket, self.wanted) = (Socket::new(socket), None);
        }
        let read = self.socket.receive(|arrival| match Probe::parse(arrival.bytes) {
            Some(probe) => probes.push((arrival.source, probe)),
            None if arrival.bytes.len() <= LONGEST => deliver(arrival),
            None => {}
        });
        match read {
            Ok((count, more)) => {
                self.received_since_sleep += count;
                self.failed_reads = 0;
                Ok(more)
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) if is_passing(&error) => {
                self.failed_reads += 1;
                Ok(self.failed_reads < MOST_FAILED_READS)
            }
            Err(error) => Err(error),
        }
    }

    pub fn wait(&mut self, wake: Wake) -> io::Result<()> {
        let now = now();
        if std::mem::take(&mut self.received_since_sleep) >= FLOOD {
            self.flooded_until = now + FLOOD_MEMORY;
        }
        let mut span = wake.at - now;
        if now < self.flooded_until {
            span = span.min(FLOOD_SLEEP);
        }
        if span.is_zero() {
            return Ok(());
        }
        if std::mem::take(&mut self.failed_reads) >= MOST_FAILED_READS {
            // What it can't read would wake it at once.
            std::thread::sleep(span.min(FLOOD_SLEEP));
            return Ok(());
        }
        match self.socket.sleep(span, wake.on_datagram) {
            Err(error) if !is_passing(&error) => Err(error),
            _ => Ok(()),
        }
    }
}

/// Anything but a socket that is gone or misused. Each system has errors of its own for a signal, for
/// want of buffers, and for the ICMP echo of an earlier datagram, which anyone can forge.
fn is_passing(error: &io::Error) -> bool {
    use rustix::io::Errno;
    let fatal = [Errno::BADF, Errno::NOTSOCK, Errno::FAULT, Errno::INVAL];
    Errno::from_io_error(error).is_some_and(|it| !fatal.contains(&it))
}
