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
fn merged_scans_do_not_hide_the_single_ones() {
    assert_eq!(scan_among(&["a.5.5.2", "a.6.8.2", "a.9.9.2"], 9), "2 AAK");
    assert_eq!(scan_among(&["a.5.5", "a.6.8", "a.9.11", "a.12.14", "a.100.100"], 5), "0 AAK");
}
