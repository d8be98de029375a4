//! `skidline peer`: one seat, on the real network as it is.

mod settings;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use skidline_lab::plan::Plan;
use skidline_lab::seed::Seed;
use skidline_lab::trace::Outcome;
use skidline_launcher::peer::{Hooks, TraceFile, Traced, drive, pass_on};
use skidline_launcher::system::{clock_name, die_with};
use skidline_net::{
    DataFolder, Launch, Peer, RosterFile, Saved, Seating, Udp, fresh_life, read_key, read_text,
};
use skidline_sync::{Ending, Obstacle, Roster, Seat, SecretKey, Setup, Tick};
use skidline_terminal::{Flag, SIGINT, never_wait_to_print, say, warn};
use skidline_watch::{Address, Link};
use skidline_window::grandstand::{HoldBack, announce};
use skidline_workbench::verify::describe;

use crate::entry::{Entry, HOW_TO_ANNOUNCE};
pub use settings::Settings;

/// How often a peer that has announced itself looks for its roster.
pub const LOOK_FOR_ROSTER: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct PeerArgs {
    /// This player's key file, from `keygen`.
    #[arg(long)]
    key: PathBuf,
    /// The roster of the race.
    #[arg(long)]
    roster: PathBuf,
    /// If the roster is not there yet, print this process's entry for `skidline roster`, and wait for
    /// the file. Only the processes whose entries are in a roster can start its race.
    // A race can't start without it, and it costs no time in one. It is off so that a restart whose roster is missing
    // is an error, and not a wait. Turn it on for a first launch. See `journal/bugs/W1-a-race-is-run-twice.md`.
    #[arg(long)]
    announce: bool,
    /// The folder that gets result.json, or abandonment.json if the race breaks off.
    #[arg(long)]
    data: PathBuf,
    /// The address to listen on [default: this seat's in the roster]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The trace file to append to.
    #[arg(long, default_value = if cfg!(windows) { "NUL" } else { "/dev/null" })]
    trace: PathBuf,
    /// Always send to this seat here, as through a proxy. Other seats are sought at the roster's
    /// address, and followed if they move.
    #[arg(long = "peer", value_name = "SEAT=IP:PORT", value_parser = pin, value_delimiter = ',')]
    pinned: Vec<(Seat, SocketAddr)>,
    /// Feed two spectators from this address, and print the link for `skidline watch`.
    // It lets others watch. Two spectators took a racer's stall on `world` from 0.35 to 0.36%, and each takes 37
    // kbit/s. It is off since they learn the player's address, and could coach. Turn it on for a race that is meant to
    // be seen. See `journal/watching.md`.
    #[arg(long, value_name = "IP:PORT")]
    feed: Option<SocketAddr>,
    #[command(flatten)]
    hold_back: HoldBack,
    #[command(flatten)]
    settings: Settings,
    /// The process to die with.
    #[arg(long, hide = true)]
    launcher: Option<u32>,
}

fn pin(text: &str) -> Result<(Seat, SocketAddr)> {
    let (seat, address) = text.split_once('=').context("expected SEAT=IP:PORT")?;
    Ok((Seat::try_from(seat.parse::<u8>()?).map_err(anyhow::Error::msg)?, address.parse()?))
}

