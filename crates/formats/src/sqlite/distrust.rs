//! Taking nothing that a database says of itself on trust: its schema, its statistics or its pages.

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;

use super::{Schema, damaged, text};
use crate::problem::{Fault, MAX_PEAKS};
use crate::text::excerpt;

/// Room for a row with both of its arrays.
const MAX_ROW_BYTES: i32 = 16 * MAX_PEAKS as i32;
/// Enough to load a schema of thousands of tables. One whose pages run in a circle has no end.
const MAX_SCHEMA_STEPS: i32 = 50_000;
const MAX_STATEMENT_BYTES: i32 = 64 << 10;
/// A library's has a few kilobytes. Parsed, it may take 34 times as much.
const MAX_SCHEMA_BYTES: i32 = 1 << 20;
/// Longer than any peptide. Every search of an index reads the keys on its way in full.
pub(super) const MAX_KEY_BYTES: i32 = 8 << 10;
/// Enough for the statements that read the schema as text.
const SHORT_STATEMENT_BYTES: i32 = 200;

/// Loads the schema within bounds of time and memory.
pub(super) fn distrust(database: &mut Connection) -> Result<(), Fault> {
    database.progress_handler(MAX_SCHEMA_STEPS, Some(|| true)).map_err(damaged)?;
    if schema_bytes(database).map_err(damaged)? > MAX_SCHEMA_BYTES.into() {
        let most = MAX_SCHEMA_BYTES >> 20;
        return Err(Fault::Excess(format!("the database's schema has over {most} MiB")));
    }
    load_schema(database).map_err(damaged)?;
    database.progress_handler(0, None::<fn() -> bool>).map_err(damaged)
}

/// SQLite parses the whole schema before any query. Here it passes over all but the shortest
/// statements, and then forgets those.
fn schema_bytes(database: &Connection) -> rusqlite::Result<f64> {
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, 2 * MAX_STATEMENT_BYTES)?;
    database.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, SHORT_STATEMENT_BYTES)?;
    database.execute_batch("PRAGMA cell_size_check = ON; PRAGMA writable_schema = ON")?;
    let query = "SELECT total(octet_length(sql)) FROM sqlite_schema";
    let bytes = database.query_row(query, [], |row| row.get(0))?;
    database.execute_batch("PRAGMA writable_schema = RESET").map(|()| bytes)
}

/// With what SQLite advises for a database from an unknown source.
fn load_schema(database: &Connection) -> rusqlite::Result<()> {
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_ROW_BYTES)?;
    database.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, MAX_STATEMENT_BYTES)?;
    // The check opens every index, also one that its writer sorted in a way of its own.
    database.collation_needed(|database, name| database.create_collation(name, str::cmp))?;
    database.execute_batch(
        "PRAGMA synchronous = OFF; PRAGMA cache_size = -2000;
         PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = MEMORY;
         PRAGMA ignore_check_constraints = ON; SELECT 1 FROM sqlite_schema WHERE 0",
    )
}

/// SQLite plans by the sizes that the file states. If those are stale, it scans a whole table for
/// each entry.
pub(super) fn forget_statistics(database: &Connection) -> rusqlite::Result<()> {
    database.execute_batch(
        "DROP TABLE IF EXISTS sqlite_stat1; DROP TABLE IF EXISTS sqlite_stat4;
         PRAGMA writable_schema = RESET",
    )
}

/// Asks SQLite's own check. A query passes over the rows that a damaged page has lost.
pub(super) fn first_damage(
    database: &Connection,
    schema: &Schema,
) -> rusqlite::Result<Option<String>> {
    let needs_own_code = database.query_row(
        "SELECT EXISTS (SELECT 1 FROM sqlite_schema AS it WHERE type = 'table' AND CASE
            WHEN rootpage > 0 THEN EXISTS (SELECT 1 FROM pragma_table_xinfo(it.name) WHERE hidden)
                OR sql LIKE '%COLLATE%WITHOUT%ROWID%'
            ELSE 1 END)",
        [],
        |row| row.get(0),
    )?;
    // The whole file up to its first fault, unless that would compute another table's columns, or
    // judge the order of its rows by a collation that only its writer has.
    let mut scopes = vec!["1"];
    if needs_own_code {
        scopes.clear();
        for table in schema.required.iter().chain(schema.looked_up.iter().map(|it| &it.0)) {
            scopes.extend(is_plain_table(database, table)?.then_some(table));
        }
    }
    for scope in scopes {
        let verdict =
            database.query_row(&format!("PRAGMA quick_check({scope})"), [], |row| text(row, 0))?;
        if verdict != "ok" {
            return Ok(Some(excerpt(verdict.lines().last().unwrap_or_default())));
        }
    }
    Ok(None)
}

pub(super) fn has_long_key(
    database: &Connection,
    table: &str,
    column: &str,
) -> rusqlite::Result<bool> {
    let query = format!("SELECT EXISTS (SELECT 1 FROM {table} WHERE octet_length({column}) > ?1)");
    database.query_row(&query, [MAX_KEY_BYTES], |row| row.get(0))
}

/// Neither a view nor a virtual table, and without computed columns.
pub(super) fn is_plain_table(database: &Connection, name: &str) -> rusqlite::Result<bool> {
    database.query_row(
        "SELECT EXISTS (SELECT 1 FROM sqlite_schema
                        WHERE name = ?1 COLLATE NOCASE AND type = 'table' AND rootpage > 0)
            AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1) WHERE hidden)",
        [name],
        |row| row.get(0),
    )
}
