//! pepXML, mzIdentML and PIN, and q-values where a file has none.

use std::io::Cursor;

use spectramesh_formats::{Confidence, LibraryItem};

use crate::more_samples::{MZIDENTML, MZXML, PEPXML};
use crate::samples::MGF;
use crate::unchecked_table;

const FIRST: &str = "0 [Acetyl]-PEM[Oxidation]K";

/// Each item as its index and peptide, `decoy`, or its problem.
fn annotate(table: &str, run: &str, max_q: Option<f64>) -> Vec<String> {
    let passing = unchecked_table(table, max_q).unwrap();
    let items = passing.annotate(Cursor::new(run), "run.mgf").unwrap();
    let describe = |item| match item {
        Ok(LibraryItem::Entry(entry)) => format!("{} {}", entry.index, entry.peptide),
        Ok(LibraryItem::Decoy { .. }) => "decoy".to_owned(),
        Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
        Err(problem) => format!("{problem}"),
    };
    items.map(describe).collect()
}

#[test]
fn pepxml_is_cut_by_the_mean_error_of_its_probabilities() {
    assert_eq!(annotate(PEPXML, MZXML, Some(0.05)), [FIRST]);
    assert_eq!(annotate(PEPXML, MZXML, Some(0.051)), [FIRST, "1 AC[Carbamidomethyl]DEK"]);
    let doubted =
        PEPXML.replace("0.999\"/>", "0.999\"/><interprophet_result probability=\"0.5\"/>");
    assert!(annotate(&doubted, MZXML, Some(0.2)).is_empty());
    assert_eq!(annotate(&PEPXML.replace("\"P2", "\"rev_P2"), MZXML, Some(0.01)).len(), 0);
    assert_eq!(annotate(&PEPXML.replace("\"P2", "\"rev_P2"), MZXML, None)[0], "decoy");
}

#[test]
fn a_hit_whose_mass_lacks_the_fixed_modification_does_not_get_it() {
    assert_eq!(annotate(&PEPXML.replace("621.2428", "564.2214"), MZXML, None)[1], "1 ACDEK");
}

#[test]
fn a_spectrum_without_a_scan_number_is_found_by_its_place_and_its_exact_precursor() {
    let table = PEPXML.replace("start_scan=\"7\"", "start_scan=\"1\"");
    assert_eq!(annotate(&table, MGF, Some(0.01)), [FIRST]);
    let neighbour = MGF.replace("310.65", "310.85");
    assert!(annotate(&table, &neighbour, Some(0.01))[0].contains("has no spectrum"));
    assert!(annotate(MZIDENTML, &neighbour, Some(0.001))[0].contains("has no spectrum"));
}

#[test]
fn mzidentml_gives_its_first_ranks_that_pass_and_marks_its_decoys() {
    assert_eq!(annotate(MZIDENTML, MGF, Some(0.01)), [FIRST, "1 AVDEK"]);
    assert_eq!(annotate(MZIDENTML, MGF, Some(0.001)), [FIRST]);
    assert_eq!(annotate(&MZIDENTML.replace("'E1'", "'E2'"), MGF, None), [FIRST, "decoy"]);
    let rejected = MZIDENTML.replace("passThreshold=\"1\"", "passThreshold=\"false\"");
    assert_eq!(annotate(&rejected, MGF, None), [FIRST]);
    let read = unchecked_table(&rejected, None).unwrap();
    assert_eq!(read.summary().rejected, 1);
    let linked = MZIDENTML.replace("MS:1001460", "MS:1002509");
    assert!(annotate(&linked, MGF, None)[0].contains("several peptides"));
}

#[test]
fn xml_that_is_cut_off_is_refused_whole() {
    for file in [PEPXML, MZIDENTML] {
        for length in 0..file.len() {
            assert!(unchecked_table(&file.as_bytes()[..length], None).is_err());
        }
    }
}

#[test]
fn a_pins_ids_give_the_run_the_charge_and_the_rank() {
    let header = "SpecId\tLabel\tScanNr\tPeptide\tProteins\nDefaultDirection\t-\t-\n";
    for rows in [
        "d/run_8_3_1\t1\t8\tK.AAK.-\tP\nd/run_8_3_2\t1\t8\tK.EEK.-\tP\nd/b_8_3_1\t1\t8\tK.DDK.-\tP\n",
        "run.8.8.3_1\t1\t8\tK.AAK3.A\tP\nrun.8.8.3_2\t1\t8\tK.EEK3.A\tP\n",
        "target_0_8_3_1\t1\t8\tK.AAK.A\tP\ndecoy_0_8_3_2\t-1\t8\tK.KAA.A\tP\n",
    ] {
        assert_eq!(annotate(&(header.to_owned() + rows), MZXML, None), ["1 AAK"], "{rows}");
    }
}

/// 300 spectra in order of merit, of which the 201st, the 251st and the last 40 are decoys.
#[test]
fn decoys_give_q_values_to_a_table_without_any() {
    let mut table = "scan\tcharge\te-value\tpeptide\tprotein\n".to_owned();
    for scan in 0..300 {
        let protein = if scan == 200 || scan == 250 || scan >= 260 { "DECOY_P" } else { "P" };
        // The other charge loses, and must not be counted.
        table +=
            &format!("{scan}\t2\t{scan}\tPEPK\t{protein}\n{scan}\t3\t{scan}.5\tAAK\tDECOY_P\n");
    }
    let read = |table: &str, max_q| unchecked_table(table, Some(max_q));
    let passing = |max_q| read(&table, max_q).unwrap().summary().passing;
    assert_eq!([0.004, 0.005, 0.01, 0.012].map(passing), [0, 200, 249, 258]);
    assert_eq!(read(&table, 0.01).unwrap().summary().confidence, Confidence::Decoys);
    let error = read(&table.replace("DECOY_", ""), 0.01).err().unwrap();
    assert!(error.to_string().contains("--prefiltered"));
}

#[test]
fn fragpipes_table_names_its_runs_in_its_spectra_and_has_probabilities() {
    let table = "Spectrum,Spectrum File,Peptide,Charge,Probability,Assigned Modifications
run.00008.00008.3,interact.pep.xml,AAK,3,0.9990,
run.00007.00007.2,interact.pep.xml,DDK,2,0.6000,
other.00007.00007.2,interact.pep.xml,EEK,2,1.0000,
";
    assert_eq!(annotate(&table.replace(',', "\t"), MZXML, Some(0.01)), ["1 AAK"]);
}

#[test]
fn a_mass_that_isomers_share_gets_the_declared_name_or_else_the_likelier() {
    for (shift, description, name) in [
        (70.041865, "", "Butyryl"),
        (72.021129, "", "Lactylation"),
        (72.021129, "Oxidation", "Lactylation"),
        (72.021129, "Carboxyethyl (K)", "Carboxyethyl"),
        (70.041865, "Crotonaldehyde", "Crotonaldehyde"),
    ] {
        let mass = 128.094963 + shift;
        let declared = format!(
            r#"<aminoacid_modification aminoacid="K" massdiff="{shift}" mass="{mass:.6}"
                description="{description}" variable="Y"/><parameter"#
        );
        let table = PEPXML.replace("<parameter", &declared);
        let table = table.replace(r#""3" mass="147.04""#, &format!(r#""4" mass="{mass:.4}""#));
        assert_eq!(annotate(&table, MZXML, None)[0], format!("0 [Acetyl]-PEMK[{name}]"));
    }
}
