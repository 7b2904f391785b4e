//! Holding matches against their spectra, and telling a run's own table from another run's.

use spectramesh_formats::TableRules;

use crate::scenes::{Outcome, deposit, deposit_with, mz, peptide_number, run_of, spectrum};

const OWN: &str = "LVNELTEFAK";
const ISOMER: &str = "AFETLENVLK";

fn peptides(numbers: std::ops::Range<u64>) -> Vec<String> {
    numbers.map(peptide_number).collect()
}

/// A row for each of the peptides, on the scans from `first`.
fn rows(first: usize, peptides: &[String]) -> String {
    peptides.iter().zip(first..).map(|(it, scan)| format!("{scan}~{it}~{}\n", mz(it))).collect()
}

/// With the precursors in the table, and without.
fn both_ways(rows: &str, run: &str) -> [Outcome; 2] {
    ["mz", "note"].map(|column| deposit(&format!("scan~peptide~{column}\n{rows}"), run))
}

fn without_ions() -> TableRules {
    TableRules { skips_ions: true, ..TableRules::default() }
}

#[test]
fn an_entry_has_its_peptides_own_mz_whichever_peak_the_instrument_chose() {
    for (chosen, stated) in
        [(582.8207, 582.8207), (583.3223, 583.3223), (582.33, 582.33), (590.0, 582.319)]
    {
        let run = spectrum(&format!("SCANS=1\nPEPMASS={chosen}"), OWN);
        let outcome = deposit(&format!("scan~peptide~mz\n1~{OWN}~{stated}\n"), &run);
        outcome.saves(&[OWN]);
        assert!((outcome.precursors[0] - 582.318_97).abs() < 2e-5, "{outcome:?}");
    }
    let second = deposit(
        &format!("scan~peptide~mz~charge\n1~{OWN}~388.548~3\n"),
        &spectrum("SCANS=1\nPEPMASS=388.9", OWN),
    );
    assert!((second.precursors[0] - 388.548_41).abs() < 2e-5, "{second:?}");
}

#[test]
fn a_peptide_of_a_rough_or_unknown_mass_keeps_the_measured_mz() {
    let labelled = "LVNELTEFAK[+123.4567]";
    for written in ["LVNELTEFAK[+123]", "LVNELTEFAK[My label]"] {
        let outcome = deposit(&format!("scan~peptide\n1~{written}\n"), &run_of(&[labelled]));
        outcome.saves(&[written]);
        assert_eq!(outcome.precursors, [mz(labelled)]);
    }
}

#[test]
fn another_runs_table_is_refused_whatever_names_its_spectra() {
    let (own, other) = (peptides(0..100), peptides(100..200));
    for outcome in both_ways(&rows(1, &other), &run_of(&own)) {
        outcome.fails("this run's own table");
    }
    let titled =
        |(peptide, place): (&String, u32)| spectrum(&format!("TITLE=well{place}.1.1"), peptide);
    let rows =
        other.iter().zip(0..).map(|(it, place)| format!("well{place}.1.1~{it}~{}\n", mz(it)));
    let table = format!("title~peptide~mz\n{}", String::from_iter(rows));
    deposit(&table, &String::from_iter(own.iter().zip(0..).map(titled)))
        .fails("this run's own table");
}

#[test]
fn no_row_of_a_run_that_a_table_mixes_in_is_saved() {
    let own = peptides(0..20);
    let run = run_of(&[&own[..], &[OWN.to_owned()]].concat());
    // One scan of the file repeats, as in a merged one.
    let repeated = run.clone() + &spectrum("SCANS=1", "WWWWWWWWWWWWWWWWWWWWWWK");
    for (run, others) in [(&run, 0), (&run, 2), (&run, 10), (&repeated, 10)] {
        let others = rows(2, &peptides(100..100 + others)) + &rows(21, &[ISOMER.to_owned()]);
        let [outcome, unstated] = both_ways(&(rows(1, &own) + &others), run);
        assert!(unstated.peptides.iter().all(|it| own.contains(it)), "{unstated:?}");
        assert_eq!(outcome.peptides, own);
        assert!(
            outcome.left_out.last().unwrap().contains("AFETLENVLK on \"21\" is left out: only")
        );
    }
    let four_runs =
        String::from_iter((0..4).map(|run| rows(1, &peptides(20 * run..20 * run + 20))));
    both_ways(&four_runs, &run)[0].fails("several runs");
    assert_eq!(both_ways(&four_runs, &run)[1].peptides, own);
}

#[test]
fn the_further_matches_of_a_spectrum_are_listed_and_do_not_count_against_its_table() {
    let second = |offset: f64| format!("1~AEFVEVTK~{}~0.999\n", mz(OWN) + offset);
    let table = format!(
        "scan~peptide~mz~PeptideProphet probability\n1~{OWN}~{}~1\n{}",
        mz(OWN),
        [4.0, -20.0].map(second).concat()
    );
    let rules = TableRules { max_q: Some(0.01), ..TableRules::default() };
    let outcome = deposit_with(&table, &run_of(&[OWN]), "run.mgf", rules);
    outcome.saves(&[OWN]);
    assert!(outcome.left_out.len() == 2 && outcome.left_out[0].contains("has a better match"));

    let unstated = format!("scan~peptide~charge\n1~AAK~3\n1~{OWN}~2\n1~EEK~4\n1~WWWWK~2\n");
    deposit(&unstated, &run_of(&[OWN])).saves(&[OWN]);
    let beyond_the_window = format!("scan~peptide~mz\n1~{OWN}~582.319\n1~AAK~700\n1~EEK~800\n");
    deposit(&beyond_the_window, &run_of(&[OWN])).fails("2 contradict them");
}

