//! The library's values as GDScript's.

use std::fmt::{Debug, Display};
use std::path::PathBuf;

use godot::classes::Engine;
use godot::prelude::*;
use serde::Serialize;
use serde_json::Value;
use skidline_sync::{Outcome, RaceResult, Racer, Roster, Seat, Stats};

use crate::Failure;

/// A dictionary from `"name": value` pairs.
macro_rules! record {
    ($($name:literal: $value:expr),* $(,)?) => {{
        let mut record = VarDictionary::new();
        $(record.set(&$name.to_variant(), &$value.to_variant());)*
        record
    }};
}
pub(crate) use record;

pub fn list<T: ToGodot>(items: impl IntoIterator<Item = T>) -> VarArray {
    items.into_iter().map(|it| it.to_variant()).collect()
}

pub fn seats(seats: impl IntoIterator<Item = Seat>) -> VarArray {
    list(seats.into_iter().map(u8::from))
}

pub fn bytes(bytes: &[u8]) -> PackedByteArray {
    bytes.into()
}

pub fn text(it: impl Display) -> GString {
    GString::from(&it.to_string())
}

pub fn or_null<T: ToGodot>(it: Option<T>) -> Variant {
    it.map(|it| it.to_variant()).unwrap_or_default()
}

/// The name of an enum's variant, as `no_quorum`.
pub fn word(it: impl Debug) -> GString {
    let mut word = String::new();
    for letter in format!("{it:?}").chars().take_while(char::is_ascii_alphabetic) {
        word.extend((letter.is_uppercase() && !word.is_empty()).then_some('_'));
        word.push(letter.to_ascii_lowercase());
    }
    text(word)
}

/// As much of a seed as an int that is not negative holds.
pub fn seed(seed: [u8; 32]) -> i64 {
    i64::from_le_bytes(std::array::from_fn(|at| seed[at])) & i64::MAX
}

/// A path that may begin with `user://`.
pub fn path(path: &GString) -> PathBuf {
    let mut settings = Engine::singleton().get_singleton("ProjectSettings").expect("Godot has it");
    settings.call("globalize_path", &[path.to_variant()]).to_string().into()
}

pub fn optional(it: &GString) -> Option<String> {
    (!it.is_empty()).then(|| it.to_string())
}

pub fn plain(it: &impl Serialize) -> Variant {
    fn convert(value: Value) -> Variant {
        match value {
            Value::Null => Variant::nil(),
            Value::Bool(it) => it.to_variant(),
            Value::Number(it) => it.as_i64().map_or(or_null(it.as_f64()), |it| it.to_variant()),
            Value::String(it) => it.to_variant(),
            Value::Array(items) => {
                items.into_iter().map(convert).collect::<VarArray>().to_variant()
            }
            Value::Object(fields) => {
                let mut record = VarDictionary::new();
                fields
                    .into_iter()
                    .for_each(|(name, it)| record.set(&name.to_variant(), &convert(it)));
                record.to_variant()
            }
        }
    }
    convert(serde_json::to_value(it).expect("it is plain data"))
}

/// What a result proves.
pub fn statement(result: &RaceResult, roster: &Roster) -> Result<VarDictionary, Failure> {
    let proved = result.verify(roster)?;
    let placing =
        |(racer, place): (Racer, u8)| record! { "racer": u8::from(racer), "place": place };
    let placings = list(proved.placings().into_iter().map(placing));
    let (ranking, frame, hash, cheater) = match proved.outcome {
        Outcome::Finished { frame, hash, ranking } => {
            (ranking, Some(frame.0), Some(text(hash)), None)
        }
        Outcome::Void { cheater } => (Vec::new(), None, None, Some(u8::from(cheater))),
    };
    Ok(record! {
        "race": proved.race,
        "id": text(result.id()),
        "ranking": seats(ranking),
        "places": list(proved.places),
        "placings": placings,
        "removed": seats(proved.removed),
        "teams": list(proved.teams),
        "payload": bytes(&proved.payload),
        "frame": or_null(frame),
        "hash": or_null(hash),
        "cheater": or_null(cheater),
    })
}

/// For each seat, the link to it and its own line.
pub fn links(stats: &Stats, roster: &Roster) -> VarArray {
    list(roster.seats().iter().map(|seat| {
        let (link, line) = (stats.links[seat].unwrap_or_default(), stats.lines[seat]);
        record! {
            "round_trip_ms": or_null(link.round_trip.map(|it| it.as_secs_f64() * 1e3)),
            "loss": link.loss,
            "in_touch": link.in_touch,
            "quality": or_null(line.map(|it| word(it.quality))),
            "input_delay": or_null(line.map(|it| it.input_delay)),
        }
    }))
}
