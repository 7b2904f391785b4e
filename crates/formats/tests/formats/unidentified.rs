//! Spectra that have no accepted match, and the traces of all.

use std::io::Cursor;

use spectra::Trace;
use spectramesh_formats::{
    Identifications, LibraryItem, PeptideRules, Problem, TableRules, mgf, read_library, run_name,
};

fn keeping() -> PeptideRules {
    PeptideRules { keeps_unidentified: true, ..PeptideRules::default() }
}

fn scan(fields: &str) -> String {
    format!("BEGIN IONS\n{}\n244.17 80\nEND IONS\n", fields.replace(' ', "\n"))
}

fn outline(item: Result<LibraryItem, Problem>) -> String {
    match item {
        Ok(LibraryItem::Entry(entry)) => format!("{} {}", entry.index, entry.peptide),
        Ok(LibraryItem::Unidentified { index, spectrum }) => {
            format!("{index} at {} {:?}", spectrum.precursor_mz, spectrum.charge)
        }
        Ok(LibraryItem::Decoy { index }) => format!("{index} decoy"),
        Err(problem) => if problem.fatal { "fatal" } else { "faulty" }.to_owned(),
    }
}

fn kept(file: &str) -> Vec<String> {
    read_library(file.as_bytes(), "run.mgf").unwrap().with_rules(keeping()).map(outline).collect()
}

#[test]
fn a_library_keeps_what_has_no_peptide_or_fails_the_cut_but_no_decoy_and_nothing_faulty() {
    let file = [
        "PEPMASS=309.15 CHARGE=2+ SEQ=PEM(ox)PK",
        "PEPMASS=500.5",
        "PEPMASS=309.1 CHARGE=2+ SEQ=PEM(ox)PK QVALUE=0.5",
        "PEPMASS=500.5 TITLE=DECOY_1",
        "CHARGE=2+",
        "PEPMASS=900 CHARGE=2+ SEQ=PEM(ox)PK",
    ];
    let expected = [
        "0 PEM[Oxidation]PK",
        "1 at 500.5 None",
        "2 at 309.1 Some(2)",
        "3 decoy",
        "faulty",
        "faulty",
    ];
    assert_eq!(kept(&file.map(scan).concat()), expected);
}

#[test]
fn a_run_keeps_the_measured_precursor_of_each_scan_whose_match_is_not_accepted() {
    let run =
        (1..=5).map(|it| scan(&format!("PEPMASS=309.65 CHARGE=2+ SCANS={it} RTINSECONDS={it}.5")));
    let table = "scan\tpeptide\tq\tprotein\n1\tPEM[Oxidation]PK\t0\tP\n2\tPEM[Oxidation]PK\t0.5\tP\n\
                 3\tKPEM[Oxidation]P\t0\trev_P\n4\tWWWWWWWWWK\t0\tP\n";
    let rules = TableRules {
        max_q: Some(0.01),
        skips_ions: true,
        peptides: keeping(),
        ..TableRules::default()
    };
    let table = Identifications::read_with(table.as_bytes(), "run.tsv", rules).unwrap();
    let mut items = table.annotate(Cursor::new(String::from_iter(run)), "run.mgf").unwrap();
    let mut found = Vec::new();
    while let Some(item) = items.next() {
        let Trace { scan, retention_time_s, .. } = items.take_trace().0;
        found.extend(
            item.is_ok().then(|| (outline(item), scan.unwrap(), retention_time_s.unwrap())),
        );
    }
    let unidentified = |scan| (format!("{} at 309.65 Some(2)", scan - 1), scan, scan as f64 + 0.5);
    assert_eq!(found[0], ("0 PEM[Oxidation]PK".into(), 1, 1.5));
    assert_eq!(found[1..], [2, 3, 4, 5].map(unidentified));
}

#[test]
fn precursors_that_cycle_without_charges_are_dia() {
    let run = |cycles: u32, charge: &str| {
        let scans =
            (0..cycles * 8).map(|it| scan(&format!("PEPMASS={}{charge}", 412 + it % 8 * 25)));
        kept(&String::from_iter(scans)).pop().unwrap()
    };
    assert_eq!(run(100, ""), "fatal");
    assert_eq!([run(100, " CHARGE=2+"), run(10, "")], ["799 at 587 Some(2)", "79 at 587 None"]);
}

#[test]
fn a_trace_outlasts_a_conversion_and_changes_no_entry() {
    let id = Some("DECOY_mzspec:PXD000001:a;b:scan:7".to_owned());
    let trace = Trace { id, scan: Some(9), retention_time_s: Some(0.1 + 0.2) };
    let (entry, mut file) = (scan("PEPMASS=309.15 CHARGE=2+ SEQ=PEM(ox)PK"), Vec::new());
    mgf::write_with_trace(&mut file, entry.as_bytes(), &trace).unwrap();
    let mut items = read_library(&file[..], "run.mgf").unwrap();
    assert_eq!(items.next(), read_library(entry.as_bytes(), "run.mgf").unwrap().next());
    assert_eq!(items.take_trace(), trace);
}

#[test]
fn a_run_is_named_by_its_title_or_else_by_its_file() {
    assert_eq!(run_name("Yeast.7.mzML.gz", Some("controllerType=0 scan=9")), "Yeast.7");
    assert_eq!(run_name("merged.mgf", Some("Run_B.17.17.2")), "Run_B");
}
