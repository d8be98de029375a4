//! The half of a session that talks. Time, datagrams and the simulation's feedback go in; datagrams
//! and the simulation's feed come out.
//!
//! The rules live in the other modules. This one owns them and passes things between them.

mod attend;
mod beat;
mod divergence;
mod docket;
mod ending;
pub mod insight;
mod messages;
mod readout;
mod receive;
mod recover;
mod rule;
mod send;
mod serve;
mod settle;
mod sign;
mod start;
#[cfg(test)]
mod tests;

use crate::attendance::witness::Witness;
use crate::checkpoints::Checkpoints;
use crate::checkpoints::shelf::Shelf;
use crate::consensus::door::Door;
use crate::consensus::hearing::Hearing;
use crate::consensus::standstill::Standstill;
use crate::follower::Follower;
use crate::inputs::Streams;
use crate::inputs::signer::Signer;
use crate::network::downlink::Downlink;
use crate::network::gossip::Board;
use crate::network::link::{Link, Links, Now};
use crate::network::routes::Routes;
use crate::network::uplink::Uplink;
use crate::pacer::{Clock, Stopwatch};
use crate::protocol::FIRST_FRAME;
use crate::protocol::log::Log;
use crate::protocol::packet::LinkKey;
use crate::protocol::proof::Proof;
use crate::protocol::roll::Roll;
use crate::protocol::roll::history::History;
use crate::protocol::seals::Seals;
use crate::protocol::signing::Notary;
use crate::protocol::snapshot::Snapshot;
use crate::replay::Conditions;
use crate::replay::tape::Tape;
use crate::{Config, Frame, Hash, Life, PerSeat, Roster};
use crate::{Seat, Seats, SecretKey, Setup, SetupError, Signature, Status, Time, Wake};
pub use ending::Ending;

/// The half of a [`Session`](crate::Session) that signs, sends, relays and votes.
///
/// It knows nothing of the game, and can run on a thread of its own.
pub struct Node {
    me: Seat,
    life: Life,
    /// An earlier process of this seat saw the race begin.
    begun: bool,
    key: SecretKey,
    config: Config,
    /// The hash of what every peer must have the same: its [`Conditions`].
    setup: Hash,
    notary: Notary,
    stopwatch: Stopwatch,
    now: Now,

    links: Links,
    routes: Routes,
    uplink: Uplink,
    downlink: Downlink,
    board: Board,

    signer: Signer,
    own: Option<attend::Own>,
    streams: Streams,
    witness: Witness,
    history: History,
    clock: Clock,
    beats: u32,
    follower: Follower,

    log: Log,
    hearing: Hearing,
    seals: Seals<Signature>,
    standstill: Standstill,
    proofs: PerSeat<Option<Proof>>,

    checkpoints: Checkpoints,
    /// The last frame whose checkpoint this life has voted on.
    voted: Frame,
    shelf: Shelf,
    recovery: recover::Recovery,
    autopsy: divergence::Autopsy,
    door: Door,
    /// It began the race, or has since learned enough of it to vote.
    caught_up: bool,

    finale: ending::Finale,
    tape: Tape,
    readout: readout::Readout,
}

impl Node {
    /// `rules`, `buttons` and `start` are the game's, the last as it saves it.
    pub(crate) fn new(
        setup: Setup,
        rules: String,
        buttons: u64,
        start: Vec<u8>,
        now: Time,
    ) -> Result<Self, SetupError> {
        let Setup { roster, key, life, config, checked } = setup;
        let me = roster.seat_of(&key.public()).ok_or(SetupError::NotInRoster)?;
        if let Some(problem) = config.problem() {
            return Err(SetupError::Config(problem));
        }
        let seats = roster.seats();
        let notary = Notary::new(roster, checked);
        let mut stopwatch = Stopwatch::new(now);
        let now = Now { session: stopwatch.now(now), caller: now };
        let start = Snapshot::start(start);
        let Config { input_delay, checkpoint_interval, .. } = config;
        let conditions = Conditions::new(&config, rules, start.checkpoint.state);
        let log = Log::new(notary.roster());
        Ok(Node {
            me,
            life,
            begun: false,
            setup: conditions.hash(),
            stopwatch,
            now,
            links: Links::new(|seat| {
                let keys = LinkKey::pair(&notary, &key, me, seat).filter(|_| seat != me)?;
                Some(Link::new(me, life, seat, keys))
            }),
            routes: Routes::default(),
            uplink: Uplink::new(config.uplink_kbit, now.session),
            downlink: Downlink::new(now.session),
            board: Board::default(),
            signer: Signer::new(me, &key, life, &notary),
            own: None,
            witness: Witness::new(me, &config, conditions.roll_rules()),
            history: History::new(conditions.roll_rules(), Roll::new(seats, Seats::NONE)),
            streams: Streams::default(),
            clock: Clock::new(now.session, FIRST_FRAME - (i32::from(input_delay) + 1)),
            beats: 0,
            follower: Follower::new(buttons, now.session),
            hearing: Hearing::new(me, &log),
            log,
            seals: Seals::new(me),
            standstill: Standstill::default(),
            proofs: PerSeat::default(),
            checkpoints: Checkpoints::new(checkpoint_interval),
            voted: Frame::START,
            shelf: Shelf::new(start),
            recovery: recover::Recovery::default(),
            autopsy: divergence::Autopsy::default(),
            door: Door::default(),
            caught_up: false,
            finale: ending::Finale::new(now.session),
            readout: readout::Readout::default(),
            tape: Tape::new(conditions),
            notary,
            key,
            config,
        })
    }

