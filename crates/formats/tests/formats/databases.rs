//! SQLite libraries that are damaged or unfinished.

use std::fs;

use spectramesh_formats::{FileError, open, read_library};

use crate::more_samples::blib;
use crate::public_libraries::dlib;
use crate::{any_mass, entries, library};

#[test]
fn no_zeroed_sector_and_no_misplaced_page_changes_a_dlib_in_silence() {
    let file = dlib(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
         INSERT INTO entries SELECT PrecursorMz, 2, PeptideModSeq, 'P' || i, 16, MassArray, IntensityArray
         FROM n, (SELECT * FROM entries LIMIT 1);
         INSERT INTO peptidetoprotein SELECT PeptideSeq, rowid % 2, 'sp|P02769' FROM entries;
         CREATE INDEX own ON peptidetoprotein (PeptideSeq, isDecoy, ProteinAccession)",
    );
    let whole = library(&file);
    assert!(whole.len() == 303 && whole.iter().all(Result::is_ok));
    let check = |start: usize, bytes: &[u8]| {
        let mut damaged = file.clone();
        damaged[start..][..bytes.len()].copy_from_slice(bytes);
        let Ok(reader) = read_library(&damaged[..], "file") else { return };
        let items = Vec::from_iter(reader.with_rules(any_mass()));
        assert!(items.iter().any(Result::is_err) || items == whole, "{start} {}", bytes.len());
    };
    (0..file.len()).step_by(512).for_each(|start| check(start, &[0; 512]));
    for page in file.chunks(4096) {
        (0..file.len()).step_by(4096).for_each(|start| check(start, page));
    }
}

#[test]
fn the_check_runs_none_of_the_files_own_sql() {
    let file = blib(
        "CREATE TABLE notes (a); INSERT INTO notes VALUES ('{'); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE TABLE notes (a, b AS (json(a)) NOT NULL)'
         WHERE name = 'notes'",
    );
    assert_eq!(entries(file).len(), 2);
}

#[test]
fn a_database_is_refused_until_its_writer_has_finished() {
    let folder = tempfile::tempdir().unwrap();
    let (path, link) = (folder.path().join("a.blib"), folder.path().join("link.blib"));
    std::os::unix::fs::symlink(&path, &link).unwrap();
    for begin in ["journal_mode = WAL", "synchronous = OFF; PRAGMA journal_mode = PERSIST; BEGIN"] {
        fs::write(&path, blib("")).unwrap();
        let writer = rusqlite::Connection::open(&path).unwrap();
        writer.execute_batch(&format!("PRAGMA {begin}; DELETE FROM Modifications")).unwrap();
        assert!(open(&link).unwrap_err().to_string().contains("unfinished"), "{begin}");
        assert!(matches!(open(&link), Err(FileError::Disk { .. })), "a watcher must try again");
        drop(writer);
        assert!(open(&link).is_ok(), "{begin}");
    }
}

#[test]
fn a_schema_whose_pages_all_lead_to_one_is_refused() {
    let mut file = blib(
        "DROP TABLE RefSpectra; DROP TABLE Modifications; VACUUM; PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = replace(sql, 'TABLE', 'TABLE IF NOT EXISTS')",
    );
    // Fifty cells, which are all the page's last five bytes, and a right child.
    let inner = |child: usize, start: usize| {
        let child = (child as u32).to_be_bytes();
        let mut page = [&[5, 0, 0, 0, 50, 1, 251, 0][..], &child, &[1, 251].repeat(50)].concat();
        page.resize(507 - start, 0);
        [&page[..], &child, &[1]].concat()
    };
    let mut leaf = file[..512].to_vec();
    leaf.copy_within(100..200, 0);
    file.extend(leaf);
    (0..6).for_each(|_| file.extend(inner(file.len() / 512, 0)));
    let pages = file.len() / 512;
    file[100..512].copy_from_slice(&inner(pages, 100));
    file[28..32].copy_from_slice(&(pages as u32).to_be_bytes());
    let refusal = read_library(&file[..], "file").err().unwrap().to_string();
    assert!(refusal.contains("damaged") && refusal.contains("interrupted"), "{refusal}");
}

#[test]
fn plain_numbers_that_begin_like_a_compressed_array_are_read() {
    let mz = [
        363.8252760584178,
        674.9605917725771,
        879.4759830902768,
        1007.0699534052003,
        1071.7580708795754,
    ];
    let hex =
        String::from_iter(mz.map(f64::to_le_bytes).concat().iter().map(|it| format!("{it:02x}")));
    let file = blib(&format!(
        "UPDATE RefSpectra SET numPeaks = 5; UPDATE RefSpectraPeaks SET peakMZ = x'{hex}', peakIntensity = x'{}'",
        "0000a441".repeat(5)
    ));
    assert_eq!(entries(file)[0].spectrum.mz, mz);
}

