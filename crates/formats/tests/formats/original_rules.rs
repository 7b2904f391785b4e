//! The original rules restore old deposits, so what they make of a file must never change. Each
//! peptide on the left is the one that commit 8bd944f saved.

use std::io::Cursor;

use spectra::ReadingRules;
use spectramesh_formats::{
    Identifications, LibraryItem, PeptideRules, read_library_by, read_library_in,
};

use crate::any_mass;
use crate::merged_runs;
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

#[test]
fn a_fixed_modification_gets_the_first_of_its_isomers() {
    let peptides = [ReadingRules::Original, ReadingRules::Corrected].map(|rules| {
        let fixed = PeptideRules { fixed: vec!["+70.0419@K".parse().unwrap()], ..any_mass() };
        let reader = read_library_by(Cursor::new(mgf("SEQ=ACK")), "file", rules).unwrap();
        entries(reader.with_rules(fixed).flatten())
    });
    assert_eq!(peptides, ["0 ACK[Crotonaldehyde]", "0 ACK[Butyryl]"]);
}

fn entries(items: impl Iterator<Item = LibraryItem>) -> String {
    let describe = |item| match item {
        LibraryItem::Entry(entry) => format!("{} {}", entry.index, entry.peptide),
        LibraryItem::Decoy { .. } => "decoy".to_owned(),
    };
    Vec::from_iter(items.map(describe)).join(", ")
}

/// The entries that the original rules and the corrected ones make of a run with these titles.
fn pairings(table: &str, titles: &[&str]) -> [String; 2] {
    let run = merged_runs::mgf(&Vec::from_iter(titles.iter().map(|&title| (title, 500.0))));
    [ReadingRules::Original, ReadingRules::Corrected].map(|rules| {
        let Ok(table) = Identifications::read_by(table.as_bytes(), "table", None, rules) else {
            return "faulty".to_owned();
        };
        let items = table.annotate(Cursor::new(&run), "run.mgf").unwrap();
        entries(items.with_rules(any_mass()).flatten())
    })
}

#[test]
fn a_date_is_a_scan_and_so_is_a_row_counter() {
    let scans = ["scan=5", "scan=17"];
    assert_eq!(pairings("scan\tpeptide\n5\tAAK\n", &["2024.05.05.HeLa_17"]), ["0 AAK", ""]);
    let dated = "PSMId\tpeptide\n2024.05.05.HeLa_17_2_1\tAAK\n";
    assert_eq!(pairings(dated, &scans), ["0 AAK", "1 AAK"]);
    let counted = "SpecId\tLabel\tScanNr\tPeptide\nscan=17\t1\t5\tAAK\n";
    assert_eq!(pairings(counted, &scans), ["0 AAK", "1 AAK"]);
    let misleading = "title\tpeptide\nscan=9\tAAK\nx scan=5\tEEK\n";
    assert_eq!(pairings(misleading, &["scan=5", "scan=9\nSCANS=17"]), ["0 EEK, 1 AAK", "1 AAK"]);
}

#[test]
fn a_table_gets_the_first_isomer_whatever_it_declares() {
    let pepxml = r#"<msms_pipeline_analysis><msms_run_summary><aminoacid_modification
        aminoacid="K" massdiff="70.0419" mass="198.1368" variable="N" description="Butyryl"/>
        <spectrum_query start_scan="5"><search_hit peptide="ACK"/></spectrum_query>
        </msms_run_summary></msms_pipeline_analysis>"#;
    let mzidentml = r#"<MzIdentML><Peptide id="p"><PeptideSequence>ACK</PeptideSequence>
        <Modification location="3" monoisotopicMassDelta="70.0419"/></Peptide>
        <SpectrumIdentificationResult spectrumID="scan=5"><SpectrumIdentificationItem
        peptide_ref="p"/></SpectrumIdentificationResult></MzIdentML>"#;
    let inline = "scan\tpeptide\n5\tACK[+70.0419]\n";
    let listed = "scan\tpeptide\tmodifications\n5\tACK\t3-CHEMMOD:+70.0419\n";
    for table in [pepxml, mzidentml, inline, listed] {
        assert_eq!(pairings(table, &["scan=5"]), ["0 ACK[Crotonaldehyde]", "0 ACK[Butyryl]"]);
    }
    let zeroed = pepxml.replace("<spectrum_query", "\0<spectrum_query");
    for damaged in [&zeroed, inline.trim_end()] {
        assert_eq!(pairings(damaged, &["scan=5"]), ["0 ACK[Crotonaldehyde]", "faulty"]);
    }
}

#[test]
fn a_side_chains_mass_moves_to_a_terminus_that_is_taken() {
    let expected = ["[TMT6plex][TMT6plex]-SAK", "[TMT6plex]-S[TMT6plex]AK"];
    for file in [
        mgf("SEQ=[+229.1629]-S[+229.1629]AK"),
        mgf("SEQ=n[230]S[316]AK"),
        mgf("SEQ=S(+229.16)(+229.16)AK"),
        mgf("SEQ=SAK\nUSER03=1-CHEMMOD:+229.1629,0-UNIMOD:737"),
        msp("SAK", "2(0,S,TMT6plex)(-1,S,TMT6plex)"),
    ] {
        assert_eq!(readings(&file), expected, "{file}");
    }
    let pepxml = r#"<msms_pipeline_analysis><msms_run_summary><spectrum_query start_scan="5">
        <search_hit peptide="SAK"><modification_info mod_nterm_mass="230.170757">
        <mod_aminoacid_mass position="1" mass="316.194960"/></modification_info></search_hit>
        </spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;
    for table in [
        pepxml,
        "scan\tpeptide\tassigned modifications\n5\tSAK\t1S(229.1629), N-term(229.1629)\n",
        "scan\tpeptide\tmodifications\n5\tSAK\t1_S_229.162932_n,1_V_229.162932\n",
    ] {
        assert_eq!(pairings(table, &["scan=5"]), expected.map(|it| format!("0 {it}")), "{table}");
    }
    assert_eq!(
        readings(mgf("SEQ=[+56.026]-K[+27.995]AK")),
        ["[Formyl][Propionyl]-KAK", "[Propionyl]-K[Formyl]AK"]
    );
}

