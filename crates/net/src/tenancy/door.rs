//! A way into a data folder that another process can shut.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::{free_name, unless_gone};
use crate::DataFolder;
use crate::lookup::list_folder;

const NAME: &str = "door-";

/// An empty folder `door-ID/` in the data folder. The system refuses any path by `door-ID/../` once that is gone,
/// so nothing is begun through it after it is shut. Windows takes out the `..` without looking, so there it stops nobody.
pub struct Door {
    path: PathBuf,
    /// The data folder, as it is reached through this door. Once that is shut, it seems empty.
    pub top: DataFolder,
}

impl Door {
    pub fn open(top: &DataFolder) -> io::Result<Door> {
        let path = top.path().join(format!("{NAME}{}", crate::fresh_life()));
        fs::create_dir(&path)?;
        Ok(Door { top: DataFolder::new(path.join("..")), path })
    }

    pub fn shut_all_others(&self) -> io::Result<()> {
        let is_other = |it: &PathBuf| {
            let name = it.file_name().filter(|&it| Some(it) != self.path.file_name());
            name.and_then(|it| it.to_str()?.strip_prefix(NAME)?.parse::<skidline_sync::Life>().ok())
                .is_some()
        };
        let mut others = list_folder(self.top.path())?.into_iter().filter(is_other);
        others.try_for_each(|it| unless_gone(fs::remove_dir(it)))
    }

    /// Moves `file` into `folder`, which is one of [`top`](Self::top)'s. It is "not found" if someone else has, or if the door is shut.
    pub fn pass(&self, file: &Path, folder: &DataFolder) -> io::Result<()> {
        debug_assert!(folder.path().starts_with(&self.path));
        fs::rename(
            file,
            folder.path().join(free_name(folder, file.file_name().unwrap_or_default())?),
        )
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        let _or_by_the_next_takeover = fs::remove_dir(&self.path);
    }
}
