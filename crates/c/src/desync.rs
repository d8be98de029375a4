//! Finding a desync.

use std::ffi::c_char;

use skidline_net::{DesyncError, RosterFile, find_desync};

use crate::boundary::{Code, fill, path, read};
use crate::game::Game;
use crate::result::copy_out;

/// Runs a race again from `count` of its players' data folders, and reports the first frame and the
/// fields in which each one's state differed. One folder is enough if its player diverged.
///
/// The fields are those of the game's `describe`, which is given the states as the folders have them.
/// The last three arguments are those of skidline_peer_result_json.
#[unsafe(export_name = "skidline_find_desync_v3")]
pub unsafe extern "C" fn skidline_find_desync(
    game: *const Game,
    folders: *const *const c_char,
    count: usize,
    text: *mut c_char,
    size: usize,
    needed: *mut usize,
) -> Code {
    let find = || {
        let game = unsafe { Game::checked(game) }?;
        let folder = |at| unsafe { path(read(folders.wrapping_add(at), "folders")?, "a folder") };
        let folders = (0..count).map(folder).collect::<Result<Vec<_>, _>>()?;
        let owner = folders.first().map(|it| skidline_net::DataFolder::new(it).owner_path());
        if let Some(Ok(file)) = owner.map(|it| RosterFile::read(&it)) {
            game.fits(&file.roster)?;
        }
        let found = find_desync(&folders, |_| Some(game)).map_err(|error| match error {
            DesyncError::NoFolder => Code::BadArgument.of(error),
            DesyncError::File(_) => Code::Io.of(error),
            _ => Code::Invalid.of(error),
        })?;
        unsafe { copy_out(&found.to_string(), text, size) }
    };
    unsafe { fill(needed, find) }
}
