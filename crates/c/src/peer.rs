//! One player's end of a race: joining, the loop, and leaving.

use std::ffi::{c_char, c_void};
use std::net::{SocketAddr, UdpSocket};

use skidline_net::{DataFolder, JoinError, RosterFile, now, read_key};
use skidline_sync::{self as sync, SecretKey};

use crate::boundary::{Code, Failure, fill, guard, path, read, text, usable};
use crate::game::{Game, NO_FRAME};
use crate::handles::{self, Peer, Seated};
use crate::race::{Config, read_roster};

/// Who this player is, and in which race.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Options {
    /// A file from skidline_create_key.
    pub key_path: *const c_char,
    /// A file like {"race": "NAME", "keys": ["HEX", ...], "addresses": ["IP:PORT", ...]}.
    pub roster_path: *const c_char,
    /// The folder that gets result.json. It is made if need be.
    pub data_path: *const c_char,
    /// Optional: the "IP:PORT" to listen on, if not this seat's in the roster.
    pub listen: *const c_char,
    /// Optional: other settings than the default.
    pub config: *const Config,
}

/// Where the race stands for this peer.
#[repr(C)]
pub enum Status {
    /// Waiting for the others to show up.
    Lobby,
    /// Frame 0 is about to come.
    Countdown,
    Racing,
    /// The screen is waiting for an input. The controls still count.
    Stalled,
    /// This peer dropped out, and is catching up.
    Rejoining,
    /// The result is being agreed.
    Finishing,
    /// The race was run to the end, and the result is on disk.
    Finished,
    /// Someone cheated, and the result that proves it is on disk.
    Void,
    /// A quorum ruled this seat out. There is no result, as for the two below.
    Removed,
    Left,
    /// Too few peers were in touch, or agreed, for too long.
    NoQuorum,
}

impl Status {
    fn of(status: sync::Status, ending: Option<&sync::Ending>) -> Status {
        match (ending, status) {
            (Some(sync::Ending::Finished(_)), _) => Status::Finished,
            (Some(sync::Ending::Void(_)), _) => Status::Void,
            (Some(sync::Ending::Removed(_)), _) => Status::Removed,
            (Some(sync::Ending::Left), _) => Status::Left,
            (Some(sync::Ending::NoQuorum), _) => Status::NoQuorum,
            (None, sync::Status::Lobby) => Status::Lobby,
            (None, sync::Status::Countdown) => Status::Countdown,
            (None, sync::Status::Racing) => Status::Racing,
            (None, sync::Status::Stalled) => Status::Stalled,
            (None, sync::Status::Rejoining) => Status::Rejoining,
            (None, sync::Status::Finishing | sync::Status::Ended) => Status::Finishing,
        }
    }
}

/// What one tick came to.
#[repr(C)]
pub struct Tick {
    pub status: Status,
    /// The new frame that is ready for skidline_peer_screen, or SKIDLINE_NO_FRAME.
    pub show: i32,
    /// How soon to tick again, for a game that sleeps in its own way.
    pub wait_us: u32,
    /// Nothing is left to do. It comes a little after the end, as a peer stays for stragglers.
    pub done: bool,
}

/// Joins a race over UDP, or after a crash rejoins it. Tick straight away.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_join(
    game: *const Game,
    options: *const Options,
    out: *mut Peer,
) -> Code {
    unsafe { fill(out, || join(Game::checked(game)?, read(options, "options")?)) }
}

