//! A race whose matchmaker has passed on its seats' addresses, so that native seats need no introducer.

use std::collections::BTreeMap;

use skidline_sync::{PublicKey, Roster};

use super::check::Keys;
use super::now;
use super::races::{RaceId, Venue};
use super::wire::Wire;
use crate::meeting::socket_url;
use crate::{Endpoint, Whereabouts};

/// An endpoint's links for one race. They last while this does, or the race's [`Mesh`](crate::Mesh).
pub struct Rendezvous {
    endpoint: Endpoint,
    race: RaceId,
}

impl Endpoint {
    /// Where it can be reached just now, to give a matchmaker. An address at a relay takes two round trips to come.
    pub fn whereabouts(&self) -> Whereabouts {
        self.0.peek(|board| {
            board.note_candidates();
            board.races.home.whereabouts.clone()
        })
    }

    /// Begins at once to link with the `rivals` of `roster`, who must do the same. Make the race's [`Mesh`](crate::Mesh) while this lasts.
    ///
    /// Any other seat, such as a tab, is met at `introducer`, in a room with the race's name. So is a rival whom no check has reached for
    /// 1.5 s. Otherwise that is not called. An endpoint that was opened with an introducer keeps to that one, and to its room.
    pub fn expect(
        &self,
        roster: &Roster,
        rivals: &BTreeMap<PublicKey, Whereabouts>,
        introducer: &str,
    ) -> Rendezvous {
        let race =
            self.0.shared.act(|board| {
                let (own, name) = (board.secret_key().clone(), roster.race());
                board.note_candidates();
                let (id, race) = board.races.add();
                race.venue = Some(Venue { url: socket_url(introducer, name), room: name.into() });
                for key in roster
                    .seats()
                    .iter()
                    .filter_map(|it| roster.key(it))
                    .filter(|it| *it != own.public())
                {
                    match rivals.get(&key) {
                        Some(its) => drop(race.wires.insert(
                            key,
                            Wire::new(now(), Keys::new(&own, &key, name), its.clone()),
                        )),
                        None => race.dialled.push(key),
                    }
                }
                board.races.tick(now());
                id
            });
        self.0.shared.stirred.notify_one();
        Rendezvous { endpoint: self.clone(), race }
    }
}

impl Rendezvous {
    /// Where the rivals are by now. Save them whenever they change, for a restart to [expect](Endpoint::expect).
    pub fn rivals(&self) -> BTreeMap<PublicKey, Whereabouts> {
        self.endpoint.0.peek(|board| {
            let wires = board.races.get(self.race).wires.iter();
            wires.map(|(key, it)| (*key, it.whereabouts().clone())).collect()
        })
    }
}

impl Drop for Rendezvous {
    fn drop(&mut self) {
        self.endpoint.0.peek(|board| board.races.let_go(self.race));
    }
}
