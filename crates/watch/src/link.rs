//! The link that a spectator is given.

use std::fmt;
use std::str::FromStr;

use skidline_sync::wire::SigningContext;
use skidline_sync::{Hash, Roster};

use crate::Address;

/// Which race to watch, and whom to ask first: `PAGE#watch=RACE,FEED,FEED,KEY=VALUE`.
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

/// Some text that is no [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a whole link to watch a race")]
pub struct BadLink;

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
            Some(page) => write!(f, "{page}#watch={}", self.race)?,
            None => write!(f, "skidline:watch={}", self.race)?,
        }
        self.feeds.iter().try_for_each(|feed| write!(f, ",{feed}"))?;
        Notes(&self.notes).fmt(f)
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

/// The plain fields of a link, and its notes. What follows an `&` is for the page.
pub fn split(text: &str) -> (Vec<&str>, Vec<(String, String)>) {
    let parts = text.split('&').next().unwrap_or_default().split(',');
    let (notes, fields): (Vec<_>, _) = parts.partition(|part| part.contains('='));
    let notes = notes.iter().flat_map(|note| form_urlencoded::parse(note.as_bytes()).into_owned());
    (fields, notes.collect())
}

impl FromStr for Link {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Link, BadLink> {
        let (page, rest) = match text.trim().split_once("#watch=") {
            Some((page, rest)) => (Some(page.into()), rest),
            None => (None, text.trim().strip_prefix("skidline:watch=").ok_or(BadLink)?),
        };
        let (fields, notes) = split(rest);
        let (race, feeds) = fields.split_first().filter(|it| !it.1.is_empty()).ok_or(BadLink)?;
        let feeds =
            feeds.iter().map(|feed| feed.parse()).collect::<Result<_, _>>().or(Err(BadLink))?;
        Ok(Link { page, race: race.parse().or(Err(BadLink))?, feeds, notes })
    }
}
