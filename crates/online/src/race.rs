//! The race itself, in which the host is a peer like any other.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use skidline_kart::{Bot, Controls};
use skidline_lobby::Card;
use skidline_net::{DataFolder, Launch, Player, Spool, Threads, now};
use skidline_sync::{Config, Ending, Life, Obstacle, PROTOCOL_VERSION, Roster, Setup};
use skidline_terminal::{Warnings, say, warn};
use skidline_window::{Driver, Scene, Stage, Verdict, Watched, drive};

use crate::feed::Feed;
use crate::locker::{Heat, Locker, on_disk};
use crate::reel::Reel;
use crate::screen::Screen;
use crate::ways::{Survey, Ways};

/// How long to wait for the disk to take the end of a trace.
const LAST_LINES: Duration = Duration::from_secs(5);
const PRESSES_PER_S: f64 = 3.0;

/// One race, whether a host or a league has made it.
pub struct Race<'a> {
    pub card: &'a Card,
    pub roster: Roster,
    pub folder: &'a std::path::Path,
    pub config: Config,
    /// When to stop waiting for it to start.
    pub called_off_at: Option<Instant>,
    pub is_traced: bool,
    /// Whether to return at the result, and stay on for stragglers among the ways' `lingerers`.
    pub lingers_apart: bool,
}

/// How a process has come out of a race.
#[derive(Clone, Copy, PartialEq)]
pub enum Exit {
    /// The race is over for its seat, and the player is there for another.
    Ready,
    Quit,
    /// Another launch has the seat, or may have, and for that the race goes on.
    Replaced,
    /// It has dropped the race as in a crash, since the host has gone on to another.
    MovedOn,
}

impl Exit {
    pub fn ends_the_race(self) -> bool {
        matches!(self, Exit::Ready | Exit::Quit)
    }
}

/// Called once, as the race ends.
pub type OnEnding = Option<Box<dyn FnOnce() + Send>>;

/// What a ticket's race is run with, besides its card.
pub struct Entrant<'a> {
    pub launch: &'a Launch,
    /// This process's own.
    pub life: Life,
    pub is_traced: bool,
    pub pace: skidline_sync::Pace,
    pub on_ending: OnEnding,
}

/// For a race that is known to be on.
pub fn never(_: &Ways, _: &Locker, _: &mut Player<Watched>, _: &mut Screen) -> Result<bool> {
    Ok(false)
}

/// As [`run_unless`], for one of a ticket's races.
pub fn run_heat(
    ways: &mut Ways,
    locker: &mut Locker,
    heat: &Heat,
    Entrant { launch, life, is_traced, pace, on_ending }: Entrant,
    screen: &mut Screen,
    is_past: impl FnOnce(&Ways, &Locker, &mut Player<Watched>, &mut Screen) -> Result<bool>,
) -> Result<Exit> {
    let (Heat { card, folder, .. }, roster) = (heat, heat.card.roster()?);
    ensure!(
        card.protocol() == PROTOCOL_VERSION,
        "that race is of version {} of the protocol, and this program races {PROTOCOL_VERSION}. Its files are in {}",
        card.protocol(),
        folder.display()
    );
    let race = Race {
        card,
        roster,
        folder,
        config: Config { pace, ..card.config() },
        called_off_at: None,
        is_traced,
        lingers_apart: false,
    };
    let is_past = |ways: &_, player: &mut _, screen: &mut _| is_past(ways, locker, player, screen);
    let exit = run_unless(ways, race, launch, life, screen, on_ending, is_past)?;
    if exit.ends_the_race() {
        locker.close();
    }
    Ok(exit)
}

/// `life` is this process's own. It is the card's only if this process was in the lobby.
pub fn run(
    ways: &mut Ways,
    race: Race,
    launch: &Launch,
    life: Life,
    screen: &mut Screen,
) -> Result<Exit> {
    run_unless(ways, race, launch, life, screen, None, |_, _, _| Ok(false))
}

