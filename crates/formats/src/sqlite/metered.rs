//! Any number of entries may name the same rows, so each pays for all that it reads.

use rusqlite::{Connection, Params, Row};

use crate::expansion::Expansion;

/// Finding a value takes at least as long as decoding so many bytes.
const LEAST_VALUE_BYTES: usize = 32;

pub(super) struct Database {
    pub connection: Connection,
    pub expansion: Expansion,
}

impl Database {
    /// What `read` makes of each row of a query. It stops early once the file has expanded too far,
    /// so the result counts only after [`Expansion::check_decoded`].
    ///
    /// SQLite also reads the columns that it passes over. So a query for shared rows selects them all.
    pub fn rows<T>(
        &self,
        query: &str,
        params: impl Params,
        mut read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<Vec<T>> {
        let mut statement = self.connection.prepare_cached(query)?;
        let columns = statement.column_count();
        let (mut rows, mut all) = (statement.query(params)?, Vec::new());
        while self.expansion.check_decoded().is_ok()
            && let Some(row) = rows.next()?
        {
            let length = |column| Some(row.get_ref(column).ok()?.as_bytes().ok()?.len());
            let bytes: usize = (0..columns).filter_map(length).sum();
            self.expansion.add_decoded(LEAST_VALUE_BYTES * columns + bytes);
            all.push(read(row)?);
        }
        Ok(all)
    }
}
