//! A league: queueing, racing from behind a router, and handing in.

use std::ffi::c_char;

use skidline_net::Player;
use skidline_ranked::{self as ranked, Event, Member, client};

use crate::boundary::{
    Code, Failure, c_string, copy_all, fill, guard, optional_text, path, read, text,
};
use crate::game::Game;
use crate::handles::{self, Peer, Table};
use crate::race::{Config, PublicKey};

/// One player's dealings with one league. They run on threads of the library's, and no call waits for the league.
/// Never 0, and never reused. Any thread may use it, one at a time.
pub type League = u64;

struct Membership {
    member: Member,
    /// That of the race of the last call, once it has been started.
    peer: Option<Peer>,
}

const _: () = assert!(client::LONGEST_CHOICE == 64);

static LEAGUES: Table<Membership> = Table::new("league");

/// Which league a player is in, and how.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct LeagueOptions {
    /// The league's address, such as "https://league.example". It must have relays.
    pub url: *const c_char,
    /// Optional: the key that it must have, in hex. Build that into the game. Otherwise the key that it had at first is pinned.
    pub league_key: *const c_char,
    /// The folder for the player's key, and each race's call, result and receipt. It is made if need be.
    pub data_path: *const c_char,
    /// Optional: the game's `build`. Only players with the same one meet.
    pub build: *const c_char,
    /// Optional: the TLS certificate of the league and its relays, or their authority's, as PEM text, if the system does not trust it.
    pub certificate: *const c_char,
    /// Race through the relays alone, so that no rival learns the player's address.
    // It is off since a relay adds to the round trip and costs its owner. Turn it on for a player who asks. See `journal/ice.md`.
    pub hide_address: bool,
    /// Leave trace.jsonl in each race's folder, for the commands `check` and `report`.
    // It is off since every settled state is then hashed, and a minute takes about 1 MB. Turn it on in play tests. See `journal/own-races.md`.
    pub trace: bool,
}

/// A request for a race. All of it is optional.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Entry {
    /// What others see the player as, in up to 40 bytes.
    pub name: *const c_char,
    /// One of the league's modes, if not its main one.
    pub mode: *const c_char,
    /// Where the player is, by the league's names. The library times the league's relays anyway.
    pub region: *const c_char,
    /// What the studio's accounts know the player by.
    pub token: *const c_char,
    /// To queue with friends: a secret word that all of them give.
    pub friends_code: *const c_char,
    /// How many they are, with this player.
    pub friends: u8,
    /// The player agrees to rivals who are over 110 ms away, if there are no nearer ones.
    // It finds a race for a player whom nobody is near; the wait saved was not measured. It is off since every seat of such
    // a race can have 16 frames of lag, where a near race has 6. Turn it on if the player asks. See `journal/near-races.md`.
    pub goes_far: bool,
    /// What the player has picked, such as a kart and a track, in up to 64 bytes of plain text.
    pub choice: *const c_char,
}

#[repr(C)]
pub enum BulletinKind {
    /// There is no more news for now.
    None,
    /// The data folder is open, and there is no race to rejoin. If there is one, CALLED comes in its place.
    Ready,
    /// The player is in the queue.
    Waiting,
    /// The library keeps trying, since this may pass.
    HeldUp,
    /// The player has a race. Call skidline_league_call and skidline_league_race at once: the rivals wait for a few seconds.
    Called,
    /// Too few players came. Abandon the peer, and queue again.
    CalledOff,
    LeftQueue,
    /// The league has counted a result, of this launch or an earlier one.
    Counted,
    /// The league has saved a record of abandonment, a proof of cheating, or a result that it does not count.
    Saved,
    Note,
    /// Something has gone wrong, as with the disk, and the library carries on without it.
    Warning,
    /// The player is not in the queue. If the league could not be opened, or a later launch has taken the seat, CLOSED follows.
    Failed,
    /// The last news. After skidline_league_close, nothing is left to hand in.
    Closed,
    /// So many are `waiting`. It comes after a few seconds in the queue, and at each change.
    QueueLength,
}

/// News of a league.
#[repr(C)]
pub struct Bulletin {
    pub kind: BulletinKind,
    /// For COUNTED and SAVED, the race's name.
    pub race: [c_char; 65],
    /// A sentence to show.
    pub text: [c_char; 512],
    /// For QUEUE_LENGTH, how many wait for this mode and build, the player too.
    pub waiting: u32,
}

/// With skidline_league_seats, all that a league's race is made from. Every seat has the same, but for `seat` and `is_rejoin`.
#[repr(C)]
pub struct Call {
    pub race: [c_char; 65],
    pub mode: [c_char; 65],
    /// The season that it counts for.
    pub season: [c_char; 65],
    /// About how long it is to last.
    pub seconds: u32,
    pub seats: u8,
    /// This player's.
    pub seat: u8,
    /// An earlier launch was in this race when it crashed.
    pub is_rejoin: bool,
    /// The default settings, with the input delay that the league has fitted to these seats, and a wait of 4 s for any that are late.
    pub config: Config,
    /// Random bytes that no player could pick.
    pub seed: [u8; 32],
}

