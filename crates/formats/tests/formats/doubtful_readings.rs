//! Files that could be read in two ways, and the way that is right.

use std::io::Cursor;

use spectramesh_formats::{LibraryItem, PeptideRules, read_library};

use crate::any_mass;
use crate::merged_runs;
use crate::more_samples::blib;

/// The last entry's peptide, or "faulty".
fn reading(file: impl AsRef<[u8]>) -> String {
    match crate::library(file).pop().unwrap() {
        Ok(LibraryItem::Entry(entry)) => entry.peptide,
        _ => "faulty".to_owned(),
    }
}

fn msp(name: &str, list: &str) -> String {
    format!("Name: {name}/2\nComment: Mods={list} Parent=500\nNum peaks: 1\n200.1 5\n\n")
}

fn mgf(fields: &str) -> String {
    format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2+\n{fields}\n200.1 5\nEND IONS\n")
}

#[test]
fn the_whole_file_tells_how_sites_are_counted() {
    let (from_one, either) = (msp("AGSPEK", "1/3,S,Phospho"), msp("VDGSSPEK", "1/4,S,Phospho"));
    assert_eq!(reading(&from_one), "AGS[Phospho]PEK");
    assert_eq!(reading(&either), "faulty");
    assert_eq!(reading(from_one + &either), "VDGS[Phospho]SPEK");
}

#[test]
fn a_bare_mass_gets_the_likeliest_of_its_isomers_in_every_format() {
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
        assert_eq!(reading(file), "ACK[Butyryl]");
    }
    assert_eq!(reading(mgf("SEQ=ACK[Butyryl]")), "ACK[Butyryl]");
}

#[test]
fn zero_bytes_and_doubtful_ends_are_refused() {
    let sound = msp("PEPK", "0");
    let short = sound.replace("peaks: 1", "peaks: 2").replace("\n\n", "\n");
    for file in [&sound.replace("Parent", "\0 Parent"), sound.trim_end(), &short] {
        assert_eq!(reading(file), "faulty");
    }
}

#[test]
fn a_wordy_fixed_modification_is_refused() {
    let file = mgf(&format!("SEQ=<[Oxidation|INFO:{}]@M>MMK", "a".repeat(3000)));
    assert_eq!(reading(file), "faulty");
}

#[test]
fn a_fixed_modification_gets_the_likeliest_of_its_isomers() {
    let fixed = PeptideRules { fixed: vec!["+70.0419@K".parse().unwrap()], ..any_mass() };
    let reader = read_library(Cursor::new(mgf("SEQ=ACK")), "file").unwrap();
    let peptides = entries(reader.with_rules(fixed).flatten());
    assert_eq!(peptides, "0 ACK[Butyryl]");
}

fn entries(items: impl Iterator<Item = LibraryItem>) -> String {
    let describe = |item| match item {
        LibraryItem::Entry(entry) => format!("{} {}", entry.index, entry.peptide),
        LibraryItem::Decoy { .. } => "decoy".to_owned(),
        LibraryItem::Unidentified { .. } => panic!("none was asked for"),
    };
    Vec::from_iter(items.map(describe)).join(", ")
}

/// The entries of a run with these titles.
fn pairings(table: &str, titles: &[&str]) -> String {
    let run = merged_runs::mgf(&Vec::from_iter(titles.iter().map(|&title| (title, 500.0))));
    let Ok(table) = crate::unchecked_table(table.as_bytes(), None) else {
        return "faulty".to_owned();
    };
    let items = table.annotate(Cursor::new(&run), "run.mgf").unwrap();
    entries(items.flatten())
}

#[test]
fn a_date_is_no_scan_and_nor_is_a_row_counter() {
    let scans = ["scan=5", "scan=17"];
    assert_eq!(pairings("scan\tpeptide\n5\tAAK\n", &["2024.05.05.HeLa_17"]), "");
    let dated = "PSMId\tpeptide\n2024.05.05.HeLa_17_2_1\tAAK\n";
    assert_eq!(pairings(dated, &scans), "1 AAK");
    let counted = "SpecId\tLabel\tScanNr\tPeptide\nscan=17\t1\t5\tAAK\n";
    assert_eq!(pairings(counted, &scans), "1 AAK");
    let misleading = "title\tpeptide\nscan=9\tAAK\nx scan=5\tEEK\n";
    assert_eq!(pairings(misleading, &["scan=5", "scan=9\nSCANS=17"]), "1 AAK");
}

#[test]
fn a_table_gets_the_likeliest_isomer() {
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
        assert_eq!(pairings(table, &["scan=5"]), "0 ACK[Butyryl]");
    }
    let zeroed = pepxml.replace("<spectrum_query", "\0<spectrum_query");
    for damaged in [&zeroed, inline.trim_end()] {
        assert_eq!(pairings(damaged, &["scan=5"]), "faulty");
    }
}

