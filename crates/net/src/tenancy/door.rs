//! A way into an `earlier-N/` that another process can shut.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::{free_name, make_earlier, unless_gone};
use crate::DataFolder;
use crate::durable::sync_folder;
use crate::lookup::is_there;

/// The empty folder `earlier-N/moving/`. A file is moved to `earlier-N/moving/../NAME`, which the system
/// refuses once that folder is gone. Windows takes out the `..` without looking, so there it stops nobody.
///
/// It also shows where a takeover that was cut short was moving to, so that the next can finish it.
pub struct Door(DataFolder);

impl Door {
    /// One into a new `earlier-N/`.
    pub fn open(top: &DataFolder) -> io::Result<Door> {
        let door = Door(make_earlier(top)?);
        fs::create_dir(door.path()).map(|()| door)
    }

    /// Those that are open, the latest first. A folder that can't be looked into can't be moved into either.
    pub fn all(top: &DataFolder) -> io::Result<Vec<Door>> {
        let doors = top.with_earlier()?.into_iter().skip(1).map(Door);
        Ok(doors.filter(|it| is_there(&it.path()).unwrap_or(false)).collect())
    }

    /// The one through which the last race's label went, or else any.
    pub fn of_the_takeover(top: &DataFolder) -> io::Result<Option<Door>> {
        let lacks_a_label = |it: &Door| !is_there(&it.0.owner_path()).unwrap_or(false);
        Ok(Door::all(top)?.into_iter().min_by_key(lacks_a_label))
    }

    pub fn leads_to(&self) -> &DataFolder {
        &self.0
    }

    /// Moves `file`. It is "not found" if someone else has, or if the door is shut.
    pub fn pass(&self, file: &Path) -> io::Result<()> {
        let name = free_name(&self.0, file.file_name().unwrap_or_default())?;
        fs::rename(file, self.path().join("..").join(name))
    }

    /// What has gone through it then outlasts a power cut.
    pub fn shut(self) -> io::Result<()> {
        unless_gone(fs::remove_dir(self.path()))?;
        sync_folder(self.0.path())
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("moving")
    }
}
