//! The `[[fault.rule]]` tables: the genome of `lie = "adversary"`. `docs/adversary.md` explains them.

use serde::{Deserialize, Serialize};
use skidline_sync::{Seat, Seats};

use super::fault::seat_list;
use super::is_default;
pub use crate::liar::adversary::PartKind;

/// One thing that the adversary does, to one kind of part, for some seats, at some times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    pub action: Action,
    pub part: PartKind,
    /// The receivers. For [`Action::Ignore`], the senders.
    #[serde(with = "seat_list")]
    pub to: Seats,
    /// The one liar that follows it. Left out, the whole gang does.
    pub by: Option<Seat>,
    /// The one twin of each liar that follows it. Left out, they all do.
    pub twin: Option<usize>,
    /// Its window first opens this long after the fault begins.
    #[serde(default, skip_serializing_if = "is_default")]
    pub from_ms: u32,
    /// How long the window stays open. Left out, for good.
    pub for_ms: Option<u32>,
    /// From one opening to the next. Left out, it opens once.
    pub every_ms: Option<u32>,
    /// Each opening also waits until the liar hears a part of this kind.
    pub cue: Option<PartKind>,
    /// How long a part is held, or how old a replayed one is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ms: u32,
    /// The seats that an invented part names, and those whose entries an edit changes.
    #[serde(default, with = "seat_list", skip_serializing_if = "is_default")]
    pub about: Seats,
    /// Chooses among the forms of an invented part, such as the ruling that a vote is for.
    #[serde(default, skip_serializing_if = "is_default")]
    pub form: u8,
    /// Made to every part that the rule alters or sends.
    #[serde(default, rename = "edit", skip_serializing_if = "Vec::is_empty")]
    pub edits: Vec<Edit>,
}

impl Rule {
    /// A rule with every other key left out.
    pub fn new(action: Action, part: PartKind) -> Rule {
        Rule {
            action,
            part,
            to: Seats::NONE,
            by: None,
            twin: None,
            from_ms: 0,
            for_ms: None,
            every_ms: None,
            cue: None,
            ms: 0,
            about: Seats::NONE,
            form: 0,
            edits: Vec::new(),
        }
    }
}

/// What a rule does while its window is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Drop,
    /// Sends each part `ms` late.
    Hold,
    /// Sends the parts together, every `ms`.
    Bunch,
    /// Edits each part, and signs it again.
    Alter,
    /// Makes up a part as the window opens, and keeps sending it.
    Invent,
    /// Keeps sending a part that it had heard or sent `ms` before the window opened.
    Replay,
    /// Sends each receiver what that seat last said, signed as its own.
    Mirror,
    /// Keeps the parts from its own session.
    Ignore,
}

/// A change to every value under one name in a part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub field: String,
    pub change: Change,
    #[serde(default, skip_serializing_if = "is_default")]
    pub value: i64,
}

/// What is done to a number. Whichever it is, bytes are scrambled and a flag becomes `value != 0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Add,
    Set,
    /// Puts the rule's `about` into a set of seats.
    Include,
    /// Takes them out of it.
    Exclude,
    /// Puts in those that are out, and takes out those that are in.
    Toggle,
    /// Empties a list, or leaves out what is optional.
    Erase,
}
