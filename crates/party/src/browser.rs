//! A party in a page, which has no threads: each poll runs it.

use std::cell::{RefCell, RefMut};
use std::time::Duration;

use skidline_sync::{Game, SecretKey, Time};
use skidline_webrtc::{Player, now, random};

use crate::{Contact, Core, Error, Event, Invitation, Network, Options, OverWebRtc, Party};

/// The least time between two ticks, and the most that one spends reading.
const TICK: Duration = Duration::from_millis(10);

pub struct Driver {
    core: RefCell<Core>,
    network: OverWebRtc,
    ticked: Time,
}

impl Party {
    /// Founds a party, which anyone with its [`invitation`](Party::invitation) may join. It can race at once, alone.
    pub fn host(key: SecretKey, options: Options, network: OverWebRtc) -> Result<Party, Error> {
        let host = Contact { key: key.public(), address: network.address() };
        let core = Core::host(key, Invitation::open(random().0, host), options, random().0, now())?;
        Ok(Party(Driver { core: core.into(), network, ticked: Time(0) }))
    }

    /// Joins a party. After a reload the same key and invitation bring a member back, the host too, and into its race if that is still on.
    pub fn join(
        key: SecretKey,
        invitation: &Invitation,
        options: Options,
        network: OverWebRtc,
    ) -> Result<Party, Error> {
        let core = Core::join(key, invitation.clone(), options, random().0, now())?;
        Ok(Party(Driver { core: core.into(), network, ticked: Time(0) }))
    }

    /// Starts this player's end of the race, after [`Event::Go`]. Make `game` from the [`Start`](crate::Start) alone.
    ///
    /// Once the player is done, [hand it back](Party::end_race).
    pub fn race<G: Game>(&mut self, game: G) -> Result<Player<G>, Error> {
        let setup = self.0.core().take_setup()?;
        let player = Player::start(game, setup, self.0.network.endpoint());
        let mut player = player.inspect_err(|_| self.0.core().end_race())?;
        if self.0.core().has_seen_spikes() {
            player.recall_spikes();
        }
        Ok(player)
    }

    /// Drops the race's player, so that this member can be ready for the next.
    pub fn end_race<G: Game>(&mut self, _player: Player<G>) {
        self.0.core().end_race();
    }
}

impl Driver {
    pub fn core(&self) -> RefMut<'_, Core> {
        self.core.borrow_mut()
    }

    pub fn poll(&mut self) -> Option<Event> {
        if now() - self.ticked >= TICK {
            self.tick();
        }
        self.core().poll()
    }

    /// A page's player has the endpoint to itself, so the party can't tell.
    pub fn is_lent(&self) -> bool {
        false
    }

    fn tick(&mut self) {
        let (core, began) = (self.core.get_mut(), now());
        let mut deliver = |bytes: &[u8], at| _ = core.receive(at, bytes);
        while self.network.receive(&mut deliver).is_ok_and(|more| more) && now() - began < TICK {}
        self.network.keep(&core.contacts());
        core.tick(now(), |to, datagram| self.network.send(to, datagram));
        self.ticked = now();
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.core().leave();
        self.tick();
    }
}
