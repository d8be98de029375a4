//! The socket everywhere but on Linux, from the standard library alone.
//!
//! With no arrival times from the kernel it must wake for every datagram to time it, which costs CPU.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use super::BATCH;
use crate::{Arrival, now};

pub(super) struct Socket {
    socket: UdpSocket,
    /// Fits any datagram, because Windows reports a cut one as an error.
    buffer: Vec<u8>,
}

impl Socket {
    pub(super) fn new(socket: UdpSocket) -> io::Result<Socket> {
        Ok(Socket { socket, buffer: vec![0; 1 << 16] })
    }

    pub(super) fn send<'a>(&mut self, datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>) {
        for (to, bytes) in datagrams {
            let _lost_if_refused = self.socket.send_to(bytes, to);
        }
    }

    /// Reads one batch, and returns how many datagrams it had.
    pub(super) fn receive(
        &mut self,
        mut deliver: impl FnMut(Arrival<SocketAddr>),
    ) -> io::Result<usize> {
        for count in 0..BATCH {
            match self.socket.recv_from(&mut self.buffer) {
                Ok((len, source)) => {
                    deliver(Arrival { bytes: &self.buffer[..len], at: now(), source })
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(count),
                Err(error) => return Err(error),
            }
        }
        Ok(BATCH)
    }

    pub(super) fn sleep(&mut self, span: Duration, _until_datagram: bool) -> io::Result<()> {
        self.socket.set_read_timeout(Some(span))?;
        self.socket.set_nonblocking(false)?;
        // A datagram, a timeout or an error all end the sleep, and the next read tells them apart.
        let _ = self.socket.peek_from(&mut self.buffer);
        self.socket.set_nonblocking(true)
    }
}
