//! What a game gives the session, and what the session tells it.

use serde::{Deserialize, Serialize};

use crate::{Details, Divergence, Fields, Frame, Hash, Obstacle, Racer, Seat, Seats, Time};

/// What one player does in one frame: anything that fits 64 bits.
///
/// Small numbers take fewer bytes on the wire, and bits of 0 should mean "hands off".
/// A `bool` is one button, and an unsigned integer is a set of buttons.
pub trait Input: Copy {
    /// Which of its bits are buttons. Every press of one is signed for at least a frame, however
    /// short it was. The other bits, such as a stick's, are signed as they were last read.
    const BUTTONS: u64;

    /// Packs the input.
    fn to_bits(self) -> u64;
    /// Unpacks it. A cheater can sign any bits at all, so all of them must give some input.
    fn from_bits(bits: u64) -> Self;
}

impl Input for bool {
    const BUTTONS: u64 = 1;
    fn to_bits(self) -> u64 {
        self.into()
    }
    fn from_bits(bits: u64) -> bool {
        bits & 1 == 1
    }
}

macro_rules! integer_input {
    ($($integer:ty),*) => {$(
        impl Input for $integer {
            const BUTTONS: u64 = u64::MAX;
            fn to_bits(self) -> u64 {
                self.into()
            }
            fn from_bits(bits: u64) -> Self {
                bits as Self
            }
        }
    )*};
}
integer_input!(u8, u16, u32, u64);

/// A deterministic game. The session owns the states, and calls this to make and advance them.
pub trait Game {
    /// Everything that [`step`](Game::step) reads or writes. Copied once a frame with `clone_from`.
    type State: Clone;
    /// One player's controls for one frame.
    type Input: Input;

    /// What this game was made from (a track, a seed, a version), in any form that you can read back.
    ///
    /// Peers start together only if theirs are the same, and a [replay](crate::Replayed) hands it back.
    fn rules(&self) -> String {
        String::new()
    }

    /// The name of this build of the game. If the roster [names one](crate::Roster::with_build), it must be this.
    fn build(&self) -> String {
        String::new()
    }

    /// [`Input::BUTTONS`], for a game that only learns its controls as it runs.
    fn buttons(&self) -> u64 {
        Self::Input::BUTTONS
    }

    /// The state before frame 0. It must be the same on every peer.
    fn start(&mut self) -> Self::State;

    /// Simulates `frame`, with an input for each seat of the roster: `None` where it is away.
    /// An input that was [dropped](Event::Dropped) is given as the seat's last that counted.
    ///
    /// The inputs may be guesses and the frame may be simulated again, so play no sounds here.
    fn step(&mut self, state: &mut Self::State, frame: Frame, inputs: &[Option<Self::Input>]);

    /// [`step`](Game::step), on a state that will never be shown or settled. A peer whose state many others
    /// dispute simulates the last few seconds again in this way, between its usual steps, to see whether it was right.
    /// So does one that is alone, or one of three that lacks the word of both others, as at the finish.
    /// In a duel every frame is simulated again, unless that proves too slow.
    ///
    /// Only a game that counts its steps or its rollbacks has a reason to tell the two apart.
    fn step_aside(
        &mut self,
        state: &mut Self::State,
        frame: Frame,
        inputs: &[Option<Self::Input>],
    ) {
        self.step(state, frame, inputs);
    }

    /// Appends the state to `out`. Equal states must give equal bytes: they are hashed and compared.
    fn save(&self, state: &Self::State, out: &mut Vec<u8>);

    /// [`save`](Game::save), as it was under an earlier version of the `protocol`, for the replay of such a race.
    /// Only a game whose encoding has changed with the library's needs it.
    fn save_for(&self, _protocol: u32, state: &Self::State, out: &mut Vec<u8>) {
        self.save(state, out);
    }

    /// Appends what the state holds only for [`settled`](Game::settled), and `save` leaves out, such as
    /// the sounds of its frame. Only `check_determinism` asks, to see that no rollback changes it.
    fn save_effects(&self, _state: &Self::State, _out: &mut Vec<u8>) {}

    /// The reverse of [`save`](Game::save). In a race it is only given bytes that a quorum has certified, or that this game saved.
    fn load(&self, bytes: &[u8]) -> Option<Self::State>;

    /// Names the values in a state, so that a desync is told in fields and not in bytes. No race calls it.
    ///
    /// For a state that has serde's `Serialize`, it is `fields.add("", state)`.
    fn describe(&self, _state: &Self::State, _fields: &mut Fields) {}

    /// Every seat, winner first, once the race is over; `None` until then. Any other list is a [`BadRanking`](crate::BadRanking).
    fn ranking(&self, state: &Self::State) -> Option<Vec<Seat>>;

    /// Draws, teams and a payload for the result. They must follow from `state` alone.
    ///
    /// It is asked of the starting state, for the teams, and then once there is a ranking.
    fn details(&self, _state: &Self::State) -> Details {
        Details::default()
    }

    /// Every racer, winner first, for a game in which guests or bots get a place too. Its seats must be in the order of the ranking.
    ///
    /// It must follow from `state` alone. It is asked of the starting state, which must have all of them, and then once there is a ranking.
    /// See [`Statement::placings`](crate::Statement::placings).
    fn order(&self, _state: &Self::State) -> Vec<Racer> {
        Vec::new()
    }