/// As [`run`], but `is_past` has the player first. If it says so, the race is dropped as in a crash.
fn run_unless(
    ways: &mut Ways,
    race: Race,
    launch: &Launch,
    life: Life,
    screen: &mut Screen,
    mut on_ending: OnEnding,
    is_past: impl FnOnce(&Ways, &mut Player<Watched>, &mut Screen) -> Result<bool>,
) -> Result<Exit> {
    let Race { card, roster, folder, config, called_off_at, is_traced, lingers_apart } = race;
    let line_records = ways.line_records.as_deref().unwrap_or(folder);
    let (data, key) =
        (DataFolder::new(folder).with_line_records_in(line_records), launch.key().clone());
    let seat = roster.seat_of(&key.public()).context("the host gave you no seat")?;
    let mut scene = Scene { names: card.names(), called_off_at, ..Scene::new(card.game(), seat) };
    let setup = Setup { config, ..Setup::new(roster.clone(), key.clone(), life) };
    let seating = launch.seat(setup.clone(), data.clone())?;
    if let Some(saved) = seating.saved() {
        say!("{}", Verdict::of_result(&saved.result, &roster, &scene.names).to_text(&scene.names));
        saved.unsaved.as_ref().inspect(|unsaved| warn!("warning: {unsaved}"));
        if saved.is_fresh(&setup.config)
            && let Ok((meshes, _)) = ways.mesh(card, &roster, &key, seat)
        {
            let quits = || screen.quit.load(Ordering::Relaxed);
            let mut feed = ways.feed.as_mut().map(|feed| feed.open(card, key, &roster));
            let observer = move |node: &_| feed.iter_mut().for_each(|observer| observer(node));
            let _the_result_stands =
                saved.pass_on_observed(card.game(), setup, meshes, quits, observer);
        }
        return Ok(Exit::Ready);
    }
    say!("The input delay is {} frames.", setup.config.input_delay);
    card.grid.track.inspect(|track| say!("The vote has gone to track {track}."));
    say!("You have seat {seat}. The roster and the result go to {}", folder.display());

    ways.reel.take().into_iter().for_each(Reel::stop);
    let (mut meshes, links) = ways.mesh(card, &roster, &key, seat)?;
    let (game, path) = (Watched::new(card.game()), folder.join(format!("seat-{seat}.jsonl")));
    let trace =
        is_traced.then(|| Spool::new(|| File::options().append(true).create(true).open(path)));
    if is_traced {
        meshes.hold_until_idle();
    }
    let mut player = seating.start(game, |_| Ok(meshes), Threads::Two)?;
    if ways.has_seen_spikes {
        player.recall_spikes();
    }
    ways.reel =
        links.meeting(card).map(|it| Reel::open(card.clone(), it, key.clone(), data.clone()));
    trace.iter().for_each(|trace| player.trace_to(trace.clone()));
    let mut feed = ways.feed.as_mut().map(|feed| feed.open(card, key, &roster));
    player.observe(move |node| {
        feed.iter_mut().for_each(|observer| observer(node));
        on_ending.take_if(|_| node.ending().is_some()).into_iter().for_each(|tell| tell());
    });
    if is_past(ways, &mut player, screen)? {
        player.abandon();
        return Ok(Exit::MovedOn);
    }
    let (mut warnings, mut is_told) = (Warnings::default(), false);
    let lingerers = lingers_apart.then_some(&mut ways.lingerers);
    let pressed = match &mut screen.window {
        Some(window) => {
            scene.prompt = "ENTER  race again          ESC  quit".into();
            window.drive(player, &mut scene, lingerers)?
        }
        None => {
            let bot = |it| Bot::new(u64::from_le_bytes(life.0) ^ it as u64, PRESSES_PER_S);
            let mut driver = Headless {
                bots: (0..scene.karts_of(seat).len()).map(bot).collect(),
                quit: &screen.quit,
                links,
                warnings: &mut warnings,
                verdict_told: &mut is_told,
                news_told: 0,
                status_told: String::new(),
                links_told: None,
            };
            drive(player, &mut scene, &mut driver, lingerers).map(|()| None)?
        }
    };
    let replaced = Verdict::of_ending(&Ending::NoQuorum(Obstacle::Replaced), &roster, &scene.names);
    // A launch that has all of the seat's links leaves this one nobody to hear that from.
    let was_passed_over = launch.take_was_passed_over();
    let is_replaced = matches!(&scene.stage, Stage::Over(it) if *it == replaced || was_passed_over && !it.verified);
    if is_replaced {
        // Its window waits only once it has let go of the folder and the key, which a later launch needs.
        screen.last_scene = Some(Scene { prompt: "ESC  quit".into(), ..scene.clone() });
    } else if let (Some(window), None) = (&mut screen.window, pressed) {
        window.wait(&scene)?;
    }
    screen.summary = Some(scene.summary);
    if let Some(readout) = scene.readout {
        say!("{} rollbacks, {:.2}% stalled", readout.rollbacks, readout.stall * 100.0);
    }
    if let Stage::Over(verdict) = &scene.stage
        && !is_told
    {
        say!("{}", verdict.to_text(&scene.names));
    }
    if data.read_result().is_none() && data.read_abandonment().is_some() {
        say!("Your record of abandonment is {}", data.abandonment_path().display());
    }
    warnings.update(&scene.unsaved);
    if let Some(Err(error)) = trace.map(|trace| trace.drain(LAST_LINES)) {
        warn!("warning: the trace is not saved: {error}");
    }
    // `skidline check` looks for it beside the trace, under this name.
    if let Some(result) = data.read_result().filter(|_| is_traced) {
        let path = folder.join(format!("seat-{seat}.result.json"));
        if let Err(error) = on_disk(move || Ok(std::fs::write(path, result.to_json())?)) {
            warn!("warning: the trace's copy of the result is not saved: {error}");
        }
    }
    ways.feed.iter().for_each(Feed::see_off);
    Ok(match (is_replaced, screen.quit.load(Ordering::Relaxed)) {
        (true, _) => Exit::Replaced,
        (false, true) => Exit::Quit,
        (false, false) => Exit::Ready,
    })
}

