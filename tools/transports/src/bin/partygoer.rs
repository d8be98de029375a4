//! A member of a party over ICE, for `.ci/nat`. A bot drives its kart, and it tells of each race in the words of `skidline join`.
//!
//! After a crash the same command brings it back, into its race if that is still on.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skidline_kart::{Bot, Rules, Skidline};
use skidline_net::{DataFolder, Launch, Player, RosterFile, Threads};
use skidline_net::{fresh_life, now, read_or_create_key, write_durably};
use skidline_party::{Event, Invitation, Options, OverWebRtc, Party, Start};
use skidline_sync::{Change, FRAMES_PER_SECOND, Feed, Status};
use skidline_webrtc::{Endpoint, Meeting};

const REFRESH: Duration = Duration::from_nanos(1_000_000_000 / FRAMES_PER_SECOND as u64);
const PRESSES_PER_S: f64 = 4.0;

#[derive(Parser)]
struct Args {
    introducer: String,
    /// With none, and no earlier process, it founds the party and prints one.
    #[arg(long)]
    invitation: Option<Invitation>,
    #[arg(long)]
    name: String,
    /// For its key, its way back, and a folder for each race.
    #[arg(long)]
    data: PathBuf,
    /// A race starts once so many are ready.
    #[arg(long)]
    players: usize,
    #[arg(long)]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    races: u32,
    /// Pads the game's state to this size.
    #[arg(long, default_value_t = 0)]
    state_bytes: usize,
    #[arg(long)]
    relay_only: bool,
    /// The relays' own, if it is self-signed.
    #[arg(long, value_name = "FILE.pem")]
    certificate: Option<PathBuf>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    skidline_terminal::log_if_asked();
    std::fs::create_dir_all(&args.data)?;
    let way_back = args.data.join("way-back");
    let (mut party, endpoint) = enter(&args, &way_back)?;
    loop {
        party.set_ready(true);
        let start = await_go(&mut party, args.players)?;
        write_durably(&way_back, party.way_back().to_string().as_bytes())?;
        let player = race(&mut party, &endpoint, &start, &args)?;
        let ending = player.ending().context("it is done with no ending")?;
        party.score(ending.result().with_context(|| format!("no result: {ending}"))?)?;
        let stalled =
            f64::from(player.stats().stalled_frames as u32) / f64::from(player.view().frame.0);
        let freeze = player.summary().longest_freeze_ms;
        println!("Result verified, {:.2}% stalled, for {freeze} ms at most", 100.0 * stalled);
        if start.call().number >= args.races {
            return Ok(());
        }
    }
}

fn enter(args: &Args, way_back: &Path) -> Result<(Party, Endpoint)> {
    let launch = Launch::begin(read_or_create_key(&args.data.join("key"))?, b"party")?;
    let certificate = args.certificate.as_ref().map(CertificateDer::from_pem_file).transpose()?;
    let meeting = Meeting {
        hide_address: args.relay_only,
        certificate: certificate.map(|it| it.to_vec()),
        ..Meeting::new(&args.introducer, "party")
    };
    let endpoint = Endpoint::open(launch.key().clone(), &meeting)?;
    // A fitted input delay would depend on how busy this machine is.
    let options =
        Options { name: args.name.clone(), fits_input_delay: false, ..Options::default() };
    let invitation = match way_back.try_exists()? {
        true => Some(std::fs::read_to_string(way_back)?.parse()?),
        false => args.invitation.clone(),
    };
    let party = match invitation {
        Some(it) => Party::join(launch, &it, options, OverWebRtc::new(&endpoint))?,
        None => Party::host(launch, options, OverWebRtc::new(&endpoint))?,
    };
    println!("{}", party.invitation());
    Ok((party, endpoint))
}

fn await_go(party: &mut Party, players: usize) -> Result<Start> {
    loop {
        match party.poll() {
            Some(Event::Load(_)) => party.loaded(),
            Some(Event::CalledOff { waited_for }) => anyhow::bail!("called off: {waited_for:?}"),
            Some(Event::Go) => return party.last_start().context("it goes with no start"),
            Some(_) => {}
            None if party.can_start_with_all() && party.members().len() == players => {
                party.start()?
            }
            None => std::thread::sleep(REFRESH),
        }
    }
}

/// Gives the player once it is done.
fn race(
    party: &mut Party,
    endpoint: &Endpoint,
    start: &Start,
    args: &Args,
) -> Result<Player<Skidline>> {
    let (call, folder) = (start.call(), args.data.join(format!("race-{}", start.call().number)));
    let (seats, seed) = (call.seats.len(), start.seed()[0].into());
    let rules =
        Rules { seats, seconds: args.seconds, state_bytes: args.state_bytes, stick_bits: 0, seed };
    let data = DataFolder::new(&folder).with_trace();
    let mut player = party.race(Skidline::new(rules), data, Threads::Two)?;
    std::fs::create_dir_all(&folder)?;
    RosterFile { roster: start.roster(), addresses: Vec::new() }
        .write(&folder.join("roster.json"))?;
    let names = Vec::from_iter(call.seats.iter().map(|it| it.name.clone()));
    player.overhear(move |feed| tell_of_rulings(feed, &names));
    let (mut bot, mut told) =
        (Bot::new(u64::from_le_bytes(fresh_life().0), PRESSES_PER_S), String::new());
    let mut due = now();
    while !player.is_done() {
        due = now().max(due + REFRESH);
        std::thread::sleep(due - now());
        let status = player.refresh(bot.controls(now(), 0))?.status;
        let paths = Vec::from_iter(call.seats.iter().filter_map(|it| endpoint.path(&it.key)));
        let relayed = paths.iter().filter(|&&it| it == skidline_webrtc::Path::Relayed).count();
        let links = format!("Racing: {} links by WebRTC ({relayed} relayed)", paths.len());
        if matches!(status, Status::Racing | Status::Stalled) && links != told {
            println!("{links}");
            told = links;
        }
    }
    Ok(player)
}

fn tell_of_rulings(feed: &Feed, names: &[String]) {
    for event in feed.events() {
        if let skidline_sync::Event::Ruled { seat, change, .. } = event {
            let what = match change {
                Change::Suspend => "dropped out",
                Change::Readmit => "came back",
                Change::Remove => "was removed",
            };
            println!("{} {what}", names[seat.index()]);
        }
    }
}
