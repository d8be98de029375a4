//! Rows on their way to the database, and back. Many travel in a few parameters, so a batch of any size is one prepared statement.

use std::fmt::Write;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::de::value::{BorrowedStrDeserializer, MapDeserializer};
use serde_json::Value;
use sqlx::any::{AnyRow, AnyTypeInfoKind};
use sqlx::{Column, Row, ValueRef};

use super::{Table, json};

fn columns<T: Table>() -> impl Iterator<Item = &'static str> {
    T::KEY.split(", ").chain(T::REST.iter().copied())
}

pub fn names<T: Table>() -> String {
    Vec::from_iter(columns::<T>()).join(", ")
}

/// A query that gives `rows`, and its parameters. PostgreSQL's are numbered after so many `before` them.
pub fn source<T: Table>(
    rows: &[T],
    is_sqlite: bool,
    before: usize,
) -> Result<(String, Vec<Value>)> {
    if is_sqlite { Ok(for_sqlite(rows)) } else { for_postgres(rows, before) }
}

/// Its parameter is their JSON.
fn for_sqlite<T: Table>(rows: &[T]) -> (String, Vec<Value>) {
    let field = |it| match T::BYTES.contains(&it) {
        true => format!("unhex(value->>'{it}')"),
        false => format!("value->>'{it}'"),
    };
    let fields = Vec::from_iter(columns::<T>().map(field)).join(", ");
    (format!("SELECT {fields} FROM json_each($1) WHERE true"), vec![json(rows).into()])
}

/// It has an array for each column, since JSON would be a quarter of what a row costs PostgreSQL.
fn for_postgres<T: Table>(rows: &[T], before: usize) -> Result<(String, Vec<Value>)> {
    let rows = rows.iter().map(serde_json::to_value).collect::<Result<Vec<_>, _>>()?;
    let column = |(at, name): (usize, &str)| {
        let values = rows.iter().map(|row| &row[name]);
        let field = match values.clone().find(|it| !it.is_null()) {
            _ if T::BYTES.contains(&name) => format!("decode(unnest(${at}::text[]), 'hex')"),
            Some(number) if number.is_f64() => format!("unnest(${at}::float8[])"),
            Some(Value::Number(_)) => format!("unnest(${at}::bigint[])"),
            _ => format!("unnest(${at}::text[])"),
        };
        (field, array(values).into())
    };
    let (fields, arrays): (Vec<_>, Vec<Value>) =
        (before + 1..).zip(columns::<T>()).map(column).unzip();
    Ok((format!("SELECT {}", fields.join(", ")), arrays))
}

fn array<'a>(values: impl Iterator<Item = &'a Value>) -> String {
    let mut array = String::from("{");
    for (at, value) in values.enumerate() {
        array.extend((at > 0).then_some(','));
        match value {
            Value::String(text) if text.contains('"') || text.contains('\\') => {
                array.extend(["\"", &text.replace('\\', r"\\").replace('"', "\\\""), "\""]);
            }
            Value::String(text) => array.extend(["\"", text, "\""]),
            null_or_number => write!(array, "{null_or_number}").expect("a string takes anything"),
        }
    }
    array + "}"
}

pub fn decode<T: DeserializeOwned>(row: &AnyRow) -> Result<T> {
    let mut fields = Vec::with_capacity(row.len());
    for (at, column) in row.columns().iter().enumerate() {
        let raw = row.try_get_raw(at)?;
        let value = match raw.type_info().kind() {
            _ if raw.is_null() => Value::Null,
            AnyTypeInfoKind::Text => row.try_get::<String, _>(at)?.into(),
            AnyTypeInfoKind::Blob => const_hex::encode(row.try_get::<&[u8], _>(at)?).into(),
            AnyTypeInfoKind::Double => row.try_get::<f64, _>(at)?.into(),
            _ => row.try_get::<i64, _>(at)?.into(),
        };
        fields.push((BorrowedStrDeserializer::new(column.name()), value));
    }
    Ok(T::deserialize(MapDeserializer::new(fields.into_iter()))?)
}
