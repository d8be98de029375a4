//! The Linux socket: a batch of datagrams in each system call, with the kernel's arrival times.
//!
//! Those times are what lets a peer sleep through arrivals and still measure its links exactly.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg, sendmmsg,
    setsockopt, sockopt,
};
use nix::sys::time::TimeSpec;
use skidline_sync::Time;

use super::{BATCH, LONGEST};
use crate::{Arrival, now};

/// The kernel grants less if its own limit is lower.
const RECEIVE_QUEUE_BYTES: usize = 1 << 20;

pub(super) struct Socket {
    socket: UdpSocket,
    sending: MultiHeaders<SockaddrStorage>,
    addresses: Vec<Option<SockaddrStorage>>,
    receiving: MultiHeaders<SockaddrStorage>,
    /// One byte longer than any good datagram, so that a cut one shows.
    buffers: Box<[[u8; LONGEST + 1]; BATCH]>,
    /// When the queue was last seen empty: whatever is in it came later.
    emptied: Time,
}

// SAFETY: only the headers' raw pointers keep it from being `Send`. Those point into the headers' own
// boxes, or are set anew by each call before the kernel reads them.
#[allow(unsafe_code)]
unsafe impl Send for Socket {}

impl Socket {
    pub(super) fn new(socket: UdpSocket) -> io::Result<Socket> {
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_QUEUE_BYTES)?;
        Ok(Socket {
            socket,
            sending: MultiHeaders::preallocate(BATCH, None),
            addresses: Vec::new(),
            receiving: MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(TimeSpec))),
            buffers: Box::new([[0; LONGEST + 1]; BATCH]),
            emptied: now(),
        })
    }

    pub(super) fn send<'a>(&mut self, datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>) {
        let mut slices = Vec::with_capacity(datagrams.size_hint().0);
        let addresses = &mut self.addresses;
        addresses.clear();
        for (to, bytes) in datagrams {
            addresses.push(Some(to.into()));
            slices.push([IoSlice::new(bytes)]);
        }
        let mut done = 0;
        while done < slices.len() {
            let (fd, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
            let sent =
                sendmmsg(fd, &mut self.sending, &slices[done..], &addresses[done..], [], flags);
            // An error is about the first datagram alone: one bad address must not silence the rest.
            done += sent.map_or(0, Iterator::count).max(1);
        }
    }

    /// Reads one batch, and returns how many datagrams it had.
    pub(super) fn receive(
        &mut self,
        mut deliver: impl FnMut(Arrival<SocketAddr>),
    ) -> io::Result<usize> {
        let (before, floor) = (now(), self.emptied);
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let fd = self.socket.as_raw_fd();
        let messages = recvmmsg(fd, &mut self.receiving, &mut slices, MsgFlags::empty(), None);
        let messages = messages.inspect_err(|_| self.emptied = before)?;
        let (now, wall) = (now(), SystemTime::now());
        let mut count = 0;
        for message in messages {
            count += 1;
            let Some(source) = message.address.as_ref().and_then(socket_address) else { continue };
            // The kernel stamps by the wall clock, which can be set: hence the floor.
            let age = stamp(&message).and_then(|stamp| wall.duration_since(stamp).ok());
            let at = (now - age.unwrap_or_default()).max(floor);
            deliver(Arrival { bytes: message.iovs().next().unwrap_or_default(), at, source });
        }
        if count < BATCH {
            self.emptied = before;
        }
        Ok(count)
    }

    pub(super) fn sleep(&self, span: Duration, until_datagram: bool) -> io::Result<()> {
        let mut watched = [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)];
        ppoll(&mut watched[..usize::from(until_datagram)], Some(span.into()), None)?;
        Ok(())
    }
}

fn stamp(message: &RecvMsg<SockaddrStorage>) -> Option<SystemTime> {
    message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(at) => SystemTime::UNIX_EPOCH.checked_add(at.into()),
        _ => None,
    })
}

fn socket_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
    v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))
}
