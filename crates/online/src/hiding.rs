//! The note that this machine hides its address from the others who have a ticket or its link.
//!
//! A player who comes back after a crash gives only the ticket, and must not be given away for leaving out `--relay-only`.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use skidline_iroh::Relay;
use skidline_iroh::iroh::RelayUrl;
use skidline_lobby::Secret;
use skidline_sync::Hash;
use skidline_terminal::warn;

use crate::locker::{Locker, on_disk, within};
use crate::ticket::Ticket;

/// It holds the address of the relay that was trusted. One is in the ticket's folder, and a copy in the player's own.
pub const NOTE: &str = "relay-only";
/// Beside it, an empty file for each relay that was trusted has this and a hash as its name, for a disk that gives no contents.
const TRUSTED: &str = "trusted-";
/// The disk has already used up much of the time in which a seat is kept.
const LISTING: Duration = Duration::from_secs(1);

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

/// For one who is about to show its address, though the disk has not said whether there is a note. It fails unless the folder's list has none.
pub fn rule_out_a_note(data: &Path, secret: &Secret, why: io::Error) -> Result<()> {
    let folder = data.join(secret.name());
    let has_a_note = move || Ok(skidline_net::list_folder(&folder)?.contains(&folder.join(NOTE)));
    match within(LISTING, has_a_note) {
        Ok(false) => Ok(()),
        Ok(true) => Err(unread(why)),
        Err(_) => Err(anyhow!(
            "the disk does not say whether you hid your address from these players, so try again, or give another --data to show it: {why}"
        )),
    }
}

fn is_there(path: PathBuf) -> io::Result<bool> {
    on_disk(move || Ok(skidline_net::is_there(&path)?))
}

fn read(path: PathBuf) -> Recalled {
    let its = path.clone();
    let read = || Ok(Recalled::Hidden(std::fs::read_to_string(path)?));
    match is_there(its) {
        Ok(true) => on_disk(read).unwrap_or_else(Recalled::Unread),
        Ok(false) => Recalled::Open,
        Err(error) => Recalled::Unknown(error),
    }
}

/// For one whose note can't be read. It fails unless the names in the folder show that this relay was trusted, or that none was.
///
/// If it can't be listed, this relay's own name is looked up. A disk that says nothing vouches for no relay.
pub fn vet_guess(data: &Path, ticket: &Ticket) -> Result<()> {
    let (relay, folder) = (ticket.relay(), data.join(ticket.secret.name()));
    let Relay::At { url, .. } = &relay else { return Ok(()) };
    let mark = folder.join(mark_of(url));
    let list = move || {
        let files = skidline_net::list_folder(&folder)?.into_iter();
        let names = files.filter_map(|it| Some(it.file_name()?.to_str()?.to_owned()));
        Ok(Vec::from_iter(names.filter(|it| it.starts_with(TRUSTED))))
    };
    let may_be_trusted = || match within(LISTING, list) {
        Ok(marks) => marks.is_empty() || marks.contains(&mark_of(url)),
        Err(_) => is_there(mark).unwrap_or(false),
    };
    ensure!(relay.is_public() || may_be_trusted(), untrusted(url, "--relay-only --trust-relay"));
    Ok(())
}

/// The ticket's spare relay, if that may learn the address: it is public, is `given` now, or has been before.
pub fn trusted_spare(data: &Path, ticket: &Ticket, given: &[RelayUrl]) -> Option<RelayUrl> {
    let url = ticket.spare.clone()?;
    let mark = data.join(ticket.secret.name()).join(mark_of(&url));
    if given.contains(&url) {
        let _hide_has_warned = within(LISTING, move || {
            Ok(skidline_net::is_there(&mark)? || std::fs::File::create(mark).is_ok())
        });
    } else if !(Relay::At { url: url.clone(), certificate: None }).is_public()
        && !within(LISTING, move || Ok(skidline_net::is_there(&mark)?)).unwrap_or(false)
    {
        warn!("warning: you have no spare relay, since {}", untrusted(&url, "--trust-relay"));
        return None;
    }
    Some(url)
}

fn mark_of(relay: &RelayUrl) -> String {
    format!("{TRUSTED}{}", Hash::of(relay.as_str().as_bytes()))
}

fn untrusted(url: &RelayUrl, flags: &str) -> String {
    format!(
        "the host chose the relay {url}, which would learn your address. If no rival runs it, add {flags} {url}"
    )
}

/// Leaves the note, unless `relay` is not `trusted` with the address. For a link that is its server, which names the relays.
pub fn hide(
    data: &Path,
    (secret, relay): (&Secret, Relay),
    locker: &Locker,
    trusted: impl Fn(&RelayUrl) -> bool,
) -> Result<()> {
    let Relay::At { url, .. } = &relay else { return Ok(()) };
    ensure!(relay.is_public() || trusted(url), untrusted(url, "--trust-relay"));
    let (folder, mark, url) = (data.join(secret.name()), mark_of(url), url.to_string());
    let own = locker.saved_in().map(Path::to_path_buf);
    let note = move |folder: PathBuf| {
        if std::fs::read_to_string(folder.join(NOTE)).is_ok_and(|noted| noted == url) {
            return Ok(());
        }
        std::fs::create_dir_all(&folder)?;
        // The note's sync of the folder is this one's too. Without it the note is still worth having.
        let _ = std::fs::File::create(folder.join(&mark));
        Ok(skidline_net::write_durably(&folder.join(NOTE), url.as_bytes())?)
    };
    if let Err(error) = on_disk(move || note(folder).and(own.map_or(Ok(()), note))) {
        warn!(
            "warning: it is not saved that you hide, so give --relay-only when you rejoin: {error}"
        );
    }
    Ok(())
}