pub fn by_hand(args: PeerArgs) -> Result<ExitCode> {
    never_wait_to_print();
    args.launcher.map(die_with).transpose()?;
    let quit = Flag::to_leave(&[SIGINT])?;
    let (key, life) = (read_key(&args.key)?, fresh_life());
    // Until it has its seat and its port, or a second launch could see the roster first.
    let awaited = std::path::absolute(&args.roster)?.into_os_string();
    let begin = || Launch::begin(key.clone(), awaited.as_encoded_bytes());
    let mut launch = args.announce.then(begin).transpose()?;
    if let Some(launch) = launch.as_mut().filter(|_| is_absent(&args.roster)) {
        let address = args.listen.filter(|it| !it.ip().is_unspecified() && it.port() != 0);
        args.settings.scenario()?;
        say!("{}", Entry { key: key.public(), life: Some(life), address });
        if !await_roster(&args.roster, &quit, launch) {
            return Ok(ExitCode::SUCCESS);
        }
    }
    let file = RosterFile::read(&args.roster)?;
    let roster = &file.roster;
    if let Err(refusal) = check_fit(roster, &args.roster) {
        // A race that ended before an upgrade still has its result.
        let saved = DataFolder::new(&args.data).saved_result(roster);
        let statement = saved.ok_or(refusal)?;
        TraceFile::start(&args.trace, clock_name()).end_at_once(&statement);
        say!("{}", describe(&statement));
        return Ok(ExitCode::SUCCESS);
    }
    let seat = roster.seat_of(&key.public());
    let seat =
        seat.with_context(|| format!("the key in {} is not in the roster", args.key.display()))?;
    let pinned = BTreeMap::from_iter(args.pinned.iter().copied());
    if let Some(seat) = pinned.keys().find(|&&seat| !roster.seats().contains(seat)) {
        bail!("--peer: the roster has no seat {seat}");
    }
    let plan = plan(&args, roster, seat, key.clone())?;
    let data = DataFolder::new(&args.data);
    let seating = Seating::take(Setup::new(roster.clone(), key, life), data.clone())?;
    let listen = args.listen.or(file.address(seat));
    let open_feed = |racer: &mut Traced| {
        let Some(address) = args.feed else { return anyhow::Ok(()) };
        let mut feed = match racer.feed(address, args.hold_back.span()) {
            // A frozen process may have that port, and a rejoin has no time for another try.
            Err(error) if !roster.may_start(seat, life) => {
                warn!("warning: nobody is fed: {error:#}");
                return Ok(());
            }
            feed => feed?,
        };
        if let Some(own) = file.address(seat).or(listen).filter(|_| feed.ip().is_unspecified()) {
            feed.set_ip(own.ip());
        }
        announce(&Link::new(roster, vec![Address::Udp(feed)]));
        Ok(())
    };

    if let Some(saved) = seating.saved().cloned() {
        drop(launch);
        let is_fresh = saved.is_fresh(&plan.config);
        let Saved { result, statement, unsaved, .. } = saved;
        TraceFile::start(&args.trace, clock_name()).end_at_once(&statement);
        unsaved.inspect(|warning| warn!("warning: {warning}"));
        say!("{}", describe(&statement));
        // The process that saved it may have been killed while a straggler still needed it. If it lives, it has the port.
        if is_fresh && let Some(Ok(socket)) = listen.map(|it| seating.bind(it)) {
            let mut racer = Traced::new(&plan, seat, 0, fresh_life(), TraceFile::nowhere())?;
            racer.racer.recall_result(result)?;
            open_feed(&mut racer)?;
            pass_on(racer, Udp::new(socket, file.routes(&pinned))?, &quit, |_, _| Ok(()))?;
        }
    } else {
        let listen = listen.context("the roster has no address for this seat, so give --listen")?;
        let socket = seating.bind(listen).with_context(|| format!("can't listen on {listen}"))?;
        drop(launch);
        let trace = TraceFile::start(&args.trace, clock_name());
        if !roster.may_start(seat, life) {
            warn!(
                "the roster names another process for this seat, so this one can join the race but not start it"
            );
        }
        let udp = Udp::new(socket, file.routes(&pinned))?;
        let mut racer = Traced::new(&plan, seat, 0, life, trace)?;
        open_feed(&mut racer)?;
        let peer = Peer::new(racer, udp, data.clone());
        let seating = Some(seating);
        drive(
            peer,
            &quit,
            &mut Announcer { roster, data, seating, told: None, has_record: false },
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Whether this program may race the roster that is at `path`.
fn check_fit(roster: &Roster, path: &Path) -> Result<()> {
    roster.check_build(skidline_kart::BUILD)?;
    ensure!(roster.starts_once(), "{} names no first lives. {HOW_TO_ANNOUNCE}", path.display());
    Ok(())
}

/// A disk that does not say is reported by whoever reads the file.
fn is_absent(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}

/// Waits until the file is there and whole. Says no if the player leaves first.
fn await_roster(path: &Path, quit: &Flag, launch: &mut Launch) -> bool {
    // A copy that is under way ends too soon. Any other fault is for whoever reads it to report.
    let is_cut_short = |json: String| {
        serde_json::from_str::<serde_json::Value>(&json).is_err_and(|error| error.is_eof())
    };
    while is_absent(path) || read_text(path).is_ok_and(is_cut_short) {
        if quit.is_raised() {
            return false;
        }
        launch.beat();
        thread::sleep(LOOK_FOR_ROSTER);
    }
    true
}

/// A plan with the real roster and key. The track comes from the race's name, which all peers share.
fn plan(args: &PeerArgs, roster: &Roster, seat: Seat, key: SecretKey) -> Result<Plan> {
    let mut plan = Plan::new(args.settings.scenario()?, Seed(0).derive(roster.race(), 0));
    plan.config = args.settings.config();
    plan.roster = roster.clone();
    plan.keys[seat] = key;
    Ok(plan)
}

/// Prints what holds up the race, and how it ended. Until then it holds the seat.
struct Announcer<'a> {
    roster: &'a Roster,
    data: DataFolder,
    seating: Option<Seating>,
    told: Option<Obstacle>,
    has_record: bool,
}

impl Hooks<Udp> for Announcer<'_> {
    fn after_tick(&mut self, traced: &Traced, _: &Tick) -> Result<()> {
        self.seating.iter_mut().for_each(Seating::beat);
        let obstacle = traced.racer.obstacle();
        if std::mem::replace(&mut self.told, obstacle) != obstacle {
            obstacle.inspect(|obstacle| warn!("waiting: {obstacle}"));
        }
        Ok(())
    }

    fn abandoned(&mut self) {
        if !std::mem::replace(&mut self.has_record, true) {
            warn!("the record of abandonment is {}", self.data.abandonment_path().display());
        }
    }

    fn leaving(&mut self) {
        skidline_terminal::explain_stay();
    }

    fn ended(&mut self, outcome: Outcome, ending: &Ending) {
        self.seating = None;
        match ending.result().map(|result| result.verify(self.roster)) {
            Some(Ok(statement)) => say!("{}", describe(&statement)),
            Some(Err(problem)) => say!("{outcome}; no valid result: {problem}"),
            None if matches!(ending, Ending::NoQuorum(Obstacle::Settings { .. })) => {
                say!("{outcome}; no result: {ending}")
            }
            None => say!(
                "{outcome}; no result has reached this seat, though others may have one: {ending}"
            ),
        }
    }
}
