//! A closed party on any transport that a race could use.

use std::io;

use skidline_net::Transport;
use skidline_sync::{PublicKey, Seat, Time, Wake};

use crate::{Invitation, Network};

/// A [`Network`] over a [`Transport`], such as a platform's own, for a [closed](Invitation::closed) party.
///
/// What the transport calls a seat is a member's place in the invitation's list, whichever of them race.
pub struct OverTransport<T: Transport> {
    transport: T,
    invitation: Invitation,
    batch: Vec<T::Source>,
}

impl<T: Transport> OverTransport<T> {
    /// Takes over a transport that reaches the members of `invitation`.
    pub fn new(transport: T, invitation: &Invitation) -> Self {
        OverTransport { transport, invitation: invitation.clone(), batch: Vec::new() }
    }

    fn seat(&self, key: &PublicKey) -> Option<Seat> {
        Seat::new(self.invitation.position(key)?)
    }
}

impl<T: Transport> Network for OverTransport<T> {
    /// The transport carries the party's list, whichever race is on.
    fn introduce(&mut self, _: &Invitation, _: &PublicKey) {
        self.invitation.roster().iter().for_each(|it| self.transport.introduce(it));
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        self.seat(to).inspect(|&seat| self.transport.send(seat, datagram));
    }

    fn flush(&mut self) {
        self.transport.flush();
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        self.batch.clear();
        self.transport.receive(|arrival| {
            self.batch.push(arrival.source);
            deliver(arrival.bytes, arrival.at);
        })
    }

    fn follow(&mut self, key: &PublicKey, nth: usize) {
        if let Some((seat, &source)) = self.seat(key).zip(self.batch.get(nth)) {
            self.transport.follow(seat, source);
        }
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.transport.wait(wake)
    }
}
