//! Making room for another league of bots in a folder that has one.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use skidline_terminal::warn;
use sqlx::sqlite::{SqliteConnectOptions, SqliteLockingMode};
use sqlx::{ConnectOptions, Connection};

/// Takes `folder` for a new league of `bots`, until the lock that it gives is dropped.
pub async fn take(folder: &Path, bots: &[&str]) -> Result<File> {
    fs::create_dir_all(folder)?;
    let touch =
        |name: &str| File::options().create(true).append(true).read(true).open(folder.join(name));
    let lock = touch("bots.lock")?;
    lock.try_lock()
        .with_context(|| format!("another trial may be running in {}", folder.display()))?;
    set_aside(folder, bots).await?;
    // The league is known as one of bots by this, however soon the trial is killed.
    touch(&format!("{}.log", bots[0]))?;
    Ok(lock)
}

/// Moves the league of `bots` that is in `folder`, if one is, to a new `earlier-N/`. It refuses any other league, and one that runs.
async fn set_aside(folder: &Path, bots: &[&str]) -> Result<()> {
    let has = |name: &String| folder.join(name).exists();
    let mut names = ["league.sqlite", "league.key", "league.log"].map(String::from).to_vec();
    if !has(&names[1]) {
        return Ok(());
    }
    let is_of_bots = bots.iter().any(|name| has(&format!("{name}.log")));
    ensure!(is_of_bots, "{} has a league already, and not one of bots", folder.display());
    if has(&names[0]) {
        let is_in_use = || format!("the league in {} is in use: stop it first", folder.display());
        close(&folder.join(&names[0])).await.with_context(is_in_use)?;
    }
    names.extend(bots.iter().flat_map(|&name| [name.into(), format!("{name}.log")]));

    let mut places = (1..).map(|number: u64| folder.join(format!("earlier-{number}")));
    let aside = places.find(|it| !it.exists()).expect("the numbers have no end");
    fs::create_dir(&aside)?;
    for name in names.into_iter().filter(has) {
        fs::rename(folder.join(&name), aside.join(&name))?;
    }
    warn!("note: the earlier run in {} is now in {}", folder.display(), aside.display());
    Ok(())
}

/// Leaves all of the database in its one main file. It fails if a copy has that open.
async fn close(database: &Path) -> Result<()> {
    let options = SqliteConnectOptions::new().filename(database);
    let options =
        options.locking_mode(SqliteLockingMode::Exclusive).busy_timeout(Default::default());
    let mut connection = options.connect().await?;
    // Unlike a close, this says so if it can't empty the log. The next start turns that on again.
    sqlx::raw_sql("PRAGMA journal_mode = DELETE").execute(&mut connection).await?;
    Ok(connection.close().await?)
}

#[cfg(test)]
mod tests;
