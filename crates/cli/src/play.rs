//! `skidline play`: a race as `race` runs it, with a person in one seat.
//!
//! The bots are the same processes, with the same faults. This one is the window, the player's node
//! and the launcher, on a thread each.

mod line;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_kart::Skidline;
use skidline_lab::plan::Plan;
use skidline_lab::record::race_name;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_launcher::{Heat, Spawner};
use skidline_net::{DataFolder, Player, Threads, fresh_life, now, unless_stuck};
use skidline_sync::{PerSeat, Seat, Setup};
use skidline_terminal::{Flag, SIGINT, SIGTERM, Warnings, never_wait_to_print, say, warn};
use skidline_window::{Key, Scene, Stage, Watched, Window};
use skidline_workbench::run::make_room;

use line::Line;

/// The length of a race when no scenario is given.
const SECONDS: f64 = 60.0;
/// How long the launcher's thread sleeps at most.
const POLL: Duration = Duration::from_millis(50);
/// How long to wait for the disk, before a race and after it.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
const NO_FOLDER: &str = "can't make a folder for the bots";

#[derive(clap::Args)]
pub struct PlayArgs {
    /// The network and the faults [default: a minute between two continents]
    #[arg(value_name = "SCENARIO.toml")]
    scenario: Option<PathBuf>,
    /// Your seat [default: the first that no fault names]
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..skidline_sync::MAX_SEATS as i64))]
    seat: Option<u8>,
    /// The seed of the track, the bots and the network [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// The folder to leave each race's roster and results in, with the bots' traces.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn play(args: PlayArgs) -> Result<ExitCode> {
    never_wait_to_print();
    let scenario = match &args.scenario {
        Some(path) => Scenario::load(path)?,
        None => Scenario { seconds: SECONDS, ..Scenario::built_in() },
    };
    let seat = args.seat.and_then(|seat| Seat::new(seat.into()));
    let seat = seat.or(scenario.steady().iter().next());
    let seat = seat.context("the scenario has a fault for every seat: choose one with --seat")?;
    ensure!(scenario.everyone().contains(seat), "the scenario has no seat {seat}");
    let seed = Seed(args.seed.unwrap_or_else(|| u64::from_le_bytes(fresh_life().0)));
    let mut window = Window::open(Flag::to_leave(&[SIGINT, SIGTERM])?.shared())?;
    let mut scratch = None;
    let out = match args.out.filter(|out| is_usable(out)) {
        Some(out) => out,
        None => scratch.insert(tempfile::tempdir().context(NO_FOLDER)?).path().into(),
    };

    for race in 0.. {
        let plan = Plan::new(scenario.clone(), seed.of_race(race));
        let mut scene = grid(&plan, seat);
        if race == 0 && window.wait(&scene)? == Key::Quit {
            break;
        }
        scene.prompt = "ENTER  race again          ESC  quit".into();
        if run(&mut window, &plan, &mut scene, &out.join(race_name(race)))? == Key::Quit {
            break;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The bots learn their race from files, so a folder that takes none is passed over.
fn is_usable(out: &Path) -> bool {
    let folder = out.to_owned();
    let tried = unless_stuck(DISK_PATIENCE, move || {
        make_room(&folder).map_err(io::Error::other)?;
        tempfile::tempfile_in(folder)?.write_all(b"room")
    });
    let out = out.display();
    tried.inspect_err(|error| warn!("warning: the races are not saved: {out}: {error}")).is_ok()
}

/// The title screen.
fn grid(plan: &Plan, seat: Seat) -> Scene {
    let mut scene = Scene::new(Skidline::new(plan.rules()), seat);
    let name =
        |other: Seat| if other == seat { "You" } else { skidline_kart::BOT_NAMES[other.index()] };
    scene.names = PerSeat::from_fn(|other| name(other).into());
    scene.stage = Stage::Lobby(vec![
        format!("{} karts, one button, no server", plan.scenario.players),
        format!("Every bot is a real peer, on the network \"{}\"", plan.scenario.name),
    ]);
    scene.prompt = "ENTER  race          ESC  quit".into();
    scene
}

/// One race, to the key that ends its result screen.
fn run(window: &mut Window, plan: &Plan, scene: &mut Scene, folder: &Path) -> Result<Key> {
    let mut heat = Heat::launch(0, plan.clone(), folder.into())?;
    let (orders, socket) = heat.vacate(scene.seat)?;
    let (roster, key) = (plan.roster.clone(), plan.keys[scene.seat].clone());
    let setup =
        Setup { config: plan.config.clone(), ..Setup::new(roster, key, plan.life(scene.seat, 0)) };
    let data = DataFolder::new(&orders.data);
    let (game, line) = (Watched::new(scene.game.clone()), Line::new(plan, &orders, socket)?);
    let player = Player::start(game, setup, line, data, Threads::Two)?;

    let ((racing, stop), (closed, closing)) = (channel(), channel());
    thread::Builder::new().spawn(move || closed.send(launch_bots(heat, &stop)))?;
    let key = window.race(player, scene);
    drop(racing);
    if let Stage::Over(verdict) = &scene.stage {
        say!("{}", verdict.to_text(&scene.names));
    }
    Warnings::default().update(&scene.unsaved);
    let closed = closing.recv_timeout(DISK_PATIENCE).context("the disk has not answered");
    if let Err(error) = closed.flatten() {
        warn!("warning: the race's folder is not saved in full: {error:#}");
    }
    Ok(key?)
}

/// Starts the bots and their faults, and ends whatever is left of them once `stop` is hung up.
fn launch_bots(mut heat: Heat, stop: &Receiver<()>) -> Result<()> {
    let (mut spawner, bulletins) = Spawner::new()?;
    while stop.try_recv() == Err(TryRecvError::Empty) {
        while heat.next_step().is_some_and(|at| at <= now()) {
            if let Err(error) = heat.step(&mut spawner) {
                warn!("warning: a bot or a fault did not start: {error:#}");
            }
        }
        for (who, trouble) in spawner.reap() {
            heat.exited(who.seat);
            trouble.inspect(|how| warn!("skidline: the bot in seat {} {how}", who.seat));
        }
        let sleep = heat.next_step().map_or(POLL, |at| (at - now()).min(POLL));
        if let Ok(bulletin) = bulletins.recv_timeout(sleep) {
            heat.hear(bulletin, &spawner);
        }
    }
    heat.close(&mut spawner)
}
