//! Spectators: a racer's feed, and one who watches it.

use std::ffi::{CString, c_char, c_void};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skidline_net::now;
use skidline_watch::{self as watch, BadLink, Carrier, Link, OnAir};

use crate::boundary::{Code, Failure, address, fill, guard, optional_text, read, text, usable};
use crate::game::{Game, NO_FRAME};
use crate::handles::{self, Peer, Racer, Table};
use crate::race::Statement;
use crate::result::copy_out;

/// What a racer sends to spectators. It runs on the library's threads, and outlives its peer. Never 0, and never reused.
pub type Feed = u64;
/// Someone with no seat, who trusts only a link. Never 0, and never reused. Any thread may use it, one at a time.
pub type Spectator = u64;

struct Watcher {
    spectator: watch::Spectator<Game, Box<dyn Carrier + Send>>,
    /// What was wrong with the game that C gave.
    mistake: Arc<OnceLock<String>>,
}

static FEEDS: Table<OnAir> = Table::new("feed");
static SPECTATORS: Table<Watcher> = Table::new("spectator");

/// Which race to watch, and how.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct SpectatorOptions {
    /// From skidline_feed_link.
    pub link: *const c_char,
    /// Passed to `make_game`. It must outlive the spectator, as must the game's own.
    pub user: *mut c_void,
    /// Fills in `game`, which comes zeroed, from the `rules` that a quorum has started with. False if those are another game's.
    /// It is called inside a refresh, and the game's `release` never is.
    pub make_game: Option<
        unsafe extern "C" fn(user: *mut c_void, rules: *const c_char, game: *mut Game) -> bool,
    >,
    /// Pass the feed on to nobody, and so tell no other spectator this one's address. A racer feeds only two, and they the rest.
    pub feeds_nobody: bool,
}

// SAFETY: `user` is only handed back, inside a call from C.
unsafe impl Send for SpectatorOptions {}

/// Where a spectator stands.
#[repr(C)]
pub enum WatchStatus {
    /// It has no feed.
    Searching,
    /// It has a feed, and waits for frames.
    Waiting,
    Watching,
    /// skidline_spectator_result has the result.
    Over,
    /// It has given up: no feed answers any longer, or all that do have lied.
    Lost,
    /// The race is of another game, or another version of it.
    OtherGame,
}

/// What one refresh of a spectator came to.
#[repr(C)]
pub struct Sight {
    pub status: WatchStatus,
    /// The frame to draw, or SKIDLINE_NO_FRAME while that is still the starting state.
    pub frame: i32,
    /// How far to blend from the previous state, at 0, to the current one, at 1.
    pub fraction: f32,
    /// skidline_spectator_states has something to draw.
    pub has_state: bool,
    /// Nothing is left to do. After the result it stays until those whom it feeds have that too.
    pub done: bool,
}

fn failure(error: io::Error) -> Failure {
    let is_callers = error.kind() == io::ErrorKind::InvalidInput;
    if is_callers { Code::BadArgument.of(error) } else { Code::Io.of(error) }
}

/// Lets spectators watch through this peer, before its first refresh. They can learn its address, so one that hides that is refused.
///
/// Give either the address of a `skidline serve` as the `introducer`, which gets through routers, or an "IP:PORT" to `listen` on.
/// Nothing goes out until it is `hold_back_ms` old, which is 2 minutes at most, or the race has its result.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_feed_open(
    peer: Peer,
    introducer: *const c_char,
    listen: *const c_char,
    hold_back_ms: u32,
    out: *mut Feed,
) -> Code {
    let open = |Racer { player, key, is_hidden, is_fed }: &mut Racer| {
        if *is_hidden || *is_fed {
            let why = if *is_fed { "has had a feed" } else { "hides its address" };
            return Err(Code::NotNow.of(format_args!("this peer {why}")));
        }
        let (roster, hold_back) =
            (player.roster().clone(), Duration::from_millis(hold_back_ms.into()));
        let (on_air, observer) = match unsafe { optional_text(introducer, "introducer") }? {
            Some(url) if listen.is_null() => OnAir::through(url, key.clone(), &roster, hold_back),
            Some(_) => {
                return Err(Code::BadArgument.of("give an introducer or listen, and not both"));
            }
            None => OnAir::at(unsafe { address(listen, "listen") }?, &roster, hold_back),
        }
        .map_err(failure)?;
        player.observe(observer);
        *is_fed = true;
        Ok(FEEDS.insert(on_air))
    };
    unsafe { fill(out, || handles::with_racer(peer, open)) }
}

/// Gives the link for spectators. It is empty once the race is done, and they have had some seconds to get its end.
///
/// The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_feed_link(
    feed: Feed,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let copy = |it: &mut OnAir| unsafe {
        copy_out(&it.link().map(|it| it.to_string()).unwrap_or_default(), text, size)
    };
    unsafe { fill(needed, || FEEDS.with(feed, copy)) }
}

