//! What a peer needs from a network: unreliable datagrams to seats, and a way to sleep.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use skidline_sync::{Roster, Seat, Seats, Time, Wake};

/// The `tracing` target of warnings that name a cause which the race can't see, such as a relay that throttles.
/// They are rare and in plain words, so a game may show them as they are.
pub const FOR_THE_PLAYER: &str = "skidline::player";
/// How long a transport that dials tries to reach a seat at all, before it [warns](FOR_THE_PLAYER) that there is no path.
pub const PATH_PATIENCE: Duration = Duration::from_secs(7);

/// A datagram as it came in. Nothing about it is trusted yet.
#[derive(Clone, Copy, Debug)]
pub struct Arrival<'a, Source> {
    /// Its content.
    pub bytes: &'a [u8],
    /// When it reached the machine, by [`now`](crate::now). That may be well before it is read.
    pub at: Time,
    /// Where it seems to come from.
    pub source: Source,
}

/// Carries datagrams between seats. It may lose, repeat, reorder and damage them.
///
/// Only [`wait`](Transport::wait) blocks. A datagram that can't be sent is lost, not an error.
pub trait Transport {
    /// Where a datagram came from, such as a socket address.
    type Source: Copy;

    /// Says which race it carries, before any other call. A wrapper round [`Udp`](crate::Udp) passes this on.
    fn introduce(&mut self, _roster: &Roster) {}

    /// Queues a datagram.
    fn send(&mut self, to: Seat, datagram: &[u8]);

    /// Sends what is queued, in order.
    fn flush(&mut self);

    /// Hands one small batch of datagrams to `deliver`, and says whether more may be waiting.
    fn receive(&mut self, deliver: impl FnMut(Arrival<Self::Source>)) -> io::Result<bool>;

    /// The newest authentic datagram of `seat` seems to come from `source`. A cheater can forge that, so send there
    /// only once the seat is known to receive there.
    fn follow(&mut self, seat: Seat, source: Self::Source);

    /// Tells `locate` the address of each seat, and also sends to any other that it gives, until the
    /// next call. A transport that finds seats by itself needn't.
    fn relocate(&mut self, _locate: impl FnMut(Seat, Option<SocketAddr>) -> Option<SocketAddr>) {}

    /// The seats whose links pass something with a limit of its own, such as a relay, and the kbit/s of that which
    /// [snapshots may take](skidline_sync::Node::limit_snapshots). It is asked at each tick, and a wrapper passes it on.
    fn metered(&self) -> Option<(Seats, u32)> {
        None
    }

    /// The seats that it reaches through a relay just now, for the [`Summary`](skidline_sync::Summary). A wrapper passes it on.
    fn relayed(&self) -> Seats {
        Seats::default()
    }

    /// Sleeps until `wake` says. It may return early, as it does on a signal.
    fn wait(&mut self, wake: Wake) -> io::Result<()>;
}