/// A blib whose last entry has this rough notation, and one exact mass at this position.
fn blib_listing(notation: &str, position: u32, mass: f64) -> Vec<u8> {
    blib(&format!(
        "UPDATE RefSpectra SET peptideModSeq = '{notation}' WHERE id = 9; DELETE FROM Modifications;
         INSERT INTO Modifications VALUES (3, 9, {position}, {mass})"
    ))
}

#[test]
fn two_labels_that_are_written_on_the_first_residue_stay_there() {
    assert_eq!(
        readings(mgf("SEQ=K(+229.16)(+229.16)AK")),
        ["K[TMT6plex][TMT6plex]AK", "[TMT6plex]-K[TMT6plex]AK"]
    );
    assert_eq!(
        readings(blib_listing("S[+458.3]AK", 1, 458.325864)),
        ["S[+458.3259]AK", "[TMT6plex]-S[TMT6plex]AK"]
    );
}

#[test]
fn a_rounded_mass_names_an_exact_one_that_unimod_lacks() {
    let reading = |notation, mass| readings(blib_listing(notation, 3, mass));
    assert_eq!(reading("ACK[+100.1]", 100.052429), ["ACK[Succinyl]", "ACK[+100.0524]"]);
    assert_eq!(reading("ACK[+4.0]", 4.013419), ["ACK[Label:2H(4)]", "ACK[+4.0134]"]);
    assert_eq!(
        reading("AC[+57.0]K[+100.1]", 100.052429),
        ["AC[Carbamidomethyl]K[Succinyl]", "AC[Carbamidomethyl]K[+100.0524]"],
        "the list lacks the fixed modification"
    );
    assert_eq!(reading("ACK[Crotonyl]", 68.03), ["ACK[Crotonyl]"; 2], "the two agree");
}

#[test]
fn a_first_cysteines_two_modifications_stay_two() {
    let expected = ["[Ammonia-loss]-C[Carbamidomethyl]AK", "[Pyro-carbamidomethyl]-CAK"];
    for notation in ["C[+57.021][-17.027]AK", "[UNIMOD:385]-C[UNIMOD:4]AK", expected[0]] {
        assert_eq!(readings(mgf(&format!("SEQ={notation}"))), expected);
    }
    let with_fixed = [ReadingRules::Original, ReadingRules::Corrected].map(|rules| {
        let fixed = PeptideRules { fixed: vec!["+57.021@C".parse().unwrap()], ..any_mass() };
        let reader = read_library_by(Cursor::new(mgf("SEQ=C[-17.0265]AK")), "file", rules).unwrap();
        entries(reader.with_rules(fixed).flatten())
    });
    assert_eq!(with_fixed, expected.map(|it| format!("0 {it}")));
}

#[test]
fn a_residues_whole_mass_is_taken_for_a_rare_shift() {
    for (notation, expected) in [
        ("Q[111.032]AK", ["[Xlink:BuUrBu[111]]-QAK", "[Gln->pyro-Glu]-QAK"]),
        ("E[111.0320]AK", ["[Xlink:BuUrBu[111]]-EAK", "[Glu->pyro-Glu]-EAK"]),
        ("Q[+111.032]AK", ["[Xlink:BuUrBu[111]]-QAK"; 2]),
        ("AK[111.032]R", ["AK[Nmethylmaleimide]R"; 2]),
    ] {
        assert_eq!(readings(mgf(&format!("SEQ={notation}"))), expected);
    }
}

#[test]
fn a_tag_that_swallows_the_rest_of_a_run_is_a_cut() {
    let run = crate::samples::mzml();
    let quote = run.rfind("<spectrum ").unwrap() + "<spectrum ".len();
    let damaged = [&run[..quote], "\"", &run[quote..]].concat();
    let is_cut = [ReadingRules::Original, ReadingRules::Corrected].map(|rules| {
        let reader = read_library_by(Cursor::new(&damaged), "file", rules);
        reader.unwrap().last().unwrap().unwrap_err().cut_off
    });
    assert_eq!(is_cut, [true, false]);
}

#[test]
fn a_routine_shift_needs_no_sign() {
    assert_eq!(readings(mgf("SEQ=AC[119.0041]K")), ["AC[Cysteinyl]K"; 2]);
    assert_eq!(readings(mgf("SEQ=AK[156.0899]R")), ["AK[ValGly]R"; 2]);
}

#[test]
fn the_order_of_a_first_residues_masses_does_not_matter() {
    for notation in ["S[+42][+229]AK", "S[+229][+42]AK", "S(+229.16)(+42.01)AK"] {
        let expected = ["[Acetyl][TMT6plex]-SAK", "[Acetyl]-S[TMT6plex]AK"];
        assert_eq!(readings(mgf(&format!("SEQ={notation}"))), expected, "{notation}");
    }
}
