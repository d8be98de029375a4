//! A game made of C callbacks, whose state is a block of bytes.

use std::ffi::{CStr, c_char, c_void};

use skidline_sync::{self as sync, BadRanking, Details, Fields, Frame, Racer, Roster, Seat, Seats};

use crate::boundary::{Code, Failure, read};
use crate::event::Event;
use crate::state::State;

/// The most seats a race can have.
pub const MAX_SEATS: usize = 12;
const _: () = assert!(MAX_SEATS == sync::MAX_SEATS);
/// The most racers a race can have: seats, guests and bots.
pub const MAX_RACERS: usize = 48;
const _: () = assert!(MAX_RACERS == sync::MAX_RACERS);
/// The most bytes in a result's payload.
pub const MAX_PAYLOAD: usize = 256;
const _: () = assert!(MAX_PAYLOAD == Details::MAX_PAYLOAD);
/// Stands for the team of each seat in a game that has none.
pub const NO_TEAM: u8 = 255;
/// Stands for no frame at all.
pub const NO_FRAME: i32 = -1;
const _: () = assert!(sync::MAX_STATE_BYTES == 64 << 20);
/// No callback's list is this long.
const LONGEST_LIST: usize = 1 << 28;
/// Stands in a ranking wherever the game writes no seat.
const UNWRITTEN: u8 = u8::MAX;

/// What one seat does in one frame.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Input {
    /// What the seat gave skidline_peer_refresh, or a guess at it. A cheater can send any bits.
    pub bits: u64,
    /// False, with bits of 0, while the seat is away. A dropped input repeats the last that counted.
    pub counts: bool,
}

/// A deterministic game. Its callbacks run inside calls to the library, and must return normally.
///
/// The state is copied, hashed and sent as it is. So it holds no pointers, its padding stays zero,
/// and every platform in a race must lay it out alike. It is aligned to 16 bytes.
///
/// A state that grows, or holds pointers, needs `copy`, `discard`, `save` and `load` instead. Its block is then never moved, and is neither
/// hashed nor sent. A call that copies out a state copies only the block, which is good until the next refresh, and must not be discarded.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Game {
    /// Passed to each callback. It must outlive the peer.
    pub user: *mut c_void,
    /// From 1 byte to 64 MiB.
    pub state_size: usize,
    /// How many seats the game has, as the roster must.
    pub seats: usize,
    /// Fills in the state before frame 0, which comes zeroed.
    pub start: Option<unsafe extern "C" fn(user: *mut c_void, state: *mut c_void)>,
    /// Simulates a frame, with an input for each seat. It may be rolled back, so play no sounds.
    pub step: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *mut c_void,
            frame: i32,
            inputs: *const Input,
        ),
    >,
    /// False until the race is over. Then it writes every seat once, winner first. Anything else
    /// is never signed: the call fails as BROKEN, and skidline_last_error names the mistake.
    pub ranking: Option<
        unsafe extern "C" fn(user: *mut c_void, state: *const c_void, seats: *mut u8) -> bool,
    >,
    /// Optional: the frame in which a seat crossed the line, or SKIDLINE_NO_FRAME. It keeps its
    /// place if it drops out after that.
    pub finished_at:
        Option<unsafe extern "C" fn(user: *mut c_void, state: *const c_void, seat: u8) -> i32>,
    /// Optional: this frame is final. After a load it goes on from there, so may skip or repeat.
    pub settled: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *const c_void,
            frame: i32,
            inputs: *const Input,
        ),
    >,
    /// Optional: news to show.
    pub notice: Option<unsafe extern "C" fn(user: *mut c_void, event: *const Event)>,
    /// Optional: writes every seat once, leader first, as the race stands. A void result records the
    /// last that were certified, so every peer must give the same, or none at all.
    pub standings:
        Option<unsafe extern "C" fn(user: *mut c_void, state: *const c_void, seats: *mut u8)>,
    /// Which bits of an input are buttons. Every press of one counts for at least a frame, however
    /// short it was. The other bits, such as a stick's, count as they were last read.
    pub buttons: u64,
    /// Optional: adds to the result. It is asked of the starting state, for the teams, and then once there is a ranking. By seat, it may set `tied` for each that
    /// drew with the one ranked just before it, and `teams` for all or none. It may write up to
    /// SKIDLINE_MAX_PAYLOAD bytes of the game's own, and returns how many. Every peer must give the same.
    pub details: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *const c_void,
            tied: *mut bool,
            teams: *mut u8,
            payload: *mut u8,
        ) -> usize,
    >,
    /// Optional: the name of this build, which must be the roster's "build" if it has one. Only
    /// the call that makes the peer reads it.
    pub build: *const c_char,
    /// Optional: names the values in a state, for skidline_find_desync and skidline_check_determinism. It writes a
    /// line of "name = value" for each, and as snprintf does returns the length of it all, even if that doesn't fit.
    pub describe: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *const c_void,
            text: *mut c_char,
            size: usize,
        ) -> usize,
    >,
    /// Optional: writes a number for each sound or spark that the frame which led to this state set off, and returns how many, even
    /// if there is no `room` for all. See skidline_peer_effects. A number should say what and who, and not where or when.
    pub effects: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *const c_void,
            ids: *mut u64,
            room: usize,
        ) -> usize,
    >,
    /// Optional: with it, skidline_peer_free never blocks. While the race needs a peer that has been freed, its physics and any transport
    /// go on, on a thread of the library's. This is then called, on either thread, and is the last use of `user`. A join that fails does not call it.
    pub release: Option<unsafe extern "C" fn(user: *mut c_void)>,
    /// Optional: what the game was made from, such as its seats, track and seed, in any form that you can read back. Peers start together
    /// only if theirs are the same, and a spectator makes its game from it. Only the call that makes the peer reads it.
    pub rules: *const c_char,
    /// Optional, with the next three: makes `to`, which comes zeroed, a copy of `from` that shares nothing which `step` changes.
    pub copy: Option<unsafe extern "C" fn(user: *mut c_void, to: *mut c_void, from: *const c_void)>,
    /// Frees what a state owns. It is called once for each that `start`, `copy` or `load` has filled in, and before `release`.
    pub discard: Option<unsafe extern "C" fn(user: *mut c_void, state: *mut c_void)>,
    /// Writes the state as up to 64 MiB, and returns how many bytes that takes, even if there is no `room` for all. Equal states must give equal bytes.
    pub save: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *const c_void,
            bytes: *mut u8,
            room: usize,
        ) -> usize,
    >,
    /// The reverse, into a state that comes zeroed. If the bytes make no sense it returns false, and leaves nothing to discard.
    pub load: Option<
        unsafe extern "C" fn(
            user: *mut c_void,
            state: *mut c_void,
            bytes: *const u8,
            size: usize,
        ) -> bool,
    >,
    /// Optional: gives guests and bots a place. It is asked of the starting state, which must have them all, and then once there is a ranking.
    /// It writes up to SKIDLINE_MAX_RACERS, winner first, and returns how many.
    /// Each is a seat, a SKIDLINE_GUEST or a SKIDLINE_BOT, and the seats must be in the order of the ranking.
    pub order: Option<
        unsafe extern "C" fn(user: *mut c_void, state: *const c_void, racers: *mut u8) -> usize,
    >,
}

