//! Libraries that are SQLite databases.
//!
//! SQLite needs a file that it can seek in, so the stream is first copied to a temporary file.
//! The file may be hostile: only plain columns of plain tables are read, so none of its SQL runs.

mod blib;
mod distrust;
mod dlib;
mod metered;

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, Row};
use tempfile::{TempDir, TempPath};

use self::distrust::{
    MAX_KEY_BYTES, distrust, first_damage, forget_statistics, has_long_key, is_plain_table,
};
use self::metered::Database;
use crate::Format;
use crate::advice::SQLITE_MAGIC;
use crate::expansion::Expansion;
use crate::fields::{self, Charge};
use crate::input::Input;
use crate::lines::Lines;
use crate::problem::{Fault, FileError, Finding};
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::record::{Parser, Record};

const MAX_FILE_BYTES: u64 = 64 << 30;

/// How one kind of library lays out its entries.
struct Schema {
    format: Format,
    /// A database that has these tables is of this kind.
    required: &'static [&'static str],
    /// The tables in which an entry looks something up, if they exist, each with its column.
    looked_up: &'static [(&'static str, &'static str)],
    /// Of the first table that is required. They begin with those that [`begin_record`] reads.
    columns: &'static str,
    /// These follow them, and are null where the table lacks them.
    optional_columns: &'static [&'static str],
    /// Whether one of `looked_up` is not read, as when its writer laid it out otherwise.
    is_passed_over: fn(&Connection, &str) -> bool,
    /// It is told which of `looked_up` exist.
    read: fn(&Database, &[&str], &Row<'_>, Readers) -> rusqlite::Result<Record>,
}

impl Schema {
    /// The query for the entry after a given row.
    fn next_row(&self, database: &Connection, readers: Readers) -> rusqlite::Result<String> {
        let Self { required: [table, ..], columns, .. } = self else { unreachable!() };
        // A column that is declared with one of these names hides SQLite's own number of the row.
        let is_hidden =
            |name: &&str| readers > Readers::Of040 && is_declared(database, table, name);
        let number = ["rowid", "_rowid_", "oid"].into_iter().find(|name| !is_hidden(name));
        let number = number.ok_or(rusqlite::Error::InvalidColumnName("rowid".into()))?;
        let optional =
            self.optional_columns.iter().map(|name| match is_declared(database, table, name) {
                true => format!(", {name}"),
                false => ", NULL".to_owned(),
            });
        Ok(format!(
            "SELECT {number}, {columns}{} FROM {table} WHERE {number} > ?1 ORDER BY {number} LIMIT 1",
            String::from_iter(optional)
        ))
    }
}

fn is_declared(database: &Connection, table: &str, column: &str) -> bool {
    let query = "SELECT 1 FROM pragma_table_xinfo(?1) WHERE name = ?2 COLLATE NOCASE";
    database.query_row(query, [table, column], |_| Ok(())).is_ok()
}

pub(crate) struct Library {
    database: Database,
    schema: &'static Schema,
    tables: Vec<&'static str>,
    next_row: String,
    last_row: i64,
    may_lack_its_log: bool,
    readers: Readers,
    /// Declared after the database, so that it is deleted after that is closed.
    _copy: Location,
}

/// Where the copy is. It must not outlast a crash, because no withdrawal would erase it.
enum Location {
    /// In a folder that its owner empties at each start.
    Named { _path: TempPath },
    /// Under TMPDIR, which nobody empties, so its name is removed before it has any content. The
    /// private folder keeps others from putting a journal where SQLite looks for one.
    Unnamed { _folder: TempDir },
}

/// Makes an empty file, and opens it both for writing and as a database.
fn empty_database(scratch: Option<&Path>) -> io::Result<(File, Connection, Location)> {
    let open_in = |folder: &Path| {
        let (file, path) =
            tempfile::Builder::new().suffix(".blib").tempfile_in(folder)?.into_parts();
        io::Result::Ok((file, Connection::open(&path).map_err(io::Error::other)?, path))
    };
    if let Some(scratch) = scratch {
        let (file, database, path) = open_in(scratch)?;
        return Ok((file, database, Location::Named { _path: path }));
    }
    let folder = TempDir::new()?;
    let (file, database, path) = open_in(folder.path())?;
    path.close()?;
    Ok((file, database, Location::Unnamed { _folder: folder }))
}

