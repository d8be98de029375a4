//! `skidline host` and `skidline join`: a race between friends, wherever they are.
//!
//! It is a program of its own, which `skidline` hands over to, so that the other commands neither
//! wait for iroh to build nor carry it in every peer's memory.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod card;
mod league;
mod lobby;
mod locker;
mod race;
mod screen;
mod ticket;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skidline_iroh::iroh::RelayUrl;
use skidline_iroh::{Node, Relay};
use skidline_net::fresh_life;
use skidline_sync::{Life, SecretKey};
use skidline_terminal::{say, warn};

use card::Player;
use lobby::{Guest, Host};
use locker::{Locker, Role};
use screen::Screen;
use ticket::{Secret, Ticket};

const RELAY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Parser)]
#[command(name = "skidline", bin_name = "skidline", version)]
enum Command {
    /// Opens a race and prints a ticket for friends to join with. Bots fill the empty seats.
    Host(HostArgs),
    /// Joins a friend's race, or a league. After a crash the same command rejoins it, for the host too.
    Join(Box<JoinArgs>),
}

#[derive(clap::Args)]
struct HostArgs {
    /// Start as soon as this many people are in, yourself included. Enter starts sooner.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=8))]
    players: u8,
    /// About how long the race lasts.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    #[command(flatten)]
    relay: RelayArgs,
    #[command(flatten)]
    player: PlayerArgs,
}

#[derive(clap::Args)]
struct RelayArgs {
    /// The iroh relay for the whole race [default: the nearest of iroh's public relays]
    #[arg(long, value_name = "URL")]
    relay: Option<RelayUrl>,
    /// The relay's certificate, if it is self-signed. It travels in the ticket.
    #[arg(long, value_name = "FILE.pem", requires = "relay")]
    relay_cert: Option<PathBuf>,
    /// Use no relay, and so contact nobody but the players. For one LAN.
    #[arg(long, conflicts_with = "relay")]
    no_relay: bool,
}

#[derive(clap::Args)]
struct JoinArgs {
    /// What `skidline host` printed.
    #[arg(required_unless_present = "league", conflicts_with_all = ["LeagueArgs", "RelayArgs"])]
    ticket: Option<String>,
    /// Fill an empty seat, as the lobby has asked this machine to.
    #[arg(long, hide = true)]
    bot: bool,
    #[command(flatten)]
    player: PlayerArgs,
    #[command(flatten)]
    league: league::LeagueArgs,
    #[command(flatten)]
    relay: RelayArgs,
}

#[derive(clap::Args)]
struct PlayerArgs {
    /// What the others see you as [default: your login]
    #[arg(long)]
    name: Option<String>,
    /// No window: a bot drives your kart, and the race is told in lines of text.
    #[arg(long)]
    headless: bool,
    /// Leave after this many races with the ticket [default: when you quit, or 1 if headless]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    races: Option<u32>,
    /// Where keys, rosters and results are kept [default: ~/.skidline]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl PlayerArgs {
    fn data(&self) -> Result<PathBuf> {
        let default = || Some(std::env::home_dir()?.join(".skidline"));
        self.data.clone().or_else(default).context("you have no home folder, so give --data")
    }

    fn races(&self) -> u32 {
        self.races.unwrap_or(if self.headless { 1 } else { u32::MAX })
    }

    fn at(&self, node: &Node, bot: bool, life: Life) -> Player {
        let login = std::env::var(if cfg!(windows) { "USERNAME" } else { "USER" });
        let name = self.name.clone().or(login.ok()).unwrap_or_default();
        Player { name, bot, address: node.address(), life }
    }
}

impl RelayArgs {
    /// A node, and the relay that it has reached.
    fn bind(&self, key: &SecretKey) -> Result<(Node, Relay)> {
        let relay = self.relay()?;
        let node = Node::bind(key, &relay)?;
        if self.no_relay || node.reach_relay(RELAY_PATIENCE) {
            return Ok((node, relay));
        }
        ensure!(
            self.relay.is_none(),
            "the relay does not answer, or its certificate is not trusted"
        );
        warn!("note: no public relay answers, so only players on your own network can join");
        Ok((node, Relay::None))
    }

    fn relay(&self) -> Result<Relay> {
        let Some(url) = self.relay.clone() else {
            return Ok(if self.no_relay { Relay::None } else { Relay::Public });
        };
        let read = |path: &PathBuf| {
            CertificateDer::from_pem_file(path)
                .with_context(|| format!("certificate {}", path.display()))
        };
        let certificate = self.relay_cert.as_ref().map(read).transpose()?;
        Ok(Relay::At { url, certificate: certificate.map(|der| der.to_vec()) })
    }
}

fn main() -> ExitCode {
    skidline_terminal::never_wait_to_print();
    skidline_terminal::log_if_asked();
    let done = match Command::parse() {
        Command::Host(args) => host(args),
        Command::Join(args) => join(*args),
    };
    skidline_terminal::exit_status(done.map(|()| ExitCode::SUCCESS))
}

fn host(args: HostArgs) -> Result<()> {
    let (secret, data) = (Secret::draw()?, args.player.data()?);
    let mut screen = Screen::open(args.player.headless)?;
    let mut locker = Locker::open(&data, &secret, Role::Host);
    let (mut node, relay) = args.relay.bind(&locker.key)?;
    let ticket = Ticket::new(secret, node.address(), relay);
    say!("Friends join with:\n\n    skidline join {ticket}\n");
    say!("Press Enter to start. Bots take the empty seats.");

    let mut me = args.player.at(&node, false, fresh_life());
    let mut lobby = Host::open(&mut node, secret, me.clone(), args.players.into(), args.seconds)?;
    screen.listen_for_enter();
    for race in 0..args.player.races() {
        if race > 0 {
            me = args.player.at(&node, false, fresh_life());
            lobby.reopen(me.clone());
        }
        let Some(card) = lobby::wait(&mut lobby, &mut screen, &ticket, &data)? else { break };
        let heat = locker.keep(card)?;
        if !race::run_heat(&node, &mut locker, &heat, me.life, &mut screen)? {
            break;
        }
    }
    Ok(())
}

fn join(args: JoinArgs) -> Result<()> {
    if let Some(url) = &args.league.league {
        return league::join(url, &args.league, &args.relay, &args.player);
    }
    let (ticket, data) = (args.ticket.unwrap_or_default().parse::<Ticket>()?, args.player.data()?);
    let mut screen = Screen::open(args.player.headless)?;
    let mut locker =
        Locker::open(&data, &ticket.secret, if args.bot { Role::Bot } else { Role::Guest });
    let node = Node::bind(&locker.key, &ticket.relay())?;
    for _ in 0..args.player.races() {
        let life = fresh_life();
        let heat = match locker.last_heat() {
            // With the card from an earlier process, the host is not needed.
            Some(heat) if !heat.is_over => heat,
            _ if locker.is_the_hosts() => {
                say!("The lobby ended with the host's first process: host anew to race again.");
                break;
            }
            last => {
                let (me, after) =
                    (args.player.at(&node, args.bot, life), last.map_or(0, |it| it.card.heat));
                let mut lobby = Guest::knock(&node, &ticket, me, after);
                let Some(card) = lobby::wait(&mut lobby, &mut screen, &ticket, &data)? else {
                    break;
                };
                locker.keep(card)?
            }
        };
        if !race::run_heat(&node, &mut locker, &heat, life, &mut screen)? {
            break;
        }
    }
    Ok(())
}