#[test]
fn a_writers_own_collation_or_table_of_proteins_is_no_damage() {
    for own in [
        "CREATE TABLE notes (a); CREATE INDEX sorted ON notes (a); INSERT INTO notes VALUES ('x');
         PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE INDEX sorted ON notes (a COLLATE own)'
         WHERE name = 'sorted'",
        "CREATE TABLE Proteins (name)",
        "CREATE TABLE Proteins (id, name); CREATE TABLE RefSpectraProteins (RefSpectraId, ProteinId)",
    ] {
        assert_eq!(entries(blib(own)).len(), 2, "{own}");
    }
}

#[test]
fn a_column_that_is_called_rowid_hides_no_entry() {
    let join = |table: &str, names: &str| {
        format!(
            "CREATE TABLE joined AS SELECT {names}, * FROM {table} UNION ALL SELECT {names}, * FROM {table};
             DROP TABLE {table}; ALTER TABLE joined RENAME TO {table}"
        )
    };
    for names in ["rowid AS rowid", "rowid AS ROWID, 1 AS _rowid_"] {
        assert_eq!(library(dlib(&join("entries", names))).len(), 2 * library(dlib("")).len());
        assert_eq!(entries(blib(&join("RefSpectra", names))).len(), 4);
    }
    let file = blib(&join("RefSpectra", "1 AS rowid, 1 AS _rowid_, 1 AS oid"));
    assert!(read_library(&file[..], "file").is_err());
}

#[test]
fn an_entry_whose_id_has_two_spectra_is_faulty() {
    let items = library(blib(
        "INSERT INTO RefSpectraPeaks VALUES (9, x'ec51b81e85636241', x'0000a441');
         INSERT INTO RefSpectraPeaks SELECT * FROM RefSpectraPeaks WHERE RefSpectraID = 3",
    ));
    assert!(items[0].is_ok());
    crate::assert_problem(&items[1], "several spectra have this entry's id");
}

#[test]
fn a_table_in_its_writers_own_order_is_no_damage() {
    let file = blib(
        "CREATE TABLE notes (a TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID;
         INSERT INTO notes VALUES ('a'), ('B'), ('c'); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'OWN') WHERE name = 'notes'",
    );
    assert_eq!(entries(file).len(), 2);
}

#[test]
fn an_elibs_entry_goes_by_its_best_q_value() {
    let count = |q_values: [f64; 2]| {
        let file = dlib(&format!(
            "CREATE TABLE peptidescores AS SELECT PeptideModSeq, PrecursorCharge, {} AS QValue FROM entries
             UNION ALL SELECT PeptideModSeq, PrecursorCharge, {} FROM entries
             UNION ALL SELECT PeptideModSeq, 9, 0 FROM entries",
            q_values[0], q_values[1]
        ));
        let is_entry = |it: &_| matches!(it, spectramesh_formats::LibraryItem::Entry(_));
        library(file).into_iter().flatten().filter(is_entry).count()
    };
    assert!(count([0.2, 0.001]) > 0 && count([0.2, 0.001]) == count([0.0, 0.0]));
    assert_eq!(count([0.2, 0.04]), 0);
}

#[test]
fn a_lab_warns_of_a_database_whose_log_it_cannot_see() {
    for (change, warnings) in [("PRAGMA journal_mode = WAL", 1), ("", 0)] {
        let (file, scratch) = (blib(change), tempfile::tempdir().unwrap());
        let at_lab =
            spectramesh_formats::read_library_in(scratch.path(), &file[..], "file").unwrap();
        assert_eq!(
            at_lab.warnings().iter().filter(|it| it.message.contains("WAL")).count(),
            warnings
        );
    }
}

#[test]
fn a_q_value_that_is_no_number_makes_its_entry_faulty() {
    let files = [
        blib(
            "ALTER TABLE RefSpectra ADD score REAL DEFAULT '0,5';
             ALTER TABLE RefSpectra ADD scoreType TINYINT DEFAULT 7;
             CREATE TABLE ScoreTypes (id INTEGER PRIMARY KEY, scoreType TEXT);
             INSERT INTO ScoreTypes VALUES (7, 'GENERIC Q-VALUE')",
        ),
        dlib(
            "CREATE TABLE peptidescores AS SELECT PeptideModSeq, PrecursorCharge, '50%' AS QValue FROM entries",
        ),
    ];
    for file in files {
        crate::assert_problem(&library(file)[0], "is not a number");
    }
}
