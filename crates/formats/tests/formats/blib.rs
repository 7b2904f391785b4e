use spectramesh_formats::read_library;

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
fn none_of_the_files_own_sql_is_run() {
    let endless = "DROP TABLE RefSpectra; CREATE VIEW RefSpectra AS
        WITH RECURSIVE n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n) SELECT max(id) FROM n";
    let computed =
        "ALTER TABLE RefSpectra DROP numPeaks; ALTER TABLE RefSpectra ADD numPeaks AS (id)";
    for change in [endless, computed] {
        assert!(refusal(&blib(change)).contains("not a blib library"));
    }
}
