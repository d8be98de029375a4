//! What a game does with its party, on any platform. None of it waits for the network.

use skidline_sync::{PublicKey, RaceResult};

use crate::platform::Driver;
use crate::{Cup, Error, Event, Invitation, Member, Phase, Place, Start, To};

/// One player's end of a party. Make it with [`host`](Party::host) or [`join`](Party::join), and [`poll`](Party::poll) it.
///
/// Dropping it leaves the party, and waits up to half a second for that to be heard. A race that is under way goes on.
pub struct Party(pub(crate) Driver);

impl Party {
    /// The next piece of news. Call it until there is none, some times a second, in a race too.
    ///
    /// Natively the party runs on without that. In a browser this call is what runs it.
    pub fn poll(&mut self) -> Option<Event> {
        self.0.poll()
    }

    /// What a friend joins with. It leads to this member, so any member can invite, whoever hosts.
    pub fn invitation(&self) -> Invitation {
        self.0.core().invitation()
    }

    /// An invitation that leads to every member, to save with the key for after a crash. It changes as they come and go.
    pub fn way_back(&self) -> Invitation {
        self.0.core().way_back()
    }

    /// What this player is doing.
    pub fn phase(&self) -> Phase {
        self.0.core().phase()
    }

    /// This player's place, once it is in.
    pub fn place(&self) -> Option<Place> {
        self.0.core().place()
    }

    /// Whether this player hosts. When a host goes, the member who has been in longest takes over.
    pub fn is_host(&self) -> bool {
        self.0.core().is_host()
    }

    /// Who is in, this player too, the longest-standing first.
    pub fn members(&self) -> Vec<Member> {
        self.0.core().members()
    }

    /// Sends up to [`MAX_MESSAGE`](crate::MAX_MESSAGE) bytes, which nobody else can read or forge.
    ///
    /// They arrive once and in order, unless that member is then told to have [left](Event::Left).
    pub fn send(&mut self, to: To, bytes: &[u8]) -> Result<(), Error> {
        self.0.core().send(to, bytes)
    }

    /// Sets this player's choice, such as a character and a vote for a track: up to [`MAX_CHOICE`](crate::MAX_CHOICE) bytes.
    pub fn choose(&mut self, choice: &[u8]) -> Result<(), Error> {
        self.0.core().choose(choice)
    }

    /// The host's settings.
    pub fn settings(&self) -> Vec<u8> {
        self.0.core().settings().into()
    }

    /// For the host: sets up to [`MAX_SETTINGS`](crate::MAX_SETTINGS) bytes, such as the mode. They outlast this host.
    pub fn set_settings(&mut self, settings: &[u8]) -> Result<(), Error> {
        self.0.core().set_settings(settings)
    }

    /// Says whether this player wants a seat in the next race. In a race, it counts once that race's player is done.
    pub fn set_ready(&mut self, is_ready: bool) {
        self.0.core().set_ready(is_ready);
    }

    /// Whether this player hosts, and every member is ready.
    pub fn can_start_with_all(&self) -> bool {
        let core = self.0.core();
        core.is_host() && core.members().iter().all(|it| it.phase == Phase::Ready)
    }

    /// For a host that is ready: calls a race of all who are. Each of them gets [`Event::Load`] or [`Event::CalledOff`].
    pub fn start(&mut self) -> Result<(), Error> {
        self.0.core().start()
    }

    /// As [`start`](Party::start), with no seat for these others: say, one who has had race after race [called off](Event::CalledOff).
    pub fn start_without(&mut self, left_out: &[PublicKey]) -> Result<(), Error> {
        self.0.core().start_without(left_out)
    }

    /// Says that the game has loaded the race of the last [`Event::Load`].
    pub fn loaded(&mut self) {
        self.0.core().loaded();
    }

    /// Gives up the seat of the last [`Event::Load`], as when loading has failed. The player stays in the party.
    pub fn sit_out(&mut self) {
        if !self.0.is_lent() {
            self.0.core().end_race();
        }
    }

    /// The race that this player is in, or was last in.
    pub fn last_start(&self) -> Option<Start> {
        self.0.core().last_start().cloned()
    }

    /// Verifies the result of that race, or of the last that the game has run, and counts it in the cup.
    pub fn score(&mut self, result: &RaceResult) -> Result<(), Error> {
        self.0.core().score(result)
    }

    /// How the cup stands. A race that this player has not scored is in it once another member has passed on the result.
    pub fn cup(&self) -> Cup {
        self.0.core().cup()
    }

    /// Whether the cup's last race has ended for every member, and all have the same results. So the cup is final, and nobody needs this player for it.
    ///
    /// One who was removed from that race gets its result from the rest. A cheater can keep this false, so let the player leave regardless.
    pub fn is_cup_over(&self) -> bool {
        self.0.core().is_cup_over()
    }
}
