//! How a race takes a data folder from the one before.
//!
//! A taker opens a [`Door`], shuts all others, and does everything through its own. So only one is at work, and one
//! that was stopped does nothing when it wakes. What it leaves at any step tells the next how to go on: the last race's
//! label goes first, to the one `earlier-N/` that has the empty folder `moving/`, which stays until all else has followed.
//! A step that the system had begun when its door was shut still ends. The next taker may then miss a file, and begins again.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use skidline_sync::Roster;

use super::door::Door;
use super::{files, is_gone, is_of_a_race, is_partial, label, make_earlier, rescue, unless_gone};
use crate::DataFolder;
use crate::data_folder::Owner;
use crate::durable::{own_partial, sync_folder, sync_name, write_synced};
use crate::lookup::{is_plain_file, is_there};

/// How long a taker that has met another leaves the work to that one. That doubles each time, for slow disks.
const GIVING_WAY: Duration = Duration::from_millis(10);
const TRIES: u32 = 14;

/// Gives `top`, which was seen to be `last`'s, to the race of `roster`, and says whose it is then.
/// Any other owner came while this process was stopped, and so later.
pub fn take(top: &DataFolder, last: Option<Owner>, roster: &Roster) -> io::Result<Owner> {
    let partial = own_partial(&top.owner_path());
    let taken = keep_trying(top, &last, roster, &partial);
    let _unless_it_is_the_label = fs::remove_file(partial);
    taken
}

fn keep_trying(
    top: &DataFolder,
    last: &Option<Owner>,
    roster: &Roster,
    partial: &Path,
) -> io::Result<Owner> {
    // Only once the last race's files have gone, since no slow or full disk may leave its result in this one's place.
    // And only once, or two takers on a slow disk would never cease to shut each other's doors.
    let new_label = |aside: Option<&DataFolder>| {
        if !is_there(partial)? {
            aside.map_or(Ok(()), |it| sync_folder(it.path()))?;
            write_synced(partial, &label(roster)?)?;
        }
        Ok(partial)
    };
    for nth in 0..TRIES {
        if let Some(later) = top.owner()?.filter(|it| Some(it) != last.as_ref()) {
            return Ok(later);
        }
        let door = Door::open(top)?;
        match take_through(&door, last, new_label) {
            Ok(true) => return sync_name(&top.owner_path()).map(|()| Owner::of(roster)),
            Ok(false) => {}
            Err(error) if is_gone(&error) => std::thread::sleep(GIVING_WAY * (1 << nth)),
            Err(error) => return Err(error),
        }
    }
    Err(io::Error::other("other processes keep taking the folder"))
}

/// Says whether `new_label` is in place, or a later race's was found.
fn take_through<'a>(
    door: &Door,
    last: &Option<Owner>,
    new_label: impl FnOnce(Option<&DataFolder>) -> io::Result<&'a Path>,
) -> io::Result<bool> {
    let top = &door.top;
    door.shut_all_others()?;
    if top.owner()?.is_some_and(|it| Some(&it) != last.as_ref()) {
        return Ok(false);
    }
    let mut aside = top.with_earlier()?.into_iter().skip(1).find(is_being_filled);
    // In this order, a label that is on its way there is not seen twice.
    let has_a_label = aside.as_ref().is_some_and(|it| is_there(&it.owner_path()).unwrap_or(true));
    if is_plain_file(&top.owner_path())? {
        // A program that knows no doors has come since that takeover.
        if let Some(other) = aside.take_if(|_| has_a_label) {
            fs::remove_dir(mark(&other))?;
        }
        door.pass(&top.owner_path(), made(&mut aside, top)?)?;
    }
    // Whoever opened one while the label was still there may mean to move a file that will be the new race's.
    door.shut_all_others()?;
    // Partial files go first, since any of them may be renamed just in time.
    for partial in files(top, is_partial)? {
        rescue(top, &partial, || made(&mut aside, top).cloned(), |_| true)?;
        unless_gone(fs::remove_file(partial))?;
    }
    for file in files(top, is_of_a_race)? {
        unless_gone(door.pass(&file, made(&mut aside, top)?))?;
    }
    let new_label = new_label(aside.as_ref())?;
    if let Some(aside) = aside {
        fs::remove_dir(mark(&aside))?;
    }
    fs::rename(new_label, top.owner_path()).map(|()| true)
}

/// The folder for the last race's files, which is made if there is none yet.
fn made<'a>(aside: &'a mut Option<DataFolder>, top: &DataFolder) -> io::Result<&'a DataFolder> {
    match aside {
        Some(folder) => Ok(folder),
        None => {
            let folder = make_earlier(top)?;
            fs::create_dir(mark(&folder))?;
            Ok(aside.insert(folder))
        }
    }
}

/// A folder that can't be looked into can't be moved into either.
fn is_being_filled(folder: &DataFolder) -> bool {
    is_there(&mark(folder)).unwrap_or(false)
}

fn mark(folder: &DataFolder) -> PathBuf {
    folder.path().join("moving")
}