/// Stops it at once. Do that when its link is empty, or else as the next race begins, which needs the uplink.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_feed_free(feed: Feed) -> Code {
    guard(|| FEEDS.free(feed, |it, _| drop(it)))
}

impl SpectatorOptions {
    fn game(&self, rules: &str) -> Option<Result<Game, Failure>> {
        let (rules, mut game) = (CString::new(rules).ok()?, unsafe { std::mem::zeroed() });
        unsafe {
            self.make_game?(self.user, rules.as_ptr(), &mut game).then(|| Game::checked(&game))
        }
    }
}

/// Begins to watch, from behind any router if the link names an introducer.
#[unsafe(export_name = "skidline_spectator_open_v3")]
pub unsafe extern "C" fn skidline_spectator_open(
    options: *const SpectatorOptions,
    out: *mut Spectator,
) -> Code {
    let open = || {
        let given = unsafe { read(options, "options") }?;
        given.make_game.ok_or_else(|| Code::BadArgument.of("make_game is null"))?;
        let link: Link = unsafe { text(given.link, "link") }?.parse().map_err(|it| match it {
            BadLink::Malformed => Code::BadArgument.of(it),
            BadLink::OtherProtocol(_) => Code::OtherBuild.of(it),
        })?;
        let mistake = Arc::<OnceLock<String>>::default();
        let noted = mistake.clone();
        let make = move |rules: &str| given.game(rules)?.map_err(|it| noted.set(it.1)).ok();
        let mut options = watch::Options::default();
        if given.feeds_nobody {
            options.places = 0;
        }
        let spectator = watch::Spectator::open(&link, Box::new(make), &options).map_err(failure)?;
        Ok(SPECTATORS.insert(Watcher { spectator, mistake }))
    };
    unsafe { fill(out, open) }
}

/// Takes in what has come, and runs the frames that are due. Call it once at each refresh of the display, until done.
///
/// The game is called as a racer's is, but never with a guess.
#[unsafe(export_name = "skidline_spectator_refresh_v3")]
pub unsafe extern "C" fn skidline_spectator_refresh(spectator: Spectator, out: *mut Sight) -> Code {
    let refresh = |Watcher { spectator, mistake }: &mut Watcher| {
        spectator.tick(now());
        mistake.get().map_or(Ok(()), |it| Err(Code::BadArgument.of(it)))?;
        if let Some((game, roster)) = spectator.game_mut().copied().zip(spectator.roster()) {
            game.fits(roster)?;
        }
        let status = match spectator.status() {
            watch::Status::Searching => WatchStatus::Searching,
            watch::Status::Waiting => WatchStatus::Waiting,
            watch::Status::Watching => WatchStatus::Watching,
            watch::Status::Over => WatchStatus::Over,
            watch::Status::Lost => WatchStatus::Lost,
            watch::Status::OtherGame => WatchStatus::OtherGame,
        };
        let shown = spectator.view().map(|it| (it.frame.0, it.fraction));
        let ((frame, fraction), has_state) = (shown.unwrap_or((NO_FRAME, 1.0)), shown.is_some());
        Ok(Sight { status, frame, fraction, has_state, done: spectator.is_done(now()) })
    };
    unsafe { fill(out, || SPECTATORS.with(spectator, refresh)) }
}

/// Copies out what to draw, as skidline_peer_refresh does, once a refresh says `has_state`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_spectator_states(
    spectator: Spectator,
    previous: *mut c_void,
    current: *mut c_void,
    size: usize,
) -> Code {
    let copy = |Watcher { spectator, .. }: &mut Watcher| {
        usable(current.cast::<u8>(), "current")?;
        let shown = spectator.game_mut().copied().zip(spectator.view());
        let (game, view) = shown.ok_or_else(|| Code::NotNow.of("there is no state yet"))?;
        game.has_size(size)?;
        unsafe { view.previous.show(previous, size) };
        unsafe { view.state.show(current, size) };
        Ok(())
    };
    guard(|| SPECTATORS.with(spectator, copy))
}

/// Gives what the result proves, once the status is OVER.
#[unsafe(export_name = "skidline_spectator_result_v3")]
pub unsafe extern "C" fn skidline_spectator_result(
    spectator: Spectator,
    out: *mut Statement,
) -> Code {
    let verify = |Watcher { spectator, .. }: &mut Watcher| {
        let ended = spectator.result().zip(spectator.roster());
        let (result, roster) =
            ended.ok_or_else(|| Code::Invalid.of("this spectator has no result"))?;
        Statement::of(result, roster)
    };
    unsafe { fill(out, || SPECTATORS.with(spectator, verify)) }
}

/// Frees it at once.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_spectator_free(spectator: Spectator) -> Code {
    guard(|| SPECTATORS.free(spectator, |it, _| drop(it)))
}
