//! Scan numbers and names that occur more than once.

use std::io::Cursor;

use spectramesh_formats::LibraryItem;

use crate::unchecked_table;

pub fn mgf(spectra: &[(&str, f64)]) -> String {
    let entry = |(title, mz): &(&str, f64)| {
        format!("BEGIN IONS\nTITLE={title}\nPEPMASS={mz}\nCHARGE=2+\n200 1\nEND IONS\n")
    };
    spectra.iter().map(entry).collect()
}

/// Each entry's index and peptide, and each problem.
pub fn annotate(table: &str, run: &str, path: &str) -> String {
    let table = unchecked_table(table, None).unwrap();
    let describe = |item| match item {
        Ok(LibraryItem::Entry(entry)) => format!("{} {}", entry.index, entry.peptide),
        Ok(LibraryItem::Decoy { .. }) => "decoy".to_owned(),
        Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
        Err(problem) => format!("{problem}"),
    };
    match table.annotate(Cursor::new(run), path) {
        Ok(items) => Vec::from_iter(items.map(describe)).join(", "),
        Err(error) => error.to_string(),
    }
}

/// Each run is its path, and the peptide and precursor of its scan 17.
fn pepxml(runs: [(&str, &str, f64); 2]) -> String {
    let runs = runs.map(|(path, peptide, mz)| {
        format!(
            r#"<msms_run_summary base_name="{path}"><spectrum_query spectrum="run.00017.00017.2"
            start_scan="17" assumed_charge="2" precursor_neutral_mass="{}">
            <search_hit peptide="{peptide}"/></spectrum_query></msms_run_summary>"#,
            2.0 * (mz - 1.007_276)
        )
    });
    format!("<msms_pipeline_analysis>{}</msms_pipeline_analysis>", runs.concat())
}

#[test]
fn a_row_gets_the_spectrum_that_fits_it_best_and_not_the_first() {
    let run = mgf(&[("a.17.17.2", 501.3), ("b.17.17.2", 500.0), ("b.18.18.2", 600.0)]);
    for (row, expected) in [
        ("b.17.17.2\t", "1 PEPK"),
        ("b.00017.00017.2\t", "1 PEPK"),
        ("17\t500.0", "1 PEPK"),
        ("17\t", "has several spectra that could be \"17\""),
        ("a.18.18.2\t", "has no spectrum"),
        ("b.17.17.2\t503.5", "has no spectrum"),
        ("renamed.18.18.2\t", "2 PEPK"),
    ] {
        let found = annotate(&format!("spectrum\tmz\tpeptide\n{row}\tPEPK\n"), &run, "all.mgf");
        assert!(found.contains(expected), "{row}: {found}");
    }
}

#[test]
fn runs_of_one_name_are_told_apart_by_their_folders() {
    let run = mgf(&[("scan=17", 500.0)]);
    let tables = [
        pepxml([("D:\\raw\\One\\run", "AAK", 500.0), ("D:\\raw\\Two\\run", "PEPK", 500.0)]),
        "file\tscan\tpeptide\none/run.raw\t17\tAAK\ntwo/run.raw\t17\tPEPK\n".to_owned(),
    ];
    for table in tables {
        assert_eq!(annotate(&table, &run, "/data/one/run.mgf"), "0 AAK");
        assert_eq!(annotate(&table, &run, "two/run.mgf"), "0 PEPK");
        assert!(annotate(&table, &run, "/data/run.mgf").contains("several runs called \"run\""));
    }
}

#[test]
fn a_run_that_is_declared_twice_gives_only_rows_of_the_very_same_precursor() {
    let run = mgf(&[("scan=17", 500.0)]);
    let found = annotate(&pepxml([("run", "AAK", 501.3), ("run", "PEPK", 500.0)]), &run, "run.mgf");
    assert!(found.starts_with("0 PEPK") && found.contains("has no spectrum"), "{found}");
    let searched_twice = pepxml([("run", "PEPK", 500.0), ("run", "PEPK", 500.0)]);
    assert_eq!(annotate(&searched_twice, &run, "run.mgf"), "0 PEPK");
}

/// A PIN whose `ScanNr` counts its rows from 0.
fn counted_pin(rows: &[(&str, &str)]) -> String {
    let row = |((id, peptide), number)| format!("{id}\t1\t{number}\t{peptide}\tP\n");
    let rows: String = rows.iter().copied().zip(0..).map(row).collect();
    format!("SpecId\tLabel\tScanNr\tPeptide\tProteins\n{rows}")
}

#[test]
fn a_row_counter_in_a_pin_does_not_beat_its_ids() {
    let run = mgf(&[("run.1.1.2", 500.0), ("run.2.2.2", 500.0)]);
    for rows in [
        [("run.1.1.2", ".AAK."), ("run.2.2.2", ".EEK.")],
        [("run.1.1.2", "K.AAK.A"), ("run.2.2.2", "K.EEK.A")],
        [("scan=1", "K.AAK.A"), ("scan=2", "K.EEK.A")],
        [("1", ".AAK."), ("2", ".EEK.")],
    ] {
        assert_eq!(annotate(&counted_pin(&rows), &run, "run.mgf"), "0 AAK, 1 EEK", "{rows:?}");
    }
}

#[test]
fn a_row_counter_does_not_stand_in_for_a_title_that_the_run_lacks() {
    let run = mgf(&[("first\nSCANS=1", 500.0), ("second\nSCANS=2", 500.0)]);
    let found = annotate(&counted_pin(&[("second", "AAK"), ("lost", "EEK")]), &run, "run.mgf");
    assert!(found.starts_with("1 AAK, ") && found.contains("has no spectrum"), "{found}");
}

#[test]
fn a_row_counter_in_a_pins_ids_does_not_beat_its_scans() {
    let run = mgf(&[("1\nSCANS=1", 500.0), ("2\nSCANS=0", 500.0)]);
    let table = counted_pin(&[("1", "AAK"), ("2", "EEK")]);
    assert_eq!(annotate(&table, &run, "run.mgf"), "0 EEK, 1 AAK");
}

#[test]
fn a_merged_file_takes_no_row_of_a_run_that_it_lacks_in_any_form_of_title() {
    let run = mgf(&[("a.101.101.2", 500.0), ("c.102.102.2", 600.0)]);
    let read = |first: &str, second: &str| {
        let table = format!("title\tpeptide\n{first} scan=101\tAAK\n{second} scan=102\tEEK\n");
        annotate(&table, &run, "run.mgf")
    };
    assert_eq!(read("a.raw", "c.raw"), "0 AAK, 1 EEK");
    assert_eq!(read("run.raw", "run.raw"), "0 AAK, 1 EEK");
    let found = read("a.raw", "b.raw");
    assert!(found.starts_with("0 AAK, ") && found.contains("has no spectrum"), "{found}");
}
