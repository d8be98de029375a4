//! A party: founding or joining one, what a player does in it, and its races.

mod view;

use std::ffi::c_char;
use std::time::Duration;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skidline_net::{Launch, Threads, read_key};
use skidline_party::{
    self as party, Contact, Error, Invitation, OverTransport, OverUdp, OverWebRtc, To,
};
use skidline_sync as sync;
use skidline_webrtc::{Endpoint, Meeting, random};

use crate::boundary::{
    Code, Failure, address, fill, guard, optional_text, path, read, text, usable,
};
use crate::game::Game;
use crate::handles::{self, Peer, Table};
use crate::peer::{cant_listen, data_folder};
use crate::race::Config;
use crate::result::{copy_out, result};
use crate::transport::{Polled, Transport};

/// One player's end of a party, which outlives its races. It runs on a thread of the library's, and no call waits for
/// another member. Never 0, and never reused. Any thread may use it, one at a time.
pub type Party = u64;

/// Stands for every other member, or for no place at all.
pub const NO_PLACE: u8 = 255;

struct Membership {
    party: party::Party,
    key: sync::SecretKey,
    is_hidden: bool,
    trace: bool,
}

static PARTIES: Table<Membership> = Table::new("party");

/// How one player takes part. A number that is 0 has its default.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct PartyOptions {
    /// A file from skidline_create_key.
    pub key_path: *const c_char,
    /// Optional: what the others see this player as, in up to 64 bytes.
    pub name: *const c_char,
    /// Optional: the game's `build`. Members of different builds keep apart.
    pub build: *const c_char,
    /// The "IP:PORT" to listen on, unless there is a transport or an introducer. Port 0 is any that is free.
    pub listen: *const c_char,
    /// Optional: the "IP:PORT" at which the others reach that. A host on 0.0.0.0 needs it.
    pub reached_at: *const c_char,
    /// Optional: other settings for its races than the default. What all must have alike is the host's.
    pub config: *const Config,
    /// Optional, for a closed party: the game's own transport. What it calls a seat is a member's place. It is
    /// called on the library's threads, until the party and every peer of it are freed.
    pub transport: *const Transport,
    /// How long to wait for a seat that is still loading. The default is 2 minutes.
    pub loading_wait_ms: u32,
    /// The most members that it lets in as the host. The default is 12.
    pub capacity: u8,
    /// How many races make a cup, up to 16. The default is 4. Give every member the same.
    pub cup_races: u8,
    /// As the host, keep the input delay of `config`, even if the round trips allow less.
    // Every race then feels the same, and players stall 0.39% on average, not 0.49%. It is off since they have 0.8 frames
    // more lag. Turn it on for a game that is tuned to one delay. See `journal/switches.md`.
    pub keeps_input_delay: bool,
    /// Optional: gets the party through home routers. It is the address of a `skidline serve` with relays, the same for every member.
    /// Whoever can make the invitation can learn the members' addresses there, so give a closed party a name that is hard to guess.
    pub introducer: *const c_char,
    /// Optional: the TLS certificate of the introducer and its relays, or their authority's, as PEM text, if the web does not trust it.
    pub certificate: *const c_char,
    /// Go through the introducer's relays alone, so that no member learns this player's address.
    // It is off since a relay adds to the round trip and costs its owner. Turn it on among strangers. See `journal/ice.md`.
    pub hide_address: bool,
    /// Leave trace.jsonl in each race's data folder, for the commands `check` and `report`.
    // It is off since every settled state is then hashed, and a minute takes about 1 MB. Turn it on in play tests. See `journal/own-races.md`.
    pub trace: bool,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        match error {
            Error::Race(error) => error.into(),
            Error::Io(_) => Code::Io.of(error),
            Error::BadResult(_) | Error::FalseCall(_) => Code::Invalid.of(error),
            Error::NotHost
            | Error::NotReady
            | Error::NoRace
            | Error::NoSuchMember(_)
            | Error::Backlog(_) => Code::NotNow.of(error),
            _ => Code::BadArgument.of(error),
        }
    }
}

impl PartyOptions {
    unsafe fn launch(&self) -> Result<(Launch, party::Options), Failure> {
        let key = read_key(unsafe { path(self.key_path, "key_path") }?);
        let optional = |it, name| unsafe { optional_text(it, name) }.map(Option::unwrap_or_default);
        if self.introducer.is_null() && self.hide_address {
            return Err(Code::BadArgument.of("hide_address needs an introducer"));
        }
        if !self.introducer.is_null() && !self.transport.is_null() {
            return Err(Code::BadArgument.of("give an introducer or a transport, and not both"));
        }
        let mut options = party::Options {
            name: optional(self.name, "name")?.into(),
            build: optional(self.build, "build")?.into(),
            fits_input_delay: !self.keeps_input_delay,
            ..party::Options::default()
        };
        if !self.config.is_null() {
            options.config = unsafe { read(self.config, "config") }?.try_into()?;
        }
        if self.loading_wait_ms > 0 {
            options.loading_wait = Duration::from_millis(self.loading_wait_ms.into());
        }
        if self.capacity > 0 {
            options.capacity = self.capacity;
        }
        if self.cup_races > 0 {
            options.cup_races = self.cup_races;
        }
        let launch = Launch::begin(key.map_err(|it| Code::Io.of(it))?, b"party");
        Ok((launch.map_err(|it| Code::SeatTaken.of(it))?, options))
    }

