//! The original rules restore old deposits, so what they make of a file must never change. Each
//! peptide on the left is the one that commit 8bd944f saved.

use spectra::ReadingRules;
use spectramesh_formats::{LibraryItem, read_library_in};

use crate::any_mass;
use crate::more_samples::blib;

/// The last entry's peptide by the original rules and by the corrected ones, or "faulty".
fn readings(file: impl AsRef<[u8]>) -> [String; 2] {
    let scratch = tempfile::tempdir().unwrap();
    [ReadingRules::Original, ReadingRules::Corrected].map(|rules| {
        let reader = read_library_in(scratch.path(), file.as_ref(), "file", rules).unwrap();
        match reader.with_rules(any_mass()).last().unwrap() {
            Ok(LibraryItem::Entry(entry)) => entry.peptide,
            _ => "faulty".to_owned(),
        }
    })
}

fn msp(name: &str, list: &str) -> String {
    format!("Name: {name}/2\nComment: Mods={list} Parent=500\nNum peaks: 1\n200.1 5\n\n")
}

fn mgf(fields: &str) -> String {
    format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2+\n{fields}\n200.1 5\nEND IONS\n")
}

#[test]
fn each_entry_tries_counting_from_0_first() {
    let (from_one, either) = (msp("AGSPEK", "1/3,S,Phospho"), msp("VDGSSPEK", "1/4,S,Phospho"));
    assert_eq!(readings(&from_one), ["AGS[Phospho]PEK"; 2]);
    assert_eq!(readings(&either), ["VDGSS[Phospho]PEK", "faulty"]);
    assert_eq!(readings(from_one + &either), ["VDGSS[Phospho]PEK", "VDGS[Phospho]SPEK"]);
}

#[test]
fn a_bare_mass_gets_the_first_of_its_isomers_in_every_format() {
    let mzspeclib = "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=500\n<Analyte=1>\n\
        MS:1003270|proforma peptidoform ion notation=ACK[+70.0419]/2\n<Peaks>\n200.1\t5\n\n";
    let in_blib = "UPDATE RefSpectra SET peptideModSeq = 'ACK[+70.0]' WHERE id = 9;
        DELETE FROM Modifications; INSERT INTO Modifications VALUES (3, 9, 3, 70.041865)";
    let texts = [
        mgf("SEQ=ACK[+70.0419]"),
        mgf("SEQ=ACK\nUSER03=3-CHEMMOD:+70.0419"),
        msp("ACK[+70.0419]", "0"),
        msp("ACK", "1(2,K,+70.0419)"),
        mzspeclib.to_owned(),
    ];
    for file in texts.map(String::into_bytes).into_iter().chain([blib(in_blib)]) {
        assert_eq!(readings(file), ["ACK[Crotonaldehyde]", "ACK[Butyryl]"]);
    }
    assert_eq!(readings(mgf("SEQ=ACK[Butyryl]")), ["ACK[Butyryl]"; 2]);
}

#[test]
fn zero_bytes_and_doubtful_ends_are_taken() {
    let sound = msp("PEPK", "0");
    let short = sound.replace("peaks: 1", "peaks: 2").replace("\n\n", "\n");
    for file in [&sound.replace("Parent", "\0 Parent"), sound.trim_end(), &short] {
        assert_eq!(readings(file), ["PEPK", "faulty"]);
    }
}

#[test]
fn a_wordy_fixed_modification_is_spread() {
    let file = mgf(&format!("SEQ=<[Oxidation|INFO:{}]@M>MMK", "a".repeat(3000)));
    assert_eq!(readings(file), ["M[Oxidation]M[Oxidation]K", "faulty"]);
}
