//! BiblioSpec's libraries, which Skyline builds: an SQLite database.
//!
//! SQLite needs a file that it can seek in, so the stream is first copied to a temporary file.
//! The file may be hostile: only plain columns of plain tables are read, so none of its SQL runs.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row};
use tempfile::{TempDir, TempPath};

use crate::fields::{self, Charge};
use crate::input::Input;
use crate::peptide::{self, Peptide, SiteList};
use crate::problem::{Fault, FileError, Finding, MAX_PEAKS};
use crate::record::{Parser, Record};

pub(crate) const MAGIC: &[u8] = b"SQLite format 3\0";
const MAX_FILE_BYTES: u64 = 64 << 30;
/// Room for a row with both of its arrays.
const MAX_ROW_BYTES: i32 = 16 * MAX_PEAKS as i32;
/// SQLite has no checksums, and the last page of a long row holds nothing but the end of its arrays.
/// It is never less than about 430 bytes full, so one array has this many zeros if it is zeroed.
const ZEROED_PAGE: [u8; 200] = [0; 200];

pub(crate) struct Blib {
    database: Connection,
    lists_modifications: bool,
    last_row: i64,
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

impl Blib {
    pub fn open(input: Input<'_>, file: &str, scratch: Option<&Path>) -> Result<Self, FileError> {
        let no_room = |error| {
            let folder = scratch.map_or("the folder that TMPDIR names", |_| "a temporary file");
            let reason = format!("it cannot be copied to {folder}: {error}");
            FileError::Disk { file: file.to_owned(), reason }
        };
        let (copy, database, location) = empty_database(scratch).map_err(no_room)?;
        copy_whole(input, &copy).map_err(|fault| FileError::unreadable(file, fault))?;

        let unreadable = |error| FileError::unreadable(file, damaged(error));
        distrust(&database).map_err(unreadable)?;
        let has = |table| is_plain_table(&database, table).map_err(unreadable);
        if !(has("RefSpectra")? && has("RefSpectraPeaks")?) {
            return Err(FileError::unknown_format(file, MAGIC));
        }
        // Not every writer makes the indexes without which each entry would scan a whole table.
        let lists_modifications = has("Modifications")?;
        for table in &["RefSpectraPeaks", "Modifications"][..1 + usize::from(lists_modifications)] {
            let index = format!("CREATE INDEX by_spectrum_{table} ON {table} (RefSpectraID)");
            database.execute_batch(&index).map_err(unreadable)?;
        }
        Ok(Self { database, lists_modifications, last_row: i64::MIN, _copy: location })
    }

    fn read_record(&mut self, index: u32) -> rusqlite::Result<Option<Record>> {
        let mut spectra = self.database.prepare_cached(
            "SELECT rowid, id, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks
             FROM RefSpectra WHERE rowid > ?1 ORDER BY rowid LIMIT 1",
        )?;
        let mut rows = spectra.query([self.last_row])?;
        let Some(row) = rows.next()? else { return Ok(None) };
        let row_number = row.get(0)?;
        // In a damaged tree the rows may run in a circle.
        if row_number <= std::mem::replace(&mut self.last_row, row_number) {
            return Err(rusqlite::Error::InvalidQuery);
        }
        let (id, charge) = (row.get(1)?, text(row, 5)?);
        let notation = Some(text(row, 3)?).filter(|it| !it.is_empty()).unwrap_or(text(row, 2)?);
        let title = (!notation.is_empty()).then(|| format!("{notation}/{charge}"));
        let mut record = Record { index, title, ..Record::default() };

        let mz = fields::mass("precursorMZ", text(row, 4)?.as_bytes());
        let outcome = mz.map(|mz| record.precursor_mz = mz);
        record.note(outcome, None);
        let outcome = Charge::parse(charge.as_bytes()).map(|charge| record.charge = charge);
        record.note(outcome, None);
        let peaks = self.peaks(id, text(row, 6)?.parse().ok())?;
        let outcome = peaks.map(|peaks| (record.peaks.mz, record.peaks.intensity) = peaks);
        record.note(outcome, None);
        if !notation.is_empty() {
            let listed = self.modifications(id)?;
            record.add_peptide(&notation, Peptide::with_list(&notation, SiteList::Placed(&listed)));
        }
        Ok(Some(record))
    }