    /// Says, before the first tick, that an earlier process of this seat got past [`Status::Lobby`].
    ///
    /// This one will then rejoin the race, but never help to start it. Unless the roster names
    /// [first lives](Roster::with_first_lives), seats that restart together could otherwise run it a
    /// second time. So note on disk when the lobby ends, and have the note synced by [`Status::Finishing`].
    pub fn recall_start(&mut self) {
        self.begun = true;
    }

    /// Does whatever is due. Datagrams go to `send` in the order they should be sent.
    pub fn tick(&mut self, now: Time, mut send: impl FnMut(Seat, &[u8])) {
        self.set_time(now);
        self.attend();
        let beat = self.beat();
        if self.ending().is_none() {
            self.recover();
            self.deliberate();
        }
        let signed = self.sign_inputs();
        if signed {
            self.attend();
        }
        self.conclude();
        self.transmit(beat || signed, &mut send);
        self.watch_links();
        self.compare_states();
    }

    /// The next lines of this peer's [replay](crate::Replay) file: some every two seconds, and the
    /// rest once it has its [ending](Node::ending). Call it after each tick, or never.
    pub fn take_replay(&mut self) -> Vec<u8> {
        let settled = if self.ending().is_some() { Frame::NEVER } else { self.follower.settled() };
        self.tape.wind(settled, &self.streams, &self.log)
    }

    /// The next frame to settle, and the seats whose inputs are undecided: whom a stall is waiting for.
    ///
    /// If the screen is [stalled](Status::Stalled) and there are none, it is waiting for a ruling.
    pub fn waiting_for(&self) -> (Frame, Seats) {
        let waits = self.history.frame() <= self.follower.settled();
        (
            self.follower.settled() + 1,
            if waits { self.history.waiting().inputs } else { Seats::NONE },
        )
    }

    /// This player's seat.
    pub fn seat(&self) -> Seat {
        self.me
    }

    /// Who is racing.
    pub fn roster(&self) -> &Roster {
        self.notary.roster()
    }

    /// How many signatures it has made or checked.
    #[doc(hidden)]
    pub fn public_key_operations(&self) -> u64 {
        self.notary.operations()
    }

    fn set_time(&mut self, caller: Time) {
        self.now = Now { session: self.stopwatch.now(caller), caller };
    }

    /// Whether this process may sign for its seat. A restarted one has forgotten what it signed,
    /// so it may not until a ruling names its new life.
    fn is_admitted(&self) -> bool {
        match self.log.started() {
            true => self.log.lineup().admits(self.me, self.life),
            false => !self.begun && self.may_start(self.me, self.life),
        }
    }

    /// Whether the inputs of this process count, by its own roll.
    fn is_active(&self) -> bool {
        self.own.is_some_and(|own| self.history.roll().term(self.me) == Some(own.term))
    }

    /// The seats whose admitted process this peer hears directly.
    fn heard(&self) -> Seats {
        let (now, lineup) = (self.now.session, self.log.lineup());
        let admitted = |link: &Link| match lineup.terms(link.seat).last() {
            Some(term) => link.is_life(term.life),
            None => !self.log.started(),
        };
        self.links.seats(|link| link.in_touch(now) && admitted(link))
    }

    /// The members whose admitted process this peer hears from, directly or through another.
    ///
    /// Relayed inputs aren't enough to go by: they stop when the race stalls.
    fn in_touch(&self) -> Seats {
        let (heard, lineup) = (self.heard(), self.log.lineup());
        let reports = heard.iter().filter_map(|seat| self.links.get(seat)?.report());
        let second_hand: Seats = reports.flat_map(|its| its.heard).collect();
        let others = (heard | second_hand | self.routes.flowing(self.now.session)).without(self.me);
        lineup.members() & if self.is_admitted() { others.with(self.me) } else { others }
    }

    /// Where the race stands. Only the simulation knows of a [stall](Status::Stalled).
    pub fn status(&self) -> Status {
        if self.ending().is_some() {
            Status::Ended
        } else if !self.log.started() {
            Status::Lobby
        } else if self.follower.is_over() || self.has_failed_closed() {
            Status::Finishing
        } else if !self.is_active() || self.recovery.is_rejoining() {
            Status::Rejoining
        } else if self.clock.frame() < Frame(0) {
            Status::Countdown
        } else {
            Status::Racing
        }
    }

    /// When to [`tick`](Node::tick) again. `None` once there is nothing left to do for anyone.
    pub fn wake(&mut self) -> Option<Wake> {
        if self.is_done() {
            return None;
        }
        let sealing = self.seals.condemned().next().is_some();
        let agreeing = self.hearing.is_sitting() || sealing || self.follower.is_over();
        let starved = self.clock.frame() - self.history.frame() > self.config.max_rollback.into();
        let waiting = starved || agreeing || self.recovery.is_needed();
        Some(Wake {
            at: self.stopwatch.expect(self.clock.next_beat()),
            on_datagram: waiting && self.ending().is_none(),
        })
    }
}
