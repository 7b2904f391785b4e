//! What a table says of its own matches: verdicts, scores and differences in mass.

use spectramesh_formats::{PeptideRules, Readers, TableRules};

use crate::scenes::{deposit, deposit_with, mass, peptide_number, run_of, spectrum};

fn by_040() -> TableRules {
    let peptides = PeptideRules { readers: Readers::Of040, ..PeptideRules::default() };
    TableRules { peptides, ..TableRules::default() }
}

#[test]
fn a_match_that_its_table_does_not_validate_is_left_out() {
    let peptides = [1, 2, 3].map(peptide_number);
    let ([a, b, c], run) = (&peptides, run_of(&peptides));
    for (head, more, [best, fair, rejected]) in [
        (
            "Spectrum Scan Number~Sequence~Validation~Identification Charge",
            "~2+",
            ["Confident", "Doubtful", "Not Validated"],
        ),
        ("First Scan~Annotated Sequence~Confidence~Modifications", "~", ["High", "Medium", "Low"]),
        ("scan~peptide~validated", "", ["TRUE", "yes", "FALSE"]),
    ] {
        let table =
            format!("{head}\n1~{a}~{best}{more}\n2~{b}~{fair}{more}\n3~{c}~{rejected}{more}\n");
        deposit(&table, &run).saves(&[a, b]);
    }
    let table = format!("scan~peptide~Validation\n1~{a}~Not Validated\n");
    deposit_with(&table, &run, "run.mgf", by_040()).saves(&[a]);
}

#[test]
fn an_mztabs_declared_score_gives_q_values() {
    let peptides = Vec::from_iter((1..=8).map(peptide_number));
    for (score, sign) in [
        ("MS, MS:1001331, X!Tandem:hyperscore, ", -1),
        ("MS, MS:1002257, Comet:expectation value, ", 1),
        (", , expect, ", 1),
    ] {
        let rows = String::from_iter(peptides.iter().zip(0..).map(|(peptide, place)| {
            let is_decoy = u8::from([5, 6].contains(&place));
            format!("PSM~{peptide}~{}~ms_run[1]:index={place}~{is_decoy}\n", 20 + sign * place)
        }));
        let table = format!(
            "MTD~psm_search_engine_score[1]~[{score}]\nPSH~sequence~search_engine_score[1]~\
             spectra_ref~opt_global_cv_MS:1002217_decoy_peptide\n{rows}"
        );
        let rules = TableRules { max_q: Some(0.25), ..TableRules::default() };
        deposit_with(&table, &run_of(&peptides), "run.mgf", rules).saves(&peptides[..5]);
    }
}

#[test]
fn a_small_shift_that_the_ions_show_is_noticed_in_any_engines_table() {
    let plain = ["LVNELSEFAK", "HLVDEPQNIIK", "DAFLGSFLYEWSK", "LGEYGFANALAVK"];
    let run = run_of(&[plain[0], plain[1], "DAFLGSFLYEWSK-[Amidated]", "LGEYGFANALAVK[+1.9793]"]);
    let rows = String::from_iter(plain.iter().zip(1..).map(|(it, scan)| format!("{scan}~{it}\n")));
    let outcome = deposit(&format!("scan~peptide\n{rows}"), &run);
    outcome.saves(&plain[..2]);
    assert!(outcome.left_out[0].contains("-0.984 Da") && outcome.left_out[1].contains("+1.979 Da"));
    deposit_with(&format!("scan~peptide\n{rows}"), &run, "run.mgf", by_040()).saves(&plain);
}

#[test]
fn sages_difference_in_mass_counts_unless_its_masses_are_those_of_windows() {
    let peptides = [1, 2, 3, 4].map(peptide_number);
    let outcome = |differences: [f64; 4]| {
        let (mut run, mut table) = (
            String::new(),
            "peptide~filename~scannr~expmass~calcmass~charge~spectrum_q\n".to_owned(),
        );
        for ((peptide, difference), scan) in peptides.iter().zip(differences).zip(1..) {
            let measured = mass(peptide) + difference;
            run += &spectrum(
                &format!("SCANS={scan}\nPEPMASS={}", measured / 2.0 + 1.007_276),
                peptide,
            );
            table += &format!("{peptide}~run.mgf~{scan}~{measured}~{}~2~0\n", mass(peptide));
        }
        deposit(&table, &run)
    };
    outcome([0.001, 1.003, -0.984, 1.979]).saves(&peptides[..2]);
    outcome([0.4, 1.3, -0.7, 2.2]).saves(&peptides);
}

