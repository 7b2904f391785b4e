//! Numbers in titles, which may be scans or dates.

use crate::merged_runs::{annotate, mgf};

/// What becomes of one row with this scan. Each spectrum has the charge 2.
fn scan_among(titles: &[impl AsRef<str>], scan: u64) -> String {
    let spectra = Vec::from_iter(titles.iter().map(|title| (title.as_ref(), 500.0)));
    annotate(&format!("scan\tpeptide\n{scan}\tAAK\n"), &mgf(&spectra), "run.mgf")
}

#[test]
fn a_date_in_the_name_of_a_run_is_not_taken_for_a_scan() {
    let run = mgf(&[("a\nSCANS=5", 500.0), ("b\nSCANS=17", 500.0)]);
    for table in [
        "SpecId\tLabel\tScanNr\tPeptide\n2024.05.05.HeLa_17_2_1\t1\t17\tK.AAK.A\n",
        "PSMId\tpeptide\n2024.05.05.HeLa_17_2_1\tK.AAK.A\n",
        "PSMId\tpeptide\n2024.05.05.HeLa_17_2_2\tK.AAK.A\n",
        "PSMId\tpeptide\n2024.05.05 HeLa_17_2_1\tK.AAK.A\n",
        "PSMId\tpeptide\n2024.05.05.HeLa.17.17.2_1\tK.AAK.A\n",
    ] {
        assert_eq!(annotate(table, &run, "2024.05.05.HeLa.mgf"), "1 AAK", "{table}");
    }
}

#[test]
fn a_date_in_a_title_is_not_taken_for_a_scan() {
    for title in ["2024.05.05.HeLa.17.19.2", "2024.05.05.HeLa_17", "2024.05.05.293T_17"] {
        assert!(scan_among(&[title], 5).contains("has no spectrum"), "{title}");
    }
}

#[test]
fn a_title_that_can_be_read_either_way_has_no_scan_and_the_error_says_so() {
    for (title, scan) in [
        ("2024.05.05 HeLa spectrum 17", 5),
        ("2024.05.05.17.19.2", 5),
        ("24.05.05.1_HeLa", 5),
        ("HeLa_2024.11.11", 11),
        ("2024.5.5 HeLa spectrum 17", 5),
        ("24.11.11 HeLa spectrum 17", 11),
        ("HeLa.05.05.24 spectrum 17", 5),
        ("2024.11.11.17.19.2", 11),
        ("2024.11.11.1_HeLa", 11),
        ("HeLa_2024.11.11.2", 11),
        ("HeLa.5.5. spectrum 17", 5),
        ("HeLa_5.24.24", 24),
        ("HeLa_14.30.30", 30),
        ("HeLa_2024_2_1", 2024),
        ("HeLa_24_02_01 spectrum 17", 24),
    ] {
        let outcome = scan_among(&[title], scan);
        assert!(outcome.contains("may be a date"), "{title}: {outcome}");
        let by_title = format!("title\tpeptide\n{title}\tAAK\n");
        assert_eq!(annotate(&by_title, &mgf(&[(title, 500.0)]), "run.mgf"), "0 AAK");

        let converted_again = mgf(&[(&format!("scan={scan}"), 500.0)]);
        let outcome = annotate(&by_title, &converted_again, "run.mgf");
        assert!(outcome.contains("may be a date"), "in the table, {title}: {outcome}");
    }
}

#[test]
fn a_counter_after_a_date_is_not_taken_for_the_charge() {
    let titles = ["HeLa.5.5.1", "HeLa.5.5.2", "HeLa.5.5.3"];
    assert!(scan_among(&titles, 5).contains("may be a date"));
}

#[test]
fn runs_of_every_month_do_not_pass_for_the_scans_of_one() {
    let titles = Vec::from_iter((1..=12).map(|month| format!("2024.{month}.{month}.2")));
    assert!(scan_among(&titles, 5).contains("may be a date"));
}

#[test]
fn the_whole_convention_or_a_long_number_is_a_scan_by_itself() {
    for title in ["a.5.5.2 well_12_2_1", "a.5.5.2.0.dta", "a.5.5.2+", "a_2024.00005.00005"] {
        assert_eq!(scan_among(&["other", title], 5), "1 AAK", "{title}");
    }
}

#[test]
fn the_other_titles_of_a_run_vouch_for_a_doubtful_one() {
    for form in ["a.N.N.", "a.N.N", "a.N.N.dta", "a.N.N.3", "a_2024.N.N.2", "a.N.N.2_1"] {
        let title = |scan: u64| form.replace('N', &scan.to_string());
        assert_eq!(scan_among(&[title(11), title(100)], 11), "0 AAK", "{form}");
        assert_eq!(scan_among(&Vec::from_iter((1..=13).map(title)), 11), "10 AAK", "{form}");
    }
    let titles = Vec::from_iter((1..=13).map(|scan| format!("a_{scan}_2_1")));
    assert_eq!(scan_among(&titles, 11), "10 AAK");

    let run = mgf(&[("scan=11", 500.0), ("scan=100", 500.0)]);
    let table = "title\tpeptide\na_1.11.11\tAAK\na_1.100.100\tEEK\n";
    assert_eq!(annotate(table, &run, "run.mgf"), "0 AAK, 1 EEK");
}

