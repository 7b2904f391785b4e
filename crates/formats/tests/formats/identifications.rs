use std::io::Cursor;

use spectramesh_formats::{FileError, LibraryItem, Problem};

use crate::samples::{MGF, MZTAB, TSV, mzml};
use crate::scenes::{deposit, deposit_with, run_of, with_columns};
use crate::{as_entry, assert_problem, unchecked_table};

fn annotate(
    table: &str,
    run: &str,
    run_name: &str,
) -> Result<Vec<Result<LibraryItem, Problem>>, FileError> {
    let passing = unchecked_table(table, Some(0.01))?;
    Ok(passing.annotate(Cursor::new(run), run_name)?.collect())
}

/// The index, peptide and charge of each entry.
fn summary(table: &str, run: &str, run_name: &str) -> Vec<String> {
    let entries = annotate(table, run, run_name).unwrap().into_iter().map(as_entry);
    entries
        .map(|entry| {
            format!("{} {}/{}", entry.index, entry.peptide, entry.spectrum.charge.unwrap())
        })
        .collect()
}

#[test]
fn mztab_rows_of_this_run_that_pass_the_cut_become_entries() {
    assert_eq!(summary(MZTAB, MGF, "dir/Run.mgf.gz"), ["0 [Acetyl]-PEM[Oxidation]PK/2"]);
    assert_eq!(summary(MZTAB, MGF, "other.mgf"), ["1 ELSEK/3"]);
    assert!(annotate(MZTAB, MGF, "third.mgf").unwrap_err().to_string().contains("other, run"));
}

#[test]
fn an_mzml_index_counts_the_survey_scans_too() {
    let table = "title\tpeptide\tq\nindex=1\tPEPK\t0\n";
    assert_eq!(summary(table, &mzml(), "run.mzML"), ["0 PEPK/2"]);
}

#[test]
fn each_engines_table_is_understood() {
    for (engine, table) in [
        (
            "Sage",
            "psm_id,peptide,filename,scannr,rank,label,charge,spectrum_q,peptide_q\n\
                  1,PEM[+15.9949]K,run.mzML,scan=8,1,1,2,0.001,0.5\n2,AAK,run.mzML,scan=8,2,1,2,0.001,0",
        ),
        (
            "Percolator",
            "PSMId,score,q-value,peptide,proteinIds\nrun_8_2_1,3,0.001,K.PEM[15.9949]K.A,P1,P2",
        ),
        (
            "MS-GF+",
            "#SpecFile,SpecID,ScanNum,Charge,Peptide,QValue,PepQValue\nrun.mzML,index=2,-1,2,PEM+15.995K,0,1",
        ),
        (
            "FragPipe",
            "Spectrum,Peptide,Modified Peptide,Charge,Assigned Modifications,Qvalue\n\
                      run.00008.00008.2,PEMK,PEM[147]K,2,3M(15.9949),0.001",
        ),
        (
            "MetaMorpheus",
            "File Name,Scan Number,Precursor Charge,Full Sequence,Decoy/Contaminant/Target,QValue\n\
                          run,8,2.00000,PEM[Common Variable:Oxidation on M]K,T,0.000000",
        ),
        (
            "Crux",
            "file,scan,charge,percolator q-value,sequence\n,8,2,0.01,PEM[15.99]K\n,7,2,0.011,AAK",
        ),
        (
            "Comet",
            "scan,num,charge,q-value,modified_peptide,modifications\n\
             8,1,2,0,K.PEM[15.9949]K.-,3_V_15.994900\n8,2,2,0,K.AAK.-,-",
        ),
        (
            "MaxQuant",
            "Scan number,Modified sequence,Modifications,Q-value\n8,_PEM(ox)K_,Oxidation (M),0",
        ),
        (
            "psm_utils",
            "peptidoform,spectrum_id,run,is_decoy,qvalue\nPEM[Oxidation]K/2,8,run,False,0.001",
        ),
    ] {
        assert_eq!(
            summary(&(table.replace(',', "\t") + "\n"), &mzml(), "run.mzML"),
            ["1 PEM[Oxidation]K/2"],
            "{engine}"
        );
    }
}

#[test]
fn comets_list_adds_the_fixed_modifications_and_repeats_no_variable_one() {
    for (inline, list, expected) in [
        ("-.ACK.-", "2_S_57.021464", "AC[Carbamidomethyl]K"),
        ("R.CM*K.A", "1_S_57.021464,2_V_15.994900", "C[Carbamidomethyl]M[Oxidation]K"),
        ("-.n[42.0106]ACK.-", "1_V_42.010565_N,2_S_57.021464", "[Acetyl]-AC[Carbamidomethyl]K"),
        (
            "K.KAK.-",
            "1_S_229.162932_n,1_S_229.162932,3_S_229.162932",
            "[TMT6plex]-K[TMT6plex]AK[TMT6plex]",
        ),
        ("K.AAKc[-0.9840].-", "3_V_-0.984016_c", "AAK-[Amidated]"),
        ("K.Q[-17.0265]AK.-", "1_V_-17.026549", "[Gln->pyro-Glu]-QAK"),
    ] {
        let table = format!("scan\tq\tmodified_peptide\tmodifications\n8\t0\t{inline}\t{list}\n");
        assert_eq!(summary(&table, &mzml(), "run.mzML"), [format!("1 {expected}/2")]);
    }
}