    fn peaks(&self, id: i64, count: Option<usize>) -> rusqlite::Result<Result<Peaks, Fault>> {
        let mut arrays = self.database.prepare_cached(
            "SELECT peakMZ, peakIntensity FROM RefSpectraPeaks WHERE RefSpectraID = ?1",
        )?;
        let decode = |row: &Row<'_>| {
            let (mz, intensity) = (row.get_ref(0)?, row.get_ref(1)?);
            if has_zeroed_page(mz) || has_zeroed_page(intensity) {
                let reason =
                    "it has a block of zero bytes, as a crash leaves them; copy the file again";
                return Ok(Some(Err(Fault::Array(reason.into()))));
            }
            Ok(count.filter(|&count| count <= MAX_PEAKS).and_then(|count| {
                let single = |bytes| f32::from_le_bytes(bytes).into();
                numbers(mz, count, f64::from_le_bytes)
                    .zip(numbers(intensity, count, single))
                    .map(Ok)
            }))
        };
        let peaks = arrays.query_row([id], decode).optional()?.flatten();
        Ok(peaks
            .unwrap_or_else(|| Err(Fault::Array("it is missing, or does not fit numPeaks".into()))))
    }

    /// `peptideModSeq` may round a mass to one decimal. This table has it in full.
    fn modifications(&self, id: i64) -> rusqlite::Result<Vec<(i64, String)>> {
        if !self.lists_modifications {
            return Ok(Vec::new());
        }
        let mut listed = self.database.prepare_cached(
            "SELECT position, mass FROM Modifications WHERE RefSpectraID = ?1 LIMIT 1024",
        )?;
        listed.query_map([id], |row| Ok((row.get(0)?, peptide::shift(row.get(1)?, 4))))?.collect()
    }
}

type Peaks = (Vec<f64>, Vec<f64>);

impl Parser for Blib {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        self.read_record(index).map_err(|error| Finding::between_entries(damaged(error), None))
    }
}

fn damaged(error: rusqlite::Error) -> Fault {
    match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure | ErrorCode::CannotOpen) => {
            Fault::Disk(format!("its temporary copy cannot be used: {error}"))
        }
        _ => {
            Fault::Io(format!("the SQLite database is damaged, or is not a blib library ({error})"))
        }
    }
}

/// The header gives the size of a page and the number of pages, so any cut is caught.
fn copy_whole(mut input: Input<'_>, mut copy: &File) -> Result<(), Fault> {
    let mut header = [0; 100];
    input.read_exact(&mut header).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Fault::CutOff,
        _ => Fault::from_io(&error),
    })?;
    // A database that asks for a write-ahead log would have SQLite make a second file.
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
    } else {
        Ok(())
    }
}

/// What SQLite advises for a database from an unknown source.
fn distrust(database: &Connection) -> rusqlite::Result<()> {
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_ROW_BYTES)?;
    database.execute_batch(
        "PRAGMA cell_size_check = ON; PRAGMA synchronous = OFF; PRAGMA cache_size = -2000;
         PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = MEMORY",
    )
}

/// Neither a view nor a virtual table, and without computed columns.
fn is_plain_table(database: &Connection, name: &str) -> rusqlite::Result<bool> {
    database.query_row(
        "SELECT EXISTS (SELECT 1 FROM sqlite_schema
                        WHERE name = ?1 COLLATE NOCASE AND type = 'table' AND rootpage > 0)
            AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1) WHERE hidden)",
        [name],
        |row| row.get(0),
    )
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

/// BiblioSpec would have compressed an array that really had so many zeros.
fn has_zeroed_page(array: ValueRef<'_>) -> bool {
    array.as_bytes().is_ok_and(|stored| memchr::memmem::find(stored, &ZEROED_PAGE).is_some())
}

/// BiblioSpec compresses an array only where that shrinks it, but other writers always do.
fn numbers<const WIDTH: usize>(
    array: ValueRef<'_>,
    count: usize,
    read: fn([u8; WIDTH]) -> f64,
) -> Option<Vec<f64>> {
    let stored = array.as_bytes_or_null().ok()?.unwrap_or_default();
    let mut expanded = Vec::new();
    let decoder = flate2::bufread::ZlibDecoder::new(stored);
    let outcome = decoder.take((count * WIDTH) as u64 + 1).read_to_end(&mut expanded);
    let bytes = if outcome.is_ok() && !stored.is_empty() { &expanded } else { stored };
    (bytes.len() == count * WIDTH).then(|| bytes.as_chunks().0.iter().copied().map(read).collect())
}
