use std::fs;
use std::process::Command;

use spectramesh_formats::{read_library, read_library_in};

use crate::more_samples::blib;
use crate::samples::gzip;
use crate::{as_entry, assert_problem, entries, library};

fn refusal(file: &[u8]) -> String {
    read_library(file, "file").err().unwrap().to_string()
}

#[test]
fn entries_have_their_peaks_and_their_exact_modifications() {
    let file = gzip(&blib(""));
    let read: Vec<_> = read_library(&file[..], "file").unwrap().map(as_entry).collect();
    let [first, second] = &read[..] else { panic!() };
    assert_eq!(first.peptide, "[Acetyl]-M[Oxidation]EY[Sulfo]K");
    assert_eq!(
        [&first.spectrum.mz[..], &first.spectrum.intensity],
        [[147.11, 244.17], [20.5, 80.0]]
    );
    assert_eq!((second.index, &*second.peptide), (1, "AC[Carbamidomethyl]K"));
    assert_eq!((second.spectrum.charge, &second.spectrum.intensity[..]), (Some(1), &[20.5][..]));
    assert_eq!(entries(blib("DROP TABLE Modifications"))[1].peptide, second.peptide);
}

#[test]
fn a_label_listed_twice_for_a_first_lysine_is_once_on_the_terminus() {
    let file = blib(
        "UPDATE RefSpectra SET peptideModSeq = 'K[+458.3]AR' WHERE id = 9;
         INSERT INTO Modifications VALUES (3, 9, 1, 229.162932), (4, 9, 1, 229.162932)",
    );
    assert_eq!(entries(file)[1].peptide, "[TMT6plex]-K[TMT6plex]AR");
}

#[test]
fn a_faulty_entry_is_named() {
    for (change, fault) in [
        ("UPDATE RefSpectra SET numPeaks = 3", "does not fit numPeaks"),
        ("DELETE FROM RefSpectraPeaks", "missing"),
        ("UPDATE RefSpectra SET peptideSeq = '', peptideModSeq = NULL", "peptide is missing"),
        ("UPDATE Modifications SET position = 40", "does not fit its sequence"),
    ] {
        assert_problem(&library(blib(change))[0], fault);
    }
}

#[test]
fn every_cut_is_refused() {
    let file = blib("");
    for length in (16..file.len()).step_by(16) {
        assert!(refusal(&file[..length]).contains("truncated"), "{length}");
    }
}

#[test]
fn no_zeroed_page_changes_an_entry_in_silence() {
    let hex = |bytes: Vec<u8>| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    for peaks in [60, 85, 200u16] {
        let mz = hex((0..peaks).flat_map(|it| (100.1 + f64::from(it)).to_le_bytes()).collect());
        let heights = hex((0..peaks).flat_map(|it| (1.1 + f32::from(it)).to_le_bytes()).collect());
        let file = blib(&format!(
            "UPDATE RefSpectra SET numPeaks = {peaks} WHERE id = 9;
             UPDATE RefSpectraPeaks SET peakMZ = x'{mz}', peakIntensity = x'{heights}'
             WHERE RefSpectraID = 9"
        ));
        for page in (0..file.len()).step_by(512) {
            let mut damaged = file.clone();
            damaged[page..][..512].fill(0);
            let Ok(reader) = read_library(&damaged[..], "file") else { continue };
            let items = Vec::from_iter(reader);
            assert!(items.iter().any(Result::is_err) || items == library(&file), "{peaks} {page}");
        }
    }
}

#[test]
fn none_of_the_files_own_sql_is_run() {
    let endless = "DROP TABLE RefSpectra; CREATE VIEW RefSpectra AS
        WITH RECURSIVE n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n) SELECT max(id) FROM n";
    let computed =
        "ALTER TABLE RefSpectra DROP numPeaks; ALTER TABLE RefSpectra ADD numPeaks AS (id)";
    for change in [endless, computed] {
        assert!(refusal(&blib(change)).contains("not a blib library"));
    }
}

#[test]
fn a_library_with_a_write_ahead_log_is_read_from_one_copy_in_the_callers_folder() {
    let (file, scratch) = (blib("PRAGMA journal_mode = WAL"), tempfile::tempdir().unwrap());
    let copies = || fs::read_dir(&scratch).unwrap().count();
    let reader = read_library_in(scratch.path(), &file[..], "file").unwrap();
    assert_eq!(copies(), 1);
    assert_eq!(reader.map(as_entry).count(), 2);
    assert_eq!(copies(), 0);
    assert_eq!(entries(file).len(), 2);
}

/// Runs itself as a second process, which ends in the middle of reading.
#[test]
fn a_crash_leaves_no_copy_in_the_temporary_folder() {
    const CRASH: &str = "SPECTRAMESH_TEST_CRASH";
    if std::env::var_os(CRASH).is_some() {
        let file = blib("");
        let _reader = read_library(&file[..], "file").unwrap();
        std::process::exit(9);
    }
    let folder = tempfile::tempdir().unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.arg("a_crash_leaves_no_copy").env(CRASH, "1").env("TMPDIR", folder.path());
    assert_eq!(child.output().unwrap().status.code(), Some(9));
    for left in fs::read_dir(&folder).unwrap() {
        fs::remove_dir(left.unwrap().path()).expect("only an empty folder may be left");
    }
}
