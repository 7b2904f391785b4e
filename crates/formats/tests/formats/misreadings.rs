//! Files that were once saved under a wrong peptide, or refused although they are sound.

use spectramesh_formats::{Peptide, Readers, TableRules, read_library_as};

use crate::scenes::{deposit, deposit_with, mass, mz, peptide_number, run_of, spectrum};
use crate::{any_mass, as_entry, spectra};

/// A spelling, its peptide, and what 0.3.0 made of it.
const SPELLINGS: [[&str; 3]; 10] = [
    ["M[+58.005480]DEFTYK", "[Acetyl]-M[Oxidation]DEFTYK", "[Carboxymethyl]-MDEFTYK"],
    ["C[+99.032029]DEFTYK", "[Acetyl]-C[Carbamidomethyl]DEFTYK", "C[+99.032029]DEFTYK"],
    ["K[+112.05243]STGGR", "[Propionyl]-K[Propionyl]STGGR", "K[Delta:H(8)C(6)O(2)]STGGR"],
    ["K[+280.189926]STGGR", "[mTRAQ]-K[mTRAQ]STGGR", "K[+280.189926]STGGR"],
    ["C[+58.005480]DEFTYK", "C[Carboxymethyl]DEFTYK", "C[Carboxymethyl]DEFTYK"],
    ["_S[Acetyl (Protein N-term)]DEFTYK_", "[Acetyl]-SDEFTYK", "S[Acetyl]DEFTYK"],
    ["K[Dimethyl@Any_N-term]DEFTYR", "[Dimethyl]-KDEFTYR", "K[Dimethyl]DEFTYR"],
    ["DEFTYK[Methyl (C-term)]", "DEFTYK-[Methyl]", "DEFTYK[Methyl]"],
    ["(K)DEFTYK(A)", "DEFTYK", "[Lys-loss]-DEFTYK[A]"],
    ["(R)DEFTYM(O)K(K)", "DEFTYM[Oxidation]K", "[R]-DEFTYM[Oxidation]K[Lys-loss]"],
];

fn in_libraries(text: &str, readers: Readers) -> [String; 3] {
    [
        format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2+\nSEQ={text}\n200.1 5\nEND IONS\n"),
        format!("Name: {text}/2\nPrecursorMZ: 500\nNum peaks: 1\n200.1 5\n\n"),
        format!(
            "PrecursorMz\tModifiedPeptide\tPrecursorCharge\tProductMz\tLibraryIntensity\n\
             500\t{text}\t2\t200.1\t5\n"
        ),
    ]
    .map(|file| {
        let reader = read_library_as(readers, None, file.as_bytes(), "file").unwrap();
        as_entry(reader.with_rules(any_mass()).next().unwrap()).peptide
    })
}

#[test]
fn a_terminus_gets_its_own_modification_in_every_format() {
    for [text, right, earlier] in SPELLINGS {
        assert_eq!(in_libraries(text, Readers::Current), [right; 3]);
        assert_eq!(in_libraries(text, Readers::Of030), [earlier; 3]);
        deposit(&format!("scan~peptide\n1~{text}\n"), &run_of(&[right])).saves(&[right]);
        for stored in [right, earlier] {
            assert_eq!(Peptide::parse(stored).unwrap().proforma(), stored);
        }
    }
}

#[test]
fn silac_names_no_particular_label() {
    assert_eq!(in_libraries("PEPK(SILAC)", Readers::Current), ["PEPK[SILAC]"; 3]);
    assert_eq!(in_libraries("PEPK(SILAC label)", Readers::Current), ["PEPK[SILAC label]"; 3]);
    assert_eq!(in_libraries("PEPK(SILAC)", Readers::Of030), ["PEPK[Label:13C(1)2H(3)]"; 3]);
}

#[test]
fn two_charges_in_an_mgf_mean_an_unknown_one() {
    for (head, charge) in [
        ("PEPMASS=582.3 9000 2+\nCHARGE=3+", None),
        ("CHARGE=3+\nPEPMASS=582.3 9000 2+", None),
        ("PEPMASS=582.3 9000 2+\nCHARGE=2+", Some(2)),
        ("PEPMASS=582.3 9000 2+", Some(2)),
    ] {
        assert_eq!(spectra(format!("BEGIN IONS\n{head}\n200.1 5\nEND IONS\n"))[0].charge, charge);
    }
}

