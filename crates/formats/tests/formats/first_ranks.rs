//! Only first-ranked targets are saved, however a file says which those are.

use spectramesh_formats::Identifications;

use crate::scenes::{deposit, deposit_with, peptide_number, run_of, spectrum, with_columns};

fn mztab(columns: &str, marks: [&str; 2]) -> String {
    format!(
        "MTD~ms_run[1]-location~file:///run.mgf\nPSH~sequence~accession~spectra_ref~{columns}\n\
         PSM~DEFTYK~null~ms_run[1]:index=0~{}\nPSM~LTEFVAK~null~ms_run[1]:index=1~{}\n",
        marks[0], marks[1]
    )
}

#[test]
fn an_mztabs_decoys_are_known_in_a_column_of_any_scope() {
    let run = run_of(&["DEFTYK", "LTEFVAK"]);
    let of = |scope| format!("opt_{scope}_cv_MS:1002217_decoy_peptide");
    for (columns, marks) in [
        (of("ms_run[1]"), ["0", "1"]),
        (of("assay[12]"), ["0", "1"]),
        (format!("{}~{}", of("ms_run[2]"), of("ms_run[1]")), ["null~0", "0~1"]),
        ("opt_global_target_decoy".into(), ["target+decoy", "decoy"]),
    ] {
        deposit(&mztab(&columns, marks), &run).saves(&["DEFTYK", "decoy"]);
    }
    deposit(&mztab("opt_ms_run[1]_rank", ["1", "2"]), &run).saves(&["DEFTYK"]);
    let unknown = mztab("opt_global_decoy_hit", ["0", "1"]);
    deposit(&unknown, &run).fails("may mark decoys");
    deposit_with(&unknown, &run, "run.mgf", with_columns(&["decoy=opt_global_decoy_hit"]))
        .saves(&["DEFTYK", "decoy"]);
}

/// Each hit is a rank and a peptide of the first scan.
fn pepxml(hits: &[(u8, &str)]) -> String {
    let hits = String::from_iter(hits.iter().map(|(rank, peptide)| {
        format!(r#"<search_hit hit_rank="{rank}" peptide="{peptide}"></search_hit>"#)
    }));
    format!(
        r#"<msms_pipeline_analysis><spectrum_query start_scan="1">{hits}</spectrum_query></msms_pipeline_analysis>"#
    )
}

#[test]
fn a_choice_of_columns_that_xml_cannot_obey_is_an_error() {
    let (pepxml, run) = (pepxml(&[(1, "DEFTYK")]), run_of(&["DEFTYK"]));
    let with = |table, choice| deposit_with(table, &run, "run.mgf", with_columns(&[choice]));
    for table in [&*pepxml, "<MzIdentML></MzIdentML>"] {
        for choice in ["q_value=rescored", "decoy=none", "calculated_mass=other"] {
            with(table, choice).fails(&format!("--column {choice}"));
        }
    }
    for choice in ["calculated_mass=none", "observed_modifications=none"] {
        with(&pepxml, choice).saves(&["DEFTYK"]);
    }
}

#[test]
fn where_ranks_count_from_zero_one_is_the_second() {
    let run = run_of(&["DEFTYK", "LTEFVAK", "AGLQFPVGR"]);
    let mut rows = [
        "1~DEFTYK~0~0.005\n",
        "1~EDFTYK~1~0.001\n",
        "2~LTEFVAK~0~0.2\n",
        "2~TLEFVAK~1~0.001\n",
        "3~GALQFPVGR~1~0.001\n",
    ];
    for _ in 0..2 {
        let table = format!("scan~peptide~rank~q-value\n{}", rows.concat()).replace('~', "\t");
        let mut rules = with_columns(&[]);
        rules.max_q = Some(0.01);
        deposit_with(&table, &run, "run.mgf", rules).saves(&["DEFTYK"]);
        let read = Identifications::read(table.as_bytes(), "table", Some(0.01)).unwrap();
        assert_eq!((read.summary().matches, read.summary().lowest_q), (2, Some(0.005)));
        rows.reverse();
    }
    deposit(&pepxml(&[(0, "DEFTYK"), (1, "EDFTYK")]), &run).saves(&["DEFTYK"]);
}

#[test]
fn a_rank_of_zero_takes_nothing_from_another_run_or_without_a_rival() {
    let run = run_of(&["DEFTYK", "LTEFVAK"]);
    let table = "run~scan~peptide~rank\nother~1~AAK~0\nother~1~EEK~1\n\
                 run~1~DEFTYK~1\nrun~2~LTEFVAK~0\n";
    deposit(table, &run).saves(&["DEFTYK", "LTEFVAK"]);
}

/// Each row is an id, a scan and a peptide.
fn pin<'a>(rows: impl IntoIterator<Item = (&'a str, u64, &'a str)>) -> String {
    let rows = rows.into_iter().map(|(id, scan, it)| format!("{id}~1~{scan}~-.{it}.-~P1\n"));
    format!("SpecId~Label~ScanNr~Peptide~Proteins\n{}", String::from_iter(rows))
}

