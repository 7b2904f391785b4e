use std::collections::BTreeMap;

use api::{Assessment, Hit, QuerySpectrum, SearchRequest, Verdict, Winner};
use formats::Acquisition;
use proptest::prelude::*;
use spectramesh_identify::{
    Proteins, assess, decoy_of, file_warnings, q_values, rate_warnings, search_options,
};

/// y1 to y9 of LVNELTEFAK, and then b2 to b4, from a table of fragment masses.
const IONS: [f64; 12] = [
    147.1128, 218.1499, 365.2183, 494.2609, 595.3086, 708.3927, 837.4353, 951.4782, 1050.5466,
    213.1598, 327.2027, 456.2453,
];

fn query(mz: &[f64]) -> QuerySpectrum {
    let (mz, intensity) = (mz.to_vec(), vec![100.0; mz.len()]);
    QuerySpectrum { id: String::new(), precursor_mz: 582.31897, charge: Some(2), mz, intensity }
}

fn hit(peptide: &str, score: f64) -> Hit {
    let (peptide, lab) = (peptide.to_owned(), "hill".to_owned());
    let (charge, precursor_mz, matched_peaks) = (2, 582.319, 11);
    Hit {
        score,
        peptide,
        charge,
        precursor_mz,
        matched_peaks,
        lab,
        deposit: 1,
        index: 0,
        usi: None,
    }
}

/// The decoy is given the query's own peaks, so that equal hits have equal evidence.
fn compete(query: &QuerySpectrum, hits: &[Hit], decoy_hits: &[Hit]) -> Assessment {
    let options = search_options(&mut SearchRequest::default()).unwrap();
    assess((query, hits), Some((query, decoy_hits)), &options)
}

#[test]
fn a_decoy_keeps_complementary_ions_complementary() {
    // b2, y8, and a remnant of the precursor.
    let decoy = decoy_of(&query(&[213.1598, 951.4782, 582.9])).unwrap();
    assert_eq!(decoy.mz[0], 213.1598);
    assert!((decoy.precursor_mz - 609.3424).abs() < 1e-4);
    assert!((decoy.mz.iter().sum::<f64>() - 2.0 * decoy.precursor_mz).abs() < 1e-3);
    assert_eq!(decoy_of(&QuerySpectrum { charge: None, ..query(&IONS) }), None);
}

#[test]
fn a_mislabelled_entry_loses_to_the_peptide_whose_ions_are_there() {
    let found = compete(&query(&IONS), &[hit("GWGSSHHYYR", 0.95), hit("LVNELTEFAK", 0.6)], &[]);
    let target = found.target.unwrap();
    // y1 lies below the peaks that are scored.
    assert_eq!((target.rank, target.matched_ions, target.margin), (2, 11, 0.55));
    assert!(target.mass_error_ppm.abs() < 0.1);
    assert_eq!((found.verdict, found.unproven_order), (Verdict::Confident, None));
}

#[test]
fn no_ions_are_counted_for_a_label_that_would_take_long_to_weigh() {
    let ions = |label: String| {
        compete(&query(&IONS), &[hit(&label, 0.9)], &[]).target.unwrap().matched_ions
    };
    let around = |middle: &str, times| format!("LVNE{}LTEFAK", middle.repeat(times));
    assert!(ions(around("A", 246)) > 0 && ions(around("A[+1.5]", 32)) > 0);
    for costly in [
        around("A", 247),
        around("A[+1.5]", 33),
        around("A[1|1|1|1]", 9),
        format!("<[+1.5]@G>{}", around("G", 33)),
    ] {
        assert_eq!(ions(costly.clone()), 0, "{costly}");
    }
}

#[test]
fn a_near_isomer_is_a_rival_and_isoleucine_is_not() {
    let with = |rival| compete(&query(&IONS), &[hit("LVNELTEFAK", 0.9), hit(rival, 0.9)], &[]);
    assert_eq!(with("VLNELTEFAK").verdict, Verdict::Weak);
    assert_eq!(with("IVNEITEFAK").verdict, Verdict::Confident);
}

#[test]
fn a_tie_goes_to_the_decoy_and_no_decoy_means_no_confidence() {
    let (query, hits) = (query(&IONS), [hit("LVNELTEFAK", 0.9)]);
    assert_eq!(compete(&query, &hits, &hits).verdict, Verdict::DecoyWon);
    assert!(compete(&query, &[], &hits).winner.unwrap().decoy);
    let alone = assess((&query, &hits), None, &Default::default());
    assert_eq!((alone.verdict, alone.winner), (Verdict::UnknownCharge, None));
}

#[test]
fn a_missing_ion_leaves_its_neighbours_in_any_order() {
    let without_y3_and_y9 =
        Vec::from_iter(IONS.into_iter().filter(|mz| ![365, 1050].contains(&(*mz as i32))));
    let found = compete(&query(&without_y3_and_y9), &[hit("LVNELTEFAK", 0.9)], &[]);
    assert_eq!(found.unproven_order.unwrap(), "(?LV)NELT(?EF)AK");
}

