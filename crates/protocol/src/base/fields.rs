//! A state as named values, so that two can be compared in a game's own words.

mod flatten;

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;

use super::divergence::first_difference;
use crate::Game;

/// The values in a state, each under a name such as `karts[3].speed`. [`Game::describe`] fills it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fields(Vec<(String, String)>);

/// A field that two states don't have alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Its name. If the game describes no field that differs, this is `byte N` of the saved state.
    pub field: String,
    /// Its value in the state that is compared with, if that has it.
    pub expected: Option<String>,
    /// Its value in the other.
    pub found: Option<String>,
}

impl Fields {
    /// What `game` says of `state`.
    pub fn of<G: Game>(game: &G, state: &G::State) -> Fields {
        let mut fields = Fields::default();
        game.describe(state, &mut fields);
        fields
    }

    /// Adds each number, string and flag inside `value`, with a name that begins with `name`, which may be empty.
    ///
    /// Floats that differ in any bit are written differently.
    pub fn add<T: Serialize + ?Sized>(&mut self, name: &str, value: &T) {
        flatten::flatten(self, name.into(), value);
    }

    /// Adds one value as it is.
    pub fn add_text(&mut self, name: impl Into<String>, value: impl fmt::Display) {
        self.0.push((name.into(), value.to_string()));
    }

    /// Each name and value, in the order that they were added.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (&**name, &**value))
    }

    /// The fields that `found` has otherwise or lacks, and then those that it alone has.
    pub fn differences(&self, found: &Fields) -> Vec<Difference> {
        let (expected, found) = (self.numbered(), found.numbered());
        let mut unmatched: HashMap<_, _> = found.iter().copied().collect();
        let mut pairs = Vec::from_iter(
            expected.iter().map(|(key, value)| (key.0, Some(*value), unmatched.remove(key))),
        );
        pairs.extend(found.iter().map(|(key, _)| (key.0, None, unmatched.remove(key))));
        let differing = pairs.into_iter().filter(|(_, expected, found)| expected != found);
        Vec::from_iter(differing.map(|(field, expected, found)| Difference {
            field: field.into(),
            expected: expected.map(Into::into),
            found: found.map(Into::into),
        }))
    }

    /// Each name with the number of its use, since a game may give one twice.
    fn numbered(&self) -> Vec<((&str, usize), &str)> {
        let mut uses = HashMap::new();
        let mut number = |name| *uses.entry(name).and_modify(|it| *it += 1).or_insert(0);
        self.iter().map(|(name, value)| ((name, number(name)), value)).collect()
    }
}

impl Difference {
    /// How two states differ that `game` has saved. It is empty only if they are the same.
    pub fn between<G: Game>(game: &G, expected: &[u8], found: &[u8]) -> Vec<Difference> {
        let Some(at) = first_difference(expected, found) else { return Vec::new() };
        let fields = |saved| Some(Fields::of(game, &game.load(saved)?));
        let named = fields(expected).zip(fields(found)).map(|(one, other)| one.differences(&other));
        let near = |it: &[u8]| Some(format!("[{}]", hex::encode(&it[at..it.len().min(at + 16)])));
        named.filter(|it| !it.is_empty()).unwrap_or_else(|| {
            let field = format!("byte {at}");
            vec![Difference { field, expected: near(expected), found: near(found) }]
        })
    }
}

/// A line of `name = value` for each.
impl fmt::Display for Fields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|(name, value)| writeln!(f, "{name} = {value}"))
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [expected, found] =
            [&self.expected, &self.found].map(|it| it.as_deref().unwrap_or("missing"));
        write!(f, "{} is {found}, not {expected}", self.field)
    }
}

#[cfg(test)]
mod tests;
