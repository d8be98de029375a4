//! A party on WebRTC, natively or in a browser.

use std::io;

#[cfg(not(target_arch = "wasm32"))]
use skidline_net::Transport;
use skidline_sync::{MAX_SEATS, PublicKey, Time, Wake};
use skidline_webrtc::Endpoint;

use crate::{Contact, Network};

const BATCH: usize = 32;

/// A [`Network`] over an [`Endpoint`]. Every member opens its own with its key, and with the same [`Meeting`](skidline_webrtc::Meeting).
///
/// Whoever enters the meeting's room is given a link, and so learns the members' addresses. So make the room's name hard to guess.
pub struct OverWebRtc {
    endpoint: Endpoint,
    kept: Vec<PublicKey>,
    #[cfg(not(target_arch = "wasm32"))]
    race: Option<Race>,
}

#[cfg(not(target_arch = "wasm32"))]
struct Race {
    mesh: skidline_webrtc::Mesh,
    roster: skidline_sync::Roster,
    /// How each datagram of the last batch came, if by the mesh.
    batch: Vec<Option<skidline_webrtc::Source>>,
}

impl OverWebRtc {
    /// Takes over the links of `endpoint`.
    pub fn new(endpoint: &Endpoint) -> OverWebRtc {
        endpoint.admit_strangers(MAX_SEATS);
        endpoint.await_newcomers(true);
        OverWebRtc {
            endpoint: endpoint.clone(),
            kept: Vec::new(),
            #[cfg(not(target_arch = "wasm32"))]
            race: None,
        }
    }

    #[cfg(target_arch = "wasm32")]
    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }
}

impl Drop for OverWebRtc {
    fn drop(&mut self) {
        self.endpoint.admit_strangers(0);
        self.endpoint.await_newcomers(false);
        // A goodbye may still be on its way.
        self.kept.iter().for_each(|key| self.endpoint.release(key));
    }
}

impl Network for OverWebRtc {
    fn keep(&mut self, contacts: &[Contact]) {
        let keys = Vec::from_iter(contacts.iter().map(|it| it.key));
        self.kept
            .iter()
            .filter(|it| !keys.contains(it))
            .for_each(|it| self.endpoint.disconnect(it));
        keys.iter().filter(|it| !self.kept.contains(it)).for_each(|it| self.endpoint.connect(*it));
        self.kept = keys;
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn set_race(&mut self, roster: Option<&skidline_sync::Roster>) {
        self.race = roster.map(|it| Race {
            mesh: skidline_webrtc::Mesh::new(&self.endpoint, it),
            roster: it.clone(),
            batch: Vec::new(),
        });
        self.kept.iter().for_each(|it| self.endpoint.connect(*it));
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        #[cfg(not(target_arch = "wasm32"))]
        if let Some(Race { mesh, roster, .. }) = &mut self.race
            && let Some(seat) = roster.seat_of(to).filter(|_| !crate::is_partys(datagram))
        {
            return mesh.send(seat, datagram);
        }
        self.endpoint.send(to, datagram);
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn flush(&mut self) {
        self.race.iter_mut().for_each(|it| it.mesh.flush());
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        let batch = std::iter::from_fn(|| self.endpoint.receive()).take(BATCH);
        let count = batch.map(|it| deliver(&it.bytes, it.at)).count();
        #[cfg(not(target_arch = "wasm32"))]
        if let Some(Race { mesh, batch, .. }) = &mut self.race {
            batch.clear();
            batch.resize(count, None);
            let more = mesh.receive(|it| {
                batch.push(Some(it.source));
                deliver(it.bytes, it.at)
            })?;
            return Ok(more || count == BATCH);
        }
        Ok(count == BATCH)
    }

    /// That is how a mesh knows that its path still works.
    #[cfg(not(target_arch = "wasm32"))]
    fn follow(&mut self, key: &PublicKey, nth: usize) {
        if let Some(Race { mesh, roster, batch }) = &mut self.race
            && let Some((seat, source)) = roster.seat_of(key).zip(batch.get(nth).copied().flatten())
        {
            mesh.follow(seat, source);
        }
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn relayed(&self) -> skidline_sync::Seats {
        self.race.as_ref().map(|it| it.mesh.relayed()).unwrap_or_default()
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn metered(&self) -> Option<(skidline_sync::Seats, u32)> {
        self.race.as_ref()?.mesh.metered()
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        if let Some(Race { mesh, .. }) = &mut self.race {
            return mesh.wait(wake);
        }
        std::thread::sleep(wake.at - skidline_net::now());
        Ok(())
    }

    /// A page can't sleep.
    #[cfg(target_arch = "wasm32")]
    fn wait(&mut self, _: Wake) -> io::Result<()> {
        Ok(())
    }
}
