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
