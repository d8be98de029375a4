#![doc = include_str!("../README.md")]
#![deny(missing_docs)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod address_book;
mod chore;
mod clock;
mod closing;
mod data_folder;
mod desync;
mod durable;
mod file_error;
mod folder_lock;
mod join;
mod keeper;
mod keys;
mod leavers;
mod line_record;
mod lives;
mod lookup;
mod passing_on;
mod peer;
mod player;
mod pocket;
mod race_file;
mod replay_file;
mod roster_file;
mod seat_lock;
mod seat_socket;
mod spool;
mod tenancy;
mod text;
mod transport;
mod udp;
mod unsaved;

pub use chore::unless_stuck;
pub use clock::now;
pub use closing::Closing;
pub use data_folder::{DataFolder, Saved};
<<<<<<< HEAD
pub use durable::{keep_earlier, save_result, write_durably, write_output};
||||||| bd98d02d (Put the tree back to 5b4cea25)
pub use durable::{keep_earlier, save_result, write_durably};
=======
pub use desync::{Desync, DesyncError, Finding, find_desync, paths_in};
pub use durable::{keep_earlier, save_result, write_durably};
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
pub use file_error::FileError;
pub use folder_lock::lock_folder;
pub use join::JoinError;
<<<<<<< HEAD
pub use keys::{create_key, fresh_key, fresh_life, read_key, read_or_create_key};
||||||| bd98d02d (Put the tree back to 5b4cea25)
pub use keys::{create_key, fresh_key, fresh_life, read_key};
=======
pub use keys::{create_key, fresh_key, fresh_life, read_key};
pub use leavers::Leavers;
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
pub use lives::{draw_first_life, with_own_life};
pub use lookup::{if_there, is_there, list_folder};
pub use peer::{Endpoint, Peer};
pub use player::{Player, Threads};
pub use race_file::RaceFile;
pub use roster_file::RosterFile;
pub use seat_lock::{SeatLock, SeatTaken};
pub use seat_socket::bind_seat;
pub use spool::Spool;
pub use text::{decode_text, parse_replay, read_text};
pub use transport::{Arrival, FOR_THE_PLAYER, PATH_PATIENCE, Transport};
pub use udp::{Route, Udp};
pub use unsaved::{DataFile, Unsaved};
