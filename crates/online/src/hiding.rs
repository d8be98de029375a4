//! The note that this machine hides its address from the others who have a ticket.
//!
//! A player who comes back after a crash gives only the ticket, and must not be given away for leaving out `--relay-only`.

use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use skidline_iroh::Relay;
use skidline_iroh::iroh::RelayUrl;
use skidline_lobby::Secret;
use skidline_terminal::warn;

use crate::locker::on_disk;
use crate::ticket::Ticket;

/// It holds the address of the relay that was trusted.
fn path(data: &Path, secret: &Secret) -> PathBuf {
    data.join(secret.name()).join("relay-only")
}

/// What the disk says of an earlier choice.
pub enum Recalled {
    Open,
    /// Behind this relay.
    Hidden(String),
    /// It is stuck, or the note can't be read.
    Unknown(io::Error),
}

pub fn recall(data: &Path, secret: &Secret) -> Recalled {
    let path = path(data, secret);
    let read = || match std::fs::read_to_string(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Recalled::Open),
        noted => Ok(Recalled::Hidden(noted?)),
    };
    on_disk(read).unwrap_or_else(Recalled::Unknown)
}

/// Leaves the note, unless the ticket's relay is one that is not `trusted` with the address.
pub fn hide(data: &Path, ticket: &Ticket, trusted: impl Fn(&RelayUrl) -> bool) -> Result<()> {
    let relay = ticket.relay();
    let Relay::At { url, .. } = &relay else { return Ok(()) };
    ensure!(
        relay.is_public() || trusted(url),
        "the host chose the relay {url}, which would learn your address. If no rival runs it, add --trust-relay {url}"
    );
    let (path, url) = (path(data, &ticket.secret), url.to_string());
    let note = move || {
        if std::fs::read_to_string(&path).is_ok_and(|noted| noted == url) {
            return Ok(());
        }
        path.parent().map(std::fs::create_dir_all).transpose()?;
        Ok(skidline_net::write_durably(&path, url.as_bytes())?)
    };
    if let Err(error) = on_disk(note) {
        warn!(
            "warning: it is not saved that you hide, so give --relay-only when you rejoin: {error}"
        );
    }
    Ok(())
}
