//! The socket: as many datagrams in each system call as the system allows, and when they arrived.
//!
//! The kernel's arrival times are what lets a peer sleep through arrivals and still measure its links
//! exactly. Only Linux gives them. Without them a peer wakes for every datagram, which costs CPU.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, UNIX_EPOCH};

use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use rustix::event::{PollFd, PollFlags, poll};
use skidline_sync::Time;

use super::LONGEST;
use crate::{Arrival, now};

/// Room for two datagrams from each peer. Every place is prepared at every read, whether or not it is filled.
const BATCH: usize = if BATCH_SIZE > 16 { 16 } else { BATCH_SIZE };
/// One byte longer than any good datagram, so that a cut one shows. To Windows that is an error.
const BUFFER: usize = if cfg!(windows) { 1 << 16 } else { LONGEST + 1 };
/// The kernel grants less if its own limit is lower.
const RECEIVE_QUEUE_BYTES: usize = 1 << 20;
/// How late `poll` may end where it counts in milliseconds: it rounds up, then waits for a tick.
const POLL_ERROR: Duration = Duration::from_millis(if cfg!(target_os = "linux") { 0 } else { 2 });

pub(super) struct Socket {
    socket: UdpSocket,
    /// `None` where there are no batches, or an option is missing that `quinn_udp` insists on.
    batches: Option<UdpSocketState>,
    buffers: Box<[[u8; BUFFER]; BATCH]>,
    /// Whether the last datagram came with its time of arrival.
    stamped: bool,
    /// When the queue was last seen empty: whatever is in it came later.
    emptied: Time,
}

impl Socket {
    /// Every option is a help, and none is needed.
    pub(super) fn new(socket: UdpSocket) -> Socket {
        let batches = (BATCH > 1).then(|| UdpSocketState::new((&socket).into()).ok()).flatten();
        let _ = rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_QUEUE_BYTES);
        #[cfg(any(target_os = "linux", target_os = "android"))]
        {
            use nix::sys::socket::{setsockopt, sockopt};
            // `quinn_udp` has the kernel join datagrams, which would take buffers of 64 KiB.
            let _ = setsockopt(&socket, sockopt::UdpGroSegment, &false);
            // It also has it say more of each than is needed here, at the cost of looking up a route.
            let _ = setsockopt(&socket, sockopt::Ipv4PacketInfo, &false);
            let _ = setsockopt(&socket, sockopt::IpRecvTos, &false);
        }
        let (buffers, stamped) = (Box::new([[0; BUFFER]; BATCH]), cfg!(target_os = "linux"));
        Socket { socket, batches, buffers, stamped, emptied: now() }
    }

    pub(super) fn send<'a>(&self, datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>) {
        for (to, bytes) in datagrams {
            if let Err(error) = self.socket.send_to(bytes, to) {
                tracing::debug!(target: "skidline", %error, %to, "a datagram was not sent");
            }
        }
    }

    /// Reads one batch. Returns how many datagrams it had, and whether more may be waiting.
    pub(super) fn receive(
        &mut self,
        mut deliver: impl FnMut(Arrival<SocketAddr>),
    ) -> io::Result<(usize, bool)> {
        let (before, floor) = (now(), self.emptied);
        let mut slices = self.buffers.each_mut().map(|buffer| IoSliceMut::new(buffer));
        let mut details = [RecvMeta::default(); BATCH];
        let read = match &self.batches {
            Some(batches) => batches.recv((&self.socket).into(), &mut slices, &mut details),
            None => self.socket.recv_from(&mut slices[0]).map(|(len, source)| {
                (details[0].len, details[0].addr) = (len, source);
                1
            }),
        };
        let count = read.inspect_err(|_| self.emptied = before)?;
        let (now, wall) = (now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        for (bytes, about) in slices.iter().zip(&details).take(count) {
            self.stamped = about.timestamp.is_some();
            // The kernel stamps by the wall clock, which can be set: hence the floor.
            let age = about.timestamp.map_or(Duration::ZERO, |stamp| wall.saturating_sub(stamp));
            let at = (now - age).max(floor);
            deliver(Arrival { bytes: &bytes[..about.len], at, source: about.addr });
        }
        let more = count == BATCH || self.batches.is_none();
        if !more {
            self.emptied = before;
        }
        Ok((count, more))
    }

    pub(super) fn sleep(&self, span: Duration, until_datagram: bool) -> io::Result<()> {
        let due = now() + span;
        let mut watched = [PollFd::new(&self.socket, PollFlags::IN)];
        let watched = &mut watched[..usize::from(until_datagram || !self.stamped)];
        let timeout = span.saturating_sub(POLL_ERROR).try_into().ok();
        if poll(watched, timeout.as_ref())? == 0 && !POLL_ERROR.is_zero() {
            // This has a finer timer.
            std::thread::sleep(due - now());
        }
        Ok(())
    }
}
