//! Spectra of one peptide, against a library that holds only a close variant of it.

use std::time::Instant;

use api::{Hit, QuerySpectrum, SearchRequest, SpectrumResult, Verdict};
use formats::Composition;
use spectramesh_identify::{Candidate, Parents, ShiftTrial, assess, decoy_of, search_options};

const PROTON: f64 = 1.007_276;
const WATER: f64 = 18.010_565;
const ISOTOPE: f64 = 1.003_35;

/// All b and y ions at charge 2. Those of a heavy precursor come with and without a 13C.
fn spectrum_of(peptide: &str, isotope: u8) -> QuerySpectrum {
    let residues = Composition::of(peptide).unwrap().residue_masses();
    let whole = residues.iter().flatten().sum::<f64>() + WATER;
    let (mut mz, mut b) = (Vec::new(), 0.0);
    for residue in &residues[..residues.len() - 1] {
        b += residue.unwrap();
        for extra in (0..=isotope.min(1)).map(|count| f64::from(count) * ISOTOPE + PROTON) {
            mz.extend([b + extra, whole - b + extra]);
        }
    }
    let precursor_mz = (whole + f64::from(isotope) * ISOTOPE) / 2.0 + PROTON;
    let intensity = vec![100.0; mz.len()];
    QuerySpectrum { id: String::new(), precursor_mz, charge: Some(2), mz, intensity }
}

fn hit_of(held: &str) -> Hit {
    Hit {
        score: 0.9,
        peptide: held.to_owned(),
        charge: 2,
        precursor_mz: spectrum_of(held, 0).precursor_mz,
        matched_peaks: 12,
        lab: "hill".to_owned(),
        deposit: 1,
        index: 0,
        usi: None,
    }
}

fn verdict(query: &QuerySpectrum, held: &str) -> Verdict {
    let options = search_options(&mut SearchRequest::default()).unwrap();
    let found = assess((query, &[hit_of(held)]), Some((query, &[])), &options);
    assert_eq!(found.winner.is_none(), found.verdict == Verdict::Variant);
    found.verdict
}

#[test]
fn a_variant_does_not_pass_for_the_peptide_that_is_held() {
    for (real, isotope, held) in [
        ("LVDELTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTEFAEK", 0, "LVNELTEFAQK"),
        ("LVNELTR[Deamidated]FAK", 0, "LVNELTRFAK"),
        ("LVNELTC[Carboxymethyl]FAK", 0, "LVNELTC[Carbamidomethyl]FAK"),
        ("LVNELTEFAK", 1, "LVN[Deamidated]ELTEFAK"),
        ("LTNELTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTMFAK", 0, "LVNELTEFAK"),
        ("LVNENTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTEFAQAK", 0, "LVNELTEFAKAK"),
        ("LVNELTEFAK", 0, "LVNELTEM[Oxidation]AK"),
        ("LVNELTFEAK", 0, "LVNELTEFAK"),
        ("YICDNQDTISSK", 0, "YICENQDSISSK"),
        ("LVS[Phospho]ELTEFAK", 0, "LVSELT[Phospho]EFAK"),
        ("LM[Oxidation]NEMTEFAK", 0, "LMNEM[Oxidation]TEFAK"),
        ("LVNFLTEEAK", 0, "LVNELTEFAK"),
        ("SLTATDLK", 0, "VTTATDLK"),
        ("LVNAGLTEFAK", 0, "LVNQLTEFAK"),
    ] {
        assert_eq!(verdict(&spectrum_of(real, isotope), held), Verdict::Variant, "{real}");
        for (peptide, isotope) in [real, held].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
        {
            let found = verdict(&spectrum_of(peptide, isotope), peptide);
            assert_eq!(found, Verdict::Confident, "{peptide} on isotope {isotope}");
        }
    }
}