#[test]
fn a_column_of_modifications_is_applied_or_is_a_problem_but_is_never_dropped() {
    let table = |header: &str, sequence: &str, list: &str| {
        format!("{header}\tq\tsequence\tmodifications\nscan=8\t0\t{sequence}\t{list}\n")
    };
    for header in ["scan", "spectra_ref"] {
        for (sequence, list, expected) in [
            ("ANK", "N2(Deamidated)", "AN[Deamidated]K"),
            ("C[+57.021]NK", "N2(Deamidated)", "C[Carbamidomethyl]N[Deamidated]K"),
            ("ANK", "N-Term(Prot)(Acetyl); N2(Deamidated)", "[Acetyl]-AN[Deamidated]K"),
            ("ANK", "2N(0.9840)", "AN[Deamidated]K"),
            ("ANK", "2-UNIMOD:7", "AN[Deamidated]K"),
            ("ANK", "Unmodified", "ANK"),
        ] {
            let found = summary(&table(header, sequence, list), &mzml(), "run.mzML");
            assert_eq!(found, [format!("1 {expected}/2")]);
        }
        let items = annotate(&table(header, "ANK", "N1(Deamidated)"), &mzml(), "run.mzML").unwrap();
        assert_problem(&items[0], "does not fit its sequence");
    }
}

#[test]
fn the_proteins_mark_a_decoy_unless_another_column_plainly_says_what_it_is() {
    for (column, cell, protein, is_decoy) in [
        ("label", "", "rev_P1", true),
        ("label", "", "P1", false),
        ("label", "decoy", "P1", true),
        ("label", "1", "REV_HV1H2", false),
    ] {
        let table = format!("scan\tpeptide\tq\t{column}\tprotein\n8\tAAK\t0\t{cell}\t{protein}\n");
        let items = annotate(&table, &mzml(), "run.mzML").unwrap();
        assert_eq!(items[0] == Ok(LibraryItem::Decoy { index: 1 }), is_decoy, "{cell} {protein}");
    }
}

#[test]
fn a_column_of_other_marks_is_an_error_until_the_curator_leaves_it_to_the_proteins() {
    for (column, role, cell) in [("label", "label", "light"), ("reverse", "decoy", "REV")] {
        let rows = format!("1~AEFVEVTK~{cell}~P1\n2~TVEVFEAK~{cell}~rev_P1\n");
        let table = format!("scan~peptide~{column}~protein\n{rows}");
        let (run, choice) = (run_of(&["AEFVEVTK", "TVEVFEAK"]), format!("{role}=none"));
        deposit(&table, &run).fails(&format!("--column {choice}"));
        deposit_with(&table, &run, "run.mgf", with_columns(&[&choice]))
            .saves(&["AEFVEVTK", "decoy"]);
    }
}

#[test]
fn a_negative_q_value_is_none() {
    let table = "scan\tpeptide\tq\n7\tAAK\t-1\n8\tPEPK\t0\n";
    assert_eq!(summary(table, &mzml(), "run.mzML"), ["1 PEPK/2"]);
    assert!(annotate("scan\tpeptide\tq\n7\tAAK\t-1\n", &mzml(), "run.mzML").is_err());
}

#[test]
fn decoys_are_set_apart_and_unidentified_spectra_counted() {
    assert_eq!(annotate(TSV, MGF, "run.mgf").unwrap()[1], Ok(LibraryItem::Decoy { index: 1 }));
    let strict = unchecked_table(TSV, Some(0.001)).unwrap();
    let mut run = strict.annotate(Cursor::new(MGF), "run.mgf").unwrap();
    assert_eq!((run.by_ref().count(), run.left_out.spectra), (1, 1));
}

#[test]
fn the_better_of_two_rows_wins_and_a_tie_is_a_problem() {
    let table = "scan\tpeptide\tq\n7\tAAK\t0.005\n7\tPEPK\t0.001\n8\tPEIK\t0\n8\tPELK\t0\n";
    let mut items = annotate(table, &mzml(), "run.mzML").unwrap();
    assert_problem(&items[1], "several peptides");
    assert_eq!(as_entry(items.remove(0)).peptide, "PEPK");
}

#[test]
fn a_table_from_another_run_annotates_nothing() {
    let table = "scan\tpeptide\tcharge\tprecursor_mz\tq\n7\tAAK\t2\t700\t0\n8\tAAK\t3\t310.65\t0\n9\tAAK\t2\t310.65\t0\n";
    let items = annotate(table, &mzml(), "run.mzML").unwrap();
    assert_eq!(items.len(), 3);
    for (item, line) in items.iter().zip(2..) {
        assert_problem(item, &format!("table, line {line}: run.mzML has no spectrum"));
    }
}

#[test]
fn a_table_that_may_be_cut_in_its_last_cell_is_refused() {
    let table = "scan\tpeptide\tq\n7\tPEPK\t0.85\n";
    for length in table.find("0.85").unwrap()..table.len() {
        let error = annotate(&table[..length], MGF, "run.mgf").unwrap_err().to_string();
        assert!(error.contains("may be cut off"), "{error}");
    }
    assert!(annotate(table, MGF, "run.mgf").is_ok());
}

#[test]
fn a_cut_is_never_skipped_for_want_of_q_values() {
    for (table, reason) in [
        ("scan\tpeptide\n7\tPEPK\n", "no column has q-values"),
        ("scan\tpeptide\tq\n7\tPEPK\tlow\n", "line 2: \"low\" in the column \"q\" is not a number"),
        ("scan\tq\tpeptide\tcharge\n7\t0\tPEP", "truncated"),
        ("peptide\tq\nPEPK\t0\n", "no column names the spectrum"),
        ("", "no table"),
    ] {
        let error = annotate(table, MGF, "run.mgf").unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
    assert!(unchecked_table(&b"scan\tpeptide\n7\tPEPK\n"[..], None).is_ok());
}