#[test]
fn percolators_score_decides_between_matches_of_one_q_value() {
    let table = |first: u8, second: u8| {
        format!(
            "PSMId~score~q-value~peptide\nrun_101_2_1~{first}~0~K.LVTDELGEFAK.A\n\
             run_101_2_2~{second}~0~K.LVTNELGEFAK.A\n"
        )
    };
    let run = spectrum("SCANS=101", "LVTDELGEFAK");
    deposit(&table(3, 1), &run).saves(&["LVTDELGEFAK"]);
    deposit(&table(1, 3), &run).fails("show a deamidation");
}

#[test]
fn a_pins_decoys_count_although_their_ids_are_marked_titles() {
    let peptides = Vec::from_iter((0..20).map(peptide_number));
    let (mut run, mut table) =
        (String::new(), "SpecId~Label~ScanNr~Xcorr~Peptide~Proteins\n".to_owned());
    for (peptide, scan) in peptides.iter().zip(1..) {
        run += &spectrum(&format!("TITLE=run_200_2_{scan}\nSCANS={scan}"), peptide);
        let (mark, label) =
            if scan == 1 || scan > 11 && scan % 2 == 0 { ("decoy_", -1) } else { ("", 1) };
        let score = if (2..=11).contains(&scan) { 5 } else { 1 };
        table += &format!("{mark}run_200_2_{scan}~{label}~{scan}~{score}~-.{peptide}.-~P1\n");
    }
    let rules = TableRules { max_q: Some(0.2), run: Some("run".into()), ..TableRules::default() };
    deposit_with(&table, &run, "run.mgf", rules).saves(&peptides[1..11]);
}

#[test]
fn a_precise_run_tells_a_deamidation_from_an_isotope_peak_by_its_precursor() {
    let (plain, deamidated) = ("LVNELTEFAK", "LVN[Deamidated]ELTEFAK");
    let mut peptides = Vec::from_iter((0..30).map(peptide_number));
    peptides.extend([plain.to_owned(), plain.to_owned()]);
    let rows = peptides.iter().zip(1..).map(|(peptide, scan)| format!("{scan}~{peptide}\n"));
    let table = format!("scan~peptide\n{}", String::from_iter(rows));
    // The run has a bias of 6 ppm. Its ions are an ion trap's, which show no sharp shift.
    let run_with = |spread: f64| {
        let shown = peptides[..31].iter().map(String::as_str).chain([deamidated]);
        String::from_iter(shown.zip(1..).map(|(peptide, scan)| {
            let error = 6.0 + if scan > 30 { 0.0 } else { f64::from(scan % 5 - 2) * spread };
            let measured =
                (mass(peptide) + if scan == 31 { 1.003_35 } else { 0.0 }) * (1.0 + error * 1e-6);
            let exact =
                spectrum(&format!("SCANS={scan}\nPEPMASS={}", measured / 2.0 + 1.007_276), peptide);
            String::from_iter(exact.lines().map(|line| {
                match line.split_once(' ').map(|it| (it.0.parse::<f64>(), it.1)) {
                    Some((Ok(mz), height)) => format!("{} {height}\n", mz + 0.12),
                    _ => format!("{line}\n"),
                }
            }))
        }))
    };
    for skips_ions in [false, true] {
        let rules = TableRules { skips_ions, ..TableRules::default() };
        let outcome = deposit_with(&table, &run_with(1.0), "run.mgf", rules.clone());
        outcome.saves(&peptides[..31]);
        assert!(outcome.left_out[0].contains("a deamidation"), "{outcome:?}");
        deposit_with(&table, &run_with(20.0), "run.mgf", rules).saves(&peptides);
    }
    deposit_with(&table, &run_with(1.0), "run.mgf", by_040()).saves(&peptides);

    // Too few matches to show the run's own errors. The usual ones decide.
    let few = format!("scan~peptide\n31~{plain}\n32~{plain}\n");
    let unbiased = String::from_iter(run_with(1.0).lines().map(|line| {
        match line.strip_prefix("PEPMASS=").map(str::parse::<f64>) {
            Some(Ok(mz)) => format!("PEPMASS={}\n", mz * (1.0 - 6e-6)),
            _ => format!("{line}\n"),
        }
    }));
    deposit_with(&few, &unbiased, "run.mgf", TableRules::default()).saves(&peptides[..31][30..]);
}