    /// The members meet in a room that has the party's name.
    unsafe fn ice(&self, launch: &Launch, invitation: &Invitation) -> Result<OverWebRtc, Failure> {
        let introducer = unsafe { text(self.introducer, "introducer") }?;
        if !["http://", "https://"].iter().any(|it| introducer.starts_with(it)) {
            return Err(Code::BadArgument.of("introducer is not like https://races.example"));
        }
        let pem = unsafe { optional_text(self.certificate, "certificate") }?;
        let root = pem.map(|it| CertificateDer::from_pem_slice(it.as_bytes())).transpose();
        let root = root.map_err(|_| Code::BadArgument.of("certificate is not PEM text"))?;
        let meeting = Meeting {
            hide_address: self.hide_address,
            certificate: root.map(|it| it.to_vec()),
            ..Meeting::new(introducer, invitation.name())
        };
        Ok(OverWebRtc::new(
            &Endpoint::open(launch.key().clone(), &meeting).map_err(|it| Code::Io.of(it))?,
        ))
    }

    unsafe fn udp(&self, launch: &Launch) -> Result<OverUdp, Failure> {
        let listen = unsafe { address(self.listen, "listen") }?;
        let udp = launch
            .bind(listen)
            .and_then(OverUdp::new)
            .map_err(|error| Code::Io.of(cant_listen(listen, error)))?;
        match self.reached_at.is_null() {
            true => Ok(udp),
            false => Ok(udp.reached_at(unsafe { address(self.reached_at, "reached_at") }?)),
        }
    }
}

unsafe fn nth_key(keys: *const *const c_char, at: usize) -> Result<sync::PublicKey, Failure> {
    let key = unsafe { text(read(keys.wrapping_add(at), "keys")?, "a key") }?.parse();
    key.map_err(|_| Code::BadArgument.of("a key is not 64 hex digits"))
}

/// No limit of a party is longer than a message's.
unsafe fn slice<'a>(bytes: *const u8, size: usize) -> Result<&'a [u8], Failure> {
    if size == 0 {
        return Ok(&[]);
    }
    usable(bytes, "bytes")?;
    Ok(unsafe { std::slice::from_raw_parts(bytes, size.min(view::MAX_MESSAGE + 1)) })
}

fn act(party: Party, call: impl FnOnce(&mut party::Party) -> Result<(), Failure>) -> Code {
    guard(|| PARTIES.with(party, |it| call(&mut it.party)))
}

fn tell(party: Party, call: impl FnOnce(&mut party::Party)) -> Code {
    act(party, |party| {
        call(party);
        Ok(())
    })
}

/// Founds a party, which anyone with its invitation may join. It can race at once, alone.
///
/// A key is in one party on a machine at a time. If it is in another, this waits up to 3 s to see whether that runs, and then gives SEAT_TAKEN.
#[unsafe(export_name = "skidline_party_host_v3")]
pub unsafe extern "C" fn skidline_party_host(
    options: *const PartyOptions,
    out: *mut Party,
) -> Code {
    let host = || {
        let given = unsafe { read(options, "options") }?;
        if !given.transport.is_null() {
            return Err(Code::BadArgument.of("a transport needs a closed party, which all join"));
        }
        let (launch, options) = unsafe { given.launch() }?;
        let key = launch.key().clone();
        let party = if given.introducer.is_null() {
            let udp = unsafe { given.udp(&launch) }?;
            party::Party::host(launch, options, udp)
        } else {
            let invitation =
                Invitation::open(random().0, Contact { key: key.public(), address: Vec::new() });
            let ice = unsafe { given.ice(&launch, &invitation) }?;
            party::Party::found(launch, invitation, options, ice)
        };
        Ok(PARTIES.insert(Membership {
            party: party?,
            key,
            is_hidden: given.hide_address,
            trace: given.trace,
        }))
    };
    unsafe { fill(out, host) }
}

/// Joins a party. After a crash the same key and invitation bring a member back, and into its race if that is still on.
#[unsafe(export_name = "skidline_party_join_v3")]
pub unsafe extern "C" fn skidline_party_join(
    options: *const PartyOptions,
    invitation: *const c_char,
    out: *mut Party,
) -> Code {
    let join = || {
        let given = unsafe { read(options, "options") }?;
        let invitation: Invitation = unsafe { text(invitation, "invitation") }?.parse()?;
        let (launch, options) = unsafe { given.launch() }?;
        let key = launch.key().clone();
        let party = if !given.introducer.is_null() {
            let ice = unsafe { given.ice(&launch, &invitation) }?;
            party::Party::join(launch, &invitation, options, ice)
        } else if given.transport.is_null() {
            let udp = unsafe { given.udp(&launch) }?;
            party::Party::join(launch, &invitation, options, udp)
        } else {
            let own = OverTransport::new(unsafe { Polled::checked(given.transport) }?, &invitation);
            party::Party::join(launch, &invitation, options, own)
        };
        Ok(PARTIES.insert(Membership {
            party: party?,
            key,
            is_hidden: given.hide_address,
            trace: given.trace,
        }))
    };
    unsafe { fill(out, join) }
}