// SAFETY: `user` is only handed back to the callbacks, on the thread that C chose to call from, or as `release` allows.
unsafe impl Send for Game {}

impl Game {
    pub unsafe fn checked(game: *const Game) -> Result<Game, Failure> {
        let game = unsafe { read(game, "game") }?;
        let owning =
            [game.copy.is_some(), game.discard.is_some(), game.save.is_some(), game.load.is_some()];
        let problem = if game.start.is_none() || game.step.is_none() || game.ranking.is_none() {
            "the game needs start, step and ranking"
        } else if owning != [owning[0]; 4] {
            "the game needs all of copy, discard, save and load, or none"
        } else if !(1..=sync::MAX_STATE_BYTES).contains(&game.state_size) {
            "state_size is not between 1 byte and 64 MiB"
        } else if !(1..=MAX_SEATS).contains(&game.seats) {
            "seats is not between 1 and 12"
        } else {
            return Ok(game);
        };
        Err(Code::BadArgument.of(problem))
    }

    pub fn has_size(&self, size: usize) -> Result<(), Failure> {
        let problem = "size is not the game's state_size";
        (size == self.state_size).then_some(()).ok_or_else(|| Code::BadArgument.of(problem))
    }

    pub fn fits(&self, roster: &Roster) -> Result<(), Failure> {
        let problem = "the roster and the game have different numbers of seats";
        (roster.seats().len() == self.seats)
            .then_some(())
            .ok_or_else(|| Code::BadArgument.of(problem))
    }

    /// A seat can't hold every byte, so this can't be left to the session. The boundary catches the panic.
    fn ranked(&self, what: &'static str, seats: [u8; MAX_SEATS]) -> Vec<Seat> {
        let written =
            Vec::from_iter(seats.into_iter().take(self.seats).filter(|&it| it != UNWRITTEN));
        if let Err(mistake) = BadRanking::check(what, &written, Seats::first(self.seats)) {
            panic!("{mistake}");
        }
        written.iter().filter_map(|&seat| Seat::new(seat.into())).collect()
    }
}

/// Appends what `write` gives, which returns how many items it has. It is asked again if it had no `room` to spare.
pub fn list<T: Copy + Default>(
    items: &mut Vec<T>,
    room: usize,
    write: impl Fn(*mut T, usize) -> usize,
) {
    let first = items.len();
    let mut ask = |room| {
        items.resize(first + room, T::default());
        write(items[first..].as_mut_ptr(), room)
    };
    let count = ask(room);
    assert!(count < LONGEST_LIST, "a callback returned a length of {count}");
    if count >= room {
        ask(count + 1);
    }
    items.truncate(first + count);
}

