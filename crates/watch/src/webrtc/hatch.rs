//! What stands between a racer's node and its spectators' endpoint.
//!
//! Spectators can keep that endpoint busy, and the node's thread must never wait for it. So a [`Booth`](super::Booth)
//! only puts things through a hatch, and a porter deals with the endpoint. Natively that has a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use skidline_sync::PublicKey;

use super::{Channels, MOST_WAITING};
use crate::{Address, Carrier};

/// Whatever finds no room, either way, is lost.
pub struct Hatch {
    errands: SyncSender<Errand>,
    datagrams: Receiver<(Address, Vec<u8>)>,
    notes: Receiver<(PublicKey, Vec<u8>)>,
    is_introduced: Arc<AtomicBool>,
    /// A page has one thread, and its browser looks after the connections.
    #[cfg(target_arch = "wasm32")]
    porter: Porter,
}

enum Errand {
    Send(Address, Vec<u8>),
    Post(PublicKey, Vec<u8>),
}

struct Porter {
    channels: Channels,
    errands: Receiver<Errand>,
    datagrams: SyncSender<(Address, Vec<u8>)>,
    notes: SyncSender<(PublicKey, Vec<u8>)>,
    is_introduced: Arc<AtomicBool>,
}

impl Hatch {
    pub fn to(channels: Channels) -> std::io::Result<Hatch> {
        let (errands, datagrams, notes) =
            (sync_channel(MOST_WAITING), sync_channel(MOST_WAITING), sync_channel(MOST_WAITING));
        let is_introduced = Arc::<AtomicBool>::default();
        let porter = Porter {
            channels,
            errands: errands.1,
            datagrams: datagrams.0,
            notes: notes.0,
            is_introduced: is_introduced.clone(),
        };
        #[cfg(not(target_arch = "wasm32"))]
        std::thread::Builder::new().name("feed".into()).spawn(|| porter.serve())?;
        Ok(Hatch {
            errands: errands.0,
            datagrams: datagrams.1,
            notes: notes.1,
            is_introduced,
            #[cfg(target_arch = "wasm32")]
            porter,
        })
    }

    pub fn is_introduced(&self) -> bool {
        self.is_introduced.load(Relaxed)
    }

    pub fn post(&mut self, to: PublicKey, letter: Vec<u8>) {
        self.hand_over(Errand::Post(to, letter));
    }

    /// The next letter that is too short to be a datagram.
    pub fn note(&self) -> Option<(PublicKey, Vec<u8>)> {
        self.notes.try_recv().ok()
    }

    fn hand_over(&mut self, errand: Errand) {
        let _lost = self.errands.try_send(errand);
        #[cfg(target_arch = "wasm32")]
        if let Ok(errand) = self.porter.errands.try_recv() {
            self.porter.run(errand);
        }
    }
}

impl Carrier for Hatch {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        self.hand_over(Errand::Send(to, datagram.into()));
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        #[cfg(target_arch = "wasm32")]
        self.porter.fetch();
        self.datagrams.try_recv().ok()
    }

    fn reaches(&self, address: Address) -> bool {
        matches!(address, Address::Key(_))
    }
}

impl Porter {
    /// Until the hatch is dropped.
    #[cfg(not(target_arch = "wasm32"))]
    fn serve(mut self) {
        use std::sync::mpsc::RecvTimeoutError;
        // A racer reads its spectators' datagrams once in a beat.
        const ROUND: std::time::Duration = std::time::Duration::from_millis(16);
        loop {
            match self.errands.recv_timeout(ROUND) {
                Ok(errand) => self.run(errand),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            self.fetch();
        }
    }

    fn run(&mut self, errand: Errand) {
        match errand {
            Errand::Send(to, datagram) => self.channels.send(to, &datagram),
            Errand::Post(to, letter) => self.channels.endpoint.post(to, letter),
        }
    }

    /// It stops when the hatch is full, so a flood waits in the endpoint, where peers take turns.
    fn fetch(&mut self) {
        self.is_introduced.store(self.channels.endpoint.is_introduced(), Relaxed);
        while self.channels.receive().is_some_and(|it| self.datagrams.try_send(it).is_ok()) {}
        self.channels.notes.drain(..).for_each(|note| _ = self.notes.try_send(note));
    }
}
