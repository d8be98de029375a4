//! Changing any field of any part. The part is edited as JSON, so this knows none of the types.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use skidline_sync::wire::Part;
use skidline_sync::{Hash, MAX_SEATS, Seats, USUAL_SEATS};

use super::wire;
use crate::liar::forger::Forger;
use crate::scenario::{Change, Edit, Rule};

/// `part` after the rule's edits, signed again where the gang can.
pub(super) fn edited(part: Part, rule: &Rule, forger: &Forger) -> Part {
    let new = match part.clone() {
        Part::Report(report) => {
            Part::Report(wire::PlainReport::edit(report, |it| changed(it, rule)))
        }
        other => changed(other, rule),
    };
    if new == part { part } else { wire::signed_again(new, forger) }
}

/// `whole` after the rule's edits. One that would leave a value outside its type is passed over.
pub(super) fn changed<T: Serialize + DeserializeOwned>(whole: T, rule: &Rule) -> T {
    rule.edits.iter().fold(whole, |whole, edit| {
        let Ok(mut tree) = serde_json::to_value(&whole) else { return whole };
        let path = format!("/{}", edit.field.replace('.', "/"));
        find(&mut tree, &path, &mut |value| change(value, edit, rule.about));
        serde_json::from_value(tree).unwrap_or(whole)
    })
}

/// Visits what is at the end of `path`, wherever in `tree` that begins.
fn find(tree: &mut Value, path: &str, visit: &mut dyn FnMut(&mut Value)) {
    if let Some(value) = tree.pointer_mut(path) {
        return visit(value);
    }
    match tree {
        Value::Array(items) => items.iter_mut().for_each(|item| find(item, path, visit)),
        Value::Object(fields) => fields.values_mut().for_each(|item| find(item, path, visit)),
        _ => {}
    }
}

fn change(value: &mut Value, edit: &Edit, about: Seats) {
    let mask = about.iter().map(|seat| 1 << seat.index()).sum::<i64>();
    match value {
        Value::Array(items)
            if (USUAL_SEATS..=MAX_SEATS).contains(&items.len()) && !about.is_empty() =>
        {
            let named = items.iter_mut().zip(Seats::ALL).filter(|it| about.contains(it.1));
            named.for_each(|(item, _)| change(item, edit, about));
        }
        Value::Array(items) if edit.change == Change::Erase => items.clear(),
        _ if edit.change == Change::Erase => *value = Value::Null,
        Value::Array(items) => items.iter_mut().for_each(|item| change(item, edit, about)),
        Value::Object(fields) => fields.values_mut().for_each(|item| change(item, edit, about)),
        Value::Bool(flag) => *flag = edit.value != 0,
        Value::String(text) => {
            *text = wire::another_word(text, edit.value).unwrap_or_else(|| {
                let other = Hash::of(format!("{text} {}", edit.value).as_bytes()).to_string();
                other.chars().cycle().take(text.len()).collect()
            })
        }
        Value::Null | Value::Number(_) => {
            let old = value.as_i64().unwrap_or(0);
            *value = Value::from(match edit.change {
                Change::Add => old.saturating_add(edit.value),
                Change::Include => old | mask,
                Change::Exclude => old & !mask,
                Change::Toggle => old ^ mask,
                Change::Set | Change::Erase => edit.value,
            });
        }
    }
}
