//! Telling a run's own table from another run's.

use std::io::Cursor;

use spectramesh_formats::{Identifications, PeptideRules};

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

/// Why a table is refused for twenty spectra of PEPK. It has the row `own` for the first ten, and
/// the row `other` for the scans `others`. `#` stands for the scan.
fn objection(header: &str, own: &str, other: &str, others: &[u32]) -> Option<String> {
    objection_with(PeptideRules::default(), 235.634, [header, own, other], others)
}

fn objection_with(
    rules: PeptideRules,
    mz: f64,
    lines: [&str; 3],
    others: &[u32],
) -> Option<String> {
    let [header, own, other] = lines;
    let spectrum = |scan| {
        format!("BEGIN IONS\nTITLE=a.{scan}.{scan}.2\nPEPMASS={mz}\nCHARGE=2+\n200 5\nEND IONS\n")
    };
    let run = Cursor::new(String::from_iter((1..=20).map(spectrum)));
    let rows = (1..=10).map(|scan| (own, scan)).chain(others.iter().map(|&scan| (other, scan)));
    let rows = rows.map(|(row, scan)| row.replace('#', &scan.to_string()) + "\n");
    let table = format!("{header}\n{}", String::from_iter(rows)).replace(',', "\t");
    let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
    let mut items = table.annotate(run, "run.mgf").unwrap().with_rules(rules);
    assert!(items.by_ref().flatten().count() >= 7);
    items.check_table_is_of_run().err().map(|error| error.to_string())
}

#[test]
fn a_table_with_another_runs_rows_is_refused_though_most_are_its_own() {
    let stated = |others| objection("scan,peptide,mz", "#,PEPK,235.634", "#,AAK,500", others);
    assert!(stated(&[1, 2, 3]).unwrap().contains("several runs"));
    assert!(stated(&[11, 12, 13]).is_some());
    assert_eq!(stated(&[1, 12]), None);

    for (header, charge) in [("scan,peptide,q,charge", ",2"), ("scan,peptide,q", "")] {
        let (own, other) =
            (format!("#,PEPK,0{charge}"), format!("#,{}K,0.001{charge}", "W".repeat(12)));
        assert!(objection(header, &own, &other, &[1, 2, 3, 11]).is_some(), "{header}");
    }
}

#[test]
fn distant_rows_that_have_another_explanation_do_not_refuse_a_table() {
    let others = [1, 2, 3, 11];
    let titled_run =
        objection("title,peptide,mz", "a.#.#.2,PEPK,235.634", "b.#.#.2,AAK,500", &others);
    assert_eq!(titled_run, None);
    let wide_window = objection("scan,peptide,mz", "#,PEPK,235.634", "#,AAK,330", &others);
    assert_eq!(wide_window, None);

    let unstated = |other, others| objection("scan,peptide,q,charge", "#,PEPK,0,2", other, others);
    let (open_search, lower_ranks) = ([11, 12, 13], [1, 2, 3]);
    assert_eq!(unstated("#,WWWWK,0,2", &open_search), None);
    assert_eq!(unstated("#,WWWWK,0.001,2", &lower_ranks), None);

    // The second peptide is distant only without its labels.
    let fixed = vec!["TMT6plex@K".parse().unwrap()];
    let lines = ["scan,peptide,q,charge", "#,WWWWR,0,2", "#,KK,0.001,2"];
    let labelled = objection_with(PeptideRules { fixed, any_mass: false }, 460.222, lines, &others);
    assert_eq!(labelled, None);
}

#[test]
fn peptides_of_unknown_mass_vouch_for_a_table_only_if_they_lack_the_same_mass() {
    // Ten labelled peptides grow by a glycine each. Three more rows contradict their spectra.
    let is_refused = |mz_of: fn(usize) -> f64, column: &str| {
        let run = String::from_iter((1..=13).map(|scan| {
            let mz = mz_of(scan);
            format!("BEGIN IONS\nSCANS={scan}\nPEPMASS={mz}\nCHARGE=2+\n200 5\nEND IONS\n")
        }));
        let rows = String::from_iter((1..=13).map(|scan| {
            let label = if scan <= 10 { "[My label]" } else { "" };
            format!("{scan}\t{}K{label}\t{}\n", "G".repeat(scan), mz_of(scan))
        }));
        let table = format!("scan\tpeptide\t{column}\n{rows}");
        let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
        let mut items = table.annotate(Cursor::new(run), "run.mgf").unwrap();
        assert_eq!(items.by_ref().flatten().count(), 10);
        items.check_table_is_of_run().is_err()
    };
    assert!(is_refused(|_| 900.0, "remark"));
    assert!(!is_refused(|_| 900.0, "mz"));
    assert!(!is_refused(|scan| 300.0 + 28.5107 * scan as f64, "remark"));
}

#[test]
fn a_spectrum_that_a_merged_file_lacks_is_no_sign_of_another_run() {
    // The file has ten scans of one run, and the first five of another, whose precursor is `second`.
    let is_refused = |second: f64, further_rows: [u32; 3]| {
        let spectra = || (1..=10).map(|scan| (scan, 500.0)).chain((1..=5).map(|it| (it, second)));
        let run = String::from_iter(spectra().map(|(scan, mz)| {
            format!("BEGIN IONS\nSCANS={scan}\nPEPMASS={mz}\nCHARGE=2+\n200 5\nEND IONS\n")
        }));
        let rows = spectra().chain(further_rows.map(|scan| (scan, 1200.0)));
        let rows = String::from_iter(rows.map(|(scan, mz)| format!("{scan}\tPEPK\t{mz}\n")));
        let table = format!("scan\tpeptide\tmz\n{rows}");
        let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
        let mut items =
            table.annotate(Cursor::new(run), "run.mgf").unwrap().with_rules(crate::any_mass());
        assert_eq!(items.by_ref().flatten().count(), 15);
        items.check_table_is_of_run().is_err()
    };
    assert!(!is_refused(800.0, [6, 7, 8]));
    assert!(is_refused(800.0, [1, 2, 3]), "both runs have these scans");
    assert!(is_refused(510.0, [6, 7, 8]), "it is one run with chimeric spectra");
}

#[test]
fn a_few_repeated_scans_do_not_hide_another_run() {
    let spectra = || (1..=10).map(|scan| (scan, 500)).chain([(1, 800), (2, 800)]);
    let run = String::from_iter(spectra().map(|(scan, mz)| {
        format!("BEGIN IONS\nSCANS={scan}\nPEPMASS={mz}\nCHARGE=2+\n200 5\nEND IONS\n")
    }));
    let rows = spectra().chain([6, 7, 8].map(|scan| (scan, 1200)));
    let rows = String::from_iter(rows.map(|(scan, mz)| format!("{scan}\tPEPK\t{mz}\n")));
    let table = format!("scan\tpeptide\tmz\n{rows}");
    let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
    let mut items =
        table.annotate(Cursor::new(run), "run.mgf").unwrap().with_rules(crate::any_mass());
    assert_eq!(items.by_ref().flatten().count(), 12);
    assert!(items.check_table_is_of_run().is_err());
}