/// The player in a seat. Its name and choice are a stranger's bytes.
#[repr(C)]
pub struct Entrant {
    pub key: PublicKey,
    pub name: [c_char; 65],
    pub choice: [c_char; 65],
}

impl From<Option<Event>> for Bulletin {
    fn from(event: Option<Event>) -> Bulletin {
        let kind = event.as_ref().map_or(BulletinKind::None, |event| match event {
            Event::Ready => BulletinKind::Ready,
            Event::Waiting => BulletinKind::Waiting,
            Event::QueueLength(_) => BulletinKind::QueueLength,
            Event::HeldUp(_) => BulletinKind::HeldUp,
            Event::Called => BulletinKind::Called,
            Event::CalledOff => BulletinKind::CalledOff,
            Event::LeftQueue => BulletinKind::LeftQueue,
            Event::Confirmed { .. } if event.is_counted() => BulletinKind::Counted,
            Event::Confirmed { .. } => BulletinKind::Saved,
            Event::Warning(_) => BulletinKind::Warning,
            Event::Failed(_) => BulletinKind::Failed,
            Event::Closed => BulletinKind::Closed,
            _ => BulletinKind::Note,
        });
        let race = if let Some(Event::Confirmed { race, .. }) = &event { race } else { "" };
        let text = event.as_ref().map(Event::to_string).unwrap_or_default();
        let waiting = if let Some(Event::QueueLength(count)) = event { count } else { 0 };
        Bulletin { kind, race: c_string(race), text: c_string(text), waiting }
    }
}

impl Membership {
    fn race(&mut self) -> Result<&mut ranked::Race, Failure> {
        self.member.race().ok_or_else(|| Code::NotNow.of("this player has no race"))
    }

    fn follow(&mut self) {
        let Some(peer) = self.peer else { return };
        let _it_may_be_freed_or_busy = handles::with(peer, |player| {
            self.member.follow(player);
            Ok(())
        });
    }
}

/// If that peer's race is a league's, it is over for this player.
pub fn handle_freed(peer: Peer, player: &Player<Game>) {
    LEAGUES.for_each_idle(|it| {
        if it.peer == Some(peer) {
            // It may have been replaced since the last poll.
            it.member.follow(player);
            it.member.report(player.summary());
            it.member.end_race();
        }
    });
}

fn tell(league: League, call: impl FnOnce(&mut Member)) -> Result<(), Failure> {
    LEAGUES.with(league, |it| {
        it.follow();
        call(&mut it.member);
        Ok(())
    })
}

/// Begins to open the data folder, and to hand in what is in it. If a crash has left a race unfinished, the player is CALLED to that.
#[unsafe(export_name = "skidline_league_open_v3")]
pub unsafe extern "C" fn skidline_league_open(
    options: *const LeagueOptions,
    out: *mut League,
) -> Code {
    let open = || unsafe {
        let given = read(options, "options")?;
        let league_key = optional_text(given.league_key, "league_key")?.map(str::parse).transpose();
        let options = ranked::Options {
            url: text(given.url, "url")?.into(),
            league_key: league_key
                .map_err(|_| Code::BadArgument.of("league_key is not 64 hex digits"))?,
            data: path(given.data_path, "data_path")?.into(),
            build: optional_text(given.build, "build")?.unwrap_or_default().into(),
            certificate: optional_text(given.certificate, "certificate")?.map(Vec::from),
            hide_address: given.hide_address,
            reserve: None,
            trace: given.trace,
        };
        let member = Member::open(options).map_err(|it| Code::Io.of(it))?;
        Ok(LEAGUES.insert(Membership { member, peer: None }))
    };
    unsafe { fill(out, open) }
}

/// Queues for one race, through any outage. It does nothing if the player is in the queue, or has a call that has yet to be
/// polled. So a game may queue as soon as it has opened, and still rejoin.
#[unsafe(export_name = "skidline_league_queue_v3")]
pub unsafe extern "C" fn skidline_league_queue(league: League, entry: *const Entry) -> Code {
    guard(|| {
        let given = unsafe { read(entry, "entry") }?;
        let owned =
            |it, name| Ok::<_, Failure>(unsafe { optional_text(it, name) }?.map(String::from));
        let friends = |code| client::Party { code, size: given.friends.into() };
        let entry = ranked::Entry {
            name: owned(given.name, "name")?.unwrap_or_default(),
            choice: owned(given.choice, "choice")?.unwrap_or_default(),
            mode: owned(given.mode, "mode")?,
            region: owned(given.region, "region")?,
            token: owned(given.token, "token")?,
            party: owned(given.friends_code, "friends_code")?.map(friends),
            goes_far: given.goes_far,
            ..ranked::Entry::default()
        };
        tell(league, |member| member.queue(entry))
    })
}