/// A bot at each button, and a commentary in the terminal.
struct Headless<'a> {
    bots: Vec<Bot>,
    quit: &'a AtomicBool,
    links: Survey,
    warnings: &'a mut Warnings,
    verdict_told: &'a mut bool,
    news_told: usize,
    status_told: String,
    /// Once it has raced.
    links_told: Option<String>,
}

impl Driver for Headless<'_> {
    fn controls(&mut self) -> Controls {
        let press =
            |all: Controls, (player, bot): (u8, &mut Bot)| all.with(player, bot.button(now()));
        (0..).zip(&mut self.bots).fold(Controls::default(), press)
    }

    fn quits(&mut self) -> bool {
        self.quit.load(Ordering::Relaxed)
    }

    fn see(&mut self, scene: &Scene) -> std::io::Result<()> {
        scene.news[self.news_told..].iter().for_each(|(_, news)| say!("{news}"));
        self.warnings.update(&scene.unsaved);
        self.news_told = scene.news.len();
        let links = || format!("Racing: {}", self.links.to_text());
        let status = match &scene.stage {
            Stage::Racing => self.links_told.insert(links()).clone(),
            // Links move while the race is held up too.
            Stage::Waiting(_) | Stage::Overdue(_)
                if let Some(moved) = self.links_told.as_mut().filter(|it| **it != links()) =>
            {
                *moved = links();
                moved.clone()
            }
            Stage::Waiting(reason) | Stage::Overdue(reason) => reason.clone(),
            // At once, since it may now stay for a straggler.
            Stage::Over(verdict) if verdict.verified => {
                *self.verdict_told = true;
                verdict.to_text(&scene.names)
            }
            _ => return Ok(()),
        };
        if status != self.status_told {
            say!("{status}");
            self.status_told = status;
        }
        Ok(())
    }
}
