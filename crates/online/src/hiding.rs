//! The note that this machine hides its address from the others who have a ticket.
//!
//! A player who comes back after a crash gives only the ticket, and must not be given away for leaving out `--relay-only`.

use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use skidline_iroh::Relay;
use skidline_iroh::iroh::RelayUrl;
use skidline_lobby::Secret;
use skidline_terminal::warn;

use crate::locker::{Locker, on_disk};
use crate::ticket::Ticket;

/// It holds the address of the relay that was trusted. One is in the ticket's folder, and a copy in the player's own.
const NOTE: &str = "relay-only";

/// What the disk says of an earlier choice.
pub enum Recalled {
    Open,
    /// Behind this relay.
    Hidden(String),
    /// It is stuck, or the note can't be read.
    Unknown(io::Error),
}

/// Neither the ticket nor the card can stand in for a note, since the host writes both. So it fails if the disk gives a key, but neither note, unless the player `hides` anyway.
pub fn recall(data: &Path, secret: &Secret, locker: &Locker, hides: bool) -> Result<Recalled> {
    let recalled = read(data.join(secret.name()).join(NOTE));
    let (Recalled::Unknown(why), Some(own)) = (&recalled, locker.saved_in()) else {
        return Ok(recalled);
    };
    match read(own.join(NOTE)) {
        // It may have hidden with another of this machine's keys.
        Recalled::Open => Ok(recalled),
        Recalled::Unknown(error) if !hides => bail!(
            "the disk does not say whether you hid your address, so try again, or give --relay-only: {error}"
        ),
        Recalled::Unknown(_) => Ok(recalled),
        hidden => {
            warn!("warning: only a copy of the note says whether you hid your address: {why}");
            Ok(hidden)
        }
    }
}

fn read(path: PathBuf) -> Recalled {
    let read = || match std::fs::read_to_string(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Recalled::Open),
        noted => Ok(Recalled::Hidden(noted?)),
    };
    on_disk(read).unwrap_or_else(Recalled::Unknown)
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
