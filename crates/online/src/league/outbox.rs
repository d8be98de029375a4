//! Hands in each result or record of abandonment that is on the disk without a receipt, of this process or an earlier one.
//!
//! It goes by the files alone, so it works while the player looks at the result, queues, or is in the next race.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skidline_league_client::{Client, Pause, RaceState};
use skidline_net::DataFolder;
use skidline_sync::SecretKey;
use skidline_terminal::{say, warn};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::Member;
use super::folder::{Folder, save};
use crate::locker::OVER;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a player who has quit is kept waiting for the league.
const LAST_TRY: Duration = Duration::from_secs(2);

pub struct Outbox {
    folder: PathBuf,
    races: UnboundedSender<PathBuf>,
    task: JoinHandle<()>,
}

impl Outbox {
    pub fn open(member: &Member, folder: &Folder) -> Outbox {
        let (races, expected) = unbounded_channel();
        let task = member.runtime.spawn(deliver(
            member.client.clone(),
            member.key.clone(),
            folder.races(),
            expected,
        ));
        Outbox { folder: folder.path().into(), races, task }
    }

    /// This race is about to be run.
    pub fn expect(&self, race: &str) {
        let _lives_as_long_as_this = self.races.send(self.folder.join(race));
    }

    /// Waits until all is confirmed, or until the player quits. What is left goes the next time.
    pub fn see_out(self, runtime: &Runtime, quit: &AtomicBool) {
        drop(self.races);
        let patience = async {
            while !quit.load(Relaxed) {
                sleep(LOOK_EVERY).await;
            }
            sleep(LAST_TRY).await;
            warn!("note: what the league has not confirmed is handed in when you next join it");
        };
        runtime.block_on(async {
            tokio::select! { _ = self.task => {}, () = patience => {} }
        });
    }
}

async fn deliver(
    client: Client,
    key: SecretKey,
    mut races: Vec<PathBuf>,
    mut expected: UnboundedReceiver<PathBuf>,
) {
    let (mut pause, mut is_told) = (Pause::default(), false);
    let mut running = None;
    loop {
        let is_last_look = expected.is_closed();
        while let Ok(race) = expected.try_recv() {
            races.retain(|it| *it != race);
            races.push(running.insert(race).clone());
        }
        let (mut to_watch, mut has_failed) = (Vec::new(), false);
        for race in races {
            let may_yet_end =
                !is_last_look && running.as_ref() == Some(&race) && !race.join(OVER).exists();
            // Once is enough to find the league down.
            let delivered = if has_failed { Ok(()) } else { hand_in(&client, &key, &race).await };
            if let Err(error) = delivered {
                if !error.is_passing() {
                    warn!("warning: {} is not counted, since {error}", race.display());
                    continue;
                } else if !std::mem::replace(&mut is_told, true) {
                    say!("The result is kept until the league has confirmed it: {error}");
                }
                has_failed = true;
            }
            to_watch.extend((has_failed || may_yet_end).then_some(race));
        }
        races = to_watch;
        if has_failed {
            pause.take().await;
        } else if is_last_look {
            return;
        } else {
            (pause, is_told) = (Pause::default(), false);
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Does nothing if the race has no paper, or a receipt for it.
async fn hand_in(
    client: &Client,
    key: &SecretKey,
    folder: &Path,
) -> Result<(), skidline_league_client::Error> {
    let (data, race) =
        (DataFolder::new(folder), folder.file_name().unwrap_or_default().to_string_lossy());
    let paper =
        if data.result_path().exists() { data.result_path() } else { data.abandonment_path() };
    let kept = paper.with_extension("receipt.json");
    let age = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
    // A seat may write a later record.
    if !paper.exists() || age(&kept) >= age(&paper) {
        return Ok(());
    }
    let Some(receipt) = client.hand_in_saved(key, &race, &data).await? else { return Ok(()) };
    say!(
        "{}",
        match receipt.state {
            RaceState::Finished | RaceState::Void => "The league has counted the result.",
            RaceState::Conflict => "The league has two results of this race, and has undone it.",
            _ => "The league has your record that the race was abandoned.",
        }
    );
    if let Err(error) =
        serde_json::to_string(&receipt).map_err(Into::into).and_then(|it| save(&kept, &it))
    {
        warn!("warning: the league's receipt is not saved: {error:#}");
    }
    Ok(())
}