#[test]
fn a_side_chains_mass_stays_there_if_the_terminus_is_taken() {
    let expected = "[TMT6plex]-S[TMT6plex]AK";
    for file in [
        mgf("SEQ=[+229.1629]-S[+229.1629]AK"),
        mgf("SEQ=n[230]S[316]AK"),
        mgf("SEQ=S(+229.16)(+229.16)AK"),
        mgf("SEQ=SAK\nUSER03=1-CHEMMOD:+229.1629,0-UNIMOD:737"),
        msp("SAK", "2(0,S,TMT6plex)(-1,S,TMT6plex)"),
    ] {
        assert_eq!(reading(&file), expected, "{file}");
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
        assert_eq!(pairings(table, &["scan=5"]), format!("0 {expected}"), "{table}");
    }
    assert_eq!(reading(mgf("SEQ=[+56.026]-K[+27.995]AK")), "[Propionyl]-K[Formyl]AK");
}

/// A blib whose last entry has this rough notation, and one exact mass at this position.
fn blib_listing(notation: &str, position: u32, mass: f64) -> Vec<u8> {
    blib(&format!(
        "UPDATE RefSpectra SET peptideModSeq = '{notation}' WHERE id = 9; DELETE FROM Modifications;
         INSERT INTO Modifications VALUES (3, 9, {position}, {mass})"
    ))
}

#[test]
fn two_labels_that_are_written_on_the_first_residue_share_it_with_the_terminus() {
    assert_eq!(reading(mgf("SEQ=K(+229.16)(+229.16)AK")), "[TMT6plex]-K[TMT6plex]AK");
    assert_eq!(reading(blib_listing("S[+458.3]AK", 1, 458.325864)), "[TMT6plex]-S[TMT6plex]AK");
}

#[test]
fn an_exact_mass_that_unimod_lacks_outweighs_a_rounded_one() {
    let listed = |notation, mass| reading(blib_listing(notation, 3, mass));
    assert_eq!(listed("ACK[+100.1]", 100.052429), "ACK[+100.0524]");
    assert_eq!(listed("ACK[+4.0]", 4.013419), "ACK[+4.0134]");
    assert_eq!(
        listed("AC[+57.0]K[+100.1]", 100.052429),
        "AC[Carbamidomethyl]K[+100.0524]",
        "the list lacks the fixed modification"
    );
    assert_eq!(listed("ACK[Crotonyl]", 68.03), "ACK[Crotonyl]", "the two agree");
}

#[test]
fn a_first_cysteines_two_modifications_become_one() {
    let expected = "[Pyro-carbamidomethyl]-CAK";
    for notation in [
        "C[+57.021][-17.027]AK",
        "[UNIMOD:385]-C[UNIMOD:4]AK",
        "[Ammonia-loss]-C[Carbamidomethyl]AK",
    ] {
        assert_eq!(reading(mgf(&format!("SEQ={notation}"))), expected);
    }
    let fixed = PeptideRules { fixed: vec!["+57.021@C".parse().unwrap()], ..any_mass() };
    let reader = read_library(Cursor::new(mgf("SEQ=C[-17.0265]AK")), "file").unwrap();
    let with_fixed = entries(reader.with_rules(fixed).flatten());
    assert_eq!(with_fixed, format!("0 {expected}"));
}

#[test]
fn a_residues_whole_mass_is_no_rare_shift() {
    for (notation, expected) in [
        ("Q[111.032]AK", "[Gln->pyro-Glu]-QAK"),
        ("E[111.0320]AK", "[Glu->pyro-Glu]-EAK"),
        ("Q[+111.032]AK", "[Xlink:BuUrBu[111]]-QAK"),
        ("AK[111.032]R", "AK[Nmethylmaleimide]R"),
    ] {
        assert_eq!(reading(mgf(&format!("SEQ={notation}"))), expected);
    }
}

#[test]
fn a_tag_that_swallows_the_rest_of_a_run_is_no_cut() {
    let run = crate::samples::mzml();
    let quote = run.rfind("<spectrum ").unwrap() + "<spectrum ".len();
    let damaged = [&run[..quote], "\"", &run[quote..]].concat();
    let reader = read_library(Cursor::new(&damaged), "file");
    let is_cut = reader.unwrap().last().unwrap().unwrap_err().cut_off;
    assert!(!is_cut);
}

#[test]
fn a_routine_shift_needs_no_sign() {
    assert_eq!(reading(mgf("SEQ=AC[119.0041]K")), "AC[Cysteinyl]K");
    assert_eq!(reading(mgf("SEQ=AK[156.0899]R")), "AK[ValGly]R");
}

#[test]
fn the_order_of_a_first_residues_masses_does_not_matter() {
    for notation in ["S[+42][+229]AK", "S[+229][+42]AK", "S(+229.16)(+42.01)AK"] {
        let expected = "[Acetyl]-S[TMT6plex]AK";
        assert_eq!(reading(mgf(&format!("SEQ={notation}"))), expected, "{notation}");
    }
}