/// If the league has just made a race, CALLED comes in place of LEFT_QUEUE.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_league_leave_queue(league: League) -> Code {
    guard(|| tell(league, |member| member.leave_queue()))
}

/// Gives the next piece of news. Call it until there is NONE, at each refresh of the display, in a race too.
///
/// This and the league's other calls look at the race's peer, so make them on the thread that refreshes that.
#[unsafe(export_name = "skidline_league_poll_v3")]
pub unsafe extern "C" fn skidline_league_poll(league: League, out: *mut Bulletin) -> Code {
    let poll = |it: &mut Membership| {
        it.follow();
        let event = it.member.poll();
        it.peer.take_if(|_| matches!(event, Some(Event::Called)));
        Ok(event.into())
    };
    unsafe { fill(out, || LEAGUES.with(league, poll)) }
}

/// Gives the key by which the league's pages know this player, from the first READY or CALLED on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_league_player(league: League, out: *mut PublicKey) -> Code {
    let look = |it: &mut Membership| {
        let key = it.member.key().ok_or_else(|| Code::NotNow.of("the data folder is not open"))?;
        Ok(PublicKey { hex: c_string(key.public()) })
    };
    unsafe { fill(out, || LEAGUES.with(league, look)) }
}

/// Gives the race of the last CALLED, until that has ended.
#[unsafe(export_name = "skidline_league_call_v3")]
pub unsafe extern "C" fn skidline_league_call(league: League, out: *mut Call) -> Code {
    let look = |it: &mut Membership| {
        let race = it.race()?;
        Ok(Call {
            race: c_string(race.roster.race()),
            mode: c_string(&race.call.board.mode),
            season: c_string(&race.call.board.season),
            seconds: race.call.seconds,
            seats: race.roster.seats().len() as u8,
            seat: race.seat().into(),
            is_rejoin: race.called_off_at.is_none(),
            config: race.config().into(),
            seed: race.call.seed(),
        })
    };
    unsafe { fill(out, || LEAGUES.with(league, look)) }
}

/// Says who has each seat of that race. `seats` gets at most `room`, and `count` how many there are.
#[unsafe(export_name = "skidline_league_seats_v3")]
pub unsafe extern "C" fn skidline_league_seats(
    league: League,
    seats: *mut Entrant,
    room: usize,
    count: *mut usize,
) -> Code {
    let copy = |it: &mut Membership| {
        let client::Call { roster, entrants, .. } = &it.race()?.call;
        let keys = roster.seats().iter().filter_map(|seat| roster.key(seat));
        let all = keys.zip(entrants).map(|(key, it)| Entrant {
            key: PublicKey { hex: c_string(key) },
            name: c_string(&it.name),
            choice: c_string(&it.choice),
        });
        unsafe { copy_all(Vec::from_iter(all).into_iter(), seats, room) }
    };
    unsafe { fill(count, || LEAGUES.with(league, copy)) }
}

/// Joins or rejoins that race, through any router. Refresh straight away. Its result is handed in with no further call.
///
/// `config` is optional, and the call's by default. After ALREADY_OVER, queue again.
#[unsafe(export_name = "skidline_league_race_v3")]
pub unsafe extern "C" fn skidline_league_race(
    league: League,
    game: *const Game,
    config: *const Config,
    out: *mut Peer,
) -> Code {
    let start = |it: &mut Membership| {
        if it.peer.is_some() {
            return Err(Code::NotNow.of("that race has been started"));
        }
        let (game, race) = (unsafe { Game::checked(game) }?, it.race()?);
        game.fits(&race.roster)?;
        let config = match config.is_null() {
            true => race.config(),
            false => unsafe { read(config, "config") }?.try_into()?,
        };
        let (player, is_hidden) = (race.start(game, config)?, race.is_hidden());
        let key = it.member.key().expect("one who is called has a key").clone();
        let peer = handles::insert(player, key, is_hidden);
        Ok(*it.peer.insert(peer))
    };
    unsafe { fill(out, || LEAGUES.with(league, start)) }
}

/// Leaves the queue. CLOSED comes once all that is on the disk is handed in, and so not while the league is down.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_league_close(league: League) -> Code {
    guard(|| tell(league, |member| member.close()))
}

/// Frees it at once. A race goes on. What the league has not confirmed is on the disk, and goes the next time.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_league_free(league: League) -> Code {
    guard(|| LEAGUES.free(league, |it, _| drop(it)))
}
