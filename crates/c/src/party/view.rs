//! What a game reads of its party.

use std::ffi::c_char;

use skidline_party::{self as party, Contender, Error};
use skidline_sync as sync;

use super::{Membership, NO_PLACE, PARTIES, Party};
use crate::boundary::{Code, Failure, c_string, copy_all, fill};
use crate::race::{PublicKey, padded};
use crate::result::copy_out;

/// The most bytes in a member's choice.
pub const MAX_CHOICE: usize = 512;
/// The most bytes in a message, and in the host's settings.
pub const MAX_MESSAGE: usize = 2048;
const _: () = assert!(MAX_CHOICE == party::MAX_CHOICE && party::MAX_NAME == 64);
const _: () = assert!(MAX_MESSAGE == party::MAX_MESSAGE && MAX_MESSAGE == party::MAX_SETTINGS);

#[repr(C)]
pub enum NewsKind {
    /// There is no more news for now.
    None,
    /// Somebody is in this place now. That is told of this member too.
    Joined,
    /// The member in this place has left, restarted, or been silent for 10 s.
    Left,
    /// The member in this place hosts from now on.
    Host,
    /// A phase, a choice, the settings or the cup has changed.
    Changed,
    /// The member in this place has sent these bytes.
    Message,
    /// This player has a seat. Load the race of skidline_party_last_start, and then call skidline_party_loaded.
    Load,
    /// Call skidline_party_race at once.
    Go,
    /// The race will not be run. The bytes have a line with the key of each seat that held it up: show who.
    CalledOff,
}

/// News of a party.
#[repr(C)]
pub struct News {
    pub kind: NewsKind,
    /// Whom it is about, or SKIDLINE_NO_PLACE.
    pub place: u8,
    pub size: u16,
    pub bytes: [u8; MAX_MESSAGE],
}

/// What a member is doing. In the first four it has no place yet, and keeps trying.
#[repr(C)]
pub enum Phase {
    Joining,
    /// Nobody has answered for 10 s.
    Unanswered,
    /// Those who answer have another build.
    OtherBuild,
    Full,
    /// It is in the party, and not ready.
    Gathering,
    Ready,
    Starting,
    Loading,
    Loaded,
    Racing,
}

/// A member, or the player in a seat. Its name and choice are a stranger's bytes.
#[repr(C)]
pub struct Person {
    pub key: PublicKey,
    pub name: [c_char; 65],
    /// Its number in the party.
    pub place: u8,
    pub choice_size: u16,
    pub choice: [u8; MAX_CHOICE],
}

/// One who is in the party now.
#[repr(C)]
pub struct Member {
    pub person: Person,
    pub phase: Phase,
    /// 0 until it is known.
    pub round_trip_us: u32,
    pub is_host: bool,
}

/// How the party stands for this player.
#[repr(C)]
pub struct Overview {
    pub phase: Phase,
    /// SKIDLINE_NO_PLACE until it is in.
    pub place: u8,
    pub is_host: bool,
    /// It hosts, and every member is ready.
    pub can_start_with_all: bool,
    pub members: u8,
    /// How many of the cup's races have begun.
    pub cup_raced: u8,
    pub cup_races: u8,
    /// The last of them has ended for every member, and all have the same results. A cheater can keep this false.
    pub is_cup_over: bool,
    pub settings_size: u16,
    pub settings: [u8; MAX_MESSAGE],
}

/// With skidline_party_seats, all that a race is made from. Every seat has the same, but for `seat`.
#[repr(C)]
pub struct Start {
    /// Which of the party's races it is, from 1.
    pub number: u32,
    /// Random bytes that no player could pick.
    pub seed: [u8; 32],
    pub seats: u8,
    /// This player's.
    pub seat: u8,
    pub input_delay: u8,
    pub settings_size: u16,
    pub settings: [u8; MAX_MESSAGE],
}

/// One player's line in the cup.
#[repr(C)]
pub struct Score {
    pub key: PublicKey,
    /// For each race: one for taking part, and one for each rival who was not ahead.
    pub points: u32,
    /// Its place in each race so far, from 1, or 0.
    pub places: [u8; 16],
    /// 1 or 2 for a guest of the member with that key, and otherwise 0.
    pub guest: u8,
    /// The number of a bot, whose key is empty, and otherwise SKIDLINE_NO_PLACE.
    pub bot: u8,
}