/// Makes the invitation to a party of these `count` public keys and no others, as from a platform's lobby. All of them join.
///
/// Each gives the same name and keys in the same order, which are their places. `addresses` has each one's "IP:PORT",
/// and is optional with a transport. The last three arguments are those of skidline_peer_result_json.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_closed_invitation(
    name: *const c_char,
    keys: *const *const c_char,
    addresses: *const *const c_char,
    count: usize,
    out: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let contact = |at: usize| -> Result<Contact, Failure> {
        let key = unsafe { nth_key(keys, at) }?;
        if addresses.is_null() {
            return Ok(Contact { key, address: Vec::new() });
        }
        let its = unsafe { read(addresses.wrapping_add(at), "addresses") }?;
        Ok(Contact::at(key, unsafe { address(its, "an address") }?))
    };
    let make = || {
        let members = (0..count).map(contact).collect::<Result<_, _>>()?;
        let invitation = Invitation::closed(unsafe { text(name, "name") }?, members)?;
        unsafe { copy_out(&invitation.to_string(), out, size) }
    };
    unsafe { fill(needed, make) }
}

/// Sends up to SKIDLINE_MAX_MESSAGE bytes to the member in a place, or with SKIDLINE_NO_PLACE to all others.
/// They arrive once and in order, and nobody else can read or forge them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_send(
    party: Party,
    place: u8,
    bytes: *const u8,
    size: usize,
) -> Code {
    let to = if place == NO_PLACE { To::All } else { To::One(place) };
    act(party, |party| Ok(party.send(to, unsafe { slice(bytes, size) }?)?))
}

/// Sets this player's choice, such as a character and a vote for a track: up to SKIDLINE_MAX_CHOICE bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_choose(
    party: Party,
    bytes: *const u8,
    size: usize,
) -> Code {
    act(party, |party| Ok(party.choose(unsafe { slice(bytes, size) }?)?))
}

/// For the host: sets up to SKIDLINE_MAX_MESSAGE bytes, such as the mode.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_set_settings(
    party: Party,
    bytes: *const u8,
    size: usize,
) -> Code {
    act(party, |party| Ok(party.set_settings(unsafe { slice(bytes, size) }?)?))
}

/// Says whether this player wants a seat in the next race. In a race, it counts once that race's peer is done.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_set_ready(party: Party, ready: bool) -> Code {
    tell(party, |party| party.set_ready(ready))
}

/// For a host that is ready: calls a race of all who are. Each of them gets LOAD or CALLED_OFF.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_start(party: Party) -> Code {
    act(party, |party| Ok(party.start()?))
}

/// The same, with no seat for those with these `count` public keys: say, one who has had race after race called off.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_party_start_without(
    party: Party,
    keys: *const *const c_char,
    count: usize,
) -> Code {
    let left_out = (0..count).map(|at| unsafe { nth_key(keys, at) });
    act(party, |party| Ok(party.start_without(&left_out.collect::<Result<Vec<_>, _>>()?)?))
}

/// Says that the game has loaded the race of the last LOAD.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_loaded(party: Party) -> Code {
    tell(party, party::Party::loaded)
}

/// Gives up the seat of the last LOAD, as when loading has failed. The player stays in the party.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_sit_out(party: Party) -> Code {
    tell(party, party::Party::sit_out)
}

/// Starts this player's end of the race, after GO. `data_path` and `one_thread` are as in SkidlineOptions.
#[unsafe(export_name = "skidline_party_race_v3")]
pub unsafe extern "C" fn skidline_party_race(
    party: Party,
    game: *const Game,
    data_path: *const c_char,
    one_thread: bool,
    out: *mut Peer,
) -> Code {
    let race = |Membership { party, key, is_hidden, trace }: &mut Membership| {
        let (game, data) = unsafe { (Game::checked(game)?, data_folder(data_path, *trace)?) };
        game.fits(&party.last_start().ok_or(Error::NoRace)?.roster())?;
        let threads = if one_thread { Threads::One } else { Threads::Two };
        Ok(handles::insert(party.race(game, data, threads)?, key.clone(), *is_hidden))
    };
    unsafe { fill(out, || PARTIES.with(party, race)) }
}

/// Verifies the result that the race's peer has once it is FINISHED or VOID, and counts it in the cup.
///
/// A peer that was removed has none, and gets INVALID. Its player stays in the party, and is given the result by the others.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_score(party: Party, peer: Peer) -> Code {
    act(party, |party| handles::with(peer, |player| Ok(party.score(result(player)?)?)))
}

/// Leaves the party and frees it. That waits up to half a second for its goodbye to be heard. A race goes on.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_party_free(party: Party) -> Code {
    guard(|| PARTIES.free(party, |it, _| drop(it)))
}
