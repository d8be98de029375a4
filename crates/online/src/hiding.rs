//! The note that this machine hides its address from the others who have a ticket.
//!
//! A player who comes back after a crash gives only the ticket, and must not be given away for leaving out `--relay-only`.

use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use skidline_iroh::Relay;
use skidline_iroh::iroh::RelayUrl;
use skidline_lobby::Secret;
use skidline_terminal::warn;

use crate::locker::{Locker, on_disk};
use crate::ticket::Ticket;

/// It holds the address of the relay that was trusted. One is in the ticket's folder, and a copy in the player's own.
pub const NOTE: &str = "relay-only";

/// What the disk says of an earlier choice.
pub enum Recalled {
    Open,
    /// Behind this relay.
    Hidden(String),
    /// There is a note, but it can't be read.
    Unread(io::Error),
    /// It does not even say whether there is one.
    Unknown(io::Error),
}

/// Neither the ticket nor the card can stand in for a note, since the host writes both. So it fails if this key has a note, and neither can be read, unless the player `hides` anyway.
pub fn recall(data: &Path, secret: &Secret, locker: &Locker, hides: bool) -> Result<Recalled> {
    let recalled = read(data.join(secret.name()).join(NOTE));
    let own = locker.saved_in().filter(|_| locker.may_have_hidden());
    let (Recalled::Unread(why) | Recalled::Unknown(why), Some(own)) = (&recalled, own) else {
        return Ok(recalled);
    };
    match read(own.join(NOTE)) {
        hidden @ Recalled::Hidden(_) => {
            warn!("warning: only a copy of the note says whether you hid your address: {why}");
            Ok(hidden)
        }
        Recalled::Unread(error) | Recalled::Unknown(error) if !hides => Err(unread(error)),
        // Or it may have hidden with another of this machine's keys.
        _ => Ok(recalled),
    }
}

/// Why one who has hidden goes no further.
pub fn unread(error: io::Error) -> anyhow::Error {
    anyhow!(
        "the note that you hid your address can't be read, so try again, or give --relay-only: {error}"
    )
}

fn read(path: PathBuf) -> Recalled {
    let its = path.clone();
    let is_there = || match std::fs::symlink_metadata(its) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        found => Ok(found.map(|_| true)?),
    };
    let read = || Ok(Recalled::Hidden(std::fs::read_to_string(path)?));
    match on_disk(is_there) {
        Ok(true) => on_disk(read).unwrap_or_else(Recalled::Unread),
        Ok(false) => Recalled::Open,
        Err(error) => Recalled::Unknown(error),
    }
}

/// Leaves the note, unless the ticket's relay is one that is not `trusted` with the address.
pub fn hide(
    data: &Path,
    ticket: &Ticket,
    locker: &Locker,
    trusted: impl Fn(&RelayUrl) -> bool,
) -> Result<()> {
    let relay = ticket.relay();
    let Relay::At { url, .. } = &relay else { return Ok(()) };
    ensure!(
        relay.is_public() || trusted(url),
        "the host chose the relay {url}, which would learn your address. If no rival runs it, add --trust-relay {url}"
    );
    let (folder, url) = (data.join(ticket.secret.name()), url.to_string());
    let own = locker.saved_in().map(Path::to_path_buf);
    let note = move |folder: PathBuf| {
        if std::fs::read_to_string(folder.join(NOTE)).is_ok_and(|noted| noted == url) {
            return Ok(());
        }
        std::fs::create_dir_all(&folder)?;
        Ok(skidline_net::write_durably(&folder.join(NOTE), url.as_bytes())?)
    };
    if let Err(error) = on_disk(move || note(folder).and(own.map_or(Ok(()), note))) {
        warn!(
            "warning: it is not saved that you hide, so give --relay-only when you rejoin: {error}"
        );
    }
    Ok(())
}