#[test]
fn the_mass_error_allows_for_the_isotope_peak() {
    let query = QuerySpectrum { precursor_mz: (582.31897 + 1.00335) * 1.000_005, ..query(&IONS) };
    let target = compete(&query, &[hit("LVNELTEFAK", 0.9)], &[]).target.unwrap();
    assert_eq!((target.isotope_error, target.mass_error_ppm.round()), (2, 5.0));
}

#[test]
fn a_wide_window_does_not_identify_a_peptide_of_another_mass() {
    let judge = |extra_da: f64, fragment_da: f64, decoy_hits: &[Hit]| {
        let (precursor_da, fragment_da) = (Some(100.0), Some(fragment_da));
        let mut request = SearchRequest { precursor_da, fragment_da, ..Default::default() };
        let options = search_options(&mut request).unwrap();
        let query = QuerySpectrum { precursor_mz: 582.31897 + extra_da / 2.0, ..query(&IONS) };
        let found =
            assess((&query, &[hit("LVNELTEFAK", 0.9)]), Some((&query, decoy_hits)), &options);
        (found.verdict, found.winner.is_some())
    };
    let (oxygen, water) = (15.9949, 18.0106);
    assert_eq!(judge(oxygen, 0.02, &[]), (Verdict::MassMismatch, false));
    assert_eq!(judge(-water, 0.5, &[]), (Verdict::MassMismatch, false));
    assert_eq!(judge(oxygen, 0.02, &[hit("LVNELTEFAK", 0.95)]), (Verdict::DecoyWon, false));
    assert_eq!(judge(1.05, 0.02, &[]), (Verdict::Confident, true));
    // Only an ion trap errs by so much.
    assert_eq!(judge(-1.4, 0.02, &[]), (Verdict::MassMismatch, false));
    assert_eq!(judge(-1.4, 0.5, &[]), (Verdict::Confident, true));
}

#[test]
fn options_that_hide_rivals_are_refused() {
    assert!(search_options(&mut SearchRequest { k: Some(1), ..Default::default() }).is_err());
    assert!(
        search_options(&mut SearchRequest { min_score: Some(0.5), ..Default::default() }).is_err()
    );
}

#[test]
fn many_spectra_of_few_peptides_identify_no_peptide() {
    let winner = |n| Winner {
        peptide: format!("PEP[{}]", n % 5),
        margin: 0.8 + f64::from(n) / 1e6,
        decoy: false,
    };
    let mut winners: Vec<_> = (0..200).map(winner).collect();
    winners[0].margin = 0.29;
    let values = q_values(&winners, 0.01);
    assert_eq!((values[0].q_value, values[0].identified), (0.005, false));
    assert_eq!((values[1].identified, values[1].peptide_q_value), (true, 0.2));
    assert!(!values[1].peptide_identified);
}

proptest! {
    #[test]
    fn a_q_value_is_the_least_rate_of_any_threshold_that_accepts_it(
        drawn in prop::collection::vec((0..12u8, prop::bool::weighted(0.15)), 0..60),
    ) {
        let winner = |(at, &(margin, decoy)): (usize, &(u8, bool))| Winner { peptide: at.to_string(), margin: margin.into(), decoy };
        let winners: Vec<_> = drawn.iter().enumerate().map(winner).collect();
        let above = |floor, decoy| drawn.iter().filter(|each| each.0 >= floor && each.1 == decoy).count() as f64;
        for (&(margin, decoy), values) in drawn.iter().zip(q_values(&winners, 0.01)) {
            let rates = (0..=margin).map(|floor| (2.0 * above(floor, true) + 1.0) / above(floor, false));
            prop_assert_eq!(values.q_value, if decoy { 1.0 } else { rates.fold(1.0, f64::min) });
        }
    }
}

#[test]
fn proteins_are_grouped_by_the_peptides_that_they_share() {
    let fasta = ">part\nAAAK\n>one The first\nMAAAKCC\r\nCKDIDK\n>twin\nDLDKAAAKCCCK*\n\
                 >other\nccckeeek\n>doubtful\nFFFK\n";
    let accepted = ["AAAK", "CCCK", "DLDK", "EEEK", "NNNK"].map(|each| (each.to_owned(), true));
    let mut sequences = BTreeMap::from(accepted);
    sequences.insert("FFFK".to_owned(), false);
    let found = Proteins::infer(fasta.as_bytes(), &sequences).unwrap();

    let names = |places: &[usize]| {
        Vec::from_iter(places.iter().map(|&at| &*found.proteins[at].accession)).join("+")
    };
    let groups: Vec<_> = (found.groups.iter())
        .map(|group| {
            format!(
                "{} [{}] {}",
                names(&group.proteins),
                names(&group.subsets),
                group.unique_sequences
            )
        })
        .collect();
    assert_eq!(groups, ["one+twin [part] 2", "other [] 1"]);
    assert_eq!(found.proteins[1].coverage, 12.0 / 13.0);
    let place = &found.occurrences["DLDK"][0];
    assert_eq!((place.start, place.before, place.after), (10, 'K', '-'));
    let of_an_old_mac = Proteins::infer(fasta.replace('\n', "\r").as_bytes(), &sequences).unwrap();
    assert_eq!(of_an_old_mac.proteins, found.proteins);
    assert!(Proteins::infer("BEGIN IONS\n".as_bytes(), &sequences).is_err());
}