/// Without the ions of these `places` among b1, its y ion, b2 and so on.
fn lacking(peptide: &str, places: &[usize]) -> QuerySpectrum {
    let mut query = spectrum_of(peptide, 0);
    places.iter().for_each(|&place| query.intensity[place] = 0.0);
    query
}

#[test]
fn one_y_ion_tells_the_first_two_residues() {
    assert_eq!(verdict(&lacking("SLTATDLK", &[0]), "VTTATDLK"), Verdict::Variant);
    assert_eq!(verdict(&lacking("SLTATDLK", &[0, 1]), "VTTATDLK"), Verdict::Confident);
}

#[test]
fn a_long_peptide_has_variants_too() {
    let long = |residue| format!("LVEFA{residue}{}K", "ASDHVTEPGL".repeat(5));
    assert_eq!(verdict(&spectrum_of(&long('D'), 0), &long('N')), Verdict::Variant);
    assert_eq!(verdict(&spectrum_of(&long('N'), 0), &long('N')), Verdict::Confident);
}

#[test]
fn no_substitution_makes_a_relative_into_a_decoy() {
    let query = spectrum_of("LVNELTEFAK", 0);
    let shift = (decoy_of(&query).unwrap().precursor_mz - query.precursor_mz) * 2.0;
    let residues = Composition::of("GASPVTC[Carbamidomethyl]CLNDQKEM[Oxidation]MHFRYW").unwrap();
    let masses = Vec::from_iter(residues.residue_masses().into_iter().flatten());
    for change in masses.iter().flat_map(|old| masses.iter().map(move |new| new - old)) {
        assert!((change - shift).abs() > 0.03, "{change}");
    }
}

/// A gateway has about a millisecond for each spectrum of a batch that waited for a slow lab.
#[test]
fn the_variants_of_a_long_peptide_take_little_longer_than_those_of_a_short_one() {
    let least_time = |repeats| {
        let peptide = "ASDNVTEQGL".repeat(repeats);
        let query = spectrum_of(&peptide, 0);
        let time = |_| {
            let began = Instant::now();
            assert_eq!(verdict(&query, &peptide), Verdict::Confident);
            began.elapsed()
        };
        (0..200).map(time).min().unwrap()
    };
    let (short, long) = (least_time(1), least_time(5));
    assert!(long < 15 * short, "{long:?} against {short:?}");
}

const PARENT: &str = "DLYANTVLSGGTTMYPGIADR";

fn candidate(query: &QuerySpectrum, others: &str) -> Candidate {
    candidate_among(&[hit_of(PARENT)], query, others)
}

/// The FASTA file has [`PARENT`], and `others` as well.
fn candidate_among(held: &[Hit], query: &QuerySpectrum, others: &str) -> Candidate {
    let parents = Parents::read(format!(">P\n{PARENT}{others}\n").as_bytes()).unwrap();
    let options = search_options(&mut SearchRequest::default()).unwrap();
    let (trial, spectra) = ShiftTrial::new(query, &parents, &options).unwrap();
    let search = |sent: &QuerySpectrum| {
        let hits = held.iter().filter(|it| (it.precursor_mz - sent.precursor_mz).abs() < 0.01);
        SpectrumResult { hits: hits.cloned().collect(), ..Default::default() }
    };
    trial.judge(&Vec::from_iter(spectra.iter().map(search))).unwrap()
}

#[test]
fn a_shift_that_most_ions_lack_is_not_confident() {
    let real = spectrum_of("ELYANTVLSGGTTMYPGIADR", 0);
    assert!(candidate(&real, "").is_confident);

    // The wild type with a wrong precursor, and one stray peak.
    let mut wild = QuerySpectrum { precursor_mz: real.precursor_mz, ..spectrum_of(PARENT, 0) };
    wild.mz.push(real.mz[2]);
    wild.intensity.push(100.0);
    let found = candidate(&wild, "");
    assert!(
        found.shifted_ions >= 1 && !found.explanations.is_empty() && !found.is_confident,
        "{found:?}"
    );
}

