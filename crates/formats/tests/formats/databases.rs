//! SQLite libraries that are damaged or unfinished.

use std::fs;

use spectramesh_formats::{open, read_library};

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
        drop(writer);
        assert!(open(&link).is_ok(), "{begin}");
    }
}