#[test]
fn a_runs_own_table_is_not_refused_for_a_few_faulty_rows() {
    let own = peptides(0..20);
    let unknown = Vec::from_iter(own[..5].iter().map(|it| format!("X{}", &it[1..])));
    let table = unknown.iter().zip(1..).map(|(it, scan)| format!("{scan}~{it}\n"));
    let outcome =
        deposit(&format!("scan~peptide\n{}6~WWK\n", String::from_iter(table)), &run_of(&own));
    assert_eq!((outcome.peptides, outcome.problems.len(), outcome.refusal), (unknown, 1, None));

    // The file merges two runs, and lacks three spectra of the first.
    let second = Vec::from_iter(peptides(20..40).iter().map(|it| "WWWWWWWWWWWW".to_owned() + it));
    for first_scan in [2, 12] {
        let more = second
            .iter()
            .zip(first_scan..)
            .map(|(it, scan)| spectrum(&format!("SCANS={scan}"), it));
        let run = run_of(&own[..17]) + &String::from_iter(more);
        let outcome = &both_ways(&(rows(1, &own) + &rows(first_scan, &second)), &run)[0];
        assert_eq!(
            (outcome.peptides.len(), outcome.problems.len(), &outcome.refusal),
            (37, 3, &None)
        );
    }
}

#[test]
fn peptides_of_unknown_mass_do_not_vouch_for_another_runs_table() {
    let labelled = |peptides: Vec<String>, label| {
        Vec::from_iter(peptides.iter().map(|it| format!("[{label}]-{it}[{label}]")))
    };
    let run = run_of(&labelled(peptides(0..10), "+123.4567"));
    let table = |numbers| {
        let peptides = labelled(peptides(numbers), "My label").into_iter().zip(1..);
        format!(
            "scan~peptide\n{}",
            String::from_iter(peptides.map(|(it, scan)| format!("{scan}~{it}\n")))
        )
    };
    deposit(&table(0..10), &run).saves(&labelled(peptides(0..10), "My label"));
    deposit(&table(10..20), &run).fails("this run's own table");
}

#[test]
fn an_ion_traps_peaks_pass_and_those_of_etd_need_the_flag() {
    let (own, table) = (peptides(0..10), format!("scan~peptide~mz\n{}", rows(1, &peptides(0..10))));
    let shifted = |by: f64| {
        let run = run_of(&own);
        let lines = run.lines().map(|line| {
            match line.split_once(' ').map(|(mz, rest)| (mz.parse::<f64>(), rest)) {
                Some((Ok(mz), rest)) => format!("{} {rest}\n", mz + by),
                _ => format!("{line}\n"),
            }
        });
        String::from_iter(lines)
    };
    deposit(&table, &shifted(0.3)).saves(&own);
    deposit(&table, &shifted(17.03)).fails("--skip-ion-check");
    deposit_with(&table, &shifted(17.03), "run.mgf", without_ions()).saves(&own);
}

#[test]
fn a_time_of_day_or_a_place_does_not_put_a_peptide_on_another_spectrum() {
    for form in ["HeLa_14.M.M", "HeLa_14.M.M.2"] {
        let title = |minute: u32| format!("TITLE={}", form.replace('M', &minute.to_string()));
        let run = String::from_iter((13..60).map(|minute| spectrum(&title(minute), ISOMER)));
        deposit(&format!("scan~peptide\n30~{OWN}\n"), &run).fails("is left out");
        let rows = (13..60).map(|minute| format!("{}~{OWN}\n", &title(minute)["TITLE=".len()..]));
        let table = format!("title~peptide\n{}", String::from_iter(rows));
        assert!(deposit(&table, &spectrum("SCANS=30", ISOMER)).peptides.is_empty(), "{form}");
    }
    let table = r#"<msms_pipeline_analysis><spectrum_query spectrum="a_1.00002.00002.2" start_scan="2"
        assumed_charge="2" precursor_neutral_mass="1162.6234"><search_hit peptide="LVNELTEFAK"/>
        </spectrum_query></msms_pipeline_analysis>"#;
    let run = |titles: [&str; 2], second| {
        spectrum(&format!("TITLE={}", titles[0]), OWN)
            + &spectrum(&format!("TITLE={}", titles[1]), second)
    };
    for titles in [
        ["a_1.2.2.2", "a_1.3.3.2"],
        ["a_1.3.3.2", "a_1.4.4.2"],
        ["a_1.3.3.3", "a_1.3.3.2"],
        ["a_3_2_1", "a_4_2_1"],
    ] {
        deposit(table, &run(titles, ISOMER)).fails("is left out");
        deposit_with(table, &run(titles, ISOMER), "run.mgf", without_ions())
            .fails("has no spectrum");
    }
    for titles in [["2024.2.2 first", "2024.2.2 second"], ["Locus:1.1.1.96.2", "Locus:1.1.1.97.2"]]
    {
        assert_eq!(deposit(table, &run(titles, OWN)).indexes, [1], "{titles:?}");
    }
}

#[test]
fn a_merged_file_takes_no_row_of_a_run_that_it_lacks_and_is_named_after() {
    // Not even its ions may speak for the second row.
    let run = spectrum("TITLE=a.101.101.2", OWN) + &spectrum("TITLE=c.102.102.2", ISOMER);
    let table = format!("title~peptide\na.raw scan=101~{OWN}\nb.raw scan=102~{ISOMER}\n");
    let outcome = deposit_with(&table, &run, "b.mgf", TableRules::default());
    assert_eq!((outcome.indexes, outcome.problems.len()), (vec![0], 1));
}
