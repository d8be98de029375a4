//! Holds a migrated database against the rows that it had.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Map, Value, json};
use skidline_league::Settings;
use sqlx::any::{AnyRow, AnyTypeInfoKind};
use sqlx::migrate::{Migration, MigrationType, Migrator};
use sqlx::{AnyPool, AssertSqlSafe, Column, Row, SqlSafeStr, ValueRef};
use tempfile::TempDir;

use crate::field::*;

/// Bytes are given as hex.
async fn rows(pool: &AnyPool, table: &str) -> Vec<Value> {
    let field = |row: &AnyRow, at: usize| match row.try_get_raw(at).unwrap() {
        raw if raw.is_null() => Value::Null,
        raw => match raw.type_info().kind() {
            AnyTypeInfoKind::Text => row.get::<String, _>(at).into(),
            AnyTypeInfoKind::Blob => const_hex::encode(row.get::<Vec<u8>, _>(at)).into(),
            AnyTypeInfoKind::Double => row.get::<f64, _>(at).into(),
            _ => row.get::<i64, _>(at).into(),
        },
    };
    let object = |row: &AnyRow| {
        let fields = row.columns().iter().map(|it| (it.name().into(), field(row, it.ordinal())));
        Map::from_iter(fields).into()
    };
    let all = sqlx::query(AssertSqlSafe(format!("SELECT * FROM {table}"))).fetch_all(pool).await;
    all.unwrap().iter().map(object).collect()
}

/// Opens the league of an earlier release in `folder`, as [`Old::migrate`] does.
pub async fn migrate(folder: TempDir, flags: &str) -> Field {
    Old::in_(folder).await.migrate(flags).await
}

/// A database as an earlier release left it.
pub struct Old {
    folder: TempDir,
    database: Option<String>,
    tables: Tables,
}

type Tables = BTreeMap<String, Vec<Value>>;

impl Old {
    /// For PostgreSQL, the rows of its SQLite file are copied into that release's tables.
    pub async fn in_(folder: TempDir) -> Old {
        sqlx::any::install_default_drivers();
        let mut old = Old { folder, database: None, tables: Tables::new() };
        let from = old.pool().await;
        let versions = rows(&from, "(SELECT version FROM _sqlx_migrations)").await.len();
        let names =
            "(SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE '%sqlx%')";
        for table in rows(&from, names).await {
            let name = table["name"].as_str().unwrap();
            old.tables.insert(name.into(), rows(&from, name).await);
        }
        from.close().await;
        old.database = fresh_database().await;
        if let Some(database) = &old.database {
            move_in(&old.tables, versions, database).await;
        }
        old
    }

    pub fn settings(&self) -> Settings {
        Settings {
            data: self.folder.path().into(),
            database: self.database.clone(),
            ..settings("")
        }
    }

    pub async fn pool(&self) -> AnyPool {
        pool_of(&self.settings()).await
    }

    pub async fn run(&self, sql: &'static str) {
        let pool = self.pool().await;
        sqlx::raw_sql(sql).execute(&pool).await.unwrap();
        pool.close().await;
    }

    /// Opens it, and checks that all which it keeps for good is as it was, to the last bit.
    pub async fn migrate(self, flags: &str) -> Field {
        let Old { folder, database, tables: old } = self;
        let field = Field::open_in(folder, database, flags).await;
        // No request has come, so the last note is still that of the old copy.
        assert_eq!(field.count("SELECT id FROM league WHERE down_until >= up_at").await, 1);
        let pool = field.pool().await;
        for table in ["players", "races", "papers", "links", "books", "names"] {
            let (Some(old), new) = (old.get(table), rows(&pool, table).await) else { continue };
            // A copy goes on to list names.
            assert!(new.len() == old.len() || table == "names", "{table}");
            for row in old {
                let is_same = |it: &Value| {
                    row.as_object().unwrap().iter().all(|(name, was)| it[name] == as_now(name, was))
                };
                assert!(new.iter().any(is_same), "{row} is not among {new:?}");
            }
        }
        check_placings(&field, &old, &rows(&pool, "placings").await).await;
        field
    }
}

async fn move_in(old: &Tables, versions: usize, database: &str) {
    let to = sqlx::PgPool::connect(database).await.unwrap();
    let migration = |(version, name): (i64, &'static str)| {
        let path = format!("{}/migrations/{version}_{name}.sql", env!("CARGO_MANIFEST_DIR"));
        let sql = AssertSqlSafe(fs::read_to_string(path).unwrap()).into_sql_str();
        Migration::new(version, name.into(), MigrationType::Simple, sql, false)
    };
    let names = ["league", "holds", "fairness", "pairs", "finding", "folios", "lives", "abandoned"];
    let released = (1..).zip(names).take(versions).map(migration);
    Migrator::with_migrations(released.collect()).run(&to).await.unwrap();
    for (table, rows) in old {
        let sql = format!(
            "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1::json)"
        );
        sqlx::query(AssertSqlSafe(sql)).bind(json!(rows).to_string()).execute(&to).await.unwrap();
    }
}

fn parsed(text: &Value) -> Value {
    serde_json::from_str(text.as_str().unwrap()).unwrap()
}

fn as_now(column: &str, was: &Value) -> Value {
    match column {
        "roster" | "file" => const_hex::encode(was.as_str().unwrap()).into(),
        "met" => serde_json::from_value::<Vec<String>>(parsed(was)).unwrap().concat().into(),
        _ => was.clone(),
    }
}

/// Each is in its seat of its race's row, and in its player's history.
async fn check_placings(field: &Field, old: &Tables, new: &[Value]) {
    assert!(old["placings"].len() >= 12);
    for was in &old["placings"] {
        let race = old["races"].iter().find(|it| it["id"] == was["race"]).unwrap();
        let keys = parsed(&race["roster"])["keys"].as_array().unwrap().clone();
        let seat = keys.iter().position(|it| *it == was["key"]).unwrap();
        let row = new.iter().find(|it| it["race"] == was["race"]).unwrap();
        let text =
            String::from_utf8(const_hex::decode(row["seats"].as_str().unwrap()).unwrap()).unwrap();
        let is = &parsed(&text.as_str().into())[seat];
        assert_eq!(
            (&row["at"], &is["note"], &is["before"], &is["change"]["place"]),
            (&was["at"], &was["note"], &parsed(&was["form"]), &was["place"])
        );
        assert_eq!(is["change"]["is_partial"] == true, was["is_partial"] == 1, "{was}");
        assert_eq!(is["fate"], was.get("fate").map_or(Value::Null, parsed));
        for name in ["blame", "rating", "uncertainty", "fine", "suspicion"] {
            assert_eq!(is["change"][name].as_f64(), was[name].as_f64());
        }
    }
    for player in &old["players"] {
        let its = old["placings"].iter().filter(|it| it["key"] == player["key"]);
        let summary = |it: &Value| (it["race"].to_string(), it["place"].as_i64());
        let mut due = Vec::from_iter(its.map(summary));
        due.sort_by(|a, b| b.cmp(a));
        let path = format!("/v1/players/{}", player["key"].as_str().unwrap());
        let page: Value = field.copies[0].get(&path).await.unwrap();
        assert_eq!(Vec::from_iter(page["placings"].as_array().unwrap().iter().map(summary)), due);
    }
}
