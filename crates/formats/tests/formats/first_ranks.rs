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
