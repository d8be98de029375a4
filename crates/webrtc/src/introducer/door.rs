//! Takes connections, and hangs up on some when there are too many.
//!
//! The address that has the most pays, so no client can keep another out by taking every socket.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

const MOST_CALLERS: usize = 10_000;
/// This machine's own address has no such limit, since a proxy's connections all come from there.
const MOST_FOR_ONE_ADDRESS: usize = 256;
/// How many to hang up on when the system has no more sockets. The page's files need some too.
const ELBOW_ROOM: usize = 32;
/// `ENFILE` and `EMFILE`, or `WSAEMFILE` and `WSAENOBUFS`. They have no `ErrorKind`.
const NO_MORE_SOCKETS: [i32; 2] = if cfg!(windows) { [10_024, 10_055] } else { [23, 24] };

pub struct Door {
    listener: TcpListener,
    /// Oldest first. Some may have hung up.
    callers: Vec<Caller>,
}

/// One connection.
#[derive(Clone, Debug)]
pub struct Caller {
    pub address: IpAddr,
    line: Arc<Mutex<Line>>,
}

#[derive(Debug, Default)]
struct Line {
    /// `None` once either end has hung up.
    stream: Option<TcpStream>,
    /// Of the task that serves it.
    waker: Option<Waker>,
    is_in_a_room: bool,
}

/// The end of a [`Caller`] that is read and written.
pub struct Stream(Caller);

impl Door {
    pub fn new(listener: TcpListener) -> Door {
        Door { listener, callers: Vec::new() }
    }

    fn admit(&mut self, caller: Caller) {
        let address = caller.address;
        self.callers.retain(|it| it.line().stream.is_some());
        self.callers.push(caller);
        let its = self.callers.iter().filter(|it| it.address == address).count();
        if its > MOST_FOR_ONE_ADDRESS && !address.is_loopback() {
            self.hang_up_on(address);
        } else if self.callers.len() > MOST_CALLERS {
            self.hang_up_on_the_greediest();
        }
    }

    fn hang_up_on_the_greediest(&mut self) {
        let mut counts = HashMap::<_, usize>::new();
        self.callers.iter().for_each(|it| *counts.entry(it.address).or_default() += 1);
        if let Some((address, _)) = counts.into_iter().max_by_key(|&(_, count)| count) {
            self.hang_up_on(address);
        }
    }

    /// The oldest that is in no room, which is silent or has had its page. Otherwise the newest, so that races go on.
    fn hang_up_on(&mut self, address: IpAddr) {
        let is_its = |it: &Caller| it.address == address;
        let idle = self.callers.iter().position(|it| is_its(it) && !it.line().is_in_a_room);
        if let Some(at) = idle.or_else(|| self.callers.iter().rposition(is_its)) {
            self.callers.remove(at).hang_up();
        }
    }
}

impl Listener for Door {
    type Io = Stream;
    type Addr = Caller;

    async fn accept(&mut self) -> (Stream, Caller) {
        loop {
            match self.listener.accept().await {
                Ok((stream, address)) => {
                    let _ = stream.set_nodelay(true);
                    let caller = Caller::new(address.ip(), stream);
                    self.admit(caller.clone());
                    return (Stream(caller.clone()), caller);
                }
                Err(error) => {
                    if error.raw_os_error().is_some_and(|code| NO_MORE_SOCKETS.contains(&code)) {
                        self.callers.retain(|it| it.line().stream.is_some());
                        (0..ELBOW_ROOM).for_each(|_| self.hang_up_on_the_greediest());
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Caller> {
        Ok(Caller { address: self.listener.local_addr()?.ip(), line: Arc::default() })
    }
}

impl Connected<IncomingStream<'_, Door>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Door>) -> Caller {
        stream.remote_addr().clone()
    }
}

impl Caller {
    fn new(address: IpAddr, stream: TcpStream) -> Caller {
        let address = match address.to_canonical() {
            // Whoever has one address of IPv6 has all that begin with the same 64 bits.
            IpAddr::V6(ip) if !ip.is_loopback() => Ipv6Addr::from(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        };
        Caller {
            address,
            line: Arc::new(Mutex::new(Line { stream: Some(stream), ..Line::default() })),
        }
    }

    pub fn enter_room(&self) {
        self.line().is_in_a_room = true;
    }

    fn hang_up(&self) {
        let line = std::mem::take(&mut *self.line());
        line.waker.into_iter().for_each(Waker::wake);
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Stream {
    fn poll<T>(
        &self,
        context: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut line = self.0.line();
        line.waker = Some(context.waker().clone());
        match &mut line.stream {
            Some(stream) => poll(Pin::new(stream), context),
            None => Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.0.hang_up();
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests;
