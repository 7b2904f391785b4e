//! Columns, marks and lines that a table's reader must not pass over, or take for something else.

use spectramesh_formats::{Identifications, TableRules};

use crate::scenes::{deposit, deposit_with, mass, mz, run_of, spectrum, with_columns};

const FIRST: &str = "LVNELTEFAK";
const SECOND: &str = "AEFVEVTK";

fn with_column(name: &str, first: &str, second: &str) -> String {
    format!("scan~peptide~{name}\n1~{FIRST}~{first}\n2~{SECOND}~{second}\n")
}

#[test]
fn a_q_value_of_any_name_outweighs_an_estimate() {
    for name in ["MS2Rescore q-value", "MS-GF:QValue", "opt_global_q-value"] {
        let columns = format!("{name}~PeptideProphet Probability");
        let table = with_column(&columns, "0.001~1", "0.4~1").replace('~', "\t");
        let read = Identifications::read(table.as_bytes(), "table", Some(0.01)).unwrap();
        assert_eq!(read.summary().passing, 1, "{name}");
    }
}

#[test]
fn the_marks_of_decoys_that_tools_write_are_read() {
    let run = run_of(&[FIRST, SECOND]);
    for (name, target, decoy) in [
        ("opt_global_cv_MS:1002217_decoy_peptide", "0", "1"),
        ("target_decoy", "target+decoy", "decoy"),
        ("decoy", "-", "+"),
        ("Protein Accessions", "P1", "rev_P1"),
        ("Leading razor protein", "P1", "REV__P1"),
    ] {
        deposit(&with_column(name, target, decoy), &run).saves(&[FIRST, "decoy"]);
    }
}

#[test]
fn a_column_that_may_mark_decoys_is_not_passed_over() {
    let run = run_of(&[FIRST, SECOND]);
    for name in ["Decoy hit", "decoy_flag", "isReverse", "Reversed"] {
        let table = with_column(name, "0", "1");
        deposit(&table, &run).fails(&format!("\"{name}\" may mark decoys"));
        deposit_with(&table, &run, "run.mgf", with_columns(&[&format!("decoy={name}")]))
            .saves(&[FIRST, "decoy"]);
        deposit_with(&table, &run, "run.mgf", with_columns(&["decoy=none"]))
            .saves(&[FIRST, SECOND]);
    }
    let table = with_column("is_target", "TRUE", "FALSE");
    deposit(&table, &run).fails("--column label=");
    deposit_with(&table, &run, "run.mgf", with_columns(&["label=is_target"]))
        .saves(&[FIRST, "decoy"]);
}

#[test]
fn a_decoy_of_peaks_is_left_out_unless_a_target_shares_its_peptide() {
    let table = format!(
        "Peptide,-10lgP,Mass,Scan,Accession\n{FIRST},80,{},1,#DECOY#P1:P2\n\
         {SECOND},80,{},2,#DECOY#P1|A:#DECOY#P2|B\n",
        mass(FIRST),
        mass(SECOND)
    );
    deposit(&table, &run_of(&[FIRST, SECOND])).saves(&[FIRST, "decoy"]);
}

#[test]
fn a_heavy_peptide_of_maxquant_is_not_saved_as_the_light_one() {
    let heavy = format!("{FIRST}[Label:13C(6)15N(2)]");
    let table = format!(
        "Raw file~Scan number~Modified sequence~Charge~m/z~Mass~Labeling state\n\
         run~1~_{FIRST}_~2~{}~{}~1\n",
        mz(FIRST),
        mass(FIRST)
    );
    let run = spectrum(&format!("SCANS=1\nPEPMASS={}", mz(&heavy)), &heavy);
    deposit(&table, &run).fails("--fixed-modification");
    let mut rules = TableRules::default();
    rules.peptides.fixed.push("Label:13C(6)15N(2)@K".parse().unwrap());
    deposit_with(&table, &run, "run.mgf", rules).saves(&[heavy]);
}

#[test]
fn a_title_that_has_a_columns_name_is_not_the_header() {
    let run = run_of(&[FIRST, SECOND]);
    for title in ["Sequence, charge and score of each match", "Title~Liver digest", "Peptide~~"] {
        let table = format!("{title}\n{}", with_column("charge", "2", "2"));
        deposit(&table, &run).saves(&[FIRST, SECOND]);
    }
}