#[test]
fn a_match_whose_ions_show_a_small_shift_is_not_saved() {
    for (label, measured, words) in [
        ("LVELNGTEFAK", "LVELN[Deamidated]GTEFAK", "a deamidation"),
        ("SLCGVECFTDLAK", "SLC[-1.0078]GVEC[-1.0078]FTDLAK", "a disulfide"),
        ("SLGK[170]VEFTDLR", "SLGK[Trimethyl]VEFTDLR", "Trimethyl in place of Acetyl"),
        ("SLGK[+28]VEFTDLR", "SLGK[Formyl]VEFTDLR", "Formyl in place of Dimethyl"),
    ] {
        let table = format!("scan~peptide\n1~{label}\n");
        deposit(&table, &run_of(&[measured])).fails(words);
        let named = Peptide::parse(label).unwrap().into_proforma();
        for steps in [-2.0, 0.0, 1.0] {
            let head = format!("SCANS=1\nPEPMASS={}", mz(label) + steps * 1.00335 / 2.0);
            deposit(&table, &spectrum(&head, label)).saves(&[&named]);
        }
    }
}

/// A search of twenty peptides whose masses are all `ppm` off. The first is off by `shift` too.
fn is_saved_by_fragpipe(shift: f64, ppm: f64) -> bool {
    let mut table = "Spectrum~Peptide~Assigned Modifications~Delta Mass\n".to_owned();
    let mut run = String::new();
    for scan in 101..121 {
        let peptide = if scan == 101 { "DAFLGSFLYEYSR".into() } else { peptide_number(scan) };
        let delta = f64::from(scan == 101) * shift + mass(&peptide) * ppm * 1e-6;
        table += &format!("run.{scan}.{scan}.2~{peptide}~~{delta:.4}\n");
        let head = format!("SCANS={scan}\nPEPMASS={}", mz(&peptide) + delta / 2.0);
        run += &spectrum(&head, &peptide);
    }
    let saved = deposit(&table, &run).indexes;
    assert!(saved.len() >= 19);
    saved.contains(&0)
}

#[test]
fn a_delta_mass_is_judged_by_its_runs_bias_and_is_never_two_isotopes_down() {
    for ppm in [-9.0, 0.0, 9.0] {
        for (shift, is_isotope) in
            [(1.0034, true), (-1.0034, true), (0.984, false), (-2.0156, false)]
        {
            assert_eq!(is_saved_by_fragpipe(shift, ppm), is_isotope, "{shift} at {ppm} ppm");
        }
    }
}

#[test]
fn a_time_of_day_is_no_scan() {
    let times = (20..40).flat_map(|minute| (20..40).map(move |second| (minute, second)));
    let titled =
        |(minute, second)| spectrum(&format!("TITLE=HeLa_14.{minute}.{second}"), "LVNELTEFAK");
    let (run, rules) = (
        String::from_iter(times.map(titled)),
        TableRules { skips_ions: true, ..Default::default() },
    );
    deposit_with("scan~peptide\n30~AFETLENVLK\n", &run, "run.mgf", rules.clone()).fails("30");
    let by_title =
        deposit_with("title~peptide\nHeLa_14.30.30~LVNELTEFAK\n", &run, "run.mgf", rules);
    by_title.saves(&["LVNELTEFAK"]);
}

#[test]
fn a_name_in_words_does_not_vouch_for_a_searchs_decoys() {
    let passes = |name: &str| {
        let row =
            |scan| format!("{scan}\tPEPK\t{scan}\t{}\n", if scan == 50 { name } else { "P1" });
        let table = String::from_iter((1..=300).map(row));
        crate::unchecked_table(format!("scan\tpeptide\te-value\tprotein\n{table}"), Some(0.01))
            .is_ok()
    };
    for name in ["Decoy_receptor_3", "DECOY_RECEPTOR_3", "TNF_decoy", "Random_coil_1", "Rev_1#2"] {
        assert!(!passes(name), "{name}");
    }
    for name in ["DECOY_P1", "decoy_P02769", "rev_sp|P1|A_B", "XXX_P1", "REV__P1", "#DECOY#P1"] {
        assert!(passes(name), "{name}");
    }
}

#[test]
fn a_scan_may_follow_the_number_of_its_raw_file() {
    let run = spectrum("SCANS[0]=1201", "LVNELTEFAK");
    deposit("scan~peptide\n1201~LVNELTEFAK\n", &run).saves(&["LVNELTEFAK"]);
}