unsafe fn join(game: Game, options: Options) -> Result<Peer, Failure> {
    let key = read_key(unsafe { path(options.key_path, "key_path") }?);
    let key = key.map_err(|it| Code::Io.of(it))?;
    let roster = unsafe { read_roster(options.roster_path) }?;
    if roster.roster.seats().len() != game.seats {
        return Err(Code::BadArgument.of("the roster and the game have different numbers of seats"));
    }
    let config = match options.config.is_null() {
        true => sync::Config::default(),
        false => unsafe { read(options.config, "config") }?.into(),
    };
    let data = DataFolder::open(unsafe { path(options.data_path, "data_path") }?);
    let data = data.map_err(|it| Code::Io.of(it))?;
    let address = unsafe { own_address(options.listen, &roster, &key) }?;
    let socket = UdpSocket::bind(address)
        .map_err(|error| Code::Io.of(format_args!("can't listen on {address}: {error}")))?;
    match skidline_net::Peer::join(game, config, key, &roster, socket, data) {
        Ok(peer) => Ok(handles::insert(Seated { peer, wake: None })),
        Err(error @ JoinError::AlreadyOver(_)) => Err(Code::AlreadyOver.of(error)),
        Err(error @ JoinError::Setup(_)) => Err(Code::BadArgument.of(error)),
        Err(error) => Err(Code::Io.of(error)),
    }
}

unsafe fn own_address(
    listen: *const c_char,
    roster: &RosterFile,
    key: &SecretKey,
) -> Result<SocketAddr, Failure> {
    if listen.is_null() {
        let address = roster.roster.seat_of(&key.public()).and_then(|seat| roster.address(seat));
        return address
            .ok_or_else(|| Code::BadArgument.of("the roster has no address for this key"));
    }
    unsafe { text(listen, "listen") }?
        .parse()
        .map_err(|_| Code::BadArgument.of("listen is not IP:PORT"))
}

/// Gives this player's seat: the place of its key in the roster.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_seat(peer: Peer, out: *mut u8) -> Code {
    unsafe { fill(out, || handles::with(peer, |seated| Ok(seated.peer.session().seat().into()))) }
}

/// Receives, advances the race with the controls as they are now, and sends. It waits for no peer.
///
/// Small inputs take fewer bytes, and 0 should mean "hands off".
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_tick(peer: Peer, input: u64, out: *mut Tick) -> Code {
    let tick = |seated: &mut Seated| {
        let tick = seated.peer.tick(input).map_err(|it| Code::Io.of(it))?;
        seated.wake = tick.wake;
        Ok(Tick {
            status: Status::of(tick.status, seated.peer.ending()),
            show: tick.show.map_or(NO_FRAME, |frame| frame.0),
            wait_us: tick.wake.map_or(0, |wake| (wake.at - now()).as_micros() as u32),
            done: tick.wake.is_none(),
        })
    };
    unsafe { fill(out, || handles::with(peer, tick)) }
}

/// Sleeps until the next tick is due, or an awaited datagram comes.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_peer_wait(peer: Peer) -> Code {
    let wait = |seated: &mut Seated| {
        seated.wake.map_or(Ok(()), |wake| seated.peer.wait(wake)).map_err(|it| Code::Io.of(it))
    };
    guard(|| handles::with(peer, wait))
}

/// Copies out the state to draw. `size` must be the game's state_size. NOT_YET before frame 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_screen(peer: Peer, out: *mut c_void, size: usize) -> Code {
    let copy = |seated: &mut Seated| {
        let (session, out) = (seated.peer.session(), out.cast::<u8>());
        usable(out, "out")?;
        if size != session.game().state_size {
            return Err(Code::BadArgument.of("size is not the game's state_size"));
        }
        let (_, state) =
            session.screen().ok_or_else(|| Code::NotYet.of("the race has not begun"))?;
        unsafe { out.copy_from_nonoverlapping(state.as_ptr().cast(), size) };
        Ok(())
    };
    guard(|| handles::with(peer, copy))
}

/// Leaves the race so that nobody has to wait. Keep ticking until done.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_peer_leave(peer: Peer) -> Code {
    let leave = |seated: &mut Seated| {
        seated.peer.session_mut().leave();
        Ok(())
    };
    guard(|| handles::with(peer, leave))
}

/// Closes the socket and frees the peer. Before it is done, the others take that for a crash.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_peer_free(peer: Peer) -> Code {
    guard(|| handles::free(peer))
}
