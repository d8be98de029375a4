//! `--set KEY=VALUE`: one key of a scenario, given in place of the file's.

use std::str::FromStr;

use toml::{Table, Value};

use super::ScenarioError;

/// A key as errors name it, such as `network.loss` or `fault[0].for_s`, and its value.
#[derive(Clone, Debug)]
pub struct Setting {
    key: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = ScenarioError;

    /// A value that is not TOML is taken for a string, which saves quoting it twice in a shell.
    fn from_str(text: &str) -> Result<Setting, ScenarioError> {
        let (key, value) =
            text.split_once('=').ok_or_else(|| ScenarioError("expected KEY=VALUE".into()))?;
        let value = value.trim().parse().unwrap_or_else(|_| Value::from(value.trim()));
        Ok(Setting { key: key.trim().into(), value })
    }
}

impl Setting {
    pub(super) fn apply(&self, document: &mut Value) -> Result<(), ScenarioError> {
        let mut steps = self.key.split(['.', '[', ']']).filter(|step| !step.is_empty());
        let place = steps.try_fold(document, |place, step| match place {
            Value::Table(table) => Some(table.entry(step).or_insert(Table::new().into())),
            Value::Array(items) => items.get_mut(step.parse::<usize>().ok()?),
            _ => None,
        });
        let nowhere = || ScenarioError(format!("{}: the scenario has no such key", self.key));
        *place.ok_or_else(nowhere)? = self.value.clone();
        Ok(())
    }
}
