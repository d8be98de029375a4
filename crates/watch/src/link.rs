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
        self.notes.iter().try_for_each(|(key, value)| {
            let mut note = form_urlencoded::Serializer::new(String::new());
            write!(f, ",{}", note.append_pair(key, value).finish())
        })
    }
}

impl FromStr for Link {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Link, BadLink> {
        let (page, rest) = match text.trim().split_once("#watch=") {
            Some((page, rest)) => (Some(page.into()), rest),
            None => (None, text.trim().strip_prefix("skidline:watch=").ok_or(BadLink)?),
        };
        let (race, rest) = rest.split_once(',').ok_or(BadLink)?;
        let (notes, feeds): (Vec<_>, Vec<_>) = rest.split(',').partition(|it| it.contains('='));
        let feeds = feeds.into_iter().map(str::parse).collect::<Result<Vec<_>, _>>();
        let feeds = feeds.ok().filter(|feeds| !feeds.is_empty()).ok_or(BadLink)?;
        let notes = notes.iter().flat_map(|it| form_urlencoded::parse(it.as_bytes()).into_owned());
        Ok(Link { page, race: race.parse().or(Err(BadLink))?, feeds, notes: notes.collect() })
    }
}
