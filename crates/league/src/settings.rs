//! What a studio may choose.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use skidline_net::{create_key, read_key};
use skidline_sync::{MAX_SEATS, SecretKey};

use crate::copies::Teamwork;
use crate::database::EMPTY;
use crate::modes::Programme;
use crate::relays::Relays;

const KEY: &str = "league.key";
const NEW_KEY: &str = "league.key.new";
const SQLITE: &str = "league.sqlite";

#[derive(Clone, clap::Parser)]
pub struct Settings {
    /// Where to serve plain HTTP. Put TLS in front of it.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8420")]
    pub listen: SocketAddr,
    /// The folder for the league's key and its SQLite file.
    #[arg(long, value_name = "DIR", default_value = "league")]
    pub data: PathBuf,
    /// Keep everything in PostgreSQL instead, which any number of copies may share. It may list a primary and its standbys.
    // Any copy may then die, and three counted about 1,000 results a second where one counted 640. The gain over SQLite
    // was not measured. It is off since SQLite needs no setting up. Turn it on once one copy is not enough.
    // See `journal/league.md`.
    #[arg(long, value_name = "URL", env = "SKIDLINE_DATABASE", hide_env_values = true)]
    pub database: Option<String>,
    /// The league's key, from `skidline keygen`. All copies need the same [default: DIR/league.key, made if need be]
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// The players in a full race.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(2..=MAX_SEATS as i64))]
    pub seats: u8,
    /// The fewest in a race, once someone has waited for --patience [default: 4, or --seats if that is less]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(2..=MAX_SEATS as i64))]
    pub fewest: Option<u8>,
    /// How long a player waits for a full race.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub patience: u32,
    /// About how long a race lasts.
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..=3600))]
    pub seconds: u32,
    /// How long after the first record of abandonment, or the race's likely end, to wait for the rest.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub hearing: u32,
    /// Ask the studio's accounts here whether each player may queue.
    // It keeps free keys from farming a rating, or dodging a bar; that gain was not measured. It is off since it needs
    // a service of the studio's. Turn it on for any league that matters. See
    // `journal/bugs/L8-one-key-in-many-races.md`.
    #[arg(long, value_name = "URL")]
    pub accounts: Option<reqwest::Url>,
    /// The requests a second that each copy takes from one address. A key gets a third of that.
    #[arg(long, value_name = "N", default_value = "60")]
    pub rate: NonZeroU32,
    /// Take each client's address from the end of X-Forwarded-For. Only the proxy must be able to connect.
    // It gives each client behind a proxy its own `rate`, where all would share the proxy's; that gain was not
    // measured. It is off since a client that connects directly could claim any address. Turn it on behind a proxy
    // that sets the header. See `journal/switches.md`, and `docs/league.md` for the proxy's settings.
    #[arg(long)]
    pub behind_proxy: bool,
    /// A region that players may name, to have a label of its own in the metrics, as each relay has. Give each one.
    #[arg(long = "region", value_name = "NAME")]
    pub regions: Vec<String>,
    #[command(flatten)]
    pub teamwork: Teamwork,
    #[command(flatten)]
    pub relays: Relays,
    #[command(flatten)]
    pub programme: Programme,
}

impl Settings {
    /// In seconds, of any mode.
    pub(crate) fn longest_race(&self) -> u32 {
        self.modes().iter().map(|it| it.seconds).max().unwrap_or(self.seconds)
    }

    pub(crate) fn hearing_ms(&self) -> i64 {
        i64::from(self.hearing) * 1000
    }

    /// The league's key, and whether it has yet to be given a database.
    ///
    /// A key that is made here waits under another name until [`keep_key`](Settings::keep_key). So a first start that is
    /// killed can be repeated, and no later one is taken for a first.
    pub(crate) fn key(&self) -> Result<(SecretKey, bool)> {
        let path = self.key_path();
        if self.key.is_some() || exists(&path)? {
            return Ok((read_key(&path)?, false));
        }
        let new = self.folder()?.join(NEW_KEY);
        Ok((if exists(&new)? { read_key(&new) } else { create_key(&new) }?, true))
    }

    pub(crate) fn key_path(&self) -> PathBuf {
        self.key.clone().unwrap_or_else(|| self.data.join(KEY))
    }

    pub(crate) fn keep_key(&self) -> Result<()> {
        let folder = self.folder()?;
        fs::rename(folder.join(NEW_KEY), folder.join(KEY))?;
        // A database that outlived its key would be of no use.
        if cfg!(unix) {
            folder.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())?;
        }
        Ok(())
    }

    /// Its URL. SQLite's file is made only for a league that `is_new`.
    pub(crate) fn database(&self, is_new: bool) -> Result<String> {
        let Some(url) = &self.database else {
            if !exists(&self.data.join(SQLITE))? {
                ensure!(is_new, "there is no {}: {EMPTY}", self.data.join(SQLITE).display());
                let mut options = File::options();
                // It has players' addresses.
                #[cfg(unix)]
                std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
                options.create(true).append(true).open(self.folder()?.join(SQLITE))?;
            }
            let path = self.folder()?.join(SQLITE);
            let url = reqwest::Url::from_file_path(path).ok().context("--data is no folder")?;
            return Ok(format!("sqlite://{}?mode=rw", url.path()));
        };
        ensure!(url.starts_with("postgres"), "--database must be a postgres:// URL");
        Ok(url.clone())
    }

    fn folder(&self) -> Result<PathBuf> {
        let made = fs::create_dir_all(&self.data).and_then(|()| std::path::absolute(&self.data));
        made.with_context(|| format!("data folder {}", self.data.display()))
    }
}

/// A file that can't be looked at is not taken for none, or a new key would take its place.
fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("can't look for {}", path.display()))
}