impl From<party::Phase> for Phase {
    fn from(phase: party::Phase) -> Phase {
        match phase {
            party::Phase::Joining => Phase::Joining,
            party::Phase::Unanswered => Phase::Unanswered,
            party::Phase::OtherBuild => Phase::OtherBuild,
            party::Phase::Full => Phase::Full,
            party::Phase::Gathering => Phase::Gathering,
            party::Phase::Ready => Phase::Ready,
            party::Phase::Starting => Phase::Starting,
            party::Phase::Loading => Phase::Loading,
            party::Phase::Loaded => Phase::Loaded,
            party::Phase::Racing => Phase::Racing,
        }
    }
}

impl From<Option<party::Event>> for News {
    fn from(event: Option<party::Event>) -> News {
        use party::Event::*;
        let (kind, place, bytes) = match event {
            None => (NewsKind::None, NO_PLACE, Vec::new()),
            Some(Joined(place)) => (NewsKind::Joined, place, Vec::new()),
            Some(Left(place)) => (NewsKind::Left, place, Vec::new()),
            Some(Host(place)) => (NewsKind::Host, place, Vec::new()),
            Some(Message { from, bytes }) => (NewsKind::Message, from, bytes),
            Some(Load(_)) => (NewsKind::Load, NO_PLACE, Vec::new()),
            Some(Go) => (NewsKind::Go, NO_PLACE, Vec::new()),
            Some(CalledOff { waited_for }) => {
                let lines = String::from_iter(waited_for.iter().map(|key| format!("{key}\n")));
                (NewsKind::CalledOff, NO_PLACE, lines.into())
            }
            Some(_) => (NewsKind::Changed, NO_PLACE, Vec::new()),
        };
        News { kind, place, size: bytes.len() as u16, bytes: padded(bytes, 0) }
    }
}

impl Person {
    fn new(key: sync::PublicKey, name: &str, place: u8, choice: &[u8]) -> Person {
        let (key, name) = (PublicKey { hex: c_string(key) }, c_string(name));
        let (choice_size, choice) = (choice.len() as u16, padded(choice.iter().copied(), 0));
        Person { key, name, place, choice_size, choice }
    }
}

unsafe fn ask<T>(
    party: Party,
    out: *mut T,
    call: impl FnOnce(&mut Membership) -> Result<T, Failure>,
) -> Code {
    unsafe { fill(out, || PARTIES.with(party, call)) }
}

/// Gives the next piece of news. Call it until there is NONE, some times a second, in a race too.
///
/// It gives SEAT_TAKEN while a later launch with this key runs, which went on as this one was frozen. Show the error, and free the party.
#[unsafe(export_name = "skidline_party_poll_v3")]
pub unsafe extern "C" fn skidline_party_poll(party: Party, out: *mut News) -> Code {
    let poll =
        |Membership { party, .. }: &mut Membership| match party.is_replaced() {
            true => Err(Code::SeatTaken
                .of("a later launch of the game has this player's place in the party")),
            false => Ok(party.poll().into()),
        };
    unsafe { ask(party, out, poll) }
}

#[unsafe(export_name = "skidline_party_overview_v3")]
pub unsafe extern "C" fn skidline_party_overview(party: Party, out: *mut Overview) -> Code {
    let look = |Membership { party, .. }: &mut Membership| {
        let (cup, settings) = (party.cup(), party.settings());
        Ok(Overview {
            phase: party.phase().into(),
            place: party.place().unwrap_or(NO_PLACE),
            is_host: party.is_host(),
            // Counted first, so that one who joins meanwhile is not taken for ready.
            members: party.members().len() as u8,
            can_start_with_all: party.can_start_with_all(),
            cup_raced: cup.raced,
            cup_races: cup.races,
            is_cup_over: party.is_cup_over(),
            settings_size: settings.len() as u16,
            settings: padded(settings, 0),
        })
    };
    unsafe { ask(party, out, look) }
}