impl Library {
    pub fn open(
        lines: Lines<'_>,
        file: &str,
        scratch: Option<&Path>,
        readers: Readers,
    ) -> Result<Self, FileError> {
        let no_room = |error| {
            let folder = scratch.map_or("the folder that TMPDIR names", |_| "a temporary file");
            let reason = format!("it cannot be copied to {folder}: {error}");
            FileError::Disk { file: file.to_owned(), reason }
        };
        let (copy, mut database, location) = empty_database(scratch).map_err(no_room)?;
        let expansion = lines.expansion.clone();
        let has_log = copy_whole(lines.into_input(), &copy, readers)
            .map_err(|fault| FileError::unreadable(file, fault))?;

        let unreadable = |error| FileError::unreadable(file, damaged(error));
        distrust(&mut database).map_err(|fault| FileError::unreadable(file, fault))?;
        let has = |table| is_plain_table(&database, table).map_err(unreadable);
        for schema in [&blib::SCHEMA, &dlib::SCHEMA] {
            if !schema
                .required
                .iter()
                .try_fold(true, |all, table| has(table).map(|it| all && it))?
            {
                continue;
            }
            if readers > Readers::Of030
                && let Some(damage) = first_damage(&database, schema).map_err(unreadable)?
            {
                let reason = format!("the SQLite database is damaged ({damage}); copy it again");
                return Err(FileError::Unreadable { file: file.to_owned(), reason });
            }
            // 0.3.0 took what it could get from a damaged file.
            let forgotten = forget_statistics(&database);
            forgotten.or_else(|it| {
                if readers == Readers::Of030 { Ok(()) } else { Err(unreadable(it)) }
            })?;
            let mut tables = Vec::new();
            // Not every writer makes the indexes without which each entry would scan a whole table.
            // The file's own are never used, since the check does not compare them with their tables.
            for (table, column) in schema.looked_up {
                if has(table)? && !(schema.is_passed_over)(&database, table) {
                    if has_long_key(&database, table, column).map_err(unreadable)? {
                        let excess =
                            format!("{table} has a key of over {} KiB", MAX_KEY_BYTES >> 10);
                        return Err(FileError::unreadable(file, Fault::Excess(excess)));
                    }
                    let index = format!("CREATE INDEX by_spectrum_{table} ON {table} ({column})");
                    database.execute_batch(&index).map_err(unreadable)?;
                    tables.push(*table);
                }
            }
            return Ok(Self {
                next_row: schema.next_row(&database, readers).map_err(unreadable)?,
                database: Database { connection: database, expansion },
                schema,
                tables,
                last_row: i64::MIN,
                // Only a server cannot look for the log beside the file.
                may_lack_its_log: has_log && scratch.is_some(),
                readers,
                _copy: location,
            });
        }
        Err(FileError::unknown_format(file, SQLITE_MAGIC))
    }

    pub fn format(&self) -> Format {
        self.schema.format
    }

    fn read_record(&mut self, index: u32) -> rusqlite::Result<Option<Record>> {
        let Self { database, schema, tables, next_row, last_row, readers, .. } = self;
        let mut records = database.rows(next_row, [*last_row], |row| {
            let row_number = row.get(0)?;
            // In a damaged tree the rows may run in a circle.
            if row_number <= std::mem::replace(last_row, row_number) {
                return Err(rusqlite::Error::InvalidQuery);
            }
            Ok(Record { index, ..(schema.read)(database, tables, row, *readers)? })
        })?;
        Ok(records.pop())
    }
}

/// Reads the sequence, the modified sequence, the precursor and the charge, which follow the row's
/// number. Also returns the peptide's notation.
fn begin_record(row: &Row<'_>) -> rusqlite::Result<(Record, String)> {
    let notation = Some(text(row, 2)?).filter(|it| !it.is_empty()).unwrap_or(text(row, 1)?);
    let charge = text(row, 4)?;
    let title = (!notation.is_empty()).then(|| format!("{notation}/{charge}"));
    let mut record = Record { title, ..Record::default() };

    let mz = fields::mass("precursorMZ", text(row, 3)?.as_bytes());
    let outcome = mz.map(|mz| record.precursor_mz = mz);
    record.note(outcome, None);
    let outcome = Charge::parse(charge.as_bytes()).map(|charge| record.charge = charge);
    record.note(outcome, None);
    Ok((record, notation))
}

/// What all the proteins of an entry make it.
fn least(verdicts: Vec<Proteins>) -> Proteins {
    verdicts.into_iter().min().unwrap_or(Proteins::Target)
}

type Peaks = (Vec<f64>, Vec<f64>);

impl Parser for Library {
    fn warning_of_a_log(&self) -> Option<Fault> {
        let words = "the database is in WAL mode. If it was uploaded by plain HTTP while a program had it \
                     open, its newest entries are missing; close it, and replace this deposit with it";
        self.may_lack_its_log.then(|| Fault::Cell(words.into()))
    }

    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        let record = self.read_record(index).map_err(damaged);
        let record = self.database.expansion.check_decoded().and(record);
        record.map_err(|fault| Finding::between_entries(fault, None))
    }
}