#[test]
fn an_engine_may_number_a_waters_run_by_its_places() {
    let peptides = ["LVNELTEFAK", "HLVDEPQNLIK", "DAFLGSFLYEYSR", "LGEYGFQNALIVR"];
    let (mut run, mut table) = (String::new(), "scan~peptide~precursor_mz\n".to_owned());
    for (place, peptide) in peptides.into_iter().enumerate() {
        let title = format!("TITLE=function={} process=0 scan={}", 2 + place % 2, 1 + place / 2);
        run += &spectrum(&title, peptide);
        table += &format!("{}~{peptide}~{}\n", place + 1, mz(peptide));
    }
    deposit(&table, &run).saves(&peptides);
}

#[test]
fn a_second_column_of_proteins_takes_no_target_away() {
    let peptides = ["DEFTYK", "LVNELTEFAK"];
    for (cells, second) in [
        ("P03366~Reverse_transcriptase~P03366", "LVNELTEFAK"),
        ("Q9SE43~REV_ARATH~Q9SE43", "LVNELTEFAK"),
        ("DECOY_P1;P2~Pol~DECOY_P1", "LVNELTEFAK"),
        ("DECOY_123;456~Pol~456", "LVNELTEFAK"),
        ("P1;P2~Pol~DECOY_P1;DECOY_P2", "decoy"),
        ("GAPDH~REV_GAPDH~GAPDH", "decoy"),
    ] {
        let table = format!(
            "scan~peptide~q-value~proteins~protein name~accession\n\
             1~DEFTYK~0.001~P9~Gag~P9\n2~LVNELTEFAK~0.001~{cells}\n"
        );
        deposit(&table, &run_of(&peptides)).saves(&["DEFTYK", second]);
    }
}

#[test]
fn proteins_that_contradict_each_other_are_blamed_on_their_row() {
    let table = "scan~peptide~q-value~protein~protein name\n1~DEFTYK~0.001~P1~DECOY_Q7\n";
    deposit(table, &run_of(&["DEFTYK"])).fails("line 2 of the table");
}

#[test]
fn a_fault_that_two_rows_repeat_is_still_named() {
    let row = "1~DEFTYK~0.001~P1~DECOY_Q7\n";
    let table = format!("scan~peptide~q-value~protein~protein name\n{row}{row}");
    deposit(&table, &run_of(&["DEFTYK"])).fails("line 2 of the table");
}

#[test]
fn a_listed_site_must_have_the_residue_that_it_names() {
    let peptide = "SVTS[Phospho]ELGEFAK";
    let with = |site| {
        let table = format!("scan~peptide~modifications\n1~SVTSELGEFAK~{site}(79.9663)\n");
        deposit(&table, &run_of(&[peptide]))
    };
    with("4S").saves(&[peptide]);
    for site in ["3S", "0S", "12K"] {
        with(site).fails(site);
    }
}

#[test]
fn an_mzidentmls_site_must_have_a_residue_that_it_names() {
    let with = |location: u8, residues: &str, peptide: &str| {
        let table = format!(
            r#"<MzIdentML><Peptide id="p"><PeptideSequence>LVTSELGEFAK</PeptideSequence>
            <Modification location="{location}" residues="{residues}" monoisotopicMassDelta="42.010565"/>
            </Peptide><SpectrumIdentificationResult spectrumID="index=0">
            <SpectrumIdentificationItem chargeState="2" peptide_ref="p"></SpectrumIdentificationItem>
            </SpectrumIdentificationResult></MzIdentML>"#
        );
        deposit(&table, &run_of(&[peptide]))
    };
    let (inner, terminal) = ("LVTS[Acetyl]ELGEFAK", "[Acetyl]-LVTSELGEFAK");
    for residues in ["S", "T S", "ST", ".", "", "X", "N-term"] {
        with(4, residues, inner).saves(&[inner]);
    }
    with(0, "M", terminal).saves(&[terminal]);
    with(3, "S", inner).fails("S at 3");
}

#[test]
fn any_capital_or_a_stop_may_be_a_flank() {
    for text in ["(K)DEFTYK(X)", "(U)DEFTYK(A)", "(K)DEFTYK(*)"] {
        assert_eq!(in_libraries(text, Readers::Current), ["DEFTYK"; 3]);
    }
    let charged = spectramesh_formats::Peptide::in_table("(K)DEFTYK(A)2").unwrap();
    assert_eq!((charged.proforma(), charged.charge()), ("DEFTYK", Some(2)));
}
