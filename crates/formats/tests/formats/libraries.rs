//! MSP, sptxt and mzSpecLib.

use spectramesh_formats::{LibraryItem, read_library};

use crate::samples::{MSP, MZSPECLIB};
use crate::{assert_problem, entries, library};

fn msp(name: &str, header: &str) -> String {
    format!("Name: {name}\n{header}\nNum peaks: 1\n200.5 10\n\n")
}

#[test]
fn nist_and_spectrast_entries_are_read() {
    let [nist, spectrast] = &entries(MSP)[..] else { panic!() };
    assert_eq!(nist.peptide, "PEM[Oxidation]C[Carbamidomethyl]K");
    assert_eq!((nist.spectrum.precursor_mz, nist.spectrum.charge), (340.64, Some(2)));
    assert_eq!(spectrast.peptide, "[Acetyl]-AAT[Phospho]K");
    assert_eq!(spectrast.spectrum.intensity, [100.0, 1234.0]);
}

#[test]
fn listed_modifications_find_their_sites() {
    for (name, list, peptide) in [
        ("VWK/2", "1/0,V,Acetyl", "[Acetyl]-VWK"),
        ("SWK/2", "1(0,S,Acetyl)", "[Acetyl]-SWK"),
        ("+42.011EM+15.995K/2", "2(0,[,Acetyl)(1,M,Oxidation)", "[Acetyl]-EM[Oxidation]K"),
        ("KWK/2", "1(0,K,Acetyl)", "K[Acetyl]WK"),
        ("KWR/2", "2/0,K,TMT6plex/0,K,TMT6plex", "[TMT6plex]-K[TMT6plex]WR"),
        ("CWK/2", "1/0,C,CAM", "C[Carbamidomethyl]WK"),
        ("MWK/2", "2/0,M,Oxidation/0,M,Acetyl", "[Acetyl]-M[Oxidation]WK"),
        ("Q[111]WK/2", "1/0,Q,Gln->pyro-Glu", "[Gln->pyro-Glu]-QWK"),
        ("AM(O)K/2", "1/1,M,Oxidation", "AM[Oxidation]K"),
        ("AWKc[16]/2", "1/-2,K,Amidated", "AWK-[Amidated]"),
        ("AC[339]K/2", "1/1,C,ICAT-C:13C(9)", "AC[ICAT-C:13C(9)]K"),
        ("AC[160]K/2", "1/1,C,USM_C_160.03", "AC[Carbamidomethyl]K"),
        ("AC[160]MK/2", "1/2,M,Oxidation", "AC[Carbamidomethyl]M[Oxidation]K"),
        ("ACK/2", "2/0,A,Acetyl/2,C,Carbamidomethyl", "[Acetyl]-AC[Carbamidomethyl]K"),
        ("ACK/2", "1(1,C,Home made)", "AC[Home made]K"),
    ] {
        let file = msp(name, &format!("Comment: Mods={list} Parent=300"));
        assert_eq!(entries(file)[0].peptide, peptide, "{name} {list}");
    }
    assert_eq!(
        entries(msp("ACK/2_1(1,C,CAM)_46eV", "PrecursorMZ: 300"))[0].peptide,
        "AC[Carbamidomethyl]K"
    );
    for (list, misfit) in
        [("1/7,C,CAM", "sequence"), ("1/1,M,Oxidation", "precursor"), ("2/1,C,CAM", "sequence")]
    {
        let file = msp("ACK/2", &format!("Comment: Parent=300 Mods={list}"));
        let mut reader = spectramesh_formats::read_library(file.as_bytes(), "file").unwrap();
        assert_problem(&reader.next().unwrap(), &format!("does not fit its {misfit}"));
    }
}

#[test]
fn the_precursor_is_taken_in_the_documented_order() {
    let precursor = |header| entries(msp("PEPK/2", header))[0].spectrum.precursor_mz;
    assert_eq!(precursor("MW: 1\nComment: Parent=2\nPrecursorMZ: 3"), 3.0);
    assert_eq!(precursor("MW: n/a\nComment: Protein=\"a Parent=9\" Parent=2"), 2.0);
    assert_eq!(precursor("MW: 1\nComment: Column=5\" Parent=2"), 2.0);
    for weight in ["MW: 235.6341", "MW: 471.2682", "MW: 469.2536"] {
        assert!((precursor(weight) - 235.6341).abs() < 1e-4, "{weight}");
    }
    assert_problem(&library(msp("PEPK/2", "Comment: none"))[0], "precursor m/z is missing");
}

