//! A whole league on this machine: the service and each bot are processes, as a studio and its players would start them.

mod earlier;

use std::env::consts::EXE_SUFFIX;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use skidline_league_client::{
    Client, Entry, Leaderboard, PlayerPage, RacePage, RaceState, http_client,
};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::{PROTOCOL_VERSION, PublicKey};
use skidline_terminal::say;
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const NAMES: [&str; 8] = ["Ada", "Bix", "Cleo", "Dash", "Echo", "Fitz", "Gus", "Hex"];

#[derive(clap::Args)]
pub struct Arguments {
    /// An empty PostgreSQL database to use instead of SQLite.
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(2..=8))]
    bots: u8,
    /// For each bot. With --trouble there is one.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..))]
    races: u8,
    /// About how long each lasts.
    #[arg(long, default_value_t = 10)]
    seconds: u16,
    #[arg(long, value_enum)]
    trouble: Option<Trouble>,
    /// Keep the league and the bots' files in this folder. `skidline league --data DIR` then serves its pages.
    /// An earlier run in it moves to DIR/earlier-1/, the next to DIR/earlier-2/, and so on.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Trouble {
    /// The service is killed before the start, and is down until all the bots have their result.
    Outage,
    /// One player is called, and never comes.
    NoShow,
    /// Half of the bots are killed in the race.
    Plug,
}

struct Trial {
    arguments: Arguments,
    folder: PathBuf,
    address: String,
}

pub async fn run(mut arguments: Arguments) -> Result<bool> {
    let scratch = tempfile::tempdir()?;
    let folder = arguments.out.clone().unwrap_or_else(|| scratch.path().into());
    let _lock = earlier::take(&folder, &NAMES).await?;
    arguments.races = if arguments.trouble.is_some() { 1 } else { arguments.races };
    let limit = Duration::from_secs(
        90 + u64::from(arguments.races) * (30 + 2 * u64::from(arguments.seconds)),
    );
    let claim = TcpSocket::new_v4()?;
    claim.set_reuseaddr(true)?;
    claim.bind(([127, 0, 0, 1], 0).into())?;
    let address = claim.local_addr()?.to_string();
    // Linux lets the service listen beside it, and gives its port to nobody else while the service is down.
    let _claim = Some(claim).filter(|_| cfg!(target_os = "linux"));
    let trial = Trial { arguments, folder, address };
    let done = timeout(limit, trial.run()).await.context("it took too long").flatten();
    if let Err(error) = &done {
        for name in ["league"].iter().chain(&NAMES) {
            fs::read_to_string(trial.log(name)).iter().for_each(|log| say!("---- {name}\n{log}"));
        }
        say!("FAILED: {error:#}");
    }
    Ok(done.is_ok())
}

