//! A race's settings and a league's entry, from dictionaries. A name that neither has is an error.

use std::time::Duration;

use godot::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::Value;
use skidline_ranked::Entry;
use skidline_sync::Config;

use crate::Failure;

fn json(value: &Variant) -> Result<Value, Failure> {
    Ok(match value.get_type() {
        VariantType::NIL => Value::Null,
        VariantType::BOOL => value.to::<bool>().into(),
        VariantType::INT => value.to::<i64>().into(),
        VariantType::FLOAT => value.to::<f64>().into(),
        VariantType::STRING | VariantType::STRING_NAME => value.to_string().into(),
        VariantType::DICTIONARY => {
            let field = |(name, it): (Variant, Variant)| Ok((name.to_string(), json(&it)?));
            let fields = value.to::<AnyDictionary>();
            Value::Object(fields.iter_shared().map(field).collect::<Result<_, Failure>>()?)
        }
        _ => return Err(format!("{value} is not a flag, a number, a text or a dictionary").into()),
    })
}

fn read<T: DeserializeOwned>(name: &str, value: &Variant) -> Result<T, Failure> {
    serde_json::from_value(json(value)?).map_err(|error| format!("{name}: {error}").into())
}

/// `config`, with the `changes`.
pub fn config(mut config: Config, changes: &VarDictionary) -> Result<Config, Failure> {
    for (name, value) in changes.iter_shared() {
        let (name, value) = (&*name.to_string(), &value);
        let span = || read(name, value).map(Duration::from_millis);
        match name {
            "input_delay" => config.input_delay = read(name, value)?,
            "max_rollback" => config.max_rollback = read(name, value)?,
            "checkpoint_interval" => config.checkpoint_interval = read(name, value)?,
            "rejoin_window_ms" => config.rejoin_window = span()?,
            "lobby_wait_ms" => config.lobby_wait = span()?,
            "quorum_wait_ms" => config.quorum_wait = span()?,
            "uplink_kbit" => config.uplink_kbit = read(name, value)?,
            "max_extra_delay" => config.max_extra_delay = read(name, value)?,
            "max_lead" => config.max_lead = read(name, value)?,
            "finality" => config.finality = read(name, value)?,
            "pace" => config.pace = read(name, value)?,
            _ => return Err(format!("a race has no setting called {name}").into()),
        }
    }
    Ok(config)
}

pub fn entry(given: &VarDictionary) -> Result<Entry, Failure> {
    let mut entry = Entry::default();
    for (name, value) in given.iter_shared() {
        let (name, value) = (&*name.to_string(), &value);
        match name {
            "name" => entry.name = read(name, value)?,
            "choice" => entry.choice = read(name, value)?,
            "mode" => entry.mode = read(name, value)?,
            "region" => entry.region = read(name, value)?,
            "token" => entry.token = read(name, value)?,
            "party" => entry.party = read(name, value)?,
            "goes_far" => entry.goes_far = read(name, value)?,
            _ => return Err(format!("an entry has no field called {name}").into()),
        }
    }
    Ok(entry)
}