/// Gives what a friend joins with. The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_invitation(
    party: Party,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    unsafe { ask(party, needed, |it| copy_out(&it.party.invitation().to_string(), text, size)) }
}

/// The same, but it leads to every member. Save it with the key whenever the members change, to join with after a crash.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_way_back(
    party: Party,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    unsafe { ask(party, needed, |it| copy_out(&it.party.way_back().to_string(), text, size)) }
}

/// Says who is in, this player too. `members` gets at most `room`, and `count` how many there are.
#[unsafe(export_name = "skidline_party_members_v3")]
pub unsafe extern "C" fn skidline_party_members(
    party: Party,
    members: *mut Member,
    room: usize,
    count: *mut usize,
) -> Code {
    let member = |it: party::Member| Member {
        person: Person::new(it.key, &it.name, it.place, &it.choice),
        phase: it.phase.into(),
        round_trip_us: it.round_trip.map_or(0, |it| it.as_micros().try_into().unwrap_or(u32::MAX)),
        is_host: it.is_host,
    };
    unsafe {
        ask(party, count, |it| copy_all(it.party.members().into_iter().map(member), members, room))
    }
}

/// Gives the race that this player is in, or was last in.
#[unsafe(export_name = "skidline_party_last_start_v3")]
pub unsafe extern "C" fn skidline_party_last_start(party: Party, out: *mut Start) -> Code {
    let look = |it: &mut Membership| {
        let start = it.party.last_start().ok_or(Error::NoRace)?;
        let call = start.call();
        Ok(Start {
            number: call.number,
            seed: start.seed(),
            seats: call.seats.len() as u8,
            seat: start.roster().seat_of(&it.key.public()).ok_or(Error::NoRace)?.into(),
            input_delay: start.config(sync::Config::default()).input_delay,
            settings_size: call.settings.len() as u16,
            settings: padded(call.settings.iter().copied(), 0),
        })
    };
    unsafe { ask(party, out, look) }
}

/// Says who has each seat of that race, and what they chose. The last three arguments are as for the members.
#[unsafe(export_name = "skidline_party_seats_v3")]
pub unsafe extern "C" fn skidline_party_seats(
    party: Party,
    seats: *mut Person,
    room: usize,
    count: *mut usize,
) -> Code {
    let copy = |it: &mut Membership| {
        let start = it.party.last_start().ok_or(Error::NoRace)?;
        let person = |it: &party::Entry| Person::new(it.key, &it.name, it.place, &it.choice);
        unsafe { copy_all(start.call().seats.iter().map(person), seats, room) }
    };
    unsafe { ask(party, count, copy) }
}

/// Gives every member who has a place in the cup, the leader first. The last three arguments are as for the members.
#[unsafe(export_name = "skidline_party_cup_v3")]
pub unsafe extern "C" fn skidline_party_cup(
    party: Party,
    scores: *mut Score,
    room: usize,
    count: *mut usize,
) -> Code {
    let copy = |it: &mut Membership| {
        let mut table = it.party.cup().table;
        table.retain(|it| matches!(it.contender, Contender::Player(_)));
        unsafe { copy_all(table.into_iter().map(Score::from), scores, room) }
    };
    unsafe { ask(party, count, copy) }
}

/// The same, with any guests and bots among them.
#[unsafe(export_name = "skidline_party_table_v3")]
pub unsafe extern "C" fn skidline_party_table(
    party: Party,
    scores: *mut Score,
    room: usize,
    count: *mut usize,
) -> Code {
    unsafe {
        ask(party, count, |it| {
            copy_all(it.party.cup().table.into_iter().map(Score::from), scores, room)
        })
    }
}

impl From<party::Standing> for Score {
    fn from(it: party::Standing) -> Score {
        let (hex, guest, bot) = match it.contender {
            Contender::Player(key) => (c_string(key), 0, NO_PLACE),
            Contender::Guest(key, number) => (c_string(key), number, NO_PLACE),
            Contender::Bot(number) => (c_string(""), 0, number),
        };
        let places = padded(it.places.into_iter().map(Option::unwrap_or_default), 0);
        Score { key: PublicKey { hex }, points: it.points, places, guest, bot }
    }
}