fn damaged(error: rusqlite::Error) -> Fault {
    match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure | ErrorCode::CannotOpen) => {
            Fault::Disk(format!("its temporary copy cannot be used: {error}"))
        }
        _ => Fault::Io(format!(
            "the SQLite database is damaged, or is not a blib library, nor a dlib or an elib ({error})"
        )),
    }
}

/// The header gives the size of a page and the number of pages, so any cut is caught, and so is a
/// file that was joined to this one. Says whether the database is in WAL mode.
fn copy_whole(mut input: Input<'_>, mut copy: &File, readers: Readers) -> Result<bool, Fault> {
    let mut header = [0; 100];
    input.read_exact(&mut header).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Fault::CutOff,
        _ => Fault::from_io(&error),
    })?;
    // A database that asks for a write-ahead log would have SQLite make a second file.
    let has_log = header[18] == 2;
    header[18..20].fill(1);
    let mut whole = (&header[..]).chain(input).take(MAX_FILE_BYTES + 1);
    let length = io::copy(&mut whole, &mut copy).map_err(|error| Fault::from_io(&error))?;
    let field = |bytes: &[u8]| bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    let page = if field(&header[16..18]) == 1 { 65_536 } else { field(&header[16..18]).max(512) };
    let count_is_current = header[24..28] == header[92..96];
    if length > MAX_FILE_BYTES {
        Err(Fault::Excess(format!("the library has over {} GiB", MAX_FILE_BYTES >> 30)))
    } else if length % page != 0 || (count_is_current && length < page * field(&header[28..32])) {
        Err(Fault::CutOff)
    } else if count_is_current && field(&header[28..32]) > 0 && readers > Readers::Of030 {
        let of_copy = |error| Fault::Disk(format!("its temporary copy cannot be used: {error}"));
        copy.seek(SeekFrom::Start(page * field(&header[28..32]))).map_err(of_copy)?;
        // SQLite may reserve room, which is blank.
        let surplus = BufReader::new(copy).bytes().find(|byte| !matches!(byte, Ok(0)));
        let joined = "more data follows the SQLite database; give joined libraries one by one";
        surplus.transpose().map_err(of_copy)?.map_or(Ok(has_log), |_| Err(Fault::Io(joined.into())))
    } else {
        Ok(has_log)
    }
}

/// A column may hold a value of any type.
fn text(row: &Row<'_>, column: usize) -> rusqlite::Result<String> {
    Ok(match row.get_ref(column)? {
        ValueRef::Null => String::new(),
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => number.to_string(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => fields::string(bytes),
    })
}

/// When an array is taken as it is stored.
#[derive(Clone, Copy, PartialEq)]
enum Plain {
    Never,
    /// As 0.3.0 did, although plain numbers may begin like a stream of zlib's.
    IfNotZlib,
    IfNotExpandedToSize,
}

fn numbers<const WIDTH: usize>(
    array: ValueRef<'_>,
    count: usize,
    plain: Plain,
    expansion: &Expansion,
    read: fn([u8; WIDTH]) -> f64,
) -> Option<Vec<f64>> {
    let stored = array.as_bytes_or_null().ok()?.unwrap_or_default();
    let mut expanded = Vec::new();
    let decoder = flate2::bufread::ZlibDecoder::new(stored);
    let outcome = decoder.take((count * WIDTH) as u64 + 1).read_to_end(&mut expanded);
    expansion.add_decoded(expanded.len());
    let fits = expanded.len() == count * WIDTH || plain == Plain::IfNotZlib;
    let bytes = if outcome.is_ok() && !stored.is_empty() && fits {
        &expanded
    } else {
        (plain != Plain::Never).then_some(stored)?
    };
    (bytes.len() == count * WIDTH).then(|| bytes.as_chunks().0.iter().copied().map(read).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_statistics_do_not_make_each_entry_scan_its_table() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let made = Connection::open(&file).unwrap().execute_batch(
            "CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ,
                 precursorCharge, numPeaks);
             CREATE TABLE RefSpectraPeaks (RefSpectraID, peakMZ, peakIntensity);
             CREATE INDEX own ON RefSpectra (peptideSeq);
             INSERT INTO RefSpectra (id) VALUES (1); ANALYZE",
        );
        made.unwrap();
        let lines = Lines::open(file.reopen().unwrap(), "file").unwrap();
        let library = Library::open(lines, "file", None, Readers::Current).unwrap();
        let query = format!("EXPLAIN QUERY PLAN {}", library.next_row);
        let plan = library.database.rows(&query, [0], |row| text(row, 3)).unwrap();
        assert_eq!(plan, ["SEARCH RefSpectra USING INTEGER PRIMARY KEY (rowid>?)"]);
    }
}
