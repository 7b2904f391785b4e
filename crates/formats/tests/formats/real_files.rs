//! Files that real tools wrote, from the folder that `SPECTRAMESH_DATA` names.

use std::collections::BTreeSet;
use std::fs;
use std::io::Cursor;
use std::path::PathBuf;

use spectramesh_formats::{Composition, Identifications, LibraryItem, TableRules, inspect};

use crate::{as_entry, entries, library, spectra};

fn data_folder() -> PathBuf {
    std::env::var_os("SPECTRAMESH_DATA")
        .expect("SPECTRAMESH_DATA must name the real spectra")
        .into()
}

pub fn read(name: &str) -> Vec<u8> {
    fs::read(data_folder().join(name)).unwrap()
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn every_file_gives_its_count_and_only_its_known_problems() {
    let folder = data_folder();
    let counts: serde_json::Value =
        serde_json::from_slice(&fs::read(folder.join("counts.json")).unwrap()).unwrap();
    for (name, expected) in counts.as_object().unwrap() {
        let found = inspect(&folder.join(name), Default::default()).unwrap();
        assert_eq!(found.format.to_string(), expected["format"], "{name}");
        assert_eq!(found.spectra, expected["ms2_spectra"], "{name}");
        assert_eq!(found.annotated, expected["annotated"], "{name}");
        assert_eq!(found.whole, expected.get("truncated_entries").is_none(), "{name}");
        let problems_and_decoys = match name.as_str() {
            "libraries/nist_cho_hcd.msp.gz" | "libraries/metamorpheus.msp" => (1, 0),
            // Its last entry has 213 of 402 peaks.
            "libraries/nist_cho_hcd_head.msp" => (1, 0),
            // Two peptides lack their Carbamidomethyl, and one has lost its first methionine.
            "libraries/proteometools_seq.mgf.gz" => (2, 0),
            "libraries/winnow_unimod_seq.mgf.gz" => (1, 0),
            "libraries/pride_export_seq.mgf.gz" => (161, 4),
            "libraries/spectrast_fetal_brain_consensus_decoy.mzSpecLib.txt" => (0, 5),
            "queries/hct116_missing_pepmass.mgf.gz" => (3, 0),
            _ => (0, 0),
        };
        assert_eq!((found.problem_count, found.decoys), problems_and_decoys, "{name}");
    }
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn every_modification_in_the_libraries_has_a_unimod_name() {
    let folder = data_folder();
    let mut names = BTreeSet::new();
    for file in fs::read_dir(folder.join("libraries")).unwrap() {
        for item in library(fs::read(file.unwrap().path()).unwrap()) {
            let Ok(LibraryItem::Entry(entry)) = item else { continue };
            names.extend(
                Composition::of(&entry.peptide)
                    .unwrap()
                    .modifications
                    .into_iter()
                    .map(|found| found.name),
            );
        }
    }
    let expected = [
        "Acetyl",
        "Carbamidomethyl",
        "Deamidated",
        "Glu->pyro-Glu",
        "ICAT-C:13C(9)",
        "Oxidation",
        "Phospho",
    ];
    assert_eq!(Vec::from_iter(names), expected);
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn one_library_reads_alike_from_msp_and_mzspeclib() {
    // The blank line says that the last list is meant to be short, as it is in the other file.
    let msp = [read("libraries/nist_cho_hcd_head.msp"), b"\n\n".into()].concat();
    let mzspeclib = read("libraries/nist_cho_hcd_head.mzspeclib.txt");
    let essence = |file| {
        let essence = |entry: spectra::Entry| {
            (entry.peptide, entry.spectrum.charge, entry.spectrum.mz, entry.spectrum.intensity)
        };
        entries(file).into_iter().map(essence).collect::<Vec<_>>()
    };
    assert_eq!(essence(msp), essence(mzspeclib));
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn one_run_reads_alike_from_plain_and_numpress_mzml() {
    let plain = read("queries/ltqft_small.mzML.gz");
    let packed = read("queries/ltqft_small_numpress.mzML");
    let close = |a: &[f64], b: &[f64], tolerance| {
        a.len() == b.len() && a.iter().zip(b).all(|(a, b)| (a - b).abs() <= tolerance)
    };
    for (plain, packed) in spectra(plain).iter().zip(spectra(packed)) {
        assert!(
            close(&plain.mz, &packed.mz, 1e-4) && close(&plain.intensity, &packed.intensity, 0.5)
        );
    }
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn a_run_and_its_table_become_a_library() {
    let table = read("pairs/hek293_hcd/truth.tsv");
    let run = read("pairs/hek293_hcd/queries.mgf.gz");
    let identifications = Identifications::read(&table[..], "truth.tsv", None).unwrap();
    let entries: Vec<_> = identifications
        .annotate(Cursor::new(&run), "queries.mgf.gz")
        .unwrap()
        .map(as_entry)
        .collect();
    assert_eq!(
        (entries.len(), entries[0].peptide.as_str()),
        (132, "C[Carbamidomethyl]VFEMPNENDKLNDMEPSK")
    );
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn comets_own_table_gives_its_best_matches_with_their_fixed_modification() {
    let table = read("identifications/yeast_hcd.comet.txt");
    let run = read("queries/yeast_hcd.mzML");
    let rules = TableRules { skips_ions: true, ..TableRules::default() };
    let identifications = Identifications::read_with(&table[..], "comet.txt", rules).unwrap();
    let items = identifications.annotate(Cursor::new(&run), "yeast_hcd.mzML").unwrap();
    let targets = items.filter(|item| !matches!(item, Ok(LibraryItem::Decoy { .. })));
    let entries: Vec<_> = targets.map(as_entry).collect();
    // Of 86, one with an e-value of over 500 is left out for its precursor.
    assert_eq!((entries.len(), entries[0].peptide.as_str()), (85, "RGNVC[Carbamidomethyl]GDAK"));
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn comets_three_outputs_give_the_same_library() {
    let run = read("queries/yeast_hcd.mzML");
    let library = |ending: &str, max_q| {
        let table = read(&format!("identifications/yeast_hcd.comet.{ending}"));
        let fixed = Vec::from_iter((ending == "pin").then(|| "+57.021464@C".parse().unwrap()));
        let peptides = spectramesh_formats::PeptideRules::with_fixed(fixed);
        let rules = TableRules { max_q, peptides, skips_ions: true, ..TableRules::default() };
        let passing = Identifications::read_with(&table[..], ending, rules).unwrap();
        Vec::from_iter(passing.annotate(Cursor::new(&run), "run").unwrap().map(Result::unwrap))
    };
    // By e-value, 48 targets come before the first decoy.
    for (max_q, count) in [(None, 98), (Some(0.03), 48)] {
        let expected = library("txt", max_q);
        assert_eq!(expected.len(), count);
        assert!(library("pep.xml", max_q) == expected && library("pin", max_q) == expected);
    }
}