#[test]
fn a_site_that_no_ion_decides_is_not_confident() {
    // Without the bond between the two T, either may be the S. But of L and Y, only Y can be the W.
    let real = "DLYANTVLSGGSTMYPGIADR";
    assert!(candidate(&lacking(real, &[22]), "").is_confident);
    let found = candidate(&lacking(real, &[22, 23]), "");
    assert_eq!((found.sites, found.is_confident), ((12, 13), false));
    let found = candidate(&lacking("DLWANTVLSGGTTMYPGIADR", &[2, 3]), "");
    assert_eq!((found.sites, found.site, found.is_confident), ((2, 3), 3, true));
}

#[test]
fn the_fragments_choose_between_two_shifts_that_fit_the_precursor() {
    // One base turns T into K, and Q takes two.
    let mut query = spectrum_of("DLYANQVLSGGTTMYPGIADR", 0);
    query.precursor_mz += 0.008;
    let found = candidate(&query, "");
    assert_eq!((&*found.explanations[0], found.is_confident), ("T6->Q", true));
}

#[test]
fn a_peptide_of_the_fasta_file_is_no_confident_variant() {
    let known = "DLYANTVLSGGSTMYPGIADR";
    assert!(candidate(&spectrum_of(known, 0), "").is_confident);
    let found = candidate(&spectrum_of(known, 0), known);
    assert_eq!((found.unshifted.as_deref(), found.is_confident), (Some(known), false));
}

#[test]
fn nor_is_a_peptide_that_a_lab_holds_at_another_charge() {
    let host = "DLYANTVLSGGSTMYPGIADR";
    let at_three = (spectrum_of(host, 0).precursor_mz * 2.0 + PROTON) / 3.0;
    let held = [hit_of(PARENT), Hit { charge: 3, precursor_mz: at_three, ..hit_of(host) }];
    let found = candidate_among(&held, &spectrum_of(host, 0), "");
    assert_eq!((found.held_peptide.as_deref(), found.is_confident), (Some(host), false));
}

#[test]
fn even_if_no_single_change_has_the_mass_of_its_difference() {
    for pair in ["WW", "FY", "HH", "DE", "FF", "HY"] {
        let host = &PARENT.replace("TT", pair);
        let mut query = spectrum_of(host, 0);
        assert!(!candidate(&query, "").is_confident, "{host} has no one site");
        // The parent's y9 puts the whole difference on the first T.
        query.mz.push(spectrum_of(PARENT, 0).mz[23]);
        query.intensity.push(100.0);
        assert!(candidate(&query, "").is_confident, "{host}");
        let found = candidate_among(&[hit_of(PARENT), hit_of(host)], &query, "");
        assert_eq!((found.held_peptide.as_ref(), found.is_confident), (Some(host), false));
    }
}

/// Each ion has another peak at this `distance`.
fn with_satellites(peptide: &str, distance: f64, intensity: f64) -> QuerySpectrum {
    let mut query = spectrum_of(peptide, 0);
    query.mz.extend(query.mz.clone().iter().map(|mz| mz + distance));
    query.intensity.resize(query.mz.len(), intensity);
    query
}

#[test]
fn a_shifted_ions_own_isotope_peak_does_not_refute_it() {
    for (variant, count) in [("NLYANTVLSGGTTMYPGIADR", 1.0), ("DLYANTVLSGGTTEYPGIADR", 2.0)] {
        let found = candidate(&with_satellites(variant, count * ISOTOPE, 40.0), "");
        assert!(found.is_confident, "{found:?}");
    }
}

#[test]
fn an_unshifted_ion_is_not_the_isotope_peak_of_a_trace() {
    let mut wild = with_satellites(PARENT, -ISOTOPE, 2.0);
    wild.precursor_mz -= ISOTOPE / 2.0;
    assert!(!candidate(&wild, "").is_confident);
}