/// All that a run of `count` such spectra is told at 1%.
fn warnings(
    how: Acquisition,
    found: &Assessment,
    count: usize,
    request: &mut SearchRequest,
) -> String {
    let winner = |at: usize| Winner { peptide: at.to_string(), ..found.winner.clone().unwrap() };
    let q_values = q_values(&Vec::from_iter((0..count).map(winner)), 0.01);
    file_warnings(vec![(how, found); count], &search_options(request).unwrap()).concat()
        + &rate_warnings(&q_values, 0.01).concat()
}

#[test]
fn a_run_that_does_not_fit_its_settings_is_told_which_flag_to_use() {
    let advice = |acquisition: Acquisition, ppm: f64, fragment_da: f64| {
        let query = QuerySpectrum { precursor_mz: 582.31897 * (1.0 + ppm / 1e6), ..query(&IONS) };
        let assessment = compete(&query, &[hit("LVNELTEFAK", 0.9)], &[]);
        let mut request = SearchRequest { fragment_da: Some(fragment_da), ..Default::default() };
        warnings(acquisition, &assessment, 100, &mut request)
    };
    let dda = Acquisition { isolation_width: Some(2.0), ..Default::default() };
    let trap = Acquisition { ion_trap: Some(true), ..dda };
    assert_eq!(advice(dda, 3.0, 0.02) + &advice(trap, -3.0, 0.5), "");
    assert!(advice(trap, 0.0, 0.02).contains("--fragment-da 0.5"));
    assert!(advice(Acquisition { profile: Some(true), ..dda }, 0.0, 0.02).contains("peakPicking"));
    assert!(advice(Acquisition { isolation_width: Some(24.0), ..dda }, 0.0, 0.02).contains("DIA"));
    assert!(advice(dda, -11.5, 0.02).contains("--precursor-ppm 32"));
}

#[test]
fn a_fasta_file_with_zero_bytes_is_refused() {
    let sequences = BTreeMap::from([("CCCK".to_owned(), true)]);
    assert!(Proteins::infer(&b">one\nAAAK\0\0\0\0\0\0CCCK\n"[..], &sequences).is_err());
}

#[test]
fn a_run_with_few_matches_is_told_their_estimated_error() {
    let found = compete(&query(&IONS), &[hit("LVNELTEFAK", 0.9)], &[]);
    let advice = warnings(Acquisition::default(), &found, 25, &mut SearchRequest::default());
    assert!(advice.starts_with("Of the 25 confident matches"));
    assert!(advice.contains("estimate that 4.0% are wrong") && advice.contains("candidate"));
}

#[test]
fn a_decoy_that_wins_counts_with_a_larger_margin() {
    let found = compete(&query(&IONS), &[], &[hit("LVNELTEFAK", 0.6)]);
    assert_eq!((found.decoy.unwrap().margin, found.winner.unwrap().margin), (0.55, 0.66));
}

#[test]
fn a_peak_proves_no_bond_if_it_is_an_isotope_or_an_isomers_is_higher() {
    let with_peak = |mz: f64, intensity: f64| {
        let mut query = query(&IONS);
        query.mz.push(mz);
        query.intensity.push(intensity);
        compete(&query, &[hit("LVNELTEFAK", 0.9)], &[]).unproven_order
    };
    // y3 of LVNELTFEAK.
    assert_eq!(with_peak(347.1925, 50.0), None);
    assert_eq!(with_peak(347.1925, 200.0).unwrap(), "LVNELT(?EF)AK");
    assert_eq!(with_peak(IONS[2] - 1.00335, 50.0), None);
    assert_eq!(with_peak(IONS[2] - 1.00335, 200.0).unwrap(), "LVNELT(?EF)AK");
}

#[test]
fn a_hit_that_names_no_peptide_is_no_match() {
    let nameless = hit("X[INFO:17]", 0.99);
    assert_eq!(
        compete(&query(&IONS), std::slice::from_ref(&nameless), &[]).verdict,
        Verdict::NoHit
    );
    let found = compete(&query(&IONS), &[nameless, hit("LVNELTEFAK", 0.6)], &[]);
    assert_eq!((found.verdict, found.target.unwrap().rank), (Verdict::Confident, 2));
}

#[test]
fn only_a_weak_match_counts_for_less_if_its_precursor_is_far_off() {
    let counted = |score: f64, ppm: f64| {
        let query = QuerySpectrum { precursor_mz: 582.31897 * (1.0 + ppm / 1e6), ..query(&IONS) };
        let found = compete(&query, &[hit("LVNELTEFAK", score)], &[]);
        found.winner.unwrap().margin / found.target.unwrap().margin
    };
    assert!(counted(0.2, 1.0) > 0.99 && counted(0.2, -17.0) < 0.25);
    assert_eq!(counted(0.9, -17.0), 1.0);
}
