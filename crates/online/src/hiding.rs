//! The note that this machine hides its address from the others who have a ticket.
//!
//! A player who comes back after a crash gives only the ticket, and must not be given away for leaving out `--relay-only`.

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use skidline_iroh::Relay;
use skidline_iroh::iroh::RelayUrl;
use skidline_lobby::Secret;
use skidline_terminal::warn;

use crate::locker::{Locker, on_disk};
use crate::ticket::Ticket;

/// It holds the address of the relay that was trusted.
fn path(data: &Path, secret: &Secret) -> PathBuf {
    data.join(secret.name()).join("relay-only")
}

/// What the note says, if there is one. If the disk won't tell, a stored seat is taken only by a player who hides anyway.
pub fn recall(
    data: &Path,
    secret: &Secret,
    locker: &Locker,
    hides: bool,
) -> Result<Option<String>> {
    let read = || {
        let path = path(data, secret);
        on_disk(|| match std::fs::read_to_string(path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
            noted => Ok(Some(noted?)),
        })
    };
    let has_seat = locker.last_heat().is_some();
    match read().or_else(|error| if has_seat { read() } else { Err(error) }) {
        Ok(noted) => Ok(noted),
        Err(_) if hides => Ok(None),
        Err(error) if has_seat => {
            bail!("the disk does not say whether you hid your address, so try again: {error}")
        }
        Err(error) => {
            warn!(
                "warning: the disk does not say whether you hid your address, and it is not hidden now: {error}"
            );
            Ok(None)
        }
    }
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
