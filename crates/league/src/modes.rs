//! Modes and seasons. Each mode has a queue of its own, and in each season a [`Board`] of its own.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use skidline_league_client::{Board, Mode};
use skidline_sync::MAX_SEATS;

use crate::Settings;
use crate::refusal::Refusal;

#[derive(Clone, clap::Args)]
pub struct Programme {
    /// One more mode than `main`, with a queue and ratings of its own, such as `duel:seats=2,seconds=30`. It may set `fewest` too.
    #[arg(long = "mode", value_name = "NAME[:RULES]")]
    pub modes: Vec<OtherMode>,
    /// A season after `1`, in which all ratings begin anew, and when it starts, such as `spring=2031-03-01T00:00:00Z`.
    #[arg(long = "season", value_name = "NAME=TIME")]
    pub seasons: Vec<Season>,
}

/// What it leaves out is as in the main mode.
#[derive(Clone, Default)]
pub struct OtherMode {
    name: String,
    seats: Option<u8>,
    fewest: Option<u8>,
    seconds: Option<u32>,
}

#[derive(Clone)]
pub struct Season {
    name: String,
    start: i64,
}

/// A name goes into links as it is.
pub fn is_a_name(text: &str) -> bool {
    let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'-';
    (1..=24).contains(&text.len()) && text.bytes().all(is_plain)
}

fn name(text: &str) -> Result<String> {
    ensure!(is_a_name(text), "a name is 1 to 24 of a-z, 0-9 and -");
    Ok(text.into())
}

impl FromStr for OtherMode {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<OtherMode> {
        let (its_name, rules) = text.split_once(':').unwrap_or((text, ""));
        let mut mode = OtherMode { name: name(its_name)?, ..OtherMode::default() };
        for rule in rules.split_terminator(',') {
            match rule.split_once('=') {
                Some(("seats", it)) => mode.seats = Some(it.parse()?),
                Some(("fewest", it)) => mode.fewest = Some(it.parse()?),
                Some(("seconds", it)) => mode.seconds = Some(it.parse()?),
                _ => bail!("a rule is seats=N, fewest=N or seconds=N"),
            }
        }
        Ok(mode)
    }
}

impl FromStr for Season {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Season> {
        const FORM: &str = "give its name and its start in UTC, as in spring=2031-03-01T00:00:00Z";
        let (its_name, start) = text.split_once('=').context(FORM)?;
        let start = humantime::parse_rfc3339(start).context(FORM)?.duration_since(UNIX_EPOCH)?;
        Ok(Season { name: name(its_name)?, start: start.as_millis().try_into()? })
    }
}

impl Settings {
    /// The main one first.
    pub(crate) fn modes(&self) -> Vec<Mode> {
        let main =
            OtherMode { name: Board::default().mode, fewest: self.fewest, ..OtherMode::default() };
        let whole = |it: &OtherMode| {
            let seats = it.seats.unwrap_or(self.seats);
            let fewest = it.fewest.unwrap_or(self.fewest.unwrap_or(4).min(seats));
            let seconds = it.seconds.unwrap_or(self.seconds);
            Mode { name: it.name.clone(), seats, fewest, seconds }
        };
        [&main].into_iter().chain(&self.programme.modes).map(whole).collect()
    }

    /// The mode that an entry names.
    pub(crate) fn mode(&self, name: Option<&str>) -> Result<Mode, Refusal> {
        let mode = self.modes().into_iter().find(|it| name.is_none_or(|name| it.name == name));
        mode.ok_or_else(|| {
            Refusal::NoMode(Vec::from_iter(self.modes().into_iter().map(|it| it.name)).join(", "))
        })
    }

    /// Those that have begun by `now`, the newest first.
    pub(crate) fn seasons(&self, now: i64) -> Vec<String> {
        let mut begun = Vec::from_iter(self.programme.seasons.iter().filter(|it| it.start <= now));
        begun.sort_by_key(|it| -it.start);
        begun.iter().map(|it| it.name.clone()).chain([Board::default().season]).collect()
    }

    pub(crate) fn season(&self, now: i64) -> String {
        self.seasons(now).swap_remove(0)
    }

    /// Those that races are called for at `now`.
    pub(crate) fn boards(&self, now: i64) -> Vec<Board> {
        self.modes()
            .into_iter()
            .map(|it| Board { mode: it.name, season: self.season(now) })
            .collect()
    }

    pub(crate) fn check_programme(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        for Mode { name, seats, fewest, seconds } in self.modes() {
            let is_a_race = (2..=MAX_SEATS).contains(&seats.into()) && fewest >= 2;
            ensure!(is_a_race, "mode {name}: a race has 2 to {MAX_SEATS} seats");
            ensure!(fewest <= seats, "mode {name}: --fewest is more than --seats");
            ensure!((1..=3600).contains(&seconds), "mode {name}: a race lasts 1 to 3600 seconds");
            ensure!(names.insert(name.clone()), "there is a mode {name} already");
        }
        let (mut names, mut starts) = (BTreeSet::from([Board::default().season]), BTreeSet::new());
        for Season { name, start } in &self.programme.seasons {
            ensure!(names.insert(name.clone()), "there is a season {name} already");
            ensure!(starts.insert(start), "season {name} starts at the same time as another");
        }
        Ok(())
    }
}
