//! Where a native endpoint can be reached, for a matchmaker to pass on.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Checks go to each that a rival names, and all must fit in one answer.
const MOST_DIRECT: usize = 10;
const MOST_RELAYED: usize = 4;

/// An endpoint's addresses: its own, as servers see it, and at its relays. One that hides has only the last.
///
/// As text they are like `ice 192.168.1.2:5000 198.51.100.7:5000 r203.0.113.1:49200`. One that is in reserve begins with `x`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Whereabouts(Vec<Address>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub at: SocketAddr,
    pub is_relayed: bool,
    /// On a line that is to carry a race only while the usual one fails.
    pub is_reserve: bool,
}

/// The text is not that of [`Whereabouts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected `ice`, and then addresses such as 198.51.100.7:5000 or r203.0.113.1:49200")]
pub struct BadWhereabouts;

impl Whereabouts {
    /// Whether any is at a relay.
    pub fn has_a_relay(&self) -> bool {
        self.0.iter().any(|it| it.is_relayed)
    }

    /// Whether none is the machine's own, or its router's.
    pub fn is_hidden(&self) -> bool {
        self.0.iter().all(|it| it.is_relayed)
    }

    pub(crate) fn addresses(&self) -> &[Address] {
        &self.0
    }

    /// The first few of each kind.
    pub(crate) fn of(all: impl IntoIterator<Item = Address>) -> Whereabouts {
        let mut room = [MOST_DIRECT, MOST_RELAYED];
        let fits = |it: &Address| {
            let left = &mut room[usize::from(it.is_relayed)];
            std::mem::replace(left, left.saturating_sub(1)) > 0
        };
        let is_a_machines = |Address { at, .. }: &Address| {
            at.port() > 0 && !at.ip().is_unspecified() && !at.ip().is_multicast()
        };
        Whereabouts(all.into_iter().filter(is_a_machines).filter(fits).collect())
    }
}

impl fmt::Display for Whereabouts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ice")?;
        let mark = |it: &Address| {
            if it.is_relayed {
                "r"
            } else if it.is_reserve {
                "x"
            } else {
                ""
            }
        };
        self.0.iter().try_for_each(|it| write!(f, " {}{}", mark(it), it.at))
    }
}

impl FromStr for Whereabouts {
    type Err = BadWhereabouts;

    fn from_str(text: &str) -> Result<Whereabouts, BadWhereabouts> {
        let mut words = text.split(' ');
        words.next().filter(|&it| it == "ice").ok_or(BadWhereabouts)?;
        let address = |word: &str| {
            let at =
                word.strip_prefix(['r', 'x']).unwrap_or(word).parse().or(Err(BadWhereabouts))?;
            Ok(Address { at, is_relayed: word.starts_with('r'), is_reserve: word.starts_with('x') })
        };
        words.map(address).collect::<Result<Vec<_>, _>>().map(Whereabouts::of)
    }
}

impl From<Whereabouts> for String {
    fn from(whereabouts: Whereabouts) -> String {
        whereabouts.to_string()
    }
}

impl TryFrom<String> for Whereabouts {
    type Error = BadWhereabouts;

    fn try_from(text: String) -> Result<Whereabouts, BadWhereabouts> {
        text.parse()
    }
}