unsafe fn text_or_empty(text: *const c_char) -> String {
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    text.unwrap_or_default().to_string_lossy().into()
}

fn flatten(inputs: &[Option<u64>]) -> [Input; MAX_SEATS] {
    let input = |seat| inputs.get(seat).copied().flatten();
    std::array::from_fn(|at| Input { bits: input(at).unwrap_or(0), counts: input(at).is_some() })
}

// SAFETY, throughout: a state has `state_size` bytes or more, and an array has `MAX_SEATS` items.
impl sync::Game for Game {
    type State = State;
    type Input = u64;

    fn build(&self) -> String {
        unsafe { text_or_empty(self.build) }
    }

    fn rules(&self) -> String {
        unsafe { text_or_empty(self.rules) }
    }

    fn buttons(&self) -> u64 {
        self.buttons
    }

    fn start(&mut self) -> State {
        let start = |state| {
            unsafe { self.start.expect("checked")(self.user, state) };
            true
        };
        State::filled(self, start).expect("a start can't fail")
    }

    fn step(&mut self, state: &mut State, frame: Frame, inputs: &[Option<u64>]) {
        let (step, inputs) = (self.step.expect("checked"), flatten(inputs));
        unsafe { step(self.user, state.as_mut_ptr(), frame.0, inputs.as_ptr()) };
    }

    fn save(&self, state: &State, out: &mut Vec<u8>) {
        state.save(self, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<State> {
        State::load(self, bytes)
    }

    fn describe(&self, state: &State, fields: &mut Fields) {
        let Some(describe) = self.describe else { return };
        let write =
            |text: *mut u8, size| unsafe { describe(self.user, state.as_ptr(), text.cast(), size) };
        let mut text = Vec::new();
        list(&mut text, 1 << 16, write);
        for line in String::from_utf8_lossy(&text).lines() {
            let (name, value) = line.split_once('=').unwrap_or(("a line", line));
            fields.add_text(name.trim(), value.trim());
        }
    }

    fn effects(&self, state: &State, ids: &mut Vec<u64>) {
        if let Some(effects) = self.effects {
            list(ids, 64, |ids, room| unsafe { effects(self.user, state.as_ptr(), ids, room) });
        }
    }

    fn ranking(&self, state: &State) -> Option<Vec<Seat>> {
        let (ranking, mut seats) = (self.ranking.expect("checked"), [UNWRITTEN; MAX_SEATS]);
        unsafe { ranking(self.user, state.as_ptr(), seats.as_mut_ptr()) }
            .then(|| self.ranked("ranking", seats))
    }

    fn details(&self, state: &State) -> Details {
        let Some(details) = self.details else { return Details::default() };
        let (mut tied, mut teams, mut payload) =
            ([0u8; MAX_SEATS], [NO_TEAM; MAX_SEATS], [0; MAX_PAYLOAD]);
        let size = unsafe {
            details(
                self.user,
                state.as_ptr(),
                tied.as_mut_ptr().cast(),
                teams.as_mut_ptr(),
                payload.as_mut_ptr(),
            )
        };
        assert!(size <= MAX_PAYLOAD, "{}", BadRanking::Payload(size));
        Details {
            tied: Seats::ALL.filter(|seat| tied[seat.index()] != 0),
            teams: teams.into_iter().take(self.seats).filter(|&it| it != NO_TEAM).collect(),
            payload: payload[..size].into(),
        }
    }

    fn order(&self, state: &State) -> Vec<Racer> {
        let Some(order) = self.order else { return Vec::new() };
        let mut racers = [UNWRITTEN; MAX_RACERS];
        let count = unsafe { order(self.user, state.as_ptr(), racers.as_mut_ptr()) };
        assert!(count <= MAX_RACERS, "{}", BadRanking::TooManyRacers(count));
        let read = |&it: &u8| {
            Racer::try_from(it).unwrap_or_else(|why| panic!("in the game's order, {why}"))
        };
        racers[..count].iter().map(read).collect()
    }

    fn standings(&self, state: &State) -> Vec<Seat> {
        let Some(standings) = self.standings else { return Vec::new() };
        let mut seats = [UNWRITTEN; MAX_SEATS];
        unsafe { standings(self.user, state.as_ptr(), seats.as_mut_ptr()) };
        self.ranked("standings", seats)
    }

    fn finished_at(&self, state: &State, seat: Seat) -> Option<Frame> {
        let frame = unsafe { self.finished_at?(self.user, state.as_ptr(), seat.into()) };
        (frame > NO_FRAME).then_some(Frame(frame))
    }

    fn settled(&mut self, frame: Frame, inputs: &[Option<u64>], state: &State) {
        if let Some(settled) = self.settled {
            unsafe { settled(self.user, state.as_ptr(), frame.0, flatten(inputs).as_ptr()) };
        }
    }

    fn notice(&mut self, event: sync::Event<u64>) {
        if let Some(notice) = self.notice {
            Event::all_of(&event).iter().for_each(|event| unsafe { notice(self.user, event) });
        }
    }
}