#[test]
fn the_last_number_of_a_title_is_no_rank() {
    // With 3, one title has its own scan just where an engine's id has it.
    for amount in [200, 3] {
        let rows = [1, 2, 3, 4].map(|it| (format!("HeLa_{amount}_2_{it}"), it, peptide_number(it)));
        let run = String::from_iter(rows.iter().map(|(title, scan, peptide)| {
            spectrum(&format!("TITLE={title}\nSCANS={scan}"), peptide)
        }));
        let table = pin(rows.iter().map(|(title, scan, peptide)| (&**title, *scan, &**peptide)));
        deposit(&table, &run).saves(&rows.map(|it| it.2));
    }
}

#[test]
fn the_last_number_of_an_engines_id_is_a_rank_whatever_the_rows_around_it() {
    let run = run_of(&["DEFTYK", "LTEFVAK"]);
    for scans in [[1, 1, 2], [7, 7, 8], [7, 8, 9]] {
        let table = pin([
            ("run_1_2_2", scans[0], "EDFTYK"),
            ("run_1_2_1", scans[1], "DEFTYK"),
            ("run_2_2_2", scans[2], "TLEFVAK"),
        ]);
        deposit(&table, &run).saves(&["DEFTYK"]);
    }
}

#[test]
fn a_runner_up_does_not_take_the_place_of_a_match_that_is_left_out() {
    let others = Vec::from_iter((0..4).map(peptide_number));
    let rows = String::from_iter(
        others.iter().zip(1..).map(|(it, scan)| format!("{scan}~{it}~0~1e-15\n")),
    );
    let run = run_of(&[&others[..], &["LVTDELGEFAK".to_owned()]].concat());
    for q_value in [0.008, 0.0] {
        let table = format!(
            "scan~peptide~q~SpecEValue\n{rows}5~LVTNELGEFAK~0~1e-15\n5~LVTDLEGEFAK~{q_value}~1e-10\n"
        );
        let outcome = deposit(&table, &run);
        assert_eq!(outcome.peptides, others);
        assert!(outcome.left_out[1].contains("has a better match"), "{outcome:?}");
    }
}

#[test]
fn the_best_sequence_of_a_scan_that_maxquant_did_not_identify_is_left_out() {
    let table = "Raw file~Scan number~Identified~Sequence~Modified sequence\n\
                 run~1~+~DEFTYK~_DEFTYK_\nrun~2~-~LTEFVAK~_LTEFVAK_\n";
    deposit(table, &run_of(&["DEFTYK", "LTEFVAK"])).saves(&["DEFTYK"]);
}

#[test]
fn the_blank_by_which_maxquant_2_rejects_a_scan_is_obeyed() {
    let table = "Raw file~Scan number~Identified~Sequence~Modified sequence\n\
                 run~1~+~DEFTYK~_DEFTYK_\nrun~2~~LTEFVAK~_LTEFVAK_\n";
    deposit(table, &run_of(&["DEFTYK", "LTEFVAK"])).saves(&["DEFTYK"]);
}

#[test]
fn a_column_of_targets_is_asked_about_in_any_scope() {
    let run = run_of(&["DEFTYK", "LTEFVAK"]);
    for column in ["opt_global_is_target", "opt_ms_run[1]_target", "opt_global_label"] {
        let table = mztab(column, ["true", "false"]);
        deposit(&table, &run).fails("may mark decoys");
        deposit_with(&table, &run, "run.mgf", with_columns(&[&format!("label={column}")]))
            .saves(&["DEFTYK", "decoy"]);
    }
}

