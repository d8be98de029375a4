//! The link that a spectator is given.

use std::fmt;
use std::str::FromStr;

use skidline_protocol::wire::SigningContext;
use skidline_sync::{Hash, PROTOCOL_VERSION, Roster};

use crate::Address;

/// Which race to watch, and whom to ask first: `PAGE#watch=RACE,protocol7,FEED,FEED,KEY=VALUE`.
///
/// Of all this a spectator trusts only the hash. No part of it needs quoting in a shell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// A page that can show the race. Without one, the link begins with `skidline:`.
    pub page: Option<String>,
    /// The hash of the roster, which any feed can then supply.
    pub race: Hash,
    /// Racers and spectators who feed it.
    pub feeds: Vec<Address>,
    /// Whatever else a program wants to say, such as the players' names.
    pub notes: Vec<(String, String)>,
}

/// Why some text is no [`Link`] that can be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLink {
    /// It is cut short, or is something else.
    #[error("that is not a whole link to watch a race")]
    Malformed,
    /// It is to a race of this version of the protocol, whose honest feeds would look like liars.
    #[error(
        "that race is of version {0} of the protocol, and this program watches {PROTOCOL_VERSION}"
    )]
    OtherProtocol(u32),
}

/// The second field of a link is this and the version. It is no note, so that a program from before there was one refuses the link.
const PROTOCOL: &str = "protocol";
const LAST_WITH_NO_FIELD: u32 = 3;

impl Link {
    /// A link to the race of `roster`, with no page and no notes.
    pub fn new(roster: &Roster, feeds: Vec<Address>) -> Link {
        let race = SigningContext::new(roster.clone()).race();
        Link { page: None, race, feeds, notes: Vec::new() }
    }

    /// The values of the notes with this key, in order.
    pub fn noted<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        self.notes.iter().filter(move |note| note.0 == key).map(|note| note.1.as_str())
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.page {
            Some(page) => write!(f, "{page}#watch={}", Subject(&self.race))?,
            None => write!(f, "skidline:watch={}", Subject(&self.race))?,
        }
        self.feeds.iter().try_for_each(|feed| write!(f, ",{feed}"))?;
        Notes(&self.notes).fmt(f)
    }
}

/// A link's first field, and the version.
pub struct Subject<'a, T>(pub &'a T);

impl<T: fmt::Display> fmt::Display for Subject<'_, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{PROTOCOL}{PROTOCOL_VERSION}", self.0)
    }
}

/// Each behind a comma.
pub struct Notes<'a>(pub &'a [(String, String)]);

impl fmt::Display for Notes<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(key, value)| {
            let mut note = form_urlencoded::Serializer::new(String::new());
            write!(f, ",{}", note.append_pair(key, value).finish())
        })
    }
}

/// What follows a link's `watch=` or `follow=`.
pub struct Parts<'a, T> {
    pub subject: T,
    /// Its other plain fields.
    pub fields: Vec<&'a str>,
    pub notes: Vec<(String, String)>,
}

/// What follows an `&` is for the page.
pub fn split<T: FromStr>(text: &str) -> Result<Parts<'_, T>, BadLink> {
    let mut parts = text.split('&').next().unwrap_or_default().split(',');
    let subject = parts.next().and_then(|it| it.parse().ok()).ok_or(BadLink::Malformed)?;
    let version = match parts.next().ok_or(BadLink::Malformed)?.strip_prefix(PROTOCOL) {
        Some(number) => number.parse().or(Err(BadLink::Malformed))?,
        None => return Err(BadLink::OtherProtocol(LAST_WITH_NO_FIELD)),
    };
    if version != PROTOCOL_VERSION {
        return Err(BadLink::OtherProtocol(version));
    }
    let (notes, fields): (Vec<_>, _) = parts.partition(|part| part.contains('='));
    let notes = notes.iter().flat_map(|note| form_urlencoded::parse(note.as_bytes()).into_owned());
    Ok(Parts { subject, fields, notes: notes.collect() })
}

impl FromStr for Link {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Link, BadLink> {
        let (page, rest) = match text.trim().split_once("#watch=") {
            Some((page, rest)) => (Some(page.into()), Some(rest)),
            None => (None, text.trim().strip_prefix("skidline:watch=")),
        };
        let Parts { subject: race, fields, notes } = split(rest.ok_or(BadLink::Malformed)?)?;
        let feeds: Option<Vec<_>> = fields.iter().map(|feed| feed.parse().ok()).collect();
        let feeds = feeds.filter(|it| !it.is_empty()).ok_or(BadLink::Malformed)?;
        Ok(Link { page, race, feeds, notes })
    }
}

#[cfg(test)]
mod tests;
