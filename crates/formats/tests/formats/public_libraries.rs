//! EncyclopeDIA's libraries, and MassIVE-KB's.

use std::io::Read;

use spectramesh_formats::{LibraryItem, PeptideRules, read_library};

use crate::scenes::mz;

const ALKYLATED: &str = "YQINC[Carbamidomethyl]IR";

fn zlib(bytes: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    flate2::read::ZlibEncoder::new(bytes, Default::default()).read_to_end(&mut packed).unwrap();
    packed
}

pub fn dlib(change: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let database = rusqlite::Connection::open(&file).unwrap();
    let tables = "CREATE TABLE entries (PrecursorMz double, PrecursorCharge int, PeptideModSeq string,
            PeptideSeq string, MassEncodedLength int, MassArray blob, IntensityArray blob);
        CREATE TABLE peptidetoprotein (PeptideSeq string, isDecoy boolean, ProteinAccession string);
        INSERT INTO peptidetoprotein VALUES ('YQINCIR', 1, 'D1'), ('YQINCIR', 0, 'P1'), ('ICNIQYR', 1, 'D1')";
    database.execute_batch(tables).unwrap();
    let masses = zlib(&[175.119, 288.203].map(f64::to_be_bytes).concat());
    let heights = zlib(&[20.5, 80.0].map(f32::to_be_bytes).concat());
    for (written, plain, peptide) in [
        ("YQINC[+57.021464]IR", "YQINCIR", ALKYLATED),
        ("IC[+57.021464]NIQYR", "ICNIQYR", ALKYLATED),
        ("M[+58.005465]DIAIHR", "MDIAIHR", "[Acetyl]-M[Oxidation]DIAIHR"),
    ] {
        let row = (mz(peptide), written, plain, &masses, &heights);
        database.execute("INSERT INTO entries VALUES (?, 2, ?, ?, 16, ?, ?)", row).unwrap();
    }
    database.execute_batch(change).unwrap();
    std::fs::read(file).unwrap()
}

/// Each item's peptide, or else what became of it.
fn outcomes(file: &[u8], rules: PeptideRules) -> Vec<String> {
    let items = read_library(file, "file").unwrap().with_rules(rules);
    Vec::from_iter(items.map(|item| match item {
        Ok(LibraryItem::Entry(entry)) => entry.peptide,
        Ok(LibraryItem::Decoy { .. }) => "decoy".into(),
        Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
        Err(problem) => problem.to_string(),
    }))
}

#[test]
fn a_dlib_gives_its_peaks_and_peptides_and_marks_its_decoys() {
    let (file, rules) = (dlib(""), PeptideRules::default);
    assert_eq!(outcomes(&file, rules()), [ALKYLATED, "decoy", "[Acetyl]-M[Oxidation]DIAIHR"]);
    let first = crate::as_entry(read_library(&file[..], "file").unwrap().next().unwrap()).spectrum;
    assert_eq!([first.mz, first.intensity], [[175.119, 288.203], [20.5, 80.0]]);
    assert_eq!(outcomes(&dlib("DROP TABLE peptidetoprotein"), rules())[0], ALKYLATED);
}

#[test]
fn a_damaged_array_of_a_dlib_spoils_only_its_entry() {
    for change in ["MassEncodedLength = 24", "MassArray = randomblob(16)", "IntensityArray = NULL"]
    {
        let file = dlib(&format!("UPDATE entries SET {change} WHERE rowid = 1"));
        let read = outcomes(&file, PeptideRules::default());
        assert!(read[0].contains("MassEncodedLength") && read[2].ends_with("DIAIHR"), "{read:?}");
    }
}

#[test]
fn massive_kbs_entries_get_only_the_labels_that_their_masses_prove() {
    let read = |name: &str, mods: &str, mz: f64, is_massive_kb| {
        let entry = format!(
            "Name: {name}/2\nComment: Parent={mz} Mods={mods}\nNum peaks: 1\n175.119\t10000.0\t\"?\"\n"
        );
        outcomes(entry.as_bytes(), PeptideRules { is_massive_kb, ..Default::default() }).remove(0)
    };
    for (name, mods, peptide) in [
        ("LVNELTEFAK", "1/9,K,TMT", "[TMT6plex]-LVNELTEFAK[TMT6plex]"),
        ("LVNELTEFAK", "1/9,K,TMT", "LVNELTEFAK[TMT6plex]"),
        ("LVNELTEFAR", "0", "[TMT6plex]-LVNELTEFAR"),
        ("LVNELTEFAR", "0", "LVNELTEFAR"),
        ("LVNELTEFKK", "1/9,K,TMT", "[TMT6plex]-LVNELTEFKK[TMT6plex]"),
        ("KVNELTEFAR", "1/0,K,TMT", "[TMT6plex]-K[TMT6plex]VNELTEFAR"),
        ("AVNELTEFAK", "2/0,A,Acetyl/9,K,TMT", "[Acetyl]-AVNELTEFAK[TMT6plex]"),
        ("MVNELTEFAR", "1/0,M,Oxidation", "[TMT6plex]-M[Oxidation]VNELTEFAR"),
        ("MVNELTEFAR", "1/0,M,Oxidation", "[Acetyl]-M[Oxidation]VNELTEFAR"),
    ] {
        assert_eq!(read(name, mods, mz(peptide), true), peptide);
    }
    let labelled = mz("[TMT6plex]-LVNELTEFAK[TMT6plex]");
    assert!(read("LVNELTEFAK", "1/9,K,TMT", labelled + 0.2, true).contains("Da heavier"));
    assert!(read("LVNELTEFAK", "1/9,K,TMT", labelled, false).contains("--preset massive-kb"));
}

#[test]
fn massive_kbs_hidden_carbamyl_is_not_taken_for_an_acetyl_and_an_isotope() {
    let read = |mz: f64| {
        let entry = format!(
            "Name: MVNELTEFAR/2\nComment: Parent={mz} Mods=1/0,M,Oxidation\nNum peaks: 1\n175.119\t10\n"
        );
        let rules = PeptideRules { is_massive_kb: true, ..Default::default() };
        outcomes(entry.as_bytes(), rules).remove(0)
    };
    let [acetyl, carbamyl] =
        ["Acetyl", "Carbamyl"].map(|tag| format!("[{tag}]-M[Oxidation]VNELTEFAR"));
    assert_eq!(read(mz(&carbamyl)), carbamyl);
    assert_eq!(read(mz(&acetyl)), acetyl);
    // That is 7 ppm from the carbamyl, so it proves neither.
    assert!(read(mz(&acetyl) + 1.003_35 / 2.0).contains("Da heavier"));
}