    /// Every seat, leader first, as the race stands, or none at all. A void result records the last
    /// certified, and so does a record of [abandonment](crate::Abandonment).
    fn standings(&self, _state: &Self::State) -> Vec<Seat> {
        Vec::new()
    }

    /// The frame in which `seat` crossed the line, which must never change. If it drops out after
    /// that it keeps its place, behind all who raced over the line sooner and ahead of all who cross later, whatever the ranking says.
    fn finished_at(&self, _state: &Self::State, _seat: Seat) -> Option<Frame> {
        None
    }

    /// `frame` is final and will not be rolled back: the place for sounds and effects.
    ///
    /// Called for every frame in order, except that after [`Event::Loaded`] it goes on from there,
    /// which may skip frames or repeat some: play no sounds for a frame that has had them.
    fn settled(&mut self, _frame: Frame, _inputs: &[Option<Self::Input>], _state: &Self::State) {}

    /// Appends a number for each sound or spark that the frame which led to `state` set off. The view tells of each as soon as it is
    /// shown, and again when it is confirmed or cancelled. The same number in a frame that was simulated again is the same effect,
    /// so it should say what and who, and not where or when.
    fn effects(&self, _state: &Self::State, _effects: &mut Vec<u64>) {}

    /// Something happened that a game may want to show or record.
    fn notice(&mut self, _event: Event<Self::Input>) {}
}

/// What [`Game::save`] makes of `state`.
pub fn saved<G: Game>(game: &G, state: &G::State) -> Vec<u8> {
    let mut saved = Vec::new();
    game.save(state, &mut saved);
    saved
}

/// News from the session, in the order it happened.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum Event<I> {
    /// The local controls were signed for `frame`.
    Signed {
        /// The frame they will count in.
        frame: Frame,
        /// What was read.
        input: I,
        /// When it was read.
        read_at: Time,
    },
    /// The inputs of these racing seats came too late, and each plays as its last that counted.
    /// It comes just before `frame` is [settled](Game::settled).
    Dropped {
        /// The frame that they were for.
        frame: Frame,
        /// Whose they were.
        seats: Seats,
    },
    /// Datagrams have begun to come straight from this seat, for the first time or again.
    LinkUp(Seat),
    /// None has for half a second. The seat may still be racing, through the other peers.
    LinkDown(Seat),
    /// A quorum has signed the state at a checkpoint.
    Certified(Certified),
    /// A quorum has recorded a change to who is racing. That is a moment after it took effect.
    Ruled {
        /// Whom it is about.
        seat: Seat,
        /// What changes.
        change: Change,
        /// The first frame that it applies to.
        frame: Frame,
        /// The reason.
        why: Why,
    },
    /// This peer gave up its own state for a certified one. Settling goes on from the next frame.
    Loaded {
        /// What was loaded. The starting state has frame -1, and the signers of the start.
        snapshot: Certified,
        /// The reason.
        why: LoadReason,
    },
    /// This peer's physics went wrong. It repairs itself; this is the evidence, to find the bug with.
    /// If no state has a quorum, nobody can say whose is wrong, and every seat is given its own.
    Diverged(Divergence),
    /// This is holding up the race, or with `None`, nothing is any longer. Show it: unless it
    /// passes, the race ends with `NoQuorum`. A player who leaves
    /// meanwhile gets a record of abandonment.
    Blocked(Option<Obstacle>),
}

impl<I> Event<I> {
    #[doc(hidden)]
    pub fn map_input<J>(self, convert: impl FnOnce(I) -> J) -> Event<J> {
        match self {
            Event::Signed { frame, input, read_at } => {
                Event::Signed { frame, input: convert(input), read_at }
            }
            Event::Dropped { frame, seats } => Event::Dropped { frame, seats },
            Event::LinkUp(seat) => Event::LinkUp(seat),
            Event::LinkDown(seat) => Event::LinkDown(seat),
            Event::Certified(certified) => Event::Certified(certified),
            Event::Ruled { seat, change, frame, why } => Event::Ruled { seat, change, frame, why },
            Event::Loaded { snapshot, why } => Event::Loaded { snapshot, why },
            Event::Diverged(divergence) => Event::Diverged(divergence),
            Event::Blocked(obstacle) => Event::Blocked(obstacle),
        }
    }
}

/// A state that a quorum has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Certified {
    /// The last frame simulated.
    pub frame: Frame,
    /// The hash of the saved state.
    pub hash: Hash,
    /// Who signed.
    pub signers: Seats,
}

/// What a ruling does to a seat's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// They stop counting, but it may come back.
    Suspend,
    /// They count again.
    Readmit,
    /// They stop for good.
    Remove,
}

/// Why a ruling was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// It was not there at the start.
    NoShow,
    /// Its inputs were dropped for too long, or it made the others wait too much.
    Late,
    /// It came back and caught up.
    Returned,
    /// It did not come back within the rejoin window.
    TimedOut,
    /// It did not agree with two checkpoints in a row.
    Divergent,
    /// The player left.
    Left,
}

/// Why a snapshot was loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadReason {
    /// This peer had dropped out.
    Rejoin,
    /// This peer's state differed from the certified one.
    Repair,
}