#[test]
fn several_peaks_may_share_a_line() {
    let file = "NAME: PEPK\nPRECURSORMZ: 235.6\nCHARGE: 2\nNum Peaks: 3\n150 1; 160 2;\n170 3;\n";
    assert_eq!(entries(file)[0].spectrum.mz, [150.0, 160.0, 170.0]);
}

#[test]
fn a_wrong_peak_count_is_a_warning() {
    let file = MSP.replace("NumPeaks: 2", "NumPeaks: 9") + "\n";
    let mut reader = read_library(file.as_bytes(), "file").unwrap();
    assert_eq!(reader.by_ref().flatten().count(), 2);
    let [warning] = &reader.warnings()[..] else { panic!() };
    assert!(warning.entry == Some(1) && warning.message.contains("announces 9 peaks but has 2"));
}

#[test]
fn an_entry_that_lost_its_first_line_does_not_join_the_one_before() {
    for file in
        [MSP.replace("Name: n[43]AAT[181]K/1\n", ""), MZSPECLIB.replace("<Spectrum=2>\n", "")]
    {
        let items = library(file);
        assert!(matches!(&items[0], Ok(LibraryItem::Entry(entry)) if entry.spectrum.mz.len() == 2));
        assert_problem(&items[1], "belongs to no entry");
    }
}

#[test]
fn msp_decoys_are_set_apart() {
    for mark in ["Remark=DECOY_ACK", "Decoy=true", "DECOY", "Protein=2/DECOY_a/DECOY_b"] {
        let file = msp("PEPK/2", &format!("Comment: Parent=300 {mark}"));
        assert_eq!(library(file), [Ok(LibraryItem::Decoy { index: 0 })], "{mark}");
    }
    assert_eq!(entries(msp("PEPK/2", "Comment: Parent=300 Protein=2/DECOY_a/b")).len(), 1);
}

#[test]
fn mzspeclib_prefers_the_experimental_precursor() {
    let [first, second] = &entries(MZSPECLIB)[..] else { panic!() };
    assert_eq!((first.peptide.as_str(), first.spectrum.precursor_mz), ("PEM[Oxidation]K", 260.62));
    assert_eq!(first.usi.as_deref(), Some("mzspec:PXD000001:run:scan:8"));
    assert_eq!((second.spectrum.precursor_mz, second.spectrum.charge), (157.42, Some(3)));
}

#[test]
fn mzspeclib_decoys_are_found_through_their_attribute_set() {
    let file = MZSPECLIB
        .replace("<Spectrum=2>", "<Spectrum=2>\nMS:1003212|library attribute set name=DECOY");
    assert_eq!(library(file)[1], Ok(LibraryItem::Decoy { index: 1 }));
}

#[test]
fn a_chimeric_mzspeclib_entry_is_refused() {
    let second =
        "<Analyte=2>\nMS:1003270|proforma peptidoform ion notation=AAK/2\n<Interpretation=1>";
    assert_problem(
        &library(MZSPECLIB.replace("<Interpretation=1>", second))[0],
        "several peptides",
    );
}

#[test]
fn a_misspelt_residue_is_forgiven_where_its_place_and_the_precursor_agree() {
    let read = |name, fields: &str| {
        let file = msp(name, &format!("Comment: {fields}"));
        let mut reader = spectramesh_formats::read_library(file.as_bytes(), "file").unwrap();
        (reader.next().unwrap(), reader.warnings().len())
    };
    let (item, warnings) = read("ACK/1", "Mods=1/1,M,CAM Parent=378.18");
    assert_eq!((&*crate::as_entry(item).peptide, warnings), ("AC[Carbamidomethyl]K", 1));
    assert_problem(&read("ACK/1", "Mods=1/1,M,CAM Parent=321.16").0, "does not fit its precursor");
    // Counted from 1, it would be on the other serine.
    assert_problem(
        &read("ASSK/1", "Mods=1/2,C,Phospho Parent=472.18").0,
        "does not fit its sequence",
    );
}
