//! Telling a run's own table from another run's.

use std::io::Cursor;

use spectramesh_formats::Identifications;

/// Each spectrum is PEPK's, and has one of these lines to name it.
fn is_refused(table: &str, names: &[&str]) -> bool {
    let spectrum =
        |name| format!("BEGIN IONS\n{name}\nPEPMASS=235.634\nCHARGE=2+\n200 5\nEND IONS\n");
    let run = Cursor::new(String::from_iter(names.iter().map(spectrum)));
    let table = table.replace(',', "\t");
    let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
    let mut items = table.annotate(run, "run.mgf").unwrap();
    assert_eq!(items.by_ref().flatten().count(), 1);
    items.check_table_is_of_run().is_err()
}

#[test]
fn a_title_contradicts_its_row_even_if_it_ends_in_a_doubtful_number() {
    let table = "title,peptide,mz\nwell1.1.1,PEPK,235.634\nwell2.1.1,AAK,500\nwell3.1.1,EEK,600\n";
    assert!(is_refused(table, &["TITLE=well1.1.1", "TITLE=well2.1.1", "TITLE=well3.1.1"]));
}

#[test]
fn the_further_matches_of_a_chimeric_spectrum_do_not_count_against_its_table() {
    let chimeric = "scan,peptide,charge\n1,PEPK,2\n1,AAK,3\n1,EEK,4\n";
    let scans = ["SCANS=1", "SCANS=2", "SCANS=3"];
    assert!(!is_refused(chimeric, &scans));
    assert!(is_refused(&chimeric.replace("1,A", "2,A").replace("1,E", "3,E"), &scans));
}

#[test]
fn only_matches_in_the_isolation_window_are_taken_for_chimeric() {
    let table = |others| format!("scan,peptide,mz\n1,PEPK,235.634\n{others}");
    assert!(!is_refused(&table("1,AAK,225\n1,EEK,245\n1,DDK,255\n"), &["SCANS=1"]));
    assert!(is_refused(&table("1,AAK,500\n1,EEK,600\n"), &["SCANS=1"]));
}

#[test]
fn a_peptide_shows_its_window_if_the_table_states_no_precursor() {
    let table = |other| format!("scan,peptide,charge\n1,PEPK,2\n1,{other},3\n2,{other},3\n");
    assert!(!is_refused(&table("PEPEAK"), &["SCANS=1", "SCANS=2"]));
    assert!(is_refused(&table("PEPTIDEPEPTIDEK"), &["SCANS=1", "SCANS=2"]));
}