#[test]
fn a_dated_spectrum_does_not_hide_the_real_scan() {
    assert_eq!(scan_among(&["2024.5.5 HeLa spectrum 17", "a.5.5.2"], 5), "1 AAK");
}

#[test]
fn titles_whose_numbers_mostly_differ_are_no_scans() {
    for form in ["HeLa_14.M.S", "HeLa_14.M.S.2"] {
        let title = |second: u32| {
            let [minute, second] = [second / 60, second % 60].map(|it| format!("{it:02}"));
            form.replace('M', &minute).replace('S', &second)
        };
        let titles = Vec::from_iter((13 * 60..3600).map(title));
        assert!(scan_among(&titles, 30).contains("may be a date"), "{form}");

        let rows = String::from_iter(titles.iter().map(|title| format!("{title}\tAAK\n")));
        let (table, run) = (format!("title\tpeptide\n{rows}"), mgf(&[("scan=30", 500.0)]));
        assert!(!annotate(&table, &run, "run.mgf").contains("0 AAK"), "in the table, {form}");
    }
    assert_eq!(scan_among(&["a.5.5.2", "a.6.8.2", "a.9.9.2"], 9), "2 AAK", "merged scans");
    assert_eq!(scan_among(&["a.5.5", "a.6.8", "a.9.11", "a.12.14", "a.100.100"], 5), "0 AAK");
}

#[test]
fn a_place_in_the_file_does_not_stand_in_for_a_doubtful_scan() {
    let table = r#"<msms_pipeline_analysis><msms_run_summary base_name="a_1">
        <spectrum_query spectrum="a_1.00002.00002.2" start_scan="2" assumed_charge="2"
        precursor_neutral_mass="997.9854"><search_result><search_hit hit_rank="1" peptide="AAK"/>
        </search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;
    let isomers = mgf(&[("a_1.2.2.2", 500.0), ("a_1.3.3.2", 500.0)]);
    let outcome = annotate(table, &isomers, "a_1.mgf");
    assert!(outcome.contains("may be a date"), "{outcome}");

    let dated = mgf(&[("2024.2.2 first", 600.0), ("2024.2.2 second", 500.0)]);
    assert_eq!(annotate(table, &dated, "a_1.mgf"), "1 AAK");
}

#[test]
fn a_place_does_not_stand_in_for_a_scan_that_the_run_may_lack() {
    let table = r#"<msms_pipeline_analysis><msms_run_summary base_name="a_1">
        <spectrum_query spectrum="a_1.00002.00002.2" start_scan="2" assumed_charge="2"
        precursor_neutral_mass="997.9854"><search_result><search_hit hit_rank="1" peptide="AAK"/>
        </search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;
    for titles in [["a_1.3.3.2", "a_1.4.4.2"], ["a_1.3.3.3", "a_1.3.3.2"], ["a_3_2_1", "a_4_2_1"]] {
        let outcome = annotate(table, &mgf(&titles.map(|title| (title, 500.0))), "a_1.mgf");
        assert!(outcome.contains("may be a date"), "{titles:?}: {outcome}");
    }

    let titles = Vec::from_iter((1..=10).map(|place| format!("2024.5.5 spectrum {place}")));
    let dated = Vec::from_iter(titles.iter().map(|title| (title.as_str(), 500.0)));
    assert_eq!(annotate(table, &mgf(&dated), "a_1.mgf"), "1 AAK", "no scan has ten titles");
}

#[test]
fn the_early_cycles_of_a_sciex_run_are_found_by_their_places() {
    let table = r#"<msms_pipeline_analysis><msms_run_summary base_name="a_1">
        <spectrum_query start_scan="2" assumed_charge="2" precursor_neutral_mass="997.9854">
        <search_result><search_hit hit_rank="1" peptide="AAK"/></search_result>
        </spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;
    let outcome = |titles: &[String]| {
        let spectra = Vec::from_iter(titles.iter().map(|title| (title.as_str(), 500.0)));
        annotate(table, &mgf(&spectra), "a_1.mgf")
    };
    let mut titles = Vec::from_iter((96..120).map(|cycle| format!("Locus:1.1.1.{cycle}.2")));
    assert_eq!(outcome(&titles), "1 AAK");
    titles.swap(0, 23);
    assert_eq!(outcome(&titles), "1 AAK");

    titles[1] = "a_1.3.3.2".into();
    assert!(outcome(&titles).contains("may be a date"), "they say nothing of another run");
}