#[test]
fn a_stray_rank_of_zero_does_not_drop_the_rest_of_its_run() {
    let peptides = ["DEFTYK", "LTEFVAK", "AGLQFPVGR"];
    let table = "scan~peptide~rank\n1~DEFTYK~1\n2~LTEFVAK~1\n3~AGLQFPVGR~1\n1~DEFTYK~0\n";
    deposit(table, &run_of(&peptides)).fails("--column rank=none");
    deposit_with(table, &run_of(&peptides), "run.mgf", with_columns(&["rank=none"]))
        .saves(&peptides);
}

/// Its `ScanNr` counts the rows. Each row is an id, a label, a score and a peptide.
fn scored_pin(rows: &[(String, i8, u8, String)]) -> String {
    let rows = rows.iter().zip(1..).map(|((id, label, score, it), nth)| {
        format!("{id}\t{label}\t{nth}\t{score}\t-.{it}.-\tP1\n")
    });
    format!("SpecId\tLabel\tScanNr\tXcorr\tPeptide\tProteins\n{}", String::from_iter(rows))
}

/// Ten good targets, a decoy, and two poor targets at q = 2/12.
fn label_and_score(scan: u64) -> (i8, u8) {
    match scan {
        ..=10 => (1, 9),
        11 => (-1, 5),
        _ => (1, 2),
    }
}

#[test]
fn later_ranks_stay_out_of_the_estimate_if_a_pin_counts_its_rows() {
    let peptides = Vec::from_iter((1..=13).map(peptide_number));
    let mut rows = Vec::new();
    for (scan, peptide) in (1..).zip(&peptides) {
        let (label, score) = label_and_score(scan);
        rows.push((format!("run_{scan}_2_1"), label, score, peptide.clone()));
        if scan <= 10 {
            rows.push((format!("run_{scan}_2_2"), 1, 8, peptide_number(100 + scan)));
        }
    }
    let (table, mut rules) = (scored_pin(&rows), with_columns(&[]));
    rules.max_q = Some(0.11);
    deposit_with(&table, &run_of(&peptides), "run.mgf", rules).saves(&peptides[..10]);
    let read = Identifications::read(table.as_bytes(), "table", Some(0.11)).unwrap();
    assert_eq!((read.summary().matches, read.summary().passing), (13, 10));
}

#[test]
fn rows_that_titles_confirm_are_in_the_estimate() {
    let rows = Vec::from_iter((1..=13).map(|scan| {
        let (label, score) = label_and_score(scan);
        (format!("HeLa_200_2_{scan}"), label, score, peptide_number(scan))
    }));
    let run = String::from_iter(rows.iter().zip(1..).map(|((title, .., peptide), scan)| {
        spectrum(&format!("TITLE={title}\nSCANS={scan}"), peptide)
    }));
    let mut rules = with_columns(&[]);
    rules.max_q = Some(0.11);
    deposit_with(&scored_pin(&rows), &run, "run.mgf", rules)
        .saves(&Vec::from_iter((1..=10).map(peptide_number)));
}

#[test]
fn another_sequence_that_ties_with_an_incomplete_match_is_left_out_too() {
    let others = Vec::from_iter((0..4).map(peptide_number));
    let rows =
        String::from_iter(others.iter().zip(1..).map(|(it, scan)| format!("{scan}~{it}~0\n")));
    let run = run_of(&[&others[..], &["LVTDELGEFAK".to_owned()]].concat());
    let with =
        |[a, b]: [&str; 2]| deposit(&format!("scan~peptide~q\n{rows}5~{a}~0\n5~{b}~0\n"), &run);
    for tie in [["LVTNELGEFAK", "LVTDLEGEFAK"], ["LVTDLEGEFAK", "LVTNELGEFAK"]] {
        let outcome = with(tie);
        outcome.saves(&others);
        assert!(outcome.left_out.iter().any(|it| it.contains("ties with")), "{outcome:?}");
    }
    let complete = "LVTN[Deamidated]ELGEFAK";
    with(["LVTNELGEFAK", complete]).saves(&[&others[..], &[complete.to_owned()]].concat());
}
