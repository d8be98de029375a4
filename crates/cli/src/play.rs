//! `skidline play`: a race as `race` runs it, with a person in one seat.
//!
//! The bots are the same processes, with the same faults. This one is the window, the player's node
//! and the launcher, on a thread each.

mod line;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_kart::Skidline;
use skidline_lab::plan::Plan;
use skidline_lab::record::race_name;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_net::{DataFolder, Player, Threads, fresh_life, now};
use skidline_sync::{PerSeat, Seat, Setup};
use skidline_terminal::{Flag, say, warn};
use skidline_window::{BOT_NAMES, Key, Scene, Stage, Watched, Window};
use skidline_workbench::run::make_room;

use crate::launcher::{Heat, Spawner};
use line::Line;

/// The length of a race when no scenario is given.
const SECONDS: f64 = 60.0;
/// How long the launcher's thread sleeps at most.
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct PlayArgs {
    /// The network and the faults [default: a minute between two continents]
    #[arg(value_name = "SCENARIO.toml")]
    scenario: Option<PathBuf>,
    /// Your seat [default: the first that no fault names]
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..8))]
    seat: Option<u8>,
    /// The seed of the track, the bots and the network [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// The folder to leave each race's roster and results in, with the bots' traces.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn play(args: PlayArgs) -> Result<ExitCode> {
    let scenario = match &args.scenario {
        Some(path) => Scenario::load(path)?,
        None => Scenario { seconds: SECONDS, ..Scenario::built_in() },
    };
    let seat = args.seat.and_then(|seat| Seat::new(seat.into()));
    let seat = seat.or(scenario.steady().iter().next());
    let seat = seat.context("the scenario has a fault for every seat: choose one with --seat")?;
    ensure!(scenario.everyone().contains(seat), "the scenario has no seat {seat}");
    let seed = Seed(args.seed.unwrap_or_else(|| u64::from_le_bytes(fresh_life().0)));
    let mut window = Window::open(Flag::on_interrupt()?.shared())?;
    let scratch = tempfile::tempdir().context("can't make a folder for the race")?;
    let out = args.out.as_deref().unwrap_or(scratch.path());
    make_room(out)?;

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

/// The title screen.
fn grid(plan: &Plan, seat: Seat) -> Scene {
    let mut scene = Scene::new(Skidline::new(plan.rules()), seat);
    let name = |other: Seat| if other == seat { "You" } else { BOT_NAMES[other.index()] };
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
    let data = DataFolder::open(&orders.data)?;
    let (game, line) = (Watched::new(scene.game.clone()), Line::new(plan, &orders, socket)?);
    let player = Player::start(game, setup, line, data, Threads::Two)?;

    let stop = AtomicBool::new(false);
    let key = thread::scope(|scope| {
        let bots = scope.spawn(|| launch_bots(heat, &stop));
        let key = window.race(player, scene);
        stop.store(true, Ordering::Relaxed);
        bots.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        anyhow::Ok(key?)
    })?;
    if let Stage::Over(verdict) = &scene.stage {
        say!("{}", verdict.to_text(&scene.names));
    }
    Ok(key)
}

/// Starts the bots and their faults, and ends whatever is left of them at `stop`.
fn launch_bots(mut heat: Heat, stop: &AtomicBool) -> Result<()> {
    let (mut spawner, bulletins) = Spawner::new()?;
    while !stop.load(Ordering::Relaxed) {
        while heat.next_step().is_some_and(|at| at <= now()) {
            heat.step(&mut spawner)?;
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