impl Trial {
    async fn run(&self) -> Result<()> {
        let Arguments { bots, races, trouble, .. } = self.arguments;
        let (mut service, client) = self.serve().await?;
        let names = &NAMES[..usize::from(bots) - usize::from(trouble == Some(Trouble::NoShow))];
        say!("{} bots are queueing at http://{}", names.len(), self.address);
        let mut running = names
            .iter()
            .map(|name| self.bot(name, &client.league()))
            .collect::<Result<Vec<_>>>()?;
        let mut culprits = Vec::new();
        match trouble {
            None => {}
            Some(Trouble::Outage) => {
                self.until_all_say(names, "You have seat").await;
                service.kill().await?;
                say!("The service is killed");
                self.until_all_say(names, "is kept until").await;
                say!("The bots have raced without it, and it is started again");
                (service, _) = self.serve().await?;
            }
            Some(Trouble::NoShow) => {
                let (key, build) = (fresh_key(), skidline_kart::BUILD.into());
                let entry = Entry {
                    life: fresh_life(),
                    build,
                    protocol: PROTOCOL_VERSION,
                    ..Entry::default()
                };
                while client.queue(&key, &entry).await?.is_none() {}
                culprits.push(key.public());
            }
            Some(Trouble::Plug) => {
                self.until_all_say(names, "Racing").await;
                sleep(Duration::from_secs(4)).await;
                for (name, mut bot) in names.iter().zip(running.drain(..names.len().div_ceil(2))) {
                    bot.kill().await?;
                    culprits.push(
                        skidline_net::read_key(&self.folder.join(name).join("player.key"))?
                            .public(),
                    );
                }
                say!(
                    "{} bots are killed, and the rest wait to see whether they come back",
                    culprits.len()
                );
            }
        }
        for bot in &mut running {
            ensure!(bot.wait().await?.success(), "a bot has failed");
        }
        let board = loop {
            let board: Leaderboard = client.get("/v1/leaderboard").await?;
            if trouble != Some(Trouble::Plug) || !board.players.is_empty() {
                break board.players;
            }
            sleep(Duration::from_millis(500)).await;
        };
        say!("\n  #  player  score  races  wins");
        for (rank, it) in (1..).zip(&board) {
            say!("{rank:3}  {:6} {:6.1} {:6} {:5}", it.name, it.score, it.races, it.wins);
        }
        let is_whole =
            board.len() == names.len() && board.iter().all(|it| it.races == i64::from(races));
        ensure!(is_whole, "not every bot has each of its races counted once");

        let winner: PlayerPage = client.get(&format!("/v1/players/{}", board[0].key)).await?;
        let race: RacePage = client.get(&format!("/v1/races/{}", winner.placings[0].race)).await?;
        let (state, note) = match trouble {
            Some(Trouble::Plug) => (RaceState::Abandoned, "abandoned"),
            _ => (RaceState::Finished, "no_show"),
        };
        ensure!(race.state == state, "the last race is {:?}", race.state);
        for it in &race.placings {
            let is_no_show = state == RaceState::Finished && culprits.contains(&it.key);
            let is_just = it.fine == 0.0 && (it.note == note && it.place.is_none()) == is_no_show;
            ensure!(is_just, "this is unjust: {it:?}");
        }
        Ok(service.kill().await?)
    }

    async fn serve(&self) -> Result<(Child, Client)> {
        let Arguments { bots, seconds, ref database, .. } = self.arguments;
        let mut command = Command::new(std::env::current_exe()?);
        command.args([
            "--listen",
            &self.address,
            "--seats",
            &bots.to_string(),
            "--fewest",
            &bots.to_string(),
        ]);
        command
            .args(["--seconds", &seconds.to_string(), "--hearing", "3", "--data"])
            .arg(&self.folder);
        command
            .env_remove("SKIDLINE_DATABASE")
            .envs(database.iter().map(|url| ("SKIDLINE_DATABASE", url)));
        let (mut service, url) =
            (self.start(command, "league")?, format!("http://{}", self.address));
        loop {
            ensure!(service.try_wait()?.is_none(), "the service has failed");
            match Client::trusting(http_client(None)?, &url).await {
                Ok(client) => return Ok((service, client)),
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    }

    fn bot(&self, name: &str, league: &PublicKey) -> Result<Child> {
        let mut command = Command::new(
            std::env::current_exe()?.with_file_name(format!("skidline-online{EXE_SUFFIX}")),
        );
        command.args([
            "join",
            "--league",
            &format!("http://{}", self.address),
            "--league-key",
            &league.to_string(),
        ]);
        command.args([
            "--headless",
            "--no-relay",
            "--name",
            name,
            "--races",
            &self.arguments.races.to_string(),
        ]);
        command.arg("--data").arg(self.folder.join(name));
        self.start(command, name)
    }

    fn start(&self, mut command: Command, name: &str) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log(name))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        let program = Path::new(command.as_std().get_program()).display().to_string();
        command
            .spawn()
            .with_context(|| format!("can't start {program}, which `cargo build --release` makes"))
    }

    fn log(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{name}.log"))
    }

    async fn until_all_say(&self, names: &[&str], words: &str) {
        while !names
            .iter()
            .all(|name| fs::read_to_string(self.log(name)).is_ok_and(|it| it.contains(words)))
        {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
