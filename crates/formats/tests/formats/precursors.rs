//! A peptide is held against its precursor.

use spectramesh_formats::{
    FixedModification, Inspection, LibraryItem, PeptideRules, Problem, read_library,
};

use crate::{as_entry, assert_problem};

const PROTON: f64 = 1.007_276;
/// The neutral masses of `PEPK` and `ACCK`.
const PEPK: f64 = 469.253_649;
const ACCK: f64 = 423.161_012;
const CARBAMIDOMETHYL: f64 = 57.021_464;
const TMT: f64 = 229.162_932;

fn file(peptide: &str, neutral_mass: f64) -> String {
    let mz = neutral_mass / 2.0 + PROTON;
    format!("BEGIN IONS\nPEPMASS={mz}\nCHARGE=2+\nSEQ={peptide}\n200.1 5\nEND IONS\n")
}

fn read(peptide: &str, neutral_mass: f64, fixed: &[&str]) -> Result<LibraryItem, Problem> {
    let fixed = fixed.iter().map(|text| text.parse().unwrap()).collect();
    let (file, rules) = (file(peptide, neutral_mass), PeptideRules::with_fixed(fixed));
    read_library(file.as_bytes(), "file").unwrap().with_rules(rules).next().unwrap()
}

#[test]
fn a_precursor_may_be_four_daltons_from_its_peptide_and_no_more() {
    assert!(read("PEPK", PEPK + 3.99, &[]).is_ok() && read("PEPK", PEPK - 3.99, &[]).is_ok());
    assert_problem(&read("PEPK", PEPK + 4.01, &[]), "4.010 Da heavier");
    assert_problem(&read("PEPK", PEPK - 4.01, &[]), "4.010 Da lighter");
    assert!(read("PEPK[+123.456]", PEPK + 123.456, &[]).is_ok());
    assert_problem(&read("PEPK[+123.456]", PEPK, &[]), "123.456 Da lighter");
    let found = Inspection::of(file("AK", 2467.0).as_bytes(), "file").unwrap();
    assert_eq!((found.spectra, found.problem_count, found.whole), (1, 1, true));
}

#[test]
fn the_error_names_what_would_explain_the_difference() {
    let alkylated = ACCK + 2.0 * CARBAMIDOMETHYL;
    for (peptide, mass, words) in [
        ("ACCK", alkylated, "--fixed-modification Carbamidomethyl@C"),
        ("ACCK", alkylated + 1.003, "--fixed-modification Carbamidomethyl@C"),
        ("ACCK", alkylated + 0.6, "--fixed-modification Carbamidomethyl@C"),
        ("ACCK", alkylated + 2.0 * TMT, "@C --fixed-modification TMT6plex@K,N-term"),
        ("PEPK", PEPK + 42.0106, "One Acetyl would"),
        ("MPEPK", PEPK, "One Met-loss would"),
        ("PEPK", PEPK * 2.0 / 3.0, "A charge of 3 would"),
        ("PEPK", PEPK + 2000.0, "No usual modification"),
    ] {
        assert_problem(&read(peptide, mass, &[]), words);
    }
}

#[test]
fn an_unknown_mass_is_a_warning() {
    for peptide in ["PEPK[My label]", "PEM*K", "PEXK"] {
        let found = Inspection::of(file(peptide, 2000.0).as_bytes(), "file").unwrap();
        assert_eq!(found.problem_count, 0);
        assert!(found.warnings[0].message.contains("cannot be checked"), "{peptide}");
    }
}

#[test]
fn a_fixed_modification_goes_only_where_the_file_has_none() {
    let alkylated = ACCK + 2.0 * CARBAMIDOMETHYL;
    for (peptide, mass, fixed, expected) in [
        ("AC[+57.021]CK", alkylated, "+57.021464@C", "AC[Carbamidomethyl]C[Carbamidomethyl]K"),
        ("PEPK", PEPK + 2.0 * TMT, "TMT6plex@K,n-term", "[TMT6plex]-PEPK[TMT6plex]"),
        ("Ac-PEPK", PEPK + 42.01 + TMT, "TMT6plex@K,N-term", "[Acetyl]-PEPK[TMT6plex]"),
        (
            "C[+39.995]CAK",
            alkylated - 17.03,
            "CAM@C",
            "[Pyro-carbamidomethyl]-CC[Carbamidomethyl]AK",
        ),
        ("PEPK", PEPK, "Carbamidomethyl@C", "PEPK"),
    ] {
        assert_eq!(as_entry(read(peptide, mass, &[fixed])).peptide, expected);
    }
    assert_problem(&read("ACCK", ACCK, &["Carbamidomethyl@C"]), "114.043 Da lighter");
    for unusable in ["Carbamidomethyl", "Carbamidomethyl@", "Carbamidomethyl@Cys", "Mine@C", "@C"] {
        assert!(unusable.parse::<FixedModification>().is_err(), "{unusable}");
    }
}
